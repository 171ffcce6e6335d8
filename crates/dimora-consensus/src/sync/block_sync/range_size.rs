//! Sizes the ranges, so that those in flight hold what the node has delivered in the last `WINDOW_DURATION`.
//!
//! While the round trips limit the rate, that is more than is in flight, and the ranges grow. Once the link or
//! the executor limits it they stop, so a range never takes much longer than `WINDOW_DURATION` to arrive.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

use crate::execution::BlockSize;
use crate::sync::server::MAX_BLOCK_FETCH_COUNT;

/// The ranges that are in flight at once.
pub const MAX_RANGE_COUNT: usize = 8;

const WINDOW_DURATION: Duration = Duration::from_millis(500);

/// The length of a range until a block has shown its size.
const FIRST_RANGE_LENGTH: Height = 2;

/// At any rate, a range may have this many blocks, if they fit in this many bytes.
pub const BASE_RANGE_LENGTH: Height = 32;
const BASE_RANGE_BYTES: usize = 2 << 20;

/// The busiest lane's part of the ranges in flight fits in this many of its byte budgets. A lane holds four budgets
/// of certified batches.
const MAX_WINDOW_BUDGET_COUNT: usize = 3;

/// What bounds a range at present.
pub struct RangeLimits {
    /// `None` until the node has delivered a block.
    pub mean_block_size: Option<BlockSize>,
    pub lane_budget_bytes: usize,
    /// How many proposals above the last block the node keeps. The ranges take up to half of them.
    pub kept_proposal_count: Height,
}

#[derive(Debug, Default)]
pub struct RangeSizer {
    /// The uptime and the height of the last block at each recent tick, oldest first.
    samples: VecDeque<(Duration, Height)>,
}

impl RangeSizer {
    pub fn record_height(&mut self, uptime: Duration, block_height: Height) {
        self.samples
            .retain(|(sampled_at, _)| uptime < *sampled_at + WINDOW_DURATION);
        self.samples.push_back((uptime, block_height));
    }

    fn count_recent_blocks(&self) -> Height {
        match (self.samples.front(), self.samples.back()) {
            (Some((_, first_height)), Some((_, last_height))) => last_height - first_height,
            _ => 0,
        }
    }

    pub fn compute_range_length(&self, limits: &RangeLimits) -> Height {
        let Some(block_size) = limits.mean_block_size else {
            return FIRST_RANGE_LENGTH;
        };
        let base_length = (BASE_RANGE_BYTES / block_size.total_bytes.max(1)) as Height;
        let length_by_rate = self.count_recent_blocks() / MAX_RANGE_COUNT as Height;
        let max_window_bytes = MAX_WINDOW_BUDGET_COUNT * limits.lane_budget_bytes;
        let max_length_by_bytes =
            (max_window_bytes / MAX_RANGE_COUNT / block_size.max_lane_bytes.max(1)) as Height;
        let max_length_by_proposals = limits.kept_proposal_count / 2 / MAX_RANGE_COUNT as Height;
        length_by_rate
            .min(max_length_by_proposals)
            .max(base_length.min(BASE_RANGE_LENGTH))
            .min(max_length_by_bytes)
            .clamp(1, MAX_BLOCK_FETCH_COUNT.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_length(blocks_per_s: Height, mean_block_bytes: Option<usize>) -> Height {
        compute_length_of_lanes(blocks_per_s, mean_block_bytes, 1)
    }

    fn compute_length_of_lanes(
        blocks_per_s: Height,
        mean_block_bytes: Option<usize>,
        lane_count: usize,
    ) -> Height {
        let mut sizer = RangeSizer::default();
        for tick in 0..100 {
            sizer.record_height(Duration::from_millis(25 * tick), blocks_per_s * tick / 40);
        }
        sizer.compute_range_length(&RangeLimits {
            mean_block_size: mean_block_bytes.map(|total_bytes| BlockSize {
                total_bytes,
                max_lane_bytes: total_bytes / lane_count,
            }),
            lane_budget_bytes: 12 << 20,
            kept_proposal_count: 1024,
        })
    }

    #[test]
    fn ranges_grow_with_the_rate_up_to_the_limits_of_memory() {
        let large_block_bytes = Some(512 << 10);
        assert_eq!(compute_length(10, large_block_bytes), 4);
        assert_eq!(compute_length(120, large_block_bytes), 7);
        assert_eq!(compute_length(5000, large_block_bytes), 9);
        assert_eq!(compute_length(10, Some(100)), 32);
        assert_eq!(compute_length(5000, Some(100)), 64);
        assert_eq!(compute_length(5000, Some(100 << 20)), 1);
    }

    #[test]
    fn only_the_busiest_lane_limits_the_ranges_of_large_blocks() {
        assert_eq!(compute_length_of_lanes(100, Some(3 << 20), 1), 1);
        assert_eq!(compute_length_of_lanes(100, Some(3 << 20), 13), 5);
    }

    #[test]
    fn ranges_are_short_until_a_block_has_shown_its_size() {
        assert_eq!(compute_length(0, None), FIRST_RANGE_LENGTH);
    }
}
