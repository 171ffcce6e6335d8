//! Answers the peers' requests for state.
//!
//! T1: entries, outcomes and evidence carry no proof, so they are sent only once agreement covers the blocks that they can
//! come from. A node that has missed a revocation may have executed an abandoned proposal.
//!
//! T4: a peer pins at most one encoded ledger in memory, and all peers together cause at most one read of the
//! checkpoint per `LOAD_INTERVAL`, and one new checkpoint per `CHECKPOINT_INTERVAL`. The caller limits the bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::ID_PAGE_BYTES;
use dimora_types::{
    BlockCertificate, Height, LEDGER_CHUNK_BYTES, LagEstimate, NodeId, PageList, PageRange,
    SnapshotOffer, StateRequest, StateResponse,
};

use crate::error::{Result, tolerate_damage};
use crate::reader::Reader;
use crate::state::{read_checkpoint, retry_read};

const LOAD_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// An offer is dropped once its peer has not asked for it this long.
const OFFER_TIMEOUT: Duration = Duration::from_secs(60);

/// The signature checks of a fetched block take about as long as the execution of this many bytes.
const BLOCK_OVERHEAD_BYTES: u64 = 16 << 10;

/// A chunk of the history is small, but takes several reads.
const CHUNK_COST_BYTES: usize = 32 << 10;

struct LoadedOffer {
    offer: SnapshotOffer,
    ledger: Vec<u8>,
}

impl LoadedOffer {
    fn height(&self) -> Height {
        self.offer.proposal.height()
    }
}

pub struct StateServer {
    reader: Reader,
    /// The last offer to each peer, and the time of its last use.
    offers: BTreeMap<NodeId, (Arc<LoadedOffer>, Duration)>,
    /// Each peer's last response with history, and the height that agreement must reach.
    held_responses: BTreeMap<NodeId, (StateResponse, Height)>,
    max_cost_bytes: usize,
    next_load_at: Duration,
    next_checkpoint_at: Duration,
}

impl StateServer {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader,
            offers: BTreeMap::new(),
            held_responses: BTreeMap::new(),
            max_cost_bytes: usize::MAX,
            next_load_at: Duration::ZERO,
            next_checkpoint_at: Duration::ZERO,
        }
    }

    /// Limits what a response with entries counts in [`Self::estimate_held_bytes`], down to one chunk.
    pub fn set_max_cost_bytes(&mut self, max_cost_bytes: usize) {
        self.max_cost_bytes = max_cost_bytes;
    }

    /// Frees the offers that their peers no longer use.
    pub fn expire_offers(&mut self, now: Duration) {
        (self.offers).retain(|_, (_, used_at)| now < *used_at + OFFER_TIMEOUT);
    }

    pub fn has_held_response(&self) -> bool {
        !self.held_responses.is_empty()
    }

    /// Returns the bytes that the response which is held for `peer` counts against the budget for catch-up.
    pub fn estimate_held_bytes(&self, peer: NodeId) -> usize {
        match self.held_responses.get(&peer) {
            Some((StateResponse::Chunks { list, .. }, _)) => list.chunks.len() * CHUNK_COST_BYTES,
            Some((StateResponse::Outcomes { parts, .. }, _)) => parts.iter().map(Vec::len).sum(),
            _ => 0,
        }
    }

    /// Returns a response that [`Self::serve_request`] has held, if `agreed_height` covers it.
    pub fn take_agreed_response(
        &mut self,
        agreed_height: Height,
    ) -> Option<(NodeId, StateResponse)> {
        let is_agreed = |_: &NodeId, (_, height): &mut (_, Height)| *height <= agreed_height;
        let (peer, (response, _)) = self.held_responses.extract_if(.., is_agreed).next()?;
        Some((peer, response))
    }

    /// A response with history is held for [`Self::take_agreed_response`].
    pub fn serve_request(
        &mut self,
        peer: NodeId,
        request: StateRequest,
        now: Duration,
    ) -> Result<Option<StateResponse>> {
        Ok(match request {
            StateRequest::Estimate { last_height } => {
                Some(StateResponse::Estimate(self.estimate_lag(last_height)))
            }
            StateRequest::Offer { min_height } => {
                let loaded = self.find_offer(min_height, now)?;
                loaded.map(|loaded| {
                    self.offers.insert(peer, (loaded.clone(), now));
                    StateResponse::Offer(loaded.offer.clone())
                })
            }
            StateRequest::Ledger {
                height,
                chunk_index,
            } => Some(StateResponse::Ledger {
                height,
                chunk_index,
                bytes: (self.read_chunk(peer, height, chunk_index, now)).unwrap_or_default(),
            }),
            StateRequest::Pages(range) => Some(StateResponse::Pages {
                range,
                pages: self.read_pages(&range, now)?,
            }),
            StateRequest::Chunks(range) => {
                let list = self
                    .reader
                    .state
                    .history
                    .export_chunks(&range, self.max_cost_bytes / CHUNK_COST_BYTES)?;
                self.hold_response(peer, StateResponse::Chunks { range, list });
                None
            }
            StateRequest::Evidence(view) => {
                let evidence = self.reader.read_evidence(view, 1)?.pop();
                let evidence = evidence.filter(|it| it.view == view).map(Box::new);
                self.hold_response(peer, StateResponse::Evidence { view, evidence });
                None
            }
            StateRequest::Outcomes(start) => {
                let stored = self.reader.get_coverage().outcomes;
                let later_range = stored.as_slice().iter().find(|it| it.end > start.height);
                let response = StateResponse::Outcomes {
                    start,
                    parts: self.reader.outcomes.export_parts(start)?,
                    next_stored_height: later_range.map_or(Height::MAX, |it| it.start),
                };
                self.hold_response(peer, response);
                None
            }
            // It is not held, since after a restart of all nodes agreement needs the peer that asks.
            StateRequest::Header(height) => {
                self.reader.read_header(height)?.map(StateResponse::Header)
            }
        })
    }

    fn hold_response(&mut self, peer: NodeId, response: StateResponse) {
        let last_height = self.reader.get_last_height();
        self.held_responses.insert(peer, (response, last_height));
    }

    /// It opens no file, since the older segments may be in an archive that hangs.
    fn estimate_lag(&self, last_height: Height) -> LagEstimate {
        let reader = &self.reader;
        let sealed_ranges = reader.log.list_sealed_ranges();
        let missing_ranges = sealed_ranges.iter().filter(|it| it.start > last_height);
        let segment_bytes = missing_ranges.count() as u64 * reader.settings.options.segment_bytes;
        let block_count = reader.get_last_height().saturating_sub(last_height);
        let files = reader.state.checkpoint.list_page_files();
        let page_count: u64 = files.iter().map(|it| it.pages.end - it.pages.start).sum();
        LagEstimate {
            missing_log_bytes: segment_bytes + block_count * BLOCK_OVERHEAD_BYTES,
            snapshot_bytes: page_count * ID_PAGE_BYTES as u64,
        }
    }

    fn find_offer(
        &mut self,
        min_height: Height,
        now: Duration,
    ) -> Result<Option<Arc<LoadedOffer>>> {
        let held_offers = self.offers.values().map(|(loaded, _)| loaded);
        let last_height = self.reader.get_last_height();
        let is_current = |loaded: &&Arc<LoadedOffer>| {
            !loaded.offer.certificate.replies.is_empty() || loaded.height() == last_height
        };
        let newest = (held_offers.filter(is_current)).max_by_key(|loaded| loaded.height());
        if let Some(loaded) = newest.filter(|loaded| loaded.height() >= min_height) {
            return Ok(Some(loaded.clone()));
        }
        let checkpoint_height = self.reader.state.checkpoint.get_height();
        if checkpoint_height < min_height || self.find_certificate(checkpoint_height)?.is_none() {
            if last_height >= min_height {
                self.request_checkpoint(now);
            }
            return Ok(None);
        }
        if now < self.next_load_at {
            return Ok(None);
        }
        self.next_load_at = now + LOAD_INTERVAL;
        let loaded = tolerate_damage(self.load_offer())?.flatten();
        Ok(loaded.map(Arc::new))
    }

    /// The last block gets one without replies if it has none. No later checkpoint is possible until the next
    /// block, which may need the vote of the peer that asks.
    fn find_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        let certificate = self.reader.read_certificate(height)?;
        if certificate.is_some() || height != self.reader.get_last_height() {
            return Ok(certificate);
        }
        let replies = Vec::new();
        let header = self.reader.read_header(height)?;
        Ok(header.map(|header| Arc::new(BlockCertificate { header, replies })))
    }

    /// The checkpoint's other fields stay here: they hold the secret of this node's index.
    fn load_offer(&self) -> Result<Option<LoadedOffer>> {
        let Some(checkpoint) = retry_read(|| read_checkpoint(&self.reader.log.directory))? else {
            return Ok(None);
        };
        let certificate = self.find_certificate(checkpoint.height())?;
        let Some((proposal, certificate)) = checkpoint.last_proposal.zip(certificate) else {
            return Ok(None);
        };
        let offer = SnapshotOffer {
            proposal,
            certificate,
            ledger_bytes: checkpoint.ledger.len() as u64,
        };
        let ledger = checkpoint.ledger;
        Ok(Some(LoadedOffer { offer, ledger }))
    }

    fn read_chunk(
        &mut self,
        peer: NodeId,
        height: Height,
        chunk_index: u64,
        now: Duration,
    ) -> Option<Vec<u8>> {
        let entry = self.offers.get_mut(&peer);
        let (loaded, used_at) = entry.filter(|(loaded, _)| loaded.height() == height)?;
        *used_at = now;
        let mut chunks = loaded.ledger.chunks(LEDGER_CHUNK_BYTES as usize);
        Some(chunks.nth(usize::try_from(chunk_index).ok()?)?.to_vec())
    }

    fn read_pages(&mut self, range: &PageRange, now: Duration) -> Result<PageList> {
        let pages = self.reader.read_pages(range)?;
        // Nodes write their checkpoints at different heights, so the newest pages may be in no file yet.
        if pages.0.last().is_none_or(Vec::is_empty) {
            self.request_checkpoint(now);
        }
        Ok(pages)
    }

    fn request_checkpoint(&mut self, now: Duration) {
        if now >= self.next_checkpoint_at {
            self.reader.request_checkpoint();
            self.next_checkpoint_at = now + CHECKPOINT_INTERVAL;
        }
    }
}
