//! The rules. Each is a pure function of one [`Observation`], and returns its measurement if it fires.
//!
//! Invariant: the budgeted rules are off in the cooldown. Any two quorums of complaints share a correct
//! node, so those rules end at most one view per cooldown, however they are tuned (P4).

use std::time::Duration;

use dimora_types::Rule;

use crate::limits::{
    BANK_OVERTAKE, CATCH_UP_LAG, COMMIT_ROUND_COUNT, COMMIT_SYNC_COUNT, DEADLINE,
    DEADLINE_IN_COOLDOWN, DISCONNECTION, DISCONNECTION_IN_COOLDOWN, LAG, MAX_NEW_VIEW_TIMEOUT,
    ONSET_ALLOWANCE, OVERTAKE, PROPOSAL_ROUND_COUNT, REQUEST_AGE, SLOW_SYNC,
    SUSPENDED_NEW_VIEW_TIMEOUT,
};
use crate::observation::Observation;

type Judge = fn(&Observation) -> Option<Duration>;

#[rustfmt::skip]
const BUDGETED_RULES: [(Rule, Judge); 4] = [
    (Rule::Lag, |it| check_limit(it.delays.late_time, LAG.budget)),
    (Rule::BankLatency, |it| check_limit(it.delays.bank_overtake, BANK_OVERTAKE)),
    (Rule::Deadline, |it| judge_deadline(it, DEADLINE)),
    (Rule::Unreachable, |it| judge_disconnection(it, DISCONNECTION)),
];

#[rustfmt::skip]
const PERMANENT_RULES: [(Rule, Judge); 9] = [
    (Rule::Lag, judge_long_lag),
    (Rule::Overtake, |it| check_limit(it.delays.overtake, OVERTAKE)),
    (Rule::RequestAge, judge_request_age),
    (Rule::Throughput, |it| it.delays.is_throughput_low.then_some(it.delays.commit_lag)),
    (Rule::Deadline, |it| judge_deadline(it, DEADLINE_IN_COOLDOWN)),
    (Rule::Unreachable, |it| judge_disconnection(it, DISCONNECTION_IN_COOLDOWN)),
    (Rule::Unreachable, |it| it.is_primary_recovering.then_some(Duration::ZERO)),
    (Rule::Unreachable, judge_absence),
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

fn judge_long_lag(observation: &Observation) -> Option<Duration> {
    let limits = observation.delays.select_long_lag_limits();
    let mut budget = limits.budget;
    if observation.delays.lag < CATCH_UP_LAG {
        budget += limits.catch_up_budget;
    }
    check_limit(observation.delays.very_late_time, budget)
}

/// P3. When the disks turn slow, a backup can be ahead of a correct primary. That primary's proposal waits
/// for two syncs, and its commit for four more.
fn judge_request_age(observation: &Observation) -> Option<Duration> {
    let latencies = observation.latencies;
    let proposal_limit = REQUEST_AGE.max(latencies.common_sync + ONSET_ALLOWANCE);
    let mut commit_limit = REQUEST_AGE;
    if latencies.own_sync > SLOW_SYNC {
        commit_limit += latencies.own_sync * COMMIT_SYNC_COUNT;
    }
    check_limit(observation.delays.commit_lag, commit_limit)
        .or(check_limit(observation.delays.proposal_lag, proposal_limit))
}

/// W6: only the master's commit of a batch's height ends its time, whatever is proposed.
fn judge_deadline(observation: &Observation, limit: Duration) -> Option<Duration> {
    let allowance = observation
        .latencies
        .get_round_allowance(COMMIT_ROUND_COUNT)
        + observation.awaited_round * COMMIT_ROUND_COUNT;
    check_limit(observation.delays.uncommitted_age, limit + allowance)
}

fn judge_disconnection(observation: &Observation, limit: Duration) -> Option<Duration> {
    let allowance = observation
        .latencies
        .get_link_allowance(PROPOSAL_ROUND_COUNT);
    check_limit(observation.disconnected_time, limit + allowance)
}

/// R3: in a fast cluster, a successor that is not a responsive voter is passed at once.
fn judge_absence(observation: &Observation) -> Option<Duration> {
    let allowance = observation
        .latencies
        .get_round_allowance(PROPOSAL_ROUND_COUNT);
    check_limit(observation.takeover?.absence?, allowance)
}

fn judge_takeover(observation: &Observation) -> Option<Duration> {
    let takeover = observation.takeover?;
    let latencies = observation.latencies;
    let timeout = takeover.timeout + latencies.get_round_allowance(COMMIT_ROUND_COUNT);
    // The doubling goes on, so that some successor gets enough time.
    let suspended_timeout =
        (SUSPENDED_NEW_VIEW_TIMEOUT + latencies.own_sync * COMMIT_SYNC_COUNT).max(takeover.timeout);
    check_limit(takeover.elapsed, timeout)
        .or(check_limit(
            takeover.time_since_backup_commit,
            MAX_NEW_VIEW_TIMEOUT,
        ))
        .or(
            check_limit(takeover.time_since_view_changes, suspended_timeout)
                .filter(|_| observation.has_slow_voter),
        )
}
