//! Signs a member's vote vectors, which differ from its core's and may differ from peer to peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{InstanceId, NodeId, SignedVoteVector, Tip, View, VoteVector, Votes};

use super::member::Member;
use super::observer::get_master_votes;
use super::strategy::Tactic;
use crate::adversary::behavior::Context;

#[derive(Default)]
pub struct VoteVectorSigner {
    /// The newest vote vector, which is reused while the peers are to get the same content.
    newest: Option<Arc<SignedVoteVector>>,
    sent: BTreeMap<NodeId, Arc<SignedVoteVector>>,
}

fn has_content(signed: &SignedVoteVector, content: &VoteVector) -> bool {
    (&signed.acks, &signed.votes) == (&content.acks, &content.votes)
}

impl VoteVectorSigner {
    pub fn is_sent(&self, peer: NodeId, content: &VoteVector) -> bool {
        (self.sent.get(&peer)).is_some_and(|sent| has_content(sent, content))
    }

    pub fn sign_vote_vector(
        &mut self,
        peer: NodeId,
        mut content: VoteVector,
        context: &Context,
    ) -> Arc<SignedVoteVector> {
        if let Some(outdated) = self.newest.take_if(|it| !has_content(it, &content)) {
            content.sequence = content.sequence.max(outdated.sequence.saturating_add(1));
        }
        let vote_vector = (self.newest).get_or_insert_with(|| context.identity.sign(content));
        self.sent.insert(peer, vote_vector.clone());
        vote_vector.clone()
    }
}

fn hide_votes(votes: &mut Votes) {
    (votes.prepare, votes.commit) = (Tip::GENESIS, Tip::GENESIS);
}

impl Member {
    /// Returns what `peer` is told, once the core has sent a vote vector.
    pub(super) fn build_vote_vector(&self, peer: NodeId, context: &Context) -> Option<VoteVector> {
        let (node, roster) = (context.identity.node, &self.roster);
        let mut vote_vector = self.observer.vote_vectors.get(&node)?.content().clone();
        let (master_votes, backup_votes) = vote_vector.votes.split_first_mut()?;
        self.alter_master_votes(master_votes, peer, context);
        if roster.has_tactic(Tactic::HideBackupVotes) {
            backup_votes.iter_mut().for_each(hide_votes);
        }
        if roster.has_tactic(Tactic::HideAcks) && !roster.is_member(peer) {
            for lane in &roster.correct_nodes {
                vote_vector.acks[lane.index()] = Default::default();
            }
        }
        let own_ack = &mut vote_vector.acks[node.index()];
        let hidden_ack = (self.get_hidden_tip()).and_then(|it| it.get_ack(peer, *own_ack));
        let filler_ack = self.lane_filler.as_ref().map(|filler| filler.get_ack());
        *own_ack = hidden_ack.or(filler_ack).unwrap_or(*own_ack);
        Some(vote_vector)
    }

    fn alter_master_votes(&self, votes: &mut Votes, peer: NodeId, context: &Context) {
        let (roster, view) = (&self.roster, context.view);
        let primary = roster
            .committee
            .get_primary(InstanceId::MASTER, view.into());
        if let Some(own_term) = self.get_current_primary(context) {
            *votes = own_term.get_votes(peer);
        } else if roster.get_term(view).is_some() {
            if let Some(vote_vector) = self.observer.vote_vectors.get(&primary) {
                *votes = get_master_votes(vote_vector);
            }
        } else if !roster.is_member(primary) {
            if roster.has_tactic(Tactic::HideMasterVotes) {
                hide_votes(votes);
            }
            let mut later_views = (view.0..).map(View);
            if roster.has_tactic(Tactic::Accuse)
                && let Some(target) = later_views.find(|it| roster.is_led_by_member(*it))
            {
                votes.voted_view = votes.voted_view.max(target.into());
            }
        }
    }
}
