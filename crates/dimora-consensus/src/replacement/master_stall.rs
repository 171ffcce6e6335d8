//! What this node does while the master's commits wait for voters, and not for its primary.
//!
//! Hostile nodes can vote only in the backups, and leave the master waiting for a slow correct node. The
//! backups would then outrun a correct primary (W3). So this node holds its backup votes back, and the
//! master's primary proposes less often, so that its window does not fill (W1).

use std::time::Duration;

use dimora_types::{Height, InstanceId, InstanceProgress, NodeId};
use dimora_watchdog::Watchdog;
use dimora_watchdog::limits::PROPOSAL_ROUND_COUNT;

use crate::agreement::{Agreement, Instance};
use crate::environment::Environment;
use crate::group_commit::GroupCommitter;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::timers::ConditionTimer;

/// Backup votes are suspended while a master proposal has been uncommitted for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Once a commit has been awaited for this long, the interval of the master's proposals grows in
/// proportion to the wait. By then an eighth of the window is used, and the rest lasts for minutes.
const PACING_START: Duration = Duration::from_millis(640);

/// `disk_latency` falls by at most this multiple of the elapsed time. It is the length of two syncs, so
/// once the disk is fast again it reaches 0 within the length of one slow sync. If it fell more slowly,
/// it would excuse a slow primary between two periods of slow disks.
const DISK_LATENCY_FALL_FACTOR: u32 = 2;

/// A vote that is uncommitted for longer than this may be waiting for a node that lacks the proposal.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(150);

#[derive(Debug, Default)]
pub struct MasterStall {
    /// The height of a master proposal that this node has voted for and that is not committed.
    uncommitted: ConditionTimer<Height>,
    /// Set while that has lasted for `STALL_TIMEOUT`.
    is_stalled: bool,
    /// Set in the cooldown while a responsive node's votes may take longer than `STALL_TIMEOUT`. It is
    /// unset if the master's proposals are as late, since the rules of P3 need the backups then.
    has_slow_voter: bool,
    /// Set while the disks are so slow that a correct primary may trail a backup's by seconds, unless
    /// the master's proposals are later than that explains.
    has_slow_disks: bool,
    /// The part of the excess latency that this node's own recent syncs explain.
    disk_latency: Duration,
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

    /// Forgets what was measured in the previous view. The disks and voters are as slow as before.
    pub fn reset(&mut self) {
        self.uncommitted.reset();
        self.is_stalled = false;
        self.proposal_interval = Duration::ZERO;
        self.answered_heights.fill(0);
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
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
        let unproposed_age = watchdog.measure_unproposed_age(uptime);

        let disk_latency = self.update_disk_latency(env, watchdog.get_excess_latency(), committer);
        self.has_slow_disks = disk_latency > STALL_TIMEOUT * 2
            && unproposed_age < STALL_TIMEOUT + disk_latency * PROPOSAL_ROUND_COUNT;

        let latencies = peers.measure_latencies(env, committer.get_sync_duration(uptime));
        self.has_slow_voter = is_acceptable
            && !watchdog.get_cooldown_remaining(uptime).is_zero()
            && unproposed_age < STALL_TIMEOUT
            && latencies.flatten().max() > Some(STALL_TIMEOUT);

        let master = agreement.master();
        let is_uncommitted = |height: &Height| *height > master.committed_height();
        self.uncommitted
            .update_subject(master.votes().prepare.height, is_uncommitted, uptime);
        let wait = self.uncommitted.get_elapsed(uptime);
        self.is_stalled = is_acceptable && wait >= STALL_TIMEOUT;
        let pacing_factor = wait.div_duration_f64(PACING_START);
        self.proposal_interval =
            (env.config.proposal_interval.mul_f64(pacing_factor)).min(STALL_TIMEOUT);
    }

    /// Returns the part of `excess_latency` that this node's syncs explain now. A single slow sync counts
    /// but is not remembered, or the backups would follow a slow primary until the next one.
    fn update_disk_latency(
        &mut self,
        env: &Environment,
        excess_latency: Duration,
        committer: &GroupCommitter,
    ) -> Duration {
        let remembered =
            (self.disk_latency).saturating_sub(env.config.tick_interval * DISK_LATENCY_FALL_FACTOR);
        let lasting = committer.get_ongoing_duration(env.uptime()) * 2;
        self.disk_latency = remembered.max(lasting).min(excess_latency);
        let latest = committer.get_sync_duration(env.uptime()) * 2;
        self.disk_latency.max(latest.min(excess_latency))
    }

    /// Returns true if this node must not vote in `backup`. Beside a slow voter, what a backup commits
    /// before the stall is noticed could wait for the master beyond the limit of P3. So the backup then
    /// commits nothing that the master has proposed and not committed, and on slow disks nothing before it.
    pub fn holds_back(&self, backup: &Instance, master: &Instance, lanes: &Lanes) -> bool {
        let is_ahead_of_master = || {
            let locked = &backup.lock()?.proposal.cut;
            let proposed = if self.has_slow_disks {
                locked
            } else {
                &master.get_accepted()?.cut
            };
            Some(lanes.iter().enumerate().any(|(index, lane)| {
                locked.0[index].height.min(proposed.0[index].height) > lane.committed_height()
            }))
        };
        self.is_stalled
            || ((self.has_slow_voter || self.has_slow_disks) && is_ahead_of_master() == Some(true))
    }

    /// A backup can be a vote ahead of a correct master when the disks turn slow, and that vote then takes
    /// seconds. The primary has done its part if this node has accepted all that the backups have committed.
    pub fn is_awaiting_slow_disks(&self, agreement: &Agreement) -> bool {
        let master = agreement.master();
        let mut commits = agreement.backups().iter().filter_map(Instance::committed);
        self.has_slow_disks
            && master.get_accepted().is_some_and(|accepted| {
                accepted.view == master.view()
                    && commits.all(|it| accepted.cut.covers(&it.proposal.cut.heights()))
            })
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
            .find_overdue(COMMIT_ALLOWANCE, env.uptime())?;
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
