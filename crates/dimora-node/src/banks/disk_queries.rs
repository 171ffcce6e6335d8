//! Reads the disk for one query, in the turns that the service's query queue grants.

use std::sync::Arc;

use dimora_storage::{HistoryPage, Reader, StorageError};
use dimora_types::{
    AccountEntry, BankId, Currency, EntryCounts, Height, HistoryRange, Refusal, Timestamp,
};

use super::service_driver::QueryTicket;

/// The entries of one slice. Each can cost the decoding of a whole request.
const SLICE_ENTRY_COUNT: u32 = 128;

/// The oldest blocks that are searched for a certificate, which holds the block's time.
const MAX_CERTIFICATE_SEARCH_COUNT: usize = 256;

pub type DiskResult<T> = Result<Result<T, Refusal>, StorageError>;

/// Dropping one of its futures cancels the rest of that query.
pub struct DiskReader {
    reader: Reader,
    ticket: Arc<QueryTicket>,
}

impl DiskReader {
    pub fn new(reader: Reader, ticket: QueryTicket) -> Self {
        let ticket = Arc::new(ticket);
        Self { reader, ticket }
    }

    /// The size of the result is not known in advance, so the read is charged as a whole slice.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> DiskResult<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.read_slice(SLICE_ENTRY_COUNT, read).await
    }

    pub async fn read_slice<T: Send + 'static>(
        &self,
        entry_count: u32,
        read: impl FnOnce(&Reader) -> DiskResult<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let reader = self.reader.clone();
        self.ticket
            .run_read(entry_count.into(), move || read(&reader))
            .await
            .ok_or(Refusal::NotReady)?
            .unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot read the answer to a query");
                Err(Refusal::NotReady)
            })
    }

    pub async fn read_history(&self, range: HistoryRange) -> Result<Vec<AccountEntry>, Refusal> {
        let mut entries = Vec::new();
        for offset in (0..range.entry_count).step_by(SLICE_ENTRY_COUNT as usize) {
            let slice = HistoryRange {
                first_sequence: range.first_sequence.saturating_add(offset.into()),
                entry_count: SLICE_ENTRY_COUNT.min(range.entry_count - offset),
                ..range
            };
            entries.extend(
                self.read_slice(slice.entry_count, move |reader| {
                    read_entries(reader, &slice)
                })
                .await?,
            );
        }
        Ok(entries)
    }

    /// Returns the entries between `known_counts` and `counts` of the accounts that fit one slice
    /// together. The bank requests the others as pages, and then learns the cause of a failed read.
    pub async fn read_new_entries(
        &self,
        bank: BankId,
        known_counts: &EntryCounts,
        counts: &EntryCounts,
    ) -> Vec<AccountEntry> {
        let mut entries = Vec::new();
        for &(currency, count) in &counts.0 {
            let known = known_counts.0.iter().find(|(other, _)| *other == currency);
            let known_count = known.map_or(0, |(_, known_count)| *known_count);
            let new_count = count.saturating_sub(known_count);
            if (1..=u64::from(SLICE_ENTRY_COUNT) - entries.len() as u64).contains(&new_count) {
                let range = HistoryRange {
                    bank,
                    currency,
                    first_sequence: known_count + 1,
                    entry_count: new_count as u32,
                };
                entries.extend(self.read_history(range).await.unwrap_or_default());
            }
        }
        entries
    }
}

fn read_entries(reader: &Reader, range: &HistoryRange) -> DiskResult<Vec<AccountEntry>> {
    Ok(match reader.read_history(range)? {
        HistoryPage::Entries(entries) => Ok(entries),
        HistoryPage::NotReady => Err(Refusal::NotReady),
        HistoryPage::Unavailable => Err(Refusal::Pruned),
    })
}

/// Returns how many of the account's first `entry_count` entries are at or below `height`.
pub fn count_kept_entries(
    reader: &Reader,
    bank: BankId,
    currency: Currency,
    entry_count: u64,
    height: Height,
) -> DiskResult<u64> {
    if reader.get_entry_count(bank, currency) < entry_count {
        return Ok(Err(Refusal::NotReady));
    }
    let count = reader.count_entries_through(bank, currency, entry_count, height)?;
    Ok(count.ok_or(Refusal::Pruned))
}

/// Returns the height and the time of the entry's block or, if that is pruned, of one of the oldest.
pub fn read_entry_time(
    reader: &Reader,
    bank: BankId,
    currency: Currency,
    sequence: u64,
) -> DiskResult<(Height, Timestamp)> {
    let range = HistoryRange {
        bank,
        currency,
        first_sequence: sequence,
        entry_count: 1,
    };
    let result = read_entries(reader, &range)?.map(|entries| (entries[0].height, entries[0].time));
    if result == Err(Refusal::Pruned) && reader.is_entry_pruned(bank, currency, sequence)? {
        for height in
            Height::iter_range(reader.get_first_height()..).take(MAX_CERTIFICATE_SEARCH_COUNT)
        {
            if let Some(certificate) = reader.read_certificate(height)? {
                return Ok(Ok((height, certificate.header.time)));
            }
        }
    }
    Ok(result)
}
