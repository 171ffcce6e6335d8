//! Splits the time of a group commit into the sync, which is a property of the disk, and the writing of
//! its bytes, which is load.
//!
//! The time per byte is a regression on the differences between consecutive group commits. A sync that
//! becomes slower also makes the group commits larger, but only from the next one on, so it does not count.

use std::time::Duration;

/// The weight that the earlier differences keep with each group commit.
const RETAINED_WEIGHT: f64 = 0.9;

#[derive(Debug, Default)]
pub struct SyncTimeEstimator {
    /// The bytes and the latency of the last two group commits, oldest first.
    samples: [(usize, Duration); 2],
    /// The weighted sums of (difference in bytes x difference in seconds), and of the former's squares.
    covariance: f64,
    variance: f64,
}

impl SyncTimeEstimator {
    pub fn record_commit(&mut self, byte_count: usize, latency: Duration) {
        let (last_byte_count, last_latency) = self.samples[1];
        let byte_difference = byte_count as f64 - last_byte_count as f64;
        let time_difference = latency.as_secs_f64() - last_latency.as_secs_f64();
        self.covariance = RETAINED_WEIGHT * self.covariance + byte_difference * time_difference;
        self.variance = RETAINED_WEIGHT * self.variance + byte_difference * byte_difference;
        self.samples = [self.samples[1], (byte_count, latency)];
    }

    /// Returns the greatest sync time of the last two group commits and of the one in flight, which has
    /// written `byte_count` bytes for `wait`.
    pub fn get_sync_time(&self, byte_count: usize, wait: Duration) -> Duration {
        let seconds_per_byte = self.covariance.max(0.0) / self.variance.max(1.0);
        let commits = self.samples.into_iter().chain([(byte_count, wait)]);
        let sync_times = commits.map(|(byte_count, latency)| {
            latency.as_secs_f64() - seconds_per_byte * byte_count as f64
        });
        Duration::from_secs_f64(sync_times.fold(0.0, f64::max))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Each group commit writes what has arrived during the one before. `disks` holds the sync time and
    /// the bytes per ms for 30 group commits each. Returns the estimate after each one of the last disk.
    fn list_estimates_ms(load_per_ms: f64, disks: &[(f64, f64)]) -> Vec<u128> {
        let (mut estimator, mut random) =
            (SyncTimeEstimator::default(), ChaCha8Rng::seed_from_u64(1));
        let (mut latency_ms, mut estimates_ms) = (0.0f64, Vec::new());
        for (sync_ms, bytes_per_ms) in disks {
            estimates_ms.clear();
            for _ in 0..30 {
                let byte_count = load_per_ms * latency_ms.max(5.0) * random.random_range(0.8..1.2);
                latency_ms = sync_ms + random.random_range(0.0..4.0) + byte_count / bytes_per_ms;
                estimator.record_commit(
                    byte_count as usize,
                    Duration::from_secs_f64(latency_ms / 1e3),
                );
                estimates_ms.push(estimator.get_sync_time(0, Duration::ZERO).as_millis());
            }
        }
        estimates_ms
    }

    #[test]
    fn sync_that_becomes_slow_is_no_load() {
        let estimates_ms = list_estimates_ms(8e3, &[(1.0, 1e6), (120.0, 1e6)]);
        assert!(
            estimates_ms[1..].iter().all(|it| (90..=135).contains(it)),
            "{estimates_ms:?}"
        );
    }

    #[test]
    fn disk_that_cannot_keep_up_has_no_slow_sync() {
        let estimates_ms = list_estimates_ms(5.5e3, &[(1.0, 5e3)]);
        assert!(estimates_ms.iter().all(|it| *it <= 15), "{estimates_ms:?}");
    }
}
