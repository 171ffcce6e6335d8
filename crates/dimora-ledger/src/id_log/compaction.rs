//! Selects the generations that a submission from the future would keep beyond their lifetime.
//!
//! Execution appends their retained records to the log again, a few pages per block, and then
//! drops them. A record that is dated far ahead thus costs only its own bytes.
//!
//! Invariant, from rule version 5 on: a block may compact twice the pages that it writes, and looks up
//! only records that are dated far ahead. So compaction keeps up with any load.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, Timestamp, hash_value};

use super::{ClosedDigests, GENERATION_DURATION_DIVISOR, Generation, IdLog, PageRecords};
use crate::limits::{MAX_COMPACTED_PAGE_COUNT, MAX_COMPACTION_LOOKUP_COUNT, MAX_PENDING_TIMEOUT};
use crate::store::LedgerStore;

/// What each page that a block writes adds to [`MAX_COMPACTED_PAGE_COUNT`].
const PAGE_COUNT_FACTOR: usize = 2;

/// The same for [`MAX_COMPACTION_LOOKUP_COUNT`].
const LOOKUP_COUNT_FACTOR: usize = 4;

/// The compaction of one block.
pub(crate) struct Compaction {
    record_horizon: Timestamp,
    id_window: Duration,
    /// True from rule version 5 on.
    awaits_regular_records: bool,
    remaining_page_count: usize,
    remaining_lookup_count: usize,
}

impl Compaction {
    /// `written_page_count` are the pages that the block has closed. It is `None` before rule version 5.
    pub fn new(
        record_horizon: Timestamp,
        id_window: Duration,
        written_page_count: Option<u64>,
    ) -> Self {
        let page_count = written_page_count.unwrap_or(0) as usize;
        Self {
            record_horizon,
            id_window,
            awaits_regular_records: written_page_count.is_some(),
            remaining_page_count: MAX_COMPACTED_PAGE_COUNT + PAGE_COUNT_FACTOR * page_count,
            remaining_lookup_count: MAX_COMPACTION_LOOKUP_COUNT + LOOKUP_COUNT_FACTOR * page_count,
        }
    }

    /// Returns the number and the retained records of the next page. The caller must append those that
    /// are the newest of their keys, and then call [`IdLog::finish_compacted_page`].
    pub fn read_next_page<S: LedgerStore + ?Sized>(
        &mut self,
        id_log: &IdLog,
        store: &mut S,
    ) -> Result<Option<(u64, PageRecords)>, S::Error> {
        if self.remaining_page_count == 0 || self.remaining_lookup_count == 0 {
            return Ok(None);
        }
        let Some(Generation { pages, .. }) = id_log.closed.iter().find(|it| self.is_overdue(it))
        else {
            return Ok(None);
        };
        // After a fall of ledger time, an older generation can become due after a newer one.
        let page_number = if pages.contains(&id_log.next_compacted_page) {
            id_log.next_compacted_page
        } else {
            pages.start
        };
        let mut records = store.read_id_page(page_number)?;
        records.retain(|(_, record)| record.retain_until >= self.record_horizon);
        self.remaining_page_count -= 1;
        self.remaining_lookup_count = self.remaining_lookup_count.saturating_sub(records.len());
        Ok(Some((page_number, records)))
    }

    fn is_overdue(&self, generation: &Generation) -> bool {
        self.record_horizon > generation.compute_due_time(self.id_window)
            && match self.awaits_regular_records {
                true => self.record_horizon > generation.regular_until,
                false => generation.has_far_record(self.id_window),
            }
    }
}

impl Generation {
    /// Returns the last `retain_until` of a transfer that is created as it executes, and not reserved.
    fn compute_due_time(&self, id_window: Duration) -> Timestamp {
        let closed_at = (self.opened_at).saturating_add(id_window / GENERATION_DURATION_DIVISOR);
        closed_at.saturating_add(id_window)
    }

    /// A two-phase transfer extends a generation by a bounded time, which needs no copy.
    fn has_far_record(&self, id_window: Duration) -> bool {
        self.retain_until > self.compute_regular_limit(id_window)
    }

    fn compute_regular_limit(&self, id_window: Duration) -> Timestamp {
        (self.compute_due_time(id_window)).saturating_add(MAX_PENDING_TIMEOUT)
    }
}

impl IdLog {
    /// Returns true if a generation has been compacted, or will be.
    pub(crate) fn needs_compaction(&self, id_window: Duration) -> bool {
        let mut generations = self.closed.iter().chain([&self.current]);
        self.next_compacted_page > 0 || generations.any(|it| it.has_far_record(id_window))
    }

    /// Sets what earlier rule versions have not kept to its upper bound.
    pub(crate) fn estimate_regular_times(&mut self, id_window: Duration) {
        for generation in self.closed.iter_mut().chain([&mut self.current]) {
            generation.regular_until =
                (generation.retain_until).min(generation.compute_regular_limit(id_window));
        }
        self.closed_digests = ClosedDigests::default();
    }

    pub(crate) fn write_regular_times(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let mut generations = self.closed.iter().chain([&self.current]);
        generations.try_for_each(|generation| generation.regular_until.serialize(writer))
    }

    /// The log must have just been decoded.
    pub(crate) fn read_regular_times(&mut self, reader: &mut &[u8]) -> io::Result<()> {
        for generation in self.closed.iter_mut().chain([&mut self.current]) {
            generation.regular_until = Timestamp::deserialize(reader)?;
        }
        Ok(())
    }

    /// Returns the input of the state hash that covers [`Self::write_regular_times`].
    pub(crate) fn describe_regular_times(&mut self) -> (Digest, Timestamp) {
        let closed_digest = *self.closed_digests.regular_times.get_or_insert_with(|| {
            let times: Vec<_> = self.closed.iter().map(|it| it.regular_until).collect();
            hash_value("dimora/regular-times/1", &times)
        });
        (closed_digest, self.current.regular_until)
    }

    /// Drops the generation of `page_number` if that is its last page.
    pub(crate) fn finish_compacted_page(&mut self, page_number: u64) {
        let next_number = page_number.saturating_add(1);
        self.next_compacted_page = next_number;
        let index = (self.closed).partition_point(|it| it.pages.end <= page_number);
        if (self.closed.get(index)).is_some_and(|it| it.pages.end == next_number) {
            self.closed.remove(index);
            self.closed_digests = ClosedDigests::default();
        }
    }
}
