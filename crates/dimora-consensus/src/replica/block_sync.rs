//! Catch-up: fetches ranges of blocks from the disks of several peers at once.
//!
//! Every block is checked against a certificate or a committed child before it is used, so a hostile
//! peer can only be slow. A range that times out goes to another peer. Each peer is charged with the
//! time for which the node waits for it, so f peers get at most about a third of that time.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Fetch, Height, InstanceId, NodeId, Progress, Tip};

use super::Replica;
use super::proposal_search::WalkStep;
use super::serve::MAX_BLOCK_FETCH_COUNT;
use crate::tally::find_nth_highest;

/// Ranges are fetched in parallel when f+1 peers are this many blocks ahead. Smaller gaps are filled
/// from the peers' memory.
const START_DISTANCE: Height = 64;

const MAX_RANGE_COUNT: usize = 8;

/// The ranges that one peer queues for another. It drops further ones.
pub const MAX_QUEUED_RANGE_COUNT: usize = 4;

const TARGET_RANGE_BYTES: usize = 2 << 20;

/// How long the oldest range, or without one the next block, may take.
pub const RANGE_TIMEOUT: Duration = Duration::from_millis(400);

/// Added to the wait for a source that has timed out.
const TIMEOUT_PENALTY: Duration = Duration::from_millis(1600);

/// What changes as the next block's data arrives: the last block, the highest missing proposal, and how far
/// each lane has no gap.
type FetchPosition = (Height, Option<Tip>, Vec<Height>);

#[derive(Debug)]
pub struct BlockSync {
    /// Set while the node is more than two windows behind. It then neither acks nor votes. One
    /// certificate can commit a whole window, which must not stop a correct node (W8).
    pub is_far_behind: bool,
    /// The last height and the source of each outstanding range, in ascending order.
    ranges: VecDeque<(Height, NodeId)>,
    /// The height of the last block when the timeout began, and the uptime then.
    waiting_since: (Height, Duration),
    /// For how long the node has waited for each peer since it was last up to date.
    wait_totals: Vec<Duration>,
    /// The timeouts since the node last advanced.
    stall_count: Height,
    /// The position at the last timeout, and the timeouts in a row that found it unchanged.
    last_position: (FetchPosition, Height),
    /// The block height that f+1 peers claim.
    pub target_height: Height,
    pub walk: Option<WalkStep>,
    /// The source of the proposals above the last block, and the height of that block.
    pub lookahead: Option<(NodeId, Height)>,
}

impl BlockSync {
    pub fn new(node_count: usize) -> Self {
        Self {
            is_far_behind: false,
            ranges: VecDeque::new(),
            waiting_since: (0, Duration::ZERO),
            wait_totals: vec![Duration::ZERO; node_count],
            stall_count: 0,
            last_position: Default::default(),
            target_height: 0,
            walk: None,
            lookahead: None,
        }
    }

    pub fn is_active(&self) -> bool {
        !self.ranges.is_empty() || self.lookahead.is_some()
    }

    fn count_ranges(&self, peer: NodeId) -> usize {
        let ranges = self.ranges.iter();
        ranges.filter(|(_, source)| *source == peer).count()
    }

    pub fn cancel_ranges(&mut self) {
        self.ranges.clear();
    }

    pub fn charge_wait(&mut self, peer: NodeId, duration: Duration) {
        self.wait_totals[peer.index()] += duration;
    }

    pub fn charge_timeout(&mut self, peer: NodeId) {
        self.charge_wait(peer, TIMEOUT_PENALTY);
    }

    /// Returns true if the next block has timed out once for each node.
    pub fn has_asked_every_peer(&self) -> bool {
        self.stall_count >= self.wait_totals.len() as Height
    }

    /// Returns true if, moreover, nothing that the block needs has arrived during that many timeouts.
    pub fn has_received_nothing(&self) -> bool {
        self.has_asked_every_peer() && self.last_position.1 >= self.wait_totals.len() as Height
    }

    fn record_timeout(&mut self, position: FetchPosition) {
        self.stall_count += 1;
        let (last_position, count) = &self.last_position;
        let count = if *last_position == position {
            count + 1
        } else {
            1
        };
        self.last_position = (position, count);
    }
}

/// Returns a peer's block height as far as the master's votes reach. A correct peer that has missed a
/// revocation may hold forged blocks above that, and with f hostile claims they would stop all voting.
fn get_voted_height(progress: &Progress) -> Height {
    let master = &progress.instances[InstanceId::MASTER.index()];
    (progress.block_height).min(master.committed_height.max(master.accepted_height))
}

impl Replica {
    pub(super) fn sync_blocks(&mut self) {
        let (uptime, height) = (self.env.uptime(), self.execution.delivery().height());
        let claims = (self.peers.get_responsive(uptime)).map(|(_, it)| get_voted_height(it));
        let target = find_nth_highest(claims, self.env.committee.weak_quorum()).unwrap_or(0);
        let is_behind = (self.peers.get_responsive(uptime)).any(|(_, it)| it.block_height > height);
        let is_waiting = is_behind && !self.execution.is_busy(&self.env, &self.lanes);
        let needs_ranges = target > height + START_DISTANCE.min(self.env.config.proposal_window);
        let needs_proposals = needs_ranges
            && self.is_before_revocation()
            && self.execution.delivery().is_missing(height + 1);
        let sync = &mut self.block_sync;
        sync.target_height = target;
        (sync.lookahead).take_if(|(_, above_height)| !needs_proposals || *above_height < height);
        let oldest_source = (sync.ranges.front().map(|range| range.1)).or(sync
            .lookahead
            .filter(|_| sync.stall_count == 0)
            .map(|it| it.0));
        if !is_behind {
            sync.wait_totals.fill(Duration::ZERO);
        } else if is_waiting && let Some(peer) = oldest_source {
            sync.charge_wait(peer, self.env.config.tick_interval);
        }
        sync.is_far_behind = target.max(self.execution.delivery().committed_height())
            > height + 2 * self.env.config.proposal_window;
        let has_advanced = match sync.ranges.front() {
            Some((last_height, _)) => *last_height <= height,
            None => sync.waiting_since.0 < height,
        };
        sync.ranges.retain(|(last_height, _)| *last_height > height);
        if sync.waiting_since.0 < height {
            sync.stall_count = 0;
        }
        let has_near_gap = needs_proposals && self.execution.delivery().has_near_gap();
        if has_advanced || !is_waiting {
            sync.waiting_since = (height, uptime);
            self.walk_proposals(has_near_gap);
        } else if uptime >= sync.waiting_since.1 + RANGE_TIMEOUT {
            sync.waiting_since = (height, uptime);
            if let Some(slow_peer) = oldest_source {
                sync.charge_timeout(slow_peer);
            }
            let timeout_count = sync.stall_count;
            let complete_heights = self
                .lanes
                .iter()
                .map(|lane| lane.store().find_complete_height());
            let missing = self.execution.delivery().find_missing_ancestor();
            sync.record_timeout((height, missing, complete_heights.collect()));
            // These come first, because the retry may occupy the only idle peer.
            self.search_certificate(timeout_count);
            self.walk_proposals(timeout_count > 0 || has_near_gap);
            self.retry_oldest_range();
        } else {
            let is_stalled = sync.stall_count > 1;
            self.walk_proposals(is_stalled || has_near_gap);
        }
        if needs_proposals && !has_near_gap {
            self.fetch_next_proposals();
        }
        if needs_ranges {
            self.request_ranges(target);
        }
    }

    /// Returns true if the next blocks' certificates may need a revoked key. The end of a range would then
    /// be discarded, so the node first fetches the proposals, and then only ranges that those prove.
    fn is_before_revocation(&self) -> bool {
        self.execution.delivery().height() < self.env.committee.last_revoked_height()
    }

    /// All outstanding ranges fit in half of what one lane may hold.
    fn get_range_length(&self) -> Height {
        let range_bytes =
            TARGET_RANGE_BYTES.min(2 * self.env.config.lane_budget_bytes / MAX_RANGE_COUNT);
        let length = range_bytes / self.execution.delivery().mean_block_bytes().max(1);
        length.clamp(1, usize::from(MAX_BLOCK_FETCH_COUNT)) as Height
    }

    fn retry_oldest_range(&mut self) {
        // The range ends as high as it can, because a block without a certificate needs its child.
        let first_height = self.execution.delivery().height() + 1;
        let last_height = first_height + Height::from(MAX_BLOCK_FETCH_COUNT) - 1;
        let Some(peer) = self.select_idle_source(first_height) else {
            return;
        };
        self.charge_skipped_peers(peer);
        self.request_range(peer, first_height, last_height);
        match self.block_sync.ranges.front_mut() {
            Some(range) => range.1 = peer,
            None => self.block_sync.wait_totals[peer.index()] += RANGE_TIMEOUT,
        }
    }

    /// A peer that never ends an answer is skipped by most retries. Unless its wait total follows that of
    /// `selected_peer`, it would attract all later ranges.
    fn charge_skipped_peers(&mut self, selected_peer: NodeId) {
        let wait_totals = &mut self.block_sync.wait_totals;
        let limit = wait_totals[selected_peer.index()];
        for ((_, peer), total) in self.peers.iter().zip(wait_totals) {
            if peer.flow_control.is_awaiting_blocks() {
                *total += limit.saturating_sub(*total).min(TIMEOUT_PENALTY);
            }
        }
    }

    fn request_ranges(&mut self, target: Height) {
        while self.block_sync.ranges.len() < MAX_RANGE_COUNT {
            let requested_height = self
                .block_sync
                .ranges
                .back()
                .map_or(self.execution.delivery().height(), |r| r.0);
            let mut last_height = target.min(requested_height + self.get_range_length());
            if self.is_before_revocation() {
                let mut heights = requested_height + 1..=last_height;
                let first_missing =
                    heights.find(|height| self.execution.delivery().is_missing(*height));
                last_height = first_missing.map_or(last_height, |height| height - 1);
            }
            // A node that lags only in execution has the data already.
            if last_height <= requested_height
                || self.execution.delivery().has_data(last_height, &self.lanes)
            {
                return;
            }
            let has_room = |peer| self.block_sync.count_ranges(peer) < MAX_QUEUED_RANGE_COUNT;
            let Some(peer) = self.select_block_source(last_height, has_room) else {
                return;
            };
            self.request_range(peer, requested_height + 1, last_height);
            self.block_sync.ranges.push_back((last_height, peer));
        }
    }

    /// Skips the peers whose last range is on its way.
    pub(super) fn select_idle_source(&self, required_height: Height) -> Option<NodeId> {
        self.select_block_source(required_height, |peer| {
            !self.peers[peer].flow_control.is_awaiting_blocks()
        })
    }

    /// Returns the most promising eligible peer that claims `required_height`.
    fn select_block_source(
        &self,
        required_height: Height,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let sync = &self.block_sync;
        let (peer, _) = (self.peers.get_responsive(self.env.uptime()))
            .filter(|(node, progress)| {
                (progress.first_block_height..=progress.block_height).contains(&required_height)
                    && is_eligible(*node)
            })
            .min_by_key(|(node, _)| {
                2 * sync.wait_totals[node.index()] + RANGE_TIMEOUT * sync.count_ranges(*node) as u32
            })?;
        Some(peer)
    }

    fn request_range(&mut self, peer: NodeId, first_height: Height, last_height: Height) {
        let fetch = Fetch::Blocks {
            id: (self.peers[peer].flow_control).open_block_fetch(self.env.uptime()),
            first_height,
            count: (last_height - first_height + 1) as u16,
            filter: self
                .execution
                .delivery()
                .build_batch_filter(last_height, &self.lanes),
        };
        self.send_fetch(peer, fetch);
    }
}
