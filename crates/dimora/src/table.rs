//! Reads the small CSV files of the operators: nodes, banks and actions.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context as _, Result};
use dimora_gateway::import::{TableRow, read_table};
use dimora_types::PublicKey;

use crate::cluster::read_public_key;
use crate::files::{get_parent_directory, read_small_file};

pub struct TableFile<'a> {
    path: &'a Path,
    pub rows: Vec<TableRow>,
}

impl<'a> TableFile<'a> {
    /// `columns` and `is_key` are those of [`read_table`].
    pub fn read(
        path: &'a Path,
        columns: &'static [&'static str],
        is_key: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let content = read_small_file(path, "CSV file")?;
        let rows = read_table(content.as_slice(), columns, is_key)
            .with_context(|| format!("cannot read CSV file {}", path.display()))?;
        Ok(Self { path, rows })
    }

    /// An error names the file and the row.
    pub fn convert_rows<T>(
        &self,
        mut convert: impl FnMut(&TableRow) -> Result<T>,
    ) -> Result<Vec<T>> {
        let path = self.path.display();
        let rows = self.rows.iter();
        rows.map(|row| convert(row).with_context(|| format!("{path}, row {}", row.number)))
            .collect()
    }

    /// The path of a `.pub` file is relative to the table's directory.
    pub fn read_key_cell(&self, row: &TableRow) -> Result<PublicKey> {
        let source: String = parse_required_cell(row, "public_key")?;
        read_public_key(&source, get_parent_directory(self.path))
    }
}

pub fn parse_cell<T: FromStr<Err: Into<anyhow::Error>>>(
    row: &TableRow,
    column: &str,
) -> Result<Option<T>> {
    let value = row.get_cell(column).map(str::parse).transpose();
    value.map_err(Into::into).context(column.to_owned())
}

pub fn parse_required_cell<T: FromStr<Err: Into<anyhow::Error>>>(
    row: &TableRow,
    column: &str,
) -> Result<T> {
    parse_cell(row, column)?.with_context(|| format!("{column} is missing"))
}
