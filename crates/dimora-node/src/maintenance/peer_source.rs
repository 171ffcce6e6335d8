//! Fetches old blocks from peers for a repair, with the messages that catch-up uses.
//!
//! The core ignores blocks that it has delivered, so the links pass a copy of them here.

use std::collections::HashMap;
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
use super::state_inbox::StateInbox;
use crate::peers::compute_silence_timeout;

/// The largest block of 13 lanes fits. Later messages of the same request are dropped.
const MAX_RESPONSE_BYTES: usize = 192 << 20;

/// Added to the size of each message, so that the limit also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 1 << 10;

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
}

type FetchedProposal = (Arc<SignedProposal>, Option<Arc<BlockCertificate>>);

/// Collects the response to the one request of a repair that is outstanding.
#[derive(Default)]
pub struct RepairInbox {
    response: Mutex<Option<Response>>,
    has_changed: Condvar,
    pub(super) pages: PageInbox,
    pub state: StateInbox,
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
        if !message.is_bulk() || matches!(message, PeerMessage::StateResponse(_)) {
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
        }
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

    /// Returns the peers in the order of their last answers.
    pub fn list_peers(&self) -> Vec<NodeId> {
        self.plan.peers.clone()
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
        let mut peers = std::mem::take(&mut self.plan.peers);
        let found = ask_in_order(&mut peers, |peer| {
            self.current_block = Some((peer, height));
            self.fetch_item(peer, height, |it| it.proposals.get(&height).cloned())
        });
        self.plan.peers = peers;
        found
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let (peer, height) = self.current_block?;
        self.fetch_item(peer, height, |response| {
            response.batches.get(digest).cloned()
        })
    }
}

impl Drop for PeerSource<'_> {
    fn drop(&mut self) {
        *self.inbox.response.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use dimora_ledger::testing::TestCluster;
    use dimora_types::{Block, Timestamp};

    use super::*;

    fn fetch_blocks(
        heights: &[Height],
        block_bytes: usize,
        has_silent_peer: bool,
    ) -> (Vec<Range<Height>>, Vec<NodeId>) {
        fetch_blocks_with(heights, block_bytes, |source| {
            source.plan.peers = (u8::from(!has_silent_peer)..2).map(NodeId).collect();
        })
    }

    /// Fetches `heights` from node 1, which sends each block `block_bytes` long. No other peer answers.
    /// Returns the requests to node 1, and the new order of the peers.
    fn fetch_blocks_with(
        heights: &[Height],
        block_bytes: usize,
        configure: impl FnOnce(&mut PeerSource<'_>),
    ) -> (Vec<Range<Height>>, Vec<NodeId>) {
        let (cluster, mut blocks) = (TestCluster::new(4, 1), Vec::<Block>::new());
        for _ in 0..300 {
            blocks.push(cluster.build_block(blocks.last(), Timestamp(1), Vec::new()));
        }
        let (inbox, requests) = (RepairInbox::default(), RefCell::new(Vec::new()));
        let send = |envelope: &Envelope| {
            let (
                Recipient::Node(NodeId(1)),
                PeerMessage::Fetch(Fetch::Blocks {
                    first_height,
                    count,
                    ..
                }),
            ) = (&envelope.recipient, &envelope.message)
            else {
                return;
            };
            let heights = *first_height..first_height + Height::from(*count);
            assert!((1..=FETCH_BLOCK_COUNT).contains(count));
            let request = inbox.response.lock().as_ref().unwrap().heights.clone();
            (requests.borrow_mut()).extend((request.start == heights.start).then_some(request));
            for block in heights.rev().map(|height| &blocks[height as usize - 1]) {
                let message = PeerMessage::Block {
                    proposal: block.proposal.clone(),
                    certificate: None,
                };
                inbox.offer_message(NodeId(1), &message, block_bytes);
                for batch in &block.batches {
                    inbox.offer_message(NodeId(1), &PeerMessage::Batch(batch.clone()), 0);
                }
            }
        };
        let plan = PeerPlan {
            peers: vec![NodeId(1)],
            timeout_factor: 1,
        };
        let stop_signal = CancellationToken::new();
        let mut source = PeerSource::new(&inbox, &send, &stop_signal, plan, 301);
        configure(&mut source);
        for &height in heights {
            assert!(source.fetch_proposal(height).is_some());
            let digest = blocks[height as usize - 1].batches[0].digest();
            assert!(source.fetch_batch(&digest).is_some(), "{height}");
        }
        (requests.take(), source.list_peers())
    }

    #[test]
    fn a_request_grows_only_while_consecutive_blocks_are_needed() {
        let (requests, _) = fetch_blocks(&[1, 2, 3, 4, 20, 30], 0, false);
        assert_eq!(requests, [1..2, 2..4, 4..8, 20..21, 30..31]);
    }

    #[test]
    fn pipelining_takes_three_fetches_per_round_trip_unless_the_blocks_are_large() {
        let heights: Vec<_> = (1..=300).collect();
        let list_requests = |block_bytes, block_count| {
            fetch_blocks_with(&heights, block_bytes, |it| {
                it.enable_pipelining(block_count)
            })
            .0
        };
        assert_eq!(list_requests(0, 96), [1..97, 97..289, 289..301]);
        assert_eq!(list_requests(0, 32)[..3], [1..33, 33..97, 97..225]);
        assert_eq!(list_requests(1 << 20, 32)[..3], [1..33, 33..65, 65..97]);
        assert_eq!(fetch_blocks(&heights, 0, false).0[5..7], [32..64, 64..96]);
    }

    /// A known issue: a request waits for the previous response, and a peer queues three fetches.
    #[test]
    #[should_panic(expected = "the ledger outruns the rebuild")]
    fn a_rebuild_outruns_100_blocks_per_second_at_a_round_trip_of_one_second() {
        let heights: Vec<_> = (1..=300).collect();
        let configure = |it: &mut PeerSource<'_>| it.enable_pipelining(MAX_PIPELINED_BLOCK_COUNT);
        let round_trip_count = fetch_blocks_with(&heights, 0, configure).0.len();
        // Each round trip is followed by a pause of the same length.
        let new_block_count = 2 * 100 * round_trip_count;
        assert!(
            new_block_count < heights.len(),
            "the ledger outruns the rebuild"
        );
    }

    #[test]
    fn a_response_that_exceeds_its_limit_before_the_batches_is_requested_alone() {
        let (requests, _) = fetch_blocks(&[1, 2, 3], MAX_RESPONSE_BYTES / 2, false);
        assert_eq!(requests, [1..2, 2..4, 2..3, 3..4]);
    }

    #[test]
    fn the_next_repair_asks_the_supplier_first() {
        assert_eq!(fetch_blocks(&[1], 0, true).1, [NodeId(1), NodeId(0)]);
    }

    /// A known issue: a hostile peer that answers within the timeouts keeps its position.
    #[test]
    #[should_panic(expected = "only the slow peer is asked")]
    fn a_fast_peer_replaces_a_slow_one() {
        let mut peers = [0, 1].map(NodeId);
        let ask = |peer| {
            std::thread::sleep(STOP_POLL_INTERVAL * u32::from(peer == NodeId(0)));
            Some(peer)
        };
        let is_replaced = (0..32).any(|_| ask_in_order(&mut peers, ask) == Some(NodeId(1)));
        assert!(is_replaced, "only the slow peer is asked");
    }

    #[test]
    fn correct_peers_that_lack_different_blocks_are_asked_before_the_last_peer() {
        let mut peers = [0, 1, 2].map(NodeId);
        let suppliers = [0, 1, 0].map(|lacking_index| {
            let ask = |peer| (peer != NodeId(lacking_index)).then_some(peer);
            ask_in_order(&mut peers, ask)
        });
        assert_eq!(suppliers, [1, 0, 1].map(|index| Some(NodeId(index))));
        assert_eq!(ask_in_order(&mut peers, |_| None::<()>), None);
    }
}
