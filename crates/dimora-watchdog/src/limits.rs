//! The limits of the rules. They are protocol constants and not settings, because nodes with different
//! limits would veto each other. None may fall below its threshold in [`crate::Thresholds`].

use std::time::Duration;

/// Limits of the `lag` rule: time spent with a lag above `margin` accumulates up to `budget`, and
/// leaks at 1/`leak_divisor` of the time spent below it.
#[derive(Clone, Copy, Debug)]
pub struct LagLimits {
    pub margin: Duration,
    pub budget: Duration,
    /// A primary that is catching up from a pause gets this much more while its lag is under `CATCH_UP_LAG`.
    pub catch_up_budget: Duration,
    pub leak_divisor: u32,
}

/// Tolerates a pause of 1 s once a minute.
pub const LAG: LagLimits = LagLimits {
    margin: Duration::from_millis(200),
    budget: Duration::from_millis(1000),
    catch_up_budget: Duration::ZERO,
    leak_divisor: 50,
};

/// Tolerates a stall of 3 s every 30 s.
pub const LAG_IN_COOLDOWN: LagLimits = LagLimits {
    margin: Duration::from_millis(1000),
    budget: Duration::from_millis(2300),
    catch_up_budget: Duration::from_secs(1),
    leak_divisor: 8,
};

/// Replaces `LAG_IN_COOLDOWN` once the primary has been unresponsive while it lagged, until that late time has
/// leaked. One pause and its catch-up may then last as long as P3 allows. The limit on a lasting lag is the same.
pub const LAG_AFTER_PAUSE: LagLimits = LagLimits {
    budget: REQUEST_AGE.saturating_sub(LAG_IN_COOLDOWN.margin),
    ..LAG_IN_COOLDOWN
};

/// The longest time from a certificate to the master's commit under a lasting lag that the cooldown tolerates.
/// It adds a round each for a backup's commit, for the proposal to reach all nodes (W7), and for its commit.
pub const TOLERATED_COMMIT_AGE: Duration =
    (LAG_IN_COOLDOWN.margin).saturating_add(NOMINAL_ROUND.saturating_mul(3));

/// With a longer lag a primary gets no `catch_up_budget`, so no batch waits longer for that.
pub const CATCH_UP_LAG: Duration = Duration::from_secs(2);

/// For this long after a replacement on complaints, the limits for the cooldown apply (P4).
pub const COOLDOWN: Duration = Duration::from_secs(600);

/// The watchdog is polled every 25 ms, so a longer gap between calls is a pause of this node. A
/// gap counts up to this limit, so that an overloaded node still complains (W5).
pub const MAX_POLL_INTERVAL: Duration = Duration::from_millis(150);

/// The fixed limits suit a quorum whose round trip and two syncs take at most this long.
pub const NOMINAL_ROUND: Duration = Duration::from_millis(200);
/// The longest round trip and the longest sync that lengthen a limit. A slower node cannot vote.
pub const MAX_LATENCY: Duration = Duration::from_secs(10);
/// The rounds that a primary gets to propose a batch or to reconnect.
pub const PROPOSAL_ROUND_COUNT: u32 = 2;
/// The rounds that a primary gets to start a view or to commit a batch.
pub const COMMIT_ROUND_COUNT: u32 = 4;

/// Longer syncs lengthen the limits of P3.
pub const SLOW_SYNC: Duration = Duration::from_secs(1);
/// When all disks turn slow, a proposal gets one sync and this long. The sync before stops the clock after
/// 2 s, since the nodes then stop voting, and the primary may have been 500 ms behind a backup's commit.
pub const ONSET_ALLOWANCE: Duration = Duration::from_millis(2500);
/// A proposal and its two votes each wait for the sync in progress and for their own.
pub const COMMIT_SYNC_COUNT: u32 = 6;

/// The time from a certificate until this node forwards it to the master's primary. No clock starts
/// earlier, since hostile nodes can reveal a certificate together with a backup's commit.
pub const FORWARDING_DELAY: Duration = Duration::from_millis(100);

/// The time from a certificate to the start of its batch's clock if no backup orders the batch (W4).
pub const CERTIFICATE_ALLOWANCE: Duration = FORWARDING_DELAY.saturating_add(Duration::from_secs(1));

/// The same while this node suspends its backup votes (W3). A backup would have committed by then.
pub const SUSPENSION_ALLOWANCE: Duration = Duration::from_millis(150);

/// `bank_latency`: an episode of a bank is late if one of its batches is overtaken by this much.
pub const BANK_OVERTAKE: Duration = Duration::from_millis(200);
pub const EPISODE_LENGTH: Duration = Duration::from_secs(1);
pub const EPISODE_COUNT: u32 = 5;
pub const LATE_EPISODE_COUNT: u32 = 3;

/// `overtake`: any batch is overtaken by this much.
pub const OVERTAKE: Duration = Duration::from_secs(1);
/// `overtake` also requires the primary to go on omitting the batch for this long. A correct
/// primary that resumes from a pause reads its peers' backlogs at different speeds, so its first
/// proposals can be fresh on one lane and stale on another.
pub const OVERTAKE_PERSISTENCE: Duration = Duration::from_millis(500);

/// `throughput` (P3): in this window the master commits less than this share of the backups' mean.
pub const THROUGHPUT_WINDOW: Duration = Duration::from_secs(10);
pub const THROUGHPUT_PERCENT: u64 = 80;
/// `throughput` also requires the lag to grow by this much in each segment of the window. At 0.8x
/// it grows by 400 ms.
pub const THROUGHPUT_LAG_GROWTH: Duration = Duration::from_millis(250);
pub const THROUGHPUT_SEGMENT_COUNT: usize = 5;

/// `request_age` (P3): a batch that a backup has committed stays uncommitted for this long.
pub const REQUEST_AGE: Duration = Duration::from_secs(5);

/// `deadline` (W6): a certified batch stays uncommitted for this long.
pub const DEADLINE: Duration = Duration::from_secs(5);
/// Hostile voters can make a correct master wait for one slow node, so the rule has a cooldown.
pub const DEADLINE_IN_COOLDOWN: Duration = Duration::from_secs(15);

/// `unreachable`: the connection to the primary stays closed for this long.
pub const DISCONNECTION: Duration = Duration::from_millis(300);
/// A connection that was reset takes up to three round trips to return.
pub const DISCONNECTION_IN_COOLDOWN: Duration = Duration::from_secs(1);
/// `unreachable` is suspended for this long after a quorum returns, while nodes redial each other.
pub const RECONNECTION_GRACE: Duration = Duration::from_secs(2);
/// In the cooldown, a primary gets this long after a quorum returns to start voting. Only the time in
/// which it votes renews that.
pub const RESTART_GRACE: Duration = Duration::from_secs(5);
/// The part of `RESTART_GRACE` that a disconnected primary gets. It may be dead, and with the start-up probe
/// and the view change a bank then waits just under 5 s.
pub const DISCONNECTED_RESTART_GRACE: Duration = Duration::from_millis(3750);

/// `no_progress`: a new primary has not proposed the backlog after this long (R3).
pub const NEW_VIEW_TIMEOUT: Duration = Duration::from_millis(500);
/// No rule of P3 runs before a takeover, so the timeout ends this long after a backup's first commit in
/// the view. With the wait for view changes that is the 20 s of P3.
pub const MAX_NEW_VIEW_TIMEOUT: Duration = Duration::from_secs(15);
/// Backups that await the takeover (W3) do not start `MAX_NEW_VIEW_TIMEOUT`, so this bounds the timeout then.
/// Once a node holds 2f+1 view changes, a successor needs one round trip and its syncs.
pub const SUSPENDED_NEW_VIEW_TIMEOUT: Duration = MAX_LATENCY.saturating_add(Duration::from_secs(2));
/// The part of `NEW_VIEW_TIMEOUT` that may pass before 2f+1 view changes have arrived.
pub const VIEW_CHANGE_EXCHANGE: Duration = Duration::from_millis(100);
