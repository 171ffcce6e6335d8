//! Holds the peers' vote vectors until they are worth a signature check.
//!
//! Whatever follows from a vote vector leaves with the next group commit. So vote vectors wait until
//! just before it, when only each peer's newest one is checked, and all of them in one batch. They
//! are checked earlier if they claim to let the master advance.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, Phase, Signed, SignedVoteVector};

use crate::agreement::Instance;
use crate::environment::{Environment, MessageResult};
use crate::outbox::Outbox;
use crate::peers::Peers;

#[derive(Debug, Default)]
pub struct VoteVectorInbox {
    /// The newest vote vector of each peer that has sent one since the last check.
    unchecked: BTreeMap<NodeId, Arc<SignedVoteVector>>,
}

impl VoteVectorInbox {
    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    fn find_newest<'a>(
        &'a self,
        node: NodeId,
        peers: &'a Peers,
    ) -> Option<&'a Arc<SignedVoteVector>> {
        self.unchecked.get(&node).or(peers[node].vote_vector())
    }

    /// If `vote_vector` is older than its signer's newest one, returns that one for the signer. The signer
    /// may have lost it, and would be ignored until its sequence numbers have passed it.
    pub fn handle_vote_vector(
        &mut self,
        env: &Environment,
        from: NodeId,
        vote_vector: Arc<SignedVoteVector>,
        peers: &Peers,
    ) -> MessageResult<Option<PeerMessage>> {
        if vote_vector.signer() != from {
            return Err("vote vector signed by another node");
        }
        if let Some(newest) = self.find_newest(from, peers) {
            if *newest == vote_vector {
                return Ok(None);
            }
            // The thief of a former key may have signed any sequence number. A node that was hostile may
            // have signed the greatest one, which all its later vote vectors then have.
            let is_newer = newest.sequence < vote_vector.sequence
                || vote_vector.sequence == u64::MAX
                || !newest.verify_under_current_key(&env.committee);
            if !is_newer {
                return Ok(Some(PeerMessage::VoteVector(newest.clone())));
            }
        }
        self.unchecked.insert(from, vote_vector);
        Ok(None)
    }

    /// Returns true if the unchecked vote vectors may complete a certificate that `master` awaits.
    pub fn may_advance_master(&self, env: &Environment, master: &Instance, peers: &Peers) -> bool {
        if !self.has_unchecked() {
            return false;
        }
        let progress = master.get_progress();
        let has_quorum_above = |phase, height| {
            let vote_vectors = env
                .committee
                .nodes()
                .filter_map(|node| self.find_newest(node, peers));
            let master_votes = vote_vectors.filter_map(|vote_vector| vote_vector.votes.first());
            let higher_votes = master_votes.filter(|votes| {
                votes.view == progress.view && votes.get_tip(phase).height > height
            });
            higher_votes.count() >= env.committee.quorum()
        };
        master.has_unaccepted_proposal()
            || has_quorum_above(Phase::Prepare, progress.prepared_height)
            || has_quorum_above(Phase::Commit, progress.committed_height)
    }

    /// Checks all waiting vote vectors, and returns those that count. One under a retiring key does
    /// not, since the key's revocation would invalidate any lock that holds it
    /// (`revoked_locks.rs`).
    pub fn check_vote_vectors(
        &mut self,
        env: &Environment,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) -> impl Iterator<Item = Arc<SignedVoteVector>> + use<> {
        let mut vote_vectors = std::mem::take(&mut self.unchecked);
        Signed::verify_together(vote_vectors.values().map(Arc::as_ref), &env.committee);
        vote_vectors.retain(|peer, vote_vector| {
            if vote_vector.is_authentic(&env.committee) {
                return !vote_vector.is_under_retiring_key(&env.committee)
                    && peers
                        .key_lease()
                        .admits_vote_vector(vote_vector, &env.committee);
            }
            let verify = |keys: &_| vote_vector.is_authentic(keys);
            if let Err(cause) = env.check_revoked_signers("invalid vote vector", verify) {
                peers.report_invalid_message(*peer, cause, outbox);
            }
            false
        });
        vote_vectors.into_values()
    }
}
