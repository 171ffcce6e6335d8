//! What this node does while the master's commits wait for voters, and not for its primary.
//!
//! Hostile nodes can vote only in the backups, and leave the master waiting for a slow correct node. The
//! backups would then outrun a correct primary (W3). So in the cooldown this node holds its backup votes
//! back, and at any time the master's primary proposes less often, so that its window does not fill (W1).

use std::time::Duration;

use dimora_types::{Height, InstanceId, InstanceProgress, NodeId};
use dimora_watchdog::Watchdog;

use crate::agreement::{Agreement, Instance};
use crate::environment::Environment;
use crate::group_commit::GroupCommitter;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::timers::ConditionTimer;

/// A proposal, a vote or a commit that takes longer than this is late.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Once a commit has been awaited for this long, the interval of the master's proposals grows in
/// proportion to the wait. By then an eighth of the window is used, and the rest lasts for minutes.
const PACING_START: Duration = Duration::from_millis(640);

/// A vote that is uncommitted for longer than this may be waiting for a node that lacks the proposal.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(150);

#[derive(Debug, Default)]
pub struct MasterStall {
    /// The height of a master proposal that this node has voted for and that is not committed.
    uncommitted: ConditionTimer<Height>,
    /// Set while that has lasted for `STALL_TIMEOUT`.
    is_stalled: bool,
    /// Set while a responsive node's votes may take longer than `STALL_TIMEOUT`.
    has_slow_voter: bool,
    /// Set if the master's proposals are as late. The rules of P3 need the backups then.
    is_primary_late: bool,
    proposal_interval: Duration,
    /// For each node, the height of `uncommitted` when its complaint was last answered.
    answered_heights: Vec<Height>,
}

impl MasterStall {
    pub fn new(node_count: usize) -> Self {
        Self {
            answered_heights: vec![0; node_count],
            ..Self::default()
        }
    }

    /// Forgets what was measured in the previous view. The voters are as slow as before.
    pub fn reset(&mut self) {
        self.uncommitted.reset();
        self.is_stalled = false;
        self.proposal_interval = Duration::ZERO;
        self.answered_heights.fill(0);
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn has_slow_voter(&self) -> bool {
        self.has_slow_voter
    }

    pub fn proposal_interval(&self) -> Duration {
        self.proposal_interval
    }

    /// Call it at each tick.
    pub fn update_state(
        &mut self,
        env: &Environment,
        watchdog: &Watchdog,
        agreement: &Agreement,
        peers: &Peers,
        committer: &GroupCommitter,
    ) {
        let uptime = env.uptime();
        // A vote for a proposal that the other nodes find stale suspends no backup vote, or the primary
        // could stop the backups through one node.
        let is_acceptable = !agreement.holds_expiring_proposal(env, peers);
        self.is_primary_late =
            !is_acceptable || watchdog.measure_unproposed_age(uptime) >= STALL_TIMEOUT;

        let latencies = peers.measure_latencies(env, committer.get_sync_duration(env));
        self.has_slow_voter = latencies.flatten().max() > Some(STALL_TIMEOUT);

        let master = agreement.master();
        let is_uncommitted = |height: &Height| *height > master.committed_height();
        self.uncommitted.update_subject(
            master.votes().prepare.height,
            is_uncommitted,
            env.running_time(),
        );
        let wait = self.uncommitted.get_elapsed(env.running_time());
        self.is_stalled = is_acceptable && wait >= STALL_TIMEOUT;
        let pacing_factor = wait.div_duration_f64(PACING_START);
        self.proposal_interval =
            (env.config.proposal_interval.mul_f64(pacing_factor)).min(STALL_TIMEOUT);
    }

    /// Returns true if this node must not vote in `backup`. A batch that a backup commits could wait for the
    /// master beyond the limit of P3, and a voter can turn slow before any announcement shows it. So the backup
    /// commits nothing that the master has proposed and not committed. Beside a slow voter it also waits until
    /// a successor has proposed the backlog, and while this node's vote is uncommitted, since a pause of the
    /// primary would add to the slow voter's delay.
    pub fn holds_back(
        &self,
        backup: &Instance,
        master: &Instance,
        is_takeover_pending: bool,
        lanes: &Lanes,
    ) -> bool {
        let is_ahead_of_master = || {
            let locked = &backup.lock()?.proposal.cut;
            let proposed = &master.get_accepted()?.cut;
            Some(lanes.iter().enumerate().any(|(index, lane)| {
                locked.0[index].height.min(proposed.0[index].height) > lane.committed_height()
            }))
        };
        (self.has_slow_voter && (is_takeover_pending || self.is_stalled))
            || (!self.is_primary_late && is_ahead_of_master() == Some(true))
    }

    /// W7: a node that counts a proposal vetoes the complaint of one that lacks it, and f false sources
    /// can delay that node's fetch by over 1 s. So it is served unasked, once per uncommitted vote.
    pub fn poll_answer(
        &mut self,
        env: &Environment,
        peer: NodeId,
        master: &Instance,
        peers: &Peers,
    ) -> Option<InstanceProgress> {
        let height = *self
            .uncommitted
            .find_overdue(COMMIT_ALLOWANCE, env.running_time())?;
        let progress =
            peers[peer].get_progress(env.uptime())?.instances[InstanceId::MASTER.index()];
        let lacks_proposal =
            (progress.view, progress.proposed_height) < (master.view(), Some(height));
        let answered_height = &mut self.answered_heights[peer.index()];
        if !lacks_proposal || *answered_height >= height {
            return None;
        }
        *answered_height = height;
        Some(progress)
    }
}
