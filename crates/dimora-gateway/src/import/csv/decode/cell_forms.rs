//! Recognises what a cell resembles. These are wider than the parsers, because a damaged row must
//! also be noticed if its original would have been refused.

use dimora_types::Currency;

use crate::import::number::{NumberError, normalize_cell_number};
use crate::import::units::split_unit;
use crate::import::words::is_digits;

pub fn is_number(cell: &str) -> bool {
    let (number, unit) = split_unit(cell);
    // A longer word makes it text, such as `Invoice 7`.
    unit.chars().count() <= 3 && normalize_cell_number(number, None) != Err(NumberError::Malformed)
}

pub fn is_year(cell: &str) -> bool {
    cell.len() == 4 && cell.starts_with("20") && is_digits(cell)
}

pub fn is_currency(cell: &str) -> bool {
    Currency::find_ignoring_case(cell).is_some()
}

/// Digits are a member id only in a file that has one as `other_payee`.
pub fn can_be_payee(cell: &str, other_payee: &str) -> bool {
    cell.contains(char::is_alphabetic) || (is_digits(cell) && is_digits(other_payee))
}

/// Returns the decimal separator of `number` if it has all the decimals of `currency`.
pub fn find_decimal_separator(number: &str, currency: Currency) -> Option<char> {
    let index = number.rfind(['.', ','])?;
    let decimal_count = number.len() - index - 1;
    let is_complete = decimal_count > 0 && decimal_count == currency.decimal_count() as usize;
    number[index..].chars().next().filter(|_| is_complete)
}

/// Returns true if `number` has no separator, or only points that can group digits, as in `1.234`.
pub fn can_be_whole(number: &str, currency: Currency) -> bool {
    let mut groups = number.split('.');
    let is_first_group = (groups.next()).is_some_and(|it| it.len() <= 3 && !it.starts_with('0'));
    !number.contains(',')
        && find_decimal_separator(number, currency).is_none()
        && groups.all(|group| is_first_group && group.len() == 3)
}

/// Returns the leading digits of `text`, and the rest.
pub fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}
