//! Finds the header row of a CSV file, and with it the delimiter and the columns.

use super::columns::{ColumnKind, classify_column};
use super::rows::{Row, RowReader};
use crate::import::ImportOptions;
use crate::import::error::{ImportError, Location, Problem};

const DELIMITERS: [u8; 4] = *b",;\t|";
const COLUMN_NAMES: [&str; 5] = ["id", "payee", "amount", "currency", "reference"];
/// A row that has this many of `COLUMN_NAMES` is the header.
const MIN_KNOWN_COLUMN_COUNT: usize = 2;

pub struct Header {
    pub row_number: u64,
    pub delimiter: u8,
    /// One for each cell of the header row.
    pub columns: Vec<Column>,
    pub id: usize,
    pub payee: usize,
    pub amount: usize,
    pub currency: Option<usize>,
    pub reference: Option<usize>,
}

pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
}

impl Header {
    /// Returns the names of the columns that have no effect in a file that is accepted.
    pub fn list_ignored_columns(&self) -> Vec<String> {
        let is_ignored = |column: &&Column| {
            matches!(
                column.kind,
                ColumnKind::Harmless
                    | ColumnKind::PayeeName
                    | ColumnKind::PayerName
                    | ColumnKind::Ignored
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

/// Searches `prefix`, the start of the file, for a row with some of `names`, and returns what
/// `parse` makes of that row and its delimiter. Titles may precede the header.
pub fn find_header_row<T>(
    prefix: &[u8],
    names: &'static [&'static str],
    parse: impl FnOnce(&Row<'_>, u8) -> Result<T, Problem>,
) -> Result<T, ImportError> {
    let is_header = |row: &Row<'_>| {
        let is_present = |name: &&&str| row.iter_cells().any(|cell| is_same_name(cell, name));
        names.iter().filter(is_present).count() >= MIN_KNOWN_COLUMN_COUNT
    };
    let mut first_error = None;
    for delimiter in DELIMITERS {
        let mut rows = RowReader::new(prefix, delimiter);
        loop {
            match rows.read_row() {
                Ok(Some(row)) if is_header(&row) => {
                    let header = parse(&row, delimiter);
                    return header.map_err(|problem| problem.at(Location::Row(row.number)));
                }
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(error) => {
                    first_error.get_or_insert(error);
                    break;
                }
            }
        }
    }
    Err(first_error.unwrap_or_else(|| Problem::MissingHeader(names).at(Location::File)))
}

/// Compares a header cell with a lowercase `name`. Case is ignored, and `_` matches ` ` and `-`.
pub fn is_same_name(cell: &str, name: &str) -> bool {
    cell.len() == name.len() && cell.replace([' ', '-'], "_").eq_ignore_ascii_case(name)
}

fn parse_header(row: &Row<'_>, delimiter: u8, options: &ImportOptions) -> Result<Header, Problem> {
    let build_column = |name: &str| Column {
        name: name.to_owned(),
        kind: if options.is_ignored(name) {
            ColumnKind::Ignored
        } else {
            classify_column(name)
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
    let header = Header {
        row_number: row.number,
        delimiter,
        id: find_required("id", ColumnKind::Id)?,
        payee: find_required("payee", ColumnKind::Payee)?,
        amount: find_required("amount", ColumnKind::Amount)?,
        currency: find_optional("currency", ColumnKind::Currency)?,
        reference: find_optional("reference", ColumnKind::Reference)?,
        columns,
    };
    if header.currency.is_none() && options.currency.is_none() {
        return Err(Problem::MissingCurrencyColumn);
    }
    Ok(header)
}
