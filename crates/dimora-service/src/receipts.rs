//! Builds the messages that carry receipts.

use std::sync::Arc;

use dimora_storage::ExecutedBlock;
use dimora_types::{
    BlockCertificate, MAX_CLIENT_MESSAGE_BYTES, MAX_PROOF_COUNT, NodeMessage, OutcomeProof,
    measure_encoded_len,
};

/// Leaves room for the certificate in a [`NodeMessage::Receipts`].
const MAX_PROOF_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES - (8 << 10);

/// A client with an earlier wire version needs every path in full.
pub const SHORT_PATH_VERSION: u16 = 3;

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
    /// `wire_version` is that of the connection.
    pub fn build_messages(&self, wire_version: u16) -> impl Iterator<Item = NodeMessage> {
        let build_proof = move |index, previous_index: Option<usize>| {
            let previous_index = previous_index.filter(|_| wire_version >= SHORT_PATH_VERSION);
            (self.block.executed.build_proof_after(index, previous_index))
                .expect("the indexes are those of the block's outcomes")
        };
        let mut indexes = &self.outcome_indexes[..];
        std::iter::from_fn(move || {
            (!indexes.is_empty()).then(|| NodeMessage::Receipts {
                certificate: self.block.certificate.clone(),
                proofs: take_proofs(&mut indexes, build_proof),
            })
        })
    }
}

/// Removes as many of `indexes` as fit one message, and returns their proofs. `build_proof` gets an
/// index and the previous one of that message.
fn take_proofs(
    indexes: &mut &[usize],
    build_proof: impl Fn(usize, Option<usize>) -> OutcomeProof,
) -> Vec<OutcomeProof> {
    let mut proofs = Vec::with_capacity(indexes.len().min(MAX_PROOF_COUNT));
    let mut byte_count = 0;
    let mut previous_index = None;
    for &index in indexes.iter().take(MAX_PROOF_COUNT) {
        let proof = build_proof(index, previous_index.replace(index));
        byte_count += measure_encoded_len(&proof);
        if byte_count > MAX_PROOF_BYTES && !proofs.is_empty() {
            break;
        }
        proofs.push(proof);
    }
    *indexes = &indexes[proofs.len()..];
    proofs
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
        let all_indexes = Vec::from_iter(0..proof_count);
        let mut indexes = &all_indexes[..];
        let mut groups = Vec::new();
        while let Some(&first_index) = indexes.first() {
            groups.push(take_proofs(&mut indexes, |index, previous_index| {
                assert_eq!(previous_index, (index > first_index).then(|| index - 1));
                proof.clone()
            }));
        }
        groups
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
