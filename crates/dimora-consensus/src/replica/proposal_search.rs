//! Finds a proof for blocks that have no certificate, or none without a revoked key (T2).
//!
//! The node looks ahead for a block with a certificate. Meanwhile it walks the proposals back from the
//! lowest one that it knows to be committed, until it reaches its last block. Neither fetches a batch.
//!
//! After a restart of all nodes none holds a commit certificate, and the next one may need this node's vote.
//! So the search also goes down from the peers' last blocks, whose certificates hold no former key.

use std::time::Duration;

use dimora_types::{BatchFilter, Fetch, FetchId, Height, NodeId};

use super::Replica;
use super::block_sync::RANGE_TIMEOUT;
use super::serve::{MAX_BLOCK_FETCH_COUNT, MAX_PROPOSAL_FETCH_COUNT};

/// How far above the last block the node looks for a certificate.
const SEARCH_DISTANCE: Height = 1024;

const MAX_ATTESTED_DISTANCE: Height = SEARCH_DISTANCE + MAX_BLOCK_FETCH_COUNT as Height;

/// The outstanding fetch of a walk.
#[derive(Clone, Copy, Debug)]
pub struct WalkStep {
    peer: NodeId,
    first_height: Height,
    /// The highest missing proposal, and the uptime since which it has been.
    position: (Height, Duration),
}

impl Replica {
    /// Returns the greatest height at which replies prove a block. A forged block above the true ones would
    /// keep the node from voting, and no commit would ever contradict it.
    pub(super) fn get_max_attested_height(&self) -> Height {
        let near_height = self.execution.delivery().height() + MAX_ATTESTED_DISTANCE;
        match self.block_sync.has_asked_every_peer() {
            true => near_height.max(self.block_sync.target_height),
            false => near_height,
        }
    }

    /// Looks at other heights with each of the `timeout_count` timeouts of the next block.
    pub(super) fn search_certificate(&mut self, timeout_count: Height) {
        let (count, height) = (
            Height::from(MAX_BLOCK_FETCH_COUNT),
            self.execution.delivery().height(),
        );
        let first_height = height + 1 + timeout_count * count % SEARCH_DISTANCE;
        let missing = self.execution.delivery().find_missing_ancestor();
        if timeout_count > 0
            && missing.is_none_or(|tip| tip.height >= first_height + SEARCH_DISTANCE)
        {
            self.search_proposals(first_height);
        }
        let far_heights = height + MAX_ATTESTED_DISTANCE..self.get_max_attested_height();
        if self.execution.delivery().committed_height() == height && !far_heights.is_empty() {
            let step_count = timeout_count + 1 - self.lanes.len() as Height;
            let depth = step_count * count % (far_heights.end - far_heights.start);
            self.search_proposals(far_heights.end + 1 - count - depth);
        }
    }

    fn search_proposals(&mut self, first_height: Height) {
        if let Some(peer) = self.select_idle_source(first_height) {
            let count = MAX_BLOCK_FETCH_COUNT.into();
            self.fetch_proposals(peer, FetchId::default(), first_height, count);
        }
    }

    /// Fetches the proposals above the last block, once. Their highest valid certificate proves the rest.
    pub(super) fn fetch_next_proposals(&mut self) {
        let height = self.execution.delivery().height();
        if self.block_sync.lookahead.is_none()
            && let Some(peer) = self.select_idle_source(height + 1)
        {
            let id = (self.peers[peer].flow_control).open_block_fetch(self.env.uptime());
            self.fetch_proposals(peer, id, height + 1, MAX_PROPOSAL_FETCH_COUNT.into());
            self.block_sync.lookahead = Some((peer, height));
        }
    }

    /// Continues the walk, or starts one if `is_stalled`.
    pub(super) fn walk_proposals(&mut self, is_stalled: bool) {
        let (uptime, previous) = (self.env.uptime(), self.block_sync.walk.take());
        let Some(missing) = self.execution.delivery().find_missing_ancestor() else {
            if previous.is_some() {
                // Their answers were discarded, since nothing vouched for them yet.
                self.block_sync.cancel_ranges();
            }
            return;
        };
        if let Some(mut step) = previous.filter(|step| missing.height >= step.first_height) {
            // A source must supply a range of blocks' worth of proposals per timeout.
            if missing.height + Height::from(MAX_BLOCK_FETCH_COUNT) <= step.position.0 {
                step.position = (missing.height, uptime);
            }
            self.block_sync
                .charge_wait(step.peer, self.env.config.tick_interval);
            if uptime < step.position.1 + RANGE_TIMEOUT {
                self.block_sync.walk = Some(step);
                return;
            }
            self.block_sync.charge_timeout(step.peer);
        }
        let count = (missing.height - self.execution.delivery().height())
            .min(MAX_PROPOSAL_FETCH_COUNT.into());
        let first_height = missing.height - count + 1;
        if is_stalled && let Some(peer) = self.select_idle_source(missing.height) {
            let id = self.peers[peer].flow_control.open_block_fetch(uptime);
            self.fetch_proposals(peer, id, first_height, count);
            self.block_sync.walk = Some(WalkStep {
                peer,
                first_height,
                position: (missing.height, uptime),
            });
        }
    }

    fn fetch_proposals(&mut self, peer: NodeId, id: FetchId, first_height: Height, count: Height) {
        let fetch = Fetch::Blocks {
            id,
            first_height,
            count: count as u16,
            filter: BatchFilter(vec![0..0; self.lanes.len()]),
        };
        self.send_fetch(peer, fetch);
    }
}
