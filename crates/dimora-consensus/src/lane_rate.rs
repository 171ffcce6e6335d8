//! L5: the rate at which this node acks each lane, in operations per second.
//!
//! The share of execution bounds a lane's queue, but not its throughput: one batch per round trip can
//! still take most of a disk, a link or a processor. All lanes have the same rate limit, so a lower
//! one binds only the busiest (max-min fairness). It falls while this node's work waits in any queue.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The limit falls when the mean delay exceeds this in two periods in a row. At twice this delay nodes
/// begin to refuse banks, and what those then give up would go to the lanes that ignore the delay.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_millis(500);

/// The least limit is one operation per second per this many bytes of a lane's budget. By default
/// that is 16,384, a third more than the busiest lane's peak.
const BUDGET_BYTES_PER_OPERATION: usize = 768;
const MAX_RATE: f64 = 1e9;

const INCREASE_FACTOR: f64 = 1.25;

/// The most that one period takes from the limit. A decrease leaves capacity unused, so it is steep only
/// as far as light lanes gain from it: the second value holds once they sum up to the least limit.
const MAX_DECREASE: RangeInclusive<f64> = 0.1..=0.5;

/// The weight of one period in a lane's mean rate. It is low, because a queue makes correct lanes
/// alternate between bursts and silence.
const PERIOD_WEIGHT: f64 = 0.125;

/// One lane's token bucket, and its measured rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateAccount {
    /// Negative after a batch that was larger than the credit.
    credit: f64,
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

    /// Returns the greater of the rate in the period and the mean rate.
    fn finish_period(&mut self, duration: Duration) -> f64 {
        let rate = self.period_operation_count as f64 / duration.as_secs_f64();
        self.period_operation_count = 0;
        self.mean_rate += (rate - self.mean_rate) * PERIOD_WEIGHT;
        self.mean_rate.max(rate)
    }
}

#[derive(Debug)]
pub struct LaneRate {
    limit: f64,
    min_limit: f64,
    updated_at: Duration,
    period_started_at: Duration,
    delay_sum: Duration,
    sample_count: u32,
    /// The mean delay of the previous period.
    previous_delay: Duration,
}

impl LaneRate {
    pub fn new(lane_budget_bytes: usize) -> Self {
        Self {
            limit: MAX_RATE,
            min_limit: lane_budget_bytes.div_ceil(BUDGET_BYTES_PER_OPERATION) as f64,
            updated_at: Duration::ZERO,
            period_started_at: Duration::ZERO,
            delay_sum: Duration::ZERO,
            sample_count: 0,
            previous_delay: Duration::ZERO,
        }
    }

    /// Samples `delay`, the longest of this node's queues, and refills `accounts`, which has one entry
    /// for each of the 3f+1 lanes.
    pub fn update_accounts(
        &mut self,
        accounts: &mut [&mut RateAccount],
        own_index: usize,
        delay: Duration,
        uptime: Duration,
    ) {
        self.delay_sum += delay;
        self.sample_count += 1;
        let period = uptime - self.period_started_at;
        if period >= PERIOD {
            let rates = accounts.iter_mut().map(|it| it.finish_period(period));
            let greatest_rate = rates.fold(0.0, f64::max);
            self.adjust_limit(&summarize_rates(accounts, own_index, greatest_rate));
            self.period_started_at = uptime;
            self.delay_sum = Duration::ZERO;
            self.sample_count = 0;
        }
        let refill = self.limit * (uptime - self.updated_at).as_secs_f64();
        let max_credit = self.limit * PERIOD.as_secs_f64();
        for account in accounts {
            account.credit = (account.credit + refill).min(max_credit);
        }
        self.updated_at = uptime;
    }

    fn adjust_limit(&mut self, rates: &RateSummary) {
        let delay = self.delay_sum / self.sample_count;
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        // A queue that shrinks needs no further decrease, and one that stands while all lanes are below
        // `min_limit` is not caused by their rates.
        let is_congested = previous_delay > TARGET_DELAY && delay >= previous_delay;
        if is_congested && rates.greatest > self.min_limit {
            let max_decrease = (MAX_DECREASE.end() * rates.light_sum / self.min_limit)
                .clamp(*MAX_DECREASE.start(), *MAX_DECREASE.end());
            let factor = TARGET_DELAY.div_duration_f64(previous_delay);
            self.limit = self.limit.min(rates.greatest) * factor.max(1.0 - max_decrease);
        } else {
            let factor = TARGET_DELAY.div_duration_f64(delay);
            self.limit *= factor.clamp(1.0, INCREASE_FACTOR);
        }
        let least_limit = self.min_limit.max(rates.exempt * INCREASE_FACTOR);
        self.limit = self.limit.max(least_limit).min(MAX_RATE);
    }
}

/// The lanes' rates at the end of a period, in operations per second.
struct RateSummary {
    greatest: f64,
    /// The greater of two mean rates. One is that of the (f+1)-th busiest lane, since it or a busier one
    /// has a correct owner, which refuses banks by itself. The other is the own lane's, or the delay that
    /// the peers' limits cause in it would lower this node's limit.
    exempt: f64,
    /// The sum of the mean rates of all but the f busiest lanes.
    light_sum: f64,
}

fn summarize_rates(accounts: &[&mut RateAccount], own_index: usize, greatest: f64) -> RateSummary {
    let mut rates: Vec<_> = accounts.iter().map(|account| account.mean_rate).collect();
    rates.sort_by(|left, right| right.total_cmp(left));
    let max_faulty = (rates.len() - 1) / 3;
    RateSummary {
        greatest,
        exempt: rates[max_faulty].max(accounts[own_index].mean_rate),
        light_sum: rates[max_faulty..].iter().sum(),
    }
}

#[cfg(test)]
mod tests;
