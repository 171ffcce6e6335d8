//! Chooses the archived segments that fill a gap in the log, among those that `archive-list` lacks.
//!
//! They come from a moved archive, from another owner, or from before a restore. So they overlap each
//! other and the node's own segments, and one counts only if it holds the gap's last block. The
//! scrub and the offline tools both fill a gap from its end by this rule.

use std::collections::BTreeMap;

use dimora_types::{Height, SignedProposal};

use super::LogReader;
use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::layout::SEGMENT_NAMES;

pub(crate) struct UncheckedSegments {
    archive: DataDirectory,
    /// By first height, for the segments that have been read. 0 if one is of no use.
    last_heights: BTreeMap<Height, Height>,
}

impl UncheckedSegments {
    pub fn new(archive: DataDirectory) -> Self {
        Self {
            archive,
            last_heights: BTreeMap::new(),
        }
    }

    /// Returns a log of only the segments at `first_heights`.
    pub fn open_log(&self, first_heights: impl IntoIterator<Item = Height>) -> LogReader {
        LogReader::with_segments(self.archive.clone(), None, first_heights)
    }

    /// Returns the first height of the last of the `candidates` that holds the block of `proposal`.
    pub fn find_covering_segment(
        &mut self,
        candidates: &[Height],
        proposal: &SignedProposal,
    ) -> Result<Option<Height>> {
        for &first_height in candidates.iter().rev() {
            if self.read_last_height(first_height)? < proposal.height() {
                continue;
            }
            let log = self.open_log([first_height]);
            let block = tolerate_damage(log.find_block(proposal.height()))?;
            if block.is_some_and(|block| block.record.proposal.digest() == proposal.digest()) {
                return Ok(Some(first_height));
            }
        }
        Ok(None)
    }

    /// Has the next search read the segments again that were of no use.
    pub fn forget_rejections(&mut self) {
        self.last_heights.retain(|_, last_height| *last_height > 0);
    }

    /// No search returns this segment until [`Self::forget_rejections`].
    pub fn reject_segment(&mut self, first_height: Height) {
        self.last_heights.insert(first_height, 0);
    }

    pub fn read_last_height(&mut self, first_height: Height) -> Result<Height> {
        if let Some(last_height) = self.last_heights.get(&first_height) {
            return Ok(*last_height);
        }
        let log = self.open_log([first_height]);
        let segment = tolerate_damage(log.get_sealed_segment(first_height))?;
        let last_height = segment.and_then(|it| it.table.blocks.keys().next_back().copied());
        Ok(*(self.last_heights.entry(first_height)).or_insert(last_height.unwrap_or(0)))
    }
}

impl LogReader {
    /// For a tool: keeps only the segments that the node has checked, and those that it would adopt.
    pub fn select_archived_segments(&self) -> Result<()> {
        let Some(archive) = &self.archive else {
            return self.exclude_segments_before_archived().map(drop);
        };
        let mut unchecked_heights =
            super::ArchiveList::read(&self.directory, archive)?.unchecked_heights;
        for height in self.directory.list_numbers(SEGMENT_NAMES)? {
            unchecked_heights.remove(&height);
        }
        let mut own_heights = self.list_segments();
        let last_height = own_heights.last().copied();
        own_heights.retain(|it| !unchecked_heights.contains(it) || Some(*it) == last_height);
        for height in (unchecked_heights.iter()).filter(|it| Some(**it) != last_height) {
            self.forget_segment(*height);
        }
        let (mut segments, mut previous_height) = (UncheckedSegments::new(archive.clone()), 0);
        for next_height in own_heights {
            let candidates = unchecked_heights.range(previous_height + 1..next_height);
            let candidates: Vec<_> = candidates.copied().collect();
            self.fill_gap(&mut segments, &candidates, next_height)?;
            previous_height = next_height;
        }
        Ok(())
    }

    /// Adds those of the `candidates` that hold the blocks which the log lacks before `end_height`.
    fn fill_gap(
        &self,
        segments: &mut UncheckedSegments,
        mut candidates: &[Height],
        mut end_height: Height,
    ) -> Result<()> {
        while let Some(&last_candidate) = candidates.last()
            && self.find_block(end_height - 1).is_err()
        {
            let found = match tolerate_damage(self.read_segment_start(end_height))?.flatten() {
                Some(proposal) => segments.find_covering_segment(candidates, &proposal)?,
                None => None,
            };
            let Some(first_height) = found else {
                // Without it, a gap or damage in the archive would pass for the start of the log.
                if end_height == self.get_first_height() {
                    self.add_segment(last_candidate);
                }
                break;
            };
            self.add_segment(first_height);
            end_height = first_height;
            candidates = &candidates[..candidates.partition_point(|it| *it < end_height)];
        }
        Ok(())
    }
}
