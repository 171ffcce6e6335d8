//! Where a repair gets its blocks and pages. The source is not trusted, so a block is admitted like a peer's message.

use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, ChainError, Committee, Digest, Height, PageList, PageRange,
    SignedBatch, SignedProposal, admit_block, admit_certificate,
};

use crate::error::StorageError;

/// One peer's blocks. A method returns `None` if the peer does not answer in time.
pub trait RepairSource {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)>;

    /// Returns a batch of the block whose proposal was fetched last.
    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>>;
}

/// The peers' pages of the id log and of the permanent log.
pub trait PageSource {
    /// Returns each page of `range` that some peer has supplied in time.
    fn fetch_pages(&mut self, range: PageRange) -> PageList;
}

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the peer did not supply block {0}")]
    Unavailable(Height),
    #[error("block {height} from the peer is invalid: {cause}")]
    Chain { height: Height, cause: ChainError },
    /// [`crate::Maintenance::repair_blocks`] handles it by a shorter repair.
    #[error("the blocks up to {0} exceed the size of a segment")]
    Oversized(Height),
}

pub(super) fn fetch_block(
    height: Height,
    parent: Option<&SignedProposal>,
    committee: &Committee,
    source: &mut dyn RepairSource,
) -> Result<(Block, Option<Arc<BlockCertificate>>), RepairError> {
    let (proposal, certificate) = source
        .fetch_proposal(height)
        .ok_or(RepairError::Unavailable(height))?;
    let block = admit_block(committee, parent, proposal, |digest| {
        source.fetch_batch(digest)
    });
    let block = block.map_err(|cause| RepairError::Chain { height, cause })?;
    let certificate = certificate.and_then(|it| admit_certificate(committee, &block.proposal, it));
    Ok((block, certificate))
}
