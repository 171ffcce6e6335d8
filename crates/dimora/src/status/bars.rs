//! The nodes that the operators have barred from leading the master.

use dimora_client::Client;
use dimora_types::NodeId;
use futures::future::join_all;

use super::report::NodeReport;

/// Returns the nodes that f+1 of those that have answered name as barred.
pub async fn fetch_barred_nodes(client: &Client, nodes: &[NodeReport]) -> Vec<NodeId> {
    let reached_nodes = nodes.iter().filter(|report| report.role.is_some());
    let answers = join_all(reached_nodes.map(|report| client.get_barred_nodes(report.node))).await;
    let cluster = client.cluster();
    let is_vouched = |node: &NodeId| {
        let claims = answers.iter().flatten().filter(|list| list.contains(node));
        claims.count() >= cluster.committee().weak_quorum()
    };
    cluster.committee().nodes().filter(is_vouched).collect()
}
