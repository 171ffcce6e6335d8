//! Deletes the oldest segments, as far as the ledger's retention rule allows, and notices if the log
//! starts later than that.

use std::ops::Range;

use dimora_types::{Height, PruningPermission};

use super::repairer::BACKFILL_RESERVE_BYTES;
use super::retention::list_excess_segments;
use super::segment_files::remove_segment;
use crate::disk::{DiskSpace, check_space};
use crate::error::Result;
use crate::layout::{PRUNED_MARKER_NAME, SEGMENT_NAMES};
use crate::log::ArchiveList;
use crate::reader::Reader;

/// The segments that are kept for a lagging peer are at most this multiple of the local log, and this many bytes.
const MAX_HELD_LOG_MULTIPLE: usize = 3;
const MAX_HELD_BYTES: u64 = 4 << 30;

pub(super) struct Pruner {
    reader: Reader,
    local_segment_count: usize,
    permission: PruningPermission,
    /// See [`super::Maintenance::set_replicated_height`].
    replicated_height: Height,
    /// See [`super::Maintenance::set_peer_next_height`].
    peer_next_height: Height,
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
            replicated_height: 0,
            peer_next_height: Height::MAX,
        })
    }

    pub fn set_permission(&mut self, permission: PruningPermission) {
        self.permission = permission;
        self.check_first_height();
    }

    pub fn set_replicated_height(&mut self, height: Height) {
        self.replicated_height = height;
    }

    pub fn set_peer_next_height(&mut self, height: Height) {
        self.peer_next_height = height;
    }

    /// Records whether blocks are missing that the rule has not released, as after a restore of a snapshot.
    pub fn check_first_height(&self) {
        let first_height = self.reader.get_first_height();
        // The compaction of the active segment shrinks the log, which must not undo a deletion.
        let slack_bytes = self.reader.settings.options.segment_bytes;
        let lacks_blocks =
            first_height > 1 && !self.is_released(self.permission, first_height, slack_bytes);
        let retention = &self.reader.state.retention;
        retention.set_pruning_forbidden(self.permission.is_empty());
        retention.set_lacks_unreleased_blocks(lacks_blocks);
        if lacks_blocks {
            // Merges would otherwise drop the entries of the blocks that return.
            retention.set_pruned_below(0);
        }
        let lacks_space =
            self.reader.needs_unreleased_blocks() && !has_space_for_backfill(&self.reader, false);
        if !retention.replace_lacks_backfill_space(lacks_space) && lacks_space {
            tracing::warn!(
                first_height,
                "the retention rule requires older blocks, but the data disk has too little space: add space, or let this node prune"
            );
        }
        let loss_height = retention.get_max_unavailable_height();
        let permission = self.permission.restrict_to_all_nodes();
        let is_released = self.is_released(permission, loss_height.saturating_add(1), 0);
        retention.set_released_loss_height(if is_released { loss_height } else { 0 });
    }

    /// Returns true if it has deleted a segment.
    pub fn prune_next_segment(&self) -> Result<bool> {
        let ranges = list_excess_segments(&self.reader, self.local_segment_count)?;
        let Some(heights) = ranges.first().filter(|it| self.can_delete(it, &ranges)) else {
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
        let removal = remove_segment(&log.directory, heights.start);
        // A file that stayed behind later deletions would make the next start see lost blocks.
        let name = SEGMENT_NAMES.format_name(heights.start);
        if removal.is_err() && log.directory.contains_file(&name).unwrap_or(true) {
            log.add_segment(heights.start);
            return removal.map(|()| false);
        }
        state.damage.clear_blocks(&(0..heights.end));
        state.retention.set_pruned_below(log.get_first_height());
        headers.prune_files(heights.end)?;
        self.reader.outcomes.prune_files(heights.end)?;
        removal.map(|()| true)
    }

    fn can_delete(&self, heights: &Range<Height>, excess_segments: &[Range<Height>]) -> bool {
        let reader = &self.reader;
        // The rebuild starts at block 1, which the peers may be deleting too.
        let awaits_rebuild = reader.can_replay_log() && reader.lacks_derived_history();
        // The rule counts on 2f+1 other nodes for the blocks that only a named node may delete. One of them may
        // still refill, as after a change of the names, and its log can start one block after its source's.
        let unreplicated_end = heights.end.min(self.replicated_height.saturating_sub(1));
        let awaits_peers = unreplicated_end > heights.start
            && !self.is_released(self.permission.restrict_to_all_nodes(), unreplicated_end, 0);
        let awaits_catch_up = heights.end > self.peer_next_height
            && !self.exceeds_held_limit(excess_segments)
            && self.has_space_for_rewrite();
        // Neither a false claim nor a slow rebuild may fill the disk.
        (!awaits_rebuild && !awaits_peers && !awaits_catch_up || self.is_disk_nearly_full())
            && self.is_released(self.permission, heights.end, 0)
    }

    /// Returns true if more of `excess_segments` are released than a peer may make this node keep.
    fn exceeds_held_limit(&self, excess_segments: &[Range<Height>]) -> bool {
        let max_count = (MAX_HELD_LOG_MULTIPLE * self.local_segment_count)
            .min((MAX_HELD_BYTES / self.reader.settings.options.segment_bytes) as usize);
        (excess_segments.get(max_count))
            .is_some_and(|it| self.is_released(self.permission, it.end, 0))
    }

    /// Returns true if all files would fit on the disk a second time. A checkpoint or a merge can fill a smaller
    /// reserve before the next segment is deleted.
    fn has_space_for_rewrite(&self) -> bool {
        let directory = &self.reader.log.directory;
        let Ok(Some(space)) = directory.disk.get_space() else {
            return false;
        };
        // The first test spares the listing.
        space.available_bytes >= space.total_bytes / 2
            || (directory.measure_files(|_| true)).is_ok_and(|bytes| bytes <= space.available_bytes)
    }

    fn is_disk_nearly_full(&self) -> bool {
        let segment_bytes = self.reader.settings.options.segment_bytes;
        let local_bytes = segment_bytes.saturating_mul(self.local_segment_count as u64);
        let reserve_bytes = local_bytes.max(BACKFILL_RESERVE_BYTES);
        check_space(&*self.reader.log.directory.disk, 0, Some(reserve_bytes)).is_err()
    }

    /// Returns true if `permission` covers the blocks below `end_height`, for a log that is `slack_bytes` larger.
    fn is_released(
        &self,
        permission: PruningPermission,
        end_height: Height,
        slack_bytes: u64,
    ) -> bool {
        let log = &self.reader.log;
        let later_heights = (log.list_segments().into_iter()).filter(|it| *it >= end_height);
        // A segment that cannot be measured counts as empty, which only keeps more of the log.
        let mut later_sizes = later_heights.map(|height| {
            let name = SEGMENT_NAMES.format_name(height);
            log.directory.measure_file(&name).unwrap_or(0)
        });
        let mut later_bytes = slack_bytes;
        while !permission.can_delete(end_height, later_bytes) {
            let Some(size_bytes) = later_sizes.next() else {
                return false;
            };
            later_bytes += size_bytes;
        }
        true
    }
}

/// Returns true if a node that prunes may fetch older blocks. Without any permission it frees no space
/// as its log grows, so it leaves half of its disk free, unless execution needs the blocks.
pub(super) fn has_space_for_backfill(reader: &Reader, is_awaited: bool) -> bool {
    let disk = &*reader.log.directory.disk;
    let is_half_full = |space: DiskSpace| space.available_bytes < space.total_bytes / 2;
    let must_stay_free = !is_awaited
        && reader.state.retention.is_pruning_forbidden()
        && disk
            .get_space()
            .is_ok_and(|space| space.is_some_and(is_half_full));
    !must_stay_free && check_space(disk, 0, Some(BACKFILL_RESERVE_BYTES)).is_ok()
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
