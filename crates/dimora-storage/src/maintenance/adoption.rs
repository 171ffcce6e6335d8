//! Takes an unchecked segment of the archive into the log, by a repair with that file as its source.

use std::collections::btree_map::Entry;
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
    /// Returns the first height of the last unchecked segment in `gap` that reaches its end. A segment
    /// from before a restore can start after that one and end earlier.
    fn find_covering_segment(
        &mut self,
        archive: &LogReader,
        gap: &Range<Height>,
    ) -> Option<Height> {
        let mut search_end = gap.end;
        while let Some(height) = self
            .reader
            .log
            .find_unchecked_segment(gap.start..search_end)
        {
            let last_height = match self.unchecked_last_heights.entry(height) {
                Entry::Occupied(entry) => Some(*entry.get()),
                Entry::Vacant(entry) => (archive.get_sealed_segment(height).ok())
                    .and_then(|segment| segment.table.blocks.keys().next_back().copied())
                    .map(|last_height| *entry.insert(last_height)),
            };
            if last_height >= Some(gap.end - 1) && !self.rejected_heights.contains(&height) {
                return Some(height);
            }
            search_end = height;
        }
        None
    }

    /// Fills the end of `gap`. Returns the size of the new segment, or `None` if the blocks must come
    /// from a peer.
    pub(super) fn adopt_segment(&mut self, gap: Range<Height>) -> Result<Option<u64>> {
        let (log, settings) = (self.reader.log.clone(), self.reader.settings.clone());
        let (Some(directory), Some(_)) = (&log.archive, log.find_unchecked_segment(gap.clone()))
        else {
            return Ok(None);
        };
        let archive = LogReader::open(directory.clone(), None)?;
        let Some(first_height) = self.find_covering_segment(&archive, &gap) else {
            return Ok(None);
        };
        let heights = first_height..gap.end;
        for height in archive.list_segments() {
            if first_height < height && height < gap.end {
                archive.forget_segment(height);
            }
        }
        let mut source = ArchiveSource {
            archive,
            first_height,
            block: None,
        };
        match self.write_segment(
            directory,
            heights,
            settings.cluster.committee(),
            &mut source,
        ) {
            Ok(()) => Ok(Some(log.open_segment_file(first_height)?.1.get_size()?)),
            Err(RepairError::Storage(error)) if !error.is_damage() => Err(error),
            Err(error) => {
                tracing::warn!(%first_height, %error, "an archived segment does not fit the log");
                self.rejected_heights.insert(first_height);
                Ok(None)
            }
        }
    }
}
