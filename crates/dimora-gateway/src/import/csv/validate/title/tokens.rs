//! Splits a title row into words, numbers and currencies.

use std::sync::LazyLock;

use regex::Regex;

use crate::import::csv::decode::rows::Row;
use crate::import::number::{DecimalSeparator, normalize_cell_number, parse_sum};
use crate::import::units::is_currency_word;

/// Matches digits with the marks between them, a word, or a single symbol.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[0-9]+(?:[.,'’:/-][0-9]+)*|[\p{L}\p{M}]+\$?|[\p{Sc}%]")
        .expect("the pattern is valid")
});
/// Limits the work for a long run of digit groups.
const MAX_NUMBER_BYTES: usize = 40;
const FIELD_SEPARATORS: [char; 5] = [':', '=', ',', ';', '|'];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TokenKind {
    Word,
    /// The code, symbol or name of a currency.
    Unit,
    Number,
    /// Digits that are no number, such as a date or a time.
    Code,
}

#[derive(Clone, Copy)]
pub struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    /// The marks and spaces between the previous token of the cell and this one.
    pub gap: &'a str,
    /// The rest of the cell.
    pub rest: &'a str,
    /// True for the first token of a cell, and for one after a mark such as `:`.
    pub starts_field: bool,
    /// True if only an unquoted comma as the delimiter is between this token and the previous one.
    pub follows_delimiting_comma: bool,
}

impl Token<'_> {
    pub fn is_bracketed(&self) -> bool {
        self.gap.contains(['(', '['])
    }

    pub fn is_plural(&self) -> bool {
        let word = self.text.to_lowercase();
        self.kind == TokenKind::Word
            && word.len() > 3
            && word.ends_with('s')
            && !word.ends_with("ss")
    }
}

pub fn split_tokens<'a>(row: &Row<'a>, delimiter: u8) -> Vec<Token<'a>> {
    let mut tokens: Vec<Token<'a>> = Vec::new();
    for (index, cell) in row.iter_cells().enumerate() {
        let can_continue_number = delimiter == b','
            && index > 0
            && !row.is_quoted(index - 1)
            && !row.is_quoted(index)
            && (row.get_cell(index - 1)).ends_with(|it: char| it.is_ascii_digit());
        let mut previous = 0..0;
        for found in TOKEN.find_iter(cell) {
            let gap = &cell[previous.end..found.start()];
            // A space groups the digits of `1 400,00`, but not those of `Q1 600`.
            if let Some(last) = tokens.last_mut().filter(|_| !previous.is_empty())
                && last.kind == TokenKind::Number
                && (!last.gap.is_empty()
                    || last.starts_field
                    || has_unit_before(cell, previous.start))
                && gap.chars().all(char::is_whitespace)
                && last.text.len() < MAX_NUMBER_BYTES
                && classify_token(&cell[previous.start..found.end()]) == TokenKind::Number
            {
                previous.end = found.end();
                last.text = &cell[previous.clone()];
                last.rest = &cell[previous.end..];
                continue;
            }
            tokens.push(Token {
                kind: classify_token(found.as_str()),
                text: found.as_str(),
                gap,
                rest: &cell[found.end()..],
                starts_field: previous.is_empty() || gap.contains(FIELD_SEPARATORS),
                follows_delimiting_comma: can_continue_number && found.start() == 0,
            });
            previous = found.range();
        }
    }
    tokens
}

fn has_unit_before(cell: &str, offset: usize) -> bool {
    is_currency_word(cell[..offset].rsplit(' ').next().unwrap_or_default())
}

fn classify_token(text: &str) -> TokenKind {
    if !text.starts_with(|it: char| it.is_ascii_digit()) {
        return if is_currency_word(text) {
            TokenKind::Unit
        } else {
            TokenKind::Word
        };
    }
    if list_values(text).is_empty() {
        TokenKind::Code
    } else {
        TokenKind::Number
    }
}

/// Returns the value of `number` with each decimal separator that it can have, as [`parse_sum`] does.
pub fn list_values(number: &str) -> Vec<u128> {
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma].into_iter();
    let texts = separators.filter_map(|it| normalize_cell_number(number, Some(it)).ok());
    texts.filter_map(|text| parse_sum(&text)).collect()
}
