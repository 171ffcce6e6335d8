//! Drives the instances: proposes cuts, votes, and acts on certificates.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Cut, InstanceId, PeerMessage, Phase, Proof, Proposal, ProposalCertificate, RuleVersion,
    SignedProposal, Tip,
};

use super::Replica;
use super::time::AcceptedTimes;
use crate::api::{CutContext, CutPolicy, Recipient};
use crate::committed::CommitProof;
use crate::environment::MessageResult;
use crate::instance::Instance;

pub struct Proposer {
    policy: Option<Box<dyn CutPolicy>>,
    /// When each instance may next propose.
    ready_at: Vec<Duration>,
    /// The master proposal that the watchdog last heard of.
    pub reported_tip: Tip,
    pub(super) accepted_times: AcceptedTimes,
    /// The uptime at which the clock reaches the time of this node's last proposal.
    pub(super) dated_at: Duration,
}

impl Proposer {
    pub fn new(instance_count: usize, policy: Option<Box<dyn CutPolicy>>) -> Self {
        Self {
            policy,
            ready_at: vec![Duration::ZERO; instance_count],
            reported_tip: Tip::GENESIS,
            accepted_times: AcceptedTimes::default(),
            dated_at: Duration::ZERO,
        }
    }
}

impl Replica {
    pub(super) fn handle_proposal(&mut self, proposal: Arc<SignedProposal>) -> MessageResult {
        if !proposal.is_authentic(&self.env.committee) {
            return self
                .env
                .check_revoked_signers("invalid proposal", |keys| proposal.is_authentic(keys));
        }
        self.check_contradiction(&proposal);
        // After its revocation a proposal could not be relayed, so a retiring key adds none.
        if !proposal.is_under_retiring_key(&self.env.committee) {
            self.instances[proposal.instance.index()].insert_proposal(proposal);
        }
        Ok(())
    }

    fn check_contradiction(&mut self, proposal: &Arc<SignedProposal>) {
        if let Some(first) = self.master().find_contradicted(proposal) {
            let (first, second) = (first.clone(), proposal.clone());
            self.report_misbehavior(Proof::Misbehavior { first, second });
        }
    }

    pub(super) fn handle_certificate(
        &mut self,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
    ) -> MessageResult {
        let (id, view) = (certificate.proposal.instance, certificate.proposal.view);
        let instance = self.instances.get(id.index()).ok_or("unknown instance")?;
        if !instance.is_new_certificate(phase, &certificate.proposal) {
            return Ok(());
        }
        if !certificate.verify(phase, &self.env.committee) {
            return self
                .env
                .check_revoked_signers("invalid proposal certificate", |keys| {
                    certificate.verify(phase, keys)
                });
        }
        // Correct nodes have voted in the certificate's view, so a quorum has voted to enter it.
        self.enter_view(id, view);
        self.check_contradiction(&certificate.proposal);
        if self.holds_retiring_key(&certificate)
            || (phase == Phase::Prepare
                && !self
                    .peers
                    .key_lease()
                    .admits_lock(&certificate, &self.env.committee))
        {
            self.announce_new_view();
            return Ok(());
        }
        let was_awaiting = self.is_awaiting_new_view(id);
        self.adopt_certificate(phase, certificate);
        if was_awaiting {
            self.recount_votes(id);
        }
        Ok(())
    }

    /// T2: returns true if the valid `certificate` is the master's and holds a replaced key. The ledger may
    /// have revoked that key in a block that this node lacks, so the rule for locks applies to commits too.
    pub(super) fn holds_retiring_key(&self, certificate: &ProposalCertificate) -> bool {
        let instance = &self.instances[certificate.proposal.instance.index()];
        !instance.may_adopt_lock(certificate, &self.env.committee)
    }

    fn adopt_certificate(&mut self, phase: Phase, certificate: Arc<ProposalCertificate>) {
        let proposal = certificate.proposal.clone();
        let instance = &mut self.instances[proposal.instance.index()];
        instance.adopt_certificate(phase, certificate.clone());
        self.announce_new_view();
        if phase == Phase::Prepare {
            return;
        }
        if proposal.instance.is_master() {
            // The tally may hold a vote from before a key's replacement. Replies then await the next commit.
            let proof = match self.holds_retiring_key(&certificate) {
                true => CommitProof::Replies,
                false => CommitProof::Votes,
            };
            self.record_committed(&proposal, proof);
        } else {
            self.instances[proposal.instance.index()]
                .prune_proposals(proposal.height(), proposal.height());
            // The master is judged only on batches that this node could prove to its primary.
            let pairs = proposal.cut.0.iter().zip(self.lanes.iter());
            let heights: Vec<_> = pairs
                .map(|(tip, lane)| tip.height.min(lane.certified().height))
                .collect();
            self.watchdog
                .record_commit(proposal.instance, &heights, self.env.uptime());
        }
    }

    pub(super) fn advance_instances(&mut self) {
        for id in self.env.committee.instances() {
            let admits_time = |tip, time| {
                let max_delay = self.watchdog.get_excess_latency();
                let delay = (self.proposer.accepted_times).measure_delay(tip, self.env.uptime());
                (self.peers.read_clocks(&self.env)).admits_time(time, delay.min(max_delay))
            };
            self.instances[id.index()].accept_proposals(
                &self.lanes,
                admits_time,
                self.env.uptime(),
            );
            if id.is_master() {
                self.check_accepted_times();
                self.report_accepted_proposal();
                self.relay_first_proposal();
            }
            for phase in [Phase::Prepare, Phase::Commit] {
                let instance = &self.instances[id.index()];
                let view = instance.view().master;
                let is_counted = |statement: &_| {
                    !id.is_master()
                        || phase == Phase::Commit
                        || (self.peers.key_lease()).admits_prepare(
                            statement,
                            view,
                            &self.env.committee,
                        )
                };
                if let Some(certificate) = instance.form_certificate(phase, is_counted) {
                    self.adopt_certificate(phase, certificate);
                }
            }
            let is_suspended = !id.is_master() && self.are_backup_votes_suspended(id);
            if self.env.is_voting() && !is_suspended && self.instances[id.index()].cast_votes() {
                self.outbox.record_vote(id);
            }
        }
    }

    /// W1: a master proposal counts once this node can vote for it and for every earlier slot.
    /// The base of a view does not count, because only a proposal of that view can commit it.
    fn report_accepted_proposal(&mut self) {
        let master = &self.instances[InstanceId::MASTER.index()];
        let reported_tip = self.proposer.reported_tip;
        let Some(accepted) = master.get_accepted().filter(|it| it.tip() != reported_tip) else {
            return;
        };
        // Where messages take seconds, some unprepared proposal is expiring at all times.
        let counted = match self.holds_expiring_proposal() {
            true => (master.lock().map(|lock| &lock.proposal))
                .filter(|it| it.height() > reported_tip.height),
            false => Some(accepted),
        };
        if let Some(proposal) = counted.filter(|it| it.view == master.view()) {
            self.proposer.reported_tip = proposal.tip();
            self.watchdog
                .record_proposal(&proposal.cut.heights(), self.env.uptime());
        }
    }

    /// Returns when this node next proposes in `instance`, if it leads it and may have something new.
    pub(super) fn get_proposal_deadline(&self, instance: &Instance) -> Option<Duration> {
        if !self.env.is_voting() || instance.primary() != self.env.node {
            return None;
        }
        let (parent, cut) = instance.get_proposal_parent()?;
        let mut pairs = self.lanes.iter().zip(&cut.0);
        let has_work = pairs.any(|(lane, tip)| lane.certified().height > tip.height)
            || !self.unchecked_statements.is_empty()
            || instance.get_required_heights(parent.height).is_some()
            || self.env.are_heartbeats_requested;
        let pause = (self.replacement.proposal_interval * u32::from(instance.id().is_master()))
            .saturating_sub(self.env.config.proposal_interval);
        has_work.then(|| self.proposer.ready_at[instance.id().index()] + pause)
    }

    pub(super) fn propose_cuts(&mut self) {
        for id in self.env.committee.instances() {
            let deadline = self.get_proposal_deadline(&self.instances[id.index()]);
            if deadline.is_none_or(|deadline| deadline > self.env.uptime()) {
                continue;
            }
            self.proposer.ready_at[id.index()] =
                self.env.uptime() + self.env.config.proposal_interval;
            if let Some(proposal) = self.build_proposal(id) {
                let proposal = self.env.sign(proposal);
                let instance = &mut self.instances[id.index()];
                instance.insert_own_proposal(proposal.clone());
                self.outbox
                    .send_after_commit(Recipient::All, PeerMessage::Proposal(proposal));
            }
        }
    }

    fn build_proposal(&mut self, id: InstanceId) -> Option<Proposal> {
        let time = self.date_proposal(id)?;
        let instance = &self.instances[id.index()];
        let (parent, parent_cut) = instance.get_proposal_parent()?;
        let required_heights = instance.get_required_heights(parent.height);
        let mut heights = self.lanes.get_certified_heights();
        if let Some(policy) = &mut self.proposer.policy {
            let context = CutContext {
                instance: id,
                view: instance.view(),
                parent: parent_cut,
                required_heights: required_heights.as_deref(),
                get_batch: &|lane, height| {
                    self.lanes.get(lane.index())?.store().get(height).cloned()
                },
                now: self.env.now,
            };
            policy.limit_heights(&context, &mut heights);
        }
        let tips =
            (self.lanes.iter().zip(heights).zip(&parent_cut.0)).map(|((lane, height), old)| {
                lane.find_certified_tip(height)
                    .filter(|tip| tip.height > old.height)
                    .unwrap_or(*old)
            });
        let cut = Cut(tips.collect());
        let is_useful = match required_heights {
            // After a restart the primary may first have to learn the certificates again.
            Some(required) => (self.lanes.iter().zip(&parent_cut.0).zip(required))
                .all(|((lane, old), height)| lane.certified().height.max(old.height) >= height),
            // A recovery waits for a number of proposals, which then need not wait for the lanes.
            None => cut != *parent_cut || self.env.are_heartbeats_requested,
        };
        is_useful.then(|| Proposal {
            rule_version: RuleVersion::CURRENT,
            instance: id,
            view: instance.view(),
            parent,
            cut,
            time: Some(time),
        })
    }
}
