//! Builds the messages that carry receipts.

use std::sync::Arc;

use dimora_storage::ExecutedBlock;
use dimora_types::{
    BlockCertificate, MAX_CLIENT_MESSAGE_BYTES, MAX_PROOF_COUNT, NodeMessage, OutcomeProof,
    measure_encoded_len,
};

/// Leaves room for the certificate in a [`NodeMessage::Receipts`].
const MAX_PROOF_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES - (8 << 10);

/// An executed block with f+1 matching replies.
pub struct CertifiedBlock {
    pub(crate) executed: ExecutedBlock,
    pub(crate) certificate: Arc<BlockCertificate>,
}

/// The outcomes of one block that one connection waits for. It keeps the whole block in memory, so
/// the driver must not queue it for a client.
pub struct Receipts {
    pub(crate) block: Arc<CertifiedBlock>,
    pub(crate) outcome_indexes: Vec<usize>,
}

impl Receipts {
    /// Building the proofs costs more than routing them, and needs no access to the shard.
    pub fn build_messages(&self) -> impl Iterator<Item = NodeMessage> {
        let indexes = self.outcome_indexes.iter();
        let proofs = indexes.filter_map(|index| self.block.executed.build_proof(*index));
        let groups = split_into_messages(proofs).into_iter();
        groups.map(|proofs| NodeMessage::Receipts {
            certificate: self.block.certificate.clone(),
            proofs,
        })
    }
}

/// Groups `proofs` so that each group fits one message.
fn split_into_messages(proofs: impl Iterator<Item = OutcomeProof>) -> Vec<Vec<OutcomeProof>> {
    let mut groups: Vec<Vec<OutcomeProof>> = Vec::new();
    let mut group_bytes = 0;
    for proof in proofs {
        let proof_bytes = measure_encoded_len(&proof);
        group_bytes += proof_bytes;
        match groups.last_mut() {
            Some(group) if group.len() < MAX_PROOF_COUNT && group_bytes <= MAX_PROOF_BYTES => {
                group.push(proof);
            }
            _ => {
                groups.push(vec![proof]);
                group_bytes = proof_bytes;
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use dimora_types::{Digest, MerklePath, NodeId, Outcome, TransferResult, TransferStatus};

    use super::*;

    fn split_proofs(proof_count: usize, transfer_count: usize) -> Vec<Vec<OutcomeProof>> {
        let status = TransferStatus::Settled;
        let result = TransferResult {
            status,
            height: u64::MAX,
            is_duplicate: true,
            is_replay: false,
        };
        let proof = OutcomeProof {
            request_digest: Digest::default(),
            lane: NodeId(0),
            outcome: Outcome::Transfers(vec![result; transfer_count]),
            path: MerklePath {
                index: 0,
                siblings: vec![Digest::default(); 16],
            },
        };
        split_into_messages(std::iter::repeat_n(proof, proof_count))
    }

    #[test]
    fn messages_respect_the_limits_on_proofs_and_bytes() {
        let lengths: Vec<_> = split_proofs(2100, 1).iter().map(Vec::len).collect();
        assert_eq!(lengths, [1024, 1024, 52]);

        let groups = split_proofs(300, 8192);
        assert!(groups.len() > 1);
        assert_eq!(groups.iter().map(Vec::len).sum::<usize>(), 300);
        assert!(
            groups
                .iter()
                .all(|group| measure_encoded_len(group) <= MAX_PROOF_BYTES + 4)
        );
    }
}
