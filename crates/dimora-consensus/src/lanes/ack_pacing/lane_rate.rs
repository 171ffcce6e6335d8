//! The greatest rate at which this node acks any one lane, in operations per second.
//!
//! A lane that the executor can take may still use most of a disk, a link or a processor. All lanes have
//! the same limit, so a lower one binds only the busiest. It falls while this node's work waits in any queue.

use std::time::Duration;

use super::account::{RateAccount, find_correct_rate};

/// The limit falls when the mean delay exceeds this in two periods in a row.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_millis(500);

/// A bucket holds the limit for this time, or a period of the exempt rate.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// Batches that this node has not acked are charged up to a debt of the limit for this time.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(1);

/// The greatest limit, as a multiple of the least. It bounds what f lanes store while nothing queues.
pub const MAX_LIMIT_MULTIPLE: f64 = 8.0;

/// Large batches make the delay alternate between high and low periods. So the increase is far smaller
/// than the decrease, or the limit would stay at a rate at which all lanes wait.
const MAX_INCREASE_FACTOR: f64 = 1.125;
const MIN_DECREASE_FACTOR: f64 = 0.5;

/// While the limit binds more than f lanes, it doubles in this time.
const DOUBLING_TIME: Duration = Duration::from_millis(250);

/// The limit is at least this multiple of the rate that is exempt from it.
const EXEMPT_RATE_FACTOR: f64 = 1.25;

/// Without a queue, the limit may grow to this multiple of a correct lane's rate.
const UNCONGESTED_RATE_FACTOR: f64 = 1.5;

/// Lanes without credit raise the limit by a quarter per period, and by a tenth while writes are late.
/// The peers' limits can explain late certificates, but not late writes.
const LATE_DISK_DEMAND_FACTOR: f64 = 0.88;

#[derive(Debug)]
pub struct LaneRate {
    limit: f64,
    min_limit: f64,
    /// What the limit must be at least, given the other lanes' rates.
    exempt_limit: f64,
    /// The longest recent delay, which fades with a time constant of `PERIOD`.
    peak_delay: Duration,
    sampled_at: Duration,
    period_started_at: Duration,
    delay_sum: Duration,
    sample_count: u32,
    /// Set if a write has been late in this period.
    is_disk_late: bool,
    /// The mean delay of the previous period.
    previous_delay: Duration,
}

impl LaneRate {
    pub fn new(min_limit: f64) -> Self {
        Self {
            limit: min_limit * MAX_LIMIT_MULTIPLE,
            min_limit,
            exempt_limit: min_limit,
            peak_delay: Duration::ZERO,
            sampled_at: Duration::ZERO,
            period_started_at: Duration::ZERO,
            delay_sum: Duration::ZERO,
            sample_count: 0,
            is_disk_late: false,
            previous_delay: Duration::ZERO,
        }
    }

    /// A period is too long for the onset of a flood, so a delay lowers the limit at once.
    pub fn get_current_limit(&self) -> f64 {
        let factor = TARGET_DELAY.div_duration_f64(self.peak_delay.max(TARGET_DELAY));
        (self.limit * factor).max(self.exempt_limit.min(self.limit))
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

    /// Returns true if the lane also pays for the batches that were certified without this node's ack.
    /// A certificate needs only f+1 correct nodes, so a lane could otherwise use their credits in turn.
    /// The other lanes are spared, so that a node that has fallen behind can ack them at once.
    pub fn must_pay_for_unacked(&self, account: &RateAccount) -> bool {
        let max_debt = self.limit * MAX_DEBT_DURATION.as_secs_f64();
        account.recent_rate > self.exempt_limit && account.credit > -max_debt
    }

    /// Call it instead of [`Self::update_limit`] while this node lacks a quorum. Certificates are then late
    /// and all lanes idle, which is no queue, and the backlog will need the greatest limit at once.
    pub fn record_outage(&mut self, running_time: Duration) {
        *self = Self {
            limit: self.limit.max(self.get_max_limit()),
            exempt_limit: self.exempt_limit,
            sampled_at: running_time,
            period_started_at: running_time,
            ..Self::new(self.min_limit)
        };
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
        running_time: Duration,
    ) {
        let elapsed = running_time - std::mem::replace(&mut self.sampled_at, running_time);
        for account in accounts.iter_mut() {
            account.decay_recent_rate(elapsed);
        }
        self.record_delay(delay, elapsed);
        self.follow_correct_lanes(accounts, elapsed);
        let period = running_time - self.period_started_at;
        if period >= PERIOD {
            let rates = accounts.iter_mut().map(|it| it.finish_period(period));
            let rates: Vec<_> = rates.collect();
            let greatest_rate = rates.iter().copied().fold(0.0, f64::max);
            let correct_rate = find_correct_rate(rates.into_iter());
            let exempt_rate = self.find_exempt_rate(accounts, own_index);
            self.exempt_limit = self.min_limit.max(exempt_rate * EXEMPT_RATE_FACTOR);
            let has_busy_lane = greatest_rate > self.exempt_limit
                || (accounts.iter().any(|it| !it.has_credit())
                    && !is_correct_lane_blocked(accounts));
            self.adjust_limit(
                has_busy_lane.then_some(greatest_rate),
                correct_rate * UNCONGESTED_RATE_FACTOR,
            );
            self.limit = self.limit.max(self.exempt_limit);
            self.period_started_at = running_time;
            self.delay_sum = Duration::ZERO;
            self.sample_count = 0;
            self.is_disk_late = false;
        }
    }

    /// The delay is 0 between two large batches, although the lane that sends them has not slowed down.
    fn record_delay(&mut self, delay: Duration, elapsed: Duration) {
        // A longer delay could lower the limit no further, and would only take longer to fade.
        let max_delay = TARGET_DELAY.mul_f64(MAX_LIMIT_MULTIPLE);
        let decay = PERIOD.div_duration_f64(PERIOD + elapsed);
        self.peak_delay = delay.max(self.peak_delay.min(max_delay).mul_f64(decay));
        self.delay_sum += delay;
        self.sample_count += 1;
    }

    /// By this the limit needs no room for the load that many banks bring at once, and a backlog does not
    /// wait for a limit that its own cause has lowered.
    fn follow_correct_lanes(&mut self, accounts: &mut [&mut RateAccount], elapsed: Duration) {
        if is_correct_lane_blocked(accounts) && !self.is_disk_late {
            let factor = elapsed.div_duration_f64(DOUBLING_TIME).min(1.0).exp2();
            self.exempt_limit = self.get_current_limit() * factor;
            self.limit = self.limit.max(self.exempt_limit);
            for account in accounts {
                account.mean_rate = account.mean_rate.max(account.recent_rate);
            }
        }
    }

    /// Returns the greater demand of two lanes. One is the (f+1)-th busiest, since a correct owner refuses
    /// banks by itself. The other is the own lane, or the delay that the peers' limits cause in it would
    /// keep this node's limit low.
    fn find_exempt_rate(&self, accounts: &[&mut RateAccount], own_index: usize) -> f64 {
        let limit = match self.is_disk_late {
            true => self.limit * LATE_DISK_DEMAND_FACTOR,
            false => self.limit,
        };
        let correct_demand = find_correct_rate(accounts.iter().map(|it| it.estimate_demand(limit)));
        correct_demand.max(accounts[own_index].estimate_demand(limit))
    }

    /// `greatest_rate` is `None` unless a lane is above `exempt_limit`, or up to f lanes lack credit.
    fn adjust_limit(&mut self, greatest_rate: Option<f64>, uncongested_limit: f64) {
        let delay = self.delay_sum / self.sample_count;
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        // A queue that has halved needs no further decrease, and one that stands beside equally busy
        // lanes is not caused by the f busiest.
        let is_congested = previous_delay.min(delay) > TARGET_DELAY && delay >= previous_delay / 2;
        if is_congested && let Some(greatest_rate) = greatest_rate {
            let factor = TARGET_DELAY.div_duration_f64(previous_delay);
            self.limit = self.limit.min(greatest_rate) * factor.max(MIN_DECREASE_FACTOR);
        } else {
            let factor = TARGET_DELAY.div_duration_f64(delay.max(previous_delay));
            self.limit *= factor.clamp(1.0, MAX_INCREASE_FACTOR);
        }
        let max_limit = self.get_max_limit().max(uncongested_limit);
        self.limit = self.limit.clamp(self.min_limit, max_limit);
    }
}

/// If more than f lanes lack credit, a correct one does.
fn is_correct_lane_blocked(accounts: &[&mut RateAccount]) -> bool {
    let blocked_count = accounts.iter().filter(|it| !it.has_credit()).count();
    blocked_count > (accounts.len() - 1) / 3
}

#[cfg(test)]
mod tests;
