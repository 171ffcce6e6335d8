//! Decides from its form and its neighbours whether a number in a title is an amount.

use std::ops::RangeInclusive;

use jiff::civil::{Date, Time};

use super::tokens::{Token, TokenKind, list_values};
use super::total_labels::{
    LabelKind, classify_label, has_total_word, is_identifier_label, is_row_noun,
};
use crate::import::csv::decode::cell_forms::is_year;
use crate::import::date_text::{is_month_name, parse_date};

/// Limits the cells of one number, as in `1,250,000.00`.
pub const MAX_NUMBER_PART_COUNT: usize = 6;
/// A longer number without a known label, a currency or decimals is an account or a date.
const MAX_POSSIBLE_TOTAL_BYTES: usize = 7;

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
    /// It is a whole number as in `Aantal: 2` or `for 2 payments`, so it may be the count or a sum.
    PossibleTotal,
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
    pub fn is_kind(&self, index: usize, kind: TokenKind) -> bool {
        self.tokens
            .get(index)
            .is_some_and(|token| token.kind == kind)
    }

    pub fn is_followed_by_word(&self, index: usize) -> bool {
        self.is_kind(index + 1, TokenKind::Word) && !self.tokens[index + 1].starts_field
    }

    /// `phrase` is the last text before the number at `index`.
    pub fn read_unlabelled(&self, index: usize, phrase: &[Token<'_>]) -> Option<StatedTotal> {
        let token = &self.tokens[index];
        let is_in_total = has_total_word(phrase);
        let unit = self.find_unit(index, is_in_total);
        // `v2.10` and `2.10a` are no amounts.
        let is_attached = |it: usize| {
            self.tokens
                .get(it)
                .is_some_and(|it| it.gap.is_empty() && !it.starts_field)
        };
        let is_part_of_word = (is_attached(index) && self.is_kind(index - 1, TokenKind::Word))
            || (is_attached(index + 1) && self.is_kind(index + 1, TokenKind::Word));
        let is_percentage = (self.tokens.get(index + 1)).is_some_and(|next| next.text == "%");
        let decimal_count = (token.text.rsplit_once(['.', ','])).map_or(0, |it| it.1.len());
        let kind = match unit {
            _ if is_percentage || self.is_recent_date(token) => return None,
            None if !is_in_total && self.is_time_after_date(index) => return None,
            _ if has_cents(token) && is_in_total => TotalKind::Amount,
            _ if is_part_of_word => return None,
            Some(_) => TotalKind::Amount,
            None if has_cents(token) && !is_day_and_month(token) => TotalKind::Amount,
            None if is_in_total && self.is_phrase_value(index, phrase) => TotalKind::PhraseValue,
            None if decimal_count > 2 => TotalKind::AmountWithDecimals(decimal_count),
            None if self.is_possible_total(index, phrase) => TotalKind::PossibleTotal,
            None => return None,
        };
        Some(StatedTotal {
            kind,
            text: token.text.to_owned(),
            unit: unit.map_or("", |it| self.tokens[it].text).to_owned(),
            values: self.list_joined_values(index),
        })
    }

    fn is_possible_total(&self, index: usize, phrase: &[Token<'_>]) -> bool {
        let token = &self.tokens[index];
        if token.text.starts_with('0') || token.text.len() > MAX_POSSIBLE_TOTAL_BYTES {
            return false;
        }
        if self.is_followed_by_word(index) {
            // `Week 2 payments` and `Jan 10 payments` name a period.
            let follows_name = !token.starts_field
                && token.gap.trim().is_empty()
                && (is_identifier_label(phrase) || is_month_name(self.tokens[index - 1].text));
            return is_row_noun(&self.tokens[index + 1]) && !follows_name;
        }
        // `Payment run,January,2019` has a year.
        (token.gap.contains([':', '=']) || (token.starts_field && !is_year(token.text)))
            && self.is_kind(index.wrapping_sub(1), TokenKind::Word)
            && !is_identifier_label(phrase)
    }

    /// Recognises `2027` and `20270108`, unless they are the value of a label.
    fn is_recent_date(&self, token: &Token<'_>) -> bool {
        let year = match token.text.len() {
            8 => Date::strptime("%Y%m%d", token.text).ok().map(Date::year),
            _ => token.text.parse().ok(),
        };
        year.is_some_and(|it| self.recent_years.contains(&it)) && !token.gap.contains(':')
    }

    /// Recognises the time in `08.01.2027 14.30` and `08.01.2027 um 14.30 Uhr`.
    fn is_time_after_date(&self, index: usize) -> bool {
        let is_after_date = |date_index: usize| {
            parse_date(self.tokens[date_index].text).is_ok()
                && !(self.tokens[date_index + 1..=index].iter()).any(|it| it.starts_field)
        };
        Time::strptime("%H.%M", self.tokens[index].text).is_ok()
            && (index.saturating_sub(2)..index).any(is_after_date)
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
    pub fn join_parts(&self, first: usize, last: usize) -> Option<String> {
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
