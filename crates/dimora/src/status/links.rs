//! The links between the nodes, as their senders report them.

use std::fmt::{self, Formatter};

use dimora_client::Client;
use dimora_types::{LinkStatus, NodeId};
use futures::future::join_all;
use serde::Serialize;

use super::report::NodeReport;

#[derive(Serialize)]
pub struct LinkReport {
    pub node: NodeId,
    #[serde(flatten)]
    pub status: LinkStatus,
}

/// Asks those of `nodes` that have answered. One that fails now has no links in the result.
pub async fn fetch_links(client: &Client, nodes: &[NodeReport]) -> Vec<LinkReport> {
    let ask_node = async |node: NodeId| {
        let links = client.get_links(node).await.unwrap_or_default();
        links
            .into_iter()
            .map(move |status| LinkReport { node, status })
    };
    let reached_nodes = nodes.iter().filter(|report| report.role.is_some());
    let answers = join_all(reached_nodes.map(|report| ask_node(report.node))).await;
    answers.into_iter().flatten().collect()
}

pub fn write_links(links: &[LinkReport], formatter: &mut Formatter<'_>) -> fmt::Result {
    write!(
        formatter,
        "\n\nnode  peer  round trip ms  loss %  congestion control"
    )?;
    for LinkReport { node, status } in links {
        write!(
            formatter,
            "\n{node:>4}  {:>4}  {:>13.1}  {:>6.2}  {}",
            status.peer,
            status.round_trip_us as f64 / 1e3,
            f64::from(status.loss_ppm) / 1e4,
            status.congestion_control
        )?;
    }
    Ok(())
}
