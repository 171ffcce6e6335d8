//! The options, errors and results of the steps of a founding that reach the nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use dimora_client::{FoundingError, FoundingRound};
use dimora_types::{ClusterFile, Founding, NodeId};
use serde_json::json;

use crate::exit::ExitStatus;
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, format_nodes, print_diagnostic};

#[derive(Args)]
pub struct RoundOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// The longest wait for 2f+1 nodes, and again for the first block
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    /// Do not ask this node, because it falsely claims a ledger; at most f nodes
    #[arg(long = "ignore-node", value_name = "INDEX")]
    ignored_nodes: Vec<u8>,
}

impl RoundOptions {
    pub fn create_round(&self, cluster: &ClusterFile) -> Result<FoundingRound> {
        let mut round = FoundingRound::new(cluster.clone()).map_err(convert_error)?;
        round.timeout = self.timeout;
        round.ignored_nodes = self.ignored_nodes.iter().copied().map(NodeId).collect();
        let committee = cluster.committee();
        for node in &round.ignored_nodes {
            let is_member = node.index() < committee.node_count();
            ensure!(
                is_member,
                "--ignore-node: node {node} is not in the cluster"
            );
        }
        ensure!(
            round.ignored_nodes.len() <= committee.max_faulty(),
            "--ignore-node names {} nodes, and at most {} can be faulty",
            round.ignored_nodes.len(),
            committee.max_faulty()
        );
        Ok(round)
    }
}

pub fn convert_error(error: FoundingError) -> anyhow::Error {
    let status = match error {
        FoundingError::Timeout { .. } => ExitStatus::Unknown,
        _ => ExitStatus::Rejected,
    };
    status.into_error(error)
}

pub fn warn_about_absent_nodes(founding: &Founding, cluster: &ClusterFile) {
    let is_listed = |node: &NodeId| founding.founders.iter().any(|it| it.node == *node);
    let nodes = cluster.committee().nodes();
    let absent_nodes: Vec<_> = nodes.filter(|node| !is_listed(node)).collect();
    if !absent_nodes.is_empty() {
        print_diagnostic(format_args!(
            "warning: the founding does not list node {}, so it is unknown whether a ledger exists \
             there; a node without data joins by itself",
            format_nodes(&absent_nodes)
        ));
    }
}

/// `founding` is `None` if the ledger ran already.
pub fn print_outcome(
    founding: Option<&Founding>,
    cluster: &ClusterFile,
    output: Output,
) -> Result<()> {
    let founders = founding.iter().flat_map(|founding| &founding.founders);
    let nodes: Vec<_> = founders.map(|founder| founder.node).collect();
    let report = json!({
        "cluster_id": cluster.cluster_id(),
        "is_new": founding.is_some(),
        "founders": nodes,
    });
    let text = match founding {
        Some(_) => format!("Founded the ledger on node {}.", format_nodes(&nodes)),
        None => "The ledger exists and runs, so it needs no founding.".to_owned(),
    };
    output.print(&report, text)
}
