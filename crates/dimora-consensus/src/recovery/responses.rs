//! What the peers have answered to this start's recovery request.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{Committee, NodeId, PeerMessage, RecoveryResponse, SignedVoteVector};

use crate::api::Recipient;
use crate::context::{Context, MessageResult};
use crate::group_commit::GroupCommitter;
use crate::peers::Peers;
use crate::sequence::choose_sequence;

/// More vote vectors than a node signs between two compactions of a peer. A restarted peer has forgotten
/// those, and the clock does not pass them if it was ahead at an earlier start.
const FORGOTTEN_SEQUENCE_COUNT: u64 = 1 << 14;

#[derive(Debug, Default)]
pub struct Responses {
    /// Each peer that has answered, with its own vote vector if the answer bounds the floors.
    by_peer: BTreeMap<NodeId, Option<Arc<SignedVoteVector>>>,
    /// The highest sequence number of this node that a peer has shown.
    peer_sequence: u64,
    /// The same under the current key alone. The thief of a former key may have signed any number.
    current_key_sequence: u64,
}

impl Responses {
    pub fn count_peers(&self) -> usize {
        self.by_peer.len()
    }

    pub fn peer_sequence(&self) -> u64 {
        self.peer_sequence
    }

    /// Returns true if a peer may have seen a later vote vector than the disk's, which has `sequence`.
    /// The greatest number is used repeatedly, so it cannot show that a disk is current.
    pub fn may_be_newer_than(&self, sequence: u64) -> bool {
        self.peer_sequence > sequence || self.peer_sequence == u64::MAX
    }

    pub fn list_vote_vectors(&self) -> impl Iterator<Item = &Arc<SignedVoteVector>> {
        self.by_peer.values().flatten()
    }

    /// Asks the peers that have not answered, and if `needs_floors` those whose answer bounds none.
    pub fn request_missing(&self, needs_floors: bool, context: &mut Context) {
        for node in context
            .committee
            .nodes()
            .filter(|node| *node != context.node)
        {
            if self
                .by_peer
                .get(&node)
                .is_none_or(|vote_vector| vote_vector.is_none() && needs_floors)
            {
                let request = PeerMessage::RecoveryRequest {
                    nonce: context.nonce,
                };
                context.outbox.send_now(Recipient::Node(node), request);
            }
        }
    }

    pub fn check_signatures(
        from: NodeId,
        response: &RecoveryResponse,
        context: &Context,
    ) -> MessageResult {
        let all_keys = context.committee.with_all_keys();
        let is_forged = |vote_vector: &Option<Arc<SignedVoteVector>>, signer| {
            (vote_vector.iter()).any(|it| it.signer() != signer || !it.is_authentic(&all_keys))
        };
        if is_forged(&response.newest_vote_vector, context.node)
            || is_forged(&response.own_vote_vector, from)
        {
            return Err("recovery response with an invalid vote vector");
        }
        Ok(())
    }

    /// Keeps each peer's first vote vector that came with its master lock.
    pub fn record_response(
        &mut self,
        from: NodeId,
        response: &RecoveryResponse,
        has_master_lock: bool,
        committee: &Committee,
    ) {
        if let Some(own) = response
            .newest_vote_vector
            .as_ref()
            .filter(|it| it.verify(committee))
        {
            self.peer_sequence = self.peer_sequence.max(own.sequence);
            if own.verify_under_current_key(committee) {
                self.current_key_sequence = self.current_key_sequence.max(own.sequence);
            }
        }
        let known = self.by_peer.entry(from).or_default();
        if known.is_none() && has_master_lock {
            known.clone_from(&response.own_vote_vector);
        }
    }

    /// Schedules a vote vector, which shows the peers that this node has started with this disk.
    /// Its sequence number passes those of lost vote vectors, even ones that no peer has shown:
    /// a peer that holds a higher one would ignore this node.
    pub fn resume_vote_vectors(
        &self,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) {
        let known_sequence = committer
            .sequence()
            .max(self.current_key_sequence)
            .saturating_add(FORGOTTEN_SEQUENCE_COUNT);
        let attested_time = peers.read_clocks(context).get_attested_time();
        committer.skip_to_sequence(choose_sequence(
            known_sequence,
            attested_time.unwrap_or(context.now.wall),
        ));
        context.outbox.has_new_votes = true;
    }
}
