//! The `unreachable` and `no_progress` rules, which last only as long as their cause.
//!
//! A new primary has taken over once it has proposed the backlog: everything that the backups had
//! committed when its view began. Until then it gets `NEW_VIEW_TIMEOUT` and no lag budget, so
//! hostile successors cannot each hold the same requests for a whole budget (R3). A view change
//! takes about as many rounds as ordering does, so the timeout grows with the backups' latency.
//! It does not count the time that a successor must wait for a slow node's view change.
//! All limits also grow with the cluster's excess latency (see [`crate::latency`]).

use std::time::Duration;

use dimora_types::{Height, Rule};

use crate::findings::Violation;
use crate::limits::{
    COMMIT_ROUND_COUNT, DISCONNECTION, DISCONNECTION_IN_COOLDOWN, MAX_NEW_VIEW_TIMEOUT,
    NEW_VIEW_TIMEOUT, NO_PROGRESS, NO_PROGRESS_IN_COOLDOWN, PROPOSAL_ROUND_COUNT,
    RECONNECTION_GRACE, VIEW_CHANGE_EXCHANGE,
};
use crate::watchdog::Conditions;

/// The new-view timeout is at least this multiple of the ordering latency, up to `NO_PROGRESS`.
const LATENCY_MULTIPLE: u32 = 3;
const MAX_TIMEOUT_DOUBLING_COUNT: usize = 6;

struct Takeover {
    entered_at: Duration,
    /// The start of the new-view timeout.
    started_at: Duration,
    /// When the successor was last a responsive voter, or `entered_at`.
    responsive_at: Duration,
    /// When a backup first committed in this view, which starts the time that P3 allows.
    backup_committed_at: Option<Duration>,
    backlog: Vec<Height>,
}

pub struct LivenessRules {
    takeover: Option<Takeover>,
    /// The views entered since the master last committed under a primary that had taken over.
    failed_view_count: usize,
    /// f+1: so many failures in a row include a correct primary, whose timeout was too short.
    failures_per_doubling: usize,
    /// A moving average of the time from a certificate to its first commit by a backup.
    ordering_latency: Duration,
    quorum_lost_at: Duration,
    primary_connected_at: Duration,
    progress_at: Duration,
}

impl LivenessRules {
    pub fn new(failures_per_doubling: usize) -> Self {
        Self {
            takeover: None,
            failed_view_count: 0,
            failures_per_doubling,
            ordering_latency: Duration::ZERO,
            quorum_lost_at: Duration::ZERO,
            primary_connected_at: Duration::ZERO,
            progress_at: Duration::ZERO,
        }
    }

    pub fn is_takeover_pending(&self) -> bool {
        self.takeover.is_some()
    }

    pub fn record_view(&mut self, backlog: Vec<Height>, time: Duration) {
        self.takeover = Some(Takeover {
            entered_at: time,
            started_at: time,
            responsive_at: time,
            backup_committed_at: None,
            backlog,
        });
        self.failed_view_count += 1;
        self.primary_connected_at = time;
        self.progress_at = time;
    }

    pub fn record_proposal(&mut self, heights: &[Height], time: Duration) {
        let is_covered = |takeover: &mut Takeover| {
            heights
                .iter()
                .zip(&takeover.backlog)
                .all(|(height, required)| height >= required)
        };
        if self.takeover.take_if(is_covered).is_some() {
            self.progress_at = time;
        }
    }

    /// During a takeover a sample may span the view change, so it can only shorten the timeout. It must
    /// do that, since all earlier samples may come from a hostile lane.
    pub fn record_ordering_latency(&mut self, latency: Duration) {
        match self.takeover {
            Some(_) => self.limit_ordering_latency(latency),
            None => self.ordering_latency = (self.ordering_latency + latency) / 2,
        }
    }

    pub fn limit_ordering_latency(&mut self, latency: Duration) {
        self.ordering_latency = self.ordering_latency.min(latency);
    }

    pub fn record_backup_commit(&mut self, time: Duration) {
        if let Some(takeover) = &mut self.takeover {
            takeover.backup_committed_at.get_or_insert(time);
        }
    }

    pub fn record_master_commit(&mut self, time: Duration) {
        self.progress_at = time;
        if self.takeover.is_none() {
            self.failed_view_count = 0;
        }
    }

    /// `has_work` is true if a certified batch awaits the master's commit.
    pub fn record_sample(
        &mut self,
        conditions: Conditions,
        has_work: bool,
        is_in_cooldown: bool,
        excess_latency: Duration,
        time: Duration,
    ) -> Option<Violation> {
        if conditions.is_primary_connected {
            self.primary_connected_at = time;
        }
        if !has_work && !conditions.is_master_stalled {
            self.progress_at = time;
        }
        let awaited_time = if is_in_cooldown {
            conditions.awaited_latency * COMMIT_ROUND_COUNT
        } else {
            Duration::ZERO
        };
        // The wait is bounded, because a node that recovers signs no view change.
        if let Some(takeover) = &mut self.takeover
            && conditions.is_awaiting_view_changes
        {
            let latest = takeover.entered_at + NO_PROGRESS + awaited_time;
            takeover.started_at =
                (time.saturating_sub(VIEW_CHANGE_EXCHANGE).min(latest)).max(takeover.started_at);
        }
        if !conditions.is_quorum_responsive {
            self.quorum_lost_at = time;
            return None;
        }
        let is_reconnecting = time < self.quorum_lost_at + RECONNECTION_GRACE;
        let disconnected_time = time - self.primary_connected_at;
        let (disconnection, no_progress) = if is_in_cooldown {
            (DISCONNECTION_IN_COOLDOWN, NO_PROGRESS_IN_COOLDOWN)
        } else {
            (DISCONNECTION, NO_PROGRESS)
        };
        let allowance = excess_latency * PROPOSAL_ROUND_COUNT;
        let is_unreachable = match &mut self.takeover {
            Some(takeover)
                if conditions.is_primary_connected && conditions.is_primary_responsive =>
            {
                takeover.responsive_at = time;
                false
            }
            Some(takeover) => time >= takeover.responsive_at + allowance,
            // A reconnection waits for no disk.
            None => {
                let link_latency = excess_latency.saturating_sub(conditions.sync_duration * 2);
                disconnected_time >= disconnection + link_latency * PROPOSAL_ROUND_COUNT
            }
        };
        if is_unreachable && !is_reconnecting {
            return Some(Violation {
                rule: Rule::Unreachable,
                measured: disconnected_time,
            });
        }
        let doubling_count = self.failed_view_count.saturating_sub(1) / self.failures_per_doubling;
        let backoff = 1 << doubling_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
        let new_view_timeout =
            (self.ordering_latency * LATENCY_MULTIPLE).clamp(NEW_VIEW_TIMEOUT, NO_PROGRESS);
        let allowance = excess_latency * COMMIT_ROUND_COUNT;
        let (since, timeout) = match &self.takeover {
            Some(takeover) => {
                let limit = takeover.backup_committed_at.map_or(Duration::MAX, |time| {
                    time.saturating_sub(takeover.started_at) + MAX_NEW_VIEW_TIMEOUT
                });
                (
                    takeover.started_at,
                    limit.min(new_view_timeout * backoff + allowance),
                )
            }
            None => (
                self.progress_at,
                no_progress * backoff + allowance + awaited_time,
            ),
        };
        let measured = time - since;
        (measured >= timeout).then_some(Violation {
            rule: Rule::NoProgress,
            measured,
        })
    }
}
