//! Chooses the peer for each fetch of blocks, and tracks the ranges that each one owes.
//!
//! Each peer is charged with the time for which the node waits for it, and the least charged one is asked
//! next. So f slow peers get at most about a third of that time.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Height, NodeId};

use crate::local_state::LocalState;
use crate::sync::flow_control::FlowControls;

/// The ranges that one peer queues for another. It drops further ones.
pub const MAX_QUEUED_RANGE_COUNT: usize = 4;

/// How long the oldest range, or without one the next block, may take.
pub const RANGE_TIMEOUT: Duration = Duration::from_millis(400);

/// Added to the wait for a source that has timed out.
const TIMEOUT_PENALTY: Duration = Duration::from_millis(1600);

#[derive(Clone, Copy, Debug)]
pub struct OutstandingRange {
    pub last_height: Height,
    pub source: NodeId,
}

#[derive(Debug)]
pub struct BlockSources {
    /// In ascending order.
    ranges: VecDeque<OutstandingRange>,
    /// For how long the node has waited for each peer since it was last up to date.
    wait_totals: Vec<Duration>,
}

impl BlockSources {
    pub fn new(node_count: usize) -> Self {
        Self {
            ranges: VecDeque::new(),
            wait_totals: vec![Duration::ZERO; node_count],
        }
    }

    pub fn get_oldest_range(&self) -> Option<OutstandingRange> {
        self.ranges.front().copied()
    }

    pub fn get_requested_height(&self) -> Option<Height> {
        self.ranges.back().map(|range| range.last_height)
    }

    pub fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    fn count_ranges_of(&self, peer: NodeId) -> usize {
        self.ranges
            .iter()
            .filter(|range| range.source == peer)
            .count()
    }

    pub fn add_range(&mut self, range: OutstandingRange) {
        self.ranges.push_back(range);
    }

    /// Forgets the ranges that end at or below `height`.
    pub fn remove_ranges(&mut self, height: Height) {
        self.ranges.retain(|range| range.last_height > height);
    }

    pub fn forget_waits(&mut self) {
        self.wait_totals.fill(Duration::ZERO);
    }

    pub fn charge_wait(&mut self, peer: NodeId, duration: Duration) {
        self.wait_totals[peer.index()] += duration;
    }

    pub fn charge_timeout(&mut self, peer: NodeId) {
        self.charge_wait(peer, TIMEOUT_PENALTY);
    }

    /// Notes that `peer` is about to be asked for the next blocks after a timeout.
    pub fn record_retry(&mut self, peer: NodeId, flow_controls: &FlowControls) {
        // A peer that never ends an answer is skipped by most retries. Unless its total follows that
        // of `peer`, it would attract all later ranges.
        let limit = self.wait_totals[peer.index()];
        for (index, total) in self.wait_totals.iter_mut().enumerate() {
            if flow_controls[NodeId(index as u8)].is_awaiting_blocks() {
                *total += limit.saturating_sub(*total).min(TIMEOUT_PENALTY);
            }
        }
        // Without a range no later tick charges `peer`, so it is charged in advance.
        match self.ranges.front_mut() {
            Some(range) => range.source = peer,
            None => self.charge_wait(peer, RANGE_TIMEOUT),
        }
    }

    /// Selects among the peers that have room for another range.
    pub fn select_range_source(
        &self,
        local: LocalState,
        required_height: Height,
    ) -> Option<NodeId> {
        let has_room = |peer| self.count_ranges_of(peer) < MAX_QUEUED_RANGE_COUNT;
        self.select_source(local, required_height, has_room)
    }

    /// Selects among the peers that have no answer with blocks on its way.
    pub fn select_idle_source(
        &self,
        local: LocalState,
        required_height: Height,
        flow_controls: &FlowControls,
    ) -> Option<NodeId> {
        let is_idle = |peer| !flow_controls[peer].is_awaiting_blocks();
        self.select_source(local, required_height, is_idle)
    }

    /// Returns the most promising eligible peer that claims `required_height`.
    fn select_source(
        &self,
        local: LocalState,
        required_height: Height,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let holders = (local.peers.get_responsive(local.env.uptime()))
            .filter(|(_, it)| (it.first_block_height..=it.block_height).contains(&required_height))
            .map(|(node, _)| node);
        holders
            .filter(|node| is_eligible(*node))
            .min_by_key(|node| {
                2 * self.wait_totals[node.index()]
                    + RANGE_TIMEOUT * self.count_ranges_of(*node) as u32
            })
    }
}
