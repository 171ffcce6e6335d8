//! Everything that the rules read, as measured at one poll. Each time is 0 while its cause is absent.

use std::time::Duration;

use crate::conditions::Latencies;
use crate::limits::{LAG_AFTER_PAUSE, LAG_IN_COOLDOWN, LagLimits};

#[derive(Clone, Copy, Debug)]
pub struct Observation {
    /// The worst since the certificate of the oldest batch that the master has not committed.
    pub latencies: Latencies,
    /// See [`crate::Conditions::awaited_round`].
    pub awaited_round: Duration,
    /// For how long the connection to the primary has been closed.
    pub disconnected_time: Duration,
    /// See [`crate::Conditions::is_primary_recovering`].
    pub is_primary_recovering: bool,
    /// Set while a new primary has yet to propose the backlog.
    pub takeover: Option<TakeoverProgress>,
    /// See [`crate::Conditions::has_slow_voter`].
    pub has_slow_voter: bool,
    /// They are measured once the primary has taken over.
    pub delays: Delays,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    /// The age of the oldest batch that the master has not proposed, beyond what slow links and disks explain.
    pub lag: Duration,
    /// The time that `lag` has spent above the margin of `LAG`.
    pub late_time: Duration,
    /// The same for `LAG_IN_COOLDOWN`.
    pub very_late_time: Duration,
    /// Set if the primary was unresponsive during a part of `very_late_time`.
    pub has_paused: bool,
    /// The greatest lasting overtake of a batch since the last poll, beyond two slow rounds.
    pub overtake: Duration,
    /// The same for a bank that is overtaken repeatedly.
    pub bank_overtake: Duration,
    /// The time since a backup committed the oldest batch that no accepted proposal covers.
    pub proposal_lag: Duration,
    /// The time since a backup committed the oldest batch that the master has not committed.
    pub commit_lag: Duration,
    /// The master has committed too few transfers and fallen further behind throughout the window.
    pub is_throughput_low: bool,
    /// The time since the certificate of the oldest batch that the master has not committed.
    pub uncommitted_age: Duration,
}

impl Delays {
    /// Returns the limits of `very_late_time`.
    pub fn select_long_lag_limits(&self) -> LagLimits {
        match self.has_paused {
            true => LAG_AFTER_PAUSE,
            false => LAG_IN_COOLDOWN,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TakeoverProgress {
    /// The time since the successor could have started its view.
    pub elapsed: Duration,
    /// What it gets for that in a fast cluster.
    pub timeout: Duration,
    /// The time since this node has held 2f+1 view changes.
    pub time_since_view_changes: Duration,
    /// The time since a backup first committed in this view.
    pub time_since_backup_commit: Duration,
    /// For how long in this view it has not been a responsive voter, or `None` while it is one.
    pub absence: Option<Duration>,
}
