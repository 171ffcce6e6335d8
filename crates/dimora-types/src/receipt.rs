//! Receipts: the proof that the ledger executed a request with a given outcome.
//!
//! A receipt is f+1 signed replies for one block and the Merkle path from the request's leaf to the
//! block's outcome root. It verifies offline against the cluster file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{BlockCertificate, BlockCertificateError, BlockHeader};
use crate::committee::Committee;
use crate::encoding::encode;
use crate::hash::{Digest, HashMany, Hasher, hash_short_input, hash_values};
use crate::ids::{Height, NodeId, Timestamp};
use crate::merkle::{MerklePath, find_invalid_path};
use crate::outcome::Outcome;

const OUTCOME_DOMAIN: &str = "dimora/outcome/1";

/// Returns the Merkle leaf of one request. `lane` carried the request into the block, which tells
/// the bank whether its entry node passed the request on.
pub fn hash_outcome(request_digest: &Digest, lane: NodeId, outcome: &Outcome) -> Digest {
    // SHA-256 is much faster on one long input than on each field.
    let content = (request_digest, lane, outcome);
    let mut buffer = [0; 128];
    let mut unused = &mut buffer[..];
    if content.serialize(&mut unused).is_err() {
        return Hasher::new(OUTCOME_DOMAIN)
            .add_bytes(&encode(&content))
            .finish();
    }
    let unused_length = unused.len();
    hash_short_input(OUTCOME_DOMAIN, &[&buffer[..buffer.len() - unused_length]])
}

/// Returns [`hash_outcome`] of each request digest, lane and outcome. `O` has the encoding of an [`Outcome`].
pub fn hash_outcomes<'a, O: BorshSerialize + 'a>(
    outcomes: impl Iterator<Item = (&'a Digest, NodeId, &'a O)>,
    hash_many: HashMany,
) -> Vec<Digest> {
    hash_values(OUTCOME_DOMAIN, outcomes, hash_many)
}

/// One leaf of a block's outcome tree, and its path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeProof {
    pub request_digest: Digest,
    pub lane: NodeId,
    pub outcome: Outcome,
    pub path: MerklePath,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub certificate: Arc<BlockCertificate>,
    pub proof: OutcomeProof,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error(transparent)]
    Certificate(#[from] BlockCertificateError),
    #[error("the outcome of request {request_digest} is not in block {height}")]
    NotInBlock {
        request_digest: Digest,
        height: Height,
    },
}

impl OutcomeProof {
    /// Checks the path against `header`, which the caller must have verified.
    pub fn verify(&self, header: &BlockHeader) -> Result<(), ReceiptError> {
        Self::verify_all(std::slice::from_ref(self), header)
    }

    /// Restores the shortened paths of one [`NodeMessage::Receipts`](crate::NodeMessage::Receipts).
    pub fn complete_paths(proofs: &mut [Self]) {
        for index in 1..proofs.len() {
            let (earlier, later) = proofs.split_at_mut(index);
            later[0].path.complete_from(&earlier[index - 1].path);
        }
    }

    /// Like [`Self::verify`] on each of `proofs`. Those with close indexes share most of their hashes.
    pub fn verify_all(proofs: &[Self], header: &BlockHeader) -> Result<(), ReceiptError> {
        let leaves = proofs.iter().map(|proof| {
            let leaf = hash_outcome(&proof.request_digest, proof.lane, &proof.outcome);
            (leaf, &proof.path)
        });
        match find_invalid_path(&header.outcome_root, leaves) {
            None => Ok(()),
            Some(index) => Err(ReceiptError::NotInBlock {
                request_digest: proofs[index].request_digest,
                height: header.height,
            }),
        }
    }
}

impl Receipt {
    /// Checks the replies and the path. The caller compares [`Self::request_digest`] with the
    /// digest of the request that it asks about.
    pub fn verify(&self, committee: &Committee) -> Result<(), ReceiptError> {
        self.certificate.verify(committee)?;
        self.proof.verify(&self.certificate.header)
    }

    pub fn request_digest(&self) -> Digest {
        self.proof.request_digest
    }

    pub fn outcome(&self) -> &Outcome {
        &self.proof.outcome
    }

    pub fn lane(&self) -> NodeId {
        self.proof.lane
    }

    pub fn height(&self) -> Height {
        self.certificate.header.height
    }

    /// The request's index in its block. With [`Self::height`] it is the ledger position.
    pub fn index(&self) -> u32 {
        self.proof.path.index
    }

    /// The block's ledger time.
    pub fn time(&self) -> Timestamp {
        self.certificate.header.time
    }
}
