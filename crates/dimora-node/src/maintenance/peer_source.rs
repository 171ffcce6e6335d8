//! Supplies a segment's repair with blocks that the core's fetcher gets from the peers.
//!
//! The fetcher selects each source and times it. This file only excludes the peers whose items are of no
//! use, which the core cannot tell.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use dimora_consensus::{
    Input, NodeSet, SPAN_BLOCK_COUNT, SPAN_PROPOSAL_COUNT, SegmentItems, SegmentRequest,
    measure_size,
};
use dimora_storage::RepairSource;
use dimora_types::{
    BatchFilter, BlockCertificate, Digest, Height, LaneHeight, LaneTip, MAX_RESPONSE_ITEM_COUNT,
    Need, NodeId, PeerMessage, SignedBatch, SignedProposal,
};
use tokio_util::sync::CancellationToken;

use super::STOP_POLL_INTERVAL;
use crate::core_inbox::CoreInbox;

/// The largest block of 13 lanes fits.
const MAX_BLOCK_BYTES: usize = 192 << 20;

/// Added to the size of each batch, so that the limit also bounds their number.
const BATCH_OVERHEAD_BYTES: usize = 1 << 10;

/// The repair gives up if one request stays open for this long, as it does without a quorum.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

type FetchedProposal = (Arc<SignedProposal>, Option<Arc<BlockCertificate>>);
type Response = (SegmentRequest, Option<SegmentItems>);

/// The core sends at most one response per request, which bounds the queue.
pub struct SegmentItemSender(mpsc::Sender<Response>);

impl SegmentItemSender {
    pub fn send_response(&self, request: SegmentRequest, response: Option<SegmentItems>) {
        // The receiver is gone only while the node stops.
        let _ = self.0.send((request, response));
    }
}

pub struct SegmentChannel {
    core: CoreInbox,
    responses: mpsc::Receiver<Response>,
}

pub fn create_segment_channel(core: CoreInbox) -> (SegmentItemSender, SegmentChannel) {
    let (sender, responses) = mpsc::channel();
    (
        SegmentItemSender(sender),
        SegmentChannel { core, responses },
    )
}

pub struct PeerSource<'a> {
    channel: &'a SegmentChannel,
    stop_signal: &'a CancellationToken,
    /// The suppliers of the blocks on which earlier attempts have failed.
    excluded_peers: NodeSet,
    end_height: Height,
    /// The proposals of one response, and its sender.
    proposals: HashMap<Height, FetchedProposal>,
    proposal_supplier: Option<NodeId>,
    /// The block whose batches are being fetched.
    proposal: Option<Arc<SignedProposal>>,
    /// Those of that block and of later ones, each with its supplier.
    batches: HashMap<Digest, (NodeId, Arc<SignedBatch>)>,
    /// The suppliers of that block and of its parent's proposal.
    last_suppliers: NodeSet,
    /// The peers that have left a response for that block half empty, and so have no more of it.
    exhausted_peers: NodeSet,
}

impl<'a> PeerSource<'a> {
    /// The repair needs no block from `end_height` on.
    pub fn new(
        channel: &'a SegmentChannel,
        stop_signal: &'a CancellationToken,
        excluded_peers: NodeSet,
        end_height: Height,
    ) -> Self {
        Self {
            channel,
            stop_signal,
            excluded_peers,
            end_height,
            proposals: HashMap::new(),
            proposal_supplier: None,
            proposal: None,
            batches: HashMap::new(),
            last_suppliers: NodeSet::default(),
            exhausted_peers: NodeSet::default(),
        }
    }

    /// If the last block is invalid or does not extend its parent, one of these peers is at fault.
    pub fn get_last_suppliers(&self) -> NodeSet {
        self.last_suppliers
    }

    /// Returns `None` if no peer outside `excluded_peers` serves `need`.
    fn fetch_items(&self, need: Need, excluded_peers: NodeSet) -> Option<SegmentItems> {
        let request = SegmentRequest {
            need,
            excluded_peers,
        };
        let (start, core) = (Instant::now(), &self.channel.core);
        core.send_input(Input::FetchForSegment(Some(request.clone())));
        while start.elapsed() < REQUEST_TIMEOUT && !self.stop_signal.is_cancelled() {
            match self.channel.responses.recv_timeout(STOP_POLL_INTERVAL) {
                Ok((answered, response)) if answered == request => return response,
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
                _ => {}
            }
        }
        core.send_input(Input::FetchForSegment(None));
        None
    }

    /// Fetches the proposals from `height` on, and stops once it has the one at `height`.
    fn fetch_proposals(&mut self, height: Height) -> Option<()> {
        let mut excluded_peers = self.excluded_peers;
        while !self.proposals.contains_key(&height) {
            let heights = height..self.end_height.min(height + SPAN_PROPOSAL_COUNT);
            let response = self.fetch_items(Need::Proposals { heights }, excluded_peers)?;
            let proposals = response.items.into_iter().filter_map(|item| match item {
                PeerMessage::Block {
                    proposal,
                    certificate,
                } => Some((proposal.block_height(), (proposal, certificate))),
                _ => None,
            });
            self.proposals = proposals.collect();
            self.proposal_supplier = Some(response.peer);
            self.batches.clear();
            excluded_peers.insert(response.peer);
        }
        Some(())
    }

    /// Asks for the rest of the block if a part of it has arrived, and otherwise for a whole span.
    fn build_batch_need(&self, proposal: &SignedProposal) -> Need {
        let height = proposal.block_height();
        let is_partial = (proposal.cut.0.iter()).any(|tip| self.batches.contains_key(&tip.digest));
        let find_end = |tip: &LaneTip| {
            let tips = std::iter::successors(Some(*tip), |tip| {
                Some(self.batches.get(&tip.digest)?.1.parent())
            });
            let last = tips.last().filter(|_| is_partial);
            last.map_or(LaneHeight::MAX, |tip| tip.height.saturating_add(1))
        };
        let lanes = (0..=u8::MAX).map(NodeId).zip(&proposal.cut.0);
        Need::BlockBatches {
            heights: height
                ..self
                    .end_height
                    .min(height + if is_partial { 1 } else { SPAN_BLOCK_COUNT }),
            filter: BatchFilter(
                lanes
                    .map(|(lane, tip)| (lane, LaneHeight(0)..find_end(tip)))
                    .collect(),
            ),
        }
    }

    /// Keeps the new batches to which the cut of a fetched proposal leads. Returns true if they fill half
    /// of the response, so that a peer cannot hold the repair with one batch at a time.
    fn store_batches(&mut self, response: SegmentItems) -> bool {
        let mut received: HashMap<_, _> = (response.items.iter())
            .filter_map(|item| match item {
                PeerMessage::Batch(batch) => {
                    Some((batch.digest(), (batch.clone(), measure_size(item))))
                }
                _ => None,
            })
            .collect();
        let cuts = self.proposals.values().map(|(proposal, _)| &proposal.cut);
        let mut digests: Vec<_> = cuts.flat_map(|cut| &cut.0).map(|tip| tip.digest).collect();
        let mut visited = HashSet::new();
        let old_count = self.batches.len();
        let mut new_bytes = 0;
        while let Some(digest) = digests.pop() {
            if !visited.insert(digest) {
                continue;
            }
            if !self.batches.contains_key(&digest)
                && let Some((batch, size_bytes)) = received.remove(&digest)
            {
                new_bytes += size_bytes;
                self.batches.insert(digest, (response.peer, batch));
            }
            digests.extend(
                self.batches
                    .get(&digest)
                    .map(|(_, batch)| batch.parent().digest),
            );
        }
        2 * new_bytes >= response.target_bytes as usize
            || 2 * (self.batches.len() - old_count) >= MAX_RESPONSE_ITEM_COUNT
    }

    fn count_bytes(&self) -> usize {
        (self.batches.values())
            .map(|(_, batch)| batch.payload_bytes() + BATCH_OVERHEAD_BYTES)
            .sum()
    }
}

impl RepairSource for PeerSource<'_> {
    fn fetch_proposal(&mut self, height: Height) -> Option<FetchedProposal> {
        if let Some(previous) = self.proposal.take() {
            let is_later = |batch: &SignedBatch| {
                (previous.cut.0.get(batch.lane().index()))
                    .is_some_and(|tip| batch.height() > tip.height)
            };
            self.batches.retain(|_, (_, batch)| is_later(batch));
        }
        let parent_supplier = self.proposal_supplier;
        self.fetch_proposals(height)?;
        self.last_suppliers = parent_supplier
            .into_iter()
            .chain(self.proposal_supplier)
            .collect();
        self.exhausted_peers = NodeSet::default();
        let fetched = self.proposals.get(&height)?.clone();
        self.proposal = Some(fetched.0.clone());
        Some(fetched)
    }

    /// A peer may hold a block's proposal beside a damaged batch, so any peer may supply the batches.
    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        while !self.batches.contains_key(digest) && self.count_bytes() < MAX_BLOCK_BYTES {
            let need = self.build_batch_need(self.proposal.as_ref()?);
            let response =
                self.fetch_items(need, self.excluded_peers.union(self.exhausted_peers))?;
            let peer = response.peer;
            if !self.store_batches(response) {
                self.exhausted_peers.insert(peer);
            }
        }
        let (supplier, batch) = self.batches.get(digest)?;
        self.last_suppliers.insert(*supplier);
        Some(batch.clone())
    }
}
