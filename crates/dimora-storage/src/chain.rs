//! Checks that a block is the one that its proposal and its parent determine.

use std::sync::Arc;

use dimora_types::{Block, Committee, Digest, NodeId, SignedBatch, SignedProposal, Tip};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("its parent is not the previous block")]
    WrongParent,
    #[error("its proposal is not signed by the master's primary")]
    ForgedProposal,
    #[error("it lacks a batch of lane {0} that its cut covers")]
    MissingBatch(NodeId),
    #[error("lane {0} holds a batch of another lane")]
    ForeignBatch(NodeId),
    #[error("its batches are not those of its cut in execution order")]
    WrongBatches,
}

/// Builds the block of `proposal` by following each lane's hash chain down to the cut of `parent`.
pub(crate) fn assemble_block(
    committee: &Committee,
    parent: Option<&SignedProposal>,
    proposal: Arc<SignedProposal>,
    mut find_batch: impl FnMut(&Digest) -> Option<Arc<SignedBatch>>,
) -> Result<Block, ChainError> {
    let committee = &*committee.with_all_keys();
    if proposal.parent != parent.map_or(Tip::GENESIS, |parent| parent.tip()) {
        return Err(ChainError::WrongParent);
    }
    if !proposal.instance.is_master() || !proposal.is_authentic(committee) {
        return Err(ChainError::ForgedProposal);
    }
    let mut lanes = Vec::new();
    for (lane, mut tip) in committee.nodes().zip(proposal.cut.0.iter().copied()) {
        let parent_tip = parent.and_then(|parent| parent.cut.0.get(lane.index()).copied());
        let mut batches = Vec::new();
        while Some(tip) != parent_tip && !tip.is_epoch_origin() {
            let batch = find_batch(&tip.digest).filter(|batch| batch.tip() == tip);
            let batch = batch.ok_or(ChainError::MissingBatch(lane))?;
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

pub(crate) fn check_block(
    committee: &Committee,
    parent: Option<&SignedProposal>,
    block: &Block,
) -> Result<(), ChainError> {
    let find_batch = |digest: &Digest| {
        block
            .batches
            .iter()
            .find(|b| b.digest() == *digest)
            .cloned()
    };
    let expected = assemble_block(committee, parent, block.proposal.clone(), find_batch)?;
    if expected.batches == block.batches {
        Ok(())
    } else {
        Err(ChainError::WrongBatches)
    }
}
