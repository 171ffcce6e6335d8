//! Checks the cells of a row that are no part of its transfer: each is obeyed, ignored or refused.

use super::stop_phrases::is_stop_cell;
use super::title::states_other_currency;
use crate::import::agent_check::{AgentCheck, AliasKind, Party};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::Header;
use crate::import::date_text::parse_date;
use crate::import::dates::{DateKind, Present, TimeRange};
use crate::import::error::{Problem, name_field};
use crate::import::instruction::{Instruction, compute_repeat_digest, is_uuid};
use crate::import::units::is_currency_unit;
use crate::import::words::is_listed;

const FALSE_WORDS: &str = "false no n 0 nein falsch non faux falso nee";

/// Adds the row's dates to `instruction`, and returns the checks of its other bank identifiers.
pub fn read_other_cells(
    row: &Row<'_>,
    header: &Header,
    now: Present,
    instruction: &mut Instruction,
) -> Result<Vec<AgentCheck>, Problem> {
    let mut checks = Vec::new();
    let mut settlement_days = Vec::new();
    for (index, column) in header.columns.iter().take(row.cell_count()).enumerate() {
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
                if kind == DateKind::Settlement {
                    settlement_days.push(parse_date(cell)?.date);
                }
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
    // A daily file may reuse its text ids, whereas a UUID is new for each payment.
    let id_text = &instruction.original.instruction_id;
    instruction.customer_digest = (settlement_days.into_iter().min())
        .filter(|_| !is_uuid(id_text))
        .map(|day| compute_repeat_digest(instruction.id, "", Some(day)));
    Ok(checks)
}
