//! Keeps a resent request from being ordered twice, since a stall would otherwise multiply the load.
//!
//! A request in a certified batch only waits for its outcome. One in a batch that is merely stored is
//! held for as long as this node's own batches are late: if they are not, the fault is that lane's.
//! The index is filled only when a resend arrives, so it costs nothing while banks get prompt answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, Digest, Height, NodeId, SignedBatch, SignedRequest};

use crate::lanes::Lane;

/// The most that a censoring entry node can add by sending a batch that is never certified.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(300);

/// How often the index forgets the uncertified batches, some of which may be abandoned forks.
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Stored,
    Certified,
}

/// The heights up to which a lane is in the index.
#[derive(Clone, Copy, Debug, Default)]
struct IndexedHeights {
    stored: Height,
    certified: Height,
    /// The batches up to this height have left the index again, because their epoch is ending.
    released: Height,
}

/// The hash maps are never iterated in an order that has an effect.
#[derive(Debug, Default)]
pub struct Resends {
    /// The requests that are in some batch and not yet executed.
    stages: foldhash::HashMap<Digest, Stage>,
    indexed_heights: Vec<IndexedHeights>,
    purged_at: Duration,
    /// The delivered blocks that await execution, and whether each is in `stages`.
    unexecuted_blocks: VecDeque<(Arc<Block>, bool)>,
    /// The executed block that is still in the index. Removing a large one would delay its reply.
    executed_block: Option<Arc<Block>>,
    /// The held requests with their deadlines, oldest first.
    held: VecDeque<(Arc<SignedRequest>, Duration)>,
    /// The resends, held or certified, that this node has not queued and that have no outcome yet.
    awaited: foldhash::HashSet<Digest>,
    held_bytes: usize,
}

impl Resends {
    pub fn new(lane_count: usize) -> Self {
        Self {
            indexed_heights: vec![IndexedHeights::default(); lane_count],
            ..Self::default()
        }
    }

    pub fn count_unexecuted_blocks(&self) -> usize {
        self.unexecuted_blocks.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn record_block(&mut self, block: Arc<Block>) {
        self.unexecuted_blocks.push_back((block, false));
    }

    /// A resend that arrives from now on needs an outcome of its own.
    pub fn record_execution(&mut self) {
        self.forget_executed_block();
        self.executed_block = self.unexecuted_blocks.pop_front().map(|(block, _)| block);
    }

    /// Precedes every use of `stages` and `awaited`.
    fn forget_executed_block(&mut self) {
        if let Some(block) = self.executed_block.take()
            && !(self.stages.is_empty() && self.awaited.is_empty())
        {
            for request in block.requests() {
                self.forget_request(request);
            }
        }
    }

    /// Returns true if this node was awaiting the request's outcome.
    pub fn forget_request(&mut self, request: &SignedRequest) -> bool {
        self.forget_executed_block();
        self.stages.remove(&request.digest());
        self.awaited.remove(&request.digest())
    }

    pub fn await_request(&mut self, request: &SignedRequest) {
        self.forget_executed_block();
        self.awaited.insert(request.digest());
    }

    pub fn find_request(&mut self, request: &SignedRequest, lanes: &[Lane]) -> Option<Stage> {
        self.forget_executed_block();
        self.update_index(lanes);
        self.stages.get(&request.digest()).copied()
    }

    pub fn hold_request(
        &mut self,
        request: Arc<SignedRequest>,
        own_delay: Duration,
        uptime: Duration,
    ) {
        self.held_bytes += request.encoded_len();
        self.await_request(&request);
        self.held
            .push_back((request, uptime + own_delay.min(MAX_HOLD_DURATION)));
    }

    /// Returns the held requests whose batches were not certified in time.
    pub fn take_overdue_requests(
        &mut self,
        lanes: &[Lane],
        uptime: Duration,
    ) -> Vec<Arc<SignedRequest>> {
        self.forget_executed_block();
        let mut overdue = Vec::new();
        while let Some((request, _)) = self.held.pop_front_if(|(_, deadline)| *deadline <= uptime) {
            self.held_bytes -= request.encoded_len();
            if self.awaited.contains(&request.digest())
                && self.find_request(&request, lanes) != Some(Stage::Certified)
            {
                self.awaited.remove(&request.digest());
                overdue.push(request);
            }
        }
        if uptime >= self.purged_at + PURGE_INTERVAL {
            self.purged_at = uptime;
            self.stages.retain(|_, stage| *stage == Stage::Certified);
            self.stages.shrink_to_fit();
            self.indexed_heights
                .iter_mut()
                .for_each(|heights| heights.stored = 0);
        }
        overdue
    }

    /// Stops relying on the certified batches of `lane` that are not committed, and returns the
    /// awaited requests in them.
    pub fn release_uncommitted_requests(
        &mut self,
        owner: NodeId,
        lane: &Lane,
    ) -> Vec<Arc<SignedRequest>> {
        let mut height =
            (self.indexed_heights[owner.index()].released).max(lane.committed_height());
        let mut awaited = Vec::new();
        while let Some(tip) = lane.store().get_certified_tip(height + 1)
            && let Some(batch) = lane.store().find(tip)
        {
            let requests = batch.requests().iter();
            let released = requests.filter(|it| self.forget_request(it));
            awaited.extend(released.map(SignedRequest::to_shared));
            height = tip.height;
        }
        let heights = &mut self.indexed_heights[owner.index()];
        heights.released = height;
        heights.certified = heights.certified.max(height);
        awaited
    }

    fn update_index(&mut self, lanes: &[Lane]) {
        let mut index_batch = |batch: &SignedBatch, stage: Stage| {
            for request in batch.requests() {
                let known = self.stages.entry(request.digest()).or_insert(stage);
                *known = stage.max(*known);
            }
        };
        for (block, is_indexed) in &mut self.unexecuted_blocks {
            if !std::mem::replace(is_indexed, true) {
                block
                    .batches
                    .iter()
                    .for_each(|batch| index_batch(batch, Stage::Certified));
            }
        }
        for (lane, heights) in lanes.iter().zip(&mut self.indexed_heights) {
            heights.certified = heights.certified.max(lane.store().delivered().height);
            while let Some(tip) = lane.store().get_certified_tip(heights.certified + 1)
                && let Some(batch) = lane.store().find(tip)
            {
                index_batch(batch, Stage::Certified);
                heights.certified = tip.height;
            }
            heights.stored = heights.stored.max(heights.certified);
            while let Some(batch) = lane.store().get(heights.stored + 1) {
                index_batch(batch, Stage::Stored);
                heights.stored += 1;
            }
        }
    }
}
