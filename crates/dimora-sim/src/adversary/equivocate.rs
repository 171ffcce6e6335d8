//! Shows two halves of the cluster different chains, and supports whatever each peer believes.
//!
//! One half receives the core's batches and proposals. The other receives a fork of each chain
//! that is valid by itself. Every peer receives its own latest acks and votes back under this
//! node's signature, which is the most that one node can add to any quorum.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dimora_consensus::{Input, Recipient};
use dimora_types::{
    Batch, Cut, InstanceId, NodeId, PeerMessage, Proposal, SignedBatch, SignedProposal,
    SignedVoteVector, Timestamp, Tip, ViewChange,
};

use super::behavior::{Behavior, Context, Verdict};

/// The number of elements of a fork that stay available for fetches.
const MAX_FORK_LENGTH: usize = 256;

/// Maps the tip of an element of the core's chain to the element that replaces it.
struct Fork<T>(VecDeque<(Tip, Arc<T>)>);

impl<T> Default for Fork<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Fork<T> {
    fn get_element(&self, tip: Tip) -> Option<Arc<T>> {
        self.0
            .iter()
            .rev()
            .find(|entry| entry.0 == tip)
            .map(|entry| entry.1.clone())
    }

    fn add_element(&mut self, tip: Tip, element: Arc<T>) -> Arc<T> {
        if self.0.len() == MAX_FORK_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back((tip, element.clone()));
        element
    }
}

#[derive(Default)]
pub struct Equivocate {
    /// The peers that receive the forks.
    fork_side: Vec<NodeId>,
    lane_fork: Fork<SignedBatch>,
    instance_forks: BTreeMap<InstanceId, Fork<SignedProposal>>,
    /// The cut of the newest proposal that the core has made in each instance.
    previous_cuts: BTreeMap<InstanceId, Cut>,
    /// Each peer's newest vote vector, until it has been mirrored.
    unmirrored_vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    sequence: u64,
}

impl Equivocate {
    fn is_on_fork_side(&mut self, peer: NodeId, context: &mut Context) -> bool {
        if self.fork_side.is_empty() {
            let correct: Vec<_> = context
                .identity
                .peers()
                .filter(|peer| !context.is_hostile(*peer))
                .collect();
            let count = (correct.len() + context.random.draw_index(2)) / 2;
            self.fork_side = context.random.choose_subset(correct, count);
        }
        self.fork_side.contains(&peer)
    }

    fn fork_batch(&mut self, batch: &SignedBatch, context: &Context) -> Arc<SignedBatch> {
        self.lane_fork.get_element(batch.tip()).unwrap_or_else(|| {
            let parent = self.lane_fork.get_element(batch.parent());
            let parent = parent.map_or(batch.parent(), |parent| parent.tip());
            let timestamp = Timestamp(batch.timestamp().0.saturating_sub(1));
            let requests = batch
                .requests()
                .iter()
                .skip(1)
                .rev()
                .map(|it| it.to_shared())
                .collect();
            let fork = Batch::new(batch.lane(), parent, timestamp, requests);
            self.lane_fork
                .add_element(batch.tip(), context.identity.sign(fork))
        })
    }

    /// The fork's cut holds one advancing lane back, so all of its tips are certified too.
    fn fork_proposal(
        &mut self,
        proposal: &SignedProposal,
        context: &Context,
    ) -> Arc<SignedProposal> {
        let forks = self.instance_forks.entry(proposal.instance).or_default();
        forks.get_element(proposal.tip()).unwrap_or_else(|| {
            let mut cut = proposal.cut.clone();
            if let Some(previous) = self.previous_cuts.insert(proposal.instance, cut.clone()) {
                let mut lanes = cut.0.iter_mut().zip(previous.0);
                if let Some((tip, old_tip)) = lanes.find(|(tip, old)| tip.height > old.height) {
                    *tip = old_tip;
                }
            }
            let parent = forks.get_element(proposal.parent);
            let parent = parent.map_or(proposal.parent, |parent| parent.tip());
            let fork = Proposal {
                parent,
                cut,
                ..proposal.content().clone()
            };
            forks.add_element(proposal.tip(), context.identity.sign(fork))
        })
    }
}

impl Behavior for Equivocate {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if let Input::Message {
            from,
            message: PeerMessage::VoteVector(vote_vector),
        } = &input
            && !context.is_hostile(*from)
        {
            self.unmirrored_vote_vectors
                .insert(*from, vote_vector.clone());
        }
        Some(input)
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let (node, is_on_fork_side) = (context.identity.node, self.is_on_fork_side(peer, context));
        Verdict::Replace(match message {
            PeerMessage::VoteVector(vote_vector) if !context.is_hostile(peer) => {
                self.sequence = self.sequence.max(vote_vector.sequence);
                return Verdict::Drop;
            }
            PeerMessage::Batch(batch) if is_on_fork_side && batch.signer() == node => {
                PeerMessage::Batch(self.fork_batch(batch, context))
            }
            PeerMessage::Proposal(proposal) if is_on_fork_side && proposal.signer() == node => {
                PeerMessage::Proposal(self.fork_proposal(proposal, context))
            }
            // Conceals its lock from the next primary.
            PeerMessage::ViewChange {
                view_change,
                certified,
                ..
            } => PeerMessage::ViewChange {
                view_change: context.identity.sign(ViewChange {
                    lock_rank: Default::default(),
                    ..view_change.content().clone()
                }),
                lock: None,
                certified: certified.clone(),
            },
            _ => return Verdict::Pass,
        })
    }

    fn handle_tick(&mut self, context: &mut Context) {
        for (peer, vote_vector) in std::mem::take(&mut self.unmirrored_vote_vectors) {
            let mut mirror = vote_vector.content().clone();
            self.sequence = self.sequence.saturating_add(1);
            mirror.sequence = self.sequence;
            for ack in &mut mirror.acks {
                ack.verified_height = ack.stored.height;
            }
            for votes in &mut mirror.votes {
                votes.commit = votes.prepare;
            }
            let message = PeerMessage::VoteVector(context.identity.sign(mirror));
            context.send_message(Recipient::Node(peer), message);
        }
    }
}
