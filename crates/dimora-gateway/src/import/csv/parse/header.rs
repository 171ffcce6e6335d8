//! Reads the columns of a payment file from its header row.

use dimora_types::Currency;

use super::columns::{ColumnKind, classify_column, find_amount_currency, find_reference_rank};
use crate::import::csv::decode::header_search::find_header_row;
use crate::import::csv::decode::rows::Row;
use crate::import::error::{ImportError, Problem};
use crate::import::options::ImportOptions;

pub const COLUMN_NAMES: [&str; 5] = ["id", "payee", "amount", "currency", "reference"];

pub struct Header {
    pub row_number: u64,
    pub delimiter: u8,
    /// One for each cell of the header row.
    pub columns: Vec<Column>,
    pub id: usize,
    pub payee: usize,
    pub amount: usize,
    /// From the name of the amount's column.
    pub amount_currency: Option<Currency>,
    /// The currency of a row that has none.
    pub default_currency: Option<Currency>,
    pub currency: Option<usize>,
    pub reference: Option<usize>,
}

pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
    /// True for a name such as `Payment Reference`, which is a note beside a `reference` column.
    pub is_checked_reference: bool,
}

impl Header {
    /// The indexes of the id, the payee and the amount.
    pub fn required_indexes(&self) -> [usize; 3] {
        [self.id, self.payee, self.amount]
    }

    pub fn last_required_index(&self) -> usize {
        self.id.max(self.payee).max(self.amount)
    }

    /// Returns the number of cells of `row` up to its last currency or date. Both are validated, so
    /// no cell before them is missing or split.
    pub fn count_verified_cells(&self, row: &Row<'_>) -> usize {
        let mut columns = self.columns.iter().take(row.cell_count()).enumerate();
        let index = columns.rposition(|(index, column)| {
            matches!(column.kind, ColumnKind::Currency | ColumnKind::Date(_))
                && !row.get_cell(index).is_empty()
        });
        index.map_or(0, |index| index + 1)
    }

    /// Returns the names of the columns that have no effect in a file that is accepted.
    pub fn list_ignored_columns(&self) -> Vec<String> {
        let is_ignored = |column: &&Column| {
            matches!(
                column.kind,
                ColumnKind::Harmless
                    | ColumnKind::PayeeName
                    | ColumnKind::PayerName
                    | ColumnKind::Ignored
                    | ColumnKind::IgnoredCurrency
                    | ColumnKind::Unknown
            ) && !column.name.is_empty()
        };
        let columns = self.columns.iter().filter(is_ignored);
        columns.map(|column| column.name.clone()).collect()
    }
}

pub fn find_header(prefix: &[u8], options: &ImportOptions) -> Result<Header, ImportError> {
    find_header_row(prefix, &COLUMN_NAMES, |row, delimiter| {
        parse_header(row, delimiter, options)
    })
}

fn parse_header(row: &Row<'_>, delimiter: u8, options: &ImportOptions) -> Result<Header, Problem> {
    let names: Vec<_> = row
        .iter_cells()
        .filter(|name| !options.is_ignored(name))
        .collect();
    let kinds: Vec<_> = names.iter().map(|name| classify_column(name)).collect();
    let best_rank = names
        .iter()
        .filter_map(|name| find_reference_rank(name))
        .min();
    let is_reference_name =
        |name: &str| best_rank.is_some() && find_reference_rank(name) == best_rank;
    // Another name stands for a column only in a file without it.
    let is_absent = |kind| !kinds.contains(&kind);
    let build_column = |name: &str| Column {
        name: name.to_owned(),
        is_checked_reference: is_reference_name(name)
            && classify_column(name) == ColumnKind::Harmless,
        kind: match (options.is_ignored(name), classify_column(name)) {
            (true, ColumnKind::Currency) if is_absent(ColumnKind::Currency) => {
                ColumnKind::IgnoredCurrency
            }
            (true, _) => ColumnKind::Ignored,
            _ if is_absent(ColumnKind::Reference) && is_reference_name(name) => {
                ColumnKind::Reference
            }
            _ if is_absent(ColumnKind::Amount) && find_amount_currency(name).is_some() => {
                ColumnKind::Amount
            }
            (false, kind) => kind,
        },
    };
    let columns: Vec<_> = row.iter_cells().map(build_column).collect();
    let find_optional = |name, kind| {
        let mut indexes = (0..columns.len()).filter(|&index| columns[index].kind == kind);
        match (indexes.next(), indexes.next()) {
            (index, None) => Ok(index),
            _ => Err(Problem::DuplicateColumn(name)),
        }
    };
    let find_required = |name, kind| find_optional(name, kind)?.ok_or(Problem::MissingColumn(name));
    let id = find_required("id", ColumnKind::Id)?;
    let payee = find_required("payee", ColumnKind::Payee)?;
    let amount = find_required("amount", ColumnKind::Amount)?;
    let amount_currency = find_amount_currency(&columns[amount].name);
    let header = Header {
        row_number: row.number,
        delimiter,
        id,
        payee,
        amount,
        amount_currency,
        default_currency: amount_currency.or(options.currency),
        currency: find_optional("currency", ColumnKind::Currency)?,
        reference: find_optional("reference", ColumnKind::Reference)?,
        columns,
    };
    if header.currency.is_none() && header.default_currency.is_none() {
        return Err(Problem::MissingCurrencyColumn);
    }
    Ok(header)
}
