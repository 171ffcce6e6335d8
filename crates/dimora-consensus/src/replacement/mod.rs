//! Decides when to vote against a primary: the master's on the watchdog's findings or on a proof, and a
//! backup's when it falls behind the master.
//!
//! The rules that judge the master are in `dimora-watchdog`. This component feeds them
//! (`observations.rs`), polls them (`monitor.rs`), and turns 2f+1 nodes' findings into a vote.

mod backups;
mod bars;
mod complaints;
mod endorsements;

mod master_stall;
mod monitor;
mod observations;
mod persistence;
mod proofs;
mod resignation;
mod self_handover;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Complaint, Cut, Evidence, Height, InstanceId, InstanceProgress, NodeId, Proof, Signed, View,
    WatchdogStatus,
};
use dimora_watchdog::Watchdog;
use dimora_watchdog::limits::{COMMIT_ROUND_COUNT, NOMINAL_ROUND, TOLERATED_COMMIT_AGE};

use crate::agreement::Agreement;
use crate::environment::{Environment, MessageResult};
use crate::lanes::{Lanes, MasterDelay};
use crate::notice::Notices;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::timers::ConditionTimer;
use complaints::Complaints;
use endorsements::Endorsements;

use master_stall::MasterStall;
use proofs::Proofs;
use self_handover::SelfHandover;

pub struct Replacement {
    watchdog: Watchdog,
    complaints: Complaints,
    proofs: Proofs,
    endorsements: Endorsements,
    master_stall: MasterStall,
    self_handover: SelfHandover,
    /// The last sample of [`dimora_watchdog::Conditions::awaited_round`].
    awaited_round: Duration,

    /// For each instance, heights that the master has committed and that instance has not.
    backup_lags: Vec<ConditionTimer<Vec<Height>>>,
    /// Runs while this node, as the master's primary, lacks a certificate that its chain needs.
    unproven_timer: ConditionTimer<()>,
    barred_nodes: Vec<NodeId>,
    /// For each node, whether it has been a responsive voter since a quorum was last unresponsive.
    joined_nodes: Vec<bool>,
}

impl Replacement {
    /// `delivered` is the cut of the last block.
    pub fn new(env: &Environment, delivered: &Cut) -> Self {
        let node_count = env.committee.node_count();
        let config = env.config.watchdog.clone();
        Self {
            watchdog: Watchdog::new(config, &env.committee, &delivered.heights(), env.uptime()),
            complaints: Complaints::new(node_count),
            proofs: Proofs::default(),
            endorsements: Endorsements::default(),
            master_stall: MasterStall::new(node_count),
            self_handover: SelfHandover::default(),
            awaited_round: Duration::ZERO,

            backup_lags: vec![ConditionTimer::default(); env.committee.instance_count()],
            unproven_timer: ConditionTimer::default(),
            barred_nodes: Vec::new(),
            joined_nodes: vec![false; node_count],
        }
    }

    pub fn get_watchdog_status(&self, uptime: Duration) -> WatchdogStatus {
        self.watchdog.get_status(uptime)
    }

    /// Returns by how much the quorum's recent latency exceeds what the fixed limits assume.
    pub fn get_excess_latency(&self) -> Duration {
        self.watchdog.get_round_allowance(1)
    }

    /// Peers may be in a cooldown while this node is not, so the cooldown's margin applies at all times.
    pub fn classify_master_delay(&self, env: &Environment) -> MasterDelay {
        let age = self.watchdog.measure_uncommitted_age(env.uptime());
        let allowance = self.watchdog.get_round_allowance(COMMIT_ROUND_COUNT)
            + self.awaited_round * COMMIT_ROUND_COUNT;
        if age > TOLERATED_COMMIT_AGE + allowance {
            MasterDelay::Stalled
        } else if age > NOMINAL_ROUND {
            MasterDelay::Late
        } else {
            MasterDelay::Normal
        }
    }

    /// Returns the least time between two master proposals, which grows while a commit is late (W1).
    pub fn get_proposal_interval(&self) -> Duration {
        self.master_stall.proposal_interval()
    }

    /// W3: returns true if this node must not vote in instance `id` now, because that backup could outrun
    /// a correct master in the cooldown.
    pub fn are_votes_suspended(
        &self,
        env: &Environment,
        id: InstanceId,
        lanes: &Lanes,
        agreement: &Agreement,
    ) -> bool {
        let instance = &agreement.instances()[id.index()];
        let is_takeover_pending = self.watchdog.is_takeover_pending();
        !id.is_master()
            && self.watchdog.is_in_cooldown(env.uptime())
            && (self.master_stall).holds_back(
                instance,
                agreement.master(),
                is_takeover_pending,
                lanes,
            )
    }

    /// `issued_after` is this node's own uptime, as the sender last heard it. Returns true if the complaint
    /// is current.
    pub fn handle_complaint(
        &mut self,
        env: &Environment,
        from: NodeId,
        complaint: Arc<Signed<Complaint>>,
        issued_after: Duration,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) -> MessageResult<bool> {
        if complaint.view < agreement.get_view() || issued_after > env.uptime() {
            return Ok(false);
        }
        if complaint.signer() != from || !complaint.verify(&env.committee) {
            return Err("complaint that its sender did not sign");
        }
        self.record_complaint(env, complaint, issued_after, agreement, outbox);
        Ok(true)
    }

    /// Takes the sender of a current complaint. Returns its progress in the master if it must be served
    /// as if it had sent a fetch.
    pub fn poll_complaint_answer(
        &mut self,
        env: &Environment,
        peer: NodeId,
        agreement: &Agreement,
        peers: &Peers,
    ) -> Option<InstanceProgress> {
        self.master_stall
            .poll_answer(env, peer, agreement.master(), peers)
    }

    fn record_complaint(
        &mut self,
        env: &Environment,
        complaint: Arc<Signed<Complaint>>,
        issued_after: Duration,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        let view = agreement.get_view();
        self.complaints.record_complaint(complaint, issued_after);
        for (lane, height) in self.complaints.list_named_batches(env, view) {
            self.watchdog.record_named_batch(lane, height, env.uptime());
        }
        if let Some(complaints) = self.complaints.find_quorum(env, view) {
            self.vote_on_proof(env, Proof::Complaints(complaints), agreement, outbox);
        }
    }

    pub fn handle_evidence(
        &mut self,
        env: &Environment,
        evidence: Arc<Evidence>,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) -> MessageResult {
        // Complaints count only while they are live, which evidence cannot show.
        if matches!(
            evidence.proof,
            Proof::Complaints(_) | Proof::Endorsed { .. }
        ) {
            return Err("relayed complaints or endorsements");
        }
        self.proofs
            .vote_on_evidence(env, evidence, agreement, outbox);
        Ok(())
    }

    /// Votes to end the master's current view, if `proof` is valid for it.
    pub fn vote_on_proof(
        &mut self,
        env: &Environment,
        proof: Proof,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        let evidence = Evidence {
            view: agreement.get_view(),
            proof,
        };
        self.proofs
            .vote_on_evidence(env, Arc::new(evidence), agreement, outbox);
    }

    /// Forgets what was measured of the previous primary of instance `id`. If the master has left
    /// `previous_view`, this node endorses that view's evidence, and the cooldown may begin.
    pub fn handle_view_entered(
        &mut self,
        env: &Environment,
        id: InstanceId,
        previous_view: View,
        agreement: &Agreement,
        outbox: &mut Outbox,
    ) -> Notices {
        self.backup_lags[id.index()].reset();
        if !id.is_master() {
            return Notices::none();
        }
        self.master_stall.reset();
        self.complaints.withdraw_own();
        self.unproven_timer.reset();
        // Data of format 1 can hold a rotation of the master, which ends no view.
        if agreement.get_view() == previous_view {
            return Notices::none();
        }
        self.self_handover.record_view(env);
        let cause = self.proofs.take_cause(previous_view);
        let finding = self.complaints.find_own_finding(env, previous_view);
        let notices = self
            .endorsements
            .endorse_view(env, previous_view, cause, finding, outbox);
        self.watchdog
            .record_view(agreement.get_view(), env.uptime());
        outbox.push_journal_record(self.build_cooldown_record(env));
        outbox.push_journal_record(self.build_handover_record(env));
        notices
    }
}
