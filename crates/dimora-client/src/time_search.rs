//! Counts an account's entries before a time, by binary search.
//!
//! An entry of a clock error counts at its [corrected time](dimora_types::TimeFalls::correct_time). That
//! time can change with later blocks, so only a pin makes a count final (see `period`).

use std::time::Duration;

use dimora_types::{AccountEntry, Height, Outcome, Query, TimeFalls, Timestamp};

use crate::agreement::PruningQuorum;
use crate::client::{Client, read_wall_clock};
use crate::error::ClientError;
use crate::history::AccountHistory;

/// Up to this lag behind the client's clock, ledger time counts as right.
const MAX_LEDGER_TIME_LAG: Duration = Duration::from_secs(5);

/// What one block knows about the errors of ledger time.
pub(crate) struct Timeline {
    pub height: Height,
    falls: TimeFalls,
    /// How far that block's time was behind the client's clock.
    lag: Duration,
}

/// Where a search continues after a missing entry that is not known to be before its time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchSide {
    /// Pruning takes the oldest entries, so this is tried first.
    Later,
    /// Damage can take entries that follow stored ones.
    Earlier,
}

enum SearchResult {
    EntryCount(u64),
    /// The count depends on the missing entry at this index.
    MissingIndex(u64),
}

impl Timeline {
    pub async fn read(client: &Client) -> Result<Self, ClientError> {
        // It is read first, so that a slow answer does not count as lag.
        let wall_time = read_wall_clock();
        let extract_falls = |outcome: &Outcome| match outcome {
            Outcome::TimeFalls(falls) => Some(falls.clone()),
            _ => None,
        };
        let falls = client.read(Query::TimeFalls, extract_falls).await?;
        Ok(Self {
            height: falls.height(),
            lag: wall_time.duration_since(falls.receipt.time()),
            falls: falls.value,
        })
    }

    pub fn is_before(&self, entry: &AccountEntry, time: Timestamp) -> bool {
        self.falls.correct_time(entry.height, entry.time) < time
    }

    /// The ledger takes the present as right, so slow clocks move the entries of the last `lag` before
    /// their fall to its time. The factor covers the delay of the read that has measured `lag`.
    fn check_lag(&self, time: Timestamp) -> Result<(), ClientError> {
        let lag = self.lag;
        let is_disputed = |&(_, fall_time): &(Height, Timestamp)| {
            fall_time < time && time.duration_since(fall_time) / 2 <= lag
        };
        if lag > MAX_LEDGER_TIME_LAG && self.falls.as_slice().iter().any(is_disputed) {
            return Err(ClientError::SlowLedgerTime { lag });
        }
        Ok(())
    }
}

impl AccountHistory {
    /// It fails with [`ClientError::PeriodPruned`] only if an entry at or after `time` may be missing,
    /// and with [`ClientError::SlowLedgerTime`] if `time` follows a fall that the client's clock contradicts.
    pub async fn count_entries_before(
        &self,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<u64, ClientError> {
        timeline.check_lag(time)?;
        let index = match self
            .search_entries(timeline, time, SearchSide::Later)
            .await?
        {
            SearchResult::EntryCount(count) => return Ok(count),
            SearchResult::MissingIndex(index) => index,
        };
        let index = match self
            .search_entries(timeline, time, SearchSide::Earlier)
            .await
        {
            Ok(SearchResult::EntryCount(count)) => return Ok(count),
            Ok(SearchResult::MissingIndex(earlier_index)) => earlier_index,
            Err(_) => index,
        };
        Err(self.explain_missing_entry(index).await)
    }

    async fn search_entries(
        &self,
        timeline: &Timeline,
        time: Timestamp,
        side: SearchSide,
    ) -> Result<SearchResult, ClientError> {
        let mut candidates = 0..self.entry_count;
        let mut is_last_missing = false;
        let mut is_next_missing = false;
        while !candidates.is_empty() {
            // Most periods end after the last entry.
            let index = if candidates == (0..self.entry_count) {
                candidates.end - 1
            } else {
                candidates.start.midpoint(candidates.end)
            };
            let entry = self.probe_entry(index, time).await?;
            let is_before = match &entry {
                Some(entry) => timeline.is_before(entry, time),
                None => side == SearchSide::Later || self.is_known_before(index, time).await?,
            };
            if is_before {
                candidates.start = index + 1;
                is_last_missing = entry.is_none();
            } else {
                candidates.end = index;
                is_next_missing = entry.is_none();
            }
        }
        let count = candidates.start;
        if is_next_missing {
            return Ok(SearchResult::MissingIndex(count));
        }
        // The search has assumed that each missing entry is earlier, and the last one decides that.
        if is_last_missing
            && (!self.is_known_before(count - 1, time).await?
                || self.is_fall_pruned(timeline, time).await?)
        {
            return Ok(SearchResult::MissingIndex(count - 1));
        }
        Ok(SearchResult::EntryCount(count))
    }

    /// Returns true if the nodes have pruned the block before a fall at or after `time`. They bound a
    /// pruned entry by the time of their oldest block, which can then be too early.
    async fn is_fall_pruned(
        &self,
        timeline: &Timeline,
        time: Timestamp,
    ) -> Result<bool, ClientError> {
        let mut falls = timeline.falls.as_slice().iter();
        let Some((height, _)) = falls.find(|(_, fall_time)| *fall_time >= time) else {
            return Ok(false);
        };
        match self
            .client
            .fetch_certificate(height.saturating_sub(1).max(1))
            .await
        {
            Err(error) if error.is_pruned() => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Fetches the entry at `index`, unless f+1 nodes have pruned it and it is before `time`. A node
    /// that is down may hold such an entry, so a conclusive answer about it may never come.
    async fn probe_entry(
        &self,
        index: u64,
        time: Timestamp,
    ) -> Result<Option<AccountEntry>, ClientError> {
        let entry = self.fetch_entry(index, PruningQuorum::Weak).await?;
        if entry.is_some() || self.is_known_before(index, time).await? {
            return Ok(entry);
        }
        self.fetch_entry(index, PruningQuorum::Conclusive).await
    }

    async fn is_known_before(&self, index: u64, time: Timestamp) -> Result<bool, ClientError> {
        self.client
            .is_entry_before(&self.account, index, time)
            .await
    }
}
