//! The form of a text id, which changes when a spreadsheet rewrites it as a date or a time.
//!
//! Invariant: the ids of one series have one form or none, whatever their counter. No month name
//! is needed, because every short id with a word may be a date in some language.

use super::value::{Decimal, is_word};
use crate::import::words::is_digits;

/// A spreadsheet counts days from 1900, so a date's serial number has this many digits.
const MAX_SERIAL_DIGIT_COUNT: usize = 5;
const MIN_MONTH_NAME_LENGTH: usize = 3;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// A spreadsheet may read it as a date or a time, as it does `OKT-1`, `3-2` and `46388`.
    Plain,
    /// A spreadsheet may have written it. It has the pattern, such as `9/9/y` for `1/5/2027`.
    Date(String),
}

impl Form {
    /// Returns `None` for text that can be neither the input nor the output of such a rewrite.
    pub fn parse(text: &str) -> Option<Self> {
        if let Some(number) = Decimal::parse(text) {
            return (number.count_whole_digits() <= MAX_SERIAL_DIGIT_COUNT).then_some(Self::Plain);
        }
        let Some((before_colon, _)) = text.split_once(':') else {
            return Self::parse_date(text);
        };
        let (date, time) = text.split_at(before_colon.trim_end_matches(is_digit).len());
        let time = time.trim_end_matches(['a', 'p', 'm', 'A', 'P', 'M', ' ']);
        let is_time = time.split([':', '.', ',']).all(is_digits);
        let has_valid_date = match date.strip_suffix([' ', 'T']) {
            Some(date) => Self::parse_date(date).is_some(),
            None => date.is_empty(),
        };
        // A spreadsheet rounds the seconds of a time without a date, and keeps its separators.
        let fraction = time.split_once(['.', ',']).filter(|_| date.is_empty());
        let suffix = "0".repeat(fraction.map_or(0, |(_, digits)| digits.len()));
        (is_time && has_valid_date).then(|| Self::Date(build_pattern(text) + &suffix))
    }

    fn parse_date(text: &str) -> Option<Self> {
        let parts = split_parts(text);
        let (words, numbers): (Vec<&str>, Vec<&str>) = parts.iter().partition(|part| is_word(part));
        let is_date_part = |number: &&str| number.len() <= 2 || is_year(number);
        let year_count = numbers.iter().filter(|number| is_year(number)).count();
        if parts.len() > 3
            || numbers.is_empty()
            || !numbers.iter().all(is_date_part)
            || year_count > 1
        {
            return None;
        }
        let is_output = match words[..] {
            [] => numbers.len() == 3 || (numbers.len() == 2 && text.contains(char::is_alphabetic)),
            [word] if word.chars().count() >= MIN_MONTH_NAME_LENGTH => {
                // A word in first position or in upper case is more often the prefix of a counter,
                // and one beside a digit is part of a hexadecimal number.
                let is_separated = text.split(['-', '.', ' ', '/']).any(|part| part == word);
                let is_output =
                    parts[0] != word && word.contains(char::is_lowercase) && is_separated;
                // `2027-inv` would follow `27-inv` in a series, with another form.
                if is_output && numbers.len() == year_count {
                    return None;
                }
                is_output
            }
            _ => return None,
        };
        Some(match is_output {
            true => Self::Date(build_pattern(text)),
            false => Self::Plain,
        })
    }
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

pub(super) fn is_year(number: &str) -> bool {
    number.len() == 4 && (number.starts_with("19") || number.starts_with("20"))
}

/// A letter without case separates the parts of a date, as in `1月5日`.
fn is_cased(character: char) -> bool {
    character.is_lowercase() || character.is_uppercase()
}

/// Returns the runs of digits and of letters.
pub(crate) fn split_parts(text: &str) -> Vec<&str> {
    let mut parts = Vec::new();
    let mut rest = text;
    while let Some(start) = rest.find(|it| is_digit(it) || is_cased(it)) {
        rest = &rest[start..];
        let is_in_run = if rest.starts_with(is_digit) {
            is_digit
        } else {
            is_cased
        };
        let (part, after) = rest.split_at(rest.find(|it| !is_in_run(it)).unwrap_or(rest.len()));
        parts.push(part);
        rest = after;
    }
    parts
}

/// Replaces a year of four digits with `y`, any other number with `9` and each word with `a`.
fn build_pattern(text: &str) -> String {
    let mut pattern = String::new();
    let mut rest = text;
    for part in split_parts(text) {
        let (separator, after) = rest.split_once(part).unwrap_or_default();
        let class = match part {
            _ if is_word(part) => "a",
            _ if is_year(part) && !pattern.contains(':') => "y",
            _ => "9",
        };
        pattern.extend([separator, class]);
        rest = after;
    }
    // A point follows `janv`, but not `mai`.
    (pattern + rest).replace("a.", "a")
}
