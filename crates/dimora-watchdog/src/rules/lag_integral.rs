//! The `lag_integral` rule. In the cooldown `lag` ignores a steady lag of 1 s, because it must
//! tolerate a pause of 3 s. The integral over time tells the two apart.

use std::time::Duration;

use crate::limits::{
    LAG, LAG_IN_COOLDOWN, LAG_INTEGRAL_BUDGET, LAG_INTEGRAL_LEAK, LAG_INTEGRAL_MAX_EXCESS,
};

/// Returns the lag that does not count. It follows the best backup's `ordering_latency`, so that a
/// slow cluster does not blame its master. Hostile voters can raise it only to the margin of `lag`.
pub fn compute_margin(ordering_latency: Duration) -> Duration {
    ordering_latency.clamp(LAG.margin, LAG_IN_COOLDOWN.margin)
}

#[derive(Default)]
pub struct LagIntegralRule {
    /// The integral, as the lag that gives it in 1 s.
    integral: Duration,
}

impl LagIntegralRule {
    /// `excess` is the lag above the margin. Returns the integral if it grows beyond its budget.
    pub fn record_sample(&mut self, excess: Duration, elapsed: Duration) -> Option<Duration> {
        let change = excess
            .min(LAG_INTEGRAL_MAX_EXCESS)
            .abs_diff(LAG_INTEGRAL_LEAK)
            .mul_f64(elapsed.as_secs_f64());
        if excess <= LAG_INTEGRAL_LEAK {
            // The cap lets a node whose own link was bad for long stop complaining soon after.
            self.integral = self
                .integral
                .min(LAG_INTEGRAL_BUDGET)
                .saturating_sub(change);
            return None;
        }
        self.integral += change;
        (self.integral >= LAG_INTEGRAL_BUDGET).then_some(self.integral)
    }
}
