//! Rewrites a number as a spreadsheet or an XML writer spells it into a plain decimal string.
//!
//! A spelling is accepted only if it has one possible value. Nothing is rounded.

use std::str::FromStr;

use dimora_types::{Amount, Currency};

/// Separators that only ever group digits.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];
/// A control sum adds amounts of any currency, and no ISO 4217 currency has more decimals than this.
const SUM_DECIMAL_COUNT: u32 = 4;
pub const SUM_UNITS_PER_ONE: u128 = 10u128.pow(SUM_DECIMAL_COUNT);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

impl FromStr for DecimalSeparator {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "." | "point" => Ok(Self::Point),
            "," | "comma" => Ok(Self::Comma),
            _ => Err(format!("expected `point` or `comma`, found {text:?}")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NumberError {
    #[error("is not a positive decimal number such as 1250.50")]
    Malformed,
    #[error(
        "is ambiguous: its last separator may group digits or start the decimals; \
         remove the thousands separator or set --decimal-separator"
    )]
    Ambiguous,
    #[error("is in exponent notation and may have lost digits; write it in full")]
    Rounded,
}

/// Returns `amount` in units of 10^-`SUM_DECIMAL_COUNT` of a major unit.
pub fn convert_to_sum_units(amount: Amount, currency: Currency) -> u128 {
    u128::from(amount.0) * 10u128.pow(SUM_DECIMAL_COUNT - currency.decimal_count())
}

/// Formats a sum of [`convert_to_sum_units`] as a normalized number.
pub fn format_sum(sum: u128) -> String {
    let width = SUM_DECIMAL_COUNT as usize;
    let text = format!(
        "{}.{:0width$}",
        sum / SUM_UNITS_PER_ONE,
        sum % SUM_UNITS_PER_ONE
    );
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// The inverse of [`format_sum`]. Returns `None` if no sum has that many digits.
pub fn parse_sum(number: &str) -> Option<u128> {
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    let width = SUM_DECIMAL_COUNT as usize;
    let digits = (fraction.len() <= width).then(|| format!("{integer}{fraction:0<width$}"));
    digits?.parse().ok()
}

/// Normalizes an `xs:decimal`, which has a decimal point and no grouping.
pub fn normalize_xml_number(text: &str) -> Result<String, NumberError> {
    let text = text.strip_prefix('+').unwrap_or(text);
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    join_digits(integer, fraction)
}

/// Normalizes a spreadsheet cell. Without `separator`, the cell alone must determine it.
pub fn normalize_cell_number(
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<String, NumberError> {
    let text = text.strip_prefix('+').unwrap_or(text);
    if let Some((mantissa, exponent)) = text.split_once(['e', 'E']) {
        return apply_exponent(mantissa, exponent);
    }
    let parse_with = |decimal, group| {
        let (integer, fraction) = text.split_once(decimal).unwrap_or((text, ""));
        join_digits(&remove_grouping(integer, group)?, fraction)
    };
    match separator {
        Some(DecimalSeparator::Point) => parse_with('.', ','),
        Some(DecimalSeparator::Comma) => parse_with(',', '.'),
        None => match (parse_with('.', ','), parse_with(',', '.')) {
            (Ok(first), Ok(second)) if first != second => Err(NumberError::Ambiguous),
            (first, second) => first.or(second),
        },
    }
}

/// Accepts groups of three digits, and Indian groups of two before the last group.
fn remove_grouping(integer: &str, group_separator: char) -> Result<String, NumberError> {
    let is_separator = |c: &char| *c == group_separator || GROUP_SEPARATORS.contains(c);
    let Some(separator) = integer.chars().find(is_separator) else {
        return Ok(integer.to_owned());
    };
    let groups: Vec<&str> = integer.split(separator).collect();
    let [first, middle @ .., last] = groups.as_slice() else {
        return Err(NumberError::Malformed);
    };
    let has_width = |width| first.len() <= width && middle.iter().all(|group| group.len() == width);
    let is_valid = !first.is_empty()
        && !first.starts_with('0')
        && last.len() == 3
        && (has_width(3) || has_width(2));
    is_valid
        .then(|| groups.concat())
        .ok_or(NumberError::Malformed)
}

/// Spreadsheets round large numbers to a short mantissa, so it must reach the units digit.
fn apply_exponent(mantissa: &str, exponent: &str) -> Result<String, NumberError> {
    let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let exponent: i8 = exponent.parse().map_err(|_| NumberError::Malformed)?;
    join_digits(integer, fraction)?;
    if integer.len() != 1 {
        return Err(NumberError::Malformed);
    }
    let shift = usize::from(exponent.unsigned_abs());
    if exponent < 0 {
        return join_digits(
            "0",
            &format!("{}{integer}{fraction}", "0".repeat(shift - 1)),
        );
    }
    let (moved, fraction) = fraction
        .split_at_checked(shift)
        .ok_or(NumberError::Rounded)?;
    join_digits(&format!("{integer}{moved}"), fraction)
}

/// Drops leading and trailing zeros, so that equal numbers give equal strings.
fn join_digits(integer: &str, fraction: &str) -> Result<String, NumberError> {
    let mut digits = integer.bytes().chain(fraction.bytes()).peekable();
    if digits.peek().is_none() || !digits.all(|byte| byte.is_ascii_digit()) {
        return Err(NumberError::Malformed);
    }
    let integer = Some(integer.trim_start_matches('0')).filter(|digits| !digits.is_empty());
    let integer = integer.unwrap_or("0");
    Ok(match fraction.trim_end_matches('0') {
        "" => integer.to_owned(),
        fraction => format!("{integer}.{fraction}"),
    })
}

#[cfg(test)]
mod tests {
    use super::DecimalSeparator::{Comma, Point};
    use super::NumberError::{Ambiguous, Malformed, Rounded};
    use super::*;

    #[test]
    fn cell_is_accepted_only_with_one_possible_value() {
        let cases = [
            ("1250.50", None, Ok("1250.5")),
            ("1250,5", None, Ok("1250.5")),
            ("1,250.50", None, Ok("1250.5")),
            ("1.250,50", None, Ok("1250.5")),
            ("1\u{a0}250,50", None, Ok("1250.5")),
            ("1'250.50", None, Ok("1250.5")),
            ("12,34,567.00", None, Ok("1234567")),
            ("1,250,000", None, Ok("1250000")),
            ("0.125", None, Ok("0.125")),
            ("1250.125", None, Ok("1250.125")),
            ("1.2505E+03", None, Ok("1250.5")),
            ("5E-02", None, Ok("0.05")),
            ("1,250", None, Err(Ambiguous)),
            ("1.000", None, Err(Ambiguous)),
            ("1,250", Some(Point), Ok("1250")),
            ("1,250", Some(Comma), Ok("1.25")),
            ("12,50", Some(Point), Err(Malformed)),
            ("1.23457E+11", None, Err(Rounded)),
            ("12 50", None, Err(Malformed)),
            ("1,2,3", None, Err(Malformed)),
            ("1,250 000", None, Err(Malformed)),
            ("-5", None, Err(Malformed)),
            ("NaN", None, Err(Malformed)),
            (".", None, Err(Malformed)),
        ];
        for (text, separator, expected) in cases {
            let actual = normalize_cell_number(text, separator);
            assert_eq!(actual, expected.map(String::from), "{text}");
        }
    }

    #[test]
    fn xml_number_has_no_grouping() {
        assert_eq!(normalize_xml_number("1.000").as_deref(), Ok("1"));
        assert_eq!(normalize_xml_number("+.5").as_deref(), Ok("0.5"));
        assert_eq!(normalize_xml_number("1,000"), Err(Malformed));
    }
}
