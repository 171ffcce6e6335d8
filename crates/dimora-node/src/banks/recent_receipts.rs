//! The receipts of the last blocks, which answer a resend of a request that has been executed.
//!
//! Ordering it again would mark a first attempt as a duplicate whenever its entry node stops. The
//! key is the request's digest, which each call's nonce makes new. The index is filled only when a
//! resend arrives.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::ExecutedBlock;
use dimora_types::{BlockCertificate, Digest, Height, NodeMessage, Outcome};

use crate::monitor::limit::Limit;

/// A client first resends within 500 ms, and goes on until its timeout, which is 10 s by default.
const MIN_RETENTION: Duration = Duration::from_secs(2);
const MAX_RETENTION: Duration = Duration::from_secs(30);

/// Blocks outlast [`MIN_RETENTION`] only within this number of outcomes, which is below that of the
/// peak load.
const MAX_EXTENDED_OUTCOME_COUNT: usize = 1 << 16;

/// The results of a bulk request that take about the memory of one outcome.
const OUTCOME_RESULT_COUNT: usize = 16;

pub const MAX_RECENT_OUTCOME_COUNT: usize = 1 << 18;

struct RecentBlock {
    block: Arc<ExecutedBlock>,
    certificate: Arc<BlockCertificate>,
    certified_at: Instant,
}

pub struct RecentReceipts {
    /// In the order of certification.
    blocks: VecDeque<RecentBlock>,
    /// The number of leading `blocks` that are in `positions`.
    indexed_count: usize,
    /// The height and the index of each request's first outcome.
    positions: HashMap<Digest, (Height, usize)>,
    outcomes: Limit,
}

impl RecentReceipts {
    pub fn new(outcomes: Limit) -> Self {
        Self {
            blocks: VecDeque::new(),
            indexed_count: 0,
            positions: HashMap::new(),
            outcomes,
        }
    }

    pub fn record_block(
        &mut self,
        block: Arc<ExecutedBlock>,
        certificate: Arc<BlockCertificate>,
        now: Instant,
    ) {
        self.outcomes
            .set_usage(self.outcomes.usage() + measure_outcomes(&block));
        self.blocks.push_back(RecentBlock {
            block,
            certificate,
            certified_at: now,
        });
        while let Some(oldest) = self.blocks.front() {
            let retention = match self.outcomes.usage() > MAX_EXTENDED_OUTCOME_COUNT {
                true => MIN_RETENTION,
                false => MAX_RETENTION,
            };
            if self.outcomes.usage() > self.outcomes.capacity() {
                self.outcomes.record_hit();
            } else if now - oldest.certified_at < retention {
                break;
            }
            self.drop_oldest_block();
        }
    }

    fn drop_oldest_block(&mut self) {
        let Some(RecentBlock { block, .. }) = self.blocks.pop_front() else {
            return;
        };
        self.outcomes
            .set_usage(self.outcomes.usage() - measure_outcomes(&block));
        if self.indexed_count > 0 {
            self.indexed_count -= 1;
            for outcome in &block.outcomes {
                self.positions.remove(&outcome.request_digest);
            }
        }
    }

    pub fn find_receipt(&mut self, request_digest: &Digest) -> Option<NodeMessage> {
        for RecentBlock { block, .. } in self.blocks.range(self.indexed_count..) {
            for (index, outcome) in block.outcomes.iter().enumerate() {
                let position = (block.header.height, index);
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
            .rfind(|it| it.block.header.height == height)?;
        Some(NodeMessage::Receipts {
            certificate: recent.certificate.clone(),
            proofs: vec![recent.block.build_proof(index)?],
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
