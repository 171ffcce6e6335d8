//! The links between the nodes, as their senders measure them.

use std::fmt::{self, Formatter};

use dimora_types::{LinkStatus, NodeId};
use serde::Serialize;

use super::report::NodeReport;

#[derive(Serialize)]
pub struct LinkFault {
    pub source: NodeId,
    pub target: NodeId,
    pub message: String,
}

/// Lists the faulty links to running nodes. That a stopped node has no links is no news.
pub fn list_link_faults(nodes: &[NodeReport]) -> Vec<LinkFault> {
    let running_nodes = || {
        nodes
            .iter()
            .filter(|it| it.role.is_some() || it.is_seen_voting)
    };
    let pairs = nodes
        .iter()
        .flat_map(|source| running_nodes().map(move |it| (source, it.node)));
    let find_fault = |(source, target): (&NodeReport, NodeId)| {
        Some(LinkFault {
            source: source.node,
            target,
            message: find_link(source, target)?.describe_fault()?,
        })
    };
    pairs.filter_map(find_fault).collect()
}

fn find_link(source: &NodeReport, target: NodeId) -> Option<&LinkStatus> {
    source.links.iter().find(|link| link.peer == target)
}

impl fmt::Display for LinkFault {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            source,
            target,
            message,
        } = self;
        write!(formatter, "node {source} to node {target}: {message}")
    }
}

/// Writes one row per node, with the worst of its links in each respect.
pub fn write_link_table(nodes: &[NodeReport], formatter: &mut Formatter<'_>) -> fmt::Result {
    let sources: Vec<_> = nodes.iter().filter(|it| !it.links.is_empty()).collect();
    if !sources.is_empty() {
        let header = "links of      up  longest round trip  highest loss        longest backlog";
        writeln!(formatter, "\n{header}")?;
    }
    for NodeReport { node, links, .. } in sources {
        let describe_worst = |get_value: fn(&LinkStatus) -> Option<f64>, unit| {
            let values = links
                .iter()
                .filter_map(|it| Some((get_value(it)?, it.peer)));
            match values.max_by(|left, right| left.0.total_cmp(&right.0)) {
                None => "-".to_owned(),
                Some((0.0, _)) => "none".to_owned(),
                Some((value, peer)) => format!("{value:.1}{unit} to {peer}"),
            }
        };
        let up_count = links.iter().filter(|link| link.state.is_up()).count();
        writeln!(
            formatter,
            "node {node:<3} {:>7}  {:<18}  {:<18}  {}",
            format!("{up_count}/{}", links.len()),
            describe_worst(|link| Some(link.round_trip_us? as f64 / 1e3), " ms"),
            describe_worst(|link| Some(f64::from(link.loss_ppm?) / 1e4), "%"),
            describe_worst(|link| Some(link.backlog_ms as f64), " ms"),
        )?;
    }
    Ok(())
}
