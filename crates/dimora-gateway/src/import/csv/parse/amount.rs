//! Parses an amount cell, with the currency code or symbol that a spreadsheet puts beside it.

use dimora_types::{Amount, Currency};

use crate::import::error::Problem;
use crate::import::number::{DecimalSeparator, normalize_cell_number};
use crate::import::units::{is_currency_unit, split_unit};

pub fn parse_amount(
    cell: &str,
    currency: Currency,
    delimiter: u8,
    separator: Option<DecimalSeparator>,
) -> Result<Amount, Problem> {
    let (number, unit) = split_unit(cell);
    if !unit.is_empty() && !is_currency_unit(unit, currency) {
        return Err(Problem::OtherCurrency {
            unit: unit.to_owned(),
            currency,
        });
    }
    // `EUR.500` and `€.500` are written for 500, and `$.50` for 50 cents.
    let is_cents = unit.ends_with('$') && number.len() == ".50".len();
    if number.starts_with(['.', ',']) && !cell.starts_with(number) && !is_cents {
        let cause = "is ambiguous: its separator may belong to the currency; \
            remove it, or write a 0 before it";
        let text = cell.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    let digits = number.trim_start_matches('+').trim_start();
    let is_padded = digits.len() > 1 && digits.starts_with('0');
    if is_padded && currency.decimal_count() > 0 && digits.bytes().all(|it| it.is_ascii_digit()) {
        let cause = "is padded with zeros, so it may be in minor units; write its decimals";
        let text = cell.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    // `1.250` in a comma-delimited file is the canonical form of a three-decimal currency.
    let is_canonical = currency.decimal_count() == 3 && delimiter == b',' && !number.contains(',');
    let separator = separator.or(is_canonical.then_some(DecimalSeparator::Point));
    let number = normalize_cell_number(number, separator).map_err(|cause| Problem::Number {
        text: cell.to_owned(),
        cause,
    })?;
    Ok(Amount::parse_positive(&number, currency)?)
}
