//! Names the conditions that only an operator can end: a wrong clock, two processes with one key,
//! blocks that the peers have pruned, a recovery during a stall, a primary whose stalls follow one bank,
//! and a rule version that this release lacks.
//!
//! What a node says about itself needs the claims of f+1 peers.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{BankId, Height, NodeId, Problem, Progress, RuleVersion};

use crate::api::{Event, HaltReason};
use crate::context::Context;
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::FAULT_TIMEOUT;

#[derive(Debug)]
struct Condition {
    problem: Problem,
    since: Duration,
    is_reported: bool,
}

/// What other components have found.
#[derive(Clone, Copy, Debug)]
pub struct Symptoms {
    /// The next block, if every peer has been asked for it in vain.
    pub unavailable_height: Option<Height>,
    pub is_recovery_stalled: bool,
    /// The master's primary, and the bank whose requests coincide with its stalls.
    pub stall_target: Option<(NodeId, BankId)>,
}

/// The conditions as of the last tick, by kind and node.
#[derive(Debug, Default)]
pub struct Diagnosis(BTreeMap<(&'static str, NodeId), Condition>);

impl Diagnosis {
    pub fn list_problems(&self) -> Vec<Problem> {
        let reported = self.0.values().filter(|condition| condition.is_reported);
        reported.map(|condition| condition.problem).collect()
    }

    pub fn update_diagnosis(&mut self, symptoms: Symptoms, peers: &Peers, context: &mut Context) {
        let (previous, uptime) = (std::mem::take(&mut self.0), context.now.uptime);
        for (node, problem) in self.find_conditions(symptoms, peers, context) {
            let key = (problem.kind(), node);
            let known = previous.get(&key);
            let since = known.map_or(uptime, |condition| condition.since);
            // After a pause, for instance, the queued announcements briefly make every peer's clock look slow.
            let is_reported = uptime >= since + FAULT_TIMEOUT;
            if is_reported && known.is_some_and(|condition| !condition.is_reported) {
                context.outbox.report(Event::ProblemFound(problem));
            }
            let condition = Condition {
                problem,
                since,
                is_reported,
            };
            self.0.insert(key, condition);
        }
        let responsive = peers.get_responsive(uptime);
        let versions = responsive.map(|(_, progress)| progress.rule_version);
        if let Some(version) = find_nth_highest(versions, context.committee.weak_quorum())
            && version > RuleVersion::CURRENT as u8
            && let Err(error) = RuleVersion::try_from(version)
        {
            context.outbox.halt(HaltReason::RuleVersion(error));
        }
    }

    fn find_conditions(
        &self,
        symptoms: Symptoms,
        peers: &Peers,
        context: &Context,
    ) -> Vec<(NodeId, Problem)> {
        let (clocks, uptime) = (peers.read_clocks(context), context.now.uptime);
        let peer_clocks =
            (peers.iter()).filter_map(|(node, peer)| Some((node, peer.estimate_clock(uptime)?)));
        let mut conditions = Vec::new();
        for (node, clock) in peer_clocks.chain([(context.node, context.now.wall)]) {
            if let Some(offset_ms) = clocks.find_clock_error_ms(clock) {
                conditions.push((node, Problem::WrongClock { node, offset_ms }));
            }
        }
        let is_attested = |claims: &dyn Fn(&Progress) -> bool| {
            let witnesses = peers.get_responsive(uptime).filter(|(_, it)| claims(it));
            witnesses.count() >= context.committee.weak_quorum()
        };
        let own =
            Some(context.node).filter(|own| is_attested(&|it| it.duplicated_nodes.contains(own)));
        for node in peers.list_duplicated_peers(uptime).into_iter().chain(own) {
            conditions.push((node, Problem::DuplicateProcess { node }));
        }
        // A peer that claims the next block and withholds it must not hide the cause. So it suffices
        // that f+1 peers have pruned that block, and that no other has supplied it.
        if let Some(height) = symptoms.unavailable_height
            && is_attested(&|progress| progress.first_block_height > height)
        {
            conditions.push((context.node, Problem::BlockUnavailable { height }));
        }
        if let Some((node, bank)) = symptoms.stall_target {
            conditions.push((node, Problem::TargetedStalls { node, bank }));
        }
        if symptoms.is_recovery_stalled {
            conditions.push((context.node, Problem::RecoveryStalled));
        }
        conditions
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::testing::{create_components, set_uptime};

    #[test]
    fn pruned_block_is_reported_after_the_timeout_and_only_on_f_plus_1_claims() {
        let height = Height(1);
        let symptoms = Symptoms {
            unavailable_height: Some(height),
            is_recovery_stalled: false,
            stall_target: None,
        };
        for (claim_count, expected) in [(1, [0, 0, 0]), (2, [0, 0, 1])] {
            let (_, _, mut peers, mut context) = create_components(NodeId(3));
            let mut diagnosis = Diagnosis::default();
            let problem_counts = [0, 1999, 2000].map(|uptime_ms| {
                set_uptime(uptime_ms, &mut peers, &mut context);
                for peer in (0..claim_count).map(NodeId) {
                    let mut progress = peers[peer].last_progress().unwrap().clone();
                    progress.first_block_height = height + 1;
                    peers[peer].record_progress(Arc::new(progress), context.now.uptime);
                }
                diagnosis.update_diagnosis(symptoms, &peers, &mut context);
                diagnosis.list_problems().len()
            });
            assert_eq!(problem_counts, expected);
        }
    }
}
