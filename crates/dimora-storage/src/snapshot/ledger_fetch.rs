//! Collects the peers' offers, and fetches ledgers until one has its certified state hash.
//!
//! It fetches from one peer, and from a further one whenever all are slow. Of f+1 one is correct.
//!
//! An offer without replies counts once f+1 peers have sent its header under confirmed keys, since one of them has
//! derived it. As with any block in its log, the node signs nothing until a commit certificate covers that chain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::Ledger;
use dimora_types::{
    BlockHeader, ClusterFile, Committee, Height, LEDGER_CHUNK_BYTES, NodeId, SignedProposal,
    SnapshotOffer, StateRequest, admit_certificate, admit_proposal,
};

use super::Requests;
use super::chunk_stream::ChunkStream;

const OFFER_INTERVAL: Duration = Duration::from_millis(500);

/// T4: a larger ledger is fetched only if f+1 offers have at least half of its size.
const UNCONFIRMED_LEDGER_BYTES: u64 = 64 << 20;

/// A ledger whose state hash is certified.
pub(super) struct ProvedLedger {
    pub proposal: Arc<SignedProposal>,
    pub ledger: Ledger,
}

pub(super) enum ChunkResult {
    Ignored,
    Accepted,
    /// The peer's ledger is not the certified one.
    Refuted,
    Complete(Box<ProvedLedger>),
}

struct Download {
    stream: ChunkStream,
    bytes: Vec<u8>,
}

/// An offer without replies.
struct UnconfirmedOffer {
    offer: SnapshotOffer,
    /// The peers that have sent its header.
    witnesses: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct LedgerFetch {
    /// The peers that have not responded to the last request for an offer. Only theirs are checked.
    asked_peers: BTreeSet<NodeId>,
    min_height: Height,
    next_request_at: Duration,
    offers: BTreeMap<NodeId, SnapshotOffer>,
    unconfirmed_offers: BTreeMap<NodeId, UnconfirmedOffer>,
    downloads: BTreeMap<NodeId, Download>,
    /// How often each peer has broken off a download. Otherwise hostile ones could do so in turns for ever.
    failure_counts: BTreeMap<NodeId, u32>,
}

impl LedgerFetch {
    /// Asks each of `peers` for an offer, unless it has made one, and for the headers of the unconfirmed offers.
    pub fn request_offers(
        &mut self,
        peers: &[NodeId],
        min_height: Height,
        now: Duration,
        requests: &mut Requests,
    ) {
        if now < self.next_request_at {
            return;
        }
        self.next_request_at = now + OFFER_INTERVAL;
        // An offer that is on its way has met the first request's height.
        if self.min_height == 0 {
            self.min_height = min_height;
        }
        for &peer in peers.iter().filter(|it| !self.offers.contains_key(it)) {
            self.asked_peers.insert(peer);
            requests.push((peer, StateRequest::Offer { min_height }));
        }
        let unconfirmed = self.unconfirmed_offers.values();
        let heights: BTreeSet<_> = unconfirmed.map(|it| it.offer.proposal.height()).collect();
        for height in heights {
            let request = StateRequest::Header(height);
            requests.extend(peers.iter().map(|peer| (*peer, request)));
        }
    }

    /// `keys` must be confirmed.
    pub fn record_offer(&mut self, peer: NodeId, offer: &SnapshotOffer, keys: &Committee) {
        let is_valid = self.asked_peers.remove(&peer)
            && !self.offers.contains_key(&peer)
            && offer.proposal.height() >= self.min_height
            && admit_proposal(keys, &offer.proposal).is_ok();
        if !is_valid {
            return;
        }
        let header = &offer.certificate.header;
        if admit_certificate(keys, &offer.proposal, offer.certificate.clone()).is_some() {
            self.unconfirmed_offers.remove(&peer);
            self.offers.insert(peer, offer.clone());
        } else if offer.certificate.replies.is_empty()
            && (header.height, header.chain_hash)
                == (offer.proposal.height(), offer.proposal.digest())
            && (self.unconfirmed_offers.get(&peer))
                .is_none_or(|earlier| earlier.offer.certificate.header != *header)
        {
            let unconfirmed = UnconfirmedOffer {
                offer: offer.clone(),
                witnesses: BTreeSet::new(),
            };
            self.unconfirmed_offers.insert(peer, unconfirmed);
        }
    }

    /// `keys` must be confirmed.
    pub fn record_header(&mut self, peer: NodeId, header: &BlockHeader, keys: &Committee) {
        let confirmed = self.unconfirmed_offers.extract_if(.., |_, it| {
            if it.offer.certificate.header == *header {
                it.witnesses.insert(peer);
            }
            it.witnesses.len() >= keys.weak_quorum()
        });
        (self.offers).extend(confirmed.map(|(owner, it)| (owner, it.offer)));
    }

    pub fn request_chunks(&mut self, weak_quorum: usize, now: Duration, requests: &mut Requests) {
        if self.downloads.len() < weak_quorum
            && self.downloads.values().all(|it| it.stream.is_slow())
            && let Some((peer, offer)) = self.select_offer(weak_quorum)
        {
            let stream = ChunkStream::new(offer.ledger_bytes.div_ceil(LEDGER_CHUNK_BYTES), now);
            let bytes = Vec::new();
            self.downloads.insert(peer, Download { stream, bytes });
        }
        for (peer, download) in &mut self.downloads {
            let height = self.offers[peer].proposal.height();
            for chunk_index in download.stream.poll_indexes(now) {
                let request = StateRequest::Ledger {
                    height,
                    chunk_index,
                };
                requests.push((*peer, request));
            }
        }
    }

    fn select_offer(&self, weak_quorum: usize) -> Option<(NodeId, &SnapshotOffer)> {
        let unconfirmed = self.unconfirmed_offers.values().map(|it| &it.offer);
        let offers = self.offers.values().chain(unconfirmed);
        let mut sizes: Vec<_> = offers.map(|it| it.ledger_bytes).collect();
        sizes.sort_unstable();
        let confirmed_bytes = sizes.iter().rev().nth(weak_quorum - 1).unwrap_or(&0);
        let allowed_sizes = 1..=UNCONFIRMED_LEDGER_BYTES.max(confirmed_bytes.saturating_mul(2));
        let candidates = self.offers.iter().filter(|(peer, offer)| {
            !self.downloads.contains_key(peer) && allowed_sizes.contains(&offer.ledger_bytes)
        });
        let (peer, offer) = candidates.max_by_key(|(peer, offer)| {
            (
                Reverse(self.failure_counts.get(peer)),
                offer.proposal.height(),
            )
        })?;
        Some((*peer, offer))
    }

    pub fn record_chunk(
        &mut self,
        peer: NodeId,
        (height, chunk_index): (Height, u64),
        bytes: &[u8],
        cluster: &ClusterFile,
        now: Duration,
    ) -> ChunkResult {
        let Some((download, offer)) = self.downloads.get_mut(&peer).zip(self.offers.get(&peer))
        else {
            return ChunkResult::Ignored;
        };
        if height != offer.proposal.height() || chunk_index != download.stream.next_index() {
            return ChunkResult::Ignored;
        }
        let remaining_bytes = offer.ledger_bytes - download.bytes.len() as u64;
        let result = if bytes.len() as u64 == remaining_bytes.min(LEDGER_CHUNK_BYTES) {
            download.bytes.extend_from_slice(bytes);
            download.stream.record_chunk(now);
            if !download.stream.is_complete() {
                return ChunkResult::Accepted;
            }
            prove_ledger(offer, &download.bytes, cluster)
        } else {
            // The peer has restarted, or has replaced its offer.
            *self.failure_counts.entry(peer).or_default() += 1;
            ChunkResult::Ignored
        };
        self.downloads.remove(&peer);
        self.offers.remove(&peer);
        result
    }
}

/// The state hash covers the height, and is computed from the decoded content.
fn prove_ledger(offer: &SnapshotOffer, bytes: &[u8], cluster: &ClusterFile) -> ChunkResult {
    match Ledger::decode_snapshot(cluster, bytes) {
        Ok(ledger) if ledger.state_hash() == offer.certificate.header.state_hash => {
            let proposal = offer.proposal.clone();
            ChunkResult::Complete(Box::new(ProvedLedger { proposal, ledger }))
        }
        _ => ChunkResult::Refuted,
    }
}
