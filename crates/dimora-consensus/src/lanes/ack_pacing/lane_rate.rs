//! The greatest rate at which this node acks any one lane, in operations per second.
//!
//! A lane that the executor can take may still use most of a disk, a link or a processor. All lanes have
//! the same limit, so a lower one binds only the busiest. It falls while this node's work waits in any queue.

use std::time::Duration;

/// The limit falls when the mean delay exceeds this in two periods in a row. At twice this delay nodes
/// begin to refuse banks, and what those then give up would go to the lanes that ignore the delay.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_millis(500);

/// A bucket holds the limit for this time, or a period of the exempt rate.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// The least limit is one operation per second per this many bytes of a lane's budget. By default
/// that is 16,384, a third more than the busiest lane's peak.
const BUDGET_BYTES_PER_OPERATION: usize = 768;

/// The greatest limit, as a multiple of the least. It bounds what f lanes store while nothing queues.
const MAX_LIMIT_MULTIPLE: f64 = 8.0;

/// Large batches make the delay alternate between high and low periods. So the increase is far smaller
/// than the decrease, or the limit would stay at a rate at which all lanes wait.
const MAX_INCREASE_FACTOR: f64 = 1.125;
const MIN_DECREASE_FACTOR: f64 = 0.5;

/// The limit is at least this multiple of the rate that is exempt from it.
const EXEMPT_RATE_FACTOR: f64 = 1.25;

/// Without a queue, the limit may grow to this multiple of that rate, so that it leaves room for bursts.
const UNCONGESTED_EXEMPT_RATE_FACTOR: f64 = 2.0;

/// Lanes without credit raise the limit by a quarter per period, and by a tenth while writes are late.
/// The peers' limits can explain late certificates, but not late writes.
const LATE_DISK_DEMAND_FACTOR: f64 = 0.88;

/// The weight of one period in a lane's mean rate. It is low, because a queue makes correct lanes
/// alternate between bursts and silence.
const PERIOD_WEIGHT: f64 = 0.125;

/// One lane's token bucket, and its measured rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateAccount {
    /// Negative after a batch that was larger than the credit.
    pub(super) credit: f64,
    /// The part of the missing credit that was spent on the look-ups of repeat checks.
    pub(super) lookup_debt: f64,
    period_operation_count: usize,
    mean_rate: f64,
}

impl RateAccount {
    pub fn has_credit(&self) -> bool {
        self.credit >= 0.0
    }

    pub fn charge_operations(&mut self, operation_count: usize) {
        self.credit -= operation_count as f64;
        self.period_operation_count += operation_count;
    }

    /// Notes that `lookup_count` of the operations that were just charged are look-ups.
    pub fn record_lookups(&mut self, lookup_count: usize) {
        self.lookup_debt += lookup_count as f64;
    }

    /// Returns the greater of the rate in the period and the mean rate.
    fn finish_period(&mut self, duration: Duration) -> f64 {
        let rate = self.period_operation_count as f64 / duration.as_secs_f64();
        self.period_operation_count = 0;
        self.mean_rate += (rate - self.mean_rate) * PERIOD_WEIGHT;
        self.mean_rate.max(rate)
    }

    /// Returns the least rate that the lane would have without `limit`.
    fn estimate_demand(&self, limit: f64) -> f64 {
        if self.has_credit() {
            self.mean_rate
        } else {
            self.mean_rate.max(limit)
        }
    }
}

#[derive(Debug)]
pub struct LaneRate {
    limit: f64,
    min_limit: f64,
    /// What the limit must be at least, given the other lanes' rates.
    exempt_limit: f64,
    last_delay: Duration,
    period_started_at: Duration,
    delay_sum: Duration,
    sample_count: u32,
    /// Set if a write has been late in this period.
    is_disk_late: bool,
    /// The mean delay of the previous period.
    previous_delay: Duration,
}

impl LaneRate {
    pub fn new(lane_budget_bytes: usize) -> Self {
        let min_limit = lane_budget_bytes.div_ceil(BUDGET_BYTES_PER_OPERATION) as f64;
        Self {
            limit: min_limit * MAX_LIMIT_MULTIPLE,
            min_limit,
            exempt_limit: min_limit,
            last_delay: Duration::ZERO,
            period_started_at: Duration::ZERO,
            delay_sum: Duration::ZERO,
            sample_count: 0,
            is_disk_late: false,
            previous_delay: Duration::ZERO,
        }
    }

    /// A period is too long for the onset of a flood, so a delay lowers the limit at once while it lasts.
    pub fn get_current_limit(&self) -> f64 {
        let factor = TARGET_DELAY.div_duration_f64(self.last_delay.max(TARGET_DELAY));
        (self.limit * factor).max(self.exempt_limit.min(self.limit))
    }

    pub fn min_limit(&self) -> f64 {
        self.min_limit
    }

    /// Returns the limit of the f busiest lanes while nothing queues and the others are idle.
    pub fn get_max_limit(&self) -> f64 {
        self.min_limit * MAX_LIMIT_MULTIPLE
    }

    /// Lanes that lack credit raise the limit, even if it is the executor that they wait for.
    pub fn cap_limit(&mut self, executor_rate: f64) {
        self.limit = self.limit.min(executor_rate.max(self.get_max_limit()));
    }

    pub fn get_max_credit(&self) -> f64 {
        (self.limit * BURST_DURATION.as_secs_f64()).max(self.exempt_limit * PERIOD.as_secs_f64())
    }

    pub fn record_late_write(&mut self) {
        self.is_disk_late = true;
    }

    /// Samples `delay`, the longest of this node's queues. `accounts` has one entry for each lane.
    pub fn update_limit(
        &mut self,
        accounts: &mut [&mut RateAccount],
        own_index: usize,
        delay: Duration,
        uptime: Duration,
    ) {
        self.last_delay = delay;
        self.delay_sum += delay;
        self.sample_count += 1;
        let period = uptime - self.period_started_at;
        if period >= PERIOD {
            let rates = accounts.iter_mut().map(|it| it.finish_period(period));
            let greatest_rate = rates.fold(0.0, f64::max);
            let exempt_rate = self.find_exempt_rate(accounts, own_index);
            self.adjust_limit(greatest_rate, exempt_rate);
            self.period_started_at = uptime;
            self.delay_sum = Duration::ZERO;
            self.sample_count = 0;
            self.is_disk_late = false;
        }
    }

    /// Returns the greater demand of two lanes. One is the (f+1)-th busiest, since it or a busier one has
    /// a correct owner, which refuses banks by itself. The other is the own lane, or the delay that the
    /// peers' limits cause in it would keep this node's limit low.
    fn find_exempt_rate(&self, accounts: &[&mut RateAccount], own_index: usize) -> f64 {
        let limit = self.limit
            * if self.is_disk_late {
                LATE_DISK_DEMAND_FACTOR
            } else {
                1.0
            };
        let demands = accounts.iter().map(|it| it.estimate_demand(limit));
        let mut demands: Vec<_> = demands.collect();
        let own_demand = demands[own_index];
        demands.sort_by(|left, right| right.total_cmp(left));
        demands[(demands.len() - 1) / 3].max(own_demand)
    }

    fn adjust_limit(&mut self, greatest_rate: f64, exempt_rate: f64) {
        let delay = self.delay_sum / self.sample_count;
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        // A queue that has halved needs no further decrease, and one that stands while all lanes are below
        // `min_limit` is not caused by their rates.
        let is_congested = previous_delay.min(delay) > TARGET_DELAY && delay >= previous_delay / 2;
        if is_congested && greatest_rate > self.min_limit {
            let factor = TARGET_DELAY.div_duration_f64(previous_delay);
            self.limit = self.limit.min(greatest_rate) * factor.max(MIN_DECREASE_FACTOR);
        } else {
            let factor = TARGET_DELAY.div_duration_f64(delay.max(previous_delay));
            self.limit *= factor.clamp(1.0, MAX_INCREASE_FACTOR);
        }
        let max_limit = self
            .get_max_limit()
            .max(exempt_rate * UNCONGESTED_EXEMPT_RATE_FACTOR);
        let limit = self.limit.clamp(self.min_limit, max_limit);
        self.exempt_limit = self.min_limit.max(exempt_rate * EXEMPT_RATE_FACTOR);
        self.limit = limit.max(self.exempt_limit);
    }
}

#[cfg(test)]
mod tests;
