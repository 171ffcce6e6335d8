//! The normal case: takes proposals and certificates, and votes on them.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{InstanceId, Phase, Proof, ProposalCertificate, SignedProposal};

use super::Agreement;
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;

impl Agreement {
    pub fn handle_proposal(
        &mut self,
        env: &Environment,
        proposal: Arc<SignedProposal>,
    ) -> MessageResult<Notices> {
        if !proposal.is_authentic(&env.committee) {
            env.check_revoked_signers("invalid proposal", |keys| proposal.is_authentic(keys))?;
            return Ok(Notices::none());
        }
        let notices = self.check_contradiction(&proposal);
        // After its revocation a proposal could not be relayed, so a retiring key adds none.
        if !proposal.is_under_retiring_key(&env.committee) {
            self.instances[proposal.instance.index()].insert_proposal(proposal);
        }
        Ok(notices)
    }

    fn check_contradiction(&self, proposal: &Arc<SignedProposal>) -> Notices {
        let Some(first) = self.master().find_contradicted(proposal) else {
            return Notices::none();
        };
        let proof = Proof::Misbehavior {
            first: first.clone(),
            second: proposal.clone(),
        };
        Notice::MisbehaviorFound(proof).into()
    }

    pub fn handle_certificate(
        &mut self,
        env: &Environment,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> MessageResult<Notices> {
        let id = certificate.proposal.instance;
        if !self
            .find_instance(id)?
            .is_new_certificate(phase, &certificate.proposal)
        {
            return Ok(Notices::none());
        }
        if !certificate.verify(phase, &env.committee) {
            let verify = |keys: &_| certificate.verify(phase, keys);
            env.check_revoked_signers("invalid proposal certificate", verify)?;
            return Ok(Notices::none());
        }
        // Correct nodes have voted in the certificate's view, so a quorum has voted to enter it.
        let mut notices = self.enter_view(env, id, certificate.proposal.view, outbox);
        notices.append(self.check_contradiction(&certificate.proposal));
        if self.holds_retiring_key(env, &certificate)
            || (phase == Phase::Prepare
                && !peers.key_lease().admits_lock(&certificate, &env.committee))
        {
            return Ok(notices);
        }
        let was_awaiting_new_view = self.instances[id.index()].is_awaiting_new_view();
        notices.append(self.adopt_certificate(phase, certificate));
        if was_awaiting_new_view {
            self.recount_votes(id, peers);
        }
        Ok(notices)
    }

    /// T2: returns true if the valid `certificate` is the master's and holds a replaced key. The ledger may
    /// have revoked that key in a block that this node lacks, so the rule for locks applies to commits too.
    pub fn holds_retiring_key(&self, env: &Environment, certificate: &ProposalCertificate) -> bool {
        let instance = &self.instances[certificate.proposal.instance.index()];
        !instance.may_adopt_lock(certificate, &env.committee)
    }

    /// Returns the master's highest commit certificate, unless it needs a retiring or revoked key.
    pub fn get_trusted_commit(&self, env: &Environment) -> Option<&Arc<ProposalCertificate>> {
        self.master().committed().filter(|certificate| {
            certificate.verify(Phase::Commit, &env.committee)
                && !self.holds_retiring_key(env, certificate)
        })
    }

    fn adopt_certificate(
        &mut self,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
    ) -> Notices {
        let proposal = &certificate.proposal;
        let instance = &mut self.instances[proposal.instance.index()];
        instance.adopt_certificate(phase, certificate.clone());
        if phase == Phase::Prepare {
            return Notices::none();
        }
        if proposal.instance.is_master() {
            return Notice::MasterCertified(certificate).into();
        }
        instance.prune_proposals(proposal.height(), proposal.height());
        Notice::BackupCommitted(proposal.clone()).into()
    }

    /// Accepts proposals and forms certificates as far as the lanes and the recorded votes allow. A
    /// proposal's age counts as of its announcement, if that was at most `excess_latency` ago.
    pub fn advance_instance(
        &mut self,
        env: &Environment,
        id: InstanceId,
        excess_latency: Duration,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Notices {
        let admits_time = |tip, time| {
            let delay = self.accepted_times.measure_delay(tip, env.uptime());
            peers
                .read_clocks(env)
                .admits_time(time, delay.min(excess_latency))
        };
        let instance = &mut self.instances[id.index()];
        instance.accept_proposals(lanes, admits_time, env.uptime());
        let mut notices = Notices::none();
        if id.is_master() {
            self.accepted_times.check_accepted(env, instance, peers);
            notices = self.count_accepted_proposal(env, peers);
            self.relay_opening(env, lanes, outbox);
        }
        for phase in [Phase::Prepare, Phase::Commit] {
            let instance = &self.instances[id.index()];
            let view = instance.view().master;
            let is_counted = |vote_vector: &_| {
                !id.is_master()
                    || phase == Phase::Commit
                    || peers
                        .key_lease()
                        .admits_prepare(vote_vector, view, &env.committee)
            };
            if let Some(certificate) = instance.form_certificate(phase, is_counted) {
                notices.append(self.adopt_certificate(phase, certificate));
            }
        }
        notices
    }

    /// Votes for the accepted proposals and the lock of the instance.
    pub fn cast_votes(&mut self, env: &Environment, id: InstanceId, outbox: &mut Outbox) {
        if env.is_voting() && self.instances[id.index()].cast_votes() {
            outbox.record_vote(id);
        }
    }

    /// W1: a master proposal counts once this node can vote for it and for every earlier slot.
    /// The base of a view does not count, because only a proposal of that view can commit it.
    fn count_accepted_proposal(&mut self, env: &Environment, peers: &Peers) -> Notices {
        let master = self.master();
        if master.get_accepted_tip() == Some(self.counted_tip) {
            return Notices::none();
        }
        let Some(accepted) = master.get_accepted() else {
            return Notices::none();
        };
        // While a proposal is expiring, only the lock counts. It must count, because where messages take
        // seconds, some unprepared proposal is expiring at all times.
        let candidate = if self.holds_expiring_proposal(env, peers) {
            let locked = master.lock().map(|lock| &lock.proposal);
            locked.filter(|proposal| proposal.height() > self.counted_tip.height)
        } else {
            Some(accepted)
        };
        let Some(proposal) = candidate.filter(|it| it.view == master.view()).cloned() else {
            return Notices::none();
        };
        self.counted_tip = proposal.tip();
        Notice::ProposalCounted(proposal).into()
    }
}
