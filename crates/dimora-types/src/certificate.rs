//! Certificates: vote vectors from a quorum, with the links that tie their tips to one element.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::committee::Committee;
use crate::encoding::decode_list;
use crate::hash::{Link, Tip};
use crate::ids::{InstanceId, InstanceView, NodeId};
use crate::limits::MAX_NODE_COUNT;
use crate::proposal::SignedProposal;
use crate::signed::has_distinct_signers;
use crate::vote_vector::{Ack, Phase, SignedVoteVector};

pub const MAX_LINK_COUNT: usize = 1536;
/// A lane that is changing its epoch has a proof in each of the two.
const MAX_LANE_PROOF_COUNT: usize = 2 * MAX_NODE_COUNT;
const MAX_CUT_VOTE_VECTOR_COUNT: usize = MAX_LANE_PROOF_COUNT * MAX_NODE_COUNT;

/// Returns true if `links` are exactly the chain from `tip` to the highest of `votes`, and every
/// vote lies on it. Nodes store and forward certificates, so an unused link is not tolerated.
fn verify_descent(tip: Tip, links: &[Link], votes: impl Iterator<Item = Option<Tip>>) -> bool {
    let mut chain = vec![tip];
    for link in links {
        if chain.last() != Some(&link.parent) {
            return false;
        }
        chain.push(link.compute_tip());
    }
    let find_offset = |vote: Option<Tip>| chain.iter().position(|tip| Some(*tip) == vote);
    let greatest_offset = votes
        .map(find_offset)
        .try_fold(0, |greatest, offset| Some(offset?.max(greatest)));
    greatest_offset == Some(links.len())
}

fn is_quorum<'a>(
    mut vote_vectors: impl Iterator<Item = &'a Arc<SignedVoteVector>> + Clone,
    committee: &Committee,
) -> bool {
    let signers = vote_vectors.clone().map(|vote_vector| vote_vector.signer());
    has_distinct_signers(signers, committee.quorum())
        && vote_vectors.all(|vote_vector| vote_vector.is_authentic(committee))
}

/// Proves that a quorum has voted for `proposal` or a descendant, in the proposal's own view.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProposalCertificate {
    pub proposal: Arc<SignedProposal>,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
    #[borsh(deserialize_with = "decode_list::<MAX_LINK_COUNT, _>")]
    pub links: Vec<Link>,
}

impl ProposalCertificate {
    pub fn verify(&self, phase: Phase, committee: &Committee) -> bool {
        let votes = self.vote_vectors.iter().map(|vote_vector| {
            let votes = vote_vector.votes.get(self.proposal.instance.index())?;
            (votes.view == self.proposal.view).then(|| votes.get_tip(phase))
        });
        verify_descent(self.proposal.tip(), &self.links, votes)
            && self.proposal.is_authentic(committee)
            && is_quorum(self.vote_vectors.iter(), committee)
    }
}

/// Proves that a quorum has voted to enter `view` or a later one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ViewCertificate {
    pub instance: InstanceId,
    pub view: InstanceView,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
}

impl ViewCertificate {
    pub fn verify(&self, committee: &Committee) -> bool {
        let is_support = |vote_vector: &Arc<SignedVoteVector>| {
            let votes = vote_vector.votes.get(self.instance.index());
            votes.is_some_and(|votes| votes.voted_view >= self.view)
        };
        self.vote_vectors.iter().all(is_support) && is_quorum(self.vote_vectors.iter(), committee)
    }
}

/// Proves tips of several lanes certified. The lanes share their vote vectors.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CutCertificate {
    #[borsh(deserialize_with = "decode_list::<MAX_CUT_VOTE_VECTOR_COUNT, _>")]
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
    #[borsh(deserialize_with = "decode_list::<MAX_LANE_PROOF_COUNT, _>")]
    pub lanes: Vec<LaneProof>,
}

/// Proves that 2f+1 nodes have stored the batch at `tip` and that f+1 of them have verified it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LaneProof {
    pub lane: NodeId,
    pub tip: Tip,
    /// Indices into [`CutCertificate::vote_vectors`].
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub vote_vector_indices: Vec<u16>,
    /// In ascending order. Those up to `tip` name its ancestors, which are certified with it.
    #[borsh(deserialize_with = "decode_list::<MAX_LINK_COUNT, _>")]
    pub links: Vec<Link>,
}

impl LaneProof {
    /// Returns the links above the tip.
    pub fn get_descendant_links(&self) -> &[Link] {
        let ancestors = self
            .links
            .iter()
            .take_while(|link| link.parent.height < self.tip.height);
        &self.links[ancestors.count()..]
    }
}

impl CutCertificate {
    /// Returns the vote vectors that `proof` names, or `None` if an index is out of range.
    pub fn get_vote_vectors(&self, proof: &LaneProof) -> Option<Vec<Arc<SignedVoteVector>>> {
        let indices = proof.vote_vector_indices.iter();
        indices
            .map(|index| self.vote_vectors.get(usize::from(*index)).cloned())
            .collect()
    }

    pub fn verify_lane(&self, proof: &LaneProof, committee: &Committee) -> bool {
        let Some(vote_vectors) = self.get_vote_vectors(proof) else {
            return false;
        };
        let acks = vote_vectors
            .iter()
            .map(|vote_vector| vote_vector.acks.get(proof.lane.index()));
        let is_verifier = |ack: &&Ack| ack.verified_height >= proof.tip.height;
        let verifier_count = acks.clone().flatten().filter(is_verifier).count();
        let votes = acks.map(|ack| Some(ack?.stored));
        verify_descent(proof.tip, proof.get_descendant_links(), votes)
            && verifier_count >= committee.weak_quorum()
            && is_quorum(vote_vectors.iter(), committee)
    }
}
