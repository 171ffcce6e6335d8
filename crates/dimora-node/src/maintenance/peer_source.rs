//! Fetches old blocks from peers for a repair, with the messages that catch-up uses.
//!
//! The core ignores blocks that it has delivered, so the links pass a copy of them here.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, MAX_QUEUED_RANGE_COUNT, Recipient};
use dimora_storage::RepairSource;
use dimora_types::{
    BatchFilter, BlockCertificate, Digest, Fetch, FetchId, Height, NodeId, PeerMessage,
    SignedBatch, SignedProposal,
};
use parking_lot::{Condvar, Mutex};
use tokio_util::sync::CancellationToken;

use super::pacing::STOP_POLL_INTERVAL;
use super::page_exchange::PageInbox;
use super::peer_speeds::PeerSpeeds;
use super::prefetch_inbox::PrefetchInbox;
use super::state_inbox::StateInbox;
use crate::peers::compute_silence_timeout;

/// The largest block of 13 lanes fits. Later messages of the same request are dropped.
const MAX_RESPONSE_BYTES: usize = 192 << 20;

/// Added to the size of each message, so that the limit also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 1 << 10;

/// A block counts this much in a peer's speed, besides its batches.
const PROPOSAL_COST_BYTES: usize = 16 << 10;

/// The most blocks in one fetch.
const FETCH_BLOCK_COUNT: u16 = 64;

/// The most blocks in a request without pipelining, or after a large response.
const BASE_BLOCK_COUNT: u16 = 32;

/// The next request is halved after a response that took this much longer than two round trips. The peer's
/// live batches wait behind it.
const MAX_TRANSFER_DURATION: Duration = Duration::from_millis(250);

/// A pipelined request takes several fetches, and leaves one entry of the peer's queue to the core.
const MAX_PIPELINED_BLOCK_COUNT: u16 = (MAX_QUEUED_RANGE_COUNT as u16 - 1) * FETCH_BLOCK_COUNT;

/// After a larger response the next request is short, so that it still ends within its timeout.
const MAX_PIPELINED_RESPONSE_BYTES: usize = 4 << 20;

/// The limits on the time to the first block of a response, and to its end, before any backoff.
const FIRST_BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);

/// What one repair has learned about the peers, for the next.
#[derive(Clone)]
pub struct PeerPlan {
    /// The other nodes, in the order of asking.
    pub peers: Vec<NodeId>,
    /// Multiplies the timeouts. It grows only if no peer is fast enough, so hostile ones cannot raise it
    /// while a correct one delivers.
    pub timeout_factor: u32,
    pub(super) speeds: PeerSpeeds,
}

/// What a source does when another peer may be faster than the current one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SlowPeerPolicy {
    Keep,
    /// The other peer supplies the next blocks.
    Switch,
    /// The source supplies no more, so that the other peer can start again and alone be blamed for a forgery.
    Abandon,
}

type FetchedProposal = (Arc<SignedProposal>, Option<Arc<BlockCertificate>>);

/// Collects the response to the one request of a repair that is outstanding.
#[derive(Default)]
pub struct RepairInbox {
    response: Mutex<Option<Response>>,
    has_changed: Condvar,
    pub(super) pages: PageInbox,
    pub state: StateInbox,
    pub prefetch: PrefetchInbox,
    /// From each peer's last handshake. A response has at least two of them.
    round_trips: Mutex<HashMap<NodeId, Duration>>,
}

struct Response {
    peer: NodeId,
    heights: Range<Height>,
    requested_at: Instant,
    /// From the request to the last proposal.
    duration: Duration,
    size_bytes: usize,
    proposals: HashMap<Height, FetchedProposal>,
    batches: HashMap<Digest, Arc<SignedBatch>>,
}

impl RepairInbox {
    pub fn set_round_trip(&self, peer: NodeId, round_trip: Duration) {
        self.round_trips.lock().insert(peer, round_trip);
    }

    pub(super) fn get_round_trip(&self, peer: NodeId) -> Duration {
        (self.round_trips.lock().get(&peer).copied()).unwrap_or_default()
    }

    pub fn offer_message(&self, peer: NodeId, message: &PeerMessage, size_bytes: usize) {
        self.pages.offer_message(peer, message);
        self.state.offer_message(peer, message);
        self.prefetch.offer_message(peer, message);
        if !matches!(message, PeerMessage::Batch(_) | PeerMessage::Block { .. }) {
            return;
        }
        let mut response = self.response.lock();
        let is_open = |response: &&mut Response| {
            response.peer == peer && response.size_bytes < MAX_RESPONSE_BYTES
        };
        let Some(response) = response.as_mut().filter(is_open) else {
            return;
        };
        response.size_bytes += size_bytes + MESSAGE_OVERHEAD_BYTES;
        match message {
            PeerMessage::Batch(batch) => {
                drop(response.batches.insert(batch.digest(), batch.clone()))
            }
            PeerMessage::Block {
                proposal,
                certificate,
            } if response.heights.contains(&proposal.height()) => {
                response.duration = response.requested_at.elapsed();
                response
                    .proposals
                    .insert(proposal.height(), (proposal.clone(), certificate.clone()));
            }
            _ => return,
        }
        self.has_changed.notify_one();
    }
}

pub struct PeerSource<'a> {
    inbox: &'a RepairInbox,
    send: &'a dyn Fn(&Envelope),
    stop_signal: &'a CancellationToken,
    plan: PeerPlan,
    end_height: Height,
    /// The block whose proposal was fetched last, and its peer.
    current_block: Option<(NodeId, Height)>,
    first_request_block_count: u16,
    /// It doubles while the repair needs consecutive blocks.
    request_block_count: u16,
    /// It drops to 1 when a response exceeds its limit.
    max_block_count: u16,
    /// True if a response had begun and did not end in time.
    has_timed_out: bool,
    slow_peer_policy: SlowPeerPolicy,
    is_abandoned: bool,
    /// The peers whose proposals it has returned.
    suppliers: BTreeSet<NodeId>,
}

impl<'a> PeerSource<'a> {
    /// The repair needs no block from `end_height` on.
    pub fn new(
        inbox: &'a RepairInbox,
        send: &'a dyn Fn(&Envelope),
        stop_signal: &'a CancellationToken,
        plan: PeerPlan,
        end_height: Height,
    ) -> Self {
        Self {
            inbox,
            send,
            stop_signal,
            plan,
            end_height,
            current_block: None,
            first_request_block_count: 1,
            request_block_count: 1,
            max_block_count: BASE_BLOCK_COUNT,
            has_timed_out: false,
            slow_peer_policy: SlowPeerPolicy::Keep,
            is_abandoned: false,
            suppliers: BTreeSet::new(),
        }
    }

    pub fn set_slow_peer_policy(&mut self, policy: SlowPeerPolicy) {
        self.slow_peer_policy = policy;
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned
    }

    /// Returns the plan with what this source has learned.
    pub fn plan(&self) -> &PeerPlan {
        &self.plan
    }

    /// Returns the peer that has supplied all proposals, if there is one.
    pub fn find_sole_supplier(&self) -> Option<NodeId> {
        (self.suppliers.first().copied()).filter(|_| self.suppliers.len() == 1)
    }

    /// For a long run of consecutive blocks, whose first request has `block_count` of them.
    pub fn enable_pipelining(&mut self, block_count: u16) {
        self.first_request_block_count = block_count;
        self.max_block_count = MAX_PIPELINED_BLOCK_COUNT;
    }

    pub fn get_request_block_count(&self) -> u16 {
        self.request_block_count
    }

    pub fn has_requested(&self, height: Height) -> bool {
        self.check_response(|response| response.heights.contains(&height))
    }

    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    fn request_blocks(&mut self, peer: NodeId, first_height: Height) {
        let previous_count = self.request_block_count;
        self.request_block_count = match self.check_response(|it| it.heights.end == first_height) {
            true => self.max_block_count.min(2 * self.request_block_count),
            false => std::mem::replace(&mut self.first_request_block_count, 1),
        };
        if self.check_response(|it| it.size_bytes > MAX_PIPELINED_RESPONSE_BYTES) {
            self.request_block_count = self.request_block_count.min(BASE_BLOCK_COUNT);
        }
        let max_duration = 2 * self.inbox.get_round_trip(peer) + MAX_TRANSFER_DURATION;
        if self.check_response(|it| it.peer == peer && it.duration > max_duration) {
            self.request_block_count = self.request_block_count.min(previous_count.div_ceil(2));
        }
        let count = self
            .end_height
            .saturating_sub(first_height)
            .min(self.request_block_count.into());
        *self.inbox.response.lock() = Some(Response {
            peer,
            heights: first_height..first_height + count,
            requested_at: Instant::now(),
            duration: Duration::ZERO,
            size_bytes: 0,
            proposals: HashMap::new(),
            batches: HashMap::new(),
        });
        for offset in (0..count).step_by(FETCH_BLOCK_COUNT.into()) {
            let message = PeerMessage::Fetch(Fetch::Blocks {
                id: FetchId::default(),
                first_height: first_height + offset,
                count: FETCH_BLOCK_COUNT.min((count - offset) as u16),
                filter: BatchFilter::default(),
            });
            (self.send)(&Envelope {
                recipient: Recipient::Node(peer),
                message,
            });
        }
    }

    fn check_response(&self, condition: impl FnOnce(&Response) -> bool) -> bool {
        self.inbox.response.lock().as_ref().is_some_and(condition)
    }

    fn wait_for_item<T>(&mut self, find: impl Fn(&Response) -> Option<T>) -> Option<T> {
        let mut guard = self.inbox.response.lock();
        while !self.stop_signal.is_cancelled() {
            let response = guard.as_ref()?;
            if let Some(item) = find(response) {
                return Some(item);
            }
            let timeout = if response.proposals.is_empty() {
                FIRST_BLOCK_TIMEOUT
            } else {
                RESPONSE_TIMEOUT
            };
            if response.size_bytes >= MAX_RESPONSE_BYTES {
                break;
            }
            let round_trip = self.inbox.get_round_trip(response.peer);
            let timeout = compute_silence_timeout(timeout * self.plan.timeout_factor, round_trip);
            if response.requested_at.elapsed() > timeout {
                self.has_timed_out |= !response.proposals.is_empty();
                break;
            }
            self.inbox
                .has_changed
                .wait_for(&mut guard, STOP_POLL_INTERVAL);
        }
        None
    }

    /// Moves a peer to the front that may be faster than the one that has just been measured.
    fn replace_slow_peer(&mut self) {
        let PeerPlan { peers, speeds, .. } = &mut self.plan;
        if self.slow_peer_policy != SlowPeerPolicy::Keep
            && let Some(successor) = speeds.select_successor(peers, Instant::now())
        {
            peers.sort_by_key(|peer| *peer != successor);
            self.is_abandoned = self.slow_peer_policy == SlowPeerPolicy::Abandon;
        }
    }

    /// Like [`Self::fetch_item`], and records the peer's speed. `measure` gives the bytes that an item counts.
    fn fetch_measured_item<T>(
        &mut self,
        (peer, height): (NodeId, Height),
        find: impl Fn(&Response) -> Option<T>,
        measure: impl FnOnce(&T) -> usize,
    ) -> Option<T> {
        let start = Instant::now();
        let found = self.fetch_item(peer, height, find);
        let speeds = &mut self.plan.speeds;
        match &found {
            Some(item) => speeds.record_wait(peer, start.elapsed(), measure(item)),
            None => speeds.record_failure(peer, Instant::now()),
        }
        found
    }

    /// Returns an item of block `height`, from the current response or from a new one.
    fn fetch_item<T>(
        &mut self,
        peer: NodeId,
        height: Height,
        find: impl Fn(&Response) -> Option<T>,
    ) -> Option<T> {
        loop {
            if !self.check_response(|it| it.peer == peer && it.heights.contains(&height)) {
                self.request_blocks(peer, height);
            }
            let found = self.wait_for_item(&find);
            let is_too_large =
                self.check_response(|response| response.size_bytes >= MAX_RESPONSE_BYTES);
            if found.is_some() || !is_too_large || self.request_block_count == 1 {
                return found;
            }
            self.max_block_count = 1;
            *self.inbox.response.lock() = None;
        }
    }
}

/// Moves the first peer that answers to the front. The others keep their order, so a hostile peer at
/// the end is not asked while correct ones have the block, even if each of them lacks another.
fn ask_in_order<T>(peers: &mut [NodeId], mut ask: impl FnMut(NodeId) -> Option<T>) -> Option<T> {
    let mut candidates = peers.iter().enumerate();
    let (index, answer) = candidates.find_map(|(index, peer)| Some((index, ask(*peer)?)))?;
    peers[..=index].rotate_right(1);
    Some(answer)
}

impl RepairSource for PeerSource<'_> {
    fn fetch_proposal(&mut self, height: Height) -> Option<FetchedProposal> {
        if !self.has_requested(height) {
            self.replace_slow_peer();
        }
        if self.is_abandoned {
            return None;
        }
        let mut peers = std::mem::take(&mut self.plan.peers);
        let found = ask_in_order(&mut peers, |peer| {
            self.current_block = Some((peer, height));
            let find = |response: &Response| response.proposals.get(&height).cloned();
            let found = self.fetch_measured_item((peer, height), find, |_| PROPOSAL_COST_BYTES)?;
            self.suppliers.insert(peer);
            Some(found)
        });
        self.plan.peers = peers;
        found
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let find = |response: &Response| response.batches.get(digest).cloned();
        self.fetch_measured_item(self.current_block?, find, |batch| batch.payload_bytes())
    }
}

impl Drop for PeerSource<'_> {
    fn drop(&mut self) {
        *self.inbox.response.lock() = None;
    }
}

#[cfg(test)]
mod tests;
