//! Finds the counts and sums that a title states: each label with its number, and the other
//! amounts.

use super::numbers::{MAX_NUMBER_PART_COUNT, StatedTotal, TitleNumbers, TotalKind};
use super::tokens::{Token, TokenKind, list_values};
use super::total_labels::{LabelKind, classify_label};
use crate::import::csv::decode::cell_forms::is_year;
use crate::import::error::Problem;
use crate::import::units::is_amount_unit;
use crate::import::words::is_digits;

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
        // A scale is no currency, so the total in `Total: 7 k` matches no rows.
        let is_unit = |it: &Token<'_>| {
            it.kind == TokenKind::Unit || (is_amount_unit(it.text) && !it.starts_field)
        };
        let unit = units.find(|&it| !is_count && self.tokens.get(it).is_some_and(is_unit));
        let total = StatedTotal {
            kind: TotalKind::Labelled(kind),
            unit: unit.map_or("", |it| self.tokens[it].text).to_owned(),
            values: list_values(&text),
            text,
        };
        (total, last + 1)
    }
}
