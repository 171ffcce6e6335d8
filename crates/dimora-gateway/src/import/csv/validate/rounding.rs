//! Detects amounts that a spreadsheet has rounded to its scientific format.

use dimora_types::Currency;

use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::NumberError;
use crate::import::units::split_unit;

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
