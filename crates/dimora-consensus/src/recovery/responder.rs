//! Answers a peer's probe.
//!
//! A response holds two vote vectors and one lock per instance, so no signer can make it too large
//! to send.

use std::cmp::Reverse;
use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, ProbeResponse, SignedVoteVector};

use super::Recovery;
use crate::agreement::Instance;
use crate::lanes::build_cut_certificate;
use crate::local_state::LocalState;
use crate::vote_vectors::VoteVectorSigner;

impl Recovery {
    /// This node's own vote vector bounds the peer's floors, so it is left out if it may lack votes.
    pub fn answer_probe(
        &self,
        local: LocalState,
        from: NodeId,
        nonce: u128,
        signer: &VoteVectorSigner,
    ) -> PeerMessage {
        let own_vote_vector = signer.find_current_vote_vector(local.env, local.peers);
        let locks = local
            .agreement
            .instances()
            .iter()
            .filter_map(Instance::lock);
        PeerMessage::ProbeResponse(Arc::new(ProbeResponse {
            nonce,
            newest_vote_vector: find_newest_vote_vector(local, from),
            own_vote_vector: own_vote_vector.filter(|_| !self.has_lost_data).cloned(),
            locks: locks.cloned().collect(),
        }))
    }
}

/// A node journals its locks at once, but its peers' vote vectors only at a checkpoint, so after a
/// restart its certificates may show more. A vote vector under the current key is preferred, since
/// the thief of a former key may have signed any number.
fn find_newest_vote_vector(local: LocalState, signer: NodeId) -> Option<Arc<SignedVoteVector>> {
    let certified = build_cut_certificate(local.lanes, &vec![0; local.lanes.len()]);
    let locks = local
        .agreement
        .instances()
        .iter()
        .filter_map(Instance::lock);
    let mut vote_vectors: Vec<_> = (local.peers[signer].vote_vector().into_iter())
        .chain(&certified.vote_vectors)
        .chain(locks.flat_map(|lock| &lock.vote_vectors))
        .filter(|vote_vector| vote_vector.signer() == signer)
        .collect();
    vote_vectors.sort_by_key(|vote_vector| Reverse(vote_vector.sequence));
    let current =
        (vote_vectors.iter()).find(|it| it.verify_under_current_key(&local.env.committee));
    current.or(vote_vectors.first()).copied().cloned()
}
