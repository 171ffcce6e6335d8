//! The f+1 instances: this node proposes cuts in them, votes, and moves them from view to view.
//!
//! [`Instance`] holds one instance's chain and its safety rules. [`Agreement`] is the only writer of
//! those, and connects them to the messages, the lanes and the clocks. It does not judge primaries:
//! `replacement` does, and then calls [`Agreement::vote_for_view`].

mod accepted_times;
mod consistency;
mod instance;
mod new_view;
mod persistence;
mod proposer;
#[cfg(test)]
mod tests;
mod time;
mod view_change;
mod view_change_relay;
mod views;
mod voting;

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Height, InstanceId, InstanceView, SignedProposal, SignedVoteVector, Tip, View, VoteVector,
};

use crate::api::CutPolicy;
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;
use accepted_times::AcceptedTimes;
pub use instance::{Instance, ProposalStore};
pub use proposer::ProposalPacing;
use proposer::Proposer;
pub use time::ExcessLatency;

pub struct Agreement {
    instances: Vec<Instance>,
    proposer: Proposer,
    accepted_times: AcceptedTimes,
    /// The last master proposal that counts for the watchdog (W1).
    counted_tip: Tip,
    /// Set when a vote vector has voted for a view beyond this node's.
    has_new_view_votes: bool,
    /// When each instance next sends its view change.
    view_change_deadlines: Vec<Duration>,
    /// The last master view whose quorum of view changes this node has relayed, and when.
    quorum_relay: Option<(InstanceView, Duration)>,
    /// The last master view whose opening this node has relayed.
    relayed_view: InstanceView,
}

impl Agreement {
    /// `binding` is the last vote vector in this node's journal.
    pub fn new(
        env: &Environment,
        binding: Option<&VoteVector>,
        cut_policy: Option<Box<dyn CutPolicy>>,
    ) -> Self {
        let instance_count = env.committee.instance_count();
        let instances = env.committee.instances().map(|id| {
            let votes = binding.map(|vote_vector| vote_vector.votes[id.index()]);
            Instance::new(
                id,
                env.committee.clone(),
                votes.unwrap_or_default(),
                &env.config,
            )
        });
        Self {
            instances: instances.collect(),
            proposer: Proposer::new(instance_count, cut_policy),
            accepted_times: AcceptedTimes::default(),
            counted_tip: Tip::GENESIS,
            has_new_view_votes: false,
            view_change_deadlines: vec![Duration::ZERO; instance_count],
            quorum_relay: None,
            relayed_view: InstanceView::default(),
        }
    }

    /// The master, followed by the backups.
    pub fn instances(&self) -> &[Instance] {
        &self.instances
    }

    pub fn master(&self) -> &Instance {
        &self.instances[InstanceId::MASTER.index()]
    }

    /// Returns the master's view.
    pub fn get_view(&self) -> View {
        self.master().view().master
    }

    fn master_mut(&mut self) -> &mut Instance {
        &mut self.instances[InstanceId::MASTER.index()]
    }

    pub fn backups(&self) -> &[Instance] {
        &self.instances[InstanceId::MASTER.index() + 1..]
    }

    /// Looks up an instance that a peer's message names.
    pub fn find_instance(&self, id: InstanceId) -> MessageResult<&Instance> {
        self.instances.get(id.index()).ok_or("unknown instance")
    }

    pub fn counted_tip(&self) -> Tip {
        self.counted_tip
    }

    pub fn record_votes(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        for (instance, votes) in self.instances.iter_mut().zip(&vote_vector.votes) {
            instance.record_votes(vote_vector);
            self.has_new_view_votes |= votes.voted_view > instance.view();
        }
    }

    /// Returns when this node next proposes in `instance`, if it leads it and may have something new.
    pub fn get_proposal_deadline(
        &self,
        env: &Environment,
        instance: &Instance,
        pacing: ProposalPacing,
        lanes: &Lanes,
    ) -> Option<Duration> {
        self.proposer.get_deadline(env, instance, pacing, lanes)
    }

    /// Proposes in each instance whose deadline has passed.
    pub fn propose_cuts(
        &mut self,
        env: &Environment,
        pacing: ProposalPacing,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        for instance in &mut self.instances {
            self.proposer
                .propose_cut(env, instance, pacing, lanes, peers, outbox);
        }
    }

    /// Frees the master's proposals below `height`, except those above `logged_height` that it has voted for.
    pub fn prune_master_proposals(&mut self, height: Height, logged_height: Height) {
        self.master_mut().prune_proposals(height, logged_height);
    }

    /// Offers a fetched proposal as an ancestor of a base that holds a revoked key (`revoked_locks.rs`).
    pub fn extend_base_ancestry(&mut self, proposal: &SignedProposal) {
        self.master_mut().extend_ancestry(proposal);
    }
}
