//! Keeps a resent request from being ordered twice, since a stall would otherwise multiply the load.
//!
//! A request in a certified batch only waits for its outcome. One in a batch that is merely stored is
//! held for as long as this node's own batches are late: if they are not, the fault is that lane's.
//! The indexes are filled only when a resend arrives, so they cost nothing while banks get prompt answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, Digest, Height, NodeId, SignedProposal, SignedRequest, Tip};

use super::request_index::{RequestIndex, Stage};
use crate::lanes::Lane;

/// The most that a censoring entry node can add by sending a batch that is never certified.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(300);

/// A large batch reaches the nodes at different times, and a copy would need as long for its own upload.
const HELD_BYTES_PER_MS: usize = 1000;

/// How often the awaited resends that have been executed are forgotten.
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Replies can be lost, so only this many executed blocks wait for their certificates.
const MAX_UNANSWERED_BLOCK_COUNT: usize = 64;

/// A batch that holds a resent request.
#[derive(Clone, Copy, Debug)]
pub struct Location {
    pub stage: Stage,
    pub owner: NodeId,
    tip: Tip,
}

/// The hash map is never iterated in an order that has an effect.
#[derive(Debug)]
pub struct Resends {
    indexes: Vec<RequestIndex>,
    /// For each lane, the height up to which undelivered batches do not count, because their epoch is ending.
    released_heights: Vec<Height>,
    /// The proposals of the delivered blocks that await execution.
    unexecuted_proposals: VecDeque<Arc<SignedProposal>>,
    /// Those of the executed blocks that await their certificates.
    executed_proposals: VecDeque<Arc<SignedProposal>>,
    /// The held requests with their deadlines, oldest first.
    held: VecDeque<(Arc<SignedRequest>, Duration)>,
    held_bytes: usize,
    /// No hold ends before this running time.
    held_until: Duration,
    is_suspended: bool,
    /// The resends, held or certified, that this node has not queued, and the batch that each relies on.
    awaited: foldhash::HashMap<Digest, Location>,
    purged_at: Duration,
}

impl Resends {
    pub fn new(lane_count: usize) -> Self {
        Self {
            indexes: (0..lane_count).map(|_| RequestIndex::default()).collect(),
            released_heights: vec![0; lane_count],
            unexecuted_proposals: VecDeque::new(),
            executed_proposals: VecDeque::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            held_until: Duration::ZERO,
            is_suspended: false,
            awaited: foldhash::HashMap::default(),
            purged_at: Duration::ZERO,
        }
    }

    pub fn count_unexecuted_blocks(&self) -> usize {
        self.unexecuted_proposals.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn record_block(&mut self, block: &Block) {
        self.unexecuted_proposals.push_back(block.proposal.clone());
        for batch in &block.batches {
            self.indexes[batch.lane().index()].record_delivery(batch.clone());
        }
    }

    pub fn record_execution(&mut self) {
        (self.executed_proposals).extend(self.unexecuted_proposals.pop_front());
        self.forget_answered_blocks(0);
    }

    /// The driver has sent the receipts up to `certified_height`, so a resend of one of those requests
    /// that it passes on needs an outcome of its own.
    pub fn forget_answered_blocks(&mut self, certified_height: Height) {
        while let Some(proposal) = self.executed_proposals.front()
            && (proposal.height() <= certified_height
                || self.executed_proposals.len() > MAX_UNANSWERED_BLOCK_COUNT)
        {
            for (index, tip) in self.indexes.iter_mut().zip(&proposal.cut.0) {
                index.record_execution(tip.height);
            }
            self.executed_proposals.pop_front();
        }
    }

    /// Returns true if this node was awaiting the request's outcome.
    pub fn forget_request(&mut self, request: &SignedRequest) -> bool {
        let location = self.awaited.remove(&request.digest());
        location.is_some_and(|it| !is_executed(&self.indexes, &it))
    }

    pub fn await_request(&mut self, request: &SignedRequest, location: Location) {
        self.awaited.insert(request.digest(), location);
    }

    /// Returns a certified batch that holds `request` and is not executed, or else a stored one.
    pub fn find_request(&mut self, request: &SignedRequest, lanes: &[Lane]) -> Option<Location> {
        let mut stored = None;
        for (owner, lane) in (0..).map(NodeId).zip(lanes) {
            let index = &mut self.indexes[owner.index()];
            let Some((stage, tip)) = index.find_request(request.digest(), lane) else {
                continue;
            };
            let is_delivered = tip.height <= lane.store().delivered().height;
            if !is_delivered && tip.height <= self.released_heights[owner.index()] {
                continue;
            }
            let location = Location { stage, owner, tip };
            match stage {
                Stage::Certified => return Some(location),
                Stage::Stored => stored = Some(location),
            }
        }
        stored
    }

    pub fn hold_request(
        &mut self,
        request: Arc<SignedRequest>,
        location: Location,
        own_delay: Duration,
        running_time: Duration,
    ) {
        self.held_bytes += request.encoded_len();
        self.await_request(&request, location);
        let upload_time = Duration::from_millis((request.encoded_len() / HELD_BYTES_PER_MS) as u64);
        let hold_duration = own_delay.saturating_add(upload_time).min(MAX_HOLD_DURATION);
        self.held.push_back((request, running_time + hold_duration));
    }

    /// Suspends the ends of the holds while a copy in the own lane would get no certificate either. They
    /// end between two stalls, so that recurring ones cannot hold a request for ever.
    pub fn record_stall(&mut self, is_stalled: bool, running_time: Duration) {
        self.is_suspended =
            is_stalled && (self.is_suspended || running_time > self.held_until + MAX_HOLD_DURATION);
        if self.is_suspended {
            self.held_until = running_time + MAX_HOLD_DURATION;
        }
    }

    /// Returns the held requests whose batches were not certified in time.
    pub fn take_overdue_requests(
        &mut self,
        lanes: &[Lane],
        running_time: Duration,
    ) -> Vec<Arc<SignedRequest>> {
        let mut overdue = Vec::new();
        while running_time >= self.held_until
            && let Some((request, _)) = self
                .held
                .pop_front_if(|(_, deadline)| *deadline <= running_time)
        {
            self.held_bytes -= request.encoded_len();
            let Some(location) = self.awaited.remove(&request.digest()) else {
                continue;
            };
            // The batch may even have been executed during the hold, and lookups omit those.
            let store = lanes[location.owner.index()].store();
            let is_delivered = location.tip.height <= store.delivered().height
                && store.find(location.tip).is_some();
            let location = if is_delivered {
                let stage = Stage::Certified;
                Some(Location { stage, ..location })
            } else {
                self.find_request(&request, lanes)
            };
            match location.filter(|it| it.stage == Stage::Certified) {
                Some(location) => self.await_request(&request, location),
                None => overdue.push(request),
            }
        }
        if running_time >= self.purged_at + PURGE_INTERVAL {
            self.purged_at = running_time;
            (self.awaited).retain(|_, location| !is_executed(&self.indexes, location));
            self.awaited.shrink_to(2 * self.awaited.len());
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
        let mut height = self.released_heights[owner.index()].max(lane.committed_height());
        let mut awaited = Vec::new();
        while let Some(tip) = lane.store().get_certified_tip(height + 1)
            && let Some(batch) = lane.store().find(tip)
        {
            let released = batch.requests().iter().filter(|it| self.forget_request(it));
            awaited.extend(released.map(SignedRequest::to_shared));
            height = tip.height;
        }
        self.released_heights[owner.index()] = height;
        awaited
    }
}

/// A batch that was only stored may be a fork of the one that has been executed at its height.
fn is_executed(indexes: &[RequestIndex], location: &Location) -> bool {
    location.stage == Stage::Certified
        && location.tip.height <= indexes[location.owner.index()].executed_height()
}
