//! One row of a small CSV table, and the parsers of its identifiers and amounts.

use dimora_types::{Amount, Currency, Label, Money, MoneyError};

use super::decode::cell_forms::{can_be_whole, is_currency, is_number};
use super::decode::header_search::{is_header, is_same_name};
use super::decode::rows::Row;
use super::parse::amount::parse_amount;
use super::validate::row_labels::check_comment;
use crate::import::error::{Problem, name_field};
use crate::import::instruction::check_formula_wrapper;
use crate::import::number::NumberError;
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
            if starts_with_money(text) {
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
        if let Some(next) = &cell.continuation {
            name_field(column, self.check_continuation(&cell.text, &amounts, next))?;
        }
        Ok(amounts)
    }

    /// Refuses the list `text` of `amounts` if the delimiter before the cell `next` may be inside it.
    fn check_continuation(&self, text: &str, amounts: &[Money], next: &str) -> Result<(), Problem> {
        // A list has each currency once, so only other currencies can continue it.
        let is_other = |next: &Money| amounts.iter().all(|it| it.currency != next.currency);
        let continues_list = char::from(self.delimiter) == LIST_SEPARATOR
            && (self.parse_list(next)).is_ok_and(|it| it.iter().all(is_other));
        if continues_list {
            return Err(Problem::SplitList(next.to_owned()));
        }
        // A currency before its number leaves the end open, as in `EUR 1,250`.
        let last_text = text.rsplit(LIST_SEPARATOR).next().unwrap_or(text).trim();
        let continues_number = self.delimiter == b','
            && last_text.ends_with(|it: char| it.is_ascii_digit())
            && next.starts_with(|it: char| it.is_ascii_digit())
            && (amounts.last())
                .is_some_and(|it| can_be_whole(split_unit(last_text).0, it.currency));
        if continues_number {
            let amount = last_text.to_owned();
            let next = next.to_owned();
            return Err(Problem::ShiftedAmount { amount, next });
        }
        Ok(())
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
        name_field(column, self.parse_number(text, currency)).map(Some)
    }

    fn parse_list(&self, list: &str) -> Result<Vec<Money>, Problem> {
        let parse_item = |text: &str| {
            let (_, unit) = split_unit(text);
            match is_currency(unit) {
                true => self.parse_number(text, unit.parse()?),
                false => Ok(text.parse()?),
            }
        };
        let texts = list.split(LIST_SEPARATOR).map(str::trim);
        texts.map(parse_item).collect()
    }

    /// Parses `text` as the amount of a payment file, except that it may be zero.
    fn parse_number(&self, text: &str, currency: Currency) -> Result<Money, Problem> {
        let amount = match parse_amount(text, currency, self.delimiter, None) {
            Err(Problem::Money(MoneyError::Zero)) => Amount::ZERO,
            // The usual message names an option that only an import has.
            Err(Problem::Number {
                text,
                cause: NumberError::Ambiguous,
            }) => {
                let cause = "is ambiguous: its separator may group digits or start the decimals; \
                    remove it, or append a zero to the decimals";
                return Err(Problem::AlteredText { text, cause });
            }
            result => result?,
        };
        Ok(Money { amount, currency })
    }

    fn find_cell(&self, column: &str) -> Option<&TableCell> {
        self.cells.iter().find(|cell| cell.column == column)
    }
}

/// Recognises an amount with a currency code in any spelling, but not the identifier `CAD001`.
fn starts_with_money(list: &str) -> bool {
    let text = list.split(LIST_SEPARATOR).next().unwrap_or(list).trim();
    is_currency(split_unit(text).1) && is_number(text) && !text.chars().all(char::is_alphanumeric)
}

/// `names` is the header, and `columns` has the permitted names.
pub(super) fn parse_row(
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
