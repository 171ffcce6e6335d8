//! Bounds in time the requests that have left the fair queue and have not reached the core.
//!
//! They are verified in the order of their arrival, and their wait shows in no certificate. So where this
//! node's own signature checks are the bottleneck, the admission window alone would not keep them few.
//!
//! The limit follows the rate that it has let through, so it grows only if its delay exceeds the time that a
//! request needs without a queue. A round of checks and a round of the core can take 50 ms by themselves.

use std::time::Duration;

use crate::limit::Limit;

/// The backlog holds what is verified in this time, while requests wait for a verifier.
const BUSY_DELAY: Duration = Duration::from_millis(50);
/// The same while none does.
const IDLE_DELAY: Duration = Duration::from_millis(150);

/// It may always hold this much, which is more than its share of a round of checks.
const MIN_LIMIT_BYTES: usize = 64 << 10;

/// All sizes are those of [`crate::Submission::get_window_bytes`].
pub struct VerificationBacklog {
    byte_count: usize,
    limit_bytes: usize,
    /// The bytes that have left the backlog in the current period.
    period_bytes: usize,
    /// Whether the limit was reached in the current period.
    was_full: bool,
    /// Whether a round of checks has left requests waiting in the current period.
    was_busy: bool,
    admission_delay_ms: Limit,
}

impl VerificationBacklog {
    /// The usage of `admission_delay_ms` is the age of the oldest request that the last round has left waiting.
    pub fn new(admission_delay_ms: Limit) -> Self {
        Self {
            byte_count: 0,
            limit_bytes: 0,
            period_bytes: 0,
            was_full: false,
            was_busy: false,
            admission_delay_ms,
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_room(&self) -> bool {
        self.byte_count < self.limit_bytes.max(MIN_LIMIT_BYTES)
    }

    pub fn record_admission(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.was_full |= !self.has_room();
    }

    pub fn record_verification(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.period_bytes += byte_count;
        self.was_busy |= self.admission_delay_ms.usage() > 0;
    }

    /// `duration` must not be zero.
    pub fn finish_period(&mut self, duration: Duration) {
        let period_bytes = std::mem::take(&mut self.period_bytes) as f64;
        let delay = if self.was_busy {
            BUSY_DELAY
        } else {
            IDLE_DELAY
        };
        let estimate = (period_bytes * delay.div_duration_f64(duration)) as usize;
        // Otherwise the rate is the demand's, as in an outage, and says nothing about the verifiers.
        if self.was_full || self.was_busy || estimate > self.limit_bytes {
            self.limit_bytes = self.limit_bytes.midpoint(estimate);
        }
        self.was_full = !self.has_room();
        self.was_busy = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_BYTES: usize = 1 << 10;

    /// Fills the backlog, and has it verified after `latency`, for `round_count` rounds. Returns the last one's bytes.
    fn run_rounds(
        backlog: &mut VerificationBacklog,
        latency: Duration,
        round_count: usize,
    ) -> usize {
        let mut byte_count = 0;
        for _ in 0..round_count {
            while backlog.has_room() {
                backlog.record_admission(REQUEST_BYTES);
            }
            byte_count = backlog.byte_count();
            backlog.record_verification(byte_count);
            backlog.finish_period(latency);
        }
        byte_count
    }

    #[test]
    fn limit_grows_beside_idle_verifiers_and_outlasts_an_outage() {
        let latency = Duration::from_millis(60);
        let mut backlog = VerificationBacklog::new(Limit::new(1));
        assert!(run_rounds(&mut backlog, latency, 8) > 16 * MIN_LIMIT_BYTES);
        (0..30).for_each(|_| backlog.finish_period(latency));
        assert!(run_rounds(&mut backlog, latency, 1) > 16 * MIN_LIMIT_BYTES);

        backlog.admission_delay_ms.set_usage(40);
        assert_eq!(run_rounds(&mut backlog, 2 * latency, 20), MIN_LIMIT_BYTES);
    }
}
