//! Everything that the rules read, as measured at one poll. Each time is 0 while its cause is absent.

use std::time::Duration;

use crate::clock::ClockTime;

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// The age of the oldest batch that the master has not proposed, in round time.
    pub lag: Duration,
    /// The round time that `lag` has spent above the margin of `LAG`.
    pub late_time: Duration,
    /// The same for `LAG_IN_COOLDOWN`.
    pub very_late_time: Duration,
    /// The greatest lasting overtake of a batch since the last poll, in round time.
    pub overtake: Duration,
    /// The same for a bank that is overtaken repeatedly.
    pub bank_overtake: Duration,
    /// For how long the primary must have known a batch when it chose a proposal that omits it.
    pub staleness: Delay,
    /// The time since a backup committed the oldest batch that no accepted proposal covers.
    pub proposal_lag: Delay,
    /// The time since a backup committed the oldest batch that the master has not committed.
    pub commit_lag: Delay,
    /// The master has committed too few transfers and fallen further behind throughout the window.
    pub is_throughput_low: bool,
    /// The round time since the certificate of the oldest batch that the master has not committed.
    pub uncommitted_age: Duration,
    /// See [`crate::Conditions::awaited_round`].
    pub awaited_round: Duration,
    /// For how long the connection to the primary has been closed. Its round time ignores the syncs.
    pub disconnected_time: ClockTime,
    /// Set while a new primary has yet to propose the backlog. Only `disconnected_time` is measured then.
    pub takeover: Option<TakeoverProgress>,
}

/// A delay in real time, with the worst conditions since it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    pub duration: Duration,
    pub longest_round_trip: Duration,
    pub longest_own_sync: Duration,
    pub longest_common_sync: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct TakeoverProgress {
    /// The time since the successor could have started its view.
    pub elapsed: ClockTime,
    /// The round time that it gets for that.
    pub timeout: Duration,
    /// The real time since a backup first committed in this view.
    pub time_since_backup_commit: Duration,
    /// It has not been a responsive voter for as long as two slow rounds explain.
    pub is_successor_absent: bool,
}
