//! Measures each lane's request rate from the delivered blocks, so that all nodes get the same rates.

use dimora_types::{Height, Timestamp};

/// The rates cover the blocks between two multiples of this height. Under load that is a few seconds.
const WINDOW_BLOCK_COUNT: Height = 256;

/// A lane's owner chooses its timestamps, so a shorter window counts as this long.
const MIN_WINDOW_DURATION_MS: u64 = 1000;

#[derive(Debug)]
pub struct LaneRates {
    /// By lane, in thousands of requests per second. The coarse unit keeps a steady load's rates steady.
    rates: Vec<u64>,
    /// By lane, in the current window.
    request_counts: Vec<u64>,
    /// The time of the block before the current window, if this node has delivered every block since.
    window_start: Option<Timestamp>,
    last_height: Height,
}

impl LaneRates {
    pub fn new(lane_count: usize) -> Self {
        Self {
            rates: vec![0; lane_count],
            request_counts: vec![0; lane_count],
            window_start: None,
            last_height: 0,
        }
    }

    /// They are 0 until this node has delivered a whole window.
    pub fn rates(&self) -> &[u64] {
        &self.rates
    }

    /// `batches` has the lane's index and the request count of each batch of the block at `height`.
    /// `time` is the latest of their timestamps.
    pub fn record_block(
        &mut self,
        height: Height,
        time: Timestamp,
        batches: impl Iterator<Item = (usize, usize)>,
    ) {
        if height != self.last_height + 1 {
            self.window_start = None;
        }
        self.last_height = height;
        for (lane_index, request_count) in batches {
            self.request_counts[lane_index] += request_count as u64;
        }
        if !height.is_multiple_of(WINDOW_BLOCK_COUNT) {
            return;
        }
        if let Some(start) = self.window_start.replace(time) {
            let duration_ms = time.0.saturating_sub(start.0).max(MIN_WINDOW_DURATION_MS);
            let counts = self.request_counts.iter();
            self.rates = counts.map(|count| count / duration_ms).collect();
        }
        self.request_counts.fill(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks are 20 ms apart. Lane 0 has 50,000 requests/s, and lane 1 fewer than 1,000.
    fn measure_rates(heights: impl Iterator<Item = Height>) -> Vec<u64> {
        let mut rates = LaneRates::new(2);
        for height in heights {
            let batches = [(0, 400), (0, 600), (1, 19)];
            rates.record_block(height, Timestamp(height * 20), batches.into_iter());
        }
        rates.rates().to_vec()
    }

    #[test]
    fn nodes_that_started_at_different_heights_agree_after_one_whole_window() {
        for first_height in [1, 100, 256] {
            assert_eq!(measure_rates(first_height..=511), [0, 0]);
            assert_eq!(measure_rates(first_height..=512), [50, 0]);
        }
    }

    #[test]
    fn window_with_skipped_blocks_is_not_measured() {
        assert_eq!(measure_rates((1..300).chain(400..=767)), [0, 0]);
        assert_eq!(measure_rates((1..300).chain(400..=768)), [50, 0]);
    }
}
