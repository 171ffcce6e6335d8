//! The status of the cluster. Its figures are vouched for by f+1 nodes, and those of one node are
//! that node's own claim.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_client::NodeFailure;
use dimora_types::{
    ClusterFile, Digest, Height, InstanceId, InstanceView, NodeId, Problem, ReplicaStatus, Role,
    ServiceStatus, TransferRates, View,
};
use serde::Serialize;

use super::backfill::Backfill;
use super::claims::{Claims, LedgerState};
use super::links::LinkReport;
use crate::output::{format_bank, format_time};

/// A node that is this far behind in ledger time is reported as behind.
const BEHIND_THRESHOLD: Duration = Duration::from_secs(3);

/// One node's further problems are left out, so that it cannot flood the report.
const MAX_NODE_PROBLEM_COUNT: usize = 16;

#[derive(Serialize)]
pub struct StatusReport {
    pub state: LedgerState,
    /// The nodes that have answered this machine.
    pub reached_node_count: usize,
    /// `None` if no node answers.
    pub view: Option<View>,
    pub master_primary: Option<NodeId>,
    /// The nodes that may not be the master's primary. Only `dimora status` asks for them.
    pub barred_nodes: Vec<NodeId>,
    pub block_height: Option<Height>,
    pub ledger_time: Option<String>,
    pub rates: Option<TransferRates>,
    pub has_quorum: bool,
    pub voting_node_count: usize,
    pub quorum: usize,
    /// The number of further nodes that may fail, of which one that backfills takes one. It is negative only
    /// without a quorum.
    pub quorum_margin: isize,
    #[serde(flatten)]
    pub backfill: Backfill,
    /// The time until the fast rules are at full sensitivity again.
    pub cooldown_remaining_ms: u64,
    /// False if too few nodes measure the instances, whose figures are then 0.
    pub is_measuring: bool,
    /// The master first.
    pub instances: Vec<InstanceReport>,
    pub nodes: Vec<NodeReport>,
    pub worst_banks: Vec<BankReport>,
    pub problems: Vec<ProblemReport>,
    /// `None` unless they were requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links: Option<Vec<LinkReport>>,
}

#[derive(Serialize)]
pub struct InstanceReport {
    pub instance: InstanceId,
    pub primary: NodeId,
    pub transfers_per_s: u64,
    pub lag_ms: u64,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub node: NodeId,
    pub address: String,
    pub region: String,
    /// `None` if the node does not answer, and then `error` says why.
    pub role: Option<Role>,
    pub error: Option<String>,
    /// True if f+1 nodes see this one vote.
    pub is_seen_voting: bool,
    /// True if the node answers that it hears a quorum, is seen voting and is not behind.
    pub is_voting: bool,
    /// The nodes that this one does not see vote, although f+1 nodes do.
    pub unheard_nodes: Vec<NodeId>,
    pub view: Option<View>,
    pub block_height: Option<Height>,
    /// In ledger time. `None` if the node does not know the time of its last block.
    pub behind_ms: Option<u128>,
    pub behind_blocks: Option<Height>,
    pub is_behind: bool,
    /// The node's own claim, which `backfilling_nodes` shows.
    #[serde(skip)]
    pub is_refilling: bool,
    /// The lanes that the node does not ack yet after a loss of data.
    pub recovering_lanes: Vec<NodeId>,
    /// Set while the node waits for a founding, which must list this value.
    pub founding_nonce: Option<Digest>,
    #[serde(flatten)]
    pub service: Option<ServiceStatus>,
}

#[derive(Serialize)]
pub struct BankReport {
    pub bank: String,
    pub delay_ms: u64,
}

#[derive(Serialize)]
pub struct ProblemReport {
    pub kind: &'static str,
    /// As the first of `reporters` gives it.
    pub message: String,
    pub reporters: Vec<NodeId>,
}

type Answer = Result<ReplicaStatus, NodeFailure>;

impl StatusReport {
    /// Returns true if blocks are executed and every node votes, on every lane. A node that cannot
    /// get its next block does not count, although it votes until it is far behind.
    pub fn is_complete(&self) -> bool {
        matches!(self.state, LedgerState::Flowing | LedgerState::Delayed)
            && self.voting_node_count == self.nodes.len()
            && !(self.problems.iter()).any(|problem| problem.kind == "block_unavailable")
            && (self.nodes.iter()).all(|node| node.is_voting && node.recovering_lanes.is_empty())
    }

    /// Returns true if every node answers, none has a block or has lost data, and too few vote for the
    /// others to join without a founding.
    pub fn can_be_founded(&self) -> bool {
        let is_founded =
            |node: &&NodeReport| node.role == Some(Role::Voting) && node.block_height == Some(0);
        let founded_count = self.nodes.iter().filter(is_founded).count();
        let waiting_nodes = (self.nodes.iter()).filter(|node| node.founding_nonce.is_some());
        let waiting_count = waiting_nodes.count();
        founded_count + waiting_count == self.nodes.len() && waiting_count >= self.quorum
    }

    /// Returns false while a node fetches or rebuilds old data, as after a restore from a snapshot, or
    /// has not checked its own yet.
    pub fn has_all_history(&self) -> bool {
        let kinds = [
            "incomplete_history",
            "unchecked_history",
            "damaged_log",
            "awaiting_repair",
        ];
        !self.backfill.is_history_at_risk
            && !(self.problems.iter()).any(|problem| kinds.contains(&problem.kind))
    }

    /// `answers` has one element per node.
    pub fn new(cluster: &ClusterFile, answers: &[Answer]) -> Self {
        let (committee, quorum) = (cluster.committee(), cluster.committee().quorum());
        let statuses = answers.iter().flatten().collect();
        let claims = Claims {
            statuses,
            committee,
        };
        let view = claims.find_vouched(|status| status.view);
        let ledger_time = claims.find_vouched(|status| status.ledger_time);
        let nodes: Vec<_> = (committee.nodes().zip(answers))
            .map(|(node, answer)| build_node_report(cluster, &claims, node, answer))
            .collect();
        // A node that is behind can complete a quorum, but it is no margin.
        let max_count = count_connected_voters(nodes.iter()).max(quorum);
        let voting_node_count = claims.count_voting_nodes().min(max_count);
        let worst_banks =
            (claims.find_worst_banks().into_iter()).map(|(bank, delay_ms)| BankReport {
                bank: format_bank(cluster, bank),
                delay_ms,
            });
        let cooldown_ms = claims.find_vouched(|status| status.watchdog.cooldown_remaining_ms);
        let problems = list_problems(answers);
        let backfill = Backfill::assess(&nodes, &problems);
        let quorum_margin =
            backfill.reduce_margin(voting_node_count as isize - quorum as isize, &nodes);
        Self {
            backfill,
            state: claims.assess_ledger(),
            reached_node_count: claims.statuses.len(),
            view,
            master_primary: view.map(|view| committee.get_master_primary(view)),
            block_height: claims.find_vouched(|status| status.block_height),
            ledger_time: ledger_time.filter(|time| time.0 > 0).map(format_time),
            rates: claims.find_rates(),
            has_quorum: voting_node_count >= quorum,
            voting_node_count,
            quorum,
            quorum_margin,
            cooldown_remaining_ms: cooldown_ms.unwrap_or(0),
            is_measuring: claims.is_vouched(|status| status.is_measuring),
            instances: (committee.instances())
                .filter_map(|instance| build_instance_report(&claims, instance, view?))
                .collect(),
            nodes,
            worst_banks: worst_banks.collect(),
            problems,
            links: None,
            barred_nodes: Vec::new(),
        }
    }
}

/// Returns the greatest n such that n of `voters` each hear n of them. Any that stop then leave as
/// many fewer, so it is a safe basis for the margin even if links between them are broken.
pub fn count_connected_voters<'a>(voters: impl Iterator<Item = &'a NodeReport>) -> usize {
    let voters: Vec<_> = voters.filter(|node| node.is_voting).collect();
    let count_heard = |node: &&NodeReport| {
        (voters
            .iter()
            .filter(|other| !node.unheard_nodes.contains(&other.node)))
        .count()
    };
    let heard_counts: Vec<_> = voters.iter().map(count_heard).collect();
    let is_reached = |n: &usize| heard_counts.iter().filter(|count| *count >= n).count() >= *n;
    (1..=voters.len()).rfind(is_reached).unwrap_or(0)
}

fn build_instance_report(
    claims: &Claims,
    instance: InstanceId,
    master: View,
) -> Option<InstanceReport> {
    let index = instance.index();
    let rotation = claims.find_vouched(|status| {
        let claimed = status.instances.get(index).map(|instance| instance.view);
        (claimed.filter(|claimed| claimed.master == master)).map_or(0, |it| it.rotation)
    })?;
    let measure = |status: &ReplicaStatus| {
        status
            .watchdog
            .instances
            .get(index)
            .cloned()
            .unwrap_or_default()
    };
    Some(InstanceReport {
        instance,
        primary: claims
            .committee
            .get_primary(instance, InstanceView { master, rotation }),
        transfers_per_s: claims.find_vouched(|status| measure(status).transfers_per_s)?,
        lag_ms: claims.find_vouched(|status| measure(status).lag_ms)?,
    })
}

fn build_node_report(
    cluster: &ClusterFile,
    claims: &Claims,
    node: NodeId,
    answer: &Answer,
) -> NodeReport {
    let (spec, status) = (&cluster.nodes()[node.index()], answer.as_ref().ok());
    // A node that has executed nothing since its start reports the time 0.
    let node_time = status.map(|it| it.ledger_time).filter(|time| time.0 > 0);
    let ledger_time = claims.find_vouched(|status| status.ledger_time);
    let behind =
        (ledger_time.zip(node_time)).map(|(time, node_time)| time.duration_since(node_time));
    let ledger_height = claims.find_vouched(|status| status.block_height);
    let behind_blocks =
        (ledger_height.zip(status)).map(|(height, it)| height.saturating_sub(it.block_height));
    let is_behind = behind_blocks > Some(0) && behind.is_none_or(|it| it >= BEHIND_THRESHOLD);
    let sees_voting = |status: &ReplicaStatus, other: NodeId| {
        (status.nodes.get(other.index())).is_some_and(|it| it.role == Some(Role::Voting))
    };
    let is_seen = |other| claims.is_vouched(|status| sees_voting(status, other));
    let is_unheard =
        |other: &NodeId| status.is_some_and(|it| !sees_voting(it, *other)) && is_seen(*other);
    let is_seen_voting = is_seen(node);
    let service = status.and_then(ReplicaStatus::get_own_service);
    NodeReport {
        node,
        address: spec.address.clone(),
        region: spec.region.clone(),
        role: status.map(|status| status.role),
        error: answer.as_ref().err().map(ToString::to_string),
        is_seen_voting,
        is_voting: is_seen_voting && !is_behind && service.is_some_and(ServiceStatus::is_voting),
        unheard_nodes: claims.committee.nodes().filter(is_unheard).collect(),
        view: status.map(|status| status.view),
        block_height: status.map(|status| status.block_height),
        behind_ms: behind.map(|behind| behind.as_millis()),
        behind_blocks,
        is_behind,
        is_refilling: status
            .is_some_and(|it| it.problems.contains(&Problem::RefillingHistory { node })),
        recovering_lanes: status.map_or(Vec::new(), |it| it.recovering_lanes.clone()),
        founding_nonce: status.and_then(find_founding_nonce),
        service: service.cloned(),
    }
}

fn find_founding_nonce(status: &ReplicaStatus) -> Option<Digest> {
    status.problems.iter().find_map(|problem| match problem {
        Problem::AwaitingFounding { nonce } => Some(*nonce),
        _ => None,
    })
}

/// Merges the reports of one kind about one node, and those of nodes that wait for the same event.
fn list_problems(answers: &[Answer]) -> Vec<ProblemReport> {
    let mut reports = BTreeMap::new();
    for (reporter, answer) in (0..).map(NodeId).zip(answers) {
        // Each node speaks for its own history.
        let is_hearsay = |problem: &&Problem| matches!(problem, Problem::RefillingHistory { node } if *node != reporter);
        let problems = answer
            .iter()
            .flat_map(|status| &status.problems)
            .filter(|it| !is_hearsay(it));
        for problem in problems.take(MAX_NODE_PROBLEM_COUNT) {
            let subject = match problem {
                Problem::AwaitingFounding { .. } | Problem::AwaitingLedger => None,
                _ => Some(problem.named_node().unwrap_or(reporter)),
            };
            let report =
                reports
                    .entry((problem.kind(), subject))
                    .or_insert_with(|| ProblemReport {
                        kind: problem.kind(),
                        message: problem.to_string(),
                        reporters: Vec::new(),
                    });
            report.reporters.push(reporter);
            report.reporters.dedup();
        }
    }
    reports.into_values().collect()
}
