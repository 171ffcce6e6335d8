//! Parses an amount cell, with the currency code or symbol that a spreadsheet puts beside it.

use dimora_types::{Amount, Currency};

use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::{DecimalSeparator, NumberError, normalize_cell_number};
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

/// Detects a spreadsheet's scientific format, which keeps two decimals and so writes `1.25E+02` for
/// 125.49 too. A mantissa of another length shows that the file's author rounds none.
#[derive(Default)]
pub struct RoundingDetector {
    has_other_mantissa: bool,
    first_error: Option<ImportError>,
}

impl RoundingDetector {
    /// `cell` must have been parsed as an amount in `currency`.
    pub fn add_amount(&mut self, cell: &str, currency: Currency, row_number: u64) {
        let Some((mantissa, exponent)) = split_unit(cell).0.split_once(['e', 'E']) else {
            return;
        };
        self.has_other_mantissa |= mantissa.trim_start_matches('+').len() != "1.25".len();
        let has_lost_digits = |exponent: i64| exponent + i64::from(currency.decimal_count()) > 2;
        if self.first_error.is_none() && exponent.parse().is_ok_and(has_lost_digits) {
            let (text, cause) = (cell.to_owned(), NumberError::Rounded);
            self.first_error = Some(Problem::Number { text, cause }.at(Location::Row(row_number)));
        }
    }

    pub fn check_amounts(self) -> Result<(), ImportError> {
        let error = self.first_error.filter(|_| !self.has_other_mantissa);
        error.map_or(Ok(()), Err)
    }
}
