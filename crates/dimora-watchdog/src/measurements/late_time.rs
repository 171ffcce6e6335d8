//! Accumulates the time during which the master lags, so that short repeated stalls add up.

use std::time::Duration;

use crate::limits::LagLimits;

#[derive(Default)]
pub struct LateTime(Duration);

impl LateTime {
    pub fn is_zero(&self) -> bool {
        self.0.is_zero()
    }

    /// Returns the accumulated time, or 0 if `lag` is within the margin now.
    pub fn record_sample(
        &mut self,
        limits: &LagLimits,
        lag: Duration,
        elapsed: Duration,
    ) -> Duration {
        if lag <= limits.margin {
            // The cap lets a node whose own link was bad for long stop complaining soon after.
            let max_late_time = limits.budget + limits.catch_up_budget;
            self.0 = (self.0.min(max_late_time)).saturating_sub(elapsed / limits.leak_divisor);
            return Duration::ZERO;
        }
        self.0 += elapsed.min(lag - limits.margin);
        self.0
    }
}
