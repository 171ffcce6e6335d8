//! The receipts of the last blocks, which answer a resend of a request that has been executed.
//!
//! Ordering it again would mark a first attempt as a duplicate whenever its entry node stops. The
//! key is the request's digest, which each call's nonce makes new.
//!
//! Only the outcomes of a member that resends are indexed by digest. To find those without a scan,
//! each outcome links to the previous one of its member. A **position** counts the outcomes that were
//! recorded before.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_types::{Digest, Outcome, SignedRequest, Submitter};
use foldhash::HashMap;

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

struct RecentBlock {
    block: Arc<CertifiedBlock>,
    /// The memory of `block`, in outcomes of one transfer.
    outcome_count: usize,
    certified_at: Instant,
    first_position: u64,
    /// For each outcome, how far back the previous unindexed one of its member is, if there is one.
    links: Vec<Option<NonZeroU32>>,
    /// The outcomes that have been added to the index.
    indexed_outcomes: Vec<u32>,
}

pub struct RecentReceipts {
    /// In the order of certification.
    blocks: VecDeque<RecentBlock>,
    shard: ShardId,
    next_position: u64,
    /// The position of each member's last outcome, unless that is in `positions`. It may be that of
    /// a dropped block.
    last_unindexed: HashMap<Submitter, u64>,
    /// The position of each indexed request's first outcome.
    positions: HashMap<Digest, u64>,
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
            last_unindexed: HashMap::default(),
            positions: HashMap::default(),
            outcome_count: 0,
            limit,
        }
    }

    pub fn record_block(&mut self, block: Arc<CertifiedBlock>, now: Instant) {
        let first_position = self.next_position;
        let mut links = Vec::with_capacity(block.executed.outcomes.len());
        let mut outcome_count = 0;
        for outcome in &block.executed.outcomes {
            links.push(self.link_outcome(outcome.submitter));
            outcome_count += measure_outcome(&outcome.outcome);
        }
        self.outcome_count += outcome_count;
        self.blocks.push_back(RecentBlock {
            block,
            outcome_count,
            certified_at: now,
            first_position,
            links,
            indexed_outcomes: Vec::new(),
        });
        self.drop_old_blocks(now);
    }

    pub fn find_receipt(&mut self, request: &SignedRequest) -> Option<Receipts> {
        self.index_member(request.submitter());
        let position = *self.positions.get(&request.digest())?;
        let (recent, index) = find_outcome(&mut self.blocks, position)?;
        Some(Receipts {
            block: recent.block.clone(),
            outcome_indexes: vec![index],
        })
    }

    /// Gives an outcome of `submitter` the next position, and returns its link.
    fn link_outcome(&mut self, submitter: Submitter) -> Option<NonZeroU32> {
        let position = self.next_position;
        self.next_position += 1;
        if !self.shard.owns_member(submitter) {
            return None;
        }
        let previous_position = self.last_unindexed.insert(submitter, position)?;
        NonZeroU32::new(u32::try_from(position - previous_position).ok()?)
    }

    fn index_member(&mut self, submitter: Submitter) {
        let mut next = self.last_unindexed.remove(&submitter);
        while let Some(position) = next
            && let Some((recent, index)) = find_outcome(&mut self.blocks, position)
        {
            let digest = recent.block.executed.outcomes[index].request_digest;
            let first_position = self.positions.entry(digest).or_insert(position);
            *first_position = position.min(*first_position);
            recent.indexed_outcomes.push(index as u32);
            next = recent.links[index].map(|distance| position - u64::from(distance.get()));
        }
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
            self.drop_oldest_block();
        }
        self.limit.set_usage(self.outcome_count);
        // A hostile lane can name any number of submitters. This removes at least half of the entries.
        if self.last_unindexed.len() > 2 * self.outcome_count {
            let first_position =
                (self.blocks.front()).map_or(self.next_position, |it| it.first_position);
            self.last_unindexed
                .retain(|_, position| *position >= first_position);
            self.last_unindexed.shrink_to_fit();
        }
    }

    fn drop_oldest_block(&mut self) {
        let Some(oldest) = self.blocks.pop_front() else {
            return;
        };
        self.outcome_count -= oldest.outcome_count;
        for index in oldest.indexed_outcomes {
            let outcome = &oldest.block.executed.outcomes[index as usize];
            self.positions.remove(&outcome.request_digest);
        }
    }

    /// Returns the numbers of indexed requests and of members with unindexed outcomes.
    #[cfg(test)]
    pub fn count_entries(&self) -> (usize, usize) {
        (self.positions.len(), self.last_unindexed.len())
    }
}

/// Returns the block of the outcome at `position` and its index there, unless that block is dropped.
fn find_outcome(
    blocks: &mut VecDeque<RecentBlock>,
    position: u64,
) -> Option<(&mut RecentBlock, usize)> {
    let block_count = blocks.partition_point(|it| it.first_position <= position);
    let recent = blocks.get_mut(block_count.checked_sub(1)?)?;
    let index = (position - recent.first_position) as usize;
    Some((recent, index))
}

/// Returns the memory of `outcome`, in outcomes of one transfer.
fn measure_outcome(outcome: &Outcome) -> usize {
    let count = match outcome {
        Outcome::Transfers(results) => results.len().div_ceil(OUTCOME_RESULT_COUNT),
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
        assert_eq!(measure_outcome(&outcome), 64);
    }
}
