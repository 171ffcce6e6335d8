//! Refuses a row that has a second reading.
//!
//! A reading counts only if its payee is a member. The row's own payee is one, and any other is
//! looked up in the cluster file before the file is paid.

use std::collections::BTreeMap;

use dimora_types::Currency;

use super::repairs::{ParsedRow, Reading, Repair, TransferCells};
use crate::import::agent_check::{AgentCheck, Party};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::header::Header;
use crate::import::error::{ImportError, Location, Problem};

/// Limits the memory for a file whose rows all have the same length.
const MAX_WEAK_PAYEE_COUNT: usize = 1000;

/// Holds the weak readings until the rows differ in length.
#[derive(Default)]
pub struct ReadingChecker {
    /// For the first weak reading that pays the payee of its row.
    weak_error: Option<ImportError>,
    /// The other payees of weak readings, each with the number of its first row.
    weak_payees: BTreeMap<String, u64>,
}

impl ReadingChecker {
    /// Returns the checks that the other readings pay no member. `row` must have been parsed as a
    /// payment in `currency`. `has_control_sum` says that the file is refused if its amount is wrong.
    pub fn check_row(
        &mut self,
        row: &Row<'_>,
        header: &Header,
        currency: Currency,
        has_mixed_cell_counts: bool,
        has_control_sum: bool,
    ) -> Result<Vec<AgentCheck>, ImportError> {
        let parsed = ParsedRow::new(row, header, currency);
        let mut checks = Vec::new();
        let is_decided = |reading: &Reading<'_>| {
            let changes_sum = matches!(reading.repair, Repair::SplitRow)
                || reading.transfer.amount != parsed.written.amount;
            has_control_sum && changes_sum
        };
        for reading in parsed.list_readings().filter(|it| !is_decided(it)) {
            let payee = reading.transfer.payee;
            let build_error = || describe_readings(row, header, parsed.written, &reading);
            let is_deferred = reading.is_weak && !has_mixed_cell_counts;
            match (payee == parsed.written.payee, is_deferred) {
                (true, false) => return Err(build_error()),
                (true, true) => _ = self.weak_error.get_or_insert_with(build_error),
                (false, false) => checks.extend(build_check(reading.repair, payee, None)),
                (false, true) if self.weak_payees.len() < MAX_WEAK_PAYEE_COUNT => {
                    (self.weak_payees.entry(payee.to_owned())).or_insert(row.number);
                }
                (false, true) => {}
            }
        }
        if has_mixed_cell_counts {
            self.weak_error.take().map_or(Ok(()), Err)?;
            for (payee, row_number) in std::mem::take(&mut self.weak_payees) {
                checks.extend(build_check(Repair::SplitRow, &payee, Some(row_number)));
            }
        }
        Ok(checks)
    }
}

fn build_check(repair: Repair, payee: &str, row_number: Option<u64>) -> Option<AgentCheck> {
    let description = match repair {
        Repair::JoinCells { .. } => "with a delimiter inside a text",
        Repair::SplitRow => "as two rows",
    };
    AgentCheck::for_free_text(description, Party::NonMember(row_number), payee)
}

fn describe_readings(
    row: &Row<'_>,
    header: &Header,
    written: TransferCells<'_>,
    reading: &Reading<'_>,
) -> ImportError {
    let format_payment = |it: TransferCells<'_>| format!("{:?} to {:?}", it.amount, it.payee);
    let format_transfer = |it| format!("{} under the id {:?}", format_payment(it), it.id);
    let repaired = match reading.repair {
        Repair::JoinCells { first, last } => {
            let cells: Vec<_> = (first..=last).map(|index| row.get_cell(index)).collect();
            let text = cells.join(&char::from(header.delimiter).to_string());
            let transfer = format_transfer(reading.transfer);
            format!("with a delimiter inside the text {text:?}, and then pays {transfer}")
        }
        Repair::SplitRow => {
            let payment = format_payment(reading.transfer);
            format!("as two rows, of which the second pays {payment}")
        }
    };
    let written = format_transfer(written);
    Problem::TwoReadings { written, repaired }.at(Location::Row(row.number))
}
