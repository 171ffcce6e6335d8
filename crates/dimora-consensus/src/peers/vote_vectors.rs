//! Counts the peers' vote vectors.
//!
//! Whatever follows from a vote vector leaves with the next group commit. So vote vectors wait until
//! just before it, when only each peer's newest one is checked, and all of them in one batch. They
//! are checked earlier if they claim to let the master advance.

use std::sync::Arc;

use dimora_types::{Committee, LaneHeight, NodeId, Signed, SignedVoteVector};

use super::Peers;
use crate::api::Event;
use crate::context::{Context, MessageResult};
use crate::tally::find_nth_highest;

impl Peers {
    pub fn has_unchecked_vote_vectors(&self) -> bool {
        !self.unchecked_vote_vectors.is_empty()
    }

    /// Returns each node's newest vote vector, checked or not.
    pub fn list_claimed_vote_vectors(&self) -> impl Iterator<Item = &Arc<SignedVoteVector>> {
        self.iter().filter_map(|(node, peer)| {
            self.unchecked_vote_vectors
                .get(&node)
                .or(peer.vote_vector.as_ref())
        })
    }

    /// Returns for each lane the height that f nodes other than `primary` claim to have stored.
    pub fn list_acked_heights(&self, primary: NodeId, committee: &Committee) -> Vec<LaneHeight> {
        let find_height = |lane: NodeId| {
            let vote_vectors = self.get_vote_vectors().filter(|it| it.signer() != primary);
            let heights = vote_vectors.map(|it| it.acks[lane.index()].stored.height);
            find_nth_highest(heights, committee.max_faulty()).unwrap_or_default()
        };
        committee.nodes().map(find_height).collect()
    }

    pub fn set_vote_vector(&mut self, vote_vector: Arc<SignedVoteVector>) {
        let signer = vote_vector.signer();
        self[signer].vote_vector = Some(vote_vector);
    }

    pub fn report_invalid_message(
        &mut self,
        peer: NodeId,
        cause: &'static str,
        context: &mut Context,
    ) {
        self[peer].invalid_message_count += 1;
        context.outbox.report(Event::InvalidMessage { peer, cause });
    }

    pub fn handle_vote_vector(
        &mut self,
        from: NodeId,
        vote_vector: Arc<SignedVoteVector>,
        context: &Context,
    ) -> MessageResult {
        if vote_vector.signer() != from {
            return Err("vote vector signed by another node");
        }
        let newest = self
            .unchecked_vote_vectors
            .get(&from)
            .or(self[from].vote_vector.as_ref());
        // The thief of a former key may have signed any sequence number. A node that was hostile may have
        // signed the greatest one, and all its later vote vectors then have that number.
        if newest.is_none_or(|newest| {
            newest.sequence < vote_vector.sequence
                || (vote_vector.sequence == u64::MAX && newest.content() != vote_vector.content())
                || (newest.sequence > vote_vector.sequence
                    && !newest.verify_under_current_key(&context.committee))
        }) {
            self.unchecked_vote_vectors.insert(from, vote_vector);
        }
        Ok(())
    }

    /// Returns the unchecked vote vectors that count.
    ///
    /// A retiring key adds no vote, since its revocation would overtake the lock (`revoked_locks.rs`).
    pub fn check_vote_vectors(&mut self, context: &mut Context) -> Vec<Arc<SignedVoteVector>> {
        let vote_vectors = std::mem::take(&mut self.unchecked_vote_vectors);
        Signed::verify_together(vote_vectors.values().map(Arc::as_ref), &context.committee);
        let mut authentic = Vec::new();
        for (peer, vote_vector) in vote_vectors {
            assert_eq!(
                vote_vector.signer(),
                peer,
                "a node supplies only its own vote vector"
            );
            if !vote_vector.is_authentic(&context.committee) {
                self.report_invalid_message(peer, "invalid vote vector", context);
            } else if !vote_vector.is_under_retiring_key(&context.committee) {
                authentic.push(vote_vector);
            }
        }
        authentic
    }
}
