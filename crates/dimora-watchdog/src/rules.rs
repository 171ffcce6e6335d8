//! The rules. Each is a pure function of one [`Observation`], and returns its measurement if it fires.
//!
//! Invariant: the budgeted rules are off in the cooldown. Any two quorums of complaints share a correct
//! node, so those rules end at most one view per cooldown, however they are tuned (P4).

use std::time::Duration;

use dimora_types::Rule;

use crate::limits::{
    BANK_OVERTAKE, COMMIT_ROUND_COUNT, COMMIT_SYNC_COUNT, DEADLINE, DEADLINE_IN_COOLDOWN,
    DISCONNECTION, DISCONNECTION_IN_COOLDOWN, LAG, LAG_IN_COOLDOWN, MAX_LAG, MAX_NEW_VIEW_TIMEOUT,
    NOMINAL_ROUND, OVERTAKE, REQUEST_AGE, SLOW_SYNC,
};
use crate::observation::Observation;

type Judge = fn(&Observation) -> Option<Duration>;

const BUDGETED_RULES: [(Rule, Judge); 4] = [
    (Rule::Lag, |it| check_limit(it.late_time, LAG.budget)),
    (Rule::BankLatency, |it| {
        check_limit(it.bank_overtake, BANK_OVERTAKE)
    }),
    (Rule::Deadline, |it| {
        check_limit(it.uncommitted_age, DEADLINE)
    }),
    (Rule::Unreachable, |it| {
        judge_disconnection(it, DISCONNECTION)
    }),
];

const PERMANENT_RULES: [(Rule, Judge); 8] = [
    (Rule::Lag, |it| {
        check_limit(it.very_late_time, LAG_IN_COOLDOWN.budget).or(check_limit(it.lag, MAX_LAG))
    }),
    (Rule::Lag, judge_staleness),
    (Rule::Overtake, |it| check_limit(it.overtake, OVERTAKE)),
    (Rule::RequestAge, judge_request_age),
    (Rule::Throughput, |it| {
        it.is_throughput_low.then_some(it.commit_lag.duration)
    }),
    (Rule::Deadline, |it| {
        let limit = DEADLINE_IN_COOLDOWN + it.awaited_round * COMMIT_ROUND_COUNT;
        check_limit(it.uncommitted_age, limit)
    }),
    (Rule::Unreachable, |it| {
        let is_absent = it.takeover.is_some_and(|it| it.is_successor_absent);
        let absence = is_absent.then_some(it.disconnected_time.real);
        absence.or(judge_disconnection(it, DISCONNECTION_IN_COOLDOWN))
    }),
    (Rule::NoProgress, judge_takeover),
];

/// Returns the rules that fire, each with its measurement.
pub fn list_violations(
    observation: &Observation,
    is_in_cooldown: bool,
) -> impl Iterator<Item = (Rule, Duration)> {
    let budgeted_rules = BUDGETED_RULES.iter().filter(move |_| !is_in_cooldown);
    (PERMANENT_RULES.iter().chain(budgeted_rules))
        .filter_map(|(rule, judge)| Some((*rule, judge(observation)?)))
}

fn check_limit(measured: Duration, limit: Duration) -> Option<Duration> {
    (measured >= limit).then_some(measured)
}

fn judge_disconnection(observation: &Observation, limit: Duration) -> Option<Duration> {
    let time = observation.disconnected_time;
    (time.round >= limit).then_some(time.real)
}

/// The primary's syncs have no part in the staleness, so this rule keeps its speed on slow disks. Only
/// this node's own ack can complete a certificate here one sync before any other node can know it.
fn judge_staleness(observation: &Observation) -> Option<Duration> {
    let staleness = observation.staleness;
    let link_allowance = staleness.longest_round_trip.saturating_sub(NOMINAL_ROUND) * 2;
    let limit = MAX_LAG.max(staleness.longest_own_sync + SLOW_SYNC) + link_allowance;
    check_limit(staleness.duration, limit)
}

/// P3. When the disks turn slow, a backup can be ahead of a correct primary. That primary's proposal waits
/// for two syncs, of which the clock counts only 2 s of the first, and its commit waits for four more.
fn judge_request_age(observation: &Observation) -> Option<Duration> {
    let proposal_lag = observation.proposal_lag;
    let proposal_limit = REQUEST_AGE + proposal_lag.longest_common_sync.saturating_sub(SLOW_SYNC);
    let commit_lag = observation.commit_lag;
    let mut commit_limit = REQUEST_AGE;
    if commit_lag.longest_own_sync > SLOW_SYNC {
        commit_limit += commit_lag.longest_own_sync * COMMIT_SYNC_COUNT;
    }
    check_limit(commit_lag.duration, commit_limit)
        .or(check_limit(proposal_lag.duration, proposal_limit))
}

fn judge_takeover(observation: &Observation) -> Option<Duration> {
    let takeover = observation.takeover?;
    let is_overdue = takeover.elapsed.round >= takeover.timeout
        || takeover.time_since_backup_commit >= MAX_NEW_VIEW_TIMEOUT;
    is_overdue.then_some(takeover.elapsed.real.max(takeover.time_since_backup_commit))
}
