//! Fetches old blocks from peers for a repair, with the messages that catch-up uses.
//!
//! The core ignores blocks that it has delivered, so the links pass a copy of them here.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, MAX_BLOCK_FETCH_COUNT, Recipient};
use dimora_storage::RepairSource;
use dimora_types::{
    BatchFilter, BlockCertificate, Digest, Fetch, FetchId, Height, NodeId, PeerMessage,
    SignedBatch, SignedProposal,
};
use parking_lot::{Condvar, Mutex};
use tokio_util::sync::CancellationToken;

use super::STOP_POLL_INTERVAL;
use crate::context::Context;
use crate::peers::OutboundLinks;

/// The largest block of 13 lanes fits. Later messages of the same request are dropped.
const MAX_RESPONSE_BYTES: usize = 192 << 20;

/// Added to the size of each message, so that the limit also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 1 << 10;

/// The limits on the time to the first block of a response, and to its end.
const FIRST_BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);

type FetchedProposal = (Arc<SignedProposal>, Option<Arc<BlockCertificate>>);

/// Collects the response to the one request of a repair that is outstanding.
#[derive(Default)]
pub struct RepairInbox {
    response: Mutex<Option<Response>>,
    has_changed: Condvar,
}

struct Response {
    peer: NodeId,
    heights: Range<Height>,
    requested_at: Instant,
    size_bytes: usize,
    proposals: HashMap<Height, FetchedProposal>,
    batches: HashMap<Digest, Arc<SignedBatch>>,
}

impl RepairInbox {
    pub fn offer_message(&self, peer: NodeId, message: &PeerMessage, size_bytes: usize) {
        if !message.is_bulk() {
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
    outbound: &'a OutboundLinks,
    stop_signal: &'a CancellationToken,
    /// The first is asked. It moves to the end if it lacks a block, since each may lack another.
    peers: VecDeque<NodeId>,
    end_height: Height,
    /// It drops to 1 when a response exceeds its limit.
    request_block_count: u16,
}

impl<'a> PeerSource<'a> {
    /// The repair needs no block from `end_height` on.
    pub fn new(
        context: &'a Context,
        outbound: &'a OutboundLinks,
        stop_signal: &'a CancellationToken,
        peers: &[NodeId],
        end_height: Height,
    ) -> Self {
        let (inbox, request_block_count) = (&context.repair_inbox, MAX_BLOCK_FETCH_COUNT);
        Self {
            inbox,
            outbound,
            stop_signal,
            peers: peers.iter().copied().collect(),
            end_height,
            request_block_count,
        }
    }

    fn request_blocks(&self, first_height: Height) {
        let count = self
            .end_height
            .saturating_sub(first_height)
            .min(self.request_block_count.into());
        *self.inbox.response.lock() = Some(Response {
            peer: self.peers[0],
            heights: first_height..first_height + count,
            requested_at: Instant::now(),
            size_bytes: 0,
            proposals: HashMap::new(),
            batches: HashMap::new(),
        });
        let message = PeerMessage::Fetch(Fetch::Blocks {
            id: FetchId::default(),
            first_height,
            count: count as u16,
            filter: BatchFilter::default(),
        });
        self.outbound.send(&Envelope {
            recipient: Recipient::Node(self.peers[0]),
            message,
        });
    }

    fn check_response(&self, condition: impl FnOnce(&Response) -> bool) -> bool {
        self.inbox.response.lock().as_ref().is_some_and(condition)
    }

    fn wait_for_item<T>(&self, find: impl Fn(&Response) -> Option<T>) -> Option<T> {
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
            if response.requested_at.elapsed() > timeout
                || response.size_bytes >= MAX_RESPONSE_BYTES
            {
                break;
            }
            self.inbox
                .has_changed
                .wait_for(&mut guard, STOP_POLL_INTERVAL);
        }
        None
    }

    fn fetch_from_first_peer(&mut self, height: Height) -> Option<FetchedProposal> {
        loop {
            if !self.check_response(|response| response.heights.contains(&height)) {
                self.request_blocks(height);
            }
            let found = self.wait_for_item(|response| response.proposals.get(&height).cloned());
            let is_too_large =
                self.check_response(|response| response.size_bytes >= MAX_RESPONSE_BYTES);
            if !is_too_large || self.request_block_count == 1 {
                return found;
            }
            self.request_block_count = 1;
            *self.inbox.response.lock() = None;
        }
    }
}

impl RepairSource for PeerSource<'_> {
    fn fetch_proposal(&mut self, height: Height) -> Option<FetchedProposal> {
        for _ in 0..self.peers.len() {
            if let Some(found) = self.fetch_from_first_peer(height) {
                return Some(found);
            }
            self.peers.rotate_left(1);
            *self.inbox.response.lock() = None;
        }
        None
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.wait_for_item(|response| response.batches.get(digest).cloned())
    }
}

impl Drop for PeerSource<'_> {
    fn drop(&mut self) {
        *self.inbox.response.lock() = None;
    }
}
