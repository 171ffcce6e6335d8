//! A second limit on the admission window, for the threads that serve the banks.
//!
//! Their queues lie before the admission and after the execution, where no certificate shows them. While
//! they are long, this limit falls, so that the busiest banks are refused and their clients send less.

use std::time::Duration;

use crate::limit::Limit;

const MIN_LIMIT_BYTES: usize = 16 << 10;
const MAX_INCREASE_FACTOR: f64 = 1.5;

/// A refusal lowers the load only a round trip later, so the limit follows a delay by this fraction.
const GAIN: f64 = 0.25;

pub struct ThreadWindow {
    limit_bytes: usize,
    /// The greatest samples of the current period.
    max_used_bytes: usize,
    max_delay: Duration,
    previous_delay: Duration,
    delay_ms: Limit,
}

impl ThreadWindow {
    pub fn new(delay_ms: Limit) -> Self {
        Self {
            limit_bytes: usize::MAX,
            max_used_bytes: 0,
            max_delay: Duration::ZERO,
            previous_delay: Duration::ZERO,
            delay_ms,
        }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn record_usage(&mut self, used_bytes: usize) {
        self.max_used_bytes = self.max_used_bytes.max(used_bytes);
    }

    pub fn record_delay(&mut self, delay: Duration) {
        self.max_delay = self.max_delay.max(delay);
    }

    pub fn finish_period(&mut self) {
        let delay = std::mem::take(&mut self.max_delay);
        // A period without a sample has a thread that is too late to report.
        if delay.is_zero() {
            return;
        }
        let used_bytes = std::mem::take(&mut self.max_used_bytes);
        // One long delay may be a pause of the process.
        let lasting_delay = delay.min(self.previous_delay);
        self.previous_delay = delay;
        self.delay_ms.set_usage(lasting_delay.as_millis() as usize);
        let target = Duration::from_millis(self.delay_ms.capacity() as u64);
        let compute_factor = |delay| 1.0 + GAIN * (target.div_duration_f64(delay) - 1.0);
        let limit_bytes = if lasting_delay > target {
            self.delay_ms.record_hit();
            let factor = compute_factor(lasting_delay);
            self.limit_bytes.min(used_bytes) as f64 * factor
        } else {
            self.limit_bytes as f64 * compute_factor(delay).clamp(1.0, MAX_INCREASE_FACTOR)
        };
        self.limit_bytes = MIN_LIMIT_BYTES.max(limit_bytes as usize);
    }
}
