//! Detects an amount that an unquoted delimiter has split, as in `4,310.75` or `12,50`.

use dimora_types::Currency;

use crate::import::csv::decode::cell_forms::{can_be_whole, is_number, split_digits};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::header::Header;
use crate::import::error::Problem;
use crate::import::units::{is_amount_unit, is_currency_unit, split_unit};

/// Refuses a row whose amount may continue in the next cell, or may have moved there.
pub fn check_amount_position(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    let (amount, next) = (row.get_cell(header.amount), row.get_cell(header.amount + 1));
    let surplus_count = row.cell_count().saturating_sub(header.columns.len());
    let has_moved =
        (1..=surplus_count).any(|offset| is_number(row.get_cell(header.amount + offset)));
    // In a row without its last, empty cell, the number of cells shows no shift.
    let is_split = header.delimiter == b','
        && !row.is_quoted(header.amount)
        && !row.is_quoted(header.amount + 1)
        && next.starts_with(|it: char| it.is_ascii_digit())
        && {
            let joined = format!("{amount},{next}");
            let is_grouped = joined.contains('.') || is_number(row.get_cell(header.amount + 2));
            is_grouped && is_number(&joined)
        };
    if has_moved || is_split {
        let (amount, next) = (amount.to_owned(), next.to_owned());
        return Err(Problem::ShiftedAmount { amount, next });
    }
    Ok(())
}

/// Refuses a row such as `A,bank-2,12,50`. Its number of cells shows no damage, because a row may
/// omit its last cell. `row` must have been parsed as a payment in `currency`.
pub fn check_whole_amount(
    row: &Row<'_>,
    header: &Header,
    currency: Currency,
) -> Result<(), Problem> {
    // A row omits only optional cells, so a split would have moved a last id or payee further.
    let ends_in_required_cell = [header.id, header.payee].contains(&(row.cell_count() - 1));
    let amount = row.get_cell(header.amount);
    let next = row.get_cell(header.amount + 1);
    if header.delimiter == b','
        && !ends_in_required_cell
        && header.count_verified_cells(row) <= header.amount
        && !row.is_quoted(header.amount + 1)
        && can_be_whole(split_unit(amount).0, currency)
        && can_continue(next, currency)
    {
        let (amount, next) = (amount.to_owned(), next.to_owned());
        return Err(Problem::ShiftedAmount { amount, next });
    }
    Ok(())
}

/// Returns true if `next` could start with the decimals or the next digit group of a whole amount.
fn can_continue(next: &str, currency: Currency) -> bool {
    let (digits, rest) = split_digits(next);
    let decimal_count = currency.decimal_count() as usize;
    // `1234,567` lacks a group separator, or has an unrounded third decimal.
    let is_group = digits.len() == 3;
    // A database's money type has four decimals, as in `12,5000`.
    let is_fraction = (1..=4).contains(&digits.len())
        && digits.bytes().skip(decimal_count).all(|byte| byte == b'0')
        && decimal_count > 0;
    let has_decimals = (rest.strip_prefix('.')).is_some_and(|it| !split_digits(it).0.is_empty());
    (is_group && has_decimals) || ((is_group || is_fraction) && is_amount_suffix(rest, currency))
}

/// Returns true if `text` can follow the digits of an amount, as `.--`, ` Euro`, `k` and `E+03` do.
fn is_amount_suffix(text: &str, currency: Currency) -> bool {
    let is_amount_word = |word: &str| {
        !word.contains(char::is_alphanumeric)
            || is_currency_unit(word, currency)
            || is_amount_unit(word)
    };
    text.starts_with("E+") || text.split([' ', '.', '-', '(', ')']).all(is_amount_word)
}
