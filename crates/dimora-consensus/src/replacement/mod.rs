//! Decides when to vote against a primary: the master's on the watchdog's findings, and a backup's
//! when it falls behind the master.

mod backups;
mod complaints;
mod proofs;
mod resignation;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Evidence, Height, InstanceId, Role, Rule, View, convert_to_ms};
use dimora_watchdog::Conditions;

use self::complaints::ComplaintPeriod;
use self::proofs::ComplaintVote;
use crate::journal::JournalRecord;
use crate::replica::Replica;

/// W3: backup votes are suspended while a master proposal has been uncommitted for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Replacement {
    is_master_stalled: bool,
    /// Set in the cooldown while a responsive node's votes may take longer than `STALL_TIMEOUT`,
    /// unless the master's proposals are as late. The rules of P3 need the backups then.
    has_slow_voter: bool,
    /// A master proposal that this node has voted for and that is not committed, and since when.
    uncommitted: Option<(Height, Duration)>,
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
            uncommitted: None,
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
            self.answered_heights.fill(0);
            self.own_complaint = None;
            self.unproven_since = None;
        }
    }
}

impl Replica {
    pub(crate) fn monitor_primaries(&mut self) {
        self.expire_complaint_vote();
        if self.role == Role::Starting {
            return;
        }
        self.update_master_stall();
        let (primary, uptime) = (self.master().primary(), self.now.uptime);
        let is_primary = primary == self.node;
        let conditions = Conditions {
            is_primary_connected: is_primary || self.peers[primary].is_connected,
            is_primary_responsive: is_primary || self.peers[primary].is_voting(uptime),
            is_quorum_responsive: self.has_quorum(),
            is_master_stalled: self.replacement.is_master_stalled,
            is_awaiting_view_changes: self.is_awaiting_view_changes(),
            quorum_latency: self.measure_quorum_latency(),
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

    pub(crate) fn build_cooldown_record(&self) -> JournalRecord {
        JournalRecord::Cooldown {
            remaining_ms: convert_to_ms(self.watchdog.get_cooldown_remaining(self.now.uptime)),
            is_pending: self.watchdog.is_cooldown_pending(),
        }
    }

    pub(crate) fn journal_cooldown(&mut self) {
        let record = self.build_cooldown_record();
        self.instances[InstanceId::MASTER.index()]
            .journal
            .push(record);
    }

    /// W3: hostile voters must not be able to make the backups outrun a correct master. Beside a slow
    /// voter, what a backup commits until the stall is noticed could wait for the master beyond the
    /// limit of P3. So the backup then commits nothing that the master has proposed and not committed.
    pub(crate) fn are_backup_votes_suspended(&self, id: InstanceId) -> bool {
        let master = self.master();
        let is_ahead_of_master = || {
            let (locked, proposed) = (self.instances[id.index()].lock()?, master.get_accepted()?);
            let pairs = locked.proposal.cut.0.iter().zip(&proposed.cut.0);
            let mut lanes = pairs.zip(&self.lanes);
            Some(lanes.any(|((locked, proposed), lane)| {
                locked.height.min(proposed.height) > lane.committed_height()
            }))
        };
        self.replacement.is_master_stalled
            || (self.replacement.has_slow_voter && is_ahead_of_master() == Some(true))
    }

    /// A vote for a proposal that the other nodes find stale suspends no backup vote, or the primary
    /// could stop the backups through one node.
    fn update_master_stall(&mut self) {
        let is_acceptable = !self.holds_expiring_proposal();
        self.replacement.has_slow_voter = is_acceptable
            && !self
                .watchdog
                .get_cooldown_remaining(self.now.uptime)
                .is_zero()
            && self.watchdog.measure_unproposed_age(self.now.uptime) < STALL_TIMEOUT
            && self.measure_latencies().flatten().max() > Some(STALL_TIMEOUT);
        let (master, uptime) = (self.master(), self.now.uptime);
        let (voted_height, committed_height) =
            (master.votes().prepare.height, master.committed_height());
        let is_uncommitted = |(height, _): &(Height, Duration)| *height > committed_height;
        let state = &mut self.replacement;
        state.uncommitted =
            (state.uncommitted.filter(is_uncommitted))
                .or(Some((voted_height, uptime)).filter(is_uncommitted));
        state.is_master_stalled = state
            .uncommitted
            .is_some_and(|(_, since)| is_acceptable && uptime >= since + STALL_TIMEOUT);
    }
}
