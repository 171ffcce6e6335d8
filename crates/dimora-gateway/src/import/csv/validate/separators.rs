//! Checks that the decimal separator of each amount is certain, when no option states it.

use dimora_types::Currency;

use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::{DecimalSeparator, NumberError, normalize_cell_number};
use crate::import::units::split_unit;
use crate::import::words::is_listed;

/// Compares each amount with its currency and with the other amounts of the file.
pub struct SeparatorChecker {
    is_stated: bool,
    has_decimal_comma: bool,
    /// The first amount such as `1.250`, which was read with a decimal point by default.
    assumed_point: Option<ImportError>,
}

impl SeparatorChecker {
    pub fn new(separator: Option<DecimalSeparator>) -> Self {
        Self {
            is_stated: separator.is_some(),
            has_decimal_comma: false,
            assumed_point: None,
        }
    }

    /// `cell` must have been parsed as an amount in `currency`.
    pub fn check_amount(
        &mut self,
        cell: &str,
        currency: Currency,
        row_number: u64,
    ) -> Result<(), ImportError> {
        if self.is_stated {
            return Ok(());
        }
        let build_error = || {
            let (text, cause) = (cell.to_owned(), NumberError::Ambiguous);
            Problem::Number { text, cause }.at(Location::Row(row_number))
        };
        let (number, _) = split_unit(cell);
        let parse_with = |separator| normalize_cell_number(number, Some(separator));
        let has_decimal_point = parse_with(DecimalSeparator::Point).is_ok();
        if !has_certain_decimals(number, if has_decimal_point { '.' } else { ',' }, currency) {
            return Err(build_error());
        }
        self.has_decimal_comma |= !has_decimal_point;
        if currency.decimal_count() == 3 && normalize_cell_number(number, None).is_err() {
            self.assumed_point.get_or_insert_with(build_error);
        }
        let error = self.assumed_point.take_if(|_| self.has_decimal_comma);
        error.map_or(Ok(()), Err)
    }
}

/// Accepts as many decimals as `currency` has, or a count that no locale uses for a digit group.
/// `1'250,000` is a Latin American million, and `100,0000` an East Asian one.
fn has_certain_decimals(number: &str, separator: char, currency: Currency) -> bool {
    let decimals = number.split_once(separator).map_or("", |(_, it)| it);
    let is_east_asian = is_listed("CNY JPY KRW TWD HKD", currency.as_str());
    let max_group_length = if separator == ',' && is_east_asian {
        4
    } else {
        3
    };
    decimals.len() <= currency.decimal_count() as usize
        || !(3..=max_group_length).contains(&decimals.len())
        || decimals.contains(['e', 'E'])
}
