//! Decides whether a node that is behind fetches a snapshot.
//!
//! A snapshot leaves the node without history until it has executed all blocks in the background, so it is
//! fetched only if that saves much time, or if blocks cannot bring the node up to date. f peers decide nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Committee, Height, LagEstimate, LagReport, NodeId, StateRequest};

use super::Requests;
use crate::reader::Reader;

const QUERY_INTERVAL: Duration = Duration::from_secs(2);

/// The core reports every second while it is behind.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(10);

/// How long an empty node fetches no block while it awaits the estimates.
const DECISION_TIMEOUT: Duration = Duration::from_secs(3);

/// An empty node has no history to lose, so its threshold is lower by this factor.
const EMPTY_THRESHOLD_DIVISOR: u64 = 16;

/// How long execution waits for a block that the peers have pruned, if pages or the archive may end the wait.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Trigger {
    reader: Reader,
    threshold_bytes: u64,
    /// The core's last report and its time.
    report: Option<(LagReport, Duration)>,
    first_report_at: Option<Duration>,
    /// For each peer, whether its last estimate favours a snapshot, and its time.
    verdicts: BTreeMap<NodeId, (bool, Duration)>,
    next_query_at: Duration,
    /// The pruned block for which execution waits, and since when.
    awaited_block: Option<(Height, Duration)>,
}

impl Trigger {
    pub fn new(reader: Reader, threshold_bytes: u64) -> Self {
        Self {
            reader,
            threshold_bytes,
            report: None,
            first_report_at: None,
            verdicts: BTreeMap::new(),
            next_query_at: Duration::ZERO,
            awaited_block: None,
        }
    }

    pub fn record_report(&mut self, report: LagReport, now: Duration) {
        self.report = Some((report, now));
        self.first_report_at.get_or_insert(now);
        let oldest_peer_height = self.reader.state.retention.get_oldest_peer_height();
        let awaited_height = self.reader.get_awaited_height();
        let awaited_height = awaited_height.filter(|it| Some(*it) < oldest_peer_height);
        if self.awaited_block.map(|(height, _)| height) != awaited_height {
            self.awaited_block = awaited_height.map(|height| (height, now));
        }
    }

    /// Returns `None` unless the node is behind.
    pub fn get_report(&self, now: Duration) -> Option<&LagReport> {
        let (report, reported_at) = self.report.as_ref()?;
        (now < *reported_at + REPORT_LIFETIME).then_some(report)
    }

    pub fn get_confirmed_keys(&self, now: Duration) -> Option<&Committee> {
        self.get_report(now)?.confirmed_keys.as_deref()
    }

    pub fn record_estimate(&mut self, peer: NodeId, estimate: LagEstimate, now: Duration) {
        let LagEstimate {
            missing_log_bytes,
            snapshot_bytes,
        } = estimate;
        let favours_snapshot = if self.reader.get_last_height() == 0 {
            // The replay writes the state too.
            let replay_bytes = missing_log_bytes.saturating_add(snapshot_bytes);
            replay_bytes > self.threshold_bytes / EMPTY_THRESHOLD_DIVISOR
        } else {
            missing_log_bytes > self.threshold_bytes.max(snapshot_bytes)
        };
        self.verdicts.insert(peer, (favours_snapshot, now));
    }

    /// Returns true if f+1 recent estimates have this verdict.
    fn has_verdict(&self, favours_snapshot: bool, now: Duration) -> bool {
        let matching = self.verdicts.values().filter(|(verdict, received_at)| {
            *verdict == favours_snapshot && now < *received_at + ESTIMATE_LIFETIME
        });
        matching.count() >= self.reader.settings.cluster.committee().weak_quorum()
    }

    pub fn needs_snapshot(&self, now: Duration) -> bool {
        let is_execution_blocked = self.awaited_block.is_some_and(|(_, since)| {
            let may_be_repaired =
                self.reader.is_awaiting_pages() || self.reader.log.archive.is_some();
            !may_be_repaired || now >= since + REPAIR_TIMEOUT
        });
        let is_execution_blocked =
            is_execution_blocked && self.reader.get_awaited_height().is_some();
        self.get_report(now).is_some_and(|report| {
            report.is_next_block_unavailable || is_execution_blocked || self.has_verdict(true, now)
        })
    }

    /// Returns true while the node is empty and may still choose a snapshot. A block that it stored
    /// meanwhile would leave a gap in its log.
    pub fn is_undecided(&self, now: Duration) -> bool {
        self.reader.get_last_height() == 0
            && !self.has_verdict(false, now)
            && (self.first_report_at).is_none_or(|first_at| now < first_at + DECISION_TIMEOUT)
    }

    pub fn request_estimates(&mut self, peers: &[NodeId], now: Duration, requests: &mut Requests) {
        if self.get_report(now).is_some() && now >= self.next_query_at {
            self.next_query_at = now + QUERY_INTERVAL;
            let last_height = self.reader.get_last_height();
            let request = StateRequest::Estimate { last_height };
            requests.extend(peers.iter().map(|peer| (*peer, request)));
        }
    }
}
