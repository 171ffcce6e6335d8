//! Takes an unchecked segment of the archive into the log, by a repair with that file as its source.

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{Block, BlockCertificate, Digest, Height, SignedBatch, SignedProposal};

use super::{Maintenance, RepairError, RepairSource};
use crate::error::Result;
use crate::log::LogReader;

struct ArchiveSource {
    archive: LogReader,
    first_height: Height,
    block: Option<Block>,
}

impl RepairSource for ArchiveSource {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        if height < self.first_height {
            return Some((
                self.archive.read_segment_start(self.first_height).ok()??,
                None,
            ));
        }
        let block = self.block.insert(self.archive.read_block(height).ok()?);
        Some((
            block.proposal.clone(),
            self.archive.read_certificate(height).ok()?,
        ))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let mut batches = self.block.as_ref()?.batches.iter();
        batches.find(|batch| batch.digest() == *digest).cloned()
    }
}

impl Maintenance {
    /// Returns the size of the new segment, or `None` if the blocks must come from a peer.
    pub(super) fn adopt_segment(&mut self, heights: Range<Height>) -> Result<Option<u64>> {
        let (log, settings) = (self.reader.log.clone(), self.reader.settings.clone());
        let (Some(directory), first_height) = (&log.archive, heights.start) else {
            return Ok(None);
        };
        let mut source = ArchiveSource {
            archive: LogReader::open(directory.clone(), None)?,
            first_height,
            block: None,
        };
        if self.rejected_heights.contains(&first_height)
            || source.archive.find_block(heights.end - 1).is_err()
        {
            return Ok(None);
        }
        match self.write_segment(
            directory,
            heights,
            settings.cluster.committee(),
            &mut source,
        ) {
            Ok(()) => Ok(Some(log.open_segment_file(first_height)?.1.get_size()?)),
            Err(RepairError::Storage(error)) if !error.is_damage() => Err(error),
            Err(error) => {
                tracing::warn!(first_height, %error, "an archived segment does not fit the log");
                self.rejected_heights.insert(first_height);
                Ok(None)
            }
        }
    }
}
