//! The `lag` rule.

use std::time::Duration;

use crate::limits::LagLimits;

/// Accumulates the time during which the master lags, so that short repeated stalls add up.
#[derive(Default)]
pub struct LagRule {
    late_time: Duration,
}

impl LagRule {
    /// Returns the accumulated late time if it has reached `limits.budget`.
    pub fn record_sample(
        &mut self,
        limits: &LagLimits,
        lag: Duration,
        elapsed: Duration,
    ) -> Option<Duration> {
        if lag <= limits.margin {
            // The cap lets a node whose own link was bad for long stop complaining soon after.
            let late_time = self.late_time.min(limits.budget);
            self.late_time = late_time.saturating_sub(elapsed / limits.leak_divisor);
            return None;
        }
        self.late_time += elapsed.min(lag - limits.margin);
        (self.late_time >= limits.budget).then_some(self.late_time)
    }

    /// Forgets the late time, which is not comparable across primaries or limits.
    pub fn reset(&mut self) {
        self.late_time = Duration::ZERO;
    }
}
