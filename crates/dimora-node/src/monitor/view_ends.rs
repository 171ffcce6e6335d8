//! The ends of the master's views, read from the ledger's evidence.
//!
//! Nothing here depends on what this process has witnessed, so the list and its times are the same
//! after a restart, a catch-up or a change of keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::StorageError;
use dimora_transport::{TransportError, UpdateSource};
use dimora_types::{Committee, Evidence, Timestamp, View, ViewEndKind};
use dimora_watchdog::{EvidenceFile, Verdict, explain_verdict, verify_evidence};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Monitor;
use crate::takeover::find_takeover;

/// The views that are kept in memory for the metrics and the plots.
pub const RECENT_VIEW_COUNT: u64 = 64;

#[derive(Serialize)]
pub struct ViewEnd {
    pub verdict: Verdict,
    explanation: String,
    pub kind: ViewEndKind,
    /// `None` if the evidence has no time, and this node does not hold the next primary's first block.
    pub time: Option<Timestamp>,
    #[serde(skip)]
    evidence: Evidence,
    /// False while `time` may still become known.
    #[serde(skip)]
    is_final: bool,
}

const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer refuses until it has executed the block that records the evidence.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub type RecentViewEnds = BTreeMap<View, Arc<ViewEnd>>;

impl Monitor {
    /// Returns the verified ends of the `count` views before `before`, newest first. It reads the disk.
    pub(super) fn list_view_ends(
        &self,
        before: View,
        count: u64,
    ) -> Result<Vec<Arc<ViewEnd>>, StorageError> {
        // Evidence for the current view is stored when a node votes, which may not end the view.
        let before = before.min(self.context.get_status().view);
        let first_view = View(before.0.saturating_sub(count));
        let items = self.reader.read_evidence(first_view, count as usize)?;
        let mut ends = Vec::new();
        for evidence in items.into_iter().rev().filter(|it| it.view < before) {
            let cached = self.recent_view_ends.lock().get(&evidence.view).cloned();
            match cached.filter(|end| end.is_final && end.evidence == evidence) {
                Some(end) => ends.push(end),
                None => ends.extend(self.build_view_end(evidence)?.map(Arc::new)),
            }
        }
        Ok(ends)
    }

    /// It reads the disk.
    pub(super) fn refresh_view_ends(&self) -> Result<(), StorageError> {
        let ends = self.list_view_ends(View(u64::MAX), RECENT_VIEW_COUNT)?;
        *self.recent_view_ends.lock() = ends.into_iter().map(|it| (it.verdict.view, it)).collect();
        Ok(())
    }

    /// Returns the evidence that ended `view`. It reads the disk.
    pub(super) fn find_evidence(&self, view: View) -> Result<Option<EvidenceFile>, StorageError> {
        let has_ended = view < self.context.get_status().view;
        let evidence = self.reader.read_evidence(view, 1)?.pop();
        let evidence = evidence.filter(|evidence| has_ended && evidence.view == view);
        Ok(evidence.and_then(|it| EvidenceFile::new(it, &self.get_current_committee()).ok()))
    }

    /// Returns `file` with the attestations of f+1 nodes, or `None` if too few answer in time.
    pub(super) async fn attest_evidence(&self, mut file: EvidenceFile) -> Option<EvidenceFile> {
        let (committee, view) = (self.get_current_committee(), file.evidence.view);
        let mut queries = JoinSet::new();
        for node in committee.nodes() {
            let (dialer, endpoints) = (self.dialer.clone(), self.context.list_endpoints(node));
            queries.spawn(timeout(ATTESTATION_TIMEOUT, async move {
                let mut source = UpdateSource::connect(&dialer, &endpoints).await?;
                loop {
                    match source.fetch_attestation(view).await? {
                        Some(attestation) => return Ok::<_, TransportError>(attestation),
                        None => sleep(RETRY_INTERVAL).await,
                    }
                }
            }));
        }
        while let Some(result) = queries.join_next().await {
            if let Ok(Ok(Ok(attestation))) = result
                && file.add_attestation(attestation, &committee)
            {
                return Some(file);
            }
        }
        None
    }

    fn get_current_committee(&self) -> Committee {
        self.context.current_nodes.borrow().committee().clone()
    }

    fn build_view_end(&self, evidence: Evidence) -> Result<Option<ViewEnd>, StorageError> {
        let Ok(verdict) = verify_evidence(&evidence, &self.get_current_committee()) else {
            return Ok(None);
        };
        let (time, is_final) = match verdict.time {
            Some(time) => (Some(time), true),
            None => match find_takeover(&self.reader, verdict.view)? {
                Some(takeover) => (takeover.time, true),
                None => (None, false),
            },
        };
        Ok(Some(ViewEnd {
            explanation: explain_verdict(&verdict, |bank| self.get_bank_name(bank)),
            kind: verdict.rule.into(),
            verdict,
            time,
            evidence,
            is_final,
        }))
    }
}
