//! Drives the instances: proposes cuts, votes, and acts on certificates.

mod backlog;
mod consistency;
mod new_view;
mod persistence;
mod proposer;
#[cfg(test)]
mod tests;
mod time;
mod view_change;
mod view_change_relay;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Evidence, InstanceId, InstanceView, Phase, Proof, ProposalCertificate, ProposalTip, Rank, Role,
    SignedProposal, SignedVoteVector, Tip, View,
};

use crate::api::CutPolicy;
use crate::committed::CommitProof;
use crate::context::{Context, MessageResult, Notice};
use crate::instance::Instance;
use crate::lanes::Lanes;
use crate::peers::Peers;
use time::AcceptedTimes;

/// The f+1 instances. Other components read them as a slice, in which the master comes first.
pub struct Agreement {
    instances: Vec<Instance>,
    policy: Option<Box<dyn CutPolicy>>,
    /// When each instance may next propose.
    ready_at: Vec<Duration>,
    /// The master proposal that the watchdog last heard of.
    reported_tip: ProposalTip,
    accepted_times: AcceptedTimes,
    /// Set when a vote vector has voted for a view beyond this node's.
    has_new_view_votes: bool,
    /// The last master proposal that this node has relayed. The height is the greatest once those of the
    /// view cover its backlog.
    relayed_rank: Rank,
    /// The last master view whose quorum of view changes this node has relayed.
    quorum_relay_view: Option<InstanceView>,
}

impl Deref for Agreement {
    type Target = [Instance];

    fn deref(&self) -> &[Instance] {
        &self.instances
    }
}

impl Agreement {
    pub fn new(instances: Vec<Instance>, policy: Option<Box<dyn CutPolicy>>) -> Self {
        Self {
            ready_at: vec![Duration::ZERO; instances.len()],
            instances,
            policy,
            reported_tip: Tip::GENESIS,
            accepted_times: AcceptedTimes::default(),
            has_new_view_votes: false,
            relayed_rank: Rank::default(),
            quorum_relay_view: None,
        }
    }

    pub fn master(&self) -> &Instance {
        &self.instances[InstanceId::MASTER.index()]
    }

    /// The master's view.
    pub fn view(&self) -> View {
        self.master().view().master
    }

    fn find_instance(&self, id: InstanceId) -> Result<&Instance, &'static str> {
        self.instances.get(id.index()).ok_or("unknown instance")
    }

    pub fn reported_tip(&self) -> ProposalTip {
        self.reported_tip
    }

    pub fn record_votes(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        for (instance, votes) in self.instances.iter_mut().zip(&vote_vector.votes) {
            instance.record_votes(vote_vector);
            self.has_new_view_votes |= votes.voted_view > instance.view();
        }
    }

    /// Returns the master's highest commit certificate, unless it needs a retiring or revoked key.
    pub fn get_trusted_commit(&self, context: &Context) -> Option<&Arc<ProposalCertificate>> {
        self.master().committed().filter(|certificate| {
            certificate.verify(Phase::Commit, &context.committee)
                && !self.holds_retiring_key(certificate, context)
        })
    }

    /// Returns true if the unchecked vote vectors may complete a certificate that the master awaits.
    pub fn is_master_awaiting_vote_vectors(&self, peers: &Peers, context: &Context) -> bool {
        if !peers.has_unchecked_vote_vectors() {
            return false;
        }
        let progress = self.master().get_progress();
        let has_quorum_above = |phase, height| {
            let vote_vectors = peers.list_claimed_vote_vectors();
            let votes = vote_vectors.filter_map(|vote_vector| vote_vector.votes.first());
            votes
                .filter(|votes| votes.view == progress.view && votes.get_tip(phase).height > height)
                .count()
                >= context.committee.quorum()
        };
        self.master().has_unaccepted_proposal()
            || has_quorum_above(Phase::Prepare, progress.prepared_height)
            || has_quorum_above(Phase::Commit, progress.committed_height)
    }

    pub fn handle_proposal(
        &mut self,
        proposal: Arc<SignedProposal>,
        context: &mut Context,
    ) -> MessageResult {
        if !context.check_signatures("invalid proposal", |it| proposal.is_authentic(it))? {
            return Ok(());
        }
        self.check_contradiction(&proposal, context);
        // After its revocation a proposal could not be relayed, so a retiring key adds none.
        if !proposal.is_under_retiring_key(&context.committee) {
            self.instances[proposal.instance.index()].insert_proposal(proposal);
        }
        Ok(())
    }

    fn check_contradiction(&mut self, proposal: &Arc<SignedProposal>, context: &mut Context) {
        if let Some(first) = self.master().find_contradicted(proposal) {
            let (first, second) = (first.clone(), proposal.clone());
            self.report_misbehavior(Proof::Misbehavior { first, second }, context);
        }
    }

    fn report_misbehavior(&self, proof: Proof, context: &mut Context) {
        let view = self.view();
        context.post_notice(Notice::MisbehaviorFound(Evidence { view, proof }));
    }

    pub fn handle_certificate(
        &mut self,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) -> MessageResult {
        let (id, view) = (certificate.proposal.instance, certificate.proposal.view);
        let instance = self.find_instance(id)?;
        if !instance.is_new_certificate(phase, &certificate.proposal) {
            return Ok(());
        }
        if !context.check_signatures("invalid proposal certificate", |it| {
            certificate.verify(phase, it)
        })? {
            return Ok(());
        }
        // Correct nodes have voted in the certificate's view, so a quorum has voted to enter it.
        self.enter_view(id, view, lanes, peers, context);
        self.check_contradiction(&certificate.proposal, context);
        if self.holds_retiring_key(&certificate, context) {
            return Ok(());
        }
        let was_awaiting = self.instances[id.index()].is_awaiting_new_view();
        self.adopt_certificate(phase, certificate, lanes, peers, context);
        if was_awaiting {
            self.recount_votes(id, peers);
        }
        Ok(())
    }

    /// T2: returns true if the valid `certificate` is the master's and holds a replaced key. The ledger may
    /// have revoked that key in a block that this node lacks, so the rule for locks applies to commits too.
    fn holds_retiring_key(&self, certificate: &ProposalCertificate, context: &Context) -> bool {
        let instance = &self.instances[certificate.proposal.instance.index()];
        !instance.may_adopt_lock(certificate, &context.committee)
    }

    fn adopt_certificate(
        &mut self,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let proposal = certificate.proposal.clone();
        let instance = &mut self.instances[proposal.instance.index()];
        instance.adopt_certificate(phase, certificate.clone());
        if phase == Phase::Prepare {
            return;
        }
        if proposal.instance.is_master() {
            // The tally may hold a vote from before a key's replacement. Replies then await the next commit.
            let proof = match self.holds_retiring_key(&certificate, context)
                || !peers.has_key_lease(context)
            {
                true => CommitProof::Replies,
                false => CommitProof::Votes,
            };
            context.post_notice(Notice::ProposalCommitted(proposal, proof));
        } else {
            instance.prune_proposals(proposal.height(), proposal.height());
            // The master is evaluated only on batches that this node could prove to its primary.
            let pairs = proposal.cut.0.iter().zip(lanes.iter());
            let heights: Vec<_> = pairs
                .map(|(tip, lane)| tip.height.min(lane.certified().height))
                .collect();
            context.post_notice(Notice::CutCommitted(proposal.instance, heights));
        }
    }

    pub fn advance_instance(
        &mut self,
        id: InstanceId,
        is_master_stalled: bool,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let admits_time = |time| peers.read_clocks(context).admits_time(time);
        self.instances[id.index()].accept_proposals(lanes, admits_time, context.now.uptime);
        if id.is_master() {
            self.check_accepted_times(peers, context);
            self.report_accepted_proposal(peers, context);
            self.relay_backlog_proposals(lanes, context);
        }
        for phase in [Phase::Prepare, Phase::Commit] {
            if let Some(certificate) = self.instances[id.index()].form_certificate(phase) {
                self.adopt_certificate(phase, certificate, lanes, peers, context);
            }
        }
        // W3: hostile voters must not be able to make the backups outrun a correct master.
        let is_suspended = !id.is_master() && is_master_stalled;
        if context.role == Role::Voting && !is_suspended && self.instances[id.index()].cast_votes()
        {
            context.outbox.has_new_votes = true;
            context.outbox.has_master_votes |= id.is_master();
        }
    }

    /// W1: a master proposal counts once this node can vote for it and for every earlier slot.
    /// The base of a view does not count, because only a proposal of that view can commit it.
    fn report_accepted_proposal(&mut self, peers: &Peers, context: &mut Context) {
        let master = &self.instances[InstanceId::MASTER.index()];
        if let Some(proposal) = master.get_accepted()
            && proposal.view == master.view()
            && proposal.tip() != self.reported_tip
            && !self.holds_expiring_proposal(peers, context)
        {
            self.reported_tip = proposal.tip();
            context.post_notice(Notice::CutAccepted(proposal.cut.heights()));
        }
    }
}
