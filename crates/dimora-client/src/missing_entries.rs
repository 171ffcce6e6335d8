//! Reads up to the entries that the nodes have pruned or lost, and finds where those end.
//!
//! Some entries, such as an acceptance, outlast their block. They count as part of a missing range, since
//! a statement from one of them fails again at once. No query lists what is stored, so the search probes
//! at doubling distances. It can pass over stored entries only between two losses with one time bound.

use std::ops::Range;

use dimora_types::{AccountEntry, Answer, Height, MAX_PAGE_ENTRY_COUNT, NodeQuery, Timestamp};

use crate::agreement::PruningQuorum;
use crate::cursor::Cursor;
use crate::error::ClientError;
use crate::history::AccountHistory;

/// Finds the lowest offset below a limit at which a monotonic condition holds, or else that limit.
struct ExponentialSearch {
    candidates: Range<u64>,
}

impl ExponentialSearch {
    /// Returns `None` once `candidates.start` is the result.
    fn select_offset(&self) -> Option<u64> {
        let Range { start, end } = self.candidates;
        (start < end).then(|| start + start.min((end - start) / 2))
    }

    fn record_result(&mut self, offset: u64, is_reached: bool) {
        if is_reached {
            self.candidates.end = offset;
        } else {
            self.candidates.start = offset + 1;
        }
    }
}

impl AccountHistory {
    /// Returns at least the first entry of `range`, which is not empty, or else names the missing ones.
    pub async fn fetch_stored_entries(
        &self,
        range: Range<u64>,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        let mut count = (range.end - range.start).min(MAX_PAGE_ENTRY_COUNT as u64);
        while count > 0 {
            let prefix = range.start..range.start + count;
            match self
                .fetch_first_entries(prefix, PruningQuorum::Conclusive)
                .await?
            {
                Some(entries) => return Ok(entries),
                None => count /= 2,
            }
        }
        Err(self.explain_missing_entry(range.start).await)
    }

    /// Returns [`ClientError::PeriodPruned`] for the range that starts with the missing entry at
    /// `index`, or the error that has ended the search.
    pub async fn explain_missing_entry(&self, index: u64) -> ClientError {
        let find_last_sequence = async {
            let end = self.find_stored_block(index).await?;
            self.find_readable_start(index + 1..end).await
        };
        match find_last_sequence.await {
            Ok(last_sequence) => ClientError::PeriodPruned {
                first_sequence: index + 1,
                last_sequence,
                next_cursor: Cursor::from_sequence(&self.account, last_sequence),
            },
            Err(error) => error,
        }
    }

    /// Returns the first index after the pruning or loss that has taken the entry at `missing_index`.
    async fn find_stored_block(&self, missing_index: u64) -> Result<u64, ClientError> {
        let end_time = (self.client)
            .fetch_time_after_entry(&self.account, missing_index)
            .await;
        let start = missing_index + 1;
        let mut search = ExponentialSearch {
            candidates: 0..self.entry_count - start,
        };
        while let Some(offset) = search.select_offset() {
            search.record_result(offset, self.follows_loss(start + offset, end_time).await?);
        }
        Ok(start + search.candidates.start)
    }

    /// Returns true if the entry at `index` follows a loss whose entries are all before `end_time`.
    async fn follows_loss(
        &self,
        index: u64,
        end_time: Option<Timestamp>,
    ) -> Result<bool, ClientError> {
        Ok(
            match (
                self.fetch_entry(index, PruningQuorum::Conclusive).await?,
                end_time,
            ) {
                (Some(entry), Some(end_time)) if entry.time >= end_time => true,
                (Some(entry), _) => !self.is_block_pruned(entry.height).await,
                (None, Some(end_time)) => {
                    !(self.client.is_entry_before(&self.account, index, end_time)).await?
                }
                (None, None) => false,
            },
        )
    }

    /// Without an answer the block counts as stored, so that the range names too few entries rather
    /// than too many.
    async fn is_block_pruned(&self, height: Height) -> bool {
        let extract_header = |answer| match answer {
            Answer::Reply(reply) => Some(*reply.content()),
            _ => None,
        };
        let header = self.client.fetch_agreed_answer(
            NodeQuery::Reply { height },
            extract_header,
            PruningQuorum::Conclusive,
            self.client.compute_hint_deadline(),
        );
        header.await.is_err_and(|error| error.is_pruned())
    }

    /// Returns the lowest index in `range` from which all of its entries are readable, or its end.
    async fn find_readable_start(&self, range: Range<u64>) -> Result<u64, ClientError> {
        // An offset counts backwards from the last entry.
        let mut search = ExponentialSearch {
            candidates: 0..range.end - range.start,
        };
        while let Some(offset) = search.select_offset() {
            let unread = range.end - offset - 1..range.end - search.candidates.start;
            search.record_result(offset, self.has_missing_entry(unread).await?);
        }
        Ok(range.end - search.candidates.start)
    }

    async fn has_missing_entry(&self, mut range: Range<u64>) -> Result<bool, ClientError> {
        while !range.is_empty() {
            match self
                .fetch_first_entries(range.clone(), PruningQuorum::Conclusive)
                .await?
            {
                Some(entries) => range.start += entries.len() as u64,
                None => return Ok(true),
            }
        }
        Ok(false)
    }
}
