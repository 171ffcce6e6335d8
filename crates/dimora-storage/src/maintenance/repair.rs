//! Rewrites a sealed segment from its intact blocks and those that a peer supplies.
//!
//! The peer is not trusted. No batch is fetched or written until the hash chain of the proposals has
//! ended in the one with which the next segment starts (T4).

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, ChainError, Committee, Digest, Height, SignedBatch, SignedProposal,
    Tip, admit_block, admit_certificate, admit_proposal,
};

use super::{Maintenance, install_segment};
use crate::directory::DataDirectory;
use crate::error::StorageError;
use crate::log::LogAppender;

/// One peer's blocks. A method returns `None` if the peer does not answer in time.
pub trait RepairSource {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)>;

    /// Returns a batch of the block whose proposal was fetched last.
    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>>;
}

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the peer did not supply block {0}")]
    Unavailable(Height),
    #[error("block {height} from the peer is invalid: {cause}")]
    Chain { height: Height, cause: ChainError },
}

impl Maintenance {
    /// Repairs the `heights` that the scrub has reported. On failure nothing has changed, and the
    /// caller may try another source.
    pub fn repair_blocks(
        &mut self,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let log = self.reader.log.clone();
        let opened = log.open_segment_file(heights.start);
        let directory = opened.map_or(&log.directory, |(directory, _)| directory);
        self.write_segment(directory, heights, committee, source)
    }

    pub(super) fn write_segment(
        &mut self,
        directory: &DataDirectory,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let log = &self.reader.log.clone();
        let mut parent = self.find_parent(heights.start, committee, source)?;
        let digests = self.prove_chain(heights.clone(), parent.as_deref(), source)?;
        let mut appender = LogAppender::create(directory, parent.clone())?;
        // The certificates of the previous segment's last blocks are in this one.
        if let Ok(segment) = log.get_sealed_segment(heights.start) {
            for (height, _) in segment.table.certificates.range(..heights.start) {
                (log.read_certificate(*height)?).inspect(|it| appender.add_certificate(it));
            }
        }
        let mut unconfirmed: Option<Range<Height>> = None;
        for (height, digest) in Height::iter_range(heights.clone()).zip(digests) {
            let stored_block = self.reader.read_block(height)?;
            let (block, fetched) = match stored_block.filter(|it| it.proposal.digest() == digest) {
                Some(block) => (block, None),
                None => fetch_block(height, digest, parent.as_deref(), committee, source)?,
            };
            // The compact form stores no field of a batch that its digest does not cover.
            appender.add_compact_block(&block)?;
            let stored = log.read_certificate(height)?;
            let stored = stored.filter(|it| it.header.chain_hash == block.proposal.digest());
            if stored.is_none() && fetched.is_some() {
                unconfirmed.get_or_insert(height..height).end = height + 1;
            }
            stored
                .or(fetched)
                .inspect(|certificate| appender.add_certificate(certificate));
            parent = Some(block.proposal);
            appender.sync_large_commit()?;
        }
        if let Some(heights) = unconfirmed {
            self.mark_unconfirmed(heights)?;
        }
        install_segment(log, directory, appender)?;
        self.reader.clear_damaged_ranges(&heights);
        // The pass continues here, so it checks the new segment and returns to the rest of a gap.
        self.scrubbed_from = heights.end;
        Ok(())
    }

    /// Returns the digests of the proposals that lead from `parent` to the next segment.
    fn prove_chain(
        &self,
        heights: Range<Height>,
        parent: Option<&SignedProposal>,
        source: &mut dyn RepairSource,
    ) -> Result<Vec<Digest>, RepairError> {
        let log = &self.reader.log;
        let expected_last = log.read_segment_start(heights.end)?;
        let (mut tip, mut digests) = (parent.map_or(Tip::GENESIS, |it| it.tip()), Vec::new());
        for height in Height::iter_range(heights.clone()) {
            let stored = log.find_block(height).map(|block| block.record.proposal);
            let proposal = (stored
                .ok()
                .or_else(|| Some(source.fetch_proposal(height)?.0)))
            .ok_or(RepairError::Unavailable(height))?;
            if proposal.parent != tip {
                return Err(build_fork_error(height));
            }
            tip = proposal.tip();
            digests.push(tip.digest);
        }
        if Some(tip) != expected_last.map(|last| last.tip()) {
            return Err(build_fork_error(heights.end - 1));
        }
        Ok(digests)
    }

    fn find_parent(
        &self,
        first_height: Height,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<Option<Arc<SignedProposal>>, RepairError> {
        let (log, height) = (&self.reader.log, first_height.saturating_sub(1));
        if height == Height(0) {
            return Ok(None);
        }
        if let Ok(Some(proposal)) = log.read_segment_start(first_height) {
            return Ok(Some(proposal));
        }
        if let Ok(block) = log.find_block(height) {
            return Ok(Some(block.record.proposal));
        }
        let (proposal, _) =
            (source.fetch_proposal(height)).ok_or(RepairError::Unavailable(height))?;
        admit_proposal(committee, &proposal)
            .map_err(|cause| RepairError::Chain { height, cause })?;
        Ok(Some(proposal))
    }
}

fn build_fork_error(height: Height) -> RepairError {
    let cause = ChainError::WrongParent;
    RepairError::Chain { height, cause }
}

fn fetch_block(
    height: Height,
    digest: Digest,
    parent: Option<&SignedProposal>,
    committee: &Committee,
    source: &mut dyn RepairSource,
) -> Result<(Block, Option<Arc<BlockCertificate>>), RepairError> {
    let (proposal, certificate) = source
        .fetch_proposal(height)
        .ok_or(RepairError::Unavailable(height))?;
    if proposal.digest() != digest {
        return Err(build_fork_error(height));
    }
    let block = admit_block(committee, parent, proposal, |digest| {
        source.fetch_batch(digest)
    });
    let block = block.map_err(|cause| RepairError::Chain { height, cause })?;
    let certificate = certificate.and_then(|it| admit_certificate(committee, &block.proposal, it));
    Ok((block, certificate))
}
