//! What the banks have experienced in a case, and its comparison with the case's limits.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use dimora_types::{BankId, Height};

use super::{BANK_COUNT, PEAK_PER_S, SCALE};
use crate::Simulation;

/// Latency is normal up to this multiple of the warm-up's p99.
const NORMAL_FACTOR: f64 = 1.5;
/// The first requests of the warm-up also wait for their connections.
const BASELINE_DURATION: Duration = Duration::from_millis(1500);
const MAX_DUPLICATE_SHARE: f64 = 0.02;
/// Apart from the time that the backlog needs.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub min_goodput_per_s: f64,
    pub max_wait: Duration,
    pub max_attempt_p99: Duration,
    pub max_replacement_count: usize,
    pub max_small_bank_error_share: f64,
    pub max_catch_up_time: Option<Duration>,
    /// The requests per second that the cluster can carry after the trouble.
    pub capacity_per_s: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The transfers per second whose receipts arrived during the case.
    pub goodput_per_s: f64,
    /// From a request's first attempt to its receipt, or to the end of the run.
    pub longest_wait: Duration,
    /// From a call to its receipt or its error.
    pub attempt_p99: Duration,
    /// Of all attempts, and of those of the smaller half of the banks.
    pub error_share: f64,
    pub small_bank_error_share: f64,
    /// Of the requests that correct lanes have ordered.
    pub duplicate_share: f64,
    pub replacement_count: usize,
    /// The requests that were unanswered when the last event ended.
    pub backlog: f64,
    /// From then until the last slow request was answered. `None` if latency stayed high.
    pub recovery_time: Option<Duration>,
    /// Of the joining node, if it has caught up.
    pub catch_up_time: Option<Duration>,
    /// The busiest uplink and the busiest downlink, over the whole run.
    pub max_mbit_per_s: [f64; 2],
    pub baseline_p99: Duration,
    first_height: Height,
}

fn find_p99(mut durations: Vec<Duration>) -> Duration {
    durations.sort_unstable();
    durations
        .get(durations.len() * 99 / 100)
        .copied()
        .unwrap_or_default()
}

fn find_share(flags: impl Iterator<Item = bool>) -> f64 {
    let (set_count, count) =
        flags.fold((0, 0), |sums, flag| (sums.0 + u32::from(flag), sums.1 + 1));
    f64::from(set_count) / f64::from(count.max(1))
}

fn is_measured(bank: Option<BankId>) -> bool {
    bank.is_some_and(|bank| bank.0 <= BANK_COUNT)
}

/// Lists the period of each request's wait, answered or not.
fn list_waits(simulation: &Simulation) -> impl Iterator<Item = Range<Duration>> {
    simulation
        .list_waits()
        .filter(|(bank, _)| is_measured(*bank))
        .map(|(_, period)| period)
}

impl Report {
    /// Call it at the end of the warm-up.
    pub(super) fn new(simulation: &Simulation) -> Self {
        let recent =
            list_waits(simulation).filter(|it| it.start + BASELINE_DURATION >= simulation.now());
        Self {
            baseline_p99: find_p99(recent.map(|it| it.end - it.start).collect()),
            first_height: simulation.history().height(),
            ..Self::default()
        }
    }

    /// Returns the end of the last wait that was not normal, or the time of the last error.
    pub(super) fn find_recovery_end(&self, simulation: &Simulation) -> Duration {
        let max_wait = self.baseline_p99.mul_f64(NORMAL_FACTOR);
        let slow_waits = list_waits(simulation).filter(|it| it.end - it.start > max_wait);
        let attempts = simulation.record().attempts.iter();
        let errors = attempts.filter(|it| it.error.is_some() && is_measured(it.bank));
        let ends = slow_waits
            .map(|it| it.end)
            .chain(errors.map(|it| it.finished_at));
        ends.max().unwrap_or_default()
    }

    pub(super) fn measure_run(&mut self, simulation: &Simulation, period: Range<Duration>) {
        let record = simulation.record();
        let completions = record.completions.iter();
        let answered =
            completions.filter(|it| period.contains(&it.completed_at) && is_measured(it.bank));
        let transfer_count: usize = answered.map(|it| it.transfer_count).sum();
        self.goodput_per_s =
            transfer_count as f64 * f64::from(SCALE) / (period.end - period.start).as_secs_f64();

        let waits = list_waits(simulation).filter(|it| it.end >= period.start);
        self.longest_wait = waits.map(|it| it.end - it.start).max().unwrap_or_default();

        let attempts = (record.attempts.iter())
            .filter(|it| period.contains(&it.started_at) && is_measured(it.bank));
        self.attempt_p99 = find_p99(
            attempts
                .clone()
                .map(|it| it.finished_at - it.started_at)
                .collect(),
        );
        self.error_share = find_share(attempts.clone().map(|it| it.error.is_some()));
        let small = attempts.filter(|it| it.bank > Some(BankId(BANK_COUNT / 2)));
        self.small_bank_error_share = find_share(small.map(|it| it.error.is_some()));

        self.duplicate_share = self.find_duplicate_share(simulation);
        self.max_mbit_per_s = [0, 1].map(|direction| {
            let byte_counts = record.link_byte_counts.values().map(|it| it[direction]);
            byte_counts.max().unwrap_or(0) as f64 * 8e-6 / simulation.now().as_secs_f64()
        });
        self.replacement_count = record.replacements.len();
    }

    fn find_duplicate_share(&self, simulation: &Simulation) -> f64 {
        let (correct_nodes, mut digests) = (simulation.get_correct_nodes(), HashSet::new());
        let blocks = simulation
            .history()
            .blocks()
            .skip(self.first_height.0 as usize);
        let batches = blocks.flat_map(|block| &block.batches);
        let batches = batches.filter(|batch| correct_nodes.contains(&batch.lane()));
        let requests = batches.flat_map(|batch| batch.requests());
        find_share(requests.map(|request| !digests.insert(request.digest())))
    }

    /// Returns each limit that the run has missed, by the name of its figure.
    pub fn list_misses(&self, limits: &Limits) -> BTreeMap<&'static str, String> {
        let backlog_time =
            Duration::from_secs_f64(self.backlog / (limits.capacity_per_s - PEAK_PER_S));
        let max_recovery_time = MAX_RECOVERY_TIME + backlog_time;
        let is_late = |time: Option<Duration>, limit| time.is_none_or(|time| time > limit);
        let checks = [
            (
                "goodput",
                self.goodput_per_s < limits.min_goodput_per_s,
                format!("{:.0}", limits.min_goodput_per_s),
            ),
            (
                "wait",
                self.longest_wait > limits.max_wait,
                format!("{:.2?}", limits.max_wait),
            ),
            (
                "p99",
                self.attempt_p99 > limits.max_attempt_p99,
                format!("{:.0?}", limits.max_attempt_p99),
            ),
            (
                "small_bank_errors",
                self.small_bank_error_share > limits.max_small_bank_error_share,
                format!("{}%", limits.max_small_bank_error_share * 100.0),
            ),
            (
                "duplicates",
                self.duplicate_share > MAX_DUPLICATE_SHARE,
                format!("{}%", MAX_DUPLICATE_SHARE * 100.0),
            ),
            (
                "replacements",
                self.replacement_count > limits.max_replacement_count,
                limits.max_replacement_count.to_string(),
            ),
            (
                "recovery",
                is_late(self.recovery_time, max_recovery_time),
                format!("{max_recovery_time:.1?}"),
            ),
            (
                "catch_up",
                limits
                    .max_catch_up_time
                    .is_some_and(|limit| is_late(self.catch_up_time, limit)),
                format!("{:.1?}", limits.max_catch_up_time.unwrap_or_default()),
            ),
        ];
        let misses = checks.into_iter().filter(|(_, is_missed, _)| *is_missed);
        misses.map(|(name, _, limit)| (name, limit)).collect()
    }
}
