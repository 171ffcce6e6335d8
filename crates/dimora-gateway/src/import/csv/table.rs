//! Reads a small CSV table, such as a list of banks, in every form that a payment file may have.

use std::io::Read;

use super::header::{find_header_row, is_same_name};
use super::rows::{Row, RowReader};
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::instruction::check_formula_wrapper;
use crate::import::options::ImportOptions;

/// A row below the header that is not blank.
#[derive(Debug)]
pub struct TableRow {
    /// As a spreadsheet shows it, from 1.
    pub number: u64,
    cells: Vec<(&'static str, String)>,
}

impl TableRow {
    /// Returns the trimmed cell, or `None` if it is empty or the table has no such column.
    pub fn get_cell(&self, column: &str) -> Option<&str> {
        let cell = self.cells.iter().find(|(name, _)| *name == column);
        cell.map(|(_, text)| text.as_str())
    }
}

/// Reads all of `input`. `columns` are the permitted lowercase names, of which the header needs
/// two. A cell in any other column is refused, because a misspelt name would drop its values.
pub fn read_table(
    input: impl Read,
    columns: &'static [&'static str],
) -> Result<Vec<TableRow>, ImportError> {
    let mut text = Vec::new();
    ImportOptions::default()
        .decode_input(input)?
        .0
        .read_to_end(&mut text)?;
    let (header_number, delimiter, names) = find_header_row(&text, columns, |row, delimiter| {
        let names: Vec<_> = row.iter_cells().map(str::to_owned).collect();
        for column in columns {
            if names.iter().filter(|it| is_same_name(it, column)).count() > 1 {
                return Err(Problem::DuplicateColumn(column));
            }
        }
        Ok((row.number, delimiter, names))
    })?;
    let mut reader = RowReader::new(text.as_slice(), delimiter);
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        let location = Location::Row(row.number);
        let filled_count = row.iter_cells().filter(|cell| !cell.is_empty()).count();
        if row.number < header_number && filled_count >= names.len() {
            return Err(Problem::RowAboveHeader.at(location));
        }
        if row.number > header_number && filled_count > 0 {
            rows.push(parse_row(&row, &names, columns).map_err(|problem| problem.at(location))?);
        }
    }
    Ok(rows)
}

fn parse_row(
    row: &Row<'_>,
    names: &[String],
    columns: &'static [&'static str],
) -> Result<TableRow, Problem> {
    row.check_quotes()?;
    let mut cells = Vec::new();
    for (index, text) in row.iter_cells().enumerate() {
        // A row that is longer than the header has an unquoted delimiter, which shifts its cells.
        if text.is_empty() && index < names.len() {
            continue;
        }
        let Some(name) = names.get(index).filter(|name| !name.is_empty()) else {
            return Err(Problem::ExtraCell {
                number: index + 1,
                text: text.to_owned(),
            });
        };
        let column = columns.iter().find(|column| is_same_name(name, column));
        let column = column.ok_or_else(|| Problem::UnexpectedColumn {
            name: name.clone(),
            expected: columns,
        })?;
        name_field(column, check_formula_wrapper(text))?;
        cells.push((*column, text.to_owned()));
    }
    Ok(TableRow {
        number: row.number,
        cells,
    })
}
