//! Decides when to vote against a primary: the master's on the watchdog's findings, and a backup's
//! when it falls behind the master.

mod backups;
mod bars;
mod complaints;
mod endorsements;
mod proofs;
mod resignation;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Committee, Complaint, Evidence, InstanceId, LaneHeight, NodeId, ProposalHeight, Role, Rule,
    Signed, View, convert_to_ms,
};
use dimora_watchdog::{Conditions, Watchdog};

use crate::agreement::Agreement;
use crate::context::{Context, Notice};
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::timers::{ConditionTimer, RESPONSE_TIMEOUT};
use endorsements::VoteComplaints;

/// What this node has measured of the master's current primary.
#[derive(Default)]
struct Term {
    /// W3: backup votes are suspended while a master proposal has been uncommitted for `RESPONSE_TIMEOUT`.
    is_stalled: bool,
    /// A master proposal that this node has voted for and that is not committed.
    uncommitted: ConditionTimer<ProposalHeight>,
    /// For each node, the height of `uncommitted` when its complaint was last answered.
    answered_heights: BTreeMap<NodeId, ProposalHeight>,
    /// The rule of this node's own last complaint.
    own_complaint: Option<Rule>,
    /// The last range of uptimes in which this node's complaints were live without a gap.
    complaint_period: Range<Duration>,
    /// Runs while this node, as the primary, lacks a certificate that its chain needs.
    unproven: ConditionTimer<()>,
    /// The committed height when this node, as the primary, found itself cut off from its peers.
    cut_off_height: Option<ProposalHeight>,
}

pub struct Replacement {
    watchdog: Watchdog,
    is_takeover_restored: bool,
    term: Term,
    /// Each node's newest complaint, and the uptime at which it expires.
    complaints: Vec<Option<(Arc<Signed<Complaint>>, Duration)>>,
    /// For each backup, heights that the master has committed and the backup has not.
    backup_lags: Vec<ConditionTimer<Vec<LaneHeight>>>,
    /// The uptime until which the peers may still be reconnecting after a stall of the master.
    reconnecting_until: Duration,
    barred_nodes: Vec<NodeId>,
    /// The proof on which this node has voted to end the view.
    proof: Option<Arc<Evidence>>,
    vote_complaints: Option<VoteComplaints>,
    /// The evidence that this node has endorsed and has not seen in a block.
    unordered_evidence: BTreeMap<View, Arc<Evidence>>,
}

impl Replacement {
    pub fn new(committee: &Committee, watchdog: Watchdog) -> Self {
        Self {
            watchdog,
            is_takeover_restored: false,
            term: Term::default(),
            complaints: vec![None; committee.node_count()],
            backup_lags: vec![ConditionTimer::default(); committee.instance_count()],
            reconnecting_until: Duration::ZERO,
            barred_nodes: Vec::new(),
            proof: None,
            vote_complaints: None,
            unordered_evidence: BTreeMap::new(),
        }
    }

    pub fn watchdog(&self) -> &Watchdog {
        &self.watchdog
    }

    pub fn is_master_stalled(&self) -> bool {
        self.term.is_stalled
    }

    /// Passes what the other components have seen to the watchdog.
    pub fn handle_notice(
        &mut self,
        notice: &Notice,
        lanes: &Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        let uptime = context.now.uptime;
        if let Notice::CutAccepted(_) | Notice::CutCommitted(InstanceId::MASTER, _) = notice
            && self.watchdog.is_takeover_pending()
        {
            self.extend_backlog(lanes, agreement.master());
        }
        match notice {
            Notice::BatchStored(batch) => {
                let banks = batch.requests().iter().flat_map(|request| request.banks());
                self.watchdog.record_batch(
                    batch.lane(),
                    batch.height(),
                    batch.transfer_count() as u64,
                    banks,
                );
            }
            Notice::LanesCertified => self
                .watchdog
                .record_certified(&lanes.get_certified_heights(), uptime),
            Notice::CutAccepted(heights) => self.watchdog.record_proposal(heights, uptime),
            Notice::CutCommitted(id, heights) => self.watchdog.record_commit(*id, heights, uptime),
            Notice::OldViewCutCommitted(heights) => {
                self.watchdog.record_old_view_commit(heights, uptime)
            }
            Notice::BlockDelivered { block, .. } => self.remove_ordered_evidence(block, context),
            Notice::ViewVoteFollowed => self.retain_own_complaint(agreement, context),
            Notice::MisbehaviorFound(evidence) => {
                self.vote_on_evidence(evidence.clone(), agreement, context)
            }
            Notice::ViewEntered {
                instance,
                previous,
                view,
            } => {
                if instance.is_master() && view > previous {
                    self.endorse_on_leaving(*previous, context);
                    self.watchdog.record_view(*view, uptime);
                    self.journal_cooldown(context);
                }
                self.backup_lags[instance.index()] = ConditionTimer::default();
                if instance.is_master() {
                    self.term = Term::default();
                }
                self.leave_barred_view(agreement, context);
            }
            _ => {}
        }
    }

    /// Takes a record of [`Self::build_live_records`] from the journal, and ignores any other.
    pub fn restore_record(&mut self, record: &JournalRecord, view: View, context: &mut Context) {
        match record {
            &JournalRecord::Cooldown {
                remaining_ms,
                is_pending,
            } => {
                let remaining = Duration::from_millis(remaining_ms);
                (self.watchdog).restore_cooldown(remaining, is_pending, context.now.uptime);
            }
            JournalRecord::Proof(evidence) => self.set_proof(evidence.clone(), context),
            JournalRecord::VoteComplaints(complaints) => {
                let is_current = complaints.first().is_some_and(|it| it.view == view);
                self.vote_complaints = is_current.then(|| VoteComplaints {
                    view,
                    complaints: complaints.clone(),
                    renewed_at: context.now.uptime,
                });
            }
            JournalRecord::EndorsedEvidence(it) => self.submit_evidence(it.clone(), context),
            _ => {}
        }
    }

    /// Returns the records that a compaction in the master's `view` must keep.
    pub fn build_live_records(&self, view: View, context: &Context) -> Vec<JournalRecord> {
        let mut records = vec![self.build_cooldown_record(context)];
        records.extend(self.get_proof(view).cloned().map(JournalRecord::Proof));
        let evidence = self.unordered_evidence.values().cloned();
        records.extend(evidence.map(JournalRecord::EndorsedEvidence));
        records.push(self.build_complaints_record());
        records
    }

    /// Starts the new-view timeout of a view whose backlog may have been uncovered at the restart. It must
    /// follow the peers' recovery responses, since the journal lacks the lanes' certificates.
    fn restore_takeover(&mut self, lanes: &Lanes, master: &Instance, uptime: Duration) {
        let is_uncovered = match master.get_accepted() {
            Some(proposal) if master.is_backlog_unknown() => {
                !proposal.cut.covers(&lanes.get_certified_heights())
            }
            _ => {
                master.is_awaiting_new_view()
                    || (master.get_required_heights(master.accepted_height())).is_some()
            }
        };
        if is_uncovered && !self.watchdog.is_takeover_pending() {
            self.watchdog.record_view(master.view().master, uptime);
            self.extend_backlog(lanes, master);
        }
    }

    /// A node without the new-view message cannot tell a partial first cut from a whole one, so its
    /// backlog is every batch that it knows to be certified.
    fn extend_backlog(&mut self, lanes: &Lanes, master: &Instance) {
        let heights = (master.compute_backlog_heights())
            .or_else(|| (master.is_backlog_unknown()).then(|| lanes.get_certified_heights()));
        if let Some(heights) = heights {
            self.watchdog.extend_backlog(&heights);
        }
    }

    pub fn monitor_primaries(
        &mut self,
        lanes: &Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        self.expire_vote_complaints(context);
        if context.role == Role::Starting {
            return;
        }
        if !std::mem::replace(&mut self.is_takeover_restored, true) {
            self.restore_takeover(lanes, agreement.master(), context.now.uptime);
        }
        self.update_master_stall(agreement, peers, context);
        let (primary, uptime) = (agreement.master().primary(), context.now.uptime);
        let is_primary = primary == context.node;
        let conditions = Conditions {
            is_primary_connected: is_primary || peers[primary].is_connected,
            is_primary_responsive: is_primary || peers[primary].is_voting(uptime),
            is_quorum_responsive: context.has_quorum,
            is_master_stalled: self.term.is_stalled,
            is_awaiting_view_changes: agreement.is_awaiting_view_changes(),
            sync_time: peers.find_common_sync_time(&context.committee),
            ping: peers.find_common_ping(&context.committee),
        };
        let acked_heights = peers.list_acked_heights(primary, &context.committee);
        self.watchdog.record_acks(&acked_heights, uptime);
        self.watchdog.record_held_requests(|lane, height| {
            let requests = lanes[lane.index()].store.get(height)?.requests().iter();
            Some(requests.filter_map(|it| Some((it.submitter().as_bank()?, it.digest().into()))))
        });
        let was_pending = self.watchdog.is_cooldown_pending();
        let finding = self.watchdog.poll_finding(conditions, uptime);
        let needs_commit = self.watchdog.is_cooldown_pending() != was_pending;
        if needs_commit {
            self.journal_cooldown(context);
        }
        match finding {
            Some(finding) => self.send_complaint(finding, needs_commit, agreement, peers, context),
            None => self.term.own_complaint = None,
        }
        self.monitor_backups(agreement, peers, context);
        self.resign_if_chain_is_unprovable(lanes, agreement, context);
        self.leave_barred_view(agreement, context);
        self.hand_over_if_relayed(agreement, peers, context);
        self.send_proof(agreement, context);
        if let Some(reason) = agreement.find_resignation_reason(peers, context) {
            self.resign_with_reason(reason, agreement, context);
        }
    }

    fn build_cooldown_record(&self, context: &Context) -> JournalRecord {
        JournalRecord::Cooldown {
            remaining_ms: convert_to_ms(self.watchdog.get_cooldown_remaining(context.now.uptime)),
            is_pending: self.watchdog.is_cooldown_pending(),
        }
    }

    fn journal_cooldown(&self, context: &mut Context) {
        let record = self.build_cooldown_record(context);
        context.outbox.records.push(record);
    }

    /// A vote for a proposal that the other nodes find stale suspends no backup vote, or the primary
    /// could stop the backups through one node.
    fn update_master_stall(&mut self, agreement: &Agreement, peers: &Peers, context: &Context) {
        let is_acceptable = !agreement.holds_expiring_proposal(peers, context);
        let (master, uptime) = (agreement.master(), context.now.uptime);
        let is_uncommitted = |height: &_| *height > master.committed_height();
        let timer = &mut self.term.uncommitted;
        timer.update_subject(master.votes().prepare.height, is_uncommitted, uptime);
        self.term.is_stalled =
            is_acceptable && timer.find_overdue(RESPONSE_TIMEOUT, uptime).is_some();
    }
}
