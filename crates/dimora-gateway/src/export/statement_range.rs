//! Reads a selected range of an account's verified history.

use dimora_client::{Client, ClientError, StatementPage, StatementReader};
use dimora_types::{AccountEntry, Balance, Currency, Refusal, Timestamp};

use crate::time::format_time;

/// The entries that meet all of the conditions. The default selects every entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntrySelection {
    /// Entries with a greater sequence number.
    pub after: u64,
    /// Entries at or after this ledger time.
    pub from: Option<Timestamp>,
    /// Entries before this ledger time.
    pub to: Option<Timestamp>,
}

#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    #[error("`from` ({}) is later than `to` ({})", format_time(*from), format_time(*to))]
    ReversedPeriod { from: Timestamp, to: Timestamp },
    #[error("`after` is {after}, and the last entry before `to` is {last_sequence}")]
    AfterBeyondPeriod { after: u64, last_sequence: u64 },
    #[error("cannot read the statement")]
    Client(#[from] ClientError),
}

/// Consecutive entries as of one block. `reader` is at the start of those not yet read.
pub struct StatementRange {
    pub reader: StatementReader,
    pub(super) last_sequence: u64,
}

impl StatementRange {
    pub async fn open(
        client: &Client,
        currency: Currency,
        selection: EntrySelection,
    ) -> Result<Self, StatementError> {
        if let (Some(from), Some(to)) = (selection.from, selection.to)
            && from > to
        {
            return Err(StatementError::ReversedPeriod { from, to });
        }
        let mut reader = client.open_statement(currency).await?;
        let count_before = async |time, default| match time {
            Some(time) => reader.count_entries_before(time).await,
            None => Ok(default),
        };
        let (skipped_count, last_sequence) = futures::try_join!(
            count_before(selection.from, 0),
            count_before(selection.to, reader.account().entry_count)
        )?;
        reader.seek_after(skipped_count.max(selection.after))?;
        if reader.position() > last_sequence {
            return Err(StatementError::AfterBeyondPeriod {
                after: selection.after,
                last_sequence,
            });
        }
        Ok(Self {
            last_sequence,
            reader,
        })
    }

    pub fn is_finished(&self) -> bool {
        self.reader.position() == self.last_sequence
    }

    /// Returns the next entries, at most `max_count`, with the balance before the first.
    pub async fn read_entries(
        &mut self,
        max_count: usize,
    ) -> Result<(Balance, Vec<AccountEntry>), ClientError> {
        if self.is_finished() {
            return Ok((self.read_boundary(self.last_sequence).await?.0, Vec::new()));
        }
        let count = (self.last_sequence - self.reader.position()).min(max_count as u64);
        let page = read_page(&mut self.reader, count as usize).await?;
        Ok((page.opening_balance, page.entries))
    }

    /// Returns the balance after entry `sequence`, and the last ledger time at which it held.
    pub(super) async fn read_boundary(
        &self,
        sequence: u64,
    ) -> Result<(Balance, Timestamp), ClientError> {
        let mut reader = self.reader.clone();
        reader.seek_after(sequence)?;
        let page = read_page(&mut reader, 1).await?;
        Ok((
            page.opening_balance,
            page.entries
                .first()
                .map_or(reader.time(), |entry| entry.time),
        ))
    }
}

/// If the page is pruned, the error names where the stored entries start.
async fn read_page(
    reader: &mut StatementReader,
    max_entry_count: usize,
) -> Result<StatementPage, ClientError> {
    let result = reader.read_page(max_entry_count).await;
    if matches!(result, Err(ClientError::Refused(Refusal::Pruned))) {
        reader.count_entries_before(Timestamp(0)).await?;
    }
    result
}
