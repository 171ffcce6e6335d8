//! The value of a text id: what is left of it whichever way a spreadsheet writes it.
//!
//! The ledger keeps guards of these values for good, so a change here forgets earlier payments.

use borsh::BorshSerialize;
use encoding_rs::Encoding;

use super::form::{Form, is_year};
use crate::import::words::is_digits;

/// A spreadsheet keeps this many significant digits of a number, and Excel zeroes the others.
pub(crate) const MAX_EXACT_DIGIT_COUNT: usize = 15;

#[derive(Debug, PartialEq, Eq, BorshSerialize)]
pub(super) enum IdValue {
    Number(Decimal),
    /// A word in lower case and integers without leading zeros, in their order.
    Parts(Vec<String>),
    /// The same of a date, whose year has no century.
    DateParts(Vec<String>),
    /// The text as its file stores it.
    Bytes(Vec<u8>),
}

/// The magnitude `digits` × 10^`exponent`. `digits` neither starts nor ends with a zero.
#[derive(Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Decimal {
    pub digits: String,
    pub exponent: i64,
}

impl IdValue {
    /// Returns `None` for ASCII text that no spreadsheet reads as a number or a date. `encoding` is
    /// that in which `text` was read.
    pub fn parse(text: &str, encoding: &'static Encoding) -> Option<Self> {
        if let Some(number) = Decimal::parse(text) {
            return Some(Self::Number(number));
        }
        if !text.is_ascii() {
            return Some(Self::Bytes(encoding.encode(text).0.into()));
        }
        // A spreadsheet adds the seconds to `10:30`, and may drop the `T` before it.
        let text = text
            .strip_suffix(":00")
            .filter(|it| it.contains(':'))
            .unwrap_or(text);
        let has_iso_time = text.contains(':') && text.matches(char::is_alphabetic).eq(["T"]);
        let mut parts: Vec<_> = text
            .split(|it: char| !it.is_alphanumeric() || (it == 'T' && has_iso_time))
            .filter(|part| !part.is_empty())
            .collect();
        let word_count = parts.iter().filter(|part| is_word(part)).count();
        // Case and zeros distinguish ids such as `aB3` and `01a2`, which are digits of a higher base.
        let is_separated = parts.iter().all(|part| is_word(part) || is_digits(part));
        if !is_separated || word_count > 1 || word_count == parts.len() {
            return None;
        }
        let is_date = matches!(Form::parse(text), Some(Form::Date(_)));
        // `13/01/2027` and `01/13/2027` are one day, whereas `1/2/2027` and `2/1/2027` can be two.
        if let [first, second, year, ..] = parts[..]
            && is_year(year)
            && first.parse().is_ok_and(|day: u8| day > 12)
            && second.parse().is_ok_and(|month: u8| month <= 12)
        {
            parts.swap(0, 1);
        }
        let normalize_part = |part: &&str| {
            // A spreadsheet adds the century to `27-01-05`.
            let short_year = part
                .strip_prefix("20")
                .filter(|it| is_date && it.len() == 2);
            short_year
                .unwrap_or(part)
                .trim_start_matches('0')
                .to_ascii_lowercase()
        };
        let parts = parts.iter().map(normalize_part).collect();
        Some(if is_date {
            Self::DateParts(parts)
        } else {
            Self::Parts(parts)
        })
    }
}

impl Decimal {
    /// Ignores a sign, brackets and symbols around the number, since a number format changes them.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim_matches(|it: char| !it.is_alphanumeric() && !matches!(it, '.' | ','));
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, Some(exponent.parse::<i16>().ok()?)),
            None => (text, None),
        };
        let (whole, fraction) = mantissa.rsplit_once(['.', ',']).unwrap_or((mantissa, ""));
        let all_digits = remove_grouping(whole, mantissa) + fraction;
        let digits = all_digits.trim_matches('0');
        // `00e1` and `00e2` are two values of a hexadecimal counter.
        if !is_digits(&all_digits) || (digits.is_empty() && exponent.is_some()) {
            return None;
        }
        let zero_count = all_digits.len() - all_digits.trim_end_matches('0').len();
        let exponent = i64::from(exponent.unwrap_or(0)) + zero_count as i64 - fraction.len() as i64;
        Some(Self {
            digits: digits.to_owned(),
            exponent: if digits.is_empty() { 0 } else { exponent },
        })
    }

    /// Returns the integer that `text` is where its separator groups digits: 2027001 for `2027.001`.
    pub fn parse_as_grouped(text: &str) -> Option<Self> {
        let (whole, group) = text.split_once(['.', ','])?;
        let is_grouped = is_digits(whole) && is_digits(group) && group.len() == 3;
        is_grouped.then(|| Self::parse(&[whole, group].concat()))?
    }

    /// The number of digits before the decimal separator.
    pub fn count_whole_digits(&self) -> usize {
        usize::try_from(self.digits.len() as i64 + self.exponent).unwrap_or(0)
    }
}

/// Returns `whole`, the integer part of `mantissa`, without separators between groups of 3 digits.
fn remove_grouping(whole: &str, mantissa: &str) -> String {
    let decimal_separator = mantissa[whole.len()..].chars().next();
    let is_separator = |it| matches!(it, '.' | ',' | '\'' | ' ') && Some(it) != decimal_separator;
    match whole
        .split(is_separator)
        .skip(1)
        .all(|group| group.len() == 3)
    {
        true => whole.replace(is_separator, ""),
        false => whole.to_owned(),
    }
}

pub(super) fn is_word(text: &str) -> bool {
    text.chars().all(char::is_alphabetic)
}
