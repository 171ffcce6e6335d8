//! L5: limits how fast this node acks each lane, so that a busy lane cannot delay the others.
//!
//! Each lane has a token bucket of operations. The buckets together are refilled at the rate that this
//! node's executor can take (`executor_rate.rs`), in equal parts to those that are not full (max-min
//! fairness). No bucket is refilled faster than the limit of `lane_rate.rs`, which protects every other
//! resource from the f busiest lanes. While nothing queues, that limit only bounds what a lane stores, so
//! the look-ups of repeat checks need only the share of the executor (`journal/import-speed.md`).
//!
//! Nothing that a peer claims enters the rates, and what waits for the master counts against no limit
//! (`unordered.rs`). So a slow master cannot throttle the load. Only a stall that the watchdog counts does.

mod account;
mod executor_rate;
mod lane_rate;
mod unordered;

use std::sync::Arc;
use std::time::Duration;

use dimora_types::SignedBatch;

use super::lane::{Lane, Load, Pacing};
use crate::config::Config;
use crate::environment::Environment;
pub use account::RateAccount;
use account::find_correct_rate;
use executor_rate::{ExecutorRate, Workload};
use lane_rate::{LaneRate, MAX_LIMIT_MULTIPLE};
pub use unordered::{MasterDelay, UnorderedLoad};

/// The part of a certificate's or the executor's delay that is not a queue. By withholding their acks, f nodes
/// can add the round trip to the farthest correct node. The total rate keeps the executor's queue this long.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(100);

/// The unexecuted operations of a lane are at most one per this many bytes of its budget. That is more
/// than the budget holds of single transfers, and bounds what hostile lanes add while the master stalls.
const BUDGET_BYTES_PER_OPERATION: usize = 128;

/// The least limit is one operation per second per this many bytes of a lane's standard budget. By default
/// that is 16,384, a third more than the busiest lane's peak.
const BUDGET_BYTES_PER_MIN_RATE: usize = 768;

/// The own lane counts as paced for this long after it has lacked credit. It then has its share
/// already, and a larger window would only make its small banks wait behind the others' backlog.
const PACED_DURATION: Duration = Duration::from_secs(1);

/// For this long after a quorum has returned, certificates are late because lost batches are fetched over new
/// connections. A lower limit would only hold back the outage's backlog.
const OUTAGE_REPAIR_DURATION: Duration = Duration::from_secs(2);

/// The lanes count as equally busy while none exceeds this multiple of the (f+1)-th busiest.
const MAX_EVEN_RATE_FACTOR: f64 = 2.0;

/// A bucket holds what the executor takes in this time.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// The work that waits in this node's queues, apart from the executor's.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// How late this node's own certificates are. That covers its links, and its peers' disks and verifiers.
    pub certificate_delay: Duration,
    /// The part of that which recent gaps between certificates explain.
    pub certificate_jitter: Duration,
    /// For how long the current group commit has been in flight.
    pub write_delay: Duration,
    /// The shortest recent group commit.
    pub write_baseline: Duration,
    pub master_delay: MasterDelay,
}

/// What this node acks of a lane that lacks credit. Its peers see the same batches, so theirs are similar.
#[derive(Clone, Copy, Debug)]
pub struct LaneShare {
    pub operations_per_s: f64,
    /// Negative after a large batch.
    pub credit: f64,
}

#[derive(Debug)]
pub struct AckPacer {
    pub executor: ExecutorRate,
    lane_rate: LaneRate,
    /// The sum over all lanes.
    unordered: UnorderedLoad,
    protected_rate: f64,
    own_share: Option<LaneShare>,
    own_lane_paced_until: Duration,
    /// The running time at which this node last lacked a quorum.
    outage_ended_at: Duration,
    updated_at: Duration,
}

impl AckPacer {
    pub fn new(config: &Config) -> Self {
        let min_rate = config.lane_budget_bytes.div_ceil(BUDGET_BYTES_PER_MIN_RATE) as f64;
        Self {
            executor: ExecutorRate::new(min_rate / 2.0, min_rate * MAX_LIMIT_MULTIPLE),
            lane_rate: LaneRate::new(min_rate / config.lane_budget_multiple as f64),
            unordered: UnorderedLoad::default(),
            protected_rate: 0.0,
            own_share: None,
            own_lane_paced_until: Duration::ZERO,
            outage_ended_at: Duration::ZERO,
            updated_at: Duration::ZERO,
        }
    }

    pub fn protected_rate(&self) -> f64 {
        self.protected_rate
    }

    pub fn own_share(&self) -> Option<LaneShare> {
        self.own_share
    }

    /// Sets each lane's limit to its budget plus its allowance for the master's lag.
    fn update_budgets(&mut self, env: &Environment, delay: MasterDelay, lanes: &mut [Lane]) {
        let budget_bytes = env.config.lane_budget_bytes;
        let budget = Load {
            bytes: budget_bytes,
            operation_count: budget_bytes.div_ceil(BUDGET_BYTES_PER_OPERATION),
        };
        let mut total_load = Load::default();
        for lane in lanes {
            // A node that catches up lacks commits that the master has made.
            let load = match env.is_voting() {
                true => lane.measure_unordered_load(),
                false => Load::default(),
            };
            total_load = total_load.add_load(load);
            let pacing = &mut lane.pacing;
            pacing
                .unordered
                .record_sample(load, delay, env.running_time());
            let allowance = (pacing.unordered).compute_allowance(budget, delay);
            pacing.allowance_bytes = allowance.bytes;
            pacing.limit = budget.add_load(allowance);
        }
        self.unordered
            .record_sample(total_load, delay, env.running_time());
    }

    fn measure_workload(&self, lanes: &mut [Lane]) -> Workload {
        let mut workload = Workload::default();
        for lane in lanes {
            workload.total_count += lane.measure_outstanding_load().operation_count;
            let queued_counts = (lane.pacing.unexecuted.iter())
                .take(self.executor.block_count())
                .map(|load| load.operation_count);
            workload.running_count += queued_counts.clone().next().unwrap_or(0);
            workload.queued_count += queued_counts.sum::<usize>();
        }
        workload.released_count = self.unordered.count_released_operations();
        workload
    }

    pub fn update_limits(&mut self, env: &Environment, backlog: Backlog, lanes: &mut [Lane]) {
        let running_time = env.running_time();
        self.update_budgets(env, backlog.master_delay, lanes);
        let workload = self.measure_workload(lanes);
        let total_rate = self.executor.update_rate(workload, running_time);
        // No peer can lengthen a write but by its batches, so only a slow disk gets an allowance for it.
        let write_allowance = DELAY_ALLOWANCE.min(backlog.write_baseline * 2);
        let jitter = backlog.certificate_jitter * u32::from(are_rates_even(lanes));
        let delay = (backlog.certificate_delay.saturating_sub(jitter))
            .min(running_time.saturating_sub(self.outage_ended_at + OUTAGE_REPAIR_DURATION))
            .max(self.executor.estimate_delay(workload, running_time))
            .saturating_sub(DELAY_ALLOWANCE)
            .max(backlog.write_delay.saturating_sub(write_allowance));
        if backlog.write_delay > DELAY_ALLOWANCE {
            self.lane_rate.record_late_write();
        }
        let accounts = lanes.iter_mut().map(|lane| &mut lane.pacing.rate_account);
        let mut accounts: Vec<_> = accounts.collect();
        if env.has_quorum {
            (self.lane_rate).update_limit(&mut accounts, env.node.index(), delay, running_time);
        } else {
            self.outage_ended_at = running_time;
            self.lane_rate.record_outage(running_time);
        }
        self.lane_rate.cap_limit(total_rate);
        if !accounts[env.node.index()].has_credit() {
            self.own_lane_paced_until = running_time + PACED_DURATION;
        }
        let is_paced = running_time < self.own_lane_paced_until;
        self.protected_rate = match is_paced {
            true => 0.0,
            false => compute_protected_rate(&accounts, env.node.index()),
        };
        self.refill_accounts(&mut accounts, total_rate, running_time);
        let own_account = &lanes[env.node.index()].pacing.rate_account;
        self.own_share = is_paced.then_some(LaneShare {
            operations_per_s: own_account.max_refill_rate,
            credit: own_account.credit,
        });
    }

    /// Takes the delivered batches of a lane that this node has not acked.
    pub fn charge_unacked_batches(&self, pacing: &mut Pacing, batches: &[Arc<SignedBatch>]) {
        for batch in batches {
            if self.lane_rate.must_pay_for_unacked(&pacing.rate_account) {
                pacing.charge_rate(batch);
            }
        }
    }

    fn refill_accounts(
        &mut self,
        accounts: &mut [&mut RateAccount],
        total_rate: f64,
        running_time: Duration,
    ) {
        let elapsed = running_time - self.updated_at;
        self.updated_at = running_time;
        let burst_count = total_rate * BURST_DURATION.as_secs_f64();
        let max_credit = burst_count.min(self.lane_rate.get_max_credit());
        let limit = self.lane_rate.get_current_limit();
        let max_refill = limit * elapsed.as_secs_f64();
        let is_uncongested = limit >= self.lane_rate.get_max_limit();
        let mut remaining_count = total_rate * elapsed.as_secs_f64();
        // The fullest go first, so that the others share what those do not take.
        accounts.sort_by(|left, right| right.credit.total_cmp(&left.credit));
        let account_count = accounts.len();
        for (index, account) in accounts.iter_mut().enumerate() {
            let equal_part = remaining_count / (account_count - index) as f64;
            let exempt_count = if is_uncongested {
                account.lookup_debt
            } else {
                0.0
            };
            let share = equal_part.min(max_refill + exempt_count);
            if !elapsed.is_zero() {
                account.max_refill_rate = share / elapsed.as_secs_f64();
            }
            let credit = (account.credit + share).min(max_credit);
            let refill = (credit - account.credit).max(0.0);
            remaining_count -= refill;
            account.lookup_debt = (account.lookup_debt - refill).max(0.0);
            account.credit = credit;
        }
    }
}

/// Returns false if up to f lanes are far busier than the rest. Their batches can then be what interrupts
/// the certificates.
fn are_rates_even(lanes: &[Lane]) -> bool {
    let rates = lanes.iter().map(|it| it.pacing.rate_account.recent_rate);
    rates.clone().fold(0.0, f64::max) <= MAX_EVEN_RATE_FACTOR * find_correct_rate(rates)
}

/// Returns by how much the busiest other lane exceeds the (f+1)-th busiest lane.
///
/// The f busiest lanes may be hostile, and take whatever the correct lanes give up under a delay. So a lane
/// below this rate does not give way, and the delay grows until it lowers the limit on the busiest ones. The
/// rate is near 0 among equally busy lanes, whose owners must all give way.
fn compute_protected_rate(accounts: &[&mut RateAccount], own_index: usize) -> f64 {
    let rates = accounts.iter().map(|it| it.recent_rate);
    let busiest_rate = rates.clone().fold(0.0, f64::max);
    if busiest_rate > accounts[own_index].recent_rate {
        busiest_rate - find_correct_rate(rates)
    } else {
        0.0
    }
}

#[cfg(test)]
mod tests;
