//! Finds the header row of a CSV file, and with it the delimiter.

use super::cell_forms::is_number;
use super::rows::{Row, RowReader};
use crate::import::error::{ImportError, Location, Problem};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A row that has this many of the expected column names is the header.
const MIN_KNOWN_COLUMN_COUNT: usize = 2;

/// Searches `prefix`, the start of the file, for a row with some of `names`, and returns what
/// `parse` makes of that row and its delimiter. Titles may precede the header.
pub fn find_header_row<T>(
    prefix: &[u8],
    names: &'static [&'static str],
    parse: impl Fn(&Row<'_>, u8) -> Result<T, Problem>,
) -> Result<T, ImportError> {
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
            match is_header(&row, names)
                .then(|| check_line_end(&row).and_then(|()| parse(&row, delimiter)))
            {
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

pub fn is_header(row: &Row<'_>, names: &[&str]) -> bool {
    let is_present = |name: &&&str| row.iter_cells().any(|cell| is_same_name(cell, name));
    names.iter().filter(is_present).count() >= MIN_KNOWN_COLUMN_COUNT
}

/// A file that has lost its line ends is one header row with the amounts among its names.
fn check_line_end(header_row: &Row<'_>) -> Result<(), Problem> {
    let has_number = |cell: &str| cell.starts_with(|it: char| it.is_ascii_digit());
    if !header_row.has_line_end
        && header_row
            .iter_cells()
            .any(|it| is_number(it) || has_number(it))
    {
        return Err(Problem::MissingLineEnds);
    }
    Ok(())
}

/// Compares a header cell with a lowercase `name`. Case is ignored, and `_` matches ` ` and `-`.
pub fn is_same_name(cell: &str, name: &str) -> bool {
    cell.len() == name.len() && cell.replace([' ', '-'], "_").eq_ignore_ascii_case(name)
}
