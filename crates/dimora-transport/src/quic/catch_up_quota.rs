//! Limits the catch-up data per round trip while a queue stands on the path.
//!
//! Priorities order only what has not left yet. In a router's queue, votes wait behind catch-up data.

use std::time::{Duration, Instant};

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
const MIN_ROUND_DURATION: Duration = Duration::from_millis(10);

/// The minimum passes even if other traffic causes the queue.
const MIN_QUOTA_BYTES: usize = 32 << 10;
const MAX_QUOTA_BYTES: usize = 8 << 20;

pub(super) struct CatchUpQuota {
    quota_bytes: usize,
    pub used_bytes: usize,
    pub round_end: Instant,
}

impl CatchUpQuota {
    pub fn new(now: Instant) -> Self {
        Self {
            quota_bytes: MAX_QUOTA_BYTES,
            used_bytes: 0,
            round_end: now,
        }
    }

    pub fn advance_round(&mut self, now: Instant, round_trip: Duration, queue_delay: Duration) {
        if now < self.round_end {
            return;
        }
        let quota_bytes = match queue_delay > MAX_QUEUE_DELAY {
            true => self.used_bytes * 7 / 10,
            false => self.quota_bytes * 5 / 4,
        };
        self.quota_bytes = quota_bytes.clamp(MIN_QUOTA_BYTES, MAX_QUOTA_BYTES);
        self.used_bytes = 0;
        self.round_end = now + round_trip.max(MIN_ROUND_DURATION);
    }

    pub fn get_free_bytes(&self) -> usize {
        self.quota_bytes - self.used_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_shrinks_under_a_queue_to_its_minimum_and_grows_again() {
        let mut quota = CatchUpQuota::new(Instant::now());
        let mut run_round = |queue_delay_ms| {
            quota.used_bytes = quota.get_free_bytes().min(100_000);
            let queue_delay = Duration::from_millis(queue_delay_ms);
            quota.advance_round(quota.round_end, Duration::ZERO, queue_delay);
            quota.get_free_bytes()
        };
        let expected_bytes = [MAX_QUOTA_BYTES, 70_000, 49_000, 34_300, 32_768, 40_960];
        assert_eq!([0, 80, 80, 80, 80, 10].map(&mut run_round), expected_bytes);
    }
}
