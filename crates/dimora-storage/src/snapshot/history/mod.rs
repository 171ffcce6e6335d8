//! Fetches the account entries and the evidence that a node lacks, once no peer has block 1 from which it could
//! derive them.
//!
//! Invariant (T1): the node takes only what f+1 peers have sent identically, so one correct node has derived it.

mod account_fetch;
mod responses;

use std::time::Duration;

use account_fetch::{AccountFetch, AccountStep};
use dimora_types::{ChunkRange, Evidence, Height, NodeId, StateRequest, StateResponse, View};
use responses::Responses;

use super::Requests;
use crate::error::Result;
use crate::reader::Reader;

/// The delay after a pass. It doubles while passes leave something missing.
const MIN_PASS_DELAY: Duration = Duration::from_secs(2);
const MAX_PASS_DELAY: Duration = Duration::from_secs(3600);

/// The history is written after this many chunks, which bounds its memory.
const FLUSH_CHUNK_COUNT: usize = 1 << 16;

pub(super) struct HistoryFetcher {
    reader: Reader,
    pass: Option<Pass>,
    next_pass_at: Duration,
    pass_delay: Duration,
}

/// One visit of all missing evidence, and then of all accounts.
struct Pass {
    views: Vec<View>,
    evidence: Option<(View, Responses<Option<Box<Evidence>>>)>,
    accounts: Vec<ChunkRange>,
    account: Option<AccountFetch>,
    /// The entries from this block on are needed.
    first_height: Height,
    /// The history's bound on its absent entries when the pass began.
    lost_height: Height,
    /// No entry that the visited accounts still lack is in a later block.
    max_absent_height: Height,
    unflushed_count: usize,
}

impl HistoryFetcher {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader,
            pass: None,
            next_pass_at: Duration::ZERO,
            pass_delay: MIN_PASS_DELAY,
        }
    }

    pub fn has_local_work(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| {
            pass.evidence.is_none() && !pass.account.as_ref().is_some_and(AccountFetch::is_waiting)
        })
    }

    /// An error ends the pass.
    pub fn advance(
        &mut self,
        peers: &[NodeId],
        now: Duration,
        requests: &mut Requests,
    ) -> Result<()> {
        let pass = self.pass.take();
        let pass = pass.or_else(|| (now >= self.next_pass_at).then(|| self.plan_pass())?);
        let Some(mut pass) = pass else {
            return Ok(());
        };
        self.next_pass_at = now + self.pass_delay;
        let mut send_to_all = |request| requests.extend(peers.iter().map(|peer| (*peer, request)));
        if pass.advance_evidence(&self.reader, now, &mut send_to_all)
            || pass.advance_accounts(&self.reader, now, &mut send_to_all)?
        {
            self.pass = Some(pass);
            return Ok(());
        }
        let state = &self.reader.state;
        (state.history).lower_lost_height(pass.lost_height, pass.max_absent_height);
        state.write_history_checkpoint()?;
        let is_complete = self.plan_pass().is_none();
        tracing::info!(
            is_complete,
            "fetched account entries and evidence from the peers"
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
            _ => {}
        }
    }

    /// Returns `None` if nothing is missing, if an execution from block 1 can derive it, or while older blocks
    /// are still to be fetched, whose entries would need another pass.
    fn plan_pass(&self) -> Option<Pass> {
        let (reader, state) = (&self.reader, &self.reader.state);
        let first_height = reader.get_contiguous_first_height();
        let oldest_peer_height = state.retention.get_oldest_peer_height()?;
        let needs_blocks = oldest_peer_height.saturating_add(1) < first_height
            && (state.retention.keeps_history() || state.retention.lacks_unreleased_blocks());
        if first_height == 1 || oldest_peer_height <= 1 || needs_blocks {
            return None;
        }
        let views = state.history.evidence().list_missing_views();
        let lost_height = state.history.lock_entries().get_max_lost_height();
        let lacks_entries = lost_height >= first_height;
        (lacks_entries || !views.is_empty()).then(|| Pass {
            views,
            evidence: None,
            accounts: match lacks_entries {
                true => state.history.list_accounts(),
                false => Vec::new(),
            },
            account: None,
            first_height,
            lost_height,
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
        match account.advance(reader, now)? {
            AccountStep::Continuing => {}
            AccountStep::Request(range) => send_to_all(StateRequest::Chunks(range)),
            AccountStep::Imported { chunk_count } => self.unflushed_count += chunk_count,
            AccountStep::Ended { max_absent_height } => {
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
}
