//! Names the conditions that only an operator can end: a wrong clock, two processes with one key,
//! blocks that the peers have pruned or lost, and a rule version that this release lacks.
//!
//! What a node says about itself needs the claims of f+1 peers.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Height, NodeId, Problem, RuleVersion};

use super::Replica;
use crate::api::{Event, HaltReason};
use crate::tally::find_nth_highest;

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

/// The conditions as of the last tick, by kind and node.
#[derive(Debug, Default)]
pub struct Diagnosis(BTreeMap<(&'static str, NodeId), Condition>);

impl Diagnosis {
    pub fn list_problems(&self) -> Vec<Problem> {
        let reported = self.0.values().filter(|condition| condition.is_reported);
        reported.map(|condition| condition.problem).collect()
    }
}

impl Replica {
    pub(super) fn update_diagnosis(&mut self) {
        let (previous, uptime) = (std::mem::take(&mut self.diagnosis.0), self.env.uptime());
        for (node, problem) in self.find_conditions() {
            let key = (problem.kind(), node);
            let known = previous.get(&key);
            let since = known.map_or(uptime, |condition| condition.since);
            let is_reported = uptime >= since + MIN_DURATION;
            if is_reported && known.is_some_and(|condition| !condition.is_reported) {
                self.outbox.report(Event::ProblemFound(problem));
            }
            let condition = Condition {
                problem,
                since,
                is_reported,
            };
            self.diagnosis.0.insert(key, condition);
        }
        let responsive = self.peers.get_responsive(uptime);
        let versions = responsive.map(|(_, progress)| progress.rule_version);
        if let Some(version) = find_nth_highest(versions, self.env.committee.weak_quorum())
            && version > RuleVersion::CURRENT as u8
            && let Err(error) = RuleVersion::try_from(version)
        {
            self.outbox.halt(HaltReason::RuleVersion(error));
        }
    }

    fn find_conditions(&self) -> Vec<(NodeId, Problem)> {
        let (clocks, uptime) = (self.peers.read_clocks(&self.env), self.env.uptime());
        let peer_clocks = (self.peers.iter()).filter_map(|(node, peer)| {
            Some((node, peer.estimate_clock(self.env.node, self.env.now)?))
        });
        let mut conditions = Vec::new();
        for (node, clock) in peer_clocks.chain([(self.env.node, self.env.now.wall)]) {
            if let Some(offset_ms) = clocks.find_clock_error_ms(clock) {
                conditions.push((node, Problem::WrongClock { node, offset_ms }));
            }
        }
        let witness_count = (self.peers.get_responsive(uptime))
            .filter(|(_, progress)| progress.duplicated_nodes.contains(&self.env.node))
            .count();
        let own = (witness_count >= self.env.committee.weak_quorum()).then_some(self.env.node);
        for node in self
            .peers
            .list_duplicated_nodes(self.env.uptime())
            .into_iter()
            .chain(own)
        {
            conditions.push((node, Problem::DuplicateProcess { node }));
        }
        if let Some(height) = self.find_pruned_height().or(self.find_lost_height()) {
            conditions.push((self.env.node, Problem::BlockUnavailable { height }));
        }
        conditions
    }

    /// Returns the next height if it is committed, and stays out of the logs of this node and of 2f peers.
    /// Restores that keep the journals can leave a block in none but the replaced directories.
    fn find_lost_height(&self) -> Option<Height> {
        let (height, uptime) = (self.execution.delivery().height(), self.env.uptime());
        let lacking_count = (self.peers.get_responsive(uptime))
            .filter(|(_, progress)| progress.block_height <= height)
            .count();
        let is_overdue = self.execution.delivery().committed_height() > height
            && !self.execution.is_busy(&self.env, &self.lanes)
            && uptime >= self.execution.delivered_at() + DELIVERY_TIMEOUT;
        (is_overdue && lacking_count + 1 >= self.env.committee.quorum()).then_some(height + 1)
    }

    /// A peer that claims the next block and withholds it must not hide the cause. So it suffices
    /// that f+1 peers have pruned that block, and that no other has supplied it.
    fn find_pruned_height(&self) -> Option<Height> {
        let next_height = self.execution.delivery().height() + 1;
        let pruned_count = (self.peers.get_responsive(self.env.uptime()))
            .filter(|(_, progress)| progress.first_block_height > next_height)
            .count();
        (pruned_count >= self.env.committee.weak_quorum()
            && self.synchronizer.block_sync().has_received_nothing())
        .then_some(next_height)
    }
}
