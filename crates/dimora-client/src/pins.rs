//! Turns a statement's time bounds into entry counts that never change.
//!
//! The first use of a past time searches for its count, and pins that in the ledger. Every later use gets
//! the pinned count. So periods that share their bounds hold each entry once, whatever the clocks do.

use std::time::Duration;

use dimora_types::{Bound, Currency, Operation, Outcome, PinRequest, Pins, Timestamp};

use crate::agreement::PruningQuorum;
use crate::client::{Client, read_wall_clock};
use crate::error::ClientError;
use crate::statement::StatementReader;
use crate::time_search::Timeline;

/// The error that a bank's clock may have.
const MAX_CLOCK_ERROR: Duration = Duration::from_mins(5);

/// The entry count of one time bound.
#[derive(Clone, Copy)]
pub(crate) struct BoundCount {
    pub entry_count: u64,
    /// False only for a time after the reader's, before which more entries can follow.
    pub is_pinned: bool,
}

/// A statement's time bounds, and what the ledger has answered about them.
pub(crate) struct TimeBounds {
    from: Option<Timestamp>,
    to: Option<Timestamp>,
    pins: Pins,
    timeline: Timeline,
}

impl Client {
    /// A bound without an entry count only reads its pin.
    pub(crate) async fn pin_bounds(&self, request: PinRequest) -> Result<Pins, ClientError> {
        let request = self.sign(&Operation::Pin(request))?;
        let pins = self.submit_and_extract(request, |outcome| match outcome {
            Outcome::Pins(pins) => Some(*pins),
            _ => None,
        });
        Ok(pins.await?.value)
    }
}

impl TimeBounds {
    pub async fn read(
        client: &Client,
        currency: Currency,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
    ) -> Result<Self, ClientError> {
        let build_bound = |time| Bound {
            time,
            entry_count: None,
        };
        let request = PinRequest {
            currency,
            start: from.map(build_bound),
            end: to.map(build_bound),
        };
        // Only a new bound needs the timeline, but a later read of it would add a round of ordering.
        let (pins, timeline) =
            futures::try_join!(client.pin_bounds(request), Timeline::read(client))?;
        Ok(Self {
            from,
            to,
            pins,
            timeline,
        })
    }

    /// Returns `to`, unless it has a pin.
    pub fn get_unpinned_end(&self) -> Option<Timestamp> {
        self.to.filter(|_| self.pins.end.is_none())
    }

    /// Returns the counts of `from` and `to`, and pins those that are new and not after the reader's
    /// time. A count that another reader has pinned can exceed this reader's entry count.
    ///
    /// `from` gets no count if its search needs a missing entry, and the statement starts later anyway,
    /// after the entry `after`.
    pub async fn resolve(
        mut self,
        reader: &StatementReader,
        after: u64,
    ) -> Result<[Option<BoundCount>; 2], ClientError> {
        let history = &reader.history;
        let new_from = self.from.filter(|_| self.pins.start.is_none());
        let new_to = self.get_unpinned_end();
        for time in new_from.into_iter().chain(new_to) {
            check_ledger_lead(time, reader.time())?;
        }
        if new_from.or(new_to).is_some() && self.timeline.height < reader.height() {
            self.timeline = Timeline::read(&history.client).await?;
        }
        let search = async |time: Option<Timestamp>| match time {
            Some(time) => history
                .count_entries_before(&self.timeline, time)
                .await
                .map(Some),
            None => Ok(None),
        };
        let (start, end) = futures::join!(search(new_from), search(new_to));
        let start = match (start, new_from) {
            (Err(error), Some(from))
                if error.is_pruned() && self.is_start_before(reader, from, after).await? =>
            {
                None
            }
            (start, _) => start?,
        };
        let end = end?;

        // The request names a bound that is pinned too, so that the ledger clamps the new one to it.
        let build_bound = |time, entry_count: Option<u64>| Bound {
            time,
            entry_count: entry_count.filter(|_| time <= reader.time()),
        };
        let request = PinRequest {
            currency: history.account.currency,
            start: self.from.map(|time| build_bound(time, start)),
            end: self.to.map(|time| build_bound(time, end)),
        };
        let is_new = |bound: Option<Bound>| bound.is_some_and(|it| it.entry_count.is_some());
        if is_new(request.start) || is_new(request.end) {
            self.pins = history.client.pin_bounds(request).await?;
        }
        let select_count = |bound, pin: Option<u64>, search_count| {
            // The ledger refuses the pin if its time has fallen below the bound since the read.
            if is_new(bound) && pin.is_none() {
                return Err(ClientError::UnsteadyLedgerTime);
            }
            Ok(pin.or(search_count).map(|entry_count| BoundCount {
                entry_count,
                is_pinned: pin.is_some(),
            }))
        };
        Ok([
            select_count(request.start, self.pins.start, start)?,
            select_count(request.end, self.pins.end, end)?,
        ])
    }

    /// Returns true if no entry that follows the entry `after` is before `from`.
    async fn is_start_before(
        &self,
        reader: &StatementReader,
        from: Timestamp,
        after: u64,
    ) -> Result<bool, ClientError> {
        if after == 0 || after >= reader.account().entry_count {
            return Ok(after > 0);
        }
        let next = reader.history.fetch_entry(after, PruningQuorum::Conclusive);
        Ok(next
            .await?
            .is_some_and(|entry| !self.timeline.is_before(&entry, from)))
    }
}

/// Refuses a new bound that has passed only by the nodes' clocks. If those are fast, its pin would end
/// that period too early, and every period up to it would end before it starts.
fn check_ledger_lead(bound: Timestamp, ledger_time: Timestamp) -> Result<(), ClientError> {
    let wall_time = read_wall_clock();
    if bound <= ledger_time && bound.duration_since(wall_time) > MAX_CLOCK_ERROR {
        let lead = ledger_time.duration_since(wall_time);
        return Err(ClientError::FastLedgerTime { lead });
    }
    Ok(())
}

impl StatementReader {
    /// Returns the number of entries before `time`.
    ///
    /// If `time` is not after [`Self::time`], the ledger pins the first result, and every later call
    /// returns it. Under wrong clocks, a pinned count can exceed the entry count of an earlier reader.
    ///
    /// A time without a pin fails with [`ClientError::PeriodPruned`] if an entry at or after it may be
    /// missing. It fails with [`ClientError::SlowLedgerTime`] or [`ClientError::FastLedgerTime`] if the
    /// client's clock contradicts the ledger about it.
    pub async fn count_entries_before(&self, time: Timestamp) -> Result<u64, ClientError> {
        let currency = self.account().currency;
        let bounds = TimeBounds::read(&self.history.client, currency, None, Some(time)).await?;
        let [_, end] = bounds.resolve(self, 0).await?;
        Ok(end.expect("`to` always gets a count").entry_count)
    }
}
