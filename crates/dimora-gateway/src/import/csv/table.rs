//! Reads a small CSV table, such as a list of banks, with the layers that read a payment file.

use std::io::Read;

use super::decode::header_search::{find_header_row, is_same_name};
use super::decode::rows::RowReader;
use super::table_row::{TableRow, parse_row};
use super::validate::title::check_scale;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::options::ImportOptions;

/// Reads all of `input`. `columns` are the permitted lowercase names, of which the header needs
/// two. A cell in any other column is refused, because a misspelt name would drop its values.
///
/// `is_key` recognises a value that every row has and no title, such as a public key. The caller
/// validates its column, so it shows that no cell before it is missing.
pub fn read_table(
    input: impl Read,
    columns: &'static [&'static str],
    is_key: impl Fn(&str) -> bool,
) -> Result<Vec<TableRow>, ImportError> {
    let mut text = Vec::new();
    let (mut decoded, _) = ImportOptions::default().decode_input(input)?;
    decoded.read_to_end(&mut text)?;
    let (header_number, delimiter, names) = find_header_row(&text, columns, |row, delimiter| {
        row.check_quotes()?;
        let names: Vec<_> = row.iter_cells().map(str::to_owned).collect();
        for column in columns {
            if names.iter().filter(|it| is_same_name(it, column)).count() > 1 {
                return Err(Problem::DuplicateColumn(column));
            }
        }
        Ok((row.number, delimiter, names))
    })?;
    let named_count = names
        .iter()
        .rposition(|name| !name.is_empty())
        .map_or(0, |it| it + 1);
    let mut reader = RowReader::new(text.as_slice(), delimiter);
    let mut rows = Vec::new();
    let mut cell_counts = Vec::new();
    let mut short_row = None;
    while let Some(row) = reader.read_row()? {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        if row.number < header_number {
            let filled_count = row.iter_cells().filter(|cell| !cell.is_empty()).count();
            if filled_count >= names.len() || row.iter_cells().any(&is_key) {
                return Err(locate(Problem::RowAboveHeader));
            }
            check_scale(&row, delimiter).map_err(locate)?;
        } else if row.number > header_number && !row.is_blank() {
            rows.push(parse_row(&row, delimiter, &names, columns).map_err(locate)?);
            let actual = row.cell_count();
            cell_counts.push(actual);
            if actual < named_count && !is_key(row.get_cell(actual - 1)) {
                let expected = names.len();
                short_row.get_or_insert(locate(Problem::ShortRow { actual, expected }));
            }
        }
    }
    // One lost delimiter does not shorten several rows alike.
    let is_uniform = cell_counts.len() > 1 && cell_counts.windows(2).all(|it| it[0] == it[1]);
    short_row.filter(|_| !is_uniform).map_or(Ok(rows), Err)
}
