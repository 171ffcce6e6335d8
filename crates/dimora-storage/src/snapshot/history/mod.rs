//! Fetches the account entries, the outcomes and the evidence that a node lacks, unless f+1 peers claim block 1, from
//! which it can derive them.
//!
//! Invariant (T1, T2): the node takes only what f+1 peers have sent identically under confirmed keys. One of them is
//! correct, and has derived it from agreed blocks or has taken it by the same rule. It also takes the entries
//! that its own running hashes prove.

mod account_fetch;
mod chunk_proof;
mod outcome_fetch;
mod responses;

use std::time::Duration;

use account_fetch::{AccountFetch, AccountStep};
use chunk_proof::ChunkProver;
use dimora_types::{ChunkRange, Evidence, Height, NodeId, StateRequest, StateResponse, View};
use outcome_fetch::{OutcomeFetch, OutcomeResponse, OutcomeStep};
use responses::Responses;

use super::Requests;
use crate::error::Result;
use crate::reader::Reader;
use crate::state::LossMark;

/// The delay after a pass. It doubles while passes leave something missing.
const MIN_PASS_DELAY: Duration = Duration::from_secs(2);
const MAX_PASS_DELAY: Duration = Duration::from_secs(3600);

/// The history is written after this many chunks, which bounds its memory.
const FLUSH_CHUNK_COUNT: usize = 1 << 16;

/// A pass waits no longer for older blocks once none has arrived for this time.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct HistoryFetcher {
    reader: Reader,
    /// See [`super::SnapshotFetcher::set_peer_first_height`].
    peer_first_height: Option<Height>,
    /// The log's first block, and since when.
    first_block: (Height, Duration),
    pass: Option<Pass>,
    next_pass_at: Duration,
    pass_delay: Duration,
    /// The oldest block from which nothing was missing at the last call.
    first_complete_height: Height,
}

/// One visit of all missing evidence, then of all accounts, and then of the missing outcomes.
struct Pass {
    views: Vec<View>,
    evidence: Option<(View, Responses<Option<Box<Evidence>>>)>,
    accounts: Vec<ChunkRange>,
    account: Option<AccountFetch>,
    prover: ChunkProver,
    outcomes: OutcomeFetch,
    /// The entries from this block on are needed.
    first_height: Height,
    /// The history's losses when the pass began.
    loss_mark: LossMark,
    /// No entry that the visited accounts still lack is in a later block.
    max_absent_height: Height,
    /// The same for the outcomes.
    max_skipped_height: Height,
    /// Set if f+1 peers may hold something missing, of which one has not responded.
    has_timed_out: bool,
    unflushed_count: usize,
}

impl HistoryFetcher {
    pub fn new(reader: Reader) -> Self {
        Self {
            peer_first_height: None,
            first_block: (reader.get_contiguous_first_height(), Duration::ZERO),
            reader,
            pass: None,
            next_pass_at: Duration::ZERO,
            pass_delay: MIN_PASS_DELAY,
            first_complete_height: Height::MAX,
        }
    }

    /// `None` ends the pass, since a response may have come from the thief of a replaced key.
    pub fn set_peer_first_height(&mut self, height: Option<Height>) {
        self.peer_first_height = height;
        self.reader.state.retention.set_peer_first_height(height);
        self.pass.take_if(|_| height.is_none());
    }

    pub fn has_local_work(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| {
            pass.evidence.is_none()
                && !pass.outcomes.is_waiting()
                && !pass.account.as_ref().is_some_and(AccountFetch::is_waiting)
        })
    }

    /// An error ends the pass.
    pub fn advance(
        &mut self,
        peers: &[NodeId],
        now: Duration,
        requests: &mut Requests,
    ) -> Result<()> {
        let first_height = self.reader.get_contiguous_first_height();
        // No peer has been asked for the history of the older blocks that have arrived.
        if first_height < self.first_block.0 {
            self.reader.state.retention.set_max_unavailable_height(0);
            self.pass_delay = MIN_PASS_DELAY;
            self.next_pass_at = self.next_pass_at.min(now + MIN_PASS_DELAY);
        }
        if first_height != self.first_block.0 {
            self.first_block = (first_height, now);
        }
        {
            // Execution advances the merges only as entries arrive.
            let mut history = self.reader.state.history.lock_entries();
            if history.has_damaged_run() {
                history.advance_merges()?;
            }
        }
        // A new loss must not wait for the delay that an older one, which no peer can supply, has built up.
        let first_complete_height = self.reader.get_coverage().get_first_complete_height();
        if first_complete_height > self.first_complete_height {
            self.pass_delay = MIN_PASS_DELAY;
            self.next_pass_at = self.next_pass_at.min(now + MIN_PASS_DELAY);
        }
        self.first_complete_height = first_complete_height;
        let pass = self.pass.take();
        let pass = pass.or_else(|| (now >= self.next_pass_at).then(|| self.plan_pass(now))?);
        let Some(mut pass) = pass else {
            return Ok(());
        };
        self.next_pass_at = now + self.pass_delay;
        let mut send_to_all = |request| requests.extend(peers.iter().map(|peer| (*peer, request)));
        if pass.advance_evidence(&self.reader, now, &mut send_to_all)
            || pass.advance_accounts(&self.reader, now, &mut send_to_all)?
            || pass.advance_outcomes(&self.reader, now, &mut send_to_all)?
        {
            self.pass = Some(pass);
            return Ok(());
        }
        let state = &self.reader.state;
        (state.history).lower_lost_height(pass.loss_mark, pass.max_absent_height);
        state.write_history_checkpoint()?;
        if !pass.has_timed_out && pass.first_height <= first_height {
            let absent_height = pass.max_absent_height.min(pass.loss_mark.max_lost_height);
            let height = absent_height.max(pass.max_skipped_height);
            let is_visited = height >= pass.first_height;
            (state.retention).set_max_unavailable_height(if is_visited { height } else { 0 });
        }
        let is_complete = self.plan_pass(now).is_none();
        tracing::info!(
            is_complete,
            "fetched account entries, outcomes and evidence from the peers"
        );
        self.pass_delay = match is_complete {
            true => MIN_PASS_DELAY,
            false => MAX_PASS_DELAY.min(2 * self.pass_delay),
        };
        Ok(())
    }

    pub fn record_response(&mut self, peer: NodeId, response: &StateResponse) {
        let Some(pass) = &mut self.pass else { return };
        match (response, &mut pass.evidence, &mut pass.account) {
            (StateResponse::Evidence { view, evidence }, Some((expected_view, responses)), _)
                if view == expected_view =>
            {
                responses.insert(peer, evidence.clone());
            }
            (StateResponse::Chunks { range, list }, _, Some(account)) => {
                account.record_chunks(peer, range, list);
            }
            (
                StateResponse::Outcomes {
                    start,
                    parts,
                    next_stored_height,
                },
                ..,
            ) => {
                let response = OutcomeResponse {
                    parts: parts.clone(),
                    next_stored_height: *next_stored_height,
                };
                pass.outcomes.record_parts(peer, *start, response);
            }
            _ => {}
        }
    }

    /// Returns `None` if nothing is missing, if an execution from block 1 can derive it, or while older blocks
    /// arrive or a damaged run awaits its merge, either of which would need another pass.
    fn plan_pass(&self, now: Duration) -> Option<Pass> {
        let state = &self.reader.state;
        let (first_height, first_block_since) = self.first_block;
        let peer_first_height = self.peer_first_height?;
        let awaits_blocks = peer_first_height.saturating_add(1) < first_height
            && now < first_block_since + BACKFILL_TIMEOUT
            && (state.retention.keeps_history() || state.retention.lacks_unreleased_blocks());
        let is_derivable = (self.reader.log.is_replayable() || peer_first_height <= 1)
            && !state.damage.has_rebuild_diverged();
        if is_derivable || awaits_blocks || state.history.lock_entries().has_damaged_run() {
            return None;
        }
        let views = state.history.evidence().list_missing_views();
        let loss_mark = state.history.lock_entries().get_loss_mark();
        let lacks_entries = loss_mark.max_lost_height >= first_height;
        let missing_outcomes = self.reader.list_missing_outcomes();
        (lacks_entries || !views.is_empty() || !missing_outcomes.is_empty()).then(|| Pass {
            outcomes: OutcomeFetch::new(missing_outcomes),
            max_skipped_height: 0,
            has_timed_out: false,
            views,
            evidence: None,
            accounts: match lacks_entries {
                true => state.history.list_accounts(),
                false => Vec::new(),
            },
            account: None,
            prover: ChunkProver::default(),
            first_height,
            loss_mark,
            max_absent_height: first_height - 1,
            unflushed_count: 0,
        })
    }
}

impl Pass {
    /// Returns false once every view has been visited.
    fn advance_evidence(
        &mut self,
        reader: &Reader,
        now: Duration,
        send_to_all: &mut impl FnMut(StateRequest),
    ) -> bool {
        if let Some((view, responses)) = &self.evidence {
            match responses.find_matching(Option::as_deref) {
                Some(evidence) => (reader.state.history.evidence()).insert(*view, evidence.clone()),
                None if responses.is_over(now) => {}
                None => return true,
            }
        }
        self.evidence = self.views.pop().map(|view| {
            send_to_all(StateRequest::Evidence(view));
            (
                view,
                Responses::new(reader.settings.cluster.committee(), now),
            )
        });
        self.evidence.is_some()
    }

    /// Returns false once every account has been visited.
    fn advance_accounts(
        &mut self,
        reader: &Reader,
        now: Duration,
        send_to_all: &mut impl FnMut(StateRequest),
    ) -> Result<bool> {
        if self.account.is_none() {
            let range = self.accounts.pop();
            self.account = range.map(|range| AccountFetch::new(range, self.first_height));
        }
        let Some(account) = &mut self.account else {
            return Ok(false);
        };
        match account.advance(reader, &mut self.prover, now)? {
            AccountStep::Continuing => {}
            AccountStep::Request(range) => send_to_all(StateRequest::Chunks(range)),
            AccountStep::Imported { chunk_count } => self.unflushed_count += chunk_count,
            AccountStep::Ended {
                max_absent_height,
                has_timed_out,
            } => {
                self.has_timed_out |= has_timed_out;
                self.max_absent_height = self.max_absent_height.max(max_absent_height);
                self.account = None;
            }
        }
        if self.unflushed_count >= FLUSH_CHUNK_COUNT {
            self.unflushed_count = 0;
            reader.state.write_history_checkpoint()?;
        }
        Ok(true)
    }

    /// Returns false once every missing height has been visited.
    fn advance_outcomes(
        &mut self,
        reader: &Reader,
        now: Duration,
        send_to_all: &mut impl FnMut(StateRequest),
    ) -> Result<bool> {
        match self.outcomes.advance(reader, now)? {
            OutcomeStep::Continuing => {}
            OutcomeStep::Request(start) => send_to_all(StateRequest::Outcomes(start)),
            OutcomeStep::Skipped {
                end_height,
                has_timed_out,
            } => {
                self.max_skipped_height = end_height - 1;
                self.has_timed_out |= has_timed_out;
            }
            OutcomeStep::Ended => return Ok(false),
        }
        Ok(true)
    }
}
