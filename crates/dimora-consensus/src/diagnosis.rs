//! Names the conditions that only an operator can end: a wrong clock, two processes with one key,
//! blocks that the peers have pruned or lost, and a rule version that this release lacks.
//!
//! What a node says about itself needs the claims of f+1 peers.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Height, NodeId, Problem, Progress, RuleVersion};

use crate::api::{Event, HaltReason};
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::sync::Synchronizer;
use crate::tally::find_nth_highest;
use crate::timers::ConditionTimer;

/// A condition is a problem once it has lasted this long. After a pause, for instance, the queued
/// announcements make every peer's clock look slow.
const MIN_DURATION: Duration = Duration::from_secs(2);

/// How long a committed block may take to reach a log.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Condition {
    problem: Problem,
    since: Duration,
    is_reported: bool,
}

#[derive(Debug, Default)]
pub struct Diagnosis {
    /// The conditions as of the last tick, by kind and node.
    conditions: BTreeMap<(&'static str, NodeId), Condition>,
    /// A committed height that is in the log of neither this node nor 2f peers.
    unlogged_height: ConditionTimer<Height>,
}

impl Diagnosis {
    pub fn list_problems(&self) -> Vec<Problem> {
        let reported = self
            .conditions
            .values()
            .filter(|condition| condition.is_reported);
        reported.map(|condition| condition.problem).collect()
    }

    pub fn is_block_unavailable(&self) -> bool {
        let is_match = |problem| matches!(problem, Problem::BlockUnavailable { .. });
        self.list_problems().into_iter().any(is_match)
    }

    /// Call it at each tick.
    pub fn update_problems(
        &mut self,
        local: LocalState,
        synchronizer: &Synchronizer,
        outbox: &mut Outbox,
    ) {
        let uptime = local.env.uptime();
        let previous = std::mem::take(&mut self.conditions);
        let is_block_lost = self.poll_lost_block(local);
        for (node, problem) in find_conditions(local, synchronizer, is_block_lost) {
            let key = (problem.kind(), node);
            let known = previous.get(&key);
            let since = known.map_or(uptime, |condition| condition.since);
            let is_reported = uptime >= since + MIN_DURATION;
            if is_reported && known.is_some_and(|condition| !condition.is_reported) {
                outbox.report(Event::ProblemFound(problem));
            }
            self.conditions.insert(
                key,
                Condition {
                    problem,
                    since,
                    is_reported,
                },
            );
        }
        check_rule_version(local, outbox);
    }

    /// Returns true if a committed block stays out of the logs of this node and of 2f peers, while this
    /// node gets no block. Restores that keep the journals can leave a block in none but the replaced
    /// directories. A log's last blocks may then be unprovable, so the logs need not end at one height.
    fn poll_lost_block(&mut self, local: LocalState) -> bool {
        let LocalState { env, execution, .. } = local;
        let is_unlogged = |height: &Height| {
            let lacking_count = count_claims(local, |it| it.block_height < *height);
            local.delivery().height() < *height && lacking_count + 1 >= env.committee.quorum()
        };
        let committed_height = local.delivery().committed_height();
        (self.unlogged_height).update_subject(committed_height, is_unlogged, env.uptime());
        self.unlogged_height.get_elapsed(env.uptime()) >= DELIVERY_TIMEOUT
            && !execution.is_busy(env, local.lanes)
            && env.uptime() >= execution.delivered_at() + DELIVERY_TIMEOUT
    }
}

/// Halts if f+1 peers announce blocks of a rule version that this release lacks.
fn check_rule_version(local: LocalState, outbox: &mut Outbox) {
    let responsive = local.peers.get_responsive(local.env.uptime());
    let versions = responsive.map(|(_, progress)| progress.rule_version);
    if let Some(version) = find_nth_highest(versions, local.env.committee.weak_quorum())
        && version > RuleVersion::CURRENT as u8
        && let Err(error) = RuleVersion::try_from(version)
    {
        outbox.halt(HaltReason::RuleVersion(error));
    }
}

fn count_claims(local: LocalState, is_claimed: impl Fn(&Progress) -> bool) -> usize {
    let responsive = local.peers.get_responsive(local.env.uptime());
    responsive
        .filter(|(_, progress)| is_claimed(progress))
        .count()
}

/// Returns each condition that holds now, with the node that it is about.
fn find_conditions(
    local: LocalState,
    synchronizer: &Synchronizer,
    is_block_lost: bool,
) -> Vec<(NodeId, Problem)> {
    let LocalState { env, peers, .. } = local;
    let mut conditions = Vec::new();

    let clocks = peers.read_clocks(env);
    let peer_clocks = (peers.iter())
        .filter_map(|(node, peer)| Some((node, peer.estimate_clock(env.node, env.now)?)));
    for (node, clock) in peer_clocks.chain([(env.node, env.now.wall)]) {
        if let Some(offset_ms) = clocks.find_clock_error_ms(clock) {
            conditions.push((node, Problem::WrongClock { node, offset_ms }));
        }
    }

    let mut duplicated_nodes = peers.list_duplicated_nodes(env.uptime());
    let witness_count = count_claims(local, |it| it.duplicated_nodes.contains(&env.node));
    if witness_count >= env.committee.weak_quorum() {
        duplicated_nodes.push(env.node);
    }
    for node in duplicated_nodes {
        conditions.push((node, Problem::DuplicateProcess { node }));
    }

    if synchronizer.block_sync().is_next_block_pruned() || is_block_lost {
        let height = local.delivery().height() + 1;
        conditions.push((env.node, Problem::BlockUnavailable { height }));
    }
    conditions
}
