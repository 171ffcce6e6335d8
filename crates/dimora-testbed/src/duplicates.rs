//! Estimates how much of the correct nodes' lanes is requests that a block already holds.
//!
//! Requests are sampled by their signature, so either all copies of one are counted or none is.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Block, Height, NodeId, Signature};
use foldhash::HashSet;

const SAMPLING_INTERVAL: u64 = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SampledRequest {
    lane: NodeId,
    key: u64,
}

pub fn sample_requests(block: &Block) -> Vec<SampledRequest> {
    let mut samples = Vec::new();
    for batch in &block.batches {
        for request in batch.requests() {
            let Signature([a, b, c, d, e, f, g, h, ..]) = request.signature();
            let key = u64::from_le_bytes([a, b, c, d, e, f, g, h]);
            if key.is_multiple_of(SAMPLING_INTERVAL) {
                let lane = batch.lane();
                samples.push(SampledRequest { lane, key });
            }
        }
    }
    samples
}

/// Counts of sampled requests in correct lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DuplicateCounts {
    pub request_count: u64,
    pub duplicate_count: u64,
}

#[derive(Default)]
pub struct DuplicateCounter {
    last_height: Height,
    keys: HashSet<u64>,
    pub counts: DuplicateCounts,
}

impl DuplicateCounter {
    /// Every node reports each block, and only the first report counts.
    pub fn add_block(
        &mut self,
        height: Height,
        samples: &[SampledRequest],
        hostile_nodes: &[usize],
    ) {
        if height <= self.last_height {
            return;
        }
        self.last_height = height;
        for sample in samples {
            let is_duplicate = !self.keys.insert(sample.key);
            if !hostile_nodes.contains(&sample.lane.index()) {
                self.counts.request_count += 1;
                self.counts.duplicate_count += u64::from(is_duplicate);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_count_once_per_block_and_only_in_correct_lanes() {
        let build_sample = |(lane, key)| SampledRequest {
            lane: NodeId(lane),
            key,
        };
        let samples = [(0, 1), (3, 1), (3, 2), (1, 2), (1, 3)].map(build_sample);
        let mut counter = DuplicateCounter::default();
        counter.add_block(Height(1), &samples, &[3]);
        counter.add_block(Height(1), &samples, &[3]);
        let expected = DuplicateCounts {
            request_count: 3,
            duplicate_count: 1,
        };
        assert_eq!(counter.counts, expected);
    }
}
