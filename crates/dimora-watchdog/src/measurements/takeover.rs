//! Times a new primary until it has proposed the backlog: everything that the backups had committed when
//! its view began.
//!
//! Until then it gets `NEW_VIEW_TIMEOUT` and no lag budget, so hostile successors cannot each hold the same
//! requests for a whole budget (R3). A view change takes about as many steps as ordering does, so the
//! timeout grows with the backups' latency. It does not count the wait for a slow node's view change.

use std::time::Duration;

use dimora_types::Height;

use crate::conditions::Conditions;
use crate::limits::{COMMIT_ROUND_COUNT, DEADLINE, NEW_VIEW_TIMEOUT, VIEW_CHANGE_EXCHANGE};
use crate::observation::TakeoverProgress;

/// The new-view timeout is at least this multiple of the ordering latency, up to `DEADLINE`.
const LATENCY_MULTIPLE: u32 = 3;
const MAX_TIMEOUT_DOUBLING_COUNT: usize = 6;

struct PendingTakeover {
    entered_at: Duration,
    /// The start of the new-view timeout.
    started_at: Duration,
    /// When this node last lacked 2f+1 view changes, or `entered_at`.
    awaiting_at: Duration,
    /// When the successor was last a responsive voter, or `entered_at`.
    responsive_at: Duration,
    backlog: Vec<Height>,
}

pub struct Takeovers {
    pending: Option<PendingTakeover>,
    /// The views entered since the master last committed under a primary that had taken over.
    failed_view_count: usize,
    /// f+1: so many failures in a row include a correct primary, whose timeout was too short.
    failures_per_doubling: usize,
    /// A moving average of the time from a certificate to its first commit by a backup.
    ordering_latency: Duration,
}

impl Takeovers {
    pub fn new(failures_per_doubling: usize) -> Self {
        Self {
            pending: None,
            failed_view_count: 0,
            failures_per_doubling,
            ordering_latency: Duration::ZERO,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn record_view(&mut self, backlog: Vec<Height>, time: Duration) {
        self.pending = Some(PendingTakeover {
            entered_at: time,
            started_at: time,
            awaiting_at: time,
            responsive_at: time,
            backlog,
        });
        self.failed_view_count += 1;
    }

    pub fn record_proposal(&mut self, heights: &[Height]) {
        self.pending.take_if(|takeover| {
            let mut pairs = heights.iter().zip(&takeover.backlog);
            pairs.all(|(height, required)| height >= required)
        });
    }

    /// During a takeover a sample may span the view change, so it can only shorten the timeout. It must
    /// do that, since all earlier samples may come from a hostile lane.
    pub fn record_ordering_latency(&mut self, latency: Duration) {
        self.ordering_latency = match self.pending {
            Some(_) => self.ordering_latency.min(latency),
            None => (self.ordering_latency + latency) / 2,
        };
    }

    pub fn record_master_commit(&mut self) {
        if self.pending.is_none() {
            self.failed_view_count = 0;
        }
    }

    /// Returns `None` once the primary has taken over.
    pub fn measure_progress(
        &mut self,
        conditions: &Conditions,
        time_since_backup_commit: Duration,
        time: Duration,
    ) -> Option<TakeoverProgress> {
        let timeout = self.compute_timeout();
        let takeover = self.pending.as_mut()?;
        // The wait is bounded, because a node that recovers signs no view change.
        if conditions.is_awaiting_view_changes {
            takeover.awaiting_at = time;
            let max_wait = DEADLINE + conditions.awaited_round * COMMIT_ROUND_COUNT;
            let start = time.saturating_sub(VIEW_CHANGE_EXCHANGE);
            takeover.started_at =
                (start.min(takeover.entered_at + max_wait)).max(takeover.started_at);
        }
        let is_responsive = conditions.is_primary_connected && conditions.is_primary_responsive;
        if is_responsive {
            takeover.responsive_at = time;
        }
        Some(TakeoverProgress {
            elapsed: time - takeover.started_at,
            timeout,
            time_since_view_changes: time - takeover.awaiting_at,
            time_since_backup_commit,
            absence: (!is_responsive).then(|| time - takeover.responsive_at),
        })
    }

    fn compute_timeout(&self) -> Duration {
        let doubling_count = self.failed_view_count.saturating_sub(1) / self.failures_per_doubling;
        let backoff = 1 << doubling_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
        (self.ordering_latency * LATENCY_MULTIPLE).clamp(NEW_VIEW_TIMEOUT, DEADLINE) * backoff
    }
}
