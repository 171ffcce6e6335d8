//! The segments of the archive: which of them count, and which are open.

use std::ops::Range;

use dimora_types::Height;

use super::LogReader;
use crate::error::Result;
use crate::layout::{ARCHIVE_LIST_NAME, SEGMENT_NAMES, TABLE_NAMES};
use crate::log::archive_list::{ArchiveList, read_fingerprint};
use crate::log::segment::Segment;

impl LogReader {
    /// Leaves out the archived segments that this node has neither written nor checked.
    pub fn exclude_unchecked_segments(&mut self) -> Result<()> {
        let Some(archive) = &self.archive else {
            return Ok(());
        };
        let state = self.state.get_mut();
        state.archive_list = ArchiveList::open(&self.directory, archive)?;
        let unchecked_heights = &state.archive_list.unchecked_heights;
        (state.first_heights).retain(|height| !unchecked_heights.contains(height));
        let local_heights = self.directory.list_numbers(SEGMENT_NAMES)?;
        (state.first_heights).extend(local_heights.into_iter().filter(|height| *height > 0));
        Ok(())
    }

    /// Returns the first heights of the archive's unchecked segments in `heights`, in ascending order.
    pub fn list_unchecked_segments(&self, heights: Range<Height>) -> Vec<Height> {
        let state = self.state.lock();
        let found = state.archive_list.unchecked_heights.range(heights);
        found.copied().collect()
    }

    pub fn is_unchecked_segment(&self, first_height: Height) -> bool {
        (self.state.lock().archive_list.unchecked_heights).contains(&first_height)
    }

    /// Like [`Self::list_sealed_ranges`], without the segments that this node has archived.
    pub fn list_local_ranges(&self) -> Vec<Range<Height>> {
        let mut ranges = self.list_sealed_ranges();
        let archive_list = &self.state.lock().archive_list;
        ranges.retain(|heights| !archive_list.contains_segment(heights.start));
        ranges
    }

    /// Gives an unchecked segment of the archive the suffix `.damaged`.
    pub fn quarantine_unchecked_segment(&self, first_height: Height) -> Result<()> {
        if let Some(archive) = &self.archive
            && self.is_unchecked_segment(first_height)
        {
            archive.remove_file(&TABLE_NAMES.format_name(first_height))?;
            archive.quarantine_file(&SEGMENT_NAMES.format_name(first_height))?;
            (self.state.lock().archive_list.unchecked_heights).remove(&first_height);
        }
        Ok(())
    }

    /// Records that this node has written `segment` to the archive.
    pub fn add_archived_segment(&self, segment: &Segment) -> Result<()> {
        let fingerprint = read_fingerprint(&segment.file)?;
        let _write_guard = self.archive_list_lock.lock();
        let list = (self.state.lock().archive_list).add_segment(segment.first_height, fingerprint);
        self.directory
            .write_value_with_copy(ARCHIVE_LIST_NAME, &list)
    }

    /// Closes the archived segments that nothing has read since the last call.
    pub fn close_idle_archived_segments(&self) {
        let state = &mut *self.state.lock();
        state.open_segments.retain_mut(|open| {
            let is_used = std::mem::take(&mut open.is_used);
            is_used
                || !state
                    .archive_list
                    .contains_segment(open.segment.first_height)
        });
    }
}
