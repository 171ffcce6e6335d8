//! Lengthens the intervals between batches, acks and proposals while the load is low.
//!
//! Each of them costs a signature, a sync and a packet per peer, whatever it carries. The slowdown
//! keeps that cost in proportion to the load. It is also bounded by the network's own delay, so a
//! cluster on one host or in one building never slows down. Safety does not depend on it.

use std::time::Duration;

use dimora_types::SignedBatch;

use crate::config::Config;
use crate::timers::ROUND_TRIP;

#[derive(Debug, Default)]
pub struct Pace {
    period_start: Duration,
    /// The requests in the batches of all lanes since `period_start`.
    payload_bytes: usize,
    /// The factor on each interval. A value below 1 has no effect.
    slowdown: f64,
}

impl Pace {
    pub fn record_batch(&mut self, batch: &SignedBatch) {
        self.payload_bytes += batch.payload_bytes();
    }

    /// `round_trip` is that to a quorum. It must not include the intervals, or the slowdown feeds itself.
    pub fn update_slowdown(&mut self, round_trip: Duration, config: &Config, uptime: Duration) {
        let elapsed = uptime.saturating_sub(self.period_start);
        // The load of a shorter period would follow the bursts of acks.
        if elapsed < 2 * ROUND_TRIP {
            return;
        }
        self.period_start = uptime;
        let payload_bytes = std::mem::take(&mut self.payload_bytes).max(1);
        let full_pace_bytes = config.full_pace_bytes_per_s as f64 * elapsed.as_secs_f64();
        let longest_interval = (round_trip * 2 / 3).min(config.max_proposal_interval);
        self.slowdown = (full_pace_bytes / payload_bytes as f64)
            .min(longest_interval.div_duration_f64(config.proposal_interval));
    }

    pub fn scale_interval(&self, interval: Duration) -> Duration {
        interval.mul_f64(self.slowdown.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval between proposals after one second with that load and network.
    fn measure_interval_ms(payload_bytes: usize, round_trip_ms: u64) -> u128 {
        let config = Config {
            proposal_interval: Duration::from_millis(10),
            max_proposal_interval: Duration::from_millis(40),
            full_pace_bytes_per_s: 1000,
            ..Config::default()
        };
        let mut pace = Pace {
            payload_bytes,
            ..Pace::default()
        };
        let round_trip = Duration::from_millis(round_trip_ms);
        pace.update_slowdown(round_trip, &config, Duration::from_secs(1));
        pace.scale_interval(config.proposal_interval).as_millis()
    }

    #[test]
    fn interval_grows_as_the_load_falls_and_stays_within_its_limits() {
        let intervals_ms = [5000, 1000, 500, 100, 0].map(|bytes| measure_interval_ms(bytes, 300));
        assert_eq!(intervals_ms, [10, 10, 20, 40, 40]);
    }

    #[test]
    fn short_round_trip_limits_the_slowdown() {
        let intervals_ms = [0, 15, 30].map(|round_trip_ms| measure_interval_ms(0, round_trip_ms));
        assert_eq!(intervals_ms, [10, 10, 20]);
    }
}
