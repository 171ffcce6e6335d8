//! Deletes the oldest segments, as far as the ledger's retention rule allows.

use std::ops::Range;

use dimora_types::{Height, PruningPermission};

use super::retention::list_excess_segments;
use super::segment_files::remove_segment;
use crate::error::Result;
use crate::layout::{PRUNED_MARKER_NAME, SEGMENT_NAMES};
use crate::log::ArchiveList;
use crate::reader::Reader;

pub(super) struct Pruner {
    reader: Reader,
    local_segment_count: usize,
    permission: PruningPermission,
}

impl Pruner {
    pub fn new(reader: Reader, local_segment_count: usize) -> Result<Self> {
        if reader.get_first_height() > 1 {
            // A restored snapshot, or a directory of format 2, has no marker yet.
            set_pruned_marker(&reader, true)?;
            if reader.log.archive.is_none() {
                ArchiveList::remove_list(&reader.log.directory)?;
            }
        }
        Ok(Self {
            reader,
            local_segment_count,
            permission: PruningPermission::UNLIMITED,
        })
    }

    pub fn set_permission(&mut self, permission: PruningPermission) {
        self.permission = permission;
    }

    /// Returns true if it has deleted a segment.
    pub fn prune_next_segment(&self) -> Result<bool> {
        let ranges = list_excess_segments(&self.reader, self.local_segment_count)?;
        let Some(heights) = ranges.first().filter(|it| self.can_delete_segment(it)) else {
            return Ok(false);
        };
        if let Err(error) = set_pruned_marker(&self.reader, true) {
            tracing::warn!(%error, "the node prunes although it cannot record that yet");
        }
        let Reader {
            log,
            state,
            headers,
            ..
        } = &self.reader;
        log.forget_segment(heights.start);
        state.damage.clear_blocks(&(0..heights.end));
        state.retention.set_pruned_below(log.get_first_height());
        headers.prune_files(heights.end)?;
        remove_segment(&log.directory, heights.start)?;
        Ok(true)
    }

    fn can_delete_segment(&self, heights: &Range<Height>) -> bool {
        let log = &self.reader.log;
        let later_heights = (log.list_segments().into_iter()).filter(|it| *it >= heights.end);
        // A segment that cannot be measured counts as empty, which only keeps more of the log.
        let mut later_sizes = later_heights.map(|height| {
            let name = SEGMENT_NAMES.format_name(height);
            log.directory.measure_file(&name).unwrap_or(0)
        });
        let mut later_bytes = 0;
        while !self.permission.can_delete(heights.end, later_bytes) {
            let Some(size_bytes) = later_sizes.next() else {
                return false;
            };
            later_bytes += size_bytes;
        }
        true
    }
}

pub(super) fn set_pruned_marker(reader: &Reader, has_pruned: bool) -> Result<()> {
    if reader.state.retention.has_pruned() != has_pruned {
        let directory = &reader.log.directory;
        let is_history_unchecked = reader.state.history.lock_entries().is_unchecked();
        match has_pruned {
            // Without the file, the next start checks the history again.
            true if is_history_unchecked => {}
            true => directory.write_value(PRUNED_MARKER_NAME, &())?,
            false => directory.remove_file(PRUNED_MARKER_NAME)?,
        }
        reader.state.retention.set_pruned(has_pruned);
        directory.sync()?;
    }
    Ok(())
}
