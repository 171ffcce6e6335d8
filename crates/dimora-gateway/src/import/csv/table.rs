//! Reads a small CSV table, such as a list of banks, with the layers that read a payment file.

use std::io::Read;

use dimora_types::{Amount, Label, Money, MoneyError};

use super::decode::cell_forms::{is_currency, is_number};
use super::decode::header_search::{find_header_row, is_header, is_same_name};
use super::decode::rows::{Row, RowReader};
use super::parse::amount::parse_amount;
use super::validate::row_labels::check_comment;
use super::validate::title::check_scale;
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::instruction::check_formula_wrapper;
use crate::import::options::ImportOptions;
use crate::import::text_id::parse_text_id;
use crate::import::units::split_unit;

const LIST_SEPARATOR: char = ';';

/// A row below the header that is not blank.
#[derive(Debug)]
pub struct TableRow {
    /// As a spreadsheet shows it, from 1.
    pub number: u64,
    delimiter: u8,
    cells: Vec<TableCell>,
}

#[derive(Debug)]
struct TableCell {
    column: &'static str,
    text: String,
    /// The next cell, unless either is quoted. The delimiter between them may belong to one value.
    continuation: Option<String>,
}

impl TableRow {
    /// Returns the trimmed cell, or `None` if it is empty or the table has no such column.
    pub fn get_cell(&self, column: &str) -> Option<&str> {
        self.find_cell(column).map(|cell| cell.text.as_str())
    }

    /// Refuses an amount, and an identifier that a spreadsheet has altered, such as `1.23457E+11`.
    pub fn parse_identifier(&self, column: &str) -> Result<Option<Label>, Problem> {
        let parse = |text: &str| {
            if text.parse::<Money>().is_ok() {
                let cause = "is an amount, so the row's cells may be shifted";
                let text = text.to_owned();
                return Err(Problem::AlteredText { text, cause });
            }
            parse_text_id(text)?;
            Ok(text.parse()?)
        };
        name_field(column, self.get_cell(column).map(parse).transpose())
    }

    /// Parses a list such as `1,250.00 EUR;5 USD`.
    pub fn parse_amounts(&self, column: &str) -> Result<Vec<Money>, Problem> {
        let Some(cell) = self.find_cell(column) else {
            return Ok(Vec::new());
        };
        let amounts = name_field(column, self.parse_list(&cell.text))?;
        // A list has each currency once, so only other currencies can continue it.
        let is_other = |next: &Money| amounts.iter().all(|it| it.currency != next.currency);
        if char::from(self.delimiter) == LIST_SEPARATOR
            && let Some(next) = &cell.continuation
            && self
                .parse_list(next)
                .is_ok_and(|it| it.iter().all(is_other))
        {
            return name_field(column, Err(Problem::SplitList(next.clone())));
        }
        Ok(amounts)
    }

    /// Parses an amount, which may be zero. Its currency stands beside it, or in `currency_column`.
    pub fn parse_money(
        &self,
        column: &str,
        currency_column: &str,
    ) -> Result<Option<Money>, Problem> {
        let Some(TableCell {
            text, continuation, ..
        }) = self.find_cell(column)
        else {
            return Ok(None);
        };
        if let Some(next) = continuation.clone().filter(|_| self.delimiter == b',')
            && next.starts_with(|it: char| it.is_ascii_digit())
            && is_number(&format!("{text},{next}"))
        {
            let amount = text.clone();
            return Err(Problem::ShiftedAmount { amount, next });
        }
        let unit = Some(split_unit(text).1).filter(|unit| is_currency(unit));
        let code = self.get_cell(currency_column).or(unit);
        let currency = code.map_or(Err(Problem::Missing), |code| Ok(code.parse()?));
        let currency = name_field(currency_column, currency)?;
        let amount = match parse_amount(text, currency, self.delimiter, None) {
            Err(Problem::Money(MoneyError::Zero)) => Amount::ZERO,
            result => name_field(column, result)?,
        };
        Ok(Some(Money { amount, currency }))
    }

    fn parse_list(&self, list: &str) -> Result<Vec<Money>, Problem> {
        let parse_money = |text: &str| {
            text.parse().or_else(|error| {
                let (_, unit) = split_unit(text);
                if !is_currency(unit) {
                    return Err(Problem::Money(error));
                }
                let currency = unit.parse()?;
                let amount = parse_amount(text, currency, self.delimiter, None)?;
                Ok(Money { amount, currency })
            })
        };
        list.split(LIST_SEPARATOR)
            .map(str::trim)
            .map(parse_money)
            .collect()
    }

    fn find_cell(&self, column: &str) -> Option<&TableCell> {
        self.cells.iter().find(|cell| cell.column == column)
    }
}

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

fn parse_row(
    row: &Row<'_>,
    delimiter: u8,
    names: &[String],
    columns: &'static [&'static str],
) -> Result<TableRow, Problem> {
    row.check_quotes()?;
    check_comment(row)?;
    if is_header(row, columns) {
        return Err(Problem::SecondHeader);
    }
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
        let can_continue = !row.is_quoted(index) && !row.is_quoted(index + 1);
        cells.push(TableCell {
            column,
            text: text.to_owned(),
            continuation: can_continue.then(|| row.get_cell(index + 1).to_owned()),
        });
    }
    Ok(TableRow {
        number: row.number,
        delimiter,
        cells,
    })
}
