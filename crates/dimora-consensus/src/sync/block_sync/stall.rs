//! Counts the timeouts of the next block, and whether any of its data arrives between them.

use dimora_types::{Height, NodeId, Tip};

use crate::local_state::LocalState;

/// The timeouts without data after which a block that no peer claims is unavailable. The peers may still have
/// it in memory.
const UNCLAIMED_TIMEOUT_COUNT: u64 = 2;

/// The least number of timeouts without data after which a peer that claims the block counts as withholding it.
const MIN_WITHHELD_TIMEOUT_COUNT: u64 = 10;

/// What changes as the next block's batches arrive.
#[derive(Debug, Default, PartialEq, Eq)]
struct FetchPosition {
    block_height: Height,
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
    /// The same for the proposal that the walk has reached. Its count is at most `unchanged_count`.
    last_missing_proposal: Option<Tip>,
    idle_walk_count: u64,
}

impl Stall {
    pub fn new(node_count: usize) -> Self {
        Self {
            node_count: node_count as u64,
            timeout_count: 0,
            last_position: FetchPosition::default(),
            unchanged_count: 0,
            last_missing_proposal: None,
            idle_walk_count: 0,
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
            complete_heights: owners.map(find_complete_height).collect(),
        };
        if position != self.last_position {
            self.last_position = position;
            self.unchanged_count = 0;
        }
        let missing_proposal = local.delivery().find_missing_ancestor();
        if self.unchanged_count == 0 || missing_proposal != self.last_missing_proposal {
            self.last_missing_proposal = missing_proposal;
            self.idle_walk_count = 0;
        }
        self.unchanged_count += 1;
        self.idle_walk_count += 1;
        self.timeout_count += 1;
    }

    /// Returns true if the next block has timed out once for each node.
    pub fn has_asked_every_peer(&self) -> bool {
        self.timeout_count >= self.node_count
    }

    /// Returns true if neither a batch nor a proposal that could lead to the next block arrives.
    pub fn has_received_nothing(&self, is_block_claimed: bool) -> bool {
        match is_block_claimed {
            true => self.has_asked_every_peer() && self.idle_walk_count >= self.node_count,
            false => self.count_timeouts_without_batch() >= UNCLAIMED_TIMEOUT_COUNT,
        }
    }

    /// Returns true if every peer has had the time to supply a batch of the next block, and none has.
    pub fn is_block_withheld(&self) -> bool {
        self.count_timeouts_without_batch() >= self.node_count.max(MIN_WITHHELD_TIMEOUT_COUNT)
    }

    fn count_timeouts_without_batch(&self) -> u64 {
        self.unchanged_count.min(self.timeout_count)
    }
}
