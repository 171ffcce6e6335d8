//! What must hold at every tick of an attack, while all correct nodes and their links are healthy.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Height, InstanceView, NodeId, Role, Tip, View};

use super::retention::NodeSample;
use crate::record::Record;
use crate::violation::{CheckResult, require};

/// W7: two round trips, after f fetches from members that do not answer.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// W6: the deadline of a batch outside and inside the cooldown.
const DEADLINES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(15)];
/// How long one node may take longer than the others to complain.
const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(1);

/// A value that is timed within one view.
struct Timed<T> {
    value: T,
    view: InstanceView,
    since: Duration,
}

#[derive(Default)]
pub struct AttackMonitor {
    /// For each node, a tip that its watchdog has counted and that some other node has not.
    accepted_tips: BTreeMap<NodeId, Timed<Tip>>,
    /// Heights that all correct nodes know to be certified, and that none has in a block.
    certified_heights: Option<Timed<Vec<Height>>>,
    /// The only correct node that does not complain.
    abstainer: Option<Timed<NodeId>>,
}

fn has_accepted(sample: &NodeSample<'_>, tip: Tip) -> bool {
    let find_parent = |tip: &Tip| Some(sample.replica.find_master_proposal(*tip)?.parent);
    let mut ancestors = std::iter::successors(sample.state.accepted_tip, find_parent);
    sample.state.committed_height >= tip.height
        || ancestors.find(|ancestor| ancestor.height <= tip.height) == Some(tip)
}

impl AttackMonitor {
    /// `nodes` are all correct nodes.
    pub fn check_tick(
        &mut self,
        nodes: &[NodeSample<'_>],
        is_in_cooldown: bool,
        now: Duration,
    ) -> CheckResult {
        for NodeSample { node, state, .. } in nodes {
            require!(
                Participation,
                state.role == Role::Voting && state.has_quorum,
                "node {node} has the role {:?}, has_quorum = {}",
                state.role,
                state.has_quorum
            );
        }
        let views = nodes.iter().map(|sample| sample.state.view);
        let view = views.max().unwrap_or_default();
        self.check_one_chain(nodes, view, now)?;
        self.check_complaints(nodes, view, DEADLINES[usize::from(is_in_cooldown)], now)
    }

    fn check_one_chain(
        &mut self,
        nodes: &[NodeSample<'_>],
        view: InstanceView,
        now: Duration,
    ) -> CheckResult {
        let find_dissenter = |tip| {
            let mut others = nodes.iter();
            others.find(|other| !other.state.is_leaving_view && !has_accepted(other, tip))
        };
        self.accepted_tips
            .retain(|_, tip| tip.view == view && find_dissenter(tip.value).is_some());
        for sample in nodes.iter().filter(|sample| sample.state.view == view) {
            // A tip that the watchdog has not counted cannot make its node a veto.
            let value = sample.state.counted_tip;
            let proposal = sample.replica.find_master_proposal(value);
            if proposal.is_some_and(|proposal| proposal.view == view) {
                let tip = Timed {
                    value,
                    view,
                    since: now,
                };
                self.accepted_tips.entry(sample.node).or_insert(tip);
            }
            let Some(tip) = self.accepted_tips.get(&sample.node) else {
                continue;
            };
            require!(
                OneChain,
                now < tip.since + ACCEPTANCE_TIMEOUT,
                "node {} accepted height {} at {:.3?}, and node {:?} has neither accepted nor refuted it",
                sample.node,
                tip.value.height,
                tip.since,
                find_dissenter(tip.value).map(|other| other.node.0)
            );
        }
        Ok(())
    }

    fn check_complaints(
        &mut self,
        nodes: &[NodeSample<'_>],
        view: InstanceView,
        deadline: Duration,
        now: Duration,
    ) -> CheckResult {
        let is_logged = |heights: &[Height]| {
            nodes.iter().any(|sample| {
                let mut pairs = sample.state.logged_lane_heights.iter().zip(heights);
                pairs.all(|(logged, certified)| logged >= certified)
            })
        };
        self.certified_heights
            .take_if(|heights| heights.view.master != view.master || is_logged(&heights.value));
        let heights = self.certified_heights.get_or_insert_with(|| {
            let all_heights = nodes.iter().map(|it| it.state.certified_heights.clone());
            let value = all_heights.reduce(|lowest, heights| {
                (lowest.into_iter().zip(heights).map(|(a, b)| a.min(b))).collect()
            });
            Timed {
                value: value.unwrap_or_default(),
                view,
                since: now,
            }
        });
        let abstainers = list_abstainers(nodes);
        require!(
            Complaints,
            now < heights.since + deadline + COMPLAINT_TIMEOUT || abstainers.is_empty(),
            "a batch has been certified since {:.3?}, and {abstainers:?} do not complain",
            heights.since
        );
        Ok(())
    }

    /// Notes how near the correct nodes are to replacing the primary of `view`.
    pub fn record_complaints(
        &mut self,
        nodes: &[NodeSample<'_>],
        (view, is_primary_correct): (View, bool),
        now: Duration,
        record: &mut Record,
    ) {
        let abstainers = list_abstainers(nodes);
        if is_primary_correct {
            let accusers = nodes.iter().filter(|sample| sample.is_complaining);
            record.max_accuser_count = record.max_accuser_count.max(accusers.count());
        }
        self.abstainer
            .take_if(|it| it.view.master != view || abstainers != [it.value]);
        if let [value] = abstainers[..] {
            let abstainer = Timed {
                value,
                view: view.into(),
                since: now,
            };
            if now >= self.abstainer.get_or_insert(abstainer).since + COMPLAINT_TIMEOUT {
                record.vetoes.entry(view).or_insert(value);
            }
        }
    }
}

fn list_abstainers(nodes: &[NodeSample<'_>]) -> Vec<NodeId> {
    let abstainers = (nodes.iter()).filter(|it| !it.is_complaining && !it.state.is_leaving_view);
    abstainers.map(|sample| sample.node).collect()
}
