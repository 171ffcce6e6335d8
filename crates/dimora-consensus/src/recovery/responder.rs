//! Tells a starting peer what this node has seen of it.
//!
//! A response holds two vote vectors and one lock per instance, so no signer can make it too large to send.

use std::sync::Arc;

use dimora_types::{LaneHeight, NodeId, PeerMessage, RecoveryResponse, SignedVoteVector};

use super::Recovery;
use crate::agreement::Agreement;
use crate::context::{Context, Notice};
use crate::group_commit::GroupCommitter;
use crate::lane::build_cut_certificate;
use crate::lanes::Lanes;
use crate::peers::Peers;

impl Recovery {
    #[expect(
        clippy::too_many_arguments,
        reason = "it names each component that it uses"
    )]
    pub fn handle_recovery_request(
        &self,
        from: NodeId,
        nonce: u128,
        lanes: &Lanes,
        agreement: &Agreement,
        peers: &Peers,
        committer: &GroupCommitter,
        context: &mut Context,
    ) {
        // The votes of an orphan vote vector may have been sent, so older ones bound no floor.
        let withheld = committer.withheld_vote_vector();
        let own_vote_vector = (peers[context.node].vote_vector.clone())
            .filter(|shown| withheld.is_none_or(|it| it.votes == shown.votes));
        let locks = agreement.iter().filter_map(|instance| instance.lock());
        let response = RecoveryResponse {
            nonce,
            newest_vote_vector: self
                .find_newest_vote_vector(from, lanes, agreement, peers, context),
            own_vote_vector: own_vote_vector.filter(|_| !self.has_lost_data()),
            locks: locks.cloned().collect(),
        };
        context.post_notice(Notice::Serve(
            from,
            PeerMessage::RecoveryResponse(Arc::new(response)),
        ));
    }

    /// A node journals its locks at once, but its peers' vote vectors only at a compaction, so after a
    /// restart its certificates may show more. The thief of a former key may have signed any number.
    fn find_newest_vote_vector(
        &self,
        signer: NodeId,
        lanes: &Lanes,
        agreement: &Agreement,
        peers: &Peers,
        context: &Context,
    ) -> Option<Arc<SignedVoteVector>> {
        let certified = build_cut_certificate(lanes, &vec![LaneHeight(0); lanes.len()]);
        let locks = agreement.iter().filter_map(|instance| instance.lock());
        let mut vote_vectors: Vec<_> = (peers[signer].vote_vector.iter())
            .chain(&certified.vote_vectors)
            .chain(locks.flat_map(|lock| &lock.vote_vectors))
            .filter(|vote_vector| vote_vector.signer() == signer)
            .collect();
        vote_vectors.sort_by_key(|vote_vector| std::cmp::Reverse(vote_vector.sequence));
        let current = vote_vectors
            .iter()
            .find(|it| it.verify_under_current_key(&context.committee));
        current.or(vote_vectors.first()).copied().cloned()
    }
}
