//! The nodes that vote, and still fetch older blocks from the others, as after a snapshot.
//!
//! Such a node counts for the quorum, but protects none of those blocks. If owners emptied further disks as soon as
//! the previous nodes vote, the last copy could be lost.

use dimora_types::{NodeId, Role};
use serde::Serialize;

use super::report::{NodeReport, ProblemReport};

#[derive(Serialize)]
pub struct Backfill {
    pub backfilling_nodes: Vec<NodeId>,
    /// Set if there is such a node, and the loss of f more disks would leave under f+1 copies of the oldest blocks.
    pub is_history_at_risk: bool,
}

impl Backfill {
    pub fn assess(nodes: &[NodeReport], problems: &[ProblemReport], quorum: usize) -> Self {
        let get_oldest_height =
            |node: &NodeReport| Some(node.service.as_ref()?.oldest_block_height);
        // The log of a node with an empty disk starts at block 1 too.
        let voters = nodes.iter().filter(|node| node.role == Some(Role::Voting));
        let heights = voters.filter_map(get_oldest_height);
        // A segment starts with the proposal before it, so the oldest block of a pruned log cannot be fetched.
        let fetchable_height = match heights.clone().min() {
            Some(height @ 2..) => height.saturating_add(1),
            _ => 1,
        };
        let holder_count = heights.filter(|height| *height <= fetchable_height).count();
        // A node that has only pruned its older blocks reports no problem.
        let incomplete = problems.iter().filter(|it| it.kind == "incomplete_history");
        let backfilling_nodes: Vec<_> = incomplete
            .flat_map(|problem| problem.reporters.iter().copied())
            .filter(|node| get_oldest_height(&nodes[node.index()]) > Some(fetchable_height))
            .collect();
        Self {
            is_history_at_risk: !backfilling_nodes.is_empty() && holder_count < quorum,
            backfilling_nodes,
        }
    }
}
