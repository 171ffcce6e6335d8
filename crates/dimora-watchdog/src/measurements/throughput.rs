//! The window of the `throughput` rule (P3), and each instance's rate and lag for operators.
//!
//! A ratio alone fires on bursts, at night and when a backup catches up. A master that really is
//! below the ratio for the whole window falls further behind all the time, whereas one that waits for a
//! slow voter keeps a constant distance. So the rule also requires the least lag to grow from each
//! segment of the window to the next.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Height, InstanceId, convert_to_ms};

use crate::limits::{
    THROUGHPUT_LAG_GROWTH, THROUGHPUT_PERCENT, THROUGHPUT_SEGMENT_COUNT, THROUGHPUT_WINDOW,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The state at one moment.
#[derive(Clone)]
struct Sample {
    time: Duration,
    commit_lag: Duration,
    /// Per instance. They wrap, and only differences are used.
    transfer_counts: Vec<u64>,
    /// Per lane, the greatest height that any instance has committed.
    heights: Vec<Height>,
}

pub struct Throughput {
    current: Sample,
    /// Oldest first, reaching back just beyond `THROUGHPUT_WINDOW`.
    samples: VecDeque<Sample>,
}

impl Throughput {
    pub fn new(instance_count: usize, heights: Vec<Height>) -> Self {
        let current = Sample {
            time: Duration::ZERO,
            commit_lag: Duration::ZERO,
            transfer_counts: vec![0; instance_count],
            heights,
        };
        Self {
            samples: [current.clone()].into(),
            current,
        }
    }

    pub fn record_commit(&mut self, instance: InstanceId, heights: &[Height], transfer_count: u64) {
        let total = &mut self.current.transfer_counts[instance.index()];
        *total = total.wrapping_add(transfer_count);
        for (greatest, height) in self.current.heights.iter_mut().zip(heights) {
            *greatest = (*greatest).max(*height);
        }
    }

    /// Returns true if the rule fires. `commit_lag` is the age of the oldest batch that a backup
    /// has committed and the master has not.
    pub fn record_sample(&mut self, commit_lag: Duration, time: Duration) -> bool {
        self.current.commit_lag = commit_lag;
        self.current.time = time;
        if self
            .samples
            .back()
            .is_none_or(|last| time >= last.time + SAMPLE_INTERVAL)
        {
            self.samples.push_back(self.current.clone());
        }
        while self
            .samples
            .get(1)
            .is_some_and(|second| time >= second.time + THROUGHPUT_WINDOW)
        {
            self.samples.pop_front();
        }
        if commit_lag.is_zero() || !self.is_lag_growing() {
            return false;
        }
        let counts = self.count_transfers_since(&self.samples[0]);
        let backup_total: u128 = counts[1..].iter().map(|count| u128::from(*count)).sum();
        let backup_count = counts.len() as u128 - 1;
        u128::from(counts[0]) * backup_count * 100 < backup_total * u128::from(THROUGHPUT_PERCENT)
    }

    /// Returns each instance's transfers per second over about the last `window`.
    pub fn compute_rates(&self, window: Duration) -> Vec<u64> {
        let index = self
            .samples
            .partition_point(|sample| sample.time + window <= self.current.time);
        let start = &self.samples[index.saturating_sub(1)];
        let elapsed_ms = convert_to_ms(self.current.time - start.time).max(1);
        let counts = self.count_transfers_since(start);
        counts
            .into_iter()
            .map(|count| count.saturating_mul(1000).div_ceil(elapsed_ms))
            .collect()
    }

    /// Returns how long an instance at `heights` has been behind another, up to the window.
    pub fn estimate_lag(&self, heights: &[Height]) -> Duration {
        let is_ahead = |sample: &&Sample| sample.heights.iter().zip(heights).any(|(a, b)| a > b);
        self.samples
            .iter()
            .find(is_ahead)
            .map_or(Duration::ZERO, |first| self.current.time - first.time)
    }

    /// A view change restarts the lag at zero, so growth never spans two primaries.
    fn is_lag_growing(&self) -> bool {
        let segment_length = THROUGHPUT_WINDOW / THROUGHPUT_SEGMENT_COUNT as u32;
        // Newest first.
        let mut least_lags = [None; THROUGHPUT_SEGMENT_COUNT];
        for sample in &self.samples {
            let index = (self.current.time - sample.time).as_millis() / segment_length.as_millis();
            if let Some(least) = least_lags.get_mut(index as usize) {
                *least = Some(sample.commit_lag.min(least.unwrap_or(Duration::MAX)));
            }
        }
        least_lags.is_sorted_by(|newer, older| {
            newer
                .zip(*older)
                .is_some_and(|(newer, older)| newer >= older + THROUGHPUT_LAG_GROWTH)
        })
    }

    fn count_transfers_since(&self, start: &Sample) -> Vec<u64> {
        let counts = self
            .current
            .transfer_counts
            .iter()
            .zip(&start.transfer_counts);
        counts
            .map(|(current, start)| current.wrapping_sub(*start))
            .collect()
    }
}
