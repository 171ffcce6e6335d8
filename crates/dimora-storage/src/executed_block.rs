//! The result of one block: its header, and the proof of each request's outcome.

use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
use dimora_ledger::PackedOutcome;
use dimora_ledger::prefetch::{prefetch_later_elements, prefetch_spare_capacity};
use dimora_types::{
    BankId, Block, BlockHeader, Digest, LedgerEvent, MerkleTree, NodeId, OutcomeProof,
    RejectReason, Submitter, Timestamp, TransferResult, TransferStatus, hash_outcomes,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestOutcome {
    pub request_digest: Digest,
    pub submitter: Submitter,
    /// The lane that carried the request.
    pub lane: NodeId,
    pub outcome: PackedOutcome,
}

#[derive(Clone)]
pub struct ExecutedBlock {
    pub header: BlockHeader,
    /// One per request, in the order of `Block::requests`.
    pub outcomes: Vec<RequestOutcome>,
    /// The reservations that have expired in this block, which no outcome reports as new.
    pub expired_count: u64,
    /// The payer and the payee of each reservation that this block has opened.
    pub reservations: Vec<(BankId, BankId)>,
    /// For each reservation that its payee has ended, the index of that request. They are in ascending order.
    pub resolving_indexes: Vec<u32>,
    tree: MerkleTree,
}

impl ExecutedBlock {
    /// `block` has reached ledger time `time` and `state_hash`, with `outcomes` and `events`.
    pub(crate) fn new(
        block: &Block,
        time: Timestamp,
        state_hash: Digest,
        outcomes: Vec<PackedOutcome>,
        events: &[(u32, LedgerEvent)],
    ) -> Self {
        let mut expired_count = 0;
        let mut resolving_indexes = Vec::new();
        for (request_index, event) in events {
            match event {
                LedgerEvent::ReservationEnd {
                    status: TransferStatus::Rejected(RejectReason::Expired),
                    ..
                } => expired_count += 1,
                LedgerEvent::ReservationEnd { .. } => resolving_indexes.push(*request_index),
                _ => {}
            }
        }
        let reservations = list_reservations(block, &outcomes);
        let mut results = Vec::with_capacity(outcomes.len());
        let mut outcomes = outcomes.into_iter();
        for batch in &block.batches {
            for (request, outcome) in batch.requests().iter().zip(&mut outcomes) {
                prefetch_later_elements(request);
                prefetch_spare_capacity(&results);
                results.push(RequestOutcome {
                    request_digest: request.digest(),
                    submitter: request.submitter(),
                    lane: batch.lane(),
                    outcome,
                });
            }
        }
        let contents = (results.iter()).map(|it| (&it.request_digest, it.lane, &it.outcome));
        let tree = MerkleTree::build_with(hash_outcomes(contents, hash_many), hash_many);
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
            expired_count,
            reservations,
            resolving_indexes,
            tree,
        }
    }

    /// Returns the proof for `outcomes[index]`.
    pub fn build_proof(&self, index: usize) -> Option<OutcomeProof> {
        self.build_proof_after(index, None)
    }

    /// Like [`Self::build_proof`], with the path of [`MerkleTree::get_path_after`].
    pub fn build_proof_after(
        &self,
        index: usize,
        previous_index: Option<usize>,
    ) -> Option<OutcomeProof> {
        let RequestOutcome {
            request_digest,
            lane,
            outcome,
            ..
        } = self.outcomes.get(index)?.clone();
        Some(OutcomeProof {
            request_digest,
            lane,
            outcome: outcome.into_outcome(),
            path: self.tree.get_path_after(index, previous_index)?,
        })
    }
}

fn list_reservations(block: &Block, outcomes: &[PackedOutcome]) -> Vec<(BankId, BankId)> {
    let is_new = |it: &TransferResult| it.status == TransferStatus::Pending && !it.is_duplicate;
    let mut reservations = Vec::new();
    for (request, outcome) in block.requests().zip(outcomes) {
        if let Some(results) = outcome.get_results()
            && results.iter().any(is_new)
            && let Some(payer) = request.submitter().as_bank()
        {
            let payees = request.banks().skip(1);
            let reserved = payees.zip(results).filter(|(_, result)| is_new(result));
            reservations.extend(reserved.map(|(payee, _)| (payer, payee)));
        }
    }
    reservations
}

/// With AVX-512, it hashes 16 consecutive inputs of one length at once.
pub fn hash_many(inputs: &[&[u8]]) -> Vec<Digest> {
    let digests = Sha256::hash_many(inputs, &Sequential);
    digests.into_iter().map(|digest| Digest(digest.0)).collect()
}

#[cfg(test)]
mod tests {
    use dimora_types::{Outcome, hash_outcome, hash_value};

    use super::*;

    #[test]
    fn the_tree_is_the_one_that_a_bank_computes_hash_by_hash() {
        let settled = TransferResult::new(TransferStatus::Settled, 7);
        for count in [0, 1, 2, 7, 16, 17, 129, 700] {
            // Runs of outcomes of one length, of which some fill the SIMD lanes and some do not.
            let build_outcome = |index: usize| Outcome::Transfers(vec![settled; index.isqrt()]);
            let outcomes =
                (0..count).map(|index| (hash_value("test", &index), build_outcome(index)));
            let outcomes: Vec<_> = outcomes.collect();
            let contents = (outcomes.iter()).map(|(digest, outcome)| (digest, NodeId(3), outcome));
            let expected: Vec<_> = (contents.clone())
                .map(|(digest, lane, outcome)| hash_outcome(digest, lane, outcome))
                .collect();
            let leaves = hash_outcomes(contents, hash_many);
            assert_eq!(leaves, expected);
            let root = MerkleTree::build_with(leaves, hash_many).root();
            assert_eq!(root, MerkleTree::build(expected).root(), "{count} leaves");
        }
    }
}
