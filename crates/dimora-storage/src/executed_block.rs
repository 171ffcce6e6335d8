//! The result of one block: its header, and the proof of each request's outcome.

use dimora_types::{
    Block, BlockHeader, Digest, MerkleTree, NodeId, Outcome, OutcomeProof, Submitter, Timestamp,
    hash_outcome,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestOutcome {
    pub request_digest: Digest,
    pub submitter: Submitter,
    /// The lane that carried the request.
    pub lane: NodeId,
    pub outcome: Outcome,
}

#[derive(Clone)]
pub struct ExecutedBlock {
    pub header: BlockHeader,
    /// One per request, in the order of `Block::requests`.
    pub outcomes: Vec<RequestOutcome>,
    tree: MerkleTree,
}

impl ExecutedBlock {
    /// `block` has reached ledger time `time` and `state_hash`, with `outcomes`.
    pub(crate) fn new(
        block: &Block,
        time: Timestamp,
        state_hash: Digest,
        outcomes: Vec<Outcome>,
    ) -> Self {
        let requests = block.batches.iter().flat_map(|batch| {
            batch
                .requests()
                .iter()
                .map(|request| (request, batch.lane()))
        });
        let mut results = Vec::with_capacity(outcomes.len());
        let mut leaves = Vec::with_capacity(outcomes.len());
        for ((request, lane), outcome) in requests.zip(outcomes) {
            let request_digest = request.digest();
            leaves.push(hash_outcome(&request_digest, lane, &outcome));
            results.push(RequestOutcome {
                request_digest,
                submitter: request.submitter(),
                lane,
                outcome,
            });
        }
        let tree = MerkleTree::build(leaves);
        let header = BlockHeader {
            height: block.height(),
            time,
            chain_hash: block.proposal.digest(),
            state_hash,
            outcome_root: tree.root(),
        };
        Self {
            header,
            outcomes: results,
            tree,
        }
    }

    /// Returns the proof for `outcomes[index]`.
    pub fn build_proof(&self, index: usize) -> Option<OutcomeProof> {
        let RequestOutcome {
            request_digest,
            lane,
            outcome,
            ..
        } = self.outcomes.get(index)?.clone();
        Some(OutcomeProof {
            request_digest,
            lane,
            outcome,
            path: self.tree.get_path(index)?,
        })
    }
}
