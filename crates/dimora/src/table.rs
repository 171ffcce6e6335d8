//! Reads the small CSV files of the operators: nodes, banks and actions.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context as _, Result};
use clap::Args;
use dimora_gateway::import::{
    DecimalSeparator, Encoding, ImportOptions, Table, TableLayout, TableRow, read_table,
};
use dimora_types::PublicKey;

use crate::cluster::read_public_key;
use crate::files::{get_parent_directory, read_small_file};
use crate::output::print_diagnostic;

/// What the caller states about a CSV file, because the file does not.
#[derive(Args)]
pub struct TableOptions {
    /// The encoding of a CSV file without a byte order mark, such as windows-1252 [default: UTF-8]
    #[arg(long)]
    encoding: Option<Encoding>,
    /// `point` or `comma`, for amounts that are ambiguous without it
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// A CSV column, or the label of a title, that changes nothing; may be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
}

pub struct TableFile<'a> {
    path: &'a Path,
    pub rows: Vec<TableRow>,
}

impl<'a> TableFile<'a> {
    /// `layout` and `is_key` are those of [`read_table`].
    pub fn read(
        path: &'a Path,
        layout: &TableLayout,
        options: &TableOptions,
        is_key: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let content = read_small_file(path, "CSV file")?;
        let options = ImportOptions {
            encoding: options.encoding,
            decimal_separator: options.decimal_separator,
            ignored_columns: options.ignore_column.clone(),
            ..ImportOptions::default()
        };
        let Table {
            rows,
            ignored_columns,
        } = read_table(content.as_slice(), layout, &options, is_key)
            .with_context(|| format!("cannot read CSV file {}", path.display()))?;
        if !ignored_columns.is_empty() {
            print_diagnostic(format_args!(
                "Ignored columns of {}: {ignored_columns:?}",
                path.display()
            ));
        }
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
