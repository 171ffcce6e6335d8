//! Detects a last row without a line end whose payment a cut could have changed.

use dimora_types::Currency;

use super::amount::split_unit;
use super::columns::ColumnKind;
use super::damage::find_decimal_separator;
use super::header::{Column, Header};
use super::rows::Row;
use crate::import::error::Problem;

/// Compares the last row with the rows before it.
#[derive(Default)]
pub struct TruncationDetector {
    /// The decimal separator of the last amount that had one.
    previous_decimal_separator: Option<char>,
    first_form: Option<AmountForm>,
    has_mixed_forms: bool,
}

/// How an amount ends.
#[derive(Clone, Copy, PartialEq, Eq)]
struct AmountForm {
    /// The last point or comma, and the number of bytes after it.
    fraction: Option<(u8, usize)>,
    has_unit: bool,
}

impl AmountForm {
    fn new(number: &str, unit: &str) -> Self {
        let index = number.rfind(['.', ',']);
        Self {
            fraction: index.map(|index| (number.as_bytes()[index], number.len() - index - 1)),
            has_unit: !unit.is_empty(),
        }
    }
}

impl TruncationDetector {
    pub fn check_row(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
    ) -> Result<(), Problem> {
        let is_amount_complete = self.record_amount(row.get_cell(header.amount), currency);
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

    /// Returns true if `cell` ends in a unit, in all decimals of `currency`, or in the same way as
    /// every earlier amount.
    fn record_amount(&mut self, cell: &str, currency: Currency) -> bool {
        let (number, unit) = split_unit(cell);
        let decimals = find_decimal_separator(number, currency);
        let previous_separator = self.previous_decimal_separator;
        // A separator before fewer than three digits does not group them.
        let separator = number.chars().rev().take(3).find(|it| ".,".contains(*it));
        self.previous_decimal_separator = decimals.or(separator).or(previous_separator);

        let form = AmountForm::new(number, unit);
        let is_first = self.first_form.is_none();
        self.has_mixed_forms |= *self.first_form.get_or_insert(form) != form;

        let has_trailing_unit = !unit.is_empty() && cell.ends_with(unit);
        // `1.25` is the start of `1.250,00` in a file whose other amounts have a comma.
        let has_all_decimals =
            decimals.is_some_and(|it| previous_separator.is_none_or(|other| other == it));
        has_trailing_unit || has_all_decimals || (!is_first && !self.has_mixed_forms)
    }
}
