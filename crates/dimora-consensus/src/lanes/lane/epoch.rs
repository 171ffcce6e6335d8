//! Restarts a lane that its owner may have forked, in a new epoch.
//!
//! The owner asks for the epoch by acking its origin, and the other nodes follow. The origin is
//! fixed, so no two of these acks conflict. It is certified and ordered like a batch, and the block
//! that orders it abandons the unordered batches of the old epoch.

use std::sync::Arc;

use dimora_types::{Ack, Committee, Height, SignedVoteVector, Tip, get_next_epoch_origin};

use super::Lane;
use super::proof::Proof;

impl Lane {
    /// Returns the origin of the epoch after the one that the master has committed.
    pub fn get_next_origin(&self) -> Option<Tip> {
        get_next_epoch_origin(self.committed_height)
    }

    pub fn committed_height(&self) -> Height {
        self.committed_height
    }

    /// Returns true if the next origin may have a certificate. That takes the acks of f+1 correct
    /// nodes, which all nodes see even if the certificate is hidden.
    pub fn is_epoch_ending<'a>(
        &self,
        vote_vectors: impl Iterator<Item = &'a Arc<SignedVoteVector>>,
        committee: &Committee,
    ) -> bool {
        let origin = self.get_next_origin();
        let acks = vote_vectors.filter(|it| Some(it.acks[self.id.index()].stored) == origin);
        acks.count() >= committee.weak_quorum()
    }

    /// Leaves the current epoch for good, and returns whether the ack is new. The ack floor does
    /// not apply, since no forgotten ack can conflict with an origin.
    pub fn ack_next_origin(&mut self) -> bool {
        let acked_height = self.own_ack.stored.height;
        let Some(origin) = (self.get_next_origin()).filter(|tip| tip.height > acked_height) else {
            return false;
        };
        self.own_ack = Ack {
            stored: origin,
            verified_height: origin.height,
        };
        true
    }

    /// Certifies the next origin if a quorum of `vote_vectors` acks it, and returns whether it did.
    pub fn certify_next_origin<'a>(
        &mut self,
        vote_vectors: impl Iterator<Item = &'a Arc<SignedVoteVector>>,
        committee: &Committee,
    ) -> bool {
        let certified_height = self.certified().height;
        let Some(tip) = (self.get_next_origin()).filter(|tip| tip.height > certified_height) else {
            return false;
        };
        let vote_vectors: Vec<_> = vote_vectors
            .filter(|vote_vector| {
                let ack = vote_vector.acks[self.id.index()];
                ack.stored == tip && ack.verified_height == tip.height
            })
            .take(committee.quorum())
            .cloned()
            .collect();
        if vote_vectors.len() < committee.quorum() {
            return false;
        }
        self.record_proof(Proof {
            tip,
            vote_vectors,
            links: Vec::new(),
        });
        self.mark_certified(tip);
        true
    }

    /// Returns true if a node that has acked `acked` cannot ack this node's chain.
    pub fn conflicts_with(&self, acked: Tip) -> bool {
        !self.chain.permits_vote_after(acked)
    }
}
