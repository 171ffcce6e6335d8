//! Remembers what one correct node has signed and sent, across restarts, and finds conflicts.
//!
//! A conflict is an error even if no quorum happens to form around it, which makes these checks
//! fire long before two ledgers diverge.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    Digest, Height, InstanceId, InstanceView, NodeId, PeerMessage, Rank, SignedVoteVector,
};

use crate::violation::{CheckResult, require};

/// A position for which a correct node signs at most one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Batch(Height),
    Proposal(InstanceId, InstanceView, Height),
    Prepare(InstanceId, InstanceView, Height),
    Commit(InstanceId, InstanceView, Height),
    NewView(InstanceId, InstanceView),
}

#[derive(Default)]
pub struct SignedMessages {
    values: BTreeMap<Slot, Digest>,
    /// Set after a loss of data that no peer has shown the node. It may then sign a second batch for
    /// a height.
    pub may_fork_lane: bool,
    newest_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The highest commit vote in each instance. Later view changes must report a lock this high.
    commit_ranks: BTreeMap<InstanceId, Rank>,
    /// The highest view that a view change has promised in each instance.
    promised_views: BTreeMap<InstanceId, InstanceView>,
}

impl SignedMessages {
    pub fn check_message(&mut self, node: NodeId, message: &PeerMessage) -> CheckResult {
        match message {
            PeerMessage::VoteVector(vote_vector) if vote_vector.signer() == node => {
                self.check_vote_vector(node, vote_vector)
            }
            PeerMessage::Batch(batch) if batch.signer() == node && !self.may_fork_lane => {
                self.claim_slot(node, Slot::Batch(batch.height()), batch.digest())
            }
            PeerMessage::Proposal(proposal) if proposal.signer() == node => {
                let slot = Slot::Proposal(proposal.instance, proposal.view, proposal.height());
                self.claim_slot(node, slot, proposal.digest())
            }
            PeerMessage::NewView(new_view) if new_view.signer() == node => {
                let slot = Slot::NewView(new_view.instance, new_view.view);
                self.claim_slot(node, slot, new_view.digest())
            }
            PeerMessage::ViewChange { view_change, .. } if view_change.signer() == node => {
                let promised_view = self.promised_views.entry(view_change.instance).or_default();
                *promised_view = view_change.view.max(*promised_view);
                let voted = self.commit_ranks.get(&view_change.instance).copied();
                let voted = voted
                    .filter(|rank| rank.0 < view_change.view)
                    // A backup's order is never executed, so a repaired node may forget its lock.
                    .filter(|_| view_change.instance.is_master())
                    .unwrap_or_default();
                require!(
                    CorrectMessages,
                    view_change.lock_rank >= voted,
                    "node {node} voted to commit {voted:?}, and then signed {:?}",
                    view_change.content()
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub fn get_acked_height(&self, lane: NodeId) -> Height {
        let vote_vector = self.newest_vote_vector.as_ref();
        vote_vector.map_or(0, |vote_vector| {
            vote_vector.acks[lane.index()].stored.height
        })
    }

    /// Describes the node's newest acks, each as a height and the start of a digest.
    pub fn format_acks(&self) -> String {
        let acks = self
            .newest_vote_vector
            .iter()
            .flat_map(|vote_vector| &vote_vector.acks);
        let acks = acks.map(|ack| format!(" {}:{:02x}", ack.stored.height, ack.stored.digest.0[0]));
        acks.collect()
    }

    fn check_vote_vector(
        &mut self,
        node: NodeId,
        vote_vector: &Arc<SignedVoteVector>,
    ) -> CheckResult {
        let previous = self.newest_vote_vector.clone();
        if let Some(previous) = previous
            .as_ref()
            .filter(|old| old.sequence >= vote_vector.sequence)
        {
            let is_conflict = previous.sequence == vote_vector.sequence && previous != vote_vector;
            require!(
                CorrectMessages,
                !is_conflict,
                "node {node} reused sequence {}",
                previous.sequence
            );
            if previous == vote_vector {
                return Ok(());
            }
        } else {
            self.newest_vote_vector = Some(vote_vector.clone());
        }
        for (instance, votes) in (0..).map(InstanceId).zip(&vote_vector.votes) {
            let old_votes = previous
                .as_ref()
                .map(|previous| previous.votes[instance.index()]);
            if old_votes == Some(*votes) {
                continue;
            }
            let mut is_new_vote = false;
            let prepare_slot = Slot::Prepare(instance, votes.view, votes.prepare.height);
            let commit_slot = Slot::Commit(instance, votes.view, votes.commit.height);
            for (slot, tip) in [(prepare_slot, votes.prepare), (commit_slot, votes.commit)] {
                is_new_vote |= tip.height > 0 && !self.values.contains_key(&slot);
                self.claim_slot(node, slot, tip.digest)?;
            }
            let promised = self
                .promised_views
                .get(&instance)
                .copied()
                .unwrap_or_default();
            require!(
                CorrectMessages,
                !is_new_vote || votes.view >= promised,
                "node {node} promised {promised:?} in instance {instance}, and then cast {votes:?}"
            );
            if votes.commit.height > 0 {
                let rank = self.commit_ranks.entry(instance).or_default();
                *rank = (votes.view, votes.commit.height).max(*rank);
            }
        }
        Ok(())
    }

    fn claim_slot(&mut self, node: NodeId, slot: Slot, digest: Digest) -> CheckResult {
        let first = *self.values.entry(slot).or_insert(digest);
        require!(
            CorrectMessages,
            first == digest,
            "node {node} signed two values for {slot:?}"
        );
        Ok(())
    }
}
