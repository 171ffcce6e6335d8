//! `dimora ledger transfers`: one row for each settlement, reservation and release.
//!
//! The rows come from the accounts' entries. A rejection has no entry, so only a search by id
//! finds it, in the id window.

use anyhow::{Result, ensure};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use dimora_gateway::import::derive_text_id;
use dimora_storage::CopyScope;
use dimora_types::{AccountEntry, BankId, TransferId, TransferRecord};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::entries::{AccountRange, EntryMerger};
use super::format::{FormatOptions, ListPrinter};
use super::period::{Period, PeriodOptions};
use super::source::{CONCURRENT_QUERY_COUNT, EntryScope, LedgerSource, SourceOptions};
use super::transfer_row::TransferRow;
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
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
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
    period: Period,
    limit: Option<u64>,
}

impl TransfersOptions {
    pub async fn print_transfers(self, output: Output) -> Result<()> {
        let format = self.format.select_format(output)?;
        let id = self.id.as_deref().map(|text| derive_text_id(text.trim()));
        self.period.check_order()?;
        let source = self
            .source
            .open_source(self.period.day, CopyScope::History)
            .await?;
        let mut printer =
            ListPrinter::new::<TransferRow>(format, source.extract.certificate().header.height);
        let mut search = Search {
            bank: self
                .bank
                .map(|alias| source.find_bank(&alias))
                .transpose()?,
            period: self.period.compute_period(&source),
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
            if !self.period.may_contain(record.height, time) {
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
        let mut ranges = self.list_ranges(Some(payer));
        ranges.retain(|range| range.currency == record.details.currency);
        let Some(range) = ranges.pop() else {
            return Ok(None);
        };
        let is_earlier = |entry: &AccountEntry| entry.height < record.height;
        let range = range.skip_entries(&self.source, is_earlier).await?;
        let mut entries =
            EntryMerger::open(&self.source, vec![range], EntryScope::Debits, None).await?;
        while let Some((_, entry)) = entries.read_entry().await?
            && entry.height == record.height
        {
            if entry.id == id && entry.counterparty.is_some() {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Returns the entries of `bank` or of all banks: those of the business day, or else all.
    fn list_ranges(&self, bank: Option<BankId>) -> Vec<AccountRange> {
        let positions = self.source.extract.positions().accounts.iter();
        let selected = positions.filter(|position| bank.is_none_or(|bank| bank == position.bank));
        let ranges = selected.map(|position| {
            let turnover = position.turnover.filter(|_| self.period.is_extract_day);
            let first_index = turnover.map_or(0, |turnover| turnover.opening_entry_count);
            AccountRange {
                bank: position.bank,
                currency: position.account.currency,
                indexes: first_index..position.account.entry_count,
            }
        });
        ranges.collect()
    }

    async fn print_entries(&self, printer: &mut ListPrinter) -> Result<()> {
        let (extract, period) = (&self.source.extract, &self.period);
        let mut ranges = self.list_ranges(self.bank);
        if let (Some(id), None) = (self.id, self.bank) {
            let entry_count: u64 = ranges.iter().map(AccountRange::count_entries).sum();
            ensure!(
                entry_count <= MAX_UNFILTERED_ENTRY_COUNT || period.has_start() || period.has_end(),
                "no transfer in the id window has id {id}; to search older ones, add --bank, --day or --from"
            );
        }
        if period.has_start() && !period.is_extract_day {
            let is_before = |entry: &AccountEntry| period.is_before(entry.height, entry.time);
            ranges = stream::iter(ranges)
                .map(|range| range.skip_entries(&self.source, is_before))
                .buffered(CONCURRENT_QUERY_COUNT)
                .try_collect()
                .await?;
        }
        let expected_count = self.limit.filter(|_| self.id.is_none());
        // Each transfer has an entry in both of its accounts.
        let scope = self.bank.map_or(EntryScope::Debits, |_| EntryScope::All);
        let mut entries = EntryMerger::open(&self.source, ranges, scope, expected_count).await?;
        while let Some((bank, entry)) = entries.read_entry().await?
            && !period.is_after(entry.height, entry.time)
        {
            if self.id.is_none_or(|id| id == entry.id)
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
