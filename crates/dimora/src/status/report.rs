//! Combines the nodes' claims so that f hostile nodes cannot invent a figure.
//!
//! Each figure is the (f+1)-th highest claim, so a correct node vouches for at least that value.
//! With fewer than f+1 answers it is the lowest claim, and the report has no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_client::NodeFailure;
use dimora_types::{
    BankId, ClusterFile, Height, InstanceId, InstanceView, NodeId, ReplicaStatus, Role, View,
};
use serde::Serialize;

use crate::output::{format_bank, format_time};

/// A node that is this far behind in ledger time is reported as behind.
const BEHIND_THRESHOLD: Duration = Duration::from_secs(3);
const WORST_BANK_COUNT: usize = 5;

#[derive(Serialize)]
pub struct StatusReport {
    /// `None` if no node answers.
    pub view: Option<View>,
    pub master_primary: Option<NodeId>,
    pub block_height: Option<Height>,
    pub ledger_time: Option<String>,
    pub has_quorum: bool,
    pub voting_node_count: usize,
    pub quorum: usize,
    /// The number of further nodes that may fail. It is negative without a quorum.
    pub quorum_margin: isize,
    /// The time until the fast rules are at full sensitivity again.
    pub cooldown_remaining_ms: u64,
    /// The master first.
    pub instances: Vec<InstanceReport>,
    pub nodes: Vec<NodeReport>,
    pub worst_banks: Vec<BankReport>,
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
    pub view: Option<View>,
    pub block_height: Option<Height>,
    /// In ledger time.
    pub behind_ms: Option<u128>,
    pub is_behind: bool,
    /// The lanes that the node does not ack yet after a loss of data.
    pub recovering_lanes: Vec<NodeId>,
}

#[derive(Serialize)]
pub struct BankReport {
    pub bank: String,
    pub delay_ms: u64,
}

struct Claims<'a> {
    statuses: Vec<&'a ReplicaStatus>,
    weak_quorum: usize,
}

impl Claims<'_> {
    fn find_vouched<T: Ord>(&self, get_claim: impl Fn(&ReplicaStatus) -> T) -> Option<T> {
        let mut claims: Vec<_> = self
            .statuses
            .iter()
            .map(|status| get_claim(status))
            .collect();
        claims.sort();
        claims.into_iter().rev().take(self.weak_quorum).next_back()
    }

    fn find_worst_banks(&self) -> Vec<(BankId, u64)> {
        let delays: Vec<BTreeMap<_, _>> = (self.statuses.iter())
            .map(|status| {
                status
                    .watchdog
                    .worst_banks
                    .iter()
                    .map(|it| (it.bank, it.delay_ms))
            })
            .map(Iterator::collect)
            .collect();
        let banks: BTreeSet<_> = delays.iter().flat_map(BTreeMap::keys).collect();
        let mut worst: Vec<_> = (banks.into_iter())
            .filter_map(|bank| {
                let mut claims: Vec<_> = delays.iter().filter_map(|it| it.get(bank)).collect();
                claims.sort();
                Some((*bank, *claims.into_iter().nth_back(self.weak_quorum - 1)?))
            })
            .collect();
        worst.sort_by_key(|&(_, delay_ms)| std::cmp::Reverse(delay_ms));
        worst.truncate(WORST_BANK_COUNT);
        worst
    }
}

impl StatusReport {
    /// Returns true if every node votes, on every lane.
    pub fn is_complete(&self) -> bool {
        self.voting_node_count == self.nodes.len()
            && self
                .nodes
                .iter()
                .all(|node| node.recovering_lanes.is_empty())
    }

    /// `answers` has one element per node.
    pub fn new(cluster: &ClusterFile, answers: &[Result<ReplicaStatus, NodeFailure>]) -> Self {
        let (committee, quorum) = (cluster.committee(), cluster.committee().quorum());
        let statuses = answers.iter().flatten().collect();
        let claims = Claims {
            statuses,
            weak_quorum: committee.weak_quorum(),
        };
        let view = claims.find_vouched(|status| status.view);
        let ledger_time = claims.find_vouched(|status| status.ledger_time);
        // Nodes that answer this machine may still be cut off from each other.
        let voting_node_count = usize::min(
            claims
                .statuses
                .iter()
                .filter(|status| status.role == Role::Voting)
                .count(),
            claims
                .find_vouched(|status| status.voting_node_count)
                .unwrap_or(0) as usize,
        );

        let instances = committee.instances().filter_map(|instance| {
            let index = instance.index();
            let rotation = claims.find_vouched(|status| {
                let claimed = status.instances.get(index).map(|instance| instance.view);
                claimed
                    .filter(|claimed| Some(claimed.master) == view)
                    .map_or(0, |it| it.rotation)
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
                primary: committee.get_primary(
                    instance,
                    InstanceView {
                        master: view?,
                        rotation,
                    },
                ),
                transfers_per_s: claims.find_vouched(|status| measure(status).transfers_per_s)?,
                lag_ms: claims.find_vouched(|status| measure(status).lag_ms)?,
            })
        });
        let nodes =
            committee
                .nodes()
                .zip(cluster.nodes())
                .zip(answers)
                .map(|((node, spec), answer)| {
                    let status = answer.as_ref().ok();
                    let behind = ledger_time
                        .zip(status)
                        .map(|(time, it)| time.duration_since(it.ledger_time));
                    NodeReport {
                        node,
                        address: spec.address.clone(),
                        region: spec.region.clone(),
                        role: status.map(|status| status.role),
                        error: answer.as_ref().err().map(ToString::to_string),
                        view: status.map(|status| status.view),
                        block_height: status.map(|status| status.block_height),
                        behind_ms: behind.map(|behind| behind.as_millis()),
                        is_behind: behind >= Some(BEHIND_THRESHOLD),
                        recovering_lanes: status
                            .map_or(Vec::new(), |it| it.recovering_lanes.clone()),
                    }
                });
        let worst_banks =
            (claims.find_worst_banks().into_iter()).map(|(bank, delay_ms)| BankReport {
                bank: format_bank(cluster, bank),
                delay_ms,
            });
        let cooldown_ms = claims.find_vouched(|status| status.watchdog.cooldown_remaining_ms);
        Self {
            view,
            master_primary: view.map(|view| committee.get_master_primary(view)),
            block_height: claims.find_vouched(|status| status.block_height),
            ledger_time: ledger_time.filter(|time| time.0 > 0).map(format_time),
            has_quorum: voting_node_count >= quorum,
            voting_node_count,
            quorum,
            quorum_margin: voting_node_count as isize - quorum as isize,
            cooldown_remaining_ms: cooldown_ms.unwrap_or(0),
            instances: instances.collect(),
            nodes: nodes.collect(),
            worst_banks: worst_banks.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::TestCluster;
    use dimora_types::{BankDelay, Timestamp, WatchdogStatus};

    use super::*;

    fn create_status(view: u64, time_ms: u64, delayed_bank: u32) -> ReplicaStatus {
        let delay = BankDelay {
            bank: BankId(delayed_bank),
            delay_ms: 300,
        };
        ReplicaStatus {
            node: NodeId(0),
            role: Role::Voting,
            view: View(view),
            master_primary: NodeId(0),
            block_height: time_ms / 10,
            ledger_time: Timestamp(time_ms),
            voting_node_count: 13,
            quorum: 9,
            recovering_lanes: Default::default(),
            agreed_height: 0,

            certification_baseline_ms: 0,
            certification_delay_ms: 0,
            instances: Vec::new(),
            nodes: Vec::new(),
            is_measuring: true,
            problems: Vec::new(),
            watchdog: WatchdogStatus {
                worst_banks: vec![delay; 5],
                ..WatchdogStatus::default()
            },
        }
    }

    #[test]
    fn f_hostile_nodes_change_no_figure() {
        for lie in [0, u64::MAX] {
            let mut answers = vec![Ok(create_status(2, 60_000, 1)); 13];
            answers[..4].fill(Ok(create_status(lie, lie, 2)));
            answers[12] = Ok(create_status(2, 50_000, 1));
            let report = StatusReport::new(&TestCluster::new(13, 2).file, &answers);
            assert_eq!(
                (report.view, report.master_primary),
                (Some(View(2)), Some(NodeId(2)))
            );
            assert_eq!((report.block_height, report.quorum_margin), (Some(6000), 4));
            assert_eq!(
                report
                    .worst_banks
                    .iter()
                    .map(|it| &it.bank)
                    .collect::<Vec<_>>(),
                ["bank-1"]
            );
            assert!(report.nodes[12].is_behind && !report.nodes[11].is_behind);
        }
    }

    #[test]
    fn nodes_that_answer_but_do_not_reach_each_other_are_no_quorum() {
        let status = ReplicaStatus {
            voting_node_count: 7,
            ..create_status(0, 1000, 1)
        };
        let report = StatusReport::new(&TestCluster::new(13, 2).file, &vec![Ok(status); 13]);
        assert_eq!((report.has_quorum, report.quorum_margin), (false, -2));
    }
}
