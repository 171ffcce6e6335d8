//! Compares the titles above the header with the rows. A title is never obeyed: it agrees with the
//! rows, states nothing about them, or refuses the file.

mod control_totals;
mod future_dates;
mod numbers;
mod scales;
mod stated_totals;
mod tokens;
mod total_labels;
mod values;

use dimora_types::{Currency, Money};

use self::control_totals::ControlTotals;
use self::future_dates::has_future_date;
use self::numbers::{StatedTotal, TitleNumbers, TotalKind};
use self::scales::{has_known_scale, has_unknown_code, has_unknown_unit};
use self::tokens::{list_values, split_tokens};
use self::total_labels::{LabelKind, contains_total_word};
pub use self::values::states_other_currency;
use self::values::{TitleValues, has_other_currency};
use super::row_labels::has_total_label;
use super::stop_phrases::has_stop_phrase;
use crate::import::agent_check::AgentCheck;
use crate::import::csv::decode::cell_forms::{is_currency, is_number, is_year};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::header::Header;
use crate::import::csv::parse::payment::parse_payment;
use crate::import::date_text::convert_to_date;
use crate::import::dates::Present;
use crate::import::error::{ImportError, Problem};
use crate::import::instruction::Instruction;
use crate::import::options::ImportOptions;
use crate::import::units::split_unit;
use crate::import::words::split_words;

/// A smaller number after a phrase such as `Total rows` is a total, and no year.
const MIN_TITLE_YEAR: i16 = 2020;

#[derive(Default)]
pub struct Titles {
    values: TitleValues,
    totals: ControlTotals,
    /// True if the rows describe a new cluster, so that no stop phrase or date contradicts them.
    is_founding: bool,
}

impl Titles {
    pub fn for_table(is_founding: bool) -> Self {
        Self {
            is_founding,
            ..Self::default()
        }
    }

    /// Takes a title of a payment file.
    pub fn add_title(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        options: &ImportOptions,
        now: Present,
    ) -> Result<(), Problem> {
        // Sorting a sheet together with its header moves transfers above it.
        let read_row = |has_total: bool| {
            let is_transfer = parse_payment(row, header, options).is_ok()
                || (!has_total && is_defective_transfer(row, header));
            (is_transfer.then(|| read_total_row(row, header).ok_or(Problem::TransferAboveHeader)))
                .transpose()
        };
        let names: Vec<_> = header.columns.iter().map(|it| it.name.as_str()).collect();
        self.add_statements(row, header.delimiter, &names, options, now, read_row)
    }

    /// Takes a title of a table with the header `names`.
    pub fn add_table_title(
        &mut self,
        row: &Row<'_>,
        delimiter: u8,
        names: &[&str],
        options: &ImportOptions,
    ) -> Result<(), Problem> {
        self.add_statements(
            row,
            delimiter,
            names,
            options,
            options.read_present(),
            |_| Ok(None),
        )
    }

    /// `read_row` learns whether `row` has a labelled total, and returns one that its columns give it.
    fn add_statements(
        &mut self,
        row: &Row<'_>,
        delimiter: u8,
        names: &[&str],
        options: &ImportOptions,
        now: Present,
        read_row: impl FnOnce(bool) -> Result<Option<StatedTotal>, Problem>,
    ) -> Result<(), Problem> {
        let tokens = split_tokens(row, delimiter);
        let recent_years = MIN_TITLE_YEAR..=convert_to_date(now.time).year() + 1;
        let mut totals = TitleNumbers {
            tokens: &tokens,
            recent_years,
        }
        .list_totals()?;
        let is_labelled = |total: &StatedTotal| matches!(total.kind, TotalKind::Labelled(_));
        let has_total = totals.iter().any(is_labelled);
        let ignored_name = list_names(row).find(|name| options.is_ignored(name));
        if ignored_name.is_some() {
            totals.retain(is_labelled);
        }
        totals.extend(read_row(has_total)?);
        for total in totals {
            self.totals.add_stated_total(row.number, total);
        }
        let is_instruction = |cell: &&str| {
            (!self.is_founding && has_stop_phrase(cell))
                || options
                    .currency
                    .is_some_and(|it| has_other_currency(cell, it))
        };
        if let Some(cell) = row.iter_cells().find(is_instruction) {
            return Err(Problem::InstructionInTitle(cell.to_owned()));
        }
        // The caller may have meant only the column of that name.
        let is_column = |name| names.iter().any(|it| split_words(it) == split_words(name));
        if ignored_name.is_none_or(is_column) {
            check_scale(row, delimiter)?;
            let title = join_cells(row, delimiter);
            if !self.is_founding && has_future_date(&title, now) {
                return Err(Problem::FutureDateInTitle(title));
            }
        }
        if !has_total {
            self.values.add_values(row.iter_cells());
        }
        self.values.add_title(row.iter_cells());
        Ok(())
    }

    /// Returns the checks that the titles name no other party than those of `instruction`.
    pub fn add_transfer(
        &mut self,
        instruction: &Instruction,
    ) -> Result<impl Iterator<Item = AgentCheck>, Problem> {
        let (amount, currency) = (instruction.amount, instruction.currency);
        self.add_row(instruction.payee.as_str(), &[Money { amount, currency }])?;
        Ok(self.values.list_checks(&instruction.payee))
    }

    /// Counts a row that has `amounts` for `bank`.
    pub fn add_row(&mut self, bank: &str, amounts: &[Money]) -> Result<(), Problem> {
        (amounts.iter()).try_for_each(|money| self.values.check_currency(money.currency))?;
        self.totals.add_row(bank, amounts);
        Ok(())
    }

    pub fn has_control_sum(&self, currency: Currency) -> bool {
        self.totals.has_control_sum(currency)
    }

    pub fn check_totals(&self) -> Result<(), ImportError> {
        self.totals.check_totals()
    }
}

/// Returns true if `row`, which is above the header, is a transfer with at most one missing cell.
fn is_defective_transfer(row: &Row<'_>, header: &Header) -> bool {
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

/// Returns the sum of a totals row without a payee, such as `Grand total,EUR,30.00`.
fn read_total_row(row: &Row<'_>, header: &Header) -> Option<StatedTotal> {
    let currency = match row.get_cell(header.payee) {
        "" => header.currency.map_or("", |index| row.get_cell(index)),
        payee => Some(payee).filter(|cell| is_currency(cell))?,
    };
    let (number, unit) = split_unit(row.get_cell(header.amount));
    let values = list_values(number);
    let has_label = has_total_label(row, header) || contains_total_word(row.get_cell(header.id));
    (has_label && !values.is_empty()).then(|| StatedTotal {
        kind: TotalKind::Labelled(LabelKind::Sum),
        text: number.to_owned(),
        unit: if unit.is_empty() { currency } else { unit }.to_owned(),
        values,
    })
}

/// Refuses a title by which the amounts below it are not in major units.
fn check_scale(row: &Row<'_>, delimiter: u8) -> Result<(), Problem> {
    let tokens = split_tokens(row, delimiter);
    if row.iter_cells().any(has_known_scale)
        || has_unknown_unit(&tokens)
        || has_unknown_code(&tokens)
    {
        return Err(Problem::ScaleInTitle(join_cells(row, delimiter)));
    }
    Ok(())
}

/// Returns the texts by which `--ignore-column` can name the title `row`: each cell, its parts
/// around a colon, and the words before its first digit.
fn list_names<'a>(row: &Row<'a>) -> impl Iterator<Item = &'a str> {
    row.iter_cells().flat_map(|cell| {
        let label = cell.split(|it: char| it.is_ascii_digit()).take(1);
        let names = cell.split([':', '=']).chain(label).chain([cell]);
        names.map(str::trim)
    })
}

fn join_cells(row: &Row<'_>, delimiter: u8) -> String {
    let cells: Vec<_> = row.iter_cells().filter(|cell| !cell.is_empty()).collect();
    cells.join(if delimiter == b',' { ", " } else { "; " })
}
