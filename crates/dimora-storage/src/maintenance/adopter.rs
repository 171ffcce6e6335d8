//! Takes an unchecked segment of the archive into the log, by a repair with that file as its source.

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, Committee, Digest, Height, SignedBatch, SignedProposal,
};

use super::repair_source::{RepairError, RepairSource};
use super::repairer::Repairer;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::SEGMENT_NAMES;
use crate::log::{LogReader, UncheckedSegments};

struct ArchiveSource {
    archive: LogReader,
    first_height: Height,
    block: Option<Block>,
    /// Why the last proposal could not be supplied.
    error: Option<StorageError>,
}

type StoredProposal = (Arc<SignedProposal>, Option<Arc<BlockCertificate>>);

impl ArchiveSource {
    fn read_proposal(&mut self, height: Height) -> Result<Option<StoredProposal>> {
        if height < self.first_height {
            let proposal = self.archive.read_segment_start(self.first_height)?;
            return Ok(proposal.map(|proposal| (proposal, None)));
        }
        let block = self.block.insert(self.archive.read_block(height)?);
        let certificate = self.archive.read_certificate(height)?;
        Ok(Some((block.proposal.clone(), certificate)))
    }
}

impl RepairSource for ArchiveSource {
    fn fetch_proposal(&mut self, height: Height) -> Option<StoredProposal> {
        self.read_proposal(height).unwrap_or_else(|error| {
            self.error = Some(error);
            None
        })
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let mut batches = self.block.as_ref()?.batches.iter();
        batches.find(|batch| batch.digest() == *digest).cloned()
    }
}

pub(super) struct Adopter {
    log: Arc<LogReader>,
    repairer: Repairer,
    /// `None` without an archive.
    unchecked_segments: Option<UncheckedSegments>,
    /// The keys against which an unchecked segment is verified.
    committee: Committee,
}

impl Adopter {
    pub fn new(log: Arc<LogReader>, repairer: Repairer, committee: Committee) -> Self {
        Self {
            unchecked_segments: log.archive.clone().map(UncheckedSegments::new),
            log,
            repairer,
            committee,
        }
    }

    pub fn set_committee(&mut self, committee: Committee) {
        self.committee = committee;
    }

    /// Has the next search read the segments again that were of no use, since a read error may have passed.
    pub fn forget_rejections(&mut self) {
        (self.unchecked_segments.iter_mut()).for_each(UncheckedSegments::forget_rejections);
    }

    /// Returns the height after the last unchecked segment that ends before the block before `end_height`, or 0.
    pub fn find_archived_end(&mut self, end_height: Height) -> Result<Height> {
        let mut archived_end = 0;
        if let Some(segments) = &mut self.unchecked_segments {
            for first_height in self.log.list_unchecked_segments(0..end_height) {
                let segment_end = segments.read_last_height(first_height)? + 1;
                if segment_end < end_height {
                    archived_end = archived_end.max(segment_end);
                }
            }
        }
        Ok(archived_end)
    }

    /// Takes the last blocks of `heights` from a segment that holds them. `heights.start` is that of
    /// the log's own segment, or 0 before the first. Returns the size of the new segment, or `None`
    /// if the blocks must come from a peer.
    pub fn adopt_segment(&mut self, heights: Range<Height>) -> Result<Option<u64>> {
        let log = self.log.clone();
        let candidates = log.list_unchecked_segments(0..heights.end);
        let (Some(directory), false) = (&log.archive, candidates.is_empty()) else {
            return Ok(None);
        };
        let last_proposal = tolerate_damage(log.read_segment_start(heights.end))?.flatten();
        while let (Some(segments), Some(proposal)) = (&mut self.unchecked_segments, &last_proposal)
            && let Some(first_height) = segments.find_covering_segment(&candidates, proposal)?
        {
            // The next segment has the certificates of this one's last blocks.
            let next_height = segments.read_last_height(first_height)? + 1;
            let mut source = ArchiveSource {
                archive: segments.open_log([first_height, next_height]),
                first_height,
                block: None,
                error: None,
            };
            // A segment that starts no later than the log's own can only complete that one.
            let start = first_height.max(heights.start);
            let target = (start > heights.start).then_some(directory);
            let result = (self.repairer).repair_blocks(
                target,
                start..heights.end,
                &self.committee,
                &mut source,
            );
            match result.map_err(|error| source.error.map_or(error, RepairError::Storage)) {
                Ok(()) => return Ok(Some(log.open_segment_file(start)?.1.get_size()?)),
                Err(RepairError::Storage(error)) if !error.is_damage() => return Err(error),
                Err(error) => {
                    tracing::warn!(first_height, %error, "an archived segment does not fit the log");
                    (self.unchecked_segments.iter_mut())
                        .for_each(|segments| segments.reject_segment(first_height));
                }
            }
        }
        Ok(None)
    }

    /// Sets aside the unchecked segments whose blocks the archive also holds in checked ones. The
    /// scrub must have found the whole log intact.
    pub fn quarantine_superseded_segments(&mut self) -> Result<()> {
        let log = &self.log;
        let candidates = log.list_unchecked_segments(log.get_first_height()..Height::MAX);
        let (Some(segments), false) = (&mut self.unchecked_segments, candidates.is_empty()) else {
            return Ok(());
        };
        let local_heights = log.directory.list_numbers(SEGMENT_NAMES)?;
        let end_height = local_heights.first().copied().unwrap_or(0);
        for first_height in candidates.into_iter().take_while(|it| *it < end_height) {
            if segments.read_last_height(first_height)? < end_height {
                log.quarantine_unchecked_segment(first_height)?;
            }
        }
        Ok(())
    }
}
