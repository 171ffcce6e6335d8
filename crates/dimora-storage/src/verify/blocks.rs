//! Reads the blocks of an untrusted log in order, and finds the certificate that covers them.

use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, ChainError, ClusterFile, Committee, Digest, Height, SignedProposal,
    admit_block, admit_certificate, admit_proposal,
};
use rayon::prelude::*;

use super::VerifyError;
use crate::error::Result;
use crate::log::LogReader;

/// Signatures are checked on all cores, for about this many bytes of blocks at a time.
const GROUP_BYTES: usize = 8 << 20;
const MAX_GROUP_BLOCK_COUNT: usize = 256;

pub(crate) struct BlockGroups<'a> {
    log: &'a LogReader,
    cluster: &'a ClusterFile,
    parent: Option<Arc<SignedProposal>>,
    next_height: Height,
    last_height: Height,
    checks_requests: bool,
}

impl<'a> BlockGroups<'a> {
    /// Starts at the log's first block.
    pub fn new(
        log: &'a LogReader,
        cluster: &'a ClusterFile,
        last_height: Height,
        checks_requests: bool,
    ) -> Result<Self, VerifyError> {
        let next_height = log.get_first_height();
        let parent = log.read_segment_start(next_height)?;
        if let Some(parent) = &parent {
            let height = parent.height();
            admit_proposal(cluster.committee(), parent)
                .map_err(|cause| VerifyError::Chain { height, cause })?;
        }
        Ok(Self {
            log,
            cluster,
            parent,
            next_height,
            last_height,
            checks_requests,
        })
    }

    /// Continues at block `height`, if that is ahead.
    pub fn skip_to(&mut self, height: Height) -> Result<()> {
        if height > self.next_height {
            self.parent = Some(self.log.find_block(height - 1)?.record.proposal);
            self.next_height = height;
        }
        Ok(())
    }

    /// The proposal before the next group.
    pub fn parent(&self) -> Option<&Arc<SignedProposal>> {
        self.parent.as_ref()
    }

    /// Returns the next blocks, each of which is the one that its proposal and its parent determine.
    pub fn read_group(&mut self) -> Result<Option<Vec<Block>>, VerifyError> {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for height in (self.next_height..=self.last_height).take(MAX_GROUP_BLOCK_COUNT) {
            let block = self.log.read_block(height)?;
            let batches = block.batches.iter();
            bytes += batches.map(|batch| batch.payload_bytes()).sum::<usize>();
            blocks.push(block);
            if bytes >= GROUP_BYTES {
                break;
            }
        }
        let check = |(index, block): (usize, &Block)| {
            let previous = index.checked_sub(1).map(|index| &blocks[index].proposal);
            let parent = previous.or(self.parent.as_ref());
            self.check_block(parent.map(Arc::as_ref), block).err()
        };
        if let Some(error) = blocks.par_iter().enumerate().find_map_first(check) {
            return Err(error);
        }
        let Some(last) = blocks.last() else {
            return Ok(None);
        };
        self.parent = Some(last.proposal.clone());
        self.next_height += blocks.len() as u64;
        Ok(Some(blocks))
    }

    fn check_block(
        &self,
        parent: Option<&SignedProposal>,
        block: &Block,
    ) -> Result<(), VerifyError> {
        let (height, committee) = (block.height(), self.cluster.committee());
        let find_batch = |digest: &Digest| {
            let mut batches = block.batches.iter();
            batches.find(|batch| batch.digest() == *digest).cloned()
        };
        let admitted = admit_block(committee, parent, block.proposal.clone(), find_batch)
            .map_err(|cause| VerifyError::Chain { height, cause })?;
        let list_digests =
            |block: &Block| -> Vec<_> { block.batches.iter().map(|it| it.digest()).collect() };
        if list_digests(&admitted) != list_digests(block) {
            let cause = ChainError::WrongBatches;
            return Err(VerifyError::Chain { height, cause });
        }
        if !self.log.find_block(height)?.matches_request_index(block)? {
            return Err(VerifyError::WrongRequestIndex(height));
        }
        let batches = block.batches.par_iter();
        let era_id = &committee.get_era(height).id;
        if self.checks_requests && !batches.all(|it| it.verify_requests(era_id)) {
            return Err(VerifyError::ForgedRequest(height));
        }
        Ok(())
    }
}

/// Returns the last certificate that counts under unrevoked keys, and the last height that has any
/// certificate, or 0.
pub(crate) fn find_certificate(
    log: &LogReader,
    cluster: &ClusterFile,
) -> Result<(Option<Arc<BlockCertificate>>, Height)> {
    let mut claimed_height = 0;
    for height in (log.get_first_height()..=log.get_last_height()).rev() {
        let proposal = log.find_block(height)?.record.proposal;
        let Some(certificate) = log.read_certificate(height)? else {
            continue;
        };
        claimed_height = claimed_height.max(height);
        if let Some(admitted) = admit_certificate(cluster.committee(), &proposal, certificate) {
            return Ok((Some(admitted), claimed_height));
        }
    }
    Ok((None, claimed_height))
}

/// Counts the last blocks of `log` from the first that an earlier era has ordered and a later one has rolled back.
pub(super) fn count_rolled_back_blocks(log: &LogReader, committee: &Committee) -> Result<u64> {
    let mut block_count = 0;
    for height in (log.get_first_height()..=log.get_last_height()).rev() {
        let proposal = log.find_block(height)?.record.proposal;
        let is_rolled_back = |era_index| {
            committee
                .find_rollback(era_index, height, &proposal.digest())
                .is_some()
                && proposal.is_authentic(&committee.at_era(era_index).with_all_keys())
        };
        if !(0..committee.eras().len()).any(is_rolled_back) {
            break;
        }
        block_count += 1;
    }
    Ok(block_count)
}
