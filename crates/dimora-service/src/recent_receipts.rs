//! The receipts of the last blocks, which answer a resend of a request that has been executed.
//!
//! Ordering it again would mark a first attempt as a duplicate whenever its entry node stops. The
//! key is the request's digest, which each call's nonce makes new.
//!
//! Nothing is indexed until a resend arrives. The index is a list of tables that each fit the cache and are
//! dropped whole, since one large table would cost two cache misses per outcome. A **position** counts
//! the outcomes that were recorded before.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::PackedOutcome;
use dimora_types::{Digest, Outcome, SignedRequest};
use foldhash::{HashMap, HashMapExt};

use crate::limit::Limit;
use crate::receipts::{CertifiedBlock, Receipts};
use crate::shard_id::ShardId;

/// A client first resends within 500 ms, and goes on until its timeout, which is 10 s by default.
const MIN_RETENTION: Duration = Duration::from_secs(2);
const MAX_RETENTION: Duration = Duration::from_secs(30);

/// Blocks outlast [`MIN_RETENTION`] only within this number of outcomes, which is below that of the
/// peak load.
const MAX_EXTENDED_OUTCOME_COUNT: usize = 1 << 16;

/// The results of a bulk request that take about the memory of one outcome.
const OUTCOME_RESULT_COUNT: usize = 16;

/// The requests in one table of the index, which fill 32,768 buckets. A resend probes every table.
const TABLE_REQUEST_COUNT: usize = 28_672;

struct RecentBlock {
    block: Arc<CertifiedBlock>,
    /// The memory of `block`, in outcomes of one transfer.
    outcome_count: usize,
    certified_at: Instant,
    first_position: u64,
}

struct Table {
    /// The position of each request's first outcome, by [`derive_key`]. It may be that of a dropped block.
    positions: HashMap<u64, u64>,
    last_position: u64,
}

pub struct RecentReceipts {
    /// In the order of certification.
    blocks: VecDeque<RecentBlock>,
    shard: ShardId,
    next_position: u64,
    /// The outcomes of the shard's members in the first `indexed_block_count` blocks, oldest first.
    tables: VecDeque<Table>,
    indexed_block_count: usize,
    /// The sum over `blocks`. All shards hold the same blocks, and set the usage of `limit` to it.
    outcome_count: usize,
    limit: Limit,
}

impl RecentReceipts {
    pub fn new(shard: ShardId, limit: Limit) -> Self {
        Self {
            blocks: VecDeque::new(),
            shard,
            next_position: 0,
            tables: VecDeque::new(),
            indexed_block_count: 0,
            outcome_count: 0,
            limit,
        }
    }

    pub fn record_block(&mut self, block: Arc<CertifiedBlock>, now: Instant) {
        let outcomes = &block.executed.outcomes;
        let first_position = self.next_position;
        self.next_position += outcomes.len() as u64;
        let outcome_count = outcomes.iter().map(|it| measure_outcome(&it.outcome)).sum();
        self.outcome_count += outcome_count;
        self.blocks.push_back(RecentBlock {
            block,
            outcome_count,
            certified_at: now,
            first_position,
        });
        self.drop_old_blocks(now);
    }

    pub fn find_receipt(&mut self, request: &SignedRequest) -> Option<Receipts> {
        self.index_new_blocks();
        let digest = request.digest();
        let mut positions = self
            .tables
            .iter()
            .filter_map(|it| it.positions.get(&derive_key(digest)));
        positions.find_map(|position| {
            let block_count = (self.blocks).partition_point(|it| it.first_position <= *position);
            let recent = &self.blocks[block_count.checked_sub(1)?];
            let index = (position - recent.first_position) as usize;
            (recent.block.executed.outcomes[index].request_digest == digest).then(|| Receipts {
                block: recent.block.clone(),
                outcome_indexes: vec![index],
            })
        })
    }

    fn get_first_position(&self) -> u64 {
        (self.blocks.front()).map_or(self.next_position, |it| it.first_position)
    }

    fn index_new_blocks(&mut self) {
        let first_position = self.get_first_position();
        for recent in self.blocks.range(self.indexed_block_count..) {
            let outcomes = (recent.first_position..).zip(&recent.block.executed.outcomes);
            for (position, outcome) in outcomes {
                if !self.shard.owns_member(outcome.submitter) {
                    continue;
                }
                let table = get_open_table(&mut self.tables);
                table.last_position = position;
                let stored_position =
                    (table.positions.entry(derive_key(outcome.request_digest))).or_insert(position);
                if *stored_position < first_position {
                    *stored_position = position;
                }
            }
        }
        self.indexed_block_count = self.blocks.len();
    }

    fn drop_old_blocks(&mut self, now: Instant) {
        while let Some(oldest) = self.blocks.front() {
            let retention = if self.outcome_count > MAX_EXTENDED_OUTCOME_COUNT {
                MIN_RETENTION
            } else {
                MAX_RETENTION
            };
            if self.outcome_count > self.limit.capacity() {
                self.limit.record_hit();
            } else if now - oldest.certified_at < retention {
                break;
            }
            self.outcome_count -= oldest.outcome_count;
            self.indexed_block_count = self.indexed_block_count.saturating_sub(1);
            self.blocks.pop_front();
        }
        self.limit.set_usage(self.outcome_count);
        let first_position = self.get_first_position();
        (self.tables).retain(|table| table.last_position >= first_position);
    }

    #[cfg(test)]
    pub fn count_indexed_requests(&self) -> usize {
        self.tables.iter().map(|it| it.positions.len()).sum()
    }
}

/// A collision only hides the later of two requests, whose resend is then ordered again.
fn derive_key(digest: Digest) -> u64 {
    u64::from_le_bytes(digest.truncate())
}

/// Returns the last of `tables`, after adding one if that is full.
fn get_open_table(tables: &mut VecDeque<Table>) -> &mut Table {
    if (tables.back()).is_none_or(|table| table.positions.len() == TABLE_REQUEST_COUNT) {
        tables.push_back(Table {
            positions: HashMap::with_capacity(TABLE_REQUEST_COUNT),
            last_position: 0,
        });
    }
    tables.back_mut().expect("there is at least one table")
}

/// Returns the memory of `outcome`, in outcomes of one transfer.
fn measure_outcome(outcome: &PackedOutcome) -> usize {
    if let Some(results) = outcome.get_results() {
        return results.len().div_ceil(OUTCOME_RESULT_COUNT).max(1);
    }
    let count = match &*outcome.to_outcome() {
        Outcome::TimeFalls(falls) => falls.as_slice().len().div_ceil(OUTCOME_RESULT_COUNT),
        Outcome::Accounts(accounts) => accounts.len().div_ceil(4),
        _ => 1,
    };
    count.max(1)
}

#[cfg(test)]
mod tests {
    use dimora_types::{Height, Timestamp, decode, encode};

    use super::*;

    #[test]
    fn long_list_of_time_falls_counts_as_several_outcomes() {
        let falls: Vec<(Height, _)> = (1..=1024).map(|height| (height, Timestamp(0))).collect();
        let outcome = Outcome::TimeFalls(decode(&encode(&falls)).unwrap());
        assert_eq!(measure_outcome(&outcome.clone().into()), 64);
    }
}
