//! `dimora ledger transfers`: one row for each settlement, reservation and release.
//!
//! The rows come from the accounts' entries. A rejection has no entry, so only a search by id
//! finds it, in the id window.

use std::ops::Range;

use anyhow::{Result, ensure};
use clap::Args;
use dimora_gateway::export::escape_formula;
use dimora_gateway::import::derive_text_id;
use dimora_storage::CopyScope;
use dimora_types::{
    AccountEntry, BankId, Currency, Direction, Directory, EntryKind, Height, Timestamp, TransferId,
    TransferRecord,
};
use serde::Serialize;

use super::entries::{EntryMerger, SkipPredicate};
use super::format::{FormatOptions, ListItem, ListPrinter, PeriodOptions, format_csv_row};
use super::source::{LedgerSource, SourceOptions};
use crate::output::{Output, format_time, get_bank_name, print_diagnostic};

/// An id outside the id window is searched in at most this many entries, unless a bank or a period
/// is given. Otherwise a mistyped id would read the whole ledger.
const MAX_UNFILTERED_ENTRY_COUNT: u64 = 1_000_000;

#[derive(Args)]
pub struct TransfersOptions {
    /// Only transfers from or to this bank: a name, a BIC or a member id
    #[arg(long)]
    bank: Option<String>,
    /// Only transfers with this id. In the id window it also finds a rejected one
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    period: PeriodOptions,
    /// Print at most this many rows
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    #[command(flatten)]
    format: FormatOptions,
    #[command(flatten)]
    source: SourceOptions,
}

struct Search {
    source: LedgerSource,
    bank: Option<BankId>,
    id: Option<TransferId>,
    period: Option<Range<Timestamp>>,
    limit: Option<u64>,
}

#[derive(Serialize)]
struct TransferRow {
    height: Height,
    /// `None` if the block is pruned.
    time: Option<String>,
    id: TransferId,
    payer: String,
    payee: String,
    amount: String,
    currency: Currency,
    status: &'static str,
    reason: Option<&'static str>,
    /// `None` if the row comes from the id window, which does not keep it.
    reference: Option<String>,
}

impl TransfersOptions {
    pub async fn print_transfers(self, output: Output) -> Result<()> {
        let format = self.format.select_format(output)?;
        let id = self.id.as_deref().map(|text| derive_text_id(text.trim()));
        let source = self.source.open_source(None, CopyScope::History).await?;
        let mut printer = ListPrinter::new(format, source.extract.certificate().header.height);
        let mut search = Search {
            bank: self
                .bank
                .map(|alias| source.find_bank(&alias))
                .transpose()?,
            period: self.period.compute_period(source.extract.calendar())?,
            limit: self.limit,
            id,
            source,
        };
        if let Some(id) = id {
            search.print_recorded_transfers(id, &mut printer).await?;
        }
        if printer.item_count() == 0 {
            search.print_entries(&mut printer).await?;
        }
        printer.finish_list::<TransferRow>()
    }
}

impl Search {
    /// Prints the current status of each payer's transfer with `id` in the id window.
    async fn print_recorded_transfers(
        &mut self,
        id: TransferId,
        printer: &mut ListPrinter,
    ) -> Result<()> {
        for (payer, record) in self.source.find_records(id).await? {
            if self
                .bank
                .is_some_and(|bank| bank != payer && bank != record.details.payee)
            {
                continue;
            }
            let entry = self.find_entry(payer, id, &record).await?;
            let time = match &entry {
                Some(entry) => Some(entry.time),
                None => self.source.read_block_time(record.height).await?,
            };
            if (self.period.as_ref().zip(time))
                .is_some_and(|(period, time)| !period.contains(&time))
            {
                continue;
            }
            let directory = self.source.extract.directory();
            let row = TransferRow {
                height: record.height,
                time: time.map(format_time),
                id,
                payer: get_bank_name(directory, payer),
                payee: get_bank_name(directory, record.details.payee),
                amount: record.details.amount.format(record.details.currency),
                currency: record.details.currency,
                status: record.status.as_str(),
                reason: record.status.reason(),
                reference: entry.map(|entry| entry.reference.to_string()),
            };
            if !self.print_row(&row, printer)? {
                break;
            }
        }
        Ok(())
    }

    async fn find_entry(
        &self,
        payer: BankId,
        id: TransferId,
        record: &TransferRecord,
    ) -> Result<Option<AccountEntry>> {
        let is_selected = |bank, currency| bank == payer && currency == record.details.currency;
        let is_earlier = |entry: &AccountEntry| entry.height < record.height;
        let mut entries = EntryMerger::open(&self.source, is_selected, Some(&is_earlier)).await?;
        while let Some((_, entry)) = entries.read_entry().await?
            && entry.height == record.height
        {
            if entry.id == id && entry.direction == Direction::Debit && entry.counterparty.is_some()
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    async fn print_entries(&self, printer: &mut ListPrinter) -> Result<()> {
        let extract = &self.source.extract;
        if let (Some(id), None, None) = (self.id, self.bank, &self.period) {
            let entry_count: u64 = extract.list_accounts().map(|(_, it)| it.entry_count).sum();
            ensure!(
                entry_count <= MAX_UNFILTERED_ENTRY_COUNT,
                "no transfer in the id window has id {id}; to search older ones, add --bank, --day or --from"
            );
        }
        let get_time =
            |entry: &AccountEntry| extract.time_falls().correct_time(entry.height, entry.time);
        let period = (self.period.clone()).unwrap_or(Timestamp(0)..Timestamp(u64::MAX));
        let is_earlier: SkipPredicate = &|entry| get_time(entry) < period.start;
        let is_selected = |bank, _| self.bank.is_none_or(|selected| selected == bank);
        let is_skipped = (period.start > Timestamp(0)).then_some(is_earlier);
        let mut entries = EntryMerger::open(&self.source, is_selected, is_skipped).await?;
        while let Some((bank, entry)) = entries.read_entry().await?
            && get_time(&entry) < period.end
        {
            // Each transfer has an entry in both of its accounts.
            let is_repeated = self.bank.is_none() && entry.direction == Direction::Credit;
            if !is_repeated
                && self.id.is_none_or(|id| id == entry.id)
                && let Some(row) = TransferRow::from_entry(bank, &entry, extract.directory())
                && !self.print_row(&row, printer)?
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if `row` is past the limit.
    fn print_row(&self, row: &TransferRow, printer: &mut ListPrinter) -> Result<bool> {
        if Some(printer.item_count()) == self.limit {
            print_diagnostic(format_args!(
                "note: --limit ends the list, and more follow in block {}",
                row.height
            ));
            return Ok(false);
        }
        printer.print_item(row)?;
        Ok(true)
    }
}

impl TransferRow {
    /// Returns `None` for a funding or a withdrawal. `bank` owns the entry.
    fn from_entry(bank: BankId, entry: &AccountEntry, directory: &Directory) -> Option<Self> {
        let (payer, payee) = match entry.direction {
            Direction::Debit => (bank, entry.counterparty?),
            Direction::Credit => (entry.counterparty?, bank),
        };
        Some(Self {
            height: entry.height,
            time: Some(format_time(entry.time)),
            id: entry.id,
            payer: get_bank_name(directory, payer),
            payee: get_bank_name(directory, payee),
            amount: entry.amount.format(entry.currency),
            currency: entry.currency,
            status: match entry.kind {
                EntryKind::Transfer => "settled",
                EntryKind::Reservation => "pending",
                EntryKind::Release => "rejected",
                EntryKind::Funding | EntryKind::Withdrawal => return None,
            },
            reason: entry.extras.reject_reason.map(|reason| reason.as_str()),
            reference: Some(entry.reference.to_string()),
        })
    }
}

impl ListItem for TransferRow {
    const LIST_NAME: &'static str = "transfers";
    const CSV_HEADER: &'static str =
        "height,time,id,payer,payee,amount,currency,status,reason,reference";

    fn format_text(&self) -> String {
        let Self {
            height,
            id,
            payer,
            payee,
            amount,
            currency,
            status,
            ..
        } = self;
        let time = self.time.as_deref().unwrap_or_default();
        let mut line = format!(
            "{height:>8} {time:<24} {id} {status:<8} {amount:>14} {currency} {payer} -> {payee}"
        );
        line.extend(self.reason.map(|reason| format!(" ({reason})")));
        // A bank wrote this text, so it is quoted and escaped.
        let reference = self.reference.as_ref().filter(|text| !text.is_empty());
        line.extend(reference.map(|text| format!(" {text:?}")));
        line + "\n"
    }

    fn format_csv(&self) -> String {
        format_csv_row(&[
            self.height.to_string().as_str(),
            self.time.as_deref().unwrap_or_default(),
            &self.id.to_string(),
            &escape_formula(&self.payer),
            &escape_formula(&self.payee),
            &self.amount,
            self.currency.as_str(),
            self.status,
            self.reason.unwrap_or_default(),
            &escape_formula(self.reference.as_deref().unwrap_or_default()),
        ])
    }
}
