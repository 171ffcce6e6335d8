//! Combines the correct nodes' past signatures with new ones under the hostile keys.
//!
//! A certificate is valid wherever the real votes allow it. Otherwise it is one step from valid: its
//! votes are for another branch, phase or view, or are too few. Each message goes to a random subset
//! of the peers, so that they hold different certificates, forks and new-view messages.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_consensus::{Input, Recipient};
use dimora_types::{
    Ack, Batch, BlockCertificate, CutCertificate, Height, InstanceId, LaneProof, NewView, NodeId,
    PeerMessage, Phase, Proposal, ProposalCertificate, ReplySignature, SignedProposal,
    SignedVoteVector, Timestamp, ViewCertificate, ViewChange, VoteVector, Votes, get_rank,
};

use super::Signers;
use super::archive::{Archive, Support};
use crate::adversary::behavior::{Behavior, Context, Verdict};

/// The share of the certificates whose missing votes are replaced by votes for something else.
const SUBSTITUTION_PROBABILITY: f64 = 0.5;

pub struct Assembler {
    signers: Signers,
    archive: Archive,
}

impl Assembler {
    pub(super) fn new(signers: Signers) -> Self {
        let archive = Archive::default();
        Self { signers, archive }
    }

    /// Draws as many other nodes as a quorum needs beside the signers.
    fn draw_voters(&self, context: &mut Context) -> Vec<NodeId> {
        let committee = &context.identity.committee;
        let others = (committee.nodes()).filter(|it| self.signers.find_identity(*it).is_none());
        (context.random).choose_subset(others, committee.quorum() - self.signers.0.len())
    }

    /// Adds the signers' vote vectors, which hold what `edit` sets, and substitutes for absent
    /// `voters`.
    fn complete_support(
        &self,
        support: &mut Support,
        voters: &[NodeId],
        context: &mut Context,
        edit: impl FnOnce(&mut VoteVector),
    ) {
        if context.random.draw_bool(SUBSTITUTION_PROBABILITY) {
            for voter in voters {
                if support.vote_vectors.iter().all(|it| it.signer() != *voter) {
                    let substitute = self.archive.get_newest_vote_vector(*voter);
                    support.vote_vectors.extend(substitute.cloned());
                }
            }
        }
        let vote_vector = super::build_vote_vector(context, edit);
        (support.vote_vectors).extend(self.signers.sign_with_each(&vote_vector));
    }

    fn build_proposal_certificate(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let proposal = self.archive.proposals.draw_value(&mut context.random)?;
        let (index, view, tip) = (proposal.instance.index(), proposal.view, proposal.tip());
        let phases = [Phase::Prepare, Phase::Commit];
        let (phase, voters) = (
            context.random.choose_value(&phases),
            self.draw_voters(context),
        );
        let get_vote = |it: &SignedVoteVector| Some(it.votes.get(index)?.get_tip(phase));
        let mut support = self.archive.collect_support(&voters, tip, get_vote);
        self.complete_support(&mut support, &voters, context, |vote_vector| {
            if let Some(votes) = vote_vector.votes.get_mut(index) {
                (votes.view, votes.voted_view, votes.prepare, votes.commit) =
                    (view, view, tip, tip);
            }
        });
        let certificate = Arc::new(ProposalCertificate {
            proposal,
            vote_vectors: support.vote_vectors,
            links: support.links,
        });
        Some(match context.random.choose_value(&phases) {
            Phase::Prepare => PeerMessage::PrepareCertificate(certificate),
            Phase::Commit => PeerMessage::CommitCertificate(certificate),
        })
    }

    fn build_lane_certificate(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let batch = self.archive.batches.draw_value(&mut context.random)?;
        let (lane, tip, voters) = (batch.lane(), batch.tip(), self.draw_voters(context));
        let get_vote = |it: &SignedVoteVector| Some(it.acks.get(lane.index())?.stored);
        let mut support = self.archive.collect_support(&voters, tip, get_vote);
        self.complete_support(&mut support, &voters, context, |vote_vector| {
            if let Some(ack) = vote_vector.acks.get_mut(lane.index()) {
                *ack = Ack {
                    stored: tip,
                    verified_height: Height::MAX,
                };
            }
        });
        let proof = LaneProof {
            lane,
            tip,
            vote_vector_indices: (0..support.vote_vectors.len() as u16).collect(),
            links: support.links,
        };
        Some(PeerMessage::CutCertificate(Arc::new(CutCertificate {
            vote_vectors: support.vote_vectors,
            lanes: vec![proof],
        })))
    }

    /// It is valid as soon as f+1 correct nodes have voted to leave the view.
    fn build_view_certificate(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let voters = self.draw_voters(context).into_iter();
        let newest = voters.filter_map(|it| self.archive.get_newest_vote_vector(it));
        let mut vote_vectors: Vec<_> = newest.cloned().collect();
        let instances: Vec<_> = context.identity.committee.instances().collect();
        let instance = context.random.choose_value(&instances);
        let votes = (vote_vectors.iter()).filter_map(|it| it.votes.get(instance.index()));
        let view = votes.map(|votes| votes.voted_view).max()?;
        let vote_vector = super::build_vote_vector(context, |vote_vector| {
            vote_vector.votes[instance.index()].voted_view = view;
        });
        vote_vectors.extend(self.signers.sign_with_each(&vote_vector));
        Some(PeerMessage::ViewCertificate(Arc::new(ViewCertificate {
            instance,
            view,
            vote_vectors,
        })))
    }

    /// Pairs the replies for one block with that block's proposal, or with a fork at its height.
    fn build_block(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let header = *(self.archive.replies.draw_value(&mut context.random)?).content();
        let is_at_height =
            |it: &&Arc<SignedProposal>| it.instance.is_master() && it.height() == header.height;
        let proposal = self.archive.proposals.0.iter().rfind(is_at_height)?.clone();
        let own_replies = self.signers.sign_with_each(&header);
        let replies = self.archive.replies.0.iter().chain(&own_replies);
        let signatures: BTreeMap<_, _> = (replies.filter(|it| *it.content() == header))
            .map(|it| (it.signer(), *it.signature()))
            .collect();
        let replies = (signatures.into_iter())
            .map(|(node, signature)| ReplySignature { node, signature })
            .collect();
        Some(PeerMessage::Block {
            proposal,
            certificate: Some(Arc::new(BlockCertificate { header, replies })),
        })
    }

    /// Takes a random quorum of view changes, and the lowest base that they admit or a random one.
    fn build_new_view(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let (instance, committee) = (InstanceId::MASTER, context.identity.committee.clone());
        let received =
            (self.archive.view_changes.0.iter().rev()).filter(|it| it.instance == instance);
        let view = received.clone().next()?.view;
        let primary = (self.signers).find_identity(committee.get_primary(instance, view))?;
        let find_view_change =
            |voter| (received.clone()).find(|it| it.view == view && it.signer() == voter);
        let voters = self.draw_voters(context).into_iter();
        let mut view_changes: Vec<_> = voters.filter_map(find_view_change).cloned().collect();
        let required_rank = view_changes.iter().map(|it| it.lock_rank).max()?;
        view_changes.extend(self.signers.sign_with_each(&ViewChange {
            instance,
            view,
            lock_rank: Default::default(),
            certified_heights: vec![0; committee.node_count()],
        }));
        let locks = self.archive.locks.0.iter();
        let lowest_base = locks
            .filter(|lock| lock.proposal.instance == instance && lock.proposal.view < view)
            .filter(|lock| get_rank(Some(lock)) >= required_rank)
            .min_by_key(|lock| get_rank(Some(lock)));
        let base = match context.random.draw_bool(0.6) {
            true => lowest_base.cloned(),
            false => self.archive.locks.draw_value(&mut context.random),
        };
        Some(PeerMessage::NewView(primary.sign(NewView {
            instance,
            view,
            view_changes,
            base,
        })))
    }

    /// Signs a sibling or a child of a known proposal, with any known batch in its cut.
    fn build_proposal_fork(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let known = self.archive.proposals.draw_value(&mut context.random)?;
        let mut fork = Proposal {
            parent: context.random.choose_value(&[known.parent, known.tip()]),
            time: known.time.map(|time| Timestamp(time.0.saturating_add(1))),
            ..known.content().clone()
        };
        let batch = self.archive.batches.draw_value(&mut context.random)?;
        let tip = fork.cut.0.get_mut(batch.lane().index())?;
        if batch.height() >= tip.height {
            *tip = batch.tip();
        }
        let primary = self.signers.find_identity(known.signer())?;
        Some(PeerMessage::Proposal(primary.sign(fork)))
    }

    fn build_batch_fork(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let (known, owner) = (
            self.archive.batches.draw_value(&mut context.random)?,
            &context.identity,
        );
        let parent = context.random.choose_value(&[known.parent(), known.tip()]);
        let fork = Batch::new(owner.node, parent, context.now.wall, Vec::new());
        (known.lane() == owner.node).then(|| PeerMessage::Batch(owner.sign(fork)))
    }

    /// Repeats a peer's acks and votes as this node's own, and commits whatever it has prepared.
    fn build_echo(&mut self, context: &mut Context) -> Option<PeerMessage> {
        let voter = *self.draw_voters(context).first()?;
        let mut echo = self
            .archive
            .get_newest_vote_vector(voter)?
            .content()
            .clone();
        echo.sequence = (self
            .archive
            .get_newest_vote_vector(context.identity.node)?
            .sequence)
            .saturating_add(1);
        for Votes {
            prepare, commit, ..
        } in &mut echo.votes
        {
            *commit = *prepare;
        }
        Some(PeerMessage::VoteVector(context.identity.sign(echo)))
    }
}

impl Behavior for Assembler {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &input {
            self.archive.record_message(message);
        }
        Some(input)
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        // A broadcast passes here once for each peer.
        if context.identity.peers().next() == Some(peer) {
            self.archive.record_message(message);
        }
        Verdict::Pass
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let message = match context.random.draw_index(12) {
            0..=2 => self.build_proposal_certificate(context),
            3 => self.build_lane_certificate(context),
            4 => self.build_view_certificate(context),
            5 => self.build_block(context),
            6..=7 => self.build_new_view(context),
            8..=9 => self.build_proposal_fork(context),
            10 => self.build_batch_fork(context),
            _ => self.build_echo(context),
        };
        let Some(message) = message else { return };
        self.archive.record_message(&message);
        let share = context.random.choose_value(&[0.0, 0.3, 0.6, 1.0]);
        for peer in context.identity.peers() {
            if context.random.draw_bool(share) {
                context.send_message(Recipient::Node(peer), message.clone());
            }
        }
    }
}
