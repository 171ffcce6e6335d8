//! Bounds in time the requests that have left the fair queue and have not reached the core.
//!
//! They are verified in the order of their arrival, and their wait shows in no certificate. So where this
//! node's own signature checks are the bottleneck, the admission window alone would not keep them few.

use std::time::Duration;

/// The backlog holds what is verified in this time.
const MAX_DELAY: Duration = Duration::from_millis(50);

/// It may always hold this much, which is more than its share of a round of checks.
const MIN_LIMIT_BYTES: usize = 64 << 10;

/// All sizes are those of [`crate::Submission::get_window_bytes`].
#[derive(Default)]
pub struct VerificationBacklog {
    byte_count: usize,
    limit_bytes: usize,
    /// The bytes that have left the backlog in the current period.
    period_bytes: usize,
}

impl VerificationBacklog {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_room(&self) -> bool {
        self.byte_count < self.limit_bytes.max(MIN_LIMIT_BYTES)
    }

    pub fn record_admission(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
    }

    pub fn record_verification(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.period_bytes += byte_count;
    }

    /// `duration` must not be zero.
    pub fn finish_period(&mut self, duration: Duration) {
        let period_bytes = std::mem::take(&mut self.period_bytes) as f64;
        let estimate = period_bytes * MAX_DELAY.div_duration_f64(duration);
        self.limit_bytes = self.limit_bytes.midpoint(estimate as usize);
    }
}
