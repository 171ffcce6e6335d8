//! Counts the timeouts of the next block, and whether any of its data arrives between them.

use dimora_types::{Height, NodeId, Tip};

use crate::local_state::LocalState;

/// What changes as the next block's data arrives.
#[derive(Debug, Default, PartialEq, Eq)]
struct FetchPosition {
    block_height: Height,
    missing_proposal: Option<Tip>,
    /// How far each lane has no gap, up to the lowest committed cut. Live batches extend a lane without one.
    complete_heights: Vec<Height>,
}

#[derive(Debug)]
pub struct Stall {
    node_count: u64,
    /// The timeouts since the node last advanced.
    timeout_count: u64,
    /// The position at the last timeout, and the timeouts in a row that found it.
    last_position: FetchPosition,
    unchanged_count: u64,
}

impl Stall {
    pub fn new(node_count: usize) -> Self {
        Self {
            node_count: node_count as u64,
            timeout_count: 0,
            last_position: FetchPosition::default(),
            unchanged_count: 0,
        }
    }

    pub fn timeout_count(&self) -> u64 {
        self.timeout_count
    }

    pub fn reset(&mut self) {
        self.timeout_count = 0;
    }

    pub fn record_timeout(&mut self, local: LocalState) {
        let find_complete_height = |owner: NodeId| {
            let height = local.lanes[owner.index()].store().find_complete_height();
            let lowest_tip = local.delivery().list_committed_tips(owner).next();
            lowest_tip.map_or(height, |tip| tip.height.min(height))
        };
        let owners = local.env.committee.nodes();
        let position = FetchPosition {
            block_height: local.delivery().height(),
            missing_proposal: local.delivery().find_missing_ancestor(),
            complete_heights: owners.map(find_complete_height).collect(),
        };
        if position != self.last_position {
            self.last_position = position;
            self.unchanged_count = 0;
        }
        self.unchanged_count += 1;
        self.timeout_count += 1;
    }

    /// Returns true if the next block has timed out once for each node.
    pub fn has_asked_every_peer(&self) -> bool {
        self.timeout_count >= self.node_count
    }

    pub fn has_received_nothing(&self) -> bool {
        self.has_asked_every_peer() && self.unchanged_count >= self.node_count
    }
}
