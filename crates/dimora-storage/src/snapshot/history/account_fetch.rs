//! Visits the chunks of one account from the newest to the oldest, and fetches those with a missing entry.

use std::time::Duration;

use dimora_types::{ChunkList, ChunkRange, Height, NodeId};

use super::chunk_proof::ChunkProver;
use super::responses::Responses;
use crate::error::Result;
use crate::reader::Reader;
use crate::state::{CHUNK_ENTRY_COUNT, Chunk, ChunkEntry, decode_chunk, get_last_chunk_number};

/// The own chunks that one step reads.
const STEP_CHUNK_COUNT: usize = 256;

pub(super) struct AccountFetch {
    /// The entries that have not been visited.
    range: ChunkRange,
    /// The entries of earlier blocks are not needed.
    first_height: Height,
    /// Set while `range` is requested.
    responses: Option<Responses<ChunkList>>,
}

pub(super) enum AccountStep {
    Continuing,
    Request(ChunkRange),
    Imported {
        chunk_count: usize,
    },
    /// No entry that the account still lacks is in a block after both this one and the first needed one.
    Ended {
        max_absent_height: Height,
        /// Set if f+1 peers may hold needed entries, of which one has not responded.
        has_timed_out: bool,
    },
}

impl AccountFetch {
    pub fn new(range: ChunkRange, first_height: Height) -> Self {
        Self {
            range,
            first_height,
            responses: None,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.responses.is_some()
    }

    pub fn record_chunks(&mut self, peer: NodeId, range: &ChunkRange, list: &ChunkList) {
        if let Some(responses) = self.responses.as_mut().filter(|_| *range == self.range) {
            responses.insert(peer, list.clone());
        }
    }

    pub fn advance(
        &mut self,
        reader: &Reader,
        prover: &mut ChunkProver,
        now: Duration,
    ) -> Result<AccountStep> {
        let Some(responses) = self.responses.take() else {
            return self.find_missing_entry(reader, now);
        };
        let find_matching = |index: usize, _: &ChunkRange| {
            let bytes = responses.find_matching(|list| list.chunks.get(index));
            Ok(bytes.and_then(|bytes| decode_chunk(bytes).ok()))
        };
        let mut chunk_count = self.import_chunks(reader, find_matching)?;
        // A proof reads the log for each entry, so it is the last resort.
        for list in responses.list_values().filter(|_| responses.is_over(now)) {
            if chunk_count == 0 {
                chunk_count =
                    self.import_chunks(reader, |index, range| match list.chunks.get(index) {
                        Some(bytes) => prover.prove_chunk(reader, range, bytes),
                        None => Ok(None),
                    })?;
            }
        }
        if chunk_count > 0 {
            return Ok(AccountStep::Imported { chunk_count });
        }
        let bound = responses
            .find_upper_bound(|list| list.chunks.is_empty().then_some(list.max_omitted_height));
        let max_absent_height = bound.unwrap_or(Height::MAX);
        // A hostile peer that answers first must not end the visit while needed entries may follow.
        if max_absent_height < self.first_height || responses.is_over(now) {
            let has_timed_out = max_absent_height >= self.first_height
                && responses.depends_on_silent_peers(|list| !list.chunks.is_empty());
            return Ok(AccountStep::Ended {
                max_absent_height,
                has_timed_out,
            });
        }
        self.responses = Some(responses);
        Ok(AccountStep::Continuing)
    }

    fn find_missing_entry(&mut self, reader: &Reader, now: Duration) -> Result<AccountStep> {
        let ChunkRange { bank, currency, .. } = self.range;
        for _ in 0..STEP_CHUNK_COUNT {
            if self.range.entry_count == 0 {
                return Ok(AccountStep::Ended {
                    max_absent_height: 0,
                    has_timed_out: false,
                });
            }
            let number = get_last_chunk_number(self.range.entry_count);
            let chunk = reader.state.history.read_chunk(bank, currency, number)?;
            let chunk = chunk.unwrap_or_default();
            let earlier_count = number * CHUNK_ENTRY_COUNT;
            let is_missing = |index: &u64| {
                let entry = chunk.entries.get(*index as usize);
                entry.is_none_or(|entry| *entry == ChunkEntry::Missing)
            };
            if let Some(index) = (0..self.range.entry_count - earlier_count).rfind(is_missing) {
                self.range.entry_count = earlier_count + index + 1;
                self.responses = Some(Responses::new(reader.settings.cluster.committee(), now));
                return Ok(AccountStep::Request(self.range));
            }
            self.range.entry_count = self.count_needed_entries(&chunk);
        }
        Ok(AccountStep::Continuing)
    }

    /// Stores the chunks that `find_chunk` returns for each index and the remaining range, and returns their number.
    fn import_chunks(
        &mut self,
        reader: &Reader,
        mut find_chunk: impl FnMut(usize, &ChunkRange) -> Result<Option<Chunk>>,
    ) -> Result<usize> {
        let mut chunk_count = 0;
        while self.range.entry_count > 0
            && let Some(chunk) = find_chunk(chunk_count, &self.range)?
        {
            let remaining_count = self.count_needed_entries(&chunk);
            let number = get_last_chunk_number(self.range.entry_count);
            let key = (self.range.bank, self.range.currency, number);
            if !(reader.state.history).import_chunk(key, chunk, reader.get_last_height())? {
                break;
            }
            self.range.entry_count = remaining_count;
            chunk_count += 1;
        }
        Ok(chunk_count)
    }

    /// Counts the entries before the range's last `chunk`, or none if that starts before the needed blocks.
    fn count_needed_entries(&self, chunk: &Chunk) -> u64 {
        let first_entry_height = chunk.entries.first().and_then(ChunkEntry::get_height);
        match first_entry_height.is_some_and(|it| it < self.first_height) {
            true => 0,
            false => get_last_chunk_number(self.range.entry_count) * CHUNK_ENTRY_COUNT,
        }
    }
}
