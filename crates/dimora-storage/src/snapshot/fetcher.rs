//! The steps of a fetch: the decision, the ledger, the pages, and the checkpoint that completes it.

use std::collections::BTreeSet;
use std::time::Duration;

use dimora_types::{Height, LagReport, NodeId, StateRequest, StateResponse};

use super::Requests;
use super::history::HistoryFetcher;
use super::ledger_fetch::{ChunkResult, LedgerFetch, ProvedLedger};
use super::page_download::PagesResult;
use super::page_fetch::PageFetch;
use super::trigger::Trigger;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::layout::{CHECKPOINT_NAME, SNAPSHOT_PREFIX};
use crate::reader::Reader;
use crate::state::Checkpoint;

/// A peer writes a checkpoint for the offer if its last one is older by more blocks than this.
const MAX_SNAPSHOT_AGE: Height = 1024;

/// After this long without progress the node fetches blocks again, and ends an attempt that has no ledger yet.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// The time from a failed attempt to the next, during which the node fetches blocks.
const RETRY_DELAY: Duration = Duration::from_secs(10);

enum Phase {
    Idle,
    Ledger(LedgerFetch),
    Pages(Box<ProvedLedger>, Box<PageFetch>),
    Complete,
}

pub struct SnapshotFetcher {
    reader: Reader,
    directory: DataDirectory,
    trigger: Trigger,
    /// Runs while no snapshot is fetched.
    history: HistoryFetcher,
    /// The other nodes, in the order of preference.
    peers: Vec<NodeId>,
    /// The peers that have supplied wrong data, and are asked for no more.
    refuted_peers: BTreeSet<NodeId>,
    phase: Phase,
    progressed_at: Duration,
    retry_at: Duration,
    /// The log's height when the current attempt began.
    attempt_height: Height,
    /// The peers' height when they last lacked pages of a snapshot. They may still offer that snapshot.
    expired_below_height: Height,
    /// Set if a snapshot of the current attempt has expired.
    has_expired: bool,
    /// While files of an unfinished attempt may exist, the log's height at its end.
    leftover_height: Option<Height>,
}

impl SnapshotFetcher {
    /// A node with blocks fetches a snapshot if it lacks more than `threshold_bytes` of the log.
    pub fn new(reader: Reader, node: NodeId, threshold_bytes: u64) -> Self {
        let mut peers: Vec<_> = reader.settings.cluster.committee().nodes().collect();
        peers.rotate_left(node.index());
        peers.remove(0);
        Self {
            directory: reader.log.directory.with_prefix(SNAPSHOT_PREFIX),
            trigger: Trigger::new(reader.clone(), threshold_bytes),
            history: HistoryFetcher::new(reader.clone()),
            peers,
            refuted_peers: BTreeSet::new(),
            phase: Phase::Idle,
            progressed_at: Duration::ZERO,
            retry_at: Duration::ZERO,
            attempt_height: 0,
            expired_below_height: 0,
            has_expired: false,
            leftover_height: Some(reader.get_last_height()),
            reader,
        }
    }

    pub fn record_lag(&mut self, report: LagReport, now: Duration) {
        self.trigger.record_report(report, now);
    }

    /// Takes the oldest block that f+1 peers claim to hold, or `None` unless 2f peers confirm this node's keys
    /// (T2). The node fetches account entries and evidence only while it has a height.
    pub fn set_peer_first_height(&mut self, height: Option<Height>) {
        self.history.set_peer_first_height(height);
    }

    /// Returns true once the next [`crate::Store::open`] installs a snapshot.
    pub fn is_complete(&self) -> bool {
        matches!(self.phase, Phase::Complete)
    }

    /// Returns true while blocks would only take the link from the snapshot.
    pub fn should_pause_catch_up(&self, now: Duration) -> bool {
        let is_progressing = now < self.progressed_at + STALL_TIMEOUT;
        let is_empty = self.reader.get_last_height() == 0;
        let weak_quorum = self.reader.settings.cluster.committee().weak_quorum();
        match &self.phase {
            Phase::Idle => self.trigger.is_undecided(now),
            Phase::Ledger(_) => is_empty,
            Phase::Pages(_, fetch) => {
                is_progressing && (is_empty || !fetch.may_have_expired(weak_quorum))
            }
            Phase::Complete => true,
        }
    }

    /// Returns true if the next [`Self::poll_requests`] has work that awaits no response.
    pub fn has_local_work(&self) -> bool {
        match &self.phase {
            Phase::Idle => self.history.has_local_work(),
            Phase::Pages(_, fetch) => fetch.has_unchecked_generation(),
            Phase::Ledger(_) | Phase::Complete => false,
        }
    }

    /// Returns the size of the generations that are yet to be fetched.
    pub fn count_missing_bytes(&self) -> u64 {
        match &self.phase {
            Phase::Pages(_, fetch) => fetch.count_missing_bytes(),
            _ => 0,
        }
    }

    /// Does one step, and returns the requests to send. Call it after each response, and at least every 100 ms.
    /// An error ends the attempt, and a later call starts another.
    pub fn poll_requests(&mut self, now: Duration) -> Result<Vec<(NodeId, StateRequest)>> {
        let mut requests = Vec::new();
        let result = self.advance_phase(now, &mut requests);
        result.inspect_err(|_| self.end_attempt(now))?;
        Ok(requests)
    }

    /// An error ends the attempt.
    pub fn handle_response(
        &mut self,
        peer: NodeId,
        response: &StateResponse,
        now: Duration,
    ) -> Result<()> {
        let result = self.route_response(peer, response, now);
        result.inspect_err(|_| self.end_attempt(now))
    }

    fn advance_phase(&mut self, now: Duration, requests: &mut Requests) -> Result<()> {
        let committee = self.reader.settings.cluster.committee();
        let weak_quorum = committee.weak_quorum();
        let last_height = self.reader.get_last_height();
        let mut peers = self.peers.clone();
        peers.retain(|peer| !self.refuted_peers.contains(peer));
        match &mut self.phase {
            Phase::Idle if now >= self.retry_at && self.trigger.needs_snapshot(now) => {
                tracing::info!(
                    last_height,
                    "the node is far behind, and asks for a snapshot"
                );
                self.phase = Phase::Ledger(LedgerFetch::default());
                self.progressed_at = now;
                self.attempt_height = last_height;
            }
            Phase::Idle => {
                self.trigger.request_estimates(&self.peers, now, requests);
                self.remove_leftovers(now)?;
                self.history.advance(&self.peers, now, requests)?;
            }
            Phase::Ledger(_) if now >= self.progressed_at + STALL_TIMEOUT => {
                tracing::warn!("no peer has supplied a certified snapshot yet");
                self.end_attempt(now);
            }
            Phase::Ledger(fetch) => {
                if let Some(report) = self.trigger.get_report(now) {
                    // A certificate of an earlier era may rest on keys that the disaster has exposed.
                    let base_height = committee.era().record.base_height();
                    let recent_height = report.target_height.saturating_sub(MAX_SNAPSHOT_AGE);
                    let recent_height = recent_height.max(self.expired_below_height);
                    // While execution waits the log keeps up with the peers', which have no later block.
                    let useful_height = match self.reader.get_awaited_height() {
                        Some(_) => self.attempt_height,
                        None => last_height + 1,
                    };
                    let min_height = recent_height.max(useful_height).max(base_height + 1);
                    fetch.request_offers(&peers, min_height, now, requests);
                }
                fetch.request_chunks(weak_quorum, now, requests);
            }
            Phase::Pages(proved, _)
                if last_height >= proved.ledger.height()
                    && self.reader.get_awaited_height().is_none() =>
            {
                tracing::info!(last_height, "the log has overtaken the snapshot");
                self.end_attempt(now);
            }
            Phase::Pages(proved, fetch) if fetch.is_complete() => {
                // The ledger is encoded again, so that the file has nothing that the state hash does not cover.
                let checkpoint = Checkpoint::new(Some(proved.proposal.clone()), &proved.ledger);
                self.directory.write_value(CHECKPOINT_NAME, &checkpoint)?;
                tracing::info!(height = checkpoint.height(), "the snapshot is complete");
                self.phase = Phase::Complete;
            }
            Phase::Pages(_, fetch) if fetch.has_expired_generation(&peers, weak_quorum, now) => {
                tracing::info!("the peers lack pages of the snapshot, so a later one replaces it");
                if let Some(report) = self.trigger.get_report(now) {
                    self.expired_below_height = report.target_height;
                }
                // If every snapshot expires before its end, only blocks bring the node up to date.
                if std::mem::replace(&mut self.has_expired, true) {
                    self.end_attempt(now);
                } else {
                    self.phase = Phase::Ledger(LedgerFetch::default());
                    self.progressed_at = now;
                }
            }
            Phase::Pages(_, fetch) => {
                if fetch.check_next_generation()? {
                    self.progressed_at = now;
                } else {
                    fetch.request_pages(&peers, weak_quorum, now, requests)?;
                }
            }
            Phase::Complete => {}
        }
        Ok(())
    }

    fn route_response(
        &mut self,
        peer: NodeId,
        response: &StateResponse,
        now: Duration,
    ) -> Result<()> {
        match (response, &mut self.phase) {
            (StateResponse::Estimate(estimate), _) => {
                self.trigger.record_estimate(peer, *estimate, now);
            }
            (StateResponse::Offer(offer), Phase::Ledger(fetch)) => {
                if let Some(keys) = self.trigger.get_confirmed_keys(now) {
                    fetch.record_offer(peer, offer, keys);
                }
            }
            (StateResponse::Header(header), Phase::Ledger(fetch)) => {
                if let Some(keys) = self.trigger.get_confirmed_keys(now) {
                    fetch.record_header(peer, header, keys);
                }
            }
            (
                StateResponse::Ledger {
                    height,
                    chunk_index,
                    bytes,
                },
                Phase::Ledger(fetch),
            ) => {
                let cluster = &self.reader.settings.cluster;
                match fetch.record_chunk(peer, (*height, *chunk_index), bytes, cluster, now) {
                    ChunkResult::Ignored => {}
                    ChunkResult::Accepted => self.progressed_at = now,
                    ChunkResult::Refuted => self.refute_peer(peer),
                    ChunkResult::Complete(proved) => self.start_pages(proved, now)?,
                }
            }
            (StateResponse::Pages { range, pages }, Phase::Pages(_, fetch)) => {
                match fetch.record_pages(peer, range, pages, now)? {
                    PagesResult::Ignored | PagesResult::Unavailable => {}
                    PagesResult::Accepted | PagesResult::Complete => self.progressed_at = now,
                    PagesResult::Refuted => self.refute_peer(peer),
                }
            }
            _ => self.history.record_response(peer, response),
        }
        Ok(())
    }

    fn start_pages(&mut self, proved: Box<ProvedLedger>, now: Duration) -> Result<()> {
        let height = proved.ledger.height();
        tracing::info!(
            height,
            "the snapshot's ledger is proved, and its pages follow"
        );
        let fetch = PageFetch::new(&self.reader.log.directory, &self.directory, &proved.ledger)?;
        self.phase = Phase::Pages(proved, Box::new(fetch));
        self.progressed_at = now;
        Ok(())
    }

    fn refute_peer(&mut self, peer: NodeId) {
        tracing::warn!(%peer, "a peer has supplied a forged part of the snapshot");
        // Beyond f, one of them is a correct node whose disk was wrong.
        if self.refuted_peers.len() == self.reader.settings.cluster.committee().max_faulty() {
            self.refuted_peers.clear();
        }
        self.refuted_peers.insert(peer);
    }

    /// The proved generations stay for the next attempt.
    fn end_attempt(&mut self, now: Duration) {
        self.phase = Phase::Idle;
        self.has_expired = false;
        self.retry_at = now + RETRY_DELAY;
        self.leftover_height = Some(self.reader.get_last_height());
    }

    /// Removes the files of an unfinished attempt once blocks have brought the node up to date.
    fn remove_leftovers(&mut self, now: Duration) -> Result<()> {
        let last_height = self.reader.get_last_height();
        let is_behind = now < STALL_TIMEOUT || self.trigger.get_report(now).is_some();
        let leftover_height = &mut self.leftover_height;
        if !is_behind && leftover_height.take_if(|it| *it < last_height).is_some() {
            self.directory.remove_all_files()?;
        }
        Ok(())
    }
}
