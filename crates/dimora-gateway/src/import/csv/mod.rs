//! Reads transfers from CSV.
//!
//! Invariant: every row below the header is blank, becomes one transfer, or fails the import. Every
//! filled cell is obeyed, is in an ignored column, or fails the import.

mod amount;
mod columns;
mod control_totals;
mod damage;
mod harmless_names;
mod header;
mod rows;
mod separators;
pub(super) mod stop_phrases;
mod table;
mod title;
mod truncation;

use std::io::BufRead;

use dimora_types::Timestamp;

use self::amount::{RoundingDetector, parse_amount};
use self::columns::ColumnKind;
use self::control_totals::ControlTotals;
use self::damage::{
    DamageDetector, check_comment, check_date_id, check_enclosed_rows, check_split_amount,
    check_total_label, is_defective_transfer, read_total_row,
};
pub use self::header::{Header, find_header};
use self::rows::{Row, RowReader};
use self::separators::SeparatorChecker;
use self::stop_phrases::is_stop_cell;
pub use self::table::{TableRow, read_table};
use self::title::{TitleValues, is_instruction, states_other_currency};
use self::truncation::TruncationDetector;
use super::ImportOptions;
use super::agent_check::{AgentCheck, AliasKind, Party};
use super::dates::{DateKind, IdForm, TimeRange};
use super::error::{ImportError, Location, Problem, name_field};
use super::instruction::{Instruction, OriginalIds, check_formula_wrapper, normalize_reference};
use super::text_id::parse_text_id;
use super::units::is_currency_unit;
use super::words::is_listed;

const FALSE_WORDS: &str = "false no n 0 nein falsch non faux falso nee";

pub fn read_csv(
    input: impl BufRead,
    header: &Header,
    options: &ImportOptions,
    now: Timestamp,
    mut accept: impl FnMut(Instruction, Vec<AgentCheck>) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut rows = RowReader::new(input, header.delimiter);
    let mut detector = DamageDetector::default();
    let mut truncation = TruncationDetector::new(options.decimal_separator);
    let mut separators = SeparatorChecker::new(options.decimal_separator);
    let mut rounding = RoundingDetector::default();
    let mut titles = TitleValues::default();
    let mut totals = ControlTotals::default();
    let has_default_currency = header.amount_currency.or(options.currency).is_some();
    while let Some(row) = rows.read_row()? {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        if row.number < header.row_number {
            let has_total = check_title(&row, header, options, now, &mut totals).map_err(locate)?;
            if !has_total {
                titles.add_values(row.iter_cells());
            }
            titles.add_title(row.iter_cells());
        } else if row.number == header.row_number {
            row.check_quotes().map_err(locate)?;
            check_enclosed_rows(&row, header).map_err(locate)?;
        } else if !is_blank_row(&row) {
            detector.check_shape(&row, header).map_err(locate)?;
            let mut instruction = parse_payment(&row, header, options).map_err(locate)?;
            check_comment(&row).map_err(locate)?;
            check_total_label(&row, header).map_err(locate)?;
            check_date_id(&row, header).map_err(locate)?;
            let mut checks =
                read_other_cells(&row, header, now, &mut instruction).map_err(locate)?;
            titles
                .check_currency(instruction.currency)
                .map_err(locate)?;
            checks.extend(titles.list_checks(&instruction.payee));
            let end = truncation.check_row(&row, header, instruction.currency);
            end.map_err(locate)?;
            check_split_amount(&row, header, instruction.currency).map_err(locate)?;
            detector.check_short_row(&row, header, instruction.currency)?;
            checks.extend(detector.check_joined_rows(&row, header, has_default_currency)?);
            let amount = row.get_cell(header.amount);
            separators.check_amount(amount, instruction.currency, row.number)?;
            rounding.add_amount(amount, instruction.currency, row.number);
            totals.add_transfer(instruction.amount, instruction.currency);
            accept(instruction, checks)?;
        }
    }
    rounding.check_amounts()?;
    totals.check_totals()
}

/// DOS ends a file with Ctrl-Z.
fn is_blank_row(row: &Row<'_>) -> bool {
    row.iter_cells().all(|cell| matches!(cell, "" | "\u{1a}"))
}

/// Returns true if the title states a control total.
fn check_title(
    row: &Row<'_>,
    header: &Header,
    options: &ImportOptions,
    now: Timestamp,
    totals: &mut ControlTotals,
) -> Result<bool, Problem> {
    check_enclosed_rows(row, header)?;
    let has_total = totals.add_title(row, header.delimiter, options, now)?;
    // Sorting a sheet together with its header moves transfers above it.
    let resembles_transfer = parse_payment(row, header, options).is_ok()
        || (!has_total && is_defective_transfer(row, header));
    if resembles_transfer
        && !read_total_row(row, header).is_some_and(|text| totals.add_sum(row.number, &text))
    {
        return Err(Problem::TransferAboveHeader);
    }
    let has_date_label = row.iter_cells().any(title::has_date_label);
    let mut cells = row.iter_cells();
    let instruction =
        cells.find(|cell| is_instruction(cell, options.currency, now, has_date_label));
    instruction.map_or(Ok(has_total), |cell| {
        Err(Problem::InstructionInTitle(cell.to_owned()))
    })
}

fn parse_payment(
    row: &Row<'_>,
    header: &Header,
    options: &ImportOptions,
) -> Result<Instruction, Problem> {
    let get_optional = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
    let get_required = |name, column| {
        let cell = Some(get_optional(column)).filter(|cell| !cell.is_empty());
        name_field(name, cell.ok_or(Problem::Missing))
    };
    let id_text = get_required("id", Some(header.id))?;
    let id = name_field("id", parse_text_id(id_text))?;
    let payee = name_field("payee", get_required("payee", Some(header.payee))?.parse())?;
    let currency = match (
        get_required("currency", header.currency),
        header.amount_currency.or(options.currency),
    ) {
        (Err(_), Some(default)) => default,
        (cell, _) => name_field("currency", cell?.parse())?,
    };
    if let Some(other) = header.amount_currency.filter(|it| *it != currency) {
        let unit = other.to_string();
        return name_field("amount", Err(Problem::OtherCurrency { unit, currency }));
    }
    let amount = get_required("amount", Some(header.amount))?;
    let amount = parse_amount(
        amount,
        currency,
        header.delimiter,
        options.decimal_separator,
    );
    let reference = get_optional(header.reference);
    name_field("reference", check_formula_wrapper(reference))?;
    Ok(Instruction {
        position: row.number,
        id,
        id_form: IdForm::from_text(id_text),
        payee,
        amount: name_field("amount", amount)?,
        currency,
        reference: name_field("reference", normalize_reference(reference))?,
        dates: None,
        customer_digest: None,
        original: OriginalIds {
            instruction_id: id_text.to_owned(),
            ..OriginalIds::default()
        },
    })
}

/// Adds the row's dates to `instruction`, and returns the checks of its other bank identifiers.
fn read_other_cells(
    row: &Row<'_>,
    header: &Header,
    now: Timestamp,
    instruction: &mut Instruction,
) -> Result<Vec<AgentCheck>, Problem> {
    let mut checks = Vec::new();
    for (index, column) in header.columns.iter().enumerate() {
        let cell = row.get_cell(index);
        let mut add_check = |field: &'static str, party, kind| {
            checks.push(AgentCheck {
                party,
                field: field.into(),
                kind,
                alias: name_field(field, cell.parse())?,
                is_required: true,
            });
            Ok::<_, Problem>(())
        };
        let is_row_index = || index == 0 && cell.bytes().all(|byte| byte.is_ascii_digit());
        match column.kind {
            _ if cell.is_empty() => {}
            ColumnKind::Date(kind) => {
                let range = name_field(&column.name, TimeRange::parse(cell, kind, now))?;
                instruction.dates = TimeRange::find_earliest([instruction.dates, Some(range)]);
            }
            ColumnKind::Payer => add_check("payer", Party::Payer, AliasKind::Other)?,
            ColumnKind::PayeeAlias(kind) => {
                add_check("bank", Party::Payee(instruction.payee.clone()), kind)?;
            }
            ColumnKind::UnsupportedFlag if !is_listed(FALSE_WORDS, &cell.to_lowercase()) => {
                return name_field(&column.name, Err(Problem::UnsupportedFlag(cell.to_owned())));
            }
            ColumnKind::Harmless | ColumnKind::PayeeName | ColumnKind::PayerName
                if is_stop_cell(&column.name, cell)
                    || states_other_currency(cell, instruction.currency) =>
            {
                let (name, text) = (column.name.clone(), cell.to_owned());
                return Err(Problem::StopPhrase { name, text });
            }
            ColumnKind::Reference
                if column.is_checked_reference && is_stop_cell(&column.name, cell) =>
            {
                let (name, text) = (column.name.clone(), cell.to_owned());
                return Err(Problem::StopPhrase { name, text });
            }
            ColumnKind::PayerName => {
                checks.extend(AgentCheck::list_for_cell(
                    "debtor name",
                    &Party::Payer,
                    cell,
                ));
            }
            ColumnKind::PayeeName => {
                let party = Party::Payee(instruction.payee.clone());
                checks.extend(AgentCheck::list_for_cell("payee name", &party, cell));
            }
            ColumnKind::Harmless => {
                let party = Party::Either(instruction.payee.clone());
                checks.extend(AgentCheck::list_for_cell(&column.name, &party, cell));
            }
            ColumnKind::IgnoredCurrency
                if !is_currency_unit(cell, instruction.currency)
                    && TimeRange::parse(cell, DateKind::Settlement, now).is_err() =>
            {
                return name_field(&column.name, Err(Problem::IgnoredCurrency(cell.to_owned())));
            }
            ColumnKind::Unknown if column.name.is_empty() && is_row_index() => {}
            ColumnKind::Unknown if column.name.is_empty() => {
                let (number, text) = (index + 1, cell.to_owned());
                return Err(Problem::ExtraCell { number, text });
            }
            ColumnKind::Unknown => {
                let (name, text) = (column.name.clone(), cell.to_owned());
                return Err(Problem::UnknownColumn { name, text });
            }
            _ => {}
        }
    }
    Ok(checks)
}
