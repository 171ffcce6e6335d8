//! Decides when to vote against a primary: the master's on the watchdog's findings, and a backup's
//! when it falls behind the master.

mod backups;
mod complaints;
mod proofs;
mod resignation;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Cut, Evidence, Height, InstanceId, Role, Rule, View, convert_to_ms};
use dimora_watchdog::Conditions;
use dimora_watchdog::limits::{DEADLINE, PROPOSAL_ROUND_COUNT};

use self::complaints::{ComplaintPeriod, MAX_ROUND_TRIP};
use self::proofs::ComplaintVote;
use crate::agreement::Instance;
use crate::journal::JournalRecord;
use crate::replica::Replica;

/// W3: backup votes are suspended while a master proposal has been uncommitted for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Once a commit has been awaited for this long, the interval of the master's proposals grows in
/// proportion. That is an eighth of a window, which then lasts for minutes.
const PACING_START: Duration = Duration::from_millis(640);

/// The multiple of the elapsed time by which `Replacement::disk_latency` falls at most. That latency is two
/// syncs, so it outlasts them by at most one. A longer memory would hide a slow primary between slow periods.
const DISK_LATENCY_FALL_FACTOR: u32 = 2;

#[derive(Debug)]
pub struct Replacement {
    is_master_stalled: bool,
    /// Set in the cooldown while a responsive node's votes may take longer than `STALL_TIMEOUT`,
    /// unless the master's proposals are as late. The rules of P3 need the backups then.
    has_slow_voter: bool,
    /// Set while the disks are so slow that a correct primary may trail a backup's by seconds, unless
    /// the master's proposals are later than that explains.
    has_slow_disks: bool,
    /// The part of the excess latency that this node's own recent syncs explain.
    disk_latency: Duration,
    /// A master proposal that this node has voted for and that is not committed, and since when.
    uncommitted: Option<(Height, Duration)>,
    /// W1: the least time between two master proposals, which keeps the window from filling while the
    /// commits wait for a slow voter.
    pub proposal_interval: Duration,
    /// For each node, the height of `uncommitted` when its complaint was last answered.
    answered_heights: Vec<Height>,
    /// Each node's newest complaint.
    complaints: Vec<Option<ComplaintPeriod>>,
    /// The rule of this node's own last complaint, and the uptime at which it was sent.
    own_complaint: Option<(Rule, Duration)>,
    /// For each backup, heights that the master has committed and the backup has not, and since when.
    backup_lags: Vec<Option<(Vec<Height>, Duration)>>,
    /// Since when this node, as the master's primary, has lacked a certificate that its chain needs.
    unproven_since: Option<Duration>,
    /// The proof on which this node has voted to end the view, and when it next sends it.
    proof: Option<(Arc<Evidence>, Duration)>,
    complaint_vote: Option<ComplaintVote>,
    /// This node's endorsed evidence that no delivered block holds yet.
    unordered_evidence: BTreeMap<View, Arc<Evidence>>,
}

impl Replacement {
    pub fn new(committee: &Committee) -> Self {
        Self {
            is_master_stalled: false,
            has_slow_voter: false,
            has_slow_disks: false,
            disk_latency: Duration::ZERO,
            uncommitted: None,
            proposal_interval: Duration::ZERO,
            answered_heights: vec![0; committee.node_count()],
            complaints: vec![None; committee.node_count()],
            own_complaint: None,
            backup_lags: vec![None; committee.instance_count()],
            unproven_since: None,
            proof: None,
            complaint_vote: None,
            unordered_evidence: BTreeMap::new(),
        }
    }

    /// Forgets what was measured of the instance's previous primary.
    pub fn reset_instance(&mut self, id: InstanceId) {
        self.backup_lags[id.index()] = None;
        if id.is_master() {
            self.is_master_stalled = false;
            self.uncommitted = None;
            self.proposal_interval = Duration::ZERO;
            self.answered_heights.fill(0);
            self.own_complaint = None;
            self.unproven_since = None;
        }
    }
}

impl Replica {
    pub(crate) fn monitor_primaries(&mut self) {
        self.expire_complaint_vote();
        if self.env.role == Role::Starting {
            return;
        }
        self.update_master_stall();
        let (primary, uptime) = (self.master().primary(), self.env.uptime());
        let is_primary = primary == self.env.node;
        let conditions = Conditions {
            is_primary_connected: is_primary || self.peers[primary].is_connected(),
            is_primary_responsive: is_primary || self.peers[primary].is_voting(uptime),
            is_quorum_responsive: self.env.has_quorum,
            is_master_stalled: self.replacement.is_master_stalled,
            is_awaiting_slow_disks: self.is_awaiting_slow_disks(),
            is_awaiting_view_changes: self.agreement.is_awaiting_view_changes(),
            quorum_latency: self.peers.measure_quorum_latency(
                &self.env,
                self.committer.get_sync_duration(self.env.uptime()),
            ),
            sync_duration: self.committer.get_sync_duration(self.env.uptime()),
            awaited_latency: self.measure_awaited_latency().unwrap_or_default(),
        };
        let was_pending = self.watchdog.is_cooldown_pending();
        let finding = self.watchdog.poll_finding(conditions, uptime);
        let needs_commit = self.watchdog.is_cooldown_pending() != was_pending;
        if needs_commit {
            self.journal_cooldown();
        }
        match finding {
            Some(finding) => self.send_complaint(finding, needs_commit),
            None => self.replacement.own_complaint = None,
        }
        self.monitor_backups();
        self.resign_if_chain_is_unprovable();
        self.send_proof();
    }

    /// A backup can be a vote ahead of a correct master when the disks turn slow, and that vote then takes
    /// seconds. The primary has done its part if this node has accepted all that the backups have committed.
    fn is_awaiting_slow_disks(&self) -> bool {
        let mut commits = self
            .agreement
            .backups()
            .iter()
            .filter_map(Instance::committed);
        self.replacement.has_slow_disks
            && (self.master().get_accepted()).is_some_and(|accepted| {
                accepted.view == self.master().view()
                    && commits.all(|it| accepted.cut.covers(&it.proposal.cut.heights()))
            })
    }

    /// Returns the latency of the slowest responsive node, if no primary could do without that node
    /// while hostile nodes withhold their votes or view changes.
    fn measure_awaited_latency(&self) -> Option<Duration> {
        let latencies = self
            .peers
            .measure_latencies(
                &self.env,
                self.committer.get_sync_duration(self.env.uptime()),
            )
            .zip(self.env.committee.nodes());
        let (latency, node) = latencies.max()?;
        let is_all_prepared = |cut: &Cut| {
            let heights = cut.0.iter().map(|tip| tip.height);
            self.watchdog.measure_age_above(heights, self.env.uptime()) < DEADLINE
        };
        (self.agreement.is_awaiting_view_changes()
            || is_all_prepared(self.master().find_cut_awaiting(node)?))
        .then_some(latency?.min(MAX_ROUND_TRIP))
    }

    pub(crate) fn build_cooldown_record(&self) -> JournalRecord {
        JournalRecord::Cooldown {
            remaining_ms: convert_to_ms(self.watchdog.get_cooldown_remaining(self.env.uptime())),
            is_pending: self.watchdog.is_cooldown_pending(),
        }
    }

    pub(crate) fn journal_cooldown(&mut self) {
        let record = self.build_cooldown_record();
        self.outbox.push_journal_record(record);
    }

    /// W3: hostile voters must not be able to make the backups outrun a correct master. Beside a slow
    /// voter, what a backup commits until the stall is noticed could wait for the master beyond the
    /// limit of P3. So the backup then commits nothing that the master has proposed and not committed.
    pub(crate) fn are_backup_votes_suspended(&self, id: InstanceId) -> bool {
        let master = self.master();
        let state = &self.replacement;
        let is_ahead_of_master = || {
            let locked = &self.agreement.instances()[id.index()].lock()?.proposal.cut;
            let proposed = match state.has_slow_disks {
                true => locked,
                false => &master.get_accepted()?.cut,
            };
            let mut lanes = locked.0.iter().zip(&proposed.0).zip(self.lanes.iter());
            Some(lanes.any(|((locked, proposed), lane)| {
                locked.height.min(proposed.height) > lane.committed_height()
            }))
        };
        state.is_master_stalled
            || ((state.has_slow_voter || state.has_slow_disks)
                && is_ahead_of_master() == Some(true))
    }

    /// A vote for a proposal that the other nodes find stale suspends no backup vote, or the primary
    /// could stop the backups through one node.
    fn update_master_stall(&mut self) {
        let is_acceptable = !self
            .agreement
            .holds_expiring_proposal(&self.env, &self.peers);
        let unproposed_age = self.watchdog.measure_unproposed_age(self.env.uptime());
        let lowest = (self.replacement.disk_latency)
            .saturating_sub(self.env.config.tick_interval * DISK_LATENCY_FALL_FACTOR);
        let excess_latency = self.watchdog.get_excess_latency();
        let lasting_duration = self.committer.get_ongoing_duration(self.env.uptime());
        let lasting_latency = lowest.max(lasting_duration * 2).min(excess_latency);
        self.replacement.disk_latency = lasting_latency;
        // A single slow sync is not remembered, or the backups would follow a slow primary until the next.
        let disk_latency = lasting_latency
            .max(excess_latency.min(self.committer.get_sync_duration(self.env.uptime()) * 2));
        self.replacement.has_slow_disks = disk_latency > STALL_TIMEOUT * 2
            && unproposed_age < STALL_TIMEOUT + disk_latency * PROPOSAL_ROUND_COUNT;
        self.replacement.has_slow_voter = is_acceptable
            && !self
                .watchdog
                .get_cooldown_remaining(self.env.uptime())
                .is_zero()
            && unproposed_age < STALL_TIMEOUT
            && self
                .peers
                .measure_latencies(
                    &self.env,
                    self.committer.get_sync_duration(self.env.uptime()),
                )
                .flatten()
                .max()
                > Some(STALL_TIMEOUT);
        let (master, uptime) = (self.master(), self.env.uptime());
        let (voted_height, committed_height) =
            (master.votes().prepare.height, master.committed_height());
        let is_uncommitted = |(height, _): &(Height, Duration)| *height > committed_height;
        let state = &mut self.replacement;
        state.uncommitted =
            (state.uncommitted.filter(is_uncommitted))
                .or(Some((voted_height, uptime)).filter(is_uncommitted));
        let wait = (state.uncommitted).map_or(Duration::ZERO, |(_, since)| uptime - since);
        state.is_master_stalled = is_acceptable && wait >= STALL_TIMEOUT;
        let pacing_factor = wait.div_duration_f64(PACING_START);
        state.proposal_interval =
            (self.env.config.proposal_interval.mul_f64(pacing_factor)).min(STALL_TIMEOUT);
    }
}
