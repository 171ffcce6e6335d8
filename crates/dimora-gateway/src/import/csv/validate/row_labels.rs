//! Detects a row that is no transfer of its author's: a comment, a total, a second header, or one
//! whose id a spreadsheet has made a date.

use jiff::civil::Date;

use crate::import::csv::decode::cell_forms::is_currency;
use crate::import::csv::decode::header_search::is_header;
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::header::{COLUMN_NAMES, Header};
use crate::import::error::{Problem, name_field};
use crate::import::words::{is_digits, is_listed, split_words};

const TOTAL_WORDS: &str = "total totals subtotal subtotals grandtotal sum summe gesamt gesamtsumme \
    zwischensumme ergebnis teilergebnis gesamtergebnis totaal subtotaal eindtotaal totale subtotale \
    soustotal totalgeneral somme suma summa totalt итог итого 集計 合計 小計 汇总 合计";

/// Returns the cause for which `row` has failed with `problem`, if it was not meant as a transfer.
pub fn explain_invalid_row(row: &Row<'_>, header: &Header, problem: Problem) -> Problem {
    let required_cells = header.required_indexes().map(|index| row.get_cell(index));
    let missing_count = required_cells.iter().filter(|it| it.is_empty()).count();
    let mut filled_cells = row.iter_cells().filter(|cell| !cell.is_empty());
    if is_header(row, &COLUMN_NAMES) {
        Problem::SecondHeader
    } else if missing_count > 0 && filled_cells.clone().any(is_total_label) {
        Problem::TotalsRow
    } else if missing_count > 1 {
        Problem::TextRow(filled_cells.next().unwrap_or_default().to_owned())
    } else {
        problem
    }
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

/// Refuses a totals row that has a payee.
pub fn check_total_label(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    if has_total_label(row, header) {
        return Err(Problem::TotalsRow);
    }
    Ok(())
}

/// Returns true if the id of `row` is a label such as `Total` or `bank-2 Total`.
pub fn has_total_label(row: &Row<'_>, header: &Header) -> bool {
    let (id, payee) = (row.get_cell(header.id), row.get_cell(header.payee));
    is_total_label(
        id.strip_prefix(payee)
            .or(id.strip_suffix(payee))
            .unwrap_or(id),
    )
}

pub fn is_total_label(text: &str) -> bool {
    // Most ids have a digit, and no label does.
    if text.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let words = text.split_whitespace().filter(|word| !is_currency(word));
    let label: String = words.flat_map(split_words).collect();
    is_listed(TOTAL_WORDS, label.trim_matches('*'))
}
