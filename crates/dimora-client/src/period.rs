//! Selects a range of an account's entries by time or sequence number.

use std::time::Duration;

use dimora_types::{Bound, Currency, PinRequest, Timestamp};
use tokio::time::{Instant, sleep};

use crate::client::{Client, read_wall_clock};
use crate::cursor::Cursor;
use crate::error::ClientError;
use crate::pins::{BoundCount, TimeBounds};
use crate::selection_error::SelectionError;
use crate::statement::{StatementPage, StatementReader};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The entries that meet all of the conditions. The default selects every entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntrySelection {
    /// Entries after this cursor, which must count the same history of the account.
    pub cursor: Cursor,
    /// Entries with a greater sequence number. After a resumption it can be ambiguous, unlike `cursor`.
    pub after: u64,
    /// Entries up to this sequence number, which must exist. It excludes `to`.
    pub through: Option<u64>,
    /// Entries at or after this ledger time.
    pub from: Option<Timestamp>,
    /// Entries before this ledger time.
    pub to: Option<Timestamp>,
}

/// Reads the selected entries of one account, oldest first.
///
/// ```no_run
/// # use dimora_client::{Client, ClientError, EntrySelection};
/// # use dimora_types::{Currency, Timestamp};
/// # async fn run(client: Client, previous_end: Timestamp) -> Result<(), ClientError> {
/// let selection = EntrySelection { from: Some(previous_end), ..EntrySelection::default() };
/// let mut period = client.open_pinned_period(Currency::EUR, &selection).await?;
/// while !period.is_finished() {
///     println!("{:?}", period.read_page(1000).await?.entries);
/// }
/// println!("the next period starts at {:?}", period.end_time());
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct PeriodReader {
    statement: StatementReader,
    last_sequence: u64,
    end_time: Option<Timestamp>,
}

impl Client {
    /// Starts a statement of `selection`. If ledger time will reach `selection.to` within the timeout,
    /// it waits for that.
    ///
    /// The first use of a past time as `from` or `to` pins it to a sequence number for good. So periods
    /// that share their bounds hold each entry exactly once, and a period that has ended never changes.
    /// If the ledger refuses a new pin, the call fails.
    pub async fn open_period(
        &self,
        currency: Currency,
        selection: &EntrySelection,
    ) -> Result<PeriodReader, ClientError> {
        check_selection(selection)?;
        let after = (selection.after).max(selection.cursor.get_sequence(currency));
        let (mut statement, [start, end]) = self.resolve_bounds(currency, selection, after).await?;
        if let (Some(start), Some(end)) = (start, end)
            && start.is_pinned
            && end.is_pinned
            && start.entry_count > end.entry_count
        {
            return Err(ClientError::from(SelectionError::ReversedPins {
                from_sequence: start.entry_count,
                to_sequence: end.entry_count,
            }));
        }
        let get_count = |bound: Option<BoundCount>| bound.map(|it| it.entry_count);
        // Another reader, at a later block, may have pinned a bound.
        if get_count(start).max(get_count(end)) > Some(statement.account().entry_count) {
            statement = self.open_statement(currency).await?;
        }
        let entry_count = statement.account().entry_count;
        let pinned_end = get_count(end.filter(|it| it.is_pinned));
        let start_count = get_count(start)
            .unwrap_or(0)
            .min(pinned_end.unwrap_or(entry_count));
        let last_sequence = match (selection.through, end) {
            (Some(through), _) if through > entry_count => {
                return Err(SelectionError::ThroughBeyondEnd {
                    through,
                    entry_count,
                }
                .into());
            }
            (Some(through), _) => through,
            (None, Some(end)) => end.entry_count.max(start_count),
            (None, None) => entry_count,
        };
        statement.seek_to_cursor(&selection.cursor).await?;
        let position = start_count.max(after);
        if position > statement.position().max(start_count) {
            statement.seek_after(position)?;
            statement.verify_position_era().await?;
        } else if position > statement.position() {
            statement.seek_after_current_entry(position)?;
        }
        if position > last_sequence {
            return Err(SelectionError::StartBeyondEnd {
                position,
                last_sequence,
            }
            .into());
        }
        Ok(PeriodReader {
            statement,
            last_sequence,
            end_time: selection.to.filter(|_| pinned_end.is_some()),
        })
    }

    /// Like [`Self::open_period`], but a period without an end, or with one in the future, ends just after
    /// its read. That time is pinned, so the next period can start at [`PeriodReader::end_time`]. Only a
    /// selection with `through` gets no such time.
    ///
    /// A `to` that has passed by the client's clock is never shortened, since the caller will start the next
    /// period there. If ledger time is too far behind, the call fails with [`ClientError::PeriodEndNotReached`].
    pub async fn open_pinned_period(
        &self,
        currency: Currency,
        selection: &EntrySelection,
    ) -> Result<PeriodReader, ClientError> {
        let mut deadline = None;
        loop {
            let mut period = self.open_period(currency, selection).await?;
            if period.end_time.is_some() || selection.through.is_some() {
                return Ok(period);
            }
            if let Some(to) = selection.to.filter(|to| *to <= read_wall_clock()) {
                let remaining = to.duration_since(period.statement.time());
                return Err(ClientError::PeriodEndNotReached { remaining });
            }
            let end = Bound {
                time: period
                    .statement
                    .time()
                    .saturating_add(Duration::from_millis(1)),
                entry_count: Some(period.last_sequence),
            };
            let request = PinRequest {
                currency,
                start: None,
                end: Some(end),
            };
            if self.pin_bounds(request).await?.end == end.entry_count {
                period.end_time = Some(end.time);
                return Ok(period);
            }
            // Another reader has pinned that millisecond to another entry, or ledger time has fallen.
            if Instant::now() >= *deadline.get_or_insert(Instant::now() + self.timeout()) {
                return Err(ClientError::UnsteadyLedgerTime);
            }
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    /// Returns a statement, and the counts of the selection's `from` and `to`.
    async fn resolve_bounds(
        &self,
        currency: Currency,
        selection: &EntrySelection,
        after: u64,
    ) -> Result<(StatementReader, [Option<BoundCount>; 2]), ClientError> {
        if selection.from.is_none() && selection.to.is_none() {
            return Ok((self.open_statement(currency).await?, [None; 2]));
        }
        let deadline = Instant::now() + self.timeout();
        let (mut statement, bounds) = futures::try_join!(
            self.open_statement(currency),
            TimeBounds::read(self, currency, selection.from, selection.to)
        )?;
        while let Some(end) = bounds.get_unpinned_end() {
            let delay = end.duration_since(statement.time());
            if delay.is_zero() || delay > deadline.saturating_duration_since(Instant::now()) {
                break;
            }
            sleep(delay.max(MIN_POLL_INTERVAL)).await;
            statement = self.open_statement(currency).await?;
        }
        let counts = bounds.resolve(&statement, after).await?;
        Ok((statement, counts))
    }
}

fn check_selection(selection: &EntrySelection) -> Result<(), SelectionError> {
    match (selection.from, selection.to) {
        (Some(from), Some(to)) if from > to => Err(SelectionError::ReversedPeriod { from, to }),
        (_, Some(_)) if selection.through.is_some() => Err(SelectionError::ThroughWithTo),
        _ => Ok(()),
    }
}

impl PeriodReader {
    /// The whole account, at the start of the entries that are not yet read.
    pub fn statement(&self) -> &StatementReader {
        &self.statement
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// The time that is pinned to [`Self::last_sequence`]. A period with a `to` is still open if this is `None`.
    pub fn end_time(&self) -> Option<Timestamp> {
        self.end_time
    }

    pub fn is_finished(&self) -> bool {
        self.statement.position() == self.last_sequence
    }

    /// Like [`StatementReader::get_cursor`].
    pub async fn get_cursor(&mut self) -> Result<Cursor, ClientError> {
        self.statement.get_cursor().await
    }

    /// Like [`StatementReader::read_page`], up to the end of the period.
    pub async fn read_page(
        &mut self,
        max_entry_count: usize,
    ) -> Result<StatementPage, ClientError> {
        let remaining_count = self.last_sequence - self.statement.position();
        if remaining_count > 0 {
            let count = remaining_count.min(max_entry_count as u64);
            return self.statement.read_page(count as usize).await;
        }
        let balance = self.statement.clone().read_page(1).await?.opening_balance;
        Ok(StatementPage {
            opening_balance: balance,
            closing_balance: balance,
            entries: Vec::new(),
        })
    }
}
