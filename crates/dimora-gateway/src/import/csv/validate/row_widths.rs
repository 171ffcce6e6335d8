//! Compares the number of cells in each row with the header and with the other rows.

use dimora_types::Currency;

use crate::import::csv::decode::cell_forms::{find_decimal_separator, is_number};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::Header;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::units::split_unit;

#[derive(Default)]
pub struct WidthChecker {
    /// The number of cells in the first row below the header.
    first_cell_count: Option<usize>,
    has_mixed_cell_counts: bool,
    /// The first short row that is refused if the rows differ in length.
    short_row: Option<ImportError>,
}

impl WidthChecker {
    /// Returns true once two rows differ in length, which shows that the file's writer omits cells.
    pub fn has_mixed_cell_counts(&self) -> bool {
        self.has_mixed_cell_counts
    }

    pub fn check_width(&mut self, row: &Row<'_>, header: &Header) -> Result<(), Problem> {
        let mut extra_cells = row.iter_cells().enumerate().skip(header.columns.len());
        if let Some((index, cell)) = extra_cells.find(|(_, cell)| !cell.is_empty()) {
            let (number, text) = (index + 1, cell.to_owned());
            return Err(Problem::ExtraCell { number, text });
        }
        // A delimiter may end every row. In one row alone, it is an empty cell that was shifted.
        let first_cell_count = *self.first_cell_count.get_or_insert(row.cell_count());
        let max_cell_count = first_cell_count.max(row.cell_count());
        if max_cell_count > header.columns.len() && first_cell_count != row.cell_count() {
            return Err(Problem::CellCount {
                actual: row.cell_count(),
                expected: first_cell_count,
            });
        }
        // A header that has lost its line end has the cells of the first transfer as columns.
        let mut absent_columns = header.columns.iter().skip(row.cell_count());
        if let Some(column) =
            absent_columns.find(|it| it.kind == ColumnKind::Unknown && !it.name.is_empty())
        {
            return Err(Problem::AbsentUnknownColumn(column.name.clone()));
        }
        self.has_mixed_cell_counts |= first_cell_count != row.cell_count();
        Ok(())
    }

    /// A row may omit its last cells only if a missing cell or delimiter elsewhere could not give
    /// the same text. `row` must have been parsed as a payment in `currency`.
    pub fn check_short_row(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
    ) -> Result<(), ImportError> {
        let last_required = header.last_required_index();
        let first_unverified = header.count_verified_cells(row);
        if row.cell_count() < header.columns.len() && first_unverified <= last_required {
            let (actual, expected) = (row.cell_count(), header.columns.len());
            let error = Problem::ShortRow { actual, expected }.at(Location::Row(row.number));
            let mut columns = header.columns[first_unverified..last_required].iter();
            if columns.any(|column| column.kind.is_free_text()) {
                return Err(error);
            }
            let (number, _) = split_unit(row.get_cell(header.amount));
            // A shift would put the real amount in the payee's cell, which must name a bank.
            // No reference supplies all the decimals of an amount that has absorbed it.
            let is_amount_verified = last_required == header.amount
                && header.payee + 1 == header.amount
                && header.reference == Some(header.amount + 1)
                && !is_number(row.get_cell(header.payee))
                && find_decimal_separator(number, currency).is_some();
            if !is_amount_verified {
                self.short_row.get_or_insert(error);
            }
        }
        let error = self.short_row.take_if(|_| self.has_mixed_cell_counts);
        error.map_or(Ok(()), Err)
    }
}
