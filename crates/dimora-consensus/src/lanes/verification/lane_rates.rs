//! Measures each lane's request rate from the delivered blocks, so that all nodes get the same rates.

use dimora_types::{Height, Timestamp};

/// The rates cover the blocks between two multiples of this height. Under load that is a few seconds.
const LONG_WINDOW_BLOCK_COUNT: Height = 256;

/// The rates of such a window count only if their sum is over [`SURGE_FACTOR`] times the current one. So
/// a sudden load is seen within a second, and a steady one does not move the verifiers more often.
const SHORT_WINDOW_BLOCK_COUNT: Height = 16;
const SURGE_FACTOR: u64 = 2;

/// In thousands of requests per second. Any node can verify all of a lower load until the long window ends.
const MIN_SURGE_RATE: u64 = 20;

/// A lane's owner chooses its timestamps, so a window counts as lasting at least this long per block.
const MIN_BLOCK_INTERVAL_MS: u64 = 4;

#[derive(Debug)]
pub struct LaneRates {
    /// By lane, in thousands of requests per second. The coarse unit keeps a steady load's rates steady.
    rates: Vec<u64>,
    long_window: Window,
    short_window: Window,
    last_height: Height,
}

#[derive(Debug)]
struct Window {
    block_count: Height,
    /// By lane.
    request_counts: Vec<u64>,
    /// The time of the block before the window, if this node has delivered every block since.
    started_at: Option<Timestamp>,
}

impl Window {
    fn new(block_count: Height, lane_count: usize) -> Self {
        Self {
            block_count,
            request_counts: vec![0; lane_count],
            started_at: None,
        }
    }

    /// Returns the rates, if the block at `height` ends a window of which this node has every block.
    fn finish_block(&mut self, height: Height, time: Timestamp) -> Option<Vec<u64>> {
        if !height.is_multiple_of(self.block_count) {
            return None;
        }
        let rates = self.started_at.replace(time).map(|start| {
            let min_duration_ms = self.block_count * MIN_BLOCK_INTERVAL_MS;
            let duration_ms = time.0.saturating_sub(start.0).max(min_duration_ms);
            let counts = self.request_counts.iter();
            counts.map(|count| count / duration_ms).collect()
        });
        self.request_counts.fill(0);
        rates
    }
}

impl LaneRates {
    pub fn new(lane_count: usize) -> Self {
        Self {
            rates: vec![0; lane_count],
            long_window: Window::new(LONG_WINDOW_BLOCK_COUNT, lane_count),
            short_window: Window::new(SHORT_WINDOW_BLOCK_COUNT, lane_count),
            last_height: 0,
        }
    }

    /// They are 0 until this node has delivered a whole window, and equal its peers' after a long one.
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
            self.long_window.started_at = None;
            self.short_window.started_at = None;
        }
        self.last_height = height;
        for (lane_index, request_count) in batches {
            self.long_window.request_counts[lane_index] += request_count as u64;
            self.short_window.request_counts[lane_index] += request_count as u64;
        }
        if let Some(rates) = self.long_window.finish_block(height, time) {
            self.rates = rates;
        }
        let surge_rate = MIN_SURGE_RATE.max(SURGE_FACTOR * self.rates.iter().sum::<u64>());
        if let Some(rates) = self.short_window.finish_block(height, time)
            && rates.iter().sum::<u64>() > surge_rate
        {
            self.rates = rates;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks are 20 ms apart. `get_rate` returns that of lane 0 at a height, and lane 1 has under 1,000/s.
    fn measure_rates(
        heights: impl Iterator<Item = Height>,
        get_rate: impl Fn(Height) -> usize,
    ) -> Vec<u64> {
        let mut rates = LaneRates::new(2);
        for height in heights {
            let rate = get_rate(height);
            let batches = [(0, 8 * rate), (0, 12 * rate), (1, 19)];
            rates.record_block(height, Timestamp(height * 20), batches.into_iter());
        }
        rates.rates().to_vec()
    }

    #[test]
    fn nodes_that_started_at_different_heights_agree_after_one_whole_window() {
        for first_height in [1, 100, 256] {
            assert_eq!(measure_rates(first_height..=511, |_| 15), [0, 0]);
            assert_eq!(measure_rates(first_height..=512, |_| 15), [15, 0]);
            let get_rising_rate = |height| height as usize;
            assert_eq!(measure_rates(first_height..=512, get_rising_rate), [384, 0]);
        }
    }

    #[test]
    fn window_with_skipped_blocks_is_not_measured() {
        assert_eq!(measure_rates((1..300).chain(400..=767), |_| 15), [0, 0]);
        assert_eq!(measure_rates((1..300).chain(400..=768), |_| 15), [15, 0]);
        assert_eq!(measure_rates((1..20).chain(24..=47), |_| 50), [0, 0]);
        assert_eq!(measure_rates((1..20).chain(24..=48), |_| 50), [50, 0]);
    }

    #[test]
    fn only_a_rise_to_over_twice_the_rate_counts_before_the_long_window_ends() {
        for (later_rate, expected_rate) in [(5, 30), (60, 30), (61, 61)] {
            let get_rate = |height| if height <= 528 { 30 } else { later_rate };
            assert_eq!(measure_rates(1..=543, get_rate), [30, 0]);
            assert_eq!(measure_rates(1..=544, get_rate), [expected_rate, 0]);
        }
    }
}
