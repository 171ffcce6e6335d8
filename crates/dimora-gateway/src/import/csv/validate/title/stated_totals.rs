//! Finds the counts and sums that a title states: by their label, or by having the type of an amount.

use std::ops::RangeInclusive;

use super::tokens::{Token, TokenKind, list_values};
use super::total_labels::{LabelKind, classify_label, has_total_word};
use crate::import::csv::decode::cell_forms::is_year;
use crate::import::error::Problem;
use crate::import::words::is_digits;

/// Limits the cells of one number, as in `1,250,000.00`.
const MAX_NUMBER_PART_COUNT: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TotalKind {
    /// It follows a label, and is exactly the total that the label names.
    Labelled(LabelKind),
    /// It has the form of an amount, so it is a sum or a subtotal.
    Amount,
    /// It is an amount only if a row's currency has this many decimals.
    AmountWithDecimals(usize),
    /// It is the value of a phrase such as `Total rows` or `Total pages`, so it is an amount or at
    /// most the count.
    PhraseValue,
}

pub struct StatedTotal {
    pub kind: TotalKind,
    pub text: String,
    /// The currency's code, symbol or name, or the empty string.
    pub unit: String,
    /// Each value that the number can have.
    pub values: Vec<u128>,
}

/// The tokens of one title row.
pub struct TitleNumbers<'a> {
    pub tokens: &'a [Token<'a>],
    /// A number in this range is a year, unless it follows a colon.
    pub recent_years: RangeInclusive<i16>,
}

impl TitleNumbers<'_> {
    /// A label such as `Control total` without a number is refused.
    pub fn list_totals(&self) -> Result<Vec<StatedTotal>, Problem> {
        let mut totals = Vec::new();
        // The tokens since the start of the last field that has a word.
        let mut phrase = 0..0;
        // The kind of `phrase`, until its number is found.
        let mut label = None;
        let mut has_label_value = false;
        let mut index = 0;
        while let Some(token) = self.tokens.get(index) {
            let mut end = index + 1;
            match (token.kind, label) {
                (TokenKind::Word, _)
                    if token.text == "in" && self.is_kind(end, TokenKind::Unit) => {}
                (TokenKind::Word, _) => {
                    if token.starts_field || has_label_value {
                        self.check_label_has_value(label, &self.tokens[phrase], token.text)?;
                        phrase = index..index;
                        has_label_value = false;
                    }
                    phrase.end = end;
                    label = classify_label(&self.tokens[phrase.clone()]);
                }
                (TokenKind::Number, Some(kind)) if self.is_year_in_label(index, kind) => {}
                // The sum follows the count in `Total amount (2 payments),30.00`.
                (TokenKind::Number, Some(LabelKind::Sum)) if self.is_count_in_label(index) => {
                    totals.push(self.read_labelled(index, LabelKind::Count).0);
                    end += 1;
                }
                (TokenKind::Number, Some(kind)) => {
                    let (total, value_end) = self.read_labelled(index, kind);
                    totals.push(total);
                    end = value_end;
                    label = None;
                    has_label_value = true;
                }
                (TokenKind::Number, None) => {
                    totals.extend(self.read_unlabelled(index, &self.tokens[phrase.clone()]));
                }
                (TokenKind::Unit | TokenKind::Code, _) => {}
            }
            index = end;
        }
        self.check_label_has_value(label, &self.tokens[phrase], "")?;
        Ok(totals)
    }

    fn check_label_has_value(
        &self,
        label: Option<LabelKind>,
        phrase: &[Token<'_>],
        next_text: &str,
    ) -> Result<(), Problem> {
        if matches!(label, Some(LabelKind::Count | LabelKind::Sum)) {
            let words: Vec<_> = phrase.iter().map(|token| token.text).collect();
            let label = words.join(" ");
            let text = next_text.to_owned();
            return Err(Problem::UnreadableTotal { label, text });
        }
        Ok(())
    }

    fn is_kind(&self, index: usize, kind: TokenKind) -> bool {
        self.tokens
            .get(index)
            .is_some_and(|token| token.kind == kind)
    }

    fn is_followed_by_word(&self, index: usize) -> bool {
        self.is_kind(index + 1, TokenKind::Word) && !self.tokens[index + 1].starts_field
    }

    /// Recognises the period in `Total 2026,30.00` and `Total 2026 payroll`.
    fn is_year_in_label(&self, index: usize, kind: LabelKind) -> bool {
        let mut later_tokens = self.tokens[index + 1..].iter().take(2);
        let next = later_tokens.find(|token| token.kind != TokenKind::Unit);
        // An unquoted comma splits the sum `2026,30`.
        let is_sum = |it: &Token<'_>| {
            it.kind == TokenKind::Number && !(it.follows_delimiting_comma && it.text.len() <= 2)
        };
        kind != LabelKind::Count
            && is_year(self.tokens[index].text)
            && !self.tokens[index].starts_field
            && (next.is_some_and(is_sum) || self.is_followed_by_word(index))
    }

    fn is_count_in_label(&self, index: usize) -> bool {
        let token = &self.tokens[index];
        is_digits(token.text) && token.is_bracketed() && self.is_followed_by_word(index)
    }

    /// Returns the longest number that starts at `index`, and the index after it.
    fn read_labelled(&self, index: usize, kind: LabelKind) -> (StatedTotal, usize) {
        let numbers = (index..index + MAX_NUMBER_PART_COUNT).rev();
        let mut numbers = numbers.filter_map(|last| Some((self.join_parts(index, last)?, last)));
        let (mut text, last) = numbers.next().expect("the token at `index` is a number");
        // A dash is a minus sign, except between spaces as in `Total amount - 30.00`.
        let gap = self.tokens[index].gap;
        if kind != LabelKind::CountOrSum && gap.contains('-') && gap != " - " {
            text.insert(0, '-');
        }
        // In `Total,3,EUR 30.00`, the currency belongs to the next number.
        let is_count = kind == LabelKind::Count
            || (kind == LabelKind::CountOrSum
                && is_digits(&text)
                && self.is_kind(last + 2, TokenKind::Number));
        let mut units = [last + 1, index.wrapping_sub(1)].into_iter();
        let unit = units.find(|&it| !is_count && self.is_kind(it, TokenKind::Unit));
        let total = StatedTotal {
            kind: TotalKind::Labelled(kind),
            unit: unit.map_or("", |it| self.tokens[it].text).to_owned(),
            values: list_values(&text),
            text,
        };
        (total, last + 1)
    }

    /// `phrase` is the last text before the number at `index`.
    fn read_unlabelled(&self, index: usize, phrase: &[Token<'_>]) -> Option<StatedTotal> {
        let token = &self.tokens[index];
        let is_in_total = has_total_word(phrase);
        let unit = self.find_unit(index, is_in_total);
        // `v2.10` and `19.00%` are no amounts.
        let is_attached = |it: usize| {
            self.tokens
                .get(it)
                .is_some_and(|it| it.gap.is_empty() && !it.starts_field)
        };
        let is_part_of_word = (is_attached(index) && self.is_kind(index - 1, TokenKind::Word))
            || (is_attached(index + 1) && self.is_kind(index + 1, TokenKind::Word));
        let is_year = token
            .text
            .parse()
            .is_ok_and(|it| self.recent_years.contains(&it))
            && !token.gap.contains(':');
        let decimal_count = (token.text.rsplit_once(['.', ','])).map_or(0, |it| it.1.len());
        let kind = match unit {
            _ if is_year => return None,
            _ if has_cents(token) && is_in_total => TotalKind::Amount,
            _ if is_part_of_word => return None,
            Some(_) => TotalKind::Amount,
            None if has_cents(token) && !is_day_and_month(token) => TotalKind::Amount,
            None if is_in_total && self.is_phrase_value(index, phrase) => TotalKind::PhraseValue,
            None if decimal_count > 2 => TotalKind::AmountWithDecimals(decimal_count),
            None => return None,
        };
        Some(StatedTotal {
            kind,
            text: token.text.to_owned(),
            unit: unit.map_or("", |it| self.tokens[it].text).to_owned(),
            values: self.list_joined_values(index),
        })
    }

    /// Returns the index of the currency of the number at `index`.
    fn find_unit(&self, index: usize, is_in_total: bool) -> Option<usize> {
        let token = &self.tokens[index];
        let get_unit = |it: usize| self.tokens.get(it).filter(|it| it.kind == TokenKind::Unit);
        let is_whole = !has_cents(token);
        // `(EUR)` belongs to the text before it, and `Week 2,EUR` has no amount.
        let is_after = get_unit(index + 1).is_some_and(|unit| {
            // In `batch 4711 EUR 7`, the currency is that of the next number.
            let is_of_next = self.is_kind(index + 2, TokenKind::Number)
                && !self.is_followed_by_word(index + 2)
                && (has_cents(&self.tokens[index + 2])
                    || (!token.starts_field && !self.tokens[index + 2].starts_field));
            !unit.is_bracketed()
                && (is_in_total || token.starts_field || !unit.starts_field)
                && !(is_whole && is_of_next)
        });
        // Nor has `in EUR, 8 January`, or the date in `30.00,EUR,20270108`.
        let is_before = get_unit(index.wrapping_sub(1)).is_some_and(|_| {
            let is_of_previous = self
                .tokens
                .get(index.wrapping_sub(2))
                .is_some_and(has_cents);
            !is_whole || (!is_of_previous && (is_in_total || !self.is_followed_by_word(index)))
        });
        match (is_after, is_before) {
            _ if is_whole && token.text.starts_with('0') && !token.follows_delimiting_comma => None,
            (true, _) => Some(index + 1),
            (false, true) => Some(index - 1),
            (false, false) => None,
        }
    }

    /// Returns true if the number at `index` is the value of `phrase`, as in `Total rows: 8 payments`.
    /// The value of a label such as `Control total` is followed by other numbers than totals.
    fn is_phrase_value(&self, index: usize, phrase: &[Token<'_>]) -> bool {
        let token = &self.tokens[index];
        let has_other_text = self.is_followed_by_word(index) && !self.tokens[index + 1].is_plural();
        (token.starts_field || token.gap == " - ")
            && !has_other_text
            && !matches!(
                classify_label(phrase),
                Some(LabelKind::Count | LabelKind::Sum)
            )
    }

    /// Returns the values of the number at `index`, alone and as a part of one that an unquoted
    /// comma has split.
    fn list_joined_values(&self, index: usize) -> Vec<u128> {
        let firsts = index.saturating_sub(MAX_NUMBER_PART_COUNT)..=index;
        let runs = firsts.flat_map(|first| {
            (index..first + MAX_NUMBER_PART_COUNT).map(move |last| (first, last))
        });
        let numbers = runs.filter_map(|(first, last)| self.join_parts(first, last));
        numbers.flat_map(|number| list_values(&number)).collect()
    }

    /// Returns the tokens from `first` to `last` as one number, if only commas have separated them.
    fn join_parts(&self, first: usize, last: usize) -> Option<String> {
        let parts = self.tokens.get(first..=last)?;
        parts[1..]
            .iter()
            .all(|it| it.follows_delimiting_comma)
            .then_some(())?;
        let texts: Vec<_> = parts.iter().map(|token| token.text).collect();
        Some(texts.join(",")).filter(|number| !list_values(number).is_empty())
    }
}

/// Returns true if `token` ends in two decimals, and is not padded like the month in `01.27`.
fn has_cents(token: &Token<'_>) -> bool {
    token.kind == TokenKind::Number
        && (token.text.rsplit_once(['.', ','])).is_some_and(|(whole, decimals)| {
            let is_padded =
                whole != "0" && whole.starts_with('0') && !token.follows_delimiting_comma;
            decimals.len() == 2 && !is_padded
        })
}

/// Recognises `15.01.`, a date without its year.
fn is_day_and_month(token: &Token<'_>) -> bool {
    token.rest.starts_with('.') && jiff::fmt::strtime::parse("%d.%m", token.text).is_ok()
}
