//! The least time between two polls of the core's connections.
//!
//! A poll costs as much as several messages, and each of a transfer's steps waits for one. Under a light
//! load the polls are much of a node's work, so the interval is long. It falls as the blocks grow
//! (journal/cost-per-message.md).

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// The interval from `LARGE_BLOCK_TRANSFER_COUNT` on.
const MIN_INTERVAL: Duration = Duration::from_micros(1500);
const LARGE_BLOCK_TRANSFER_COUNT: usize = 4096;

pub struct PollInterval {
    max_interval: Duration,
    /// Of the last block.
    transfer_count: AtomicUsize,
}

impl PollInterval {
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            transfer_count: AtomicUsize::new(0),
        }
    }

    pub fn record_block(&self, transfer_count: usize) {
        self.transfer_count.store(transfer_count, Ordering::Relaxed);
    }

    pub fn compute_duration(&self) -> Duration {
        let transfer_count = self.transfer_count.load(Ordering::Relaxed);
        let load_ratio = transfer_count as f64 / LARGE_BLOCK_TRANSFER_COUNT as f64;
        let range = self.max_interval.saturating_sub(MIN_INTERVAL);
        self.max_interval - range.mul_f64(load_ratio.min(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_falls_with_the_last_block_and_never_exceeds_the_configured_one() {
        for (max_us, expected_us) in [(3000, [1500, 1500, 2250, 3000]), (500, [500; 4])] {
            let interval = PollInterval::new(Duration::from_micros(max_us));
            let durations = [100_000, 4096, 2048, 0].map(|transfer_count| {
                interval.record_block(transfer_count);
                interval.compute_duration()
            });
            assert_eq!(durations, expected_us.map(Duration::from_micros));
        }
    }
}
