//! The nodes that still fetch or rebuild history, as after a snapshot or a restore.
//!
//! Such a node counts for the quorum, but protects none of that history. If owners emptied further disks as soon as
//! the previous nodes vote, the last copy could be lost. So it counts as one of the f nodes that may fail.

use dimora_types::{NodeId, Role};
use serde::Serialize;

use super::report::{NodeReport, ProblemReport};

#[derive(Serialize)]
pub struct Backfill {
    pub backfilling_nodes: Vec<NodeId>,
    /// Set if there is such a node.
    pub is_history_at_risk: bool,
}

/// Returns true for the releases that do not report `refilling_history`.
fn precedes_refill_reports(version: &str) -> bool {
    ["0.1.", "0.2.", "0.3."]
        .iter()
        .any(|prefix| version.starts_with(prefix))
}

impl Backfill {
    pub fn assess(nodes: &[NodeReport], problems: &[ProblemReport]) -> Self {
        let get_oldest_height =
            |node: &NodeReport| Some(node.service.as_ref()?.oldest_block_height);
        // The log of a node with an empty disk starts at block 1 too.
        let voters = nodes.iter().filter(|node| node.role == Some(Role::Voting));
        // Release 0.3.0 cannot fetch the oldest block of a pruned log.
        let fetchable_height = match voters.filter_map(get_oldest_height).min() {
            Some(height @ 2..) => height.saturating_add(1),
            _ => 1,
        };
        // Release 0.3.0 reports only this problem. A node that has just pruned its older blocks reports none.
        let lacks_fetchable_blocks = |node: &NodeReport| {
            let mut incomplete = problems.iter().filter(|it| it.kind == "incomplete_history");
            (node.service.as_ref())
                .is_some_and(|it| precedes_refill_reports(&it.version.to_string()))
                && incomplete.any(|problem| problem.reporters.contains(&node.node))
                && get_oldest_height(node) > Some(fetchable_height)
        };
        let backfilling_nodes: Vec<_> = (nodes.iter())
            .filter(|node| node.is_refilling || lacks_fetchable_blocks(node))
            .map(|node| node.node)
            .collect();
        Self {
            is_history_at_risk: !backfilling_nodes.is_empty(),
            backfilling_nodes,
        }
    }

    /// Lowers `margin`, which the voting nodes give, by those of them that backfill. They still vote, so it stays at 0.
    pub fn reduce_margin(&self, margin: isize, nodes: &[NodeReport]) -> isize {
        let voters = (self.backfilling_nodes.iter()).filter(|node| nodes[node.index()].is_voting);
        (margin - voters.count() as isize).max(margin.min(0))
    }
}
