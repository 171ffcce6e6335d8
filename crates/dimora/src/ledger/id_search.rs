//! `dimora ledger transfers --id`: the id window's records, and the older transfers in the history.
//!
//! Payers choose their ids independently, and a dated id can pay again after the window. So a record
//! does not show that the history holds no other transfer with its id.

use anyhow::{Result, ensure};
use dimora_types::{AccountEntry, Amount, BankId, TransferId, TransferRecord, TransferStatus};

use super::entries::{AccountRange, EntryMerger};
use super::source::EntryScope;
use super::transfer_row::TransferRow;
use super::transfers::Search;
use crate::output::{format_time, get_bank_name, print_diagnostic};

/// A longer history is searched only if the id window has no result and a bank or a period is given.
/// Otherwise every look-up, and a mistyped id, would read the whole ledger.
const MAX_SEARCHED_ENTRY_COUNT: u64 = 1_000_000;

impl Search {
    /// Returns the selected rows with `id`, in the order of their blocks.
    pub(super) async fn find_rows_by_id(&mut self, id: TransferId) -> Result<Vec<TransferRow>> {
        let recorded_rows = self.list_recorded_rows(id).await?;
        let mut rows = match self.list_history_rows(!recorded_rows.is_empty()).await {
            Err(error) if !recorded_rows.is_empty() => {
                print_diagnostic(format_args!(
                    "warning: only the id window is searched, and older transfers may have this id too: {error:#}"
                ));
                Vec::new()
            }
            result => result?,
        };
        for row in recorded_rows {
            replace_entries(&mut rows, row);
        }
        rows.sort_by_key(|row| row.height);
        Ok(rows)
    }

    async fn list_history_rows(&self, has_record: bool) -> Result<Vec<TransferRow>> {
        let ranges = self.list_ranges(self.bank);
        let entry_count: u64 = ranges.iter().map(AccountRange::count_entries).sum();
        let has_filter = self.bank.is_some() || self.period.has_start() || self.period.has_end();
        ensure!(
            entry_count <= MAX_SEARCHED_ENTRY_COUNT || (has_filter && !has_record),
            "the history has {entry_count} entries; to search before the id window, select an \
             earlier period with --day, or with --from and --to"
        );
        let mut rows = Vec::new();
        let collect_row = |row| {
            rows.push(row);
            Ok(true)
        };
        self.read_rows(None, collect_row).await?;
        Ok(rows)
    }

    /// Returns the current status of each payer's transfer with `id` in the id window.
    async fn list_recorded_rows(&mut self, id: TransferId) -> Result<Vec<TransferRow>> {
        let mut rows = Vec::new();
        for (payer, record) in self.source.find_records(id).await? {
            // The ledger settles an amount of zero only as a notice.
            let is_notice =
                (record.details.amount, record.status) == (Amount::ZERO, TransferStatus::Settled);
            if is_notice
                || (self.bank).is_some_and(|bank| bank != payer && bank != record.details.payee)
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
            rows.push(TransferRow {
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
            });
        }
        Ok(rows)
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
}

/// Replaces the rows of the entries of one transfer, a reservation included, by the row of its record.
fn replace_entries(rows: &mut Vec<TransferRow>, recorded: TransferRow) {
    rows.retain(|row| row.payer != recorded.payer || row.height != recorded.height);
    let last_index = rows.iter().rposition(|row| row.payer == recorded.payer);
    let is_reservation = |index: &usize| rows[*index].status == TransferStatus::Pending.as_str();
    if let Some(index) = last_index.filter(is_reservation) {
        rows.remove(index);
    }
    rows.push(recorded);
}
