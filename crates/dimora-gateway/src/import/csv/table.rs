//! Reads a small CSV table, such as a list of banks, with the layers that read a payment file.
//!
//! Invariant: a caller gets rows only after the checks of structure, truncation, amounts and titles.

use std::io::Read;

use dimora_types::Money;

use super::decode::header_search::find_header_row;
use super::decode::rows::{Row, RowReader};
use super::table_header::{CURRENCY, TableColumn, TableHeader, TableLayout};
use super::table_row::{TableRow, parse_row};
use super::validate::rounding::RoundingDetector;
use super::validate::separators::SeparatorChecker;
use super::validate::stop_phrases::is_stop_cell;
use super::validate::title::{Titles, states_other_currency};
use super::validate::truncation::TruncationDetector;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::options::ImportOptions;

const LINE_BREAKS: [char; 2] = ['\r', '\n'];

#[derive(Debug)]
pub struct Table {
    pub rows: Vec<TableRow>,
    /// The names of the columns that have no effect.
    pub ignored_columns: Vec<String>,
}

/// Reads all of `input`.
///
/// `is_key` recognises a value that every row has and no title, such as a public key. The caller
/// validates its column, so it shows that no cell before it is missing.
pub fn read_table(
    input: impl Read,
    layout: &TableLayout,
    options: &ImportOptions,
    is_key: impl Fn(&str) -> bool,
) -> Result<Table, ImportError> {
    let mut text = Vec::new();
    options.decode_input(input)?.0.read_to_end(&mut text)?;
    let header = find_header_row(&text, layout.columns, |row, delimiter| {
        TableHeader::parse(row, delimiter, layout, options)
    })?;
    let mut checker = TableChecker {
        header: &header,
        layout,
        options,
        is_key: &is_key,
        titles: Titles::for_table(layout.is_founding),
        truncation: TruncationDetector::new(options.decimal_separator),
        separators: SeparatorChecker::new(options.decimal_separator),
        rounding: RoundingDetector::default(),
        cell_counts: Vec::new(),
        short_row: None,
    };
    let mut reader = RowReader::new(text.as_slice(), header.delimiter);
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        if row.number > header.row_number {
            row.check_quotes().map_err(locate)?;
        }
        checker.check_enclosed_rows(&row).map_err(locate)?;
        if row.number < header.row_number {
            checker.check_title(&row).map_err(locate)?;
        } else if row.number > header.row_number && !row.is_blank() {
            rows.push(checker.read_row(&row)?);
        }
    }
    checker.check_table()?;
    Ok(Table {
        rows,
        ignored_columns: header.list_ignored_columns(),
    })
}

struct TableChecker<'a> {
    header: &'a TableHeader,
    layout: &'a TableLayout,
    options: &'a ImportOptions,
    is_key: &'a dyn Fn(&str) -> bool,
    titles: Titles,
    truncation: TruncationDetector,
    separators: SeparatorChecker,
    rounding: RoundingDetector,
    cell_counts: Vec<usize>,
    /// The first row that is refused unless all rows have its length.
    short_row: Option<ImportError>,
}

impl TableChecker<'_> {
    /// Refuses a pair of stray quotes. It hides the key of a row, or it is two ditto marks.
    fn check_enclosed_rows(&self, row: &Row<'_>) -> Result<(), Problem> {
        let delimiter = char::from(self.header.delimiter);
        for (index, text) in row
            .iter_cells()
            .enumerate()
            .filter(|(index, _)| row.is_quoted(*index))
        {
            let is_multiline = row.get_untrimmed_cell(index).contains(LINE_BREAKS);
            let mut parts = text
                .split(LINE_BREAKS)
                .flat_map(|line| line.split(delimiter));
            let has_row = is_multiline && parts.any(|part| (self.is_key)(part.trim()));
            let starts_with_ditto =
                (row.get_untrimmed_cell(index).trim_start_matches(' ')).starts_with(delimiter);
            let is_short = row.cell_count() < self.header.columns.len();
            let is_text = self.is_expendable(index);
            if has_row
                || (starts_with_ditto && (is_multiline || is_short))
                || (is_multiline && row.number > self.header.row_number && !is_text)
            {
                return Err(Problem::OpenQuote { number: index + 1 });
            }
        }
        Ok(())
    }

    fn check_title(&mut self, row: &Row<'_>) -> Result<(), Problem> {
        let filled_count = row.iter_cells().filter(|cell| !cell.is_empty()).count();
        if filled_count >= self.header.columns.len() || row.iter_cells().any(self.is_key) {
            return Err(Problem::RowAboveHeader);
        }
        let names: Vec<_> = self.header.columns.iter().map(|it| it.0.as_str()).collect();
        (self.titles).add_table_title(row, self.header.delimiter, &names, self.options)
    }

    fn read_row(&mut self, row: &Row<'_>) -> Result<TableRow, ImportError> {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        let parsed = parse_row(row, self.header, self.layout, self.options).map_err(locate)?;
        self.record_width(row).map_err(locate)?;
        let mut is_amount_complete = true;
        let mut totals = None;
        for column in self.layout.amount_columns {
            let amounts = parsed.parse_amounts(column).map_err(locate)?;
            for (text, money) in parsed.list_amount_texts(column).zip(&amounts) {
                self.separators
                    .check_amount(text, money.currency, row.number)?;
                self.rounding.add_amount(text, money.currency, row.number);
                let is_complete =
                    (self.truncation).record_amount(text, money.currency, self.header.delimiter);
                if self.get_column(row.cell_count() - 1) == TableColumn::Read(column) {
                    is_amount_complete = is_complete;
                }
            }
            totals.get_or_insert(amounts);
        }
        let amounts = totals.unwrap_or_default();
        let bank = parsed.get_cell(self.layout.bank_column).unwrap_or_default();
        (self.titles.add_row(bank, &amounts))
            .and_then(|()| self.check_notes(row, &amounts))
            .and_then(|()| self.check_line_end(row, is_amount_complete))
            .map_err(locate)?;
        Ok(parsed)
    }

    fn record_width(&mut self, row: &Row<'_>) -> Result<(), Problem> {
        let (actual, expected) = (row.cell_count(), self.header.columns.len());
        self.cell_counts.push(actual);
        // A delimiter may end every row. In one row alone, it is an empty cell that was shifted.
        let first_count = self.cell_counts[0];
        if actual != first_count && actual.max(first_count) > expected {
            let expected = first_count;
            return Err(Problem::CellCount { actual, expected });
        }
        let mut absent_columns = self.header.columns.iter().skip(actual);
        if absent_columns.any(|it| !it.0.is_empty()) && !(self.is_key)(row.get_cell(actual - 1)) {
            let problem = Problem::ShortRow { actual, expected };
            (self.short_row).get_or_insert(problem.at(Location::Row(row.number)));
        }
        Ok(())
    }

    fn check_notes(&self, row: &Row<'_>, amounts: &[Money]) -> Result<(), Problem> {
        for ((name, column), text) in self.header.columns.iter().zip(row.iter_cells()) {
            let has_other_currency = || {
                amounts
                    .iter()
                    .any(|it| states_other_currency(text, it.currency))
            };
            if *column == TableColumn::Note && (is_stop_cell(name, text) || has_other_currency()) {
                let (name, text) = (name.clone(), text.to_owned());
                return Err(Problem::StopPhrase { name, text });
            }
        }
        Ok(())
    }

    /// Refuses a last row without a line end if a cut could have changed its meaning.
    fn check_line_end(&self, row: &Row<'_>, is_amount_complete: bool) -> Result<(), Problem> {
        let last_index = row.cell_count() - 1;
        let last_cell = row.get_cell(last_index);
        let is_last_cell_complete = match self.get_column(last_index) {
            _ if row.is_quoted(last_index) || self.is_expendable(last_index) => true,
            _ if last_cell.is_empty() => false,
            TableColumn::Read(column) if self.layout.amount_columns.contains(&column) => {
                is_amount_complete
            }
            column => column == TableColumn::Read(CURRENCY) || (self.is_key)(last_cell),
        };
        let mut absent_indexes = last_index + 1..self.header.columns.len();
        if row.has_line_end
            || (is_last_cell_complete && absent_indexes.all(|it| self.is_expendable(it)))
        {
            return Ok(());
        }
        Err(Problem::CutRow(last_cell.to_owned()))
    }

    fn get_column(&self, index: usize) -> TableColumn {
        (self.header.columns.get(index)).map_or(TableColumn::Unknown, |it| it.1)
    }

    fn is_expendable(&self, index: usize) -> bool {
        match self.get_column(index) {
            TableColumn::Read(column) => self.layout.text_columns.contains(&column),
            TableColumn::Note | TableColumn::Ignored | TableColumn::Unknown => true,
        }
    }

    fn check_table(self) -> Result<(), ImportError> {
        // One lost delimiter does not shorten several rows alike.
        let counts = &self.cell_counts;
        let is_uniform = counts.len() > 1 && counts.windows(2).all(|it| it[0] == it[1]);
        self.short_row.filter(|_| !is_uniform).map_or(Ok(()), Err)?;
        self.rounding.check_amounts()?;
        self.titles.check_totals()
    }
}
