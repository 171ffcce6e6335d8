//! Detects a row that would be read as another payment than its author wrote: one with shifted
//! cells, or with a quote that hides other rows.

use dimora_types::Currency;

use super::amount::{is_currency_unit, split_unit};
use super::columns::{is_listed, split_words};
use super::header::Header;
use super::rows::Row;
use crate::import::error::{ImportError, Location, Problem, name_field};
use crate::import::number::{NumberError, normalize_cell_number};

const TOTAL_WORDS: &str = "total totals subtotal subtotals grandtotal sum summe gesamt gesamtsumme \
    zwischensumme ergebnis teilergebnis gesamtergebnis totaal subtotaal eindtotaal totale subtotale \
    soustotal totalgeneral somme suma summa totalt итог итого 集計 合計 小計 汇总 合计";

/// Compares each row with the header and with the rows before it.
#[derive(Default)]
pub struct DamageDetector {
    /// The number of cells in the first row below the header.
    first_cell_count: Option<usize>,
    /// An amount such as `12.50` shows that the file's author writes all decimals.
    has_padded_amount: bool,
    /// The column after the amount has text or is omitted in some row, so digits in it are unusual.
    has_text_after_amount: bool,
    /// The column after the amount has digits that cannot be a part of the amount in some row.
    has_number_after_amount: bool,
    /// The first row whose whole amount could continue in the next cell.
    split_row: Option<ImportError>,
    /// The first row whose whole amount could be the cell after a missing one.
    short_row: Option<ImportError>,
}

impl DamageDetector {
    pub fn check_shape(&mut self, row: &Row<'_>, header: &Header) -> Result<(), Problem> {
        row.check_quotes()?;
        for (index, cell) in row.iter_cells().enumerate() {
            let number = index + 1;
            if index >= header.columns.len() && !cell.is_empty() {
                let text = cell.to_owned();
                return Err(Problem::ExtraCell { number, text });
            }
            if row.is_quoted(index)
                && (cell.split(['\r', '\n']).skip(1)).any(|line| is_transfer_row(line, header))
            {
                return Err(Problem::OpenQuote { number });
            }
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
        check_amount_position(row, header)
    }

    /// In `A,bank-2,12,50` and in `A,bank-2,4711`, the number of cells shows no damage. Such a row is
    /// refused unless the file's other rows have the same form.
    pub fn check_decimals(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
    ) -> Result<(), ImportError> {
        let (amount, next) = (row.get_cell(header.amount), row.get_cell(header.amount + 1));
        let (number, _) = split_unit(amount);
        let location = Location::Row(row.number);
        self.has_padded_amount |=
            number.ends_with('0') && find_decimal_separator(number, currency).is_some();
        // `1,000` and `980,00`: no reference consists of zeros.
        let is_zero = next.len() > 1 && next.bytes().all(|byte| byte == b'0');
        self.has_text_after_amount |=
            !is_digits(next) && (!next.is_empty() || row.cell_count() <= header.amount + 1);

        let is_whole = !row.is_quoted(header.amount) && !number.contains(['.', ',']);
        let is_split = header.delimiter == b','
            && can_continue(number, next, currency)
            && !row.is_quoted(header.amount + 1);
        // In `Invoices 7,8,9.00`, the amount's column has the end of the text before it.
        let is_displaced = || {
            let previous = header.amount.checked_sub(1);
            previous.is_some_and(|index| header.columns[index].kind.is_free_text())
                && find_decimal_separator(next, currency).is_some()
                && is_number(next)
        };
        if is_whole && (is_split || is_displaced()) {
            let (amount, next) = (amount.to_owned(), next.to_owned());
            let error = Problem::ShiftedAmount { amount, next }.at(location);
            if is_zero {
                return Err(error);
            }
            self.split_row.get_or_insert(error);
        } else {
            self.has_number_after_amount |= is_digits(next);
            if is_whole
                && currency.decimal_count() > 0
                && row.cell_count() < header.columns.len()
                // A valid currency after the amount shows that no cell before it is missing.
                && header.currency.is_none_or(|index| index < header.amount)
                && is_digits(amount)
            {
                let problem = || Problem::UnpaddedAmount(amount.to_owned()).at(location);
                self.short_row.get_or_insert_with(problem);
            }
        }
        let is_split_unusual = self.has_padded_amount || self.has_text_after_amount;
        let error = (self.split_row.take_if(|_| is_split_unusual))
            .or_else(|| self.short_row.take_if(|_| self.has_padded_amount));
        error.map_or(Ok(()), Err)
    }

    /// Refuses a row such as `A,bank-2,12,50` unless another row has shown that the column after the
    /// amount holds numbers. The caller has passed every row to `check_decimals`.
    pub fn check_split_row(self) -> Result<(), ImportError> {
        let error = self.split_row.filter(|_| !self.has_number_after_amount);
        error.map_or(Ok(()), Err)
    }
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

/// Refuses a totals row that has a payee, with an id such as `Total` or `bank-2 Total`.
pub fn check_total_label(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    let (id, payee) = (row.get_cell(header.id), row.get_cell(header.payee));
    let label = id.strip_prefix(payee).or(id.strip_suffix(payee));
    let label = split_words(label.unwrap_or(id)).concat();
    if is_listed(TOTAL_WORDS, label.trim_matches('*')) {
        let (text, cause) = (id.to_owned(), "labels a totals row; remove that row");
        return name_field("id", Err(Problem::AlteredText { text, cause }));
    }
    Ok(())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns true if `next` could be the decimals or the next digit group of the whole `number`.
fn can_continue(number: &str, next: &str, currency: Currency) -> bool {
    // `1,200.-` is a whole amount.
    let (digits, unit) = split_unit(next.strip_suffix(".-").unwrap_or(next));
    let is_group = digits.len() == 3 && number.len() <= 3;
    is_digits(digits)
        && next.starts_with(digits)
        && (unit.is_empty() || is_currency_unit(unit, currency))
        && (is_group || digits.len() <= currency.decimal_count() as usize)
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

/// Returns true if `line`, which is inside a quoted cell, has the cells of a transfer.
fn is_transfer_row(line: &str, header: &Header) -> bool {
    let cells: Vec<_> = line.split(char::from(header.delimiter)).collect();
    let get_cell = |index: usize| cells.get(index).map_or("", |cell| cell.trim());
    let is_currency = |index| get_cell(index).to_uppercase().parse::<Currency>().is_ok();
    let has_all_cells = cells.len() >= header.columns.len();
    let has_payee = get_cell(header.payee).contains(char::is_alphabetic);
    is_number(get_cell(header.amount))
        && (has_all_cells || header.currency.map_or(has_payee, is_currency))
}

fn is_number(cell: &str) -> bool {
    let (number, unit) = split_unit(cell);
    // A longer word makes it text, such as `Invoice 7`.
    unit.chars().count() <= 3 && normalize_cell_number(number, None) != Err(NumberError::Malformed)
}
