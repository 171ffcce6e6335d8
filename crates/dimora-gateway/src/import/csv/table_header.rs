//! The columns of a small CSV table, which may have the names that a payment file's have.

use dimora_types::Currency;

use super::decode::header_search::is_same_name;
use super::decode::rows::Row;
use super::parse::columns::{
    ColumnKind, classify_column, find_amount_currency, find_reference_rank,
};
use super::validate::stop_phrases::is_note;
use crate::import::agent_check::AliasKind;
use crate::import::error::Problem;
use crate::import::options::ImportOptions;

pub(super) const AMOUNT: &str = "amount";
pub(super) const CURRENCY: &str = "currency";

/// The permitted columns of a table, by their lowercase names. `amount` has one amount, whose currency
/// is beside it or in `currency`.
pub struct TableLayout {
    /// The header needs two. A cell in any other column is refused unless that column is ignored,
    /// because a misspelt name would drop its values.
    pub columns: &'static [&'static str],
    /// The column that names a row's bank, if any.
    pub bank_column: &'static str,
    /// The columns of amounts, or of lists of them. A title's total is that of the first.
    pub amount_columns: &'static [&'static str],
    /// The columns whose text changes no amount, bank or address if it is cut.
    pub text_columns: &'static [&'static str],
    /// True for a list of a new cluster's members. Its title may name a test or a later date, and a
    /// column such as `customer number` may be meant as a member's identifier.
    pub is_founding: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TableColumn {
    Read(&'static str),
    /// A note, which is ignored unless it contradicts its row.
    Note,
    Ignored,
    /// Must be empty.
    Unknown,
}

pub(super) struct TableHeader {
    pub row_number: u64,
    pub delimiter: u8,
    /// The name and the meaning of each cell of the header row.
    pub columns: Vec<(String, TableColumn)>,
    /// From the name of the amount's column.
    pub amount_currency: Option<Currency>,
}

impl TableHeader {
    pub fn parse(
        row: &Row<'_>,
        delimiter: u8,
        layout: &TableLayout,
        options: &ImportOptions,
    ) -> Result<Self, Problem> {
        row.check_quotes()?;
        let find_column =
            |name: &str| (layout.columns.iter().copied()).find(|it| is_same_name(name, it));
        // Another name stands for a column only in a table without it.
        let is_absent = |column: &&str| !row.iter_cells().any(|name| is_same_name(name, column));
        let classify = |name: &str| {
            let synonym = find_synonym(name).and_then(find_column).filter(is_absent);
            match (find_column(name).or(synonym), classify_column(name)) {
                // A currency is never ignored, since another one would apply in its place.
                (Some(CURRENCY), _) => TableColumn::Read(CURRENCY),
                _ if options.is_ignored(name) => TableColumn::Ignored,
                (Some(column), _) => TableColumn::Read(column),
                (None, ColumnKind::Harmless) if !layout.is_founding || is_note(name) => {
                    TableColumn::Note
                }
                (None, ColumnKind::Ignored) => TableColumn::Ignored,
                (None, _) => TableColumn::Unknown,
            }
        };
        let columns: Vec<_> = row
            .iter_cells()
            .map(|it| (it.to_owned(), classify(it)))
            .collect();
        let list_names =
            |column| (columns.iter()).filter(move |it| it.1 == TableColumn::Read(column));
        if let Some(column) = layout.columns.iter().find(|it| list_names(it).count() > 1) {
            return Err(Problem::DuplicateColumn(column));
        }
        Ok(Self {
            row_number: row.number,
            delimiter,
            amount_currency: list_names(AMOUNT).find_map(|it| find_amount_currency(&it.0)),
            columns,
        })
    }

    pub fn list_ignored_columns(&self) -> Vec<String> {
        let is_ignored =
            |it: &&(_, TableColumn)| matches!(it.1, TableColumn::Note | TableColumn::Ignored);
        self.columns
            .iter()
            .filter(is_ignored)
            .map(|it| it.0.clone())
            .collect()
    }
}

/// Returns the column that `name` stands for in a payment file.
fn find_synonym(name: &str) -> Option<&'static str> {
    match classify_column(name) {
        ColumnKind::Currency => Some(CURRENCY),
        ColumnKind::PayeeAlias(AliasKind::Bic) => Some("bic"),
        _ if find_amount_currency(name).is_some() => Some(AMOUNT),
        _ => find_reference_rank(name).map(|_| "reference"),
    }
}
