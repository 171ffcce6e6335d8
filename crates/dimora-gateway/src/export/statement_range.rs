//! Reads a selected range of an account's verified history.

use std::time::Duration;

use dimora_client::{Client, ClientError, StatementPage, StatementReader};
use dimora_types::{AccountEntry, Balance, Currency, Refusal, Timestamp};
use tokio::time::Instant;

use crate::time::format_time;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    #[error(
        "`to` ({}) is after ledger time ({}), and CSV cannot say that more entries may follow; \
         export the period when it has ended, or omit `to`",
        format_time(*to),
        format_time(*ledger_time)
    )]
    OpenPeriod {
        to: Timestamp,
        ledger_time: Timestamp,
    },
    #[error("cannot read the statement")]
    Client(#[from] ClientError),
}

/// Consecutive entries as of one block. `reader` is at the start of those not yet read.
pub struct StatementRange {
    pub reader: StatementReader,
    pub(super) last_sequence: u64,
}

impl StatementRange {
    /// If ledger time will reach `selection.to` within the client's timeout, it waits for that.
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
        let mut reader = open_reader_at(client, currency, selection.to).await?;
        let find_start = async {
            match selection.from {
                Some(from) => reader.find_start(selection.after, from).await,
                None => Ok(selection.after),
            }
        };
        let find_end = async {
            match selection.to {
                Some(to) => reader.count_entries_before(to).await,
                None => Ok(reader.account().entry_count),
            }
        };
        let (skipped_count, last_sequence) = futures::try_join!(find_start, find_end)?;
        reader.seek_after(skipped_count)?;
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

    /// Ends a range whose period is open just after its read, and returns that time. No entry
    /// outside the range is earlier, so the next period can start there.
    pub(super) async fn close_period(&mut self, client: &Client) -> Result<Timestamp, ClientError> {
        let read_end = self.reader.time().saturating_add(Duration::from_millis(1));
        let mut reader =
            open_reader_at(client, self.reader.account().currency, Some(read_end)).await?;
        let end = read_end.min(reader.time());
        if end < read_end
            || reader.account().entry_count > self.last_sequence
            || self.reader.is_time_disputed().await?
        {
            self.last_sequence = reader.count_entries_before(end).await?;
        }
        reader.seek_after(self.reader.position())?;
        self.last_sequence = self.last_sequence.max(reader.position());
        self.reader = reader;
        Ok(end)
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

/// Returns a reader whose ledger time has reached `end`, unless that takes longer than a timeout.
async fn open_reader_at(
    client: &Client,
    currency: Currency,
    end: Option<Timestamp>,
) -> Result<StatementReader, ClientError> {
    let deadline = Instant::now() + client.timeout();
    loop {
        let reader = client.open_statement(currency).await?;
        let delay = end.map_or(Duration::ZERO, |end| end.duration_since(reader.time()));
        if delay.is_zero() || delay > deadline.saturating_duration_since(Instant::now()) {
            return Ok(reader);
        }
        tokio::time::sleep(delay.max(MIN_POLL_INTERVAL)).await;
    }
}

/// If the page is pruned, the error names where the stored entries start.
async fn read_page(
    reader: &mut StatementReader,
    max_entry_count: usize,
) -> Result<StatementPage, ClientError> {
    match reader.read_page(max_entry_count).await {
        Err(ClientError::Refused(Refusal::Pruned)) => Err(reader.explain_pruning().await),
        result => result,
    }
}
