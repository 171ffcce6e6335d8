//! Detects a last row without a line end whose payment a cut could have changed.

use dimora_types::Currency;

use crate::import::csv::decode::cell_forms::find_decimal_separator;
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::{Column, Header};
use crate::import::error::Problem;
use crate::import::number::DecimalSeparator;
use crate::import::units::{DASHES, split_unit};

pub struct TruncationDetector {
    stated_decimal_separator: Option<char>,
    /// The decimal separator of the last amount that had one.
    previous_decimal_separator: Option<char>,
}

impl TruncationDetector {
    pub fn new(separator: Option<DecimalSeparator>) -> Self {
        Self {
            stated_decimal_separator: separator.map(|it| match it {
                DecimalSeparator::Point => '.',
                DecimalSeparator::Comma => ',',
            }),
            previous_decimal_separator: None,
        }
    }

    pub fn check_row(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
    ) -> Result<(), Problem> {
        let is_amount_complete =
            self.record_amount(row.get_cell(header.amount), currency, header.delimiter);
        if row.has_line_end {
            return Ok(());
        }
        let last_index = row.cell_count() - 1;
        let last_cell = row.get_cell(last_index);
        let is_expendable = |column: &Column| column.kind.is_free_text() || column.name.is_empty();
        let is_last_cell_complete = match header.columns.get(last_index).map(|it| it.kind) {
            _ if row.is_quoted(last_index) => true,
            Some(ColumnKind::Amount) => is_amount_complete,
            Some(ColumnKind::Id | ColumnKind::Payee) => false,
            Some(_) => is_expendable(&header.columns[last_index]) || !last_cell.is_empty(),
            None => true,
        };
        let mut absent_columns = header.columns.iter().skip(last_index + 1);
        if is_last_cell_complete && absent_columns.all(is_expendable) {
            Ok(())
        } else {
            Err(Problem::CutRow(last_cell.to_owned()))
        }
    }

    /// Returns true if no longer amount starts with `cell`: it ends in a unit, a dash or in all decimals
    /// of `currency`.
    pub fn record_amount(&mut self, cell: &str, currency: Currency, delimiter: u8) -> bool {
        let (number, unit) = split_unit(cell);
        let decimals = find_decimal_separator(number, currency);
        let known_separator = (self.stated_decimal_separator).or(self.previous_decimal_separator);
        // A separator before fewer than three digits does not group them.
        let separator = number.chars().rev().take(3).find(|it| ".,".contains(*it));
        self.previous_decimal_separator = decimals.or(separator).or(known_separator);

        let has_trailing_unit =
            (!unit.is_empty() && cell.ends_with(unit)) || cell.ends_with(DASHES);
        // `1.25` is the start of `1.250,00`, which a comma-delimited file would have in quotes.
        let can_group_digits = delimiter != b','
            && !number.starts_with('0')
            && number.rfind(['.', ',']).is_some_and(|index| index <= 3);
        let has_all_decimals = decimals
            .is_some_and(|it| known_separator.map_or(!can_group_digits, |other| other == it));
        has_trailing_unit || has_all_decimals
    }
}
