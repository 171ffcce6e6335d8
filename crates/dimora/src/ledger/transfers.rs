//! `dimora ledger transfers`: one row for each settlement, reservation and release.
//!
//! The rows come from the accounts' entries, or for all banks from the nodes' outcome stream. A rejection
//! has no entry, so only a search by id finds it, in the id window.

use anyhow::Result;
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use dimora_gateway::import::derive_text_id;
use dimora_storage::CopyScope;
use dimora_types::{AccountEntry, BankId, TransferId};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::entries::{AccountRange, EntryMerger};
use super::format::{FormatOptions, ListPrinter};
use super::period::{Period, PeriodOptions};
use super::source::{CONCURRENT_QUERY_COUNT, EntryScope, LedgerSource, SourceOptions};
use super::transfer_row::TransferRow;
use crate::output::{Output, print_diagnostic};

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

pub(super) struct Search {
    pub source: LedgerSource,
    pub bank: Option<BankId>,
    pub id: Option<TransferId>,
    pub period: Period,
    limit: Option<u64>,
}

impl TransfersOptions {
    pub async fn print_transfers(self, output: Output) -> Result<()> {
        let format = self.format.select_format(output)?;
        let id = self.id.as_deref().map(|text| derive_text_id(text.trim()));
        self.period.check_order()?;
        // A search by id reads the payer's account too.
        let scope = match (&self.bank, id) {
            (Some(alias), None) => CopyScope::BankHistory(alias),
            _ => CopyScope::History,
        };
        let source = self.source.open_source(self.period.day, scope).await?;
        let mut printer =
            ListPrinter::new::<TransferRow>(format, source.extract.certificate().header.height);
        let mut search = Search {
            bank: self
                .bank
                .map(|alias| source.find_bank(&alias))
                .transpose()?,
            period: self.period.compute_period(&source).await?,
            limit: self.limit,
            id,
            source,
        };
        if let Some(id) = id {
            for row in search.find_rows_by_id(id).await? {
                if !search.print_row(&row, &mut printer)? {
                    break;
                }
            }
        } else {
            let print_row = |row| search.print_row(&row, &mut printer);
            search.read_rows(search.limit, print_row).await?;
        }
        printer.finish_list::<TransferRow>()
    }
}

impl Search {
    /// Returns the entries of `bank` or of all banks: those of the business day, or else all.
    pub(super) fn list_ranges(&self, bank: Option<BankId>) -> Vec<AccountRange> {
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

    /// Passes the selected rows to `accept_row`, until that returns false.
    pub(super) async fn read_rows(
        &self,
        expected_count: Option<u64>,
        mut accept_row: impl FnMut(TransferRow) -> Result<bool>,
    ) -> Result<()> {
        if let Some(client) = self.source.get_client().filter(|_| self.bank.is_none())
            && let Some(heights) = self.find_streamed_heights(client).await?
        {
            return self.read_streamed_rows(client, heights, accept_row).await;
        }
        let (extract, period) = (&self.source.extract, &self.period);
        let mut ranges = self.list_ranges(self.bank);
        if period.has_start() && !period.is_extract_day {
            let is_before = |entry: &AccountEntry| period.is_before(entry.height, entry.time);
            ranges = stream::iter(ranges)
                .map(|range| range.skip_entries(&self.source, is_before))
                .buffered(CONCURRENT_QUERY_COUNT)
                .try_collect()
                .await?;
        }
        // Each transfer has an entry in both of its accounts.
        let scope = self.bank.map_or(EntryScope::Debits, |_| EntryScope::All);
        let mut entries = EntryMerger::open(&self.source, ranges, scope, expected_count).await?;
        while let Some((bank, entry)) = entries.read_entry().await?
            && !period.is_after(entry.height, entry.time)
        {
            if self.id.is_none_or(|id| id == entry.id)
                && let Some(row) = TransferRow::from_entry(bank, &entry, extract.directory())
                && !accept_row(row)?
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
