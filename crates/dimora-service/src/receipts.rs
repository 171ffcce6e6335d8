//! Turns executed and certified blocks into receipts, and refuses the requests that will get none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::ExecutedBlock;
use dimora_types::{
    BlockCertificate, MAX_CLIENT_MESSAGE_BYTES, MAX_PROOF_COUNT, NodeMessage, OutcomeProof,
    Refusal, measure_encoded_len,
};

use crate::api::{ConnectionId, ServiceEffect};
use crate::service::BankService;

/// Leaves room for the certificate in a [`NodeMessage::Receipts`].
const MAX_PROOF_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES - (8 << 10);

impl BankService {
    /// Replies can be lost, so the banks of a block that expires without them are told to resend.
    pub(crate) fn record_execution(&mut self, block: ExecutedBlock, now: Duration) {
        while let Some(expired) = self.index.take_expired_block(now) {
            for outcome in expired
                .outcomes
                .result
                .outcomes
                .iter()
                .filter(|_| expired.certificate.is_none())
            {
                self.refuse_request(outcome.request_digest, &Refusal::NotReady, now);
            }
        }
        self.index.finish_block(block, now);
    }

    pub(crate) fn send_receipts(&mut self, certificate: Arc<BlockCertificate>, now: Duration) {
        let Some(block) = self.index.add_certificate(certificate.clone()) else {
            return;
        };
        let mut proofs_by_connection: BTreeMap<ConnectionId, Vec<OutcomeProof>> = BTreeMap::new();
        for (index, outcome) in block.result.outcomes.iter().enumerate() {
            let Some(pending) = self.remove_request(&outcome.request_digest) else {
                continue;
            };
            for waiter in pending.waiters {
                self.effects
                    .push_back(ServiceEffect::Answered(now - pending.received_at));
                proofs_by_connection
                    .entry(waiter)
                    .or_default()
                    .extend(block.result.build_proof(index));
            }
        }
        for (connection, proofs) in proofs_by_connection {
            for proofs in split_into_messages(proofs.into_iter()) {
                let certificate = certificate.clone();
                self.send_message(
                    connection,
                    NodeMessage::Receipts {
                        certificate,
                        proofs,
                    },
                );
            }
        }
        self.lookups.handle_receipts(&block.keys, &self.index);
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
    use dimora_types::{
        Digest, Height, MerklePath, NodeId, Outcome, TransferResult, TransferStatus,
    };

    use super::*;

    fn split_proofs(proof_count: usize, transfer_count: usize) -> Vec<Vec<OutcomeProof>> {
        let status = TransferStatus::Settled;
        let result = TransferResult {
            status,
            height: Height::MAX,
            is_duplicate: true,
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
