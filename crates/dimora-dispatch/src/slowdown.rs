//! Estimates the latency of a slow cluster from the requests that were looked up, so that lookups do not
//! add to an overload.
//!
//! A sample is the least latency that any asked node might have offered, so a holder cannot raise it. The
//! estimate is the least sample of two consecutive round trips, so one stall does not raise it.

use std::time::Duration;

/// An estimate suppresses the lookups that would correct it, so it expires.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(2);
/// Two round trips are consecutive if at most this much time is between them.
const MAX_ROUND_TRIP_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Slowdown {
    /// The least sample of the previous and of the current round trip.
    latencies: [Duration; 2],
    round_trip_started_at: Duration,
    sampled_at: Duration,
}

impl Slowdown {
    pub fn record_sample(&mut self, latency: Duration, sent_at: Duration, now: Duration) {
        if sent_at > self.sampled_at + MAX_ROUND_TRIP_GAP {
            self.latencies = [Duration::ZERO; 2];
        }
        if sent_at >= self.round_trip_started_at {
            self.latencies = [self.latencies[1], latency];
            self.round_trip_started_at = now;
        }
        self.latencies[1] = self.latencies[1].min(latency);
        self.sampled_at = now;
    }

    /// Returns zero unless the cluster has just been slow.
    pub fn get_latency(&self, now: Duration) -> Duration {
        if now < self.sampled_at + ESTIMATE_LIFETIME {
            self.latencies[0].min(self.latencies[1])
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_two_slow_round_trips_and_expires() {
        let (mut slowdown, at) = (Slowdown::default(), Duration::from_millis);
        slowdown.record_sample(at(2000), at(0), at(2000));
        slowdown.record_sample(at(900), at(1100), at(2000));
        assert_eq!(slowdown.get_latency(at(2000)), Duration::ZERO);
        slowdown.record_sample(at(1000), at(2000), at(3000));
        assert_eq!(slowdown.get_latency(at(3000)), at(900));
        assert_eq!(slowdown.get_latency(at(5000)), Duration::ZERO);
        slowdown.record_sample(at(1000), at(9000), at(10_000));
        assert_eq!(slowdown.get_latency(at(10_000)), Duration::ZERO);
    }
}
