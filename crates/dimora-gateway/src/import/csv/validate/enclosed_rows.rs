//! Detects a pair of stray quotes that hides a transfer's row, or a part of one, in a cell.
//!
//! The work is linear in the length of the row.

use crate::import::agent_check::{AgentCheck, Party};
use crate::import::csv::decode::cell_forms::{can_be_payee, is_currency, is_number};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::Header;
use crate::import::date_text::parse_date;
use crate::import::error::Problem;
use crate::import::words::is_digits;

/// Limits the lines of a row's own cell that are searched for that row.
const MAX_CELL_LINE_COUNT: usize = 8;
/// Limits the currency and date columns that identify a hidden row.
const MAX_TYPED_COLUMN_COUNT: usize = 4;
const LINE_BREAKS: [char; 2] = ['\r', '\n'];

/// Refuses a quoted cell that hides a transfer's row, or a part of one. Returns the checks that no
/// line of prose in a quoted cell is a transfer to a member.
pub fn check_enclosed_rows(row: &Row<'_>, header: &Header) -> Result<Vec<AgentCheck>, Problem> {
    let mut checks = Vec::new();
    let mut search = None;
    for index in (0..row.cell_count()).filter(|&index| row.is_quoted(index)) {
        let text = row.get_untrimmed_cell(index);
        let is_multiline = text.contains(LINE_BREAKS);
        // Two ditto marks merge two rows, or the cells of one row.
        let starts_with_ditto =
            (text.trim_start_matches(' ')).starts_with(char::from(header.delimiter));
        let mut has_row =
            starts_with_ditto && (is_multiline || row.cell_count() < header.columns.len());
        if is_multiline {
            let search = search.get_or_insert_with(|| RowSearch::new(row, header));
            has_row |= search.contains_row(text) || search.spans_rows(index);
            let lines = text.split(LINE_BREAKS).skip(1);
            let payees = lines.filter_map(|line| search.find_prose_payee(line));
            checks.extend(payees.filter_map(|payee| {
                AgentCheck::for_free_text("as two rows", Party::NonMember(None), payee)
            }));
        }
        if has_row {
            return Err(Problem::OpenQuote { number: index + 1 });
        }
    }
    Ok(checks)
}

/// Reads the quotes of a cell of `row` as text, as its author did if they are ditto marks.
struct RowSearch<'a> {
    row: &'a Row<'a>,
    header: &'a Header,
    delimiter: char,
    is_title: bool,
    /// The indexes of the currency and date columns.
    typed_columns: Vec<usize>,
    /// The index of the first number in `row` that is not before the amount's column.
    first_number: Option<usize>,
}

impl<'a> RowSearch<'a> {
    fn new(row: &'a Row<'a>, header: &'a Header) -> Self {
        let dates = (0..header.columns.len())
            .filter(|&it| matches!(header.columns[it].kind, ColumnKind::Date(_)));
        let typed_columns = header.currency.into_iter().chain(dates);
        Self {
            row,
            header,
            delimiter: char::from(header.delimiter),
            is_title: row.number <= header.row_number,
            typed_columns: typed_columns.take(MAX_TYPED_COLUMN_COUNT).collect(),
            first_number: (header.amount..row.cell_count()).find(|&it| is_number(row.get_cell(it))),
        }
    }

    /// Returns true if a line of `text` after its first is a transfer's row.
    fn contains_row(&self, text: &str) -> bool {
        // A writer that quotes a cell of several lines rarely omits cells, so there any number counts.
        let is_short = !self.is_title && self.row.cell_count() < self.header.columns.len();
        let lines = text.split(LINE_BREAKS).skip(1);
        (lines.filter(|line| self.find_prose_payee(line).is_none())).any(|line| {
            let amount = line.split(self.delimiter).nth(self.header.amount);
            (is_short && amount.is_some_and(|cell| is_number(cell.trim())))
                || self.is_transfer_row(line, self.row.cell_count(), true)
        })
    }

    /// Returns true if the cell at `index` starts in one transfer's row and ends in another.
    fn spans_rows(&self, index: usize) -> bool {
        let text = self.row.get_untrimmed_cell(index);
        // A complete row whose quoted cell has no delimiter is more likely than a short one after it.
        let is_regular = !self.is_title
            && self.row.cell_count() == self.header.columns.len()
            && !text.contains(self.delimiter);
        // Either row may have a line break in its own cell, so any can be the one between them.
        let offsets = text.rmatch_indices(LINE_BREAKS).map(|(offset, _)| offset);
        let offsets = offsets.filter(|&offset| !text[offset..].starts_with("\r\n"));
        offsets.take(MAX_CELL_LINE_COUNT).any(|offset| {
            // The first row may both have surplus delimiters and omit its last cells.
            let first_cells = text[..offset].split(self.delimiter);
            let mut later_cells = first_cells.skip(self.header.amount.saturating_sub(index));
            let has_first_amount = self.first_number.is_some_and(|it| it < index)
                || later_cells.any(|cell| is_number(cell.trim()));
            let last_line = &text[offset + 1..];
            (self.is_title || has_first_amount)
                && self.find_prose_payee(last_line).is_none()
                && self.is_transfer_row(last_line, index + 1, !is_regular)
        })
    }

    /// Returns true if `line`, followed by the cells of the row from `rest_start` on, has the cells
    /// of a transfer. Without a currency or a date it needs all cells, or `does_payee_suffice`.
    fn is_transfer_row(&self, line: &str, rest_start: usize, does_payee_suffice: bool) -> bool {
        let (row, header) = (self.row, self.header);
        let line_cells: Vec<_> = line.split(self.delimiter).collect();
        let cell_count = line_cells.len() + row.cell_count() - rest_start;
        let get_untrimmed_cell = |index: usize| match line_cells.get(index) {
            Some(cell) => cell,
            None => row.get_cell(rest_start + index - line_cells.len()),
        };
        // The payee is untrimmed, so that the list `71, 72, 75` has no member id.
        let has_payee = does_payee_suffice
            && header
                .currency
                .is_none_or(|index| row.get_cell(index).is_empty())
            && can_be_payee(get_untrimmed_cell(header.payee), row.get_cell(header.payee));
        // A delimiter in the text that the quotes were to enclose moves the later cells.
        (0..line_cells.len()).any(|shift| {
            let get_cell = |index: usize| get_untrimmed_cell(index + shift).trim();
            let is_valid = |&index: &usize| match header.columns[index].kind {
                ColumnKind::Currency => is_currency(get_cell(index)),
                _ => parse_date(get_cell(index)).is_ok(),
            };
            let required_cells = header.required_indexes().map(get_cell);
            is_number(get_cell(header.amount))
                && !required_cells.iter().any(|cell| cell.contains(LINE_BREAKS))
                && (cell_count >= header.columns.len() + shift
                    || (has_payee && shift == 0)
                    || self.typed_columns.iter().any(is_valid))
        })
    }

    /// `Springfield, IL, 62704` has the cells of a transfer, but a space after each delimiter, which
    /// the row lacks. Returns the payee's cell of such a `line`, unless it is the row's own payee.
    fn find_prose_payee<'b>(&self, line: &'b str) -> Option<&'b str> {
        let (row, header) = (self.row, self.header);
        let cells: Vec<_> = line.split(self.delimiter).collect();
        let payee = cells.get(header.payee)?.trim();
        let amount = cells.get(header.amount)?.trim();
        let is_prose = !self.is_title
            && !line.contains(LINE_BREAKS)
            && cells.len() <= header.columns.len()
            && cells[1..].iter().all(|cell| cell.starts_with(' '))
            && !cells.iter().any(|cell| is_currency(cell.trim()))
            && !header
                .required_indexes()
                .into_iter()
                .any(|it| row.has_leading_space(it));
        let own_payee = row.get_cell(header.payee);
        // `62704` is a postcode, and `9000.00` is none.
        (is_prose && is_digits(amount) && can_be_payee(payee, own_payee) && payee != own_payee)
            .then_some(payee)
    }
}
