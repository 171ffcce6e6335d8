//! One lane's token bucket of operations, and its measured rates.

use std::time::Duration;

/// The weight of one period in the mean rate. It is low, because a queue makes correct lanes alternate
/// between bursts and silence.
const PERIOD_WEIGHT: f64 = 0.125;

/// The time constant of the recent rate. It spans the pause between two large batches.
const RECENT_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct RateAccount {
    /// Negative after a batch that was larger than the credit.
    pub(super) credit: f64,
    /// The part of the missing credit that was spent on the look-ups of repeat checks.
    pub(super) lookup_debt: f64,
    /// The rate of the last refill, had the bucket had room for it.
    pub(super) max_refill_rate: f64,
    period_operation_count: usize,
    pub(super) mean_rate: f64,
    pub(super) recent_rate: f64,
}

impl RateAccount {
    pub fn has_credit(&self) -> bool {
        self.credit >= 0.0
    }

    pub fn charge_operations(&mut self, operation_count: usize) {
        self.credit -= operation_count as f64;
        self.period_operation_count += operation_count;
        self.recent_rate += operation_count as f64 / RECENT_DURATION.as_secs_f64();
    }

    /// Notes that `lookup_count` of the operations that were just charged are look-ups.
    pub fn record_lookups(&mut self, lookup_count: usize) {
        self.lookup_debt += lookup_count as f64;
    }

    pub(super) fn decay_recent_rate(&mut self, elapsed: Duration) {
        self.recent_rate *= RECENT_DURATION.div_duration_f64(RECENT_DURATION + elapsed);
    }

    /// Returns the greater of the rate in the period and the mean rate.
    pub(super) fn finish_period(&mut self, duration: Duration) -> f64 {
        let rate = self.period_operation_count as f64 / duration.as_secs_f64();
        self.period_operation_count = 0;
        self.mean_rate += (rate - self.mean_rate) * PERIOD_WEIGHT;
        self.mean_rate.max(rate)
    }

    /// Returns the least rate that the lane would have without `limit`.
    pub(super) fn estimate_demand(&self, limit: f64) -> f64 {
        let rate = self.mean_rate.max(self.recent_rate);
        if self.has_credit() {
            rate
        } else {
            rate.max(limit)
        }
    }
}

/// Returns the (f+1)-th highest of `rates`, which has one entry per lane. That lane or a busier one has
/// a correct owner.
pub fn find_correct_rate(rates: impl Iterator<Item = f64>) -> f64 {
    let mut rates: Vec<_> = rates.collect();
    rates.sort_by(|left, right| right.total_cmp(left));
    rates[(rates.len() - 1) / 3]
}
