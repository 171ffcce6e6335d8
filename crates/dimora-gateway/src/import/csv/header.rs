//! Finds the header row of a CSV file, and with it the delimiter and the columns.

use dimora_types::Currency;

use super::columns::{ColumnKind, classify_column, find_amount_currency, find_reference_rank};
use super::damage::is_number;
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
    /// From the name of the amount's column.
    pub amount_currency: Option<Currency>,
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

/// Searches `prefix`, the start of the file, for a row with some of `names`, and returns what
/// `parse` makes of that row and its delimiter. Titles may precede the header.
pub fn find_header_row<T>(
    prefix: &[u8],
    names: &'static [&'static str],
    parse: impl Fn(&Row<'_>, u8) -> Result<T, Problem>,
) -> Result<T, ImportError> {
    let is_header = |row: &Row<'_>| {
        let is_present = |name: &&&str| row.iter_cells().any(|cell| is_same_name(cell, name));
        names.iter().filter(is_present).count() >= MIN_KNOWN_COLUMN_COUNT
    };
    // The result of each delimiter, with the number of the row that decides it.
    let (mut results, mut first_error) = (Vec::new(), None);
    for delimiter in DELIMITERS {
        let mut rows = RowReader::new(prefix, delimiter);
        // A row with only some of the columns is a title, unless a number follows it.
        let (mut partial_header, mut last_number) = (None, u64::MAX);
        let result = loop {
            let row = match rows.read_row() {
                Ok(Some(row)) => row,
                Ok(None) => break partial_header,
                Err(error) => {
                    first_error.get_or_insert(error);
                    break partial_header;
                }
            };
            let locate = |problem: Problem| problem.at(Location::Row(row.number));
            match is_header(&row).then(|| parse(&row, delimiter)) {
                Some(Err(problem @ Problem::MissingColumn(_))) => {
                    partial_header.get_or_insert(Err(locate(problem)));
                }
                None if partial_header.is_none() || !row.iter_cells().any(is_number) => {}
                header => {
                    last_number = row.number;
                    break header.map(|it| it.map_err(locate)).or(partial_header);
                }
            }
        };
        results.extend(result.map(|result| (last_number, result)));
    }
    let missing =
        || first_error.unwrap_or_else(|| Problem::MissingHeader(names).at(Location::File));
    let result = results.into_iter().min_by_key(|(number, _)| *number);
    result.map_or_else(|| Err(missing()), |(_, result)| result)
}

/// Compares a header cell with a lowercase `name`. Case is ignored, and `_` matches ` ` and `-`.
pub fn is_same_name(cell: &str, name: &str) -> bool {
    cell.len() == name.len() && cell.replace([' ', '-'], "_").eq_ignore_ascii_case(name)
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
    let header = Header {
        row_number: row.number,
        delimiter,
        id,
        payee,
        amount,
        amount_currency: find_amount_currency(&columns[amount].name),
        currency: find_optional("currency", ColumnKind::Currency)?,
        reference: find_optional("reference", ColumnKind::Reference)?,
        columns,
    };
    if header.currency.is_none() && header.amount_currency.or(options.currency).is_none() {
        return Err(Problem::MissingCurrencyColumn);
    }
    Ok(header)
}
