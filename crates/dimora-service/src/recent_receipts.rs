//! The receipts of the last blocks, which answer a resend of a request that has been executed.
//!
//! Ordering it again would mark a first attempt as a duplicate whenever its entry node stops. The
//! key is the request's digest, which each call's nonce makes new. The index is filled only when a
//! resend arrives.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::ExecutedBlock;
use dimora_types::{Digest, Height, Outcome};

use crate::limit::Limit;
use crate::receipts::{CertifiedBlock, Receipts};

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
}

pub struct RecentReceipts {
    /// In the order of certification.
    blocks: VecDeque<RecentBlock>,
    /// The number of leading `blocks` that are in `positions`.
    indexed_count: usize,
    /// The height and the index of each request's first outcome.
    positions: HashMap<Digest, (Height, usize)>,
    /// The sum over `blocks`. All shards hold the same blocks, and set the usage of `limit` to it.
    outcome_count: usize,
    limit: Limit,
}

impl RecentReceipts {
    pub fn new(limit: Limit) -> Self {
        Self {
            blocks: VecDeque::new(),
            indexed_count: 0,
            positions: HashMap::new(),
            outcome_count: 0,
            limit,
        }
    }

    pub fn record_block(&mut self, block: Arc<CertifiedBlock>, now: Instant) {
        let outcome_count = measure_outcomes(&block.executed);
        self.outcome_count += outcome_count;
        self.blocks.push_back(RecentBlock {
            block,
            outcome_count,
            certified_at: now,
        });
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
    }

    fn drop_oldest_block(&mut self) {
        let Some(oldest) = self.blocks.pop_front() else {
            return;
        };
        self.outcome_count -= oldest.outcome_count;
        if self.indexed_count > 0 {
            self.indexed_count -= 1;
            for outcome in &oldest.block.executed.outcomes {
                self.positions.remove(&outcome.request_digest);
            }
        }
    }

    pub fn find_receipt(&mut self, request_digest: &Digest) -> Option<Receipts> {
        for RecentBlock { block, .. } in self.blocks.range(self.indexed_count..) {
            for (index, outcome) in block.executed.outcomes.iter().enumerate() {
                let position = (block.executed.header.height, index);
                self.positions
                    .entry(outcome.request_digest)
                    .or_insert(position);
            }
        }
        self.indexed_count = self.blocks.len();
        let &(height, index) = self.positions.get(request_digest)?;
        let recent = self
            .blocks
            .iter()
            .rfind(|it| it.block.executed.header.height == height)?;
        Some(Receipts {
            block: recent.block.clone(),
            outcome_indexes: vec![index],
        })
    }
}

/// Returns the memory of `block`, in outcomes of one transfer.
fn measure_outcomes(block: &ExecutedBlock) -> usize {
    let outcomes = block.outcomes.iter();
    outcomes.map(|it| measure_outcome(&it.outcome)).sum()
}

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
    use dimora_types::{Timestamp, decode, encode};

    use super::*;

    #[test]
    fn long_list_of_time_falls_counts_as_several_outcomes() {
        let falls: Vec<(Height, _)> = (1..=1024).map(|height| (height, Timestamp(0))).collect();
        let outcome = Outcome::TimeFalls(decode(&encode(&falls)).unwrap());
        assert_eq!(measure_outcome(&outcome), 64);
    }
}
