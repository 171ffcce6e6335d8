//! One row of a small CSV table, and the parsers of its identifiers and amounts.

use dimora_types::{Amount, Currency, Label, Money, MoneyError};

use super::decode::cell_forms::{can_be_whole, is_currency, is_number};
use super::decode::header_search::is_header;
use super::decode::rows::Row;
use super::parse::amount::parse_amount;
use super::table_header::{AMOUNT, CURRENCY, TableColumn, TableHeader, TableLayout};
use super::validate::row_labels::{check_comment, is_total_label};
use crate::import::agent_check::{AgentCheck, Party};
use crate::import::error::{Problem, name_field};
use crate::import::instruction::check_formula_wrapper;
use crate::import::number::DecimalSeparator;
use crate::import::options::ImportOptions;
use crate::import::text_id::parse_text_id;
use crate::import::units::split_unit;
use crate::import::words::is_digits;

const LIST_SEPARATOR: char = ';';

/// A row below the header that is not blank.
#[derive(Debug)]
pub struct TableRow {
    /// As a spreadsheet shows it, from 1.
    pub number: u64,
    delimiter: u8,
    decimal_separator: Option<DecimalSeparator>,
    /// From the name of the amount's column.
    amount_currency: Option<Currency>,
    cells: Vec<TableCell>,
    note_checks: Vec<AgentCheck>,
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

    /// Returns each text of the row's notes that could name a bank, after the name of its column.
    pub fn list_note_aliases(&self) -> impl Iterator<Item = (&str, &str)> {
        (self.note_checks.iter()).map(|check| (&*check.field, check.alias.as_str()))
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

    /// Returns the text of each of [`Self::parse_amounts`].
    pub(super) fn list_amount_texts(&self, column: &str) -> impl Iterator<Item = &str> {
        let list = self.get_cell(column).unwrap_or_default();
        list.split(LIST_SEPARATOR).map(str::trim)
    }

    /// Parses a list such as `1,250.00 EUR;5 USD`, or the one amount of the column `amount`.
    pub fn parse_amounts(&self, column: &str) -> Result<Vec<Money>, Problem> {
        if column == AMOUNT {
            return self.parse_money().map(Vec::from_iter);
        }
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

    /// Parses the column `amount`, which may be zero.
    pub fn parse_money(&self) -> Result<Option<Money>, Problem> {
        let Some(TableCell {
            text, continuation, ..
        }) = self.find_cell(AMOUNT)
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
        let code = self.get_cell(CURRENCY).or(unit);
        let default = self.amount_currency.ok_or(Problem::Missing);
        let currency = name_field(CURRENCY, code.map_or(default, |code| Ok(code.parse()?)))?;
        if let Some(other) = self.amount_currency.filter(|it| *it != currency) {
            let unit = other.to_string();
            return name_field(AMOUNT, Err(Problem::OtherCurrency { unit, currency }));
        }
        name_field(AMOUNT, self.parse_number(text, currency)).map(Some)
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
        let amount = match parse_amount(text, currency, self.delimiter, self.decimal_separator) {
            Err(Problem::Money(MoneyError::Zero)) => Amount::ZERO,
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

pub(super) fn parse_row(
    row: &Row<'_>,
    header: &TableHeader,
    layout: &TableLayout,
    options: &ImportOptions,
) -> Result<TableRow, Problem> {
    check_comment(row)?;
    if is_header(row, layout.columns) {
        return Err(Problem::SecondHeader);
    }
    // Every other row starts with an action, or has a key.
    if is_total_label(row.get_cell(0)) && row.get_cell(1).is_empty() {
        return Err(Problem::TotalsRow);
    }
    let (mut cells, mut note_checks) = (Vec::new(), Vec::new());
    for (index, text) in row.iter_cells().enumerate().filter(|it| !it.1.is_empty()) {
        let column = match header.columns.get(index) {
            Some((_, TableColumn::Read(column))) => column,
            Some((name, TableColumn::Note)) => {
                note_checks.extend(AgentCheck::list_for_cell(name, &Party::Payer, text));
                continue;
            }
            Some((_, TableColumn::Ignored)) => continue,
            Some((name, _)) if !name.is_empty() => {
                let (name, expected) = (name.clone(), layout.columns);
                return Err(Problem::UnexpectedColumn { name, expected });
            }
            // The row numbers that a program writes before its columns.
            Some(_) if index == 0 && is_digits(text) => continue,
            _ => {
                let (number, text) = (index + 1, text.to_owned());
                return Err(Problem::ExtraCell { number, text });
            }
        };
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
        delimiter: header.delimiter,
        decimal_separator: options.decimal_separator,
        amount_currency: header.amount_currency,
        cells,
        note_checks,
    })
}
