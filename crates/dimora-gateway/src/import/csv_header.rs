//! Finds the header row of a CSV file, and with it the delimiter and the columns.

use super::csv_rows::{Row, RowReader};
use super::error::{ImportError, Location, Problem};

const DELIMITERS: [u8; 4] = *b",;\t|";
const COLUMN_NAMES: [&str; 5] = ["id", "payee", "amount", "currency", "reference"];
/// A row that has this many of `COLUMN_NAMES` is the header.
const MIN_KNOWN_COLUMN_COUNT: usize = 2;

pub struct Header {
    pub row_number: u64,
    pub delimiter: u8,
    /// The number of columns up to the last one that has a name.
    pub column_count: usize,
    pub id: usize,
    pub payee: usize,
    pub amount: usize,
    pub currency: Option<usize>,
    pub reference: Option<usize>,
}

pub fn find_header(prefix: &[u8]) -> Result<Header, ImportError> {
    find_header_row(prefix, &COLUMN_NAMES, parse_header)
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

fn match_columns(row: &Row<'_>, name: &str) -> impl Iterator<Item = usize> {
    let cells = row.iter_cells().enumerate();
    cells
        .filter(|(_, cell)| cell.eq_ignore_ascii_case(name))
        .map(|(column, _)| column)
}

fn parse_header(row: &Row<'_>, delimiter: u8) -> Result<Header, Problem> {
    let find_optional = |name| {
        let mut columns = match_columns(row, name);
        match (columns.next(), columns.next()) {
            (column, None) => Ok(column),
            _ => Err(Problem::DuplicateColumn(name)),
        }
    };
    let find_required = |name| find_optional(name)?.ok_or(Problem::MissingColumn(name));
    let named_columns = row
        .iter_cells()
        .enumerate()
        .filter(|(_, cell)| !cell.is_empty());
    Ok(Header {
        row_number: row.number,
        delimiter,
        column_count: named_columns.last().map_or(0, |(column, _)| column + 1),
        id: find_required("id")?,
        payee: find_required("payee")?,
        amount: find_required("amount")?,
        currency: find_optional("currency")?,
        reference: find_optional("reference")?,
    })
}
