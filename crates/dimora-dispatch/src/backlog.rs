//! Tells an overload from a burst, a file or the backlog of a stall, all of which drain by themselves.
//!
//! The **demand** is the number of requests that the bank has submitted, less the receipts. Retries do not
//! count. The bank sends more than the nodes take if its demand still reaches new maximums some time after
//! its backlog began. That never happens to a caller with a fixed number of concurrent requests.

use std::ops::Range;
use std::time::Duration;

/// New maximums do not count for this long after a backlog has begun, or a stall has ended.
const GRACE_PERIOD: Duration = Duration::from_millis(300);

/// After a stall of at least the lower bound, the windows of the nodes and the client take time to open. So
/// nothing counts as an overload for as long as the stall has lasted, up to the upper bound.
const RECOVERY_PERIOD: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);

/// For how long a new maximum counts.
const GROWTH_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct BacklogTrend {
    demand: i64,
    /// Since the backlog began.
    max_demand: i64,
    /// `None` without a backlog.
    grace_ends_at: Option<Duration>,
    growing_until: Duration,
    /// The last sign that the cluster has not stalled.
    progress_at: Duration,
    recovering_until: Duration,
}

impl BacklogTrend {
    pub fn is_growing(&self, now: Duration) -> bool {
        now < self.growing_until
    }

    /// Returns true if a long stall has just ended.
    pub fn is_recovering(&self, now: Duration) -> bool {
        now < self.recovering_until
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now > self.progress_at + GRACE_PERIOD
    }

    /// `has_backlog` says whether an earlier request waits in the client.
    pub fn record_request(&mut self, has_backlog: bool, now: Duration) {
        self.demand += 1;
        if !has_backlog && !self.is_growing(now) {
            self.grace_ends_at = None;
        } else if self.grace_ends_at.is_none() {
            self.grace_ends_at = Some(now + GRACE_PERIOD);
            self.max_demand = self.demand;
        } else if self.demand > self.max_demand {
            self.max_demand = self.demand;
            if self.grace_ends_at <= Some(now) && !self.is_stalled(now) && !self.is_recovering(now)
            {
                self.growing_until = now + GROWTH_LIFETIME;
            }
        }
    }

    /// `wait` is the time since the request's submission.
    pub fn record_receipt(&mut self, wait: Duration, now: Duration) {
        self.demand -= 1;
        if self.is_stalled(now) && !self.is_growing(now) {
            self.grace_ends_at = self.grace_ends_at.map(|_| now + GRACE_PERIOD);
        }
        self.record_progress(wait, now);
    }

    /// Notes that the cluster serves some bank, while this one has had a request pending for `wait`.
    pub fn record_progress(&mut self, wait: Duration, now: Duration) {
        let stall = wait.min(now - self.progress_at);
        if stall >= RECOVERY_PERIOD.start {
            self.recovering_until = now + stall.min(RECOVERY_PERIOD.end);
        }
        self.progress_at = now;
    }
}
