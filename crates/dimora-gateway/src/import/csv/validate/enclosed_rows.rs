//! Detects a pair of stray quotes that hides a transfer's row, or a part of one, in a cell.

use crate::import::agent_check::{AgentCheck, Party};
use crate::import::csv::decode::cell_forms::{can_be_payee, is_currency, is_number};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::{Column, Header};
use crate::import::date_text::parse_date;
use crate::import::error::Problem;
use crate::import::words::is_digits;

/// Limits the lines of a row's own cell that are searched for that row, and with them the work.
const MAX_CELL_LINE_COUNT: usize = 8;
/// Limits the cells of several lines in a row, since each is compared with the whole row.
const MAX_MULTILINE_CELL_COUNT: usize = 64;
const LINE_BREAKS: [char; 2] = ['\r', '\n'];

/// Refuses a quoted cell that hides a transfer's row, or a part of one. Returns the checks that no
/// line of prose in a quoted cell is a transfer to a member.
pub fn check_enclosed_rows(row: &Row<'_>, header: &Header) -> Result<Vec<AgentCheck>, Problem> {
    let mut checks = Vec::new();
    let mut multiline_count = 0;
    for index in (0..row.cell_count()).filter(|&index| row.is_quoted(index)) {
        let text = row.get_untrimmed_cell(index);
        multiline_count += usize::from(text.contains(LINE_BREAKS));
        if multiline_count > MAX_MULTILINE_CELL_COUNT {
            let max_count = MAX_MULTILINE_CELL_COUNT;
            return Err(Problem::TooManyMultilineCells { max_count });
        }
        if has_enclosed_row(row, index, header) {
            return Err(Problem::OpenQuote { number: index + 1 });
        }
        let lines = text.split(LINE_BREAKS).skip(1);
        let payees = lines.filter_map(|line| find_prose_payee(line, row, header));
        checks.extend(payees.filter_map(|payee| {
            AgentCheck::for_free_text("as two rows", Party::NonMember(None), payee)
        }));
    }
    Ok(checks)
}

/// `Springfield, IL, 62704` has the cells of a transfer, but a space after each delimiter, which
/// `row` lacks. Returns the payee's cell of such a `line`, unless it is the payee of `row`.
fn find_prose_payee<'a>(line: &'a str, row: &Row<'_>, header: &Header) -> Option<&'a str> {
    let mut cells = line.split(char::from(header.delimiter));
    let payee = cells.clone().nth(header.payee)?.trim();
    let amount = cells.clone().nth(header.amount)?.trim();
    let is_prose = row.number > header.row_number
        && !line.contains(LINE_BREAKS)
        && cells.clone().count() <= header.columns.len()
        && !cells.clone().any(|cell| is_currency(cell.trim()))
        && cells.by_ref().skip(1).all(|cell| cell.starts_with(' '))
        && !header
            .required_indexes()
            .into_iter()
            .any(|it| row.has_leading_space(it));
    let own_payee = row.get_cell(header.payee);
    // `62704` is a postcode, and `9000.00` is none.
    (is_prose && is_digits(amount) && can_be_payee(payee, own_payee) && payee != own_payee)
        .then_some(payee)
}

/// Reads the quotes of the cell at `index` as text, as its author did if they are ditto marks.
/// Returns true if the cell then contains a transfer's row, or spans from one to another.
fn has_enclosed_row(row: &Row<'_>, index: usize, header: &Header) -> bool {
    let delimiter = char::from(header.delimiter);
    let text = row.get_untrimmed_cell(index);
    let starts_with_ditto = text.trim_start_matches(' ').starts_with(delimiter);
    let is_short = row.cell_count() < header.columns.len();
    if !text.contains(LINE_BREAKS) {
        // Two ditto marks in one row merge its cells.
        return starts_with_ditto && is_short;
    }
    let cells: Vec<_> = row
        .iter_cells()
        .map(|cell| cell.replace(delimiter, ""))
        .collect();
    let delimiter = delimiter.to_string();
    let is_title = row.number <= header.row_number;
    // A complete row whose quoted cell has no delimiter is more likely than a short one after it.
    let is_regular =
        !is_title && row.cell_count() == header.columns.len() && !text.contains(&delimiter);
    let payee = row.get_cell(header.payee);
    // Either row may have a line break in its own cell, so any line break can be the one between them.
    let is_row_boundary = |(offset, _): (usize, &str)| {
        let outer_rows = [
            [&cells[..index], &[text[..offset].to_owned()]].concat(),
            [&[text[offset + 1..].to_owned()], &cells[index + 1..]].concat(),
        ];
        let [first_row, last_row] = outer_rows.map(|cells| cells.join(&delimiter));
        // The first row may both have surplus delimiters and omit its last cells.
        let mut later_cells = first_row.split(&delimiter).skip(header.amount);
        (is_title || later_cells.any(|cell| is_number(cell.trim())))
            && find_prose_payee(&text[offset + 1..], row, header).is_none()
            && is_transfer_row(&last_row, header, (!is_regular).then_some(payee))
    };
    // A writer that quotes a cell of several lines rarely omits cells, so there any number counts.
    let has_short_row = |line: &str| {
        let amount = line.split(&delimiter).nth(header.amount);
        is_short && !is_title && amount.is_some_and(|cell| is_number(cell.trim()))
    };
    let line_breaks = text.rmatch_indices(LINE_BREAKS);
    starts_with_ditto
        || (text.split(LINE_BREAKS).skip(1))
            .filter(|line| find_prose_payee(line, row, header).is_none())
            .any(|line| is_transfer_row(line, header, Some(payee)) || has_short_row(line))
        || (line_breaks.filter(|(offset, _)| !text[*offset..].starts_with("\r\n")))
            .take(MAX_CELL_LINE_COUNT)
            .any(is_row_boundary)
}

/// Returns true if `line`, with its quotes read as text, has the cells of a transfer. A line
/// without a currency or a date needs all cells, or a payee in the form of `other_payee`.
fn is_transfer_row(line: &str, header: &Header, other_payee: Option<&str>) -> bool {
    let cells: Vec<_> = line.split(char::from(header.delimiter)).collect();
    // A delimiter in the text that the quotes were to enclose moves the later cells.
    (0..cells.len()).any(|shift| {
        let get_cell = |index: usize| cells.get(index + shift).map_or("", |cell| cell.trim());
        let has_all_cells = cells.len() >= header.columns.len() + shift;
        let is_valid = |(index, column): (usize, &Column)| match column.kind {
            ColumnKind::Currency => is_currency(get_cell(index)),
            ColumnKind::Date(_) => parse_date(get_cell(index)).is_ok(),
            _ => false,
        };
        // The payee is untrimmed, so that the list `71, 72, 75` has no member id.
        let has_payee = (shift, header.currency) == (0, None)
            && (cells.get(header.payee).zip(other_payee))
                .is_some_and(|(payee, other)| can_be_payee(payee, other));
        let required_cells = [header.id, header.payee, header.amount].map(get_cell);
        is_number(get_cell(header.amount))
            && !required_cells.iter().any(|cell| cell.contains(LINE_BREAKS))
            && (has_all_cells || has_payee || header.columns.iter().enumerate().any(is_valid))
    })
}
