//! Detects a row that would be read as another payment than its author wrote: one with shifted
//! cells, or with a quote that hides other rows.

use std::collections::BTreeMap;

use dimora_types::Currency;
use jiff::civil::Date;

use super::columns::ColumnKind;
use super::control_totals::has_unspecified_label;
use super::header::{Column, Header};
use super::rows::Row;
use super::stop_phrases::is_note;
use crate::import::agent_check::{AgentCheck, Party};
use crate::import::date_text::parse_date;
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::number::{NumberError, normalize_cell_number};
use crate::import::units::{is_amount_unit, is_currency_unit, split_unit, strip_currency_unit};
use crate::import::words::{is_listed, split_words};

const TOTAL_WORDS: &str = "total totals subtotal subtotals grandtotal sum summe gesamt gesamtsumme \
    zwischensumme ergebnis teilergebnis gesamtergebnis totaal subtotaal eindtotaal totale subtotale \
    soustotal totalgeneral somme suma summa totalt итог итого 集計 合計 小計 汇总 合计";
/// Limits the lines of a row's own cell that are searched for that row, and with them the work.
const MAX_CELL_LINE_COUNT: usize = 8;
/// Limits the memory for a file whose rows all have the same length.
const MAX_DEFERRED_PAYEE_COUNT: usize = 1000;
const LINE_BREAKS: [char; 2] = ['\r', '\n'];

/// Compares each row with the header and with the rows before it.
#[derive(Default)]
pub struct DamageDetector {
    /// The number of cells in the first row below the header.
    first_cell_count: Option<usize>,
    has_mixed_cell_counts: bool,
    /// The first short row that is refused if the rows differ in length.
    short_row: Option<ImportError>,
    /// The first row that is two rows to one payee if the rows differ in length.
    joined_row: Option<ImportError>,
    /// Likewise, the texts that may name another payee, each with the number of its first row.
    deferred_payees: BTreeMap<String, u64>,
}

impl DamageDetector {
    pub fn check_shape(&mut self, row: &Row<'_>, header: &Header) -> Result<(), Problem> {
        row.check_quotes()?;
        check_enclosed_rows(row, header)?;
        let mut extra_cells = row.iter_cells().enumerate().skip(header.columns.len());
        if let Some((index, cell)) = extra_cells.find(|(_, cell)| !cell.is_empty()) {
            let (number, text) = (index + 1, cell.to_owned());
            return Err(Problem::ExtraCell { number, text });
        }
        // A delimiter may end every row. In one row alone, it is an empty cell that was shifted.
        let first_cell_count = *self.first_cell_count.get_or_insert(row.cell_count());
        let max_cell_count = first_cell_count.max(row.cell_count());
        if max_cell_count > header.columns.len() && first_cell_count != row.cell_count() {
            return Err(Problem::CellCount {
                actual: row.cell_count(),
                expected: first_cell_count,
            });
        }
        // A header that has lost its line end has the cells of the first transfer as columns.
        let mut absent_columns = header.columns.iter().skip(row.cell_count());
        if let Some(column) =
            absent_columns.find(|it| it.kind == ColumnKind::Unknown && !it.name.is_empty())
        {
            return Err(Problem::AbsentUnknownColumn(column.name.clone()));
        }
        self.has_mixed_cell_counts |= first_cell_count != row.cell_count();
        check_amount_position(row, header)
    }

    /// A row may omit its last cells only if a missing cell or delimiter elsewhere could not give
    /// the same text. `row` must have been parsed as a payment in `currency`.
    pub fn check_short_row(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
    ) -> Result<(), ImportError> {
        let last_required = header.id.max(header.payee).max(header.amount);
        let first_unverified = count_verified_cells(row, header);
        if row.cell_count() < header.columns.len() && first_unverified <= last_required {
            let (actual, expected) = (row.cell_count(), header.columns.len());
            let error = Problem::ShortRow { actual, expected }.at(Location::Row(row.number));
            let mut columns = header.columns[first_unverified..last_required].iter();
            if columns.any(|column| column.kind.is_free_text()) {
                return Err(error);
            }
            let (number, _) = split_unit(row.get_cell(header.amount));
            // A shift would put the real amount in the payee's cell, which must name a bank.
            // No reference supplies all the decimals of an amount that has absorbed it.
            let is_amount_verified = last_required == header.amount
                && header.payee + 1 == header.amount
                && header.reference == Some(header.amount + 1)
                && !is_number(row.get_cell(header.payee))
                && find_decimal_separator(number, currency).is_some();
            if !is_amount_verified {
                self.short_row.get_or_insert(error);
            }
        }
        let error = self.short_row.take_if(|_| self.has_mixed_cell_counts);
        error.map_or(Ok(()), Err)
    }

    /// Two short rows that have lost their line end, as in `1,bank-2,102,bank-3,20`, have the cells
    /// of one row. Only the second payee shows that, so this refuses a text cell in its position that
    /// repeats the row's payee, and returns the checks that no other such cell names a member.
    ///
    /// A name or an ignored column ordinarily has a member, so it counts only in a file whose rows
    /// differ in length.
    pub fn check_joined_rows(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        has_default_currency: bool,
    ) -> Result<Vec<AgentCheck>, ImportError> {
        let build_check = |text: &str, party| AgentCheck::for_free_text("", party, text);
        let mut checks = Vec::new();
        for (kind, text) in list_second_payees(row, header, has_default_currency) {
            let is_deferred = !matches!(kind, ColumnKind::Reference | ColumnKind::Harmless)
                && !self.has_mixed_cell_counts;
            let build_error = || Problem::JoinedRows(text.to_owned()).at(Location::Row(row.number));
            match (text == row.get_cell(header.payee), is_deferred) {
                (true, false) => return Err(build_error()),
                (true, true) => _ = self.joined_row.get_or_insert_with(build_error),
                (false, false) => checks.extend(build_check(text, Party::NonMember(None))),
                (false, true) if self.deferred_payees.len() < MAX_DEFERRED_PAYEE_COUNT => {
                    (self.deferred_payees.entry(text.to_owned())).or_insert(row.number);
                }
                (false, true) => {}
            }
        }
        if self.has_mixed_cell_counts {
            self.joined_row.take().map_or(Ok(()), Err)?;
            for (text, row_number) in std::mem::take(&mut self.deferred_payees) {
                checks.extend(build_check(&text, Party::NonMember(Some(row_number))));
            }
        }
        Ok(checks)
    }
}

/// Returns the number of cells up to the last currency or date. Both are validated, so no cell
/// before them is missing or split.
fn count_verified_cells(row: &Row<'_>, header: &Header) -> usize {
    let mut columns = header.columns.iter().enumerate();
    let index = columns.rposition(|(index, column)| {
        matches!(column.kind, ColumnKind::Currency | ColumnKind::Date(_))
            && !row.get_cell(index).is_empty()
    });
    index.map_or(0, |index| index + 1)
}

/// Refuses a row such as `A,bank-2,12,50`. Its number of cells shows no damage, because a row may
/// omit its last cell. `row` must have been parsed as a payment in `currency`.
pub fn check_split_amount(
    row: &Row<'_>,
    header: &Header,
    currency: Currency,
) -> Result<(), Problem> {
    // A row omits only optional cells, so a split would have moved a last id or payee further.
    let ends_in_required_cell = [header.id, header.payee].contains(&(row.cell_count() - 1));
    if ends_in_required_cell
        || count_verified_cells(row, header) > header.amount
        || row.is_quoted(header.amount + 1)
    {
        return Ok(());
    }
    let (amount, next) = (row.get_cell(header.amount), row.get_cell(header.amount + 1));
    let (number, _) = split_unit(amount);
    let is_whole = can_be_whole(number, currency);
    let is_split = header.delimiter == b',' && is_whole && can_continue(next, currency);
    let is_before_note =
        || (header.columns.get(header.amount + 1)).is_some_and(|it| is_note(&it.name));
    // In `Invoices 7,8,9.00` and `Fee for 1,250.00,9.00`, the amount's column has the end of the
    // text before it.
    let is_displaced = header.amount.checked_sub(1).is_some_and(|previous| {
        let is_digit_group = split_digits(amount).0.len() == 3
            && (row.get_cell(previous)).ends_with(|it: char| it.is_ascii_digit());
        header.columns[previous].kind.is_free_text()
            && !row.is_quoted(previous)
            && !row.is_quoted(header.amount)
            && (is_whole || (header.delimiter == b',' && is_digit_group))
            && is_number(next)
            && (next.contains(['.', ','])
                || (header.delimiter == b','
                    && is_whole
                    && is_digits(strip_currency_unit(next))
                    && is_before_note()))
    });
    if is_split || is_displaced {
        let (amount, next) = (amount.to_owned(), next.to_owned());
        return Err(Problem::ShiftedAmount { amount, next });
    }
    Ok(())
}

/// Returns each unquoted text cell that would be the second payee if `row` were two short rows
/// without their line end, with the kind of its column.
fn list_second_payees<'a>(
    row: &'a Row<'_>,
    header: &'a Header,
    has_default_currency: bool,
) -> impl Iterator<Item = (ColumnKind, &'a str)> {
    let last_required = header.id.max(header.payee).max(header.amount);
    // The cell at `start` has the end of the first row and the start of the second.
    let starts = last_required.max(count_verified_cells(row, header))..row.cell_count();
    starts.filter_map(move |start| {
        let get_cell = |index: usize| row.get_cell(start + index);
        let kind = header.columns.get(start + header.payee)?.kind;
        let (second_payee, currency) =
            (get_cell(header.payee), header.currency.map_or("", get_cell));
        let is_transfer = kind.is_free_text()
            && !row.is_quoted(start + header.payee)
            && !get_cell(header.id).is_empty()
            && can_be_payee(second_payee, row.get_cell(header.payee))
            && (is_currency(currency) || (currency.is_empty() && has_default_currency))
            && is_number(get_cell(header.amount));
        is_transfer.then_some((kind, second_payee))
    })
}

/// Digits are a member id only in a file that has one as `other_payee`.
fn can_be_payee(cell: &str, other_payee: &str) -> bool {
    cell.contains(char::is_alphabetic) || (is_digits(cell) && is_digits(other_payee))
}

/// Refuses an id such as `01/01/27`. A spreadsheet makes it of `JAN-1`, and of more texts in more
/// languages than a lookup can cover. It quotes no date, so a quoted id is the author's own.
pub fn check_date_id(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    const FORMATS: [&str; 3] = ["%d/%m/%y", "%m/%d/%y", "%d.%m.%y"];
    let text = row.get_cell(header.id);
    let is_date = |format| Date::strptime(format, text).is_ok();
    if text.len() == "01/01/27".len()
        && !row.is_quoted(header.id)
        && FORMATS.into_iter().any(is_date)
    {
        let cause = "is a date as a spreadsheet writes it, also for an id such as JAN-1; restore \
            the original id, and format the column as text. If it is the original, enclose it in \
            quotes";
        let text = text.to_owned();
        return name_field("id", Err(Problem::AlteredText { text, cause }));
    }
    Ok(())
}

/// Refuses a row that its author has commented out, which would be paid under an altered id.
pub fn check_comment(row: &Row<'_>) -> Result<(), Problem> {
    let cell = row.get_cell(0);
    // `#1001` is an id.
    let has_marker =
        cell.starts_with("//") || cell.strip_prefix('#').is_some_and(|rest| !is_digits(rest));
    if has_marker && !row.is_quoted(0) {
        return Err(Problem::CommentRow);
    }
    Ok(())
}

/// Returns true if the id of `row` is a label such as `Total` or `bank-2 Total`.
fn has_total_label(row: &Row<'_>, header: &Header) -> bool {
    let (id, payee) = (row.get_cell(header.id), row.get_cell(header.payee));
    let label = id.strip_prefix(payee).or(id.strip_suffix(payee));
    let words = (label.unwrap_or(id).split_whitespace()).filter(|word| !is_currency(word));
    let label: String = words.flat_map(split_words).collect();
    is_listed(TOTAL_WORDS, label.trim_matches('*'))
}

/// Returns the amount of a totals row without a payee, as `30.00 EUR` for `Grand total,EUR,30.00`.
pub fn read_total_row(row: &Row<'_>, header: &Header) -> Option<String> {
    let (payee, amount) = (row.get_cell(header.payee), row.get_cell(header.amount));
    let currency = match payee {
        "" => header.currency.map_or("", |index| row.get_cell(index)),
        _ => Some(payee).filter(|cell| is_currency(cell))?,
    };
    let has_unit = !split_unit(amount).1.is_empty();
    let currency = if has_unit { "" } else { currency };
    let has_label = has_total_label(row, header) || has_unspecified_label(row.get_cell(header.id));
    has_label.then(|| format!("{amount} {currency}"))
}

/// Refuses a totals row that has a payee.
pub fn check_total_label(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    if has_total_label(row, header) {
        let text = row.get_cell(header.id).to_owned();
        let cause = "labels a totals row; remove that row";
        return name_field("id", Err(Problem::AlteredText { text, cause }));
    }
    Ok(())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns true if `number` has no separator, or only points that can group digits, as in `1.234`.
fn can_be_whole(number: &str, currency: Currency) -> bool {
    let mut groups = number.split('.');
    let is_first_group = (groups.next()).is_some_and(|it| it.len() <= 3 && !it.starts_with('0'));
    !number.contains(',')
        && find_decimal_separator(number, currency).is_none()
        && groups.all(|group| is_first_group && group.len() == 3)
}

/// Returns true if `next` could start with the decimals or the next digit group of a whole amount.
fn can_continue(next: &str, currency: Currency) -> bool {
    let (digits, rest) = split_digits(next);
    let decimal_count = currency.decimal_count() as usize;
    // `1234,567` lacks a group separator, or has an unrounded third decimal.
    let is_group = digits.len() == 3;
    // A database's money type has four decimals, as in `12,5000`.
    let is_fraction = (1..=4).contains(&digits.len())
        && digits.bytes().skip(decimal_count).all(|byte| byte == b'0')
        && decimal_count > 0;
    let has_decimals = (rest.strip_prefix('.')).is_some_and(|it| !split_digits(it).0.is_empty());
    (is_group && has_decimals) || ((is_group || is_fraction) && is_amount_suffix(rest, currency))
}

/// Returns the leading digits of `text`, and the rest.
fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// Returns true if `text` can follow the digits of an amount, as `.--`, ` Euro`, `k` and `E+03` do.
fn is_amount_suffix(text: &str, currency: Currency) -> bool {
    let is_amount_word = |word: &str| {
        !word.contains(char::is_alphanumeric)
            || is_currency_unit(word, currency)
            || is_amount_unit(word)
    };
    text.starts_with("E+") || text.split([' ', '.', '-', '(', ')']).all(is_amount_word)
}

/// Returns the decimal separator of `number` if it has all the decimals of `currency`.
pub fn find_decimal_separator(number: &str, currency: Currency) -> Option<char> {
    let index = number.rfind(['.', ','])?;
    let decimal_count = number.len() - index - 1;
    let is_complete = decimal_count > 0 && decimal_count == currency.decimal_count() as usize;
    number[index..].chars().next().filter(|_| is_complete)
}

/// Refuses a row whose amount may continue in the next cell, or may have moved there.
fn check_amount_position(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    let (amount, next) = (row.get_cell(header.amount), row.get_cell(header.amount + 1));
    let surplus_count = row.cell_count().saturating_sub(header.columns.len());
    let has_moved =
        (1..=surplus_count).any(|offset| is_number(row.get_cell(header.amount + offset)));
    // In a row without its last, empty cell, the number of cells shows no shift.
    let is_split = header.delimiter == b','
        && !row.is_quoted(header.amount)
        && !row.is_quoted(header.amount + 1)
        && next.starts_with(|it: char| it.is_ascii_digit())
        && {
            let joined = format!("{amount},{next}");
            let is_grouped = joined.contains('.') || is_number(row.get_cell(header.amount + 2));
            is_grouped && is_number(&joined)
        };
    if has_moved || is_split {
        let (amount, next) = (amount.to_owned(), next.to_owned());
        return Err(Problem::ShiftedAmount { amount, next });
    }
    Ok(())
}

/// Refuses a quoted cell that hides a transfer's row, or a part of one.
pub fn check_enclosed_rows(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    let mut indexes = 0..row.cell_count();
    let index = indexes.find(|&index| row.is_quoted(index) && has_enclosed_row(row, index, header));
    index.map_or(Ok(()), |index| {
        Err(Problem::OpenQuote { number: index + 1 })
    })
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
            .any(|line| is_transfer_row(line, header, Some(payee)) || has_short_row(line))
        || (line_breaks.filter(|(offset, _)| !text[*offset..].starts_with("\r\n")))
            .take(MAX_CELL_LINE_COUNT)
            .any(is_row_boundary)
}

/// Returns true if `row`, which is above the header, is a transfer with at most one missing cell.
pub fn is_defective_transfer(row: &Row<'_>, header: &Header) -> bool {
    let is_amount = |cell: &str| is_number(cell.trim_matches(['-', '(', ')']));
    // `Payment run,January,2027` is a title.
    let amount = row.get_cell(header.amount);
    let has_amount = is_amount(amount) && !is_year(amount);
    let has_currency = (header.currency).is_some_and(|index| is_currency(row.get_cell(index)));
    let [has_id, has_payee] = [header.id, header.payee].map(|it| !row.get_cell(it).is_empty());
    let matches = [has_id, has_payee, has_amount, has_currency];
    let is_shifted = row.cell_count() > header.columns.len()
        && has_id
        && row.iter_cells().any(is_amount)
        && row.iter_cells().any(is_currency);
    matches.into_iter().filter(|it| *it).count() >= 3 || is_shifted
}

pub fn is_year(cell: &str) -> bool {
    cell.len() == 4 && cell.starts_with("20") && is_digits(cell)
}

fn is_currency(cell: &str) -> bool {
    Currency::find_ignoring_case(cell).is_some()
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

pub fn is_number(cell: &str) -> bool {
    let (number, unit) = split_unit(cell);
    // A longer word makes it text, such as `Invoice 7`.
    unit.chars().count() <= 3 && normalize_cell_number(number, None) != Err(NumberError::Malformed)
}
