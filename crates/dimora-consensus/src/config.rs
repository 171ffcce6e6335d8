//! The core's intervals and limits.

use std::time::Duration;

use dimora_types::Height;
use dimora_watchdog::WatchdogConfig;

/// An admission window of this size, or of this much per second of delay, causes no queue on any link
/// that carries the votes.
pub(crate) const MIN_WINDOW_BYTES: usize = 16 << 10;

/// While the master lags, a lane may exceed its budget by up to this multiple of it.
pub const MAX_ALLOWANCE_MULTIPLE: usize = 7;

/// Which nodes check the banks' signatures in a lane. A certificate needs f+1 of them either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerificationPolicy {
    /// Every node checks every lane.
    All,
    /// The owner and the next f voting nodes check a lane. The others join in when it stalls.
    Designated,
}

/// The two windows must be equal on all nodes, because recovery relies on them as bounds.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long acks and backup votes wait after the end of the last group commit that sent any. A
    /// busy host or disk thus gets fewer and larger group commits.
    pub commit_interval: Duration,
    /// The same for the master's proposals and votes. It is 0 by default, because latency ranks above
    /// CPU. Raise it to `commit_interval` where cores are scarce (journal/group-commit.md).
    pub master_commit_interval: Duration,
    /// The least time between two batches that are not full.
    pub batch_interval: Duration,
    /// The least time between two proposals of an instance. Voters limit a primary's rate by it, and a
    /// primary is this fast while a peer's recovery waits for a number of proposals.
    pub proposal_interval: Duration,
    /// The time between two proposals otherwise, if it is longer. Each of the master's costs every node
    /// up to two vote vectors, a block and a reply (journal/fewer-votes.md).
    pub steady_proposal_interval: Duration,
    /// The period of the watchdog and of the checks for missing data.
    pub tick_interval: Duration,
    /// The period of progress announcements.
    pub progress_interval: Duration,
    /// How long the ledger may be idle before a node orders an empty batch (I5).
    pub heartbeat_interval: Duration,
    /// How far above its certified tip a lane is stored and acked.
    pub lane_window: Height,
    /// How far above its last commit an instance is voted on. At one proposal per `proposal_interval`
    /// it must hold more than 5 s (W1). The burst of accepted proposals is half of it, and a node
    /// stops voting when its log is twice as far behind (W8).
    pub proposal_window: Height,
    /// The unexecuted bytes that a node acks of one lane. It stores twice as much of that lane, and four
    /// times as much if it is certified. What waits for the master is added to each of these limits.
    pub lane_budget_bytes: usize,
    /// The factor by which that budget has been raised for a large machine. The limits on the rate of the
    /// f busiest lanes do not grow with it.
    pub lane_budget_multiple: usize,
    /// The bytes appended to the journal after which a checkpoint replaces it.
    pub checkpoint_bytes: usize,
    pub verification: VerificationPolicy,
    pub watchdog: WatchdogConfig,
}

impl Config {
    /// Returns the unanswered bytes that a node admits to its own lane, which is what its peers store.
    /// They include the time before the acks and after the execution, which the lane's budget does not.
    pub fn get_admission_budget_bytes(&self) -> usize {
        2 * self.lane_budget_bytes
    }

    /// Returns the admission window of an idle lane. All lanes together start with a sixteenth of one
    /// budget, which a small cluster settles in about 200 ms.
    pub fn get_initial_window_bytes(&self, node_count: usize) -> usize {
        (self.lane_budget_bytes / (16 * node_count)).max(MIN_WINDOW_BYTES)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            commit_interval: Duration::from_millis(10),
            master_commit_interval: Duration::ZERO,
            batch_interval: Duration::from_millis(4),
            proposal_interval: Duration::from_millis(10),
            steady_proposal_interval: Duration::from_millis(20),
            tick_interval: Duration::from_millis(25),
            progress_interval: Duration::from_millis(50),
            heartbeat_interval: Duration::from_secs(1),
            lane_window: 256,
            proposal_window: 512,
            lane_budget_bytes: 12 << 20,
            lane_budget_multiple: 1,
            checkpoint_bytes: 16 << 20,
            verification: VerificationPolicy::Designated,
            watchdog: WatchdogConfig::default(),
        }
    }
}
