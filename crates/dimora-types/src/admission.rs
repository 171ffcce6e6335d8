//! Admits blocks and batches from any source: a peer, a repair, an archive, a backup or a snapshot.
//!
//! A digest covers the content of a batch or a proposal, but neither its signer nor the certificate
//! that travels with it. These functions check or normalise those fields, so that one source cannot
//! plant a value for which a correct node is blamed later. The caller must still tie the last
//! proposal's digest to a certificate or to a trusted child.

use std::sync::Arc;

use crate::batch::{MAX_BATCH_BYTES, SignedBatch};
use crate::block::{Block, BlockCertificate};
use crate::committee::Committee;
use crate::hash::{Digest, Tip};
use crate::ids::NodeId;
use crate::proposal::SignedProposal;
use crate::signed::Signed;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("its parent is not the previous block")]
    WrongParent,
    #[error("its rule version is lower than that of the previous block")]
    LowerRuleVersion,
    #[error("its proposal is not signed by the master's primary")]
    ForgedProposal,
    #[error("it lacks a batch of lane {0} that its cut covers")]
    MissingBatch(NodeId),
    #[error("lane {0} holds a batch of another lane")]
    ForeignBatch(NodeId),
    #[error("it holds a batch of lane {0}, which the cluster does not have")]
    UnknownLane(NodeId),
    #[error("a batch of lane {0} is over the limit of {MAX_BATCH_BYTES} bytes")]
    OversizedBatch(NodeId),
    #[error("its batches are not those of its cut in execution order")]
    WrongBatches,
}

/// Returns `batch` with its lane's owner as the signer. The signature is not checked.
pub fn admit_batch(
    committee: &Committee,
    batch: Arc<SignedBatch>,
) -> Result<Arc<SignedBatch>, ChainError> {
    let lane = batch.lane();
    if lane.index() >= committee.node_count() {
        return Err(ChainError::UnknownLane(lane));
    }
    if batch.payload_bytes() > MAX_BATCH_BYTES {
        return Err(ChainError::OversizedBatch(lane));
    }
    if batch.signer() == lane {
        return Ok(batch);
    }
    let (content, signature) = (batch.content().clone(), *batch.signature());
    Ok(Arc::new(Signed::from_parts(lane, content, signature)))
}

/// Checks that `proposal` is the master's and carries its primary's signature, and that no era has rolled it
/// back. A revoked key passes, so this never shows that the proposal was committed.
pub fn admit_proposal(committee: &Committee, proposal: &SignedProposal) -> Result<(), ChainError> {
    let signers = committee.at_height(proposal.height());
    let era_index = signers.eras().len() - 1;
    let rollback = committee.find_rollback(era_index, proposal.height(), &proposal.digest());
    if proposal.instance.is_master()
        && rollback.is_none()
        && proposal.is_authentic(&signers.with_all_keys())
    {
        Ok(())
    } else {
        Err(ChainError::ForgedProposal)
    }
}

/// Returns `certificate` if it is for `proposal` and verifies without any revoked key.
pub fn admit_certificate(
    committee: &Committee,
    proposal: &SignedProposal,
    certificate: Arc<BlockCertificate>,
) -> Option<Arc<BlockCertificate>> {
    let header = &certificate.header;
    let is_valid = (header.height, header.chain_hash) == (proposal.height(), proposal.digest())
        && (certificate.verify(&committee.without_revoked_keys())).is_ok();
    is_valid.then_some(certificate)
}

/// Builds the block of `proposal` by following each lane's hash chain down to the cut of `parent`.
pub fn admit_block(
    committee: &Committee,
    parent: Option<&SignedProposal>,
    proposal: Arc<SignedProposal>,
    mut find_batch: impl FnMut(&Digest) -> Option<Arc<SignedBatch>>,
) -> Result<Block, ChainError> {
    if proposal.parent != parent.map_or(Tip::GENESIS, |parent| parent.tip()) {
        return Err(ChainError::WrongParent);
    }
    if parent.is_some_and(|parent| parent.rule_version > proposal.rule_version) {
        return Err(ChainError::LowerRuleVersion);
    }
    admit_proposal(committee, &proposal)?;
    let mut lanes = Vec::new();
    for (lane, mut tip) in committee.nodes().zip(proposal.cut.0.iter().copied()) {
        let parent_tip = parent.and_then(|parent| parent.cut.0.get(lane.index()).copied());
        let mut batches = Vec::new();
        while Some(tip) != parent_tip && !tip.is_epoch_origin() {
            let batch = find_batch(&tip.digest).filter(|batch| batch.tip() == tip);
            let batch = admit_batch(committee, batch.ok_or(ChainError::MissingBatch(lane))?)?;
            if batch.lane() != lane {
                return Err(ChainError::ForeignBatch(lane));
            }
            tip = batch.parent();
            batches.push(batch);
        }
        batches.reverse();
        lanes.push(batches);
    }
    Ok(Block::assemble(proposal, lanes))
}
