//! Finds damaged and missing blocks, from the newest segment to the oldest.

use std::ops::Range;
use std::sync::atomic::Ordering;

use dimora_types::Height;

use super::{Maintenance, Retention, save_table};
use crate::disk::check_space;
use crate::error::{Result, tolerate_damage};
use crate::log::{LogReader, SegmentScan, UncheckedSegments, read_table};

/// A gap in the log is fetched from its end in segments of this many blocks.
const MAX_FETCHED_BLOCK_COUNT: u64 = 1024;

/// A node that prunes stops fetching older blocks before less than this is free.
pub(super) const BACKFILL_RESERVE_BYTES: u64 = 4 << 30;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScrubStep {
    /// A file has been read, and needs no block from a peer.
    Intact { size_bytes: u64 },
    /// These blocks need [`Maintenance::repair_blocks`].
    Damaged(Range<Height>),
    /// The active segment is damaged. The next group commit seals it, and a step after that
    /// reports its blocks.
    AwaitingSeal,
    /// Every segment has been visited. The next step starts another pass.
    PassComplete,
}

impl Maintenance {
    /// If execution waits for a block, or a read has met new damage in one, makes its segment the next
    /// to be scrubbed, and returns true. [`Self::resume_pass`] must follow that step and its repair.
    pub fn prioritize_awaited_block(&mut self) -> bool {
        let ranges = self.reader.log.list_sealed_ranges();
        let find_range = |height| ranges.iter().find(|range| range.contains(&height));
        let first_height = self.reader.get_first_height();
        let is_known = |range: &Range<Height>| {
            (self.reader.state.lock().damaged_ranges).contains_key(&range.end)
        };
        let suspect_height = self.reader.log.suspect_height.lock().take();
        let suspect_height = suspect_height
            .filter(|it| *it >= first_height && !find_range(*it).is_some_and(is_known));
        let Some(height) = self.reader.get_awaited_height().or(suspect_height) else {
            return false;
        };
        // A repair needs the start of the next segment, so a segment without one comes first.
        let log = &self.reader.log;
        let mut end_heights = log.list_segments().into_iter().filter(|it| *it > height);
        let has_lost_start =
            |height| (log.read_segment_start(height)).is_err_and(|it| it.is_damage());
        let end_height = end_heights.find(|height| !has_lost_start(*height));
        let cursor = std::mem::replace(&mut self.scrubbed_from, end_height.unwrap_or(Height::MAX));
        self.interrupted_from = Some(cursor);
        true
    }

    /// Returns to where the pass was before [`Self::prioritize_awaited_block`], so that it skips no segment.
    pub fn resume_pass(&mut self) {
        self.scrubbed_from = self.interrupted_from.take().unwrap_or(self.scrubbed_from);
    }

    /// Verifies every checksum of the next segment. Blocks before the first segment count as damaged
    /// if execution waits for one, or if the store does not prune, so a node that joined from a
    /// snapshot fetches them.
    pub fn scrub_next_segment(&mut self) -> Result<ScrubStep> {
        let state_cursor = self.state_cursor;
        let result = self.check_next_segment();
        // A step out of turn skips no segment, since the pass resumes where it was.
        let has_advanced = self.interrupted_from.is_none() || self.state_cursor != state_cursor;
        self.has_step_failed |= result.is_err() && has_advanced;
        let step = result?;
        match &step {
            ScrubStep::Damaged(heights) => drop(self.record_range(heights)),
            ScrubStep::PassComplete if self.interrupted_from.is_none() => {
                let has_step_failed = std::mem::take(&mut self.has_step_failed);
                self.reader.state.lock().has_scrubbed_all |= !has_step_failed;
            }
            _ => {}
        }
        Ok(step)
    }

    fn check_next_segment(&mut self) -> Result<ScrubStep> {
        let log = &self.reader.log;
        if self.scrubbed_from == Height::MAX
            && let Some(first_height) = log.list_segments().pop()
        {
            return self.scrub_active_segment(first_height);
        }
        let ranges = log.list_sealed_ranges();
        let Some(heights) = ranges
            .into_iter()
            .rfind(|range| range.start < self.scrubbed_from)
        else {
            let first_height = log.get_first_height();
            let is_awaited = (self.reader.get_awaited_height()).is_some_and(|it| it < first_height);
            let keeps_history = !matches!(self.retention, Retention::Prune { .. });
            // The disk of a node that prunes may be too small for every block.
            let has_space =
                || check_space(&*log.directory.disk, 0, Some(BACKFILL_RESERVE_BYTES)).is_ok();
            if (keeps_history || is_awaited && has_space())
                && first_height > 1
                && self.scrubbed_from >= first_height
            {
                return self.report_gap(0, 1..first_height);
            }
            if let Some(size_bytes) = self.scrub_next_state_file()? {
                return Ok(ScrubStep::Intact { size_bytes });
            }
            self.state_cursor = Default::default();
            if self.reader.get_damaged_height().is_none() {
                self.quarantine_superseded_segments()?;
            }
            // A read error may have passed.
            (self.unchecked_segments.iter_mut()).for_each(UncheckedSegments::forget_rejections);
            self.reader.headers.scrub_files()?;
            self.scrubbed_from = Height::MAX;
            return Ok(ScrubStep::PassComplete);
        };
        self.scrubbed_from = heights.start;
        let has_unchecked_segments = !log.list_unchecked_segments(0..heights.end).is_empty();
        let Some(scan) = scan_from_device(log, heights.start)? else {
            if has_unchecked_segments {
                self.record_damage(&heights);
                return self.report_gap(heights.start, heights);
            }
            return Ok(self.report_damage(heights));
        };
        let (size_bytes, blocks) = (scan.segment.file.get_size()?, &scan.segment.table.blocks);
        let stored_end = blocks
            .last_key_value()
            .map_or(heights.start, |(height, _)| height.saturating_add(1));
        let gap = stored_end.min(heights.end)..heights.end;
        if gap.end - gap.start > MAX_FETCHED_BLOCK_COUNT
            || !gap.is_empty() && has_unchecked_segments
        {
            return self.report_gap(heights.start, gap);
        }
        if scan.damage_offset.is_some()
            || scan.valid_bytes != size_bytes
            || stored_end < heights.end
        {
            return Ok(self.report_damage(heights));
        }
        self.clear_damage(&heights);
        let (directory, file) = log.open_segment_file(heights.start)?;
        if read_table(directory, &file, heights.start)?.as_ref() != Some(&scan.segment.table) {
            save_table(directory, &scan.segment)?;
        }
        Ok(ScrubStep::Intact { size_bytes })
    }

    fn report_damage(&self, heights: Range<Height>) -> ScrubStep {
        self.record_damage(&heights);
        ScrubStep::Damaged(heights)
    }

    /// Like [`Self::record_range`], for blocks that this node has held.
    pub(super) fn record_damage(&self, heights: &Range<Height>) {
        let is_new = self.record_range(heights);
        self.reader.state.lock().damage_count += u64::from(is_new);
    }

    /// Records that `heights` need a repair, and returns true unless that was known.
    fn record_range(&self, heights: &Range<Height>) -> bool {
        let is_new = !(self.reader.state.lock().damaged_ranges).contains_key(&heights.end);
        if is_new {
            let is_unreadable = |height: &Height| self.reader.log.read_block(*height).is_err();
            let height = heights.clone().find(is_unreadable).unwrap_or(heights.start);
            (self.reader.state.lock().damaged_ranges).insert(heights.end, height);
        }
        is_new
    }

    /// The log holds the blocks of `heights` intact, or has pruned them.
    pub(super) fn clear_damage(&self, heights: &Range<Height>) {
        let damaged_ranges = &mut self.reader.state.lock().damaged_ranges;
        damaged_ranges.retain(|end, _| !heights.contains(&(end - 1)));
    }

    /// A commit that is being written looks like a torn tail, which is no damage.
    fn scrub_active_segment(&mut self, first_height: Height) -> Result<ScrubStep> {
        let log = &self.reader.log;
        let scan = scan_from_device(log, first_height)?;
        let Some(scan) = scan.filter(|scan| scan.damage_offset.is_none()) else {
            log.is_seal_requested.store(true, Ordering::Relaxed);
            return Ok(ScrubStep::AwaitingSeal);
        };
        self.scrubbed_from = first_height;
        Ok(ScrubStep::Intact {
            size_bytes: scan.valid_bytes,
        })
    }

    /// Reports the end of `gap`, which is in the segment at `first_height` or else 0, unless an archived
    /// segment holds it. The pass returns to the rest only if the repair succeeds.
    fn report_gap(&mut self, first_height: Height, gap: Range<Height>) -> Result<ScrubStep> {
        if let Some(size_bytes) = self.adopt_segment(first_height..gap.end)? {
            return Ok(ScrubStep::Intact { size_bytes });
        }
        let mut start = gap
            .start
            .max(gap.end.saturating_sub(MAX_FETCHED_BLOCK_COUNT));
        // A segment starts with the proposal before it, which a peer must hold too.
        let oldest_peer_height = self.reader.state.lock().oldest_peer_height;
        if let Some(height) = oldest_peer_height.filter(|it| (2..gap.end - 1).contains(it)) {
            start = start.max(height + 1);
        }
        // The peers may have pruned the blocks that the archive holds.
        let candidates = (self.reader.log).list_unchecked_segments(0..gap.end);
        if let Some(segments) = &mut self.unchecked_segments {
            for first_height in candidates {
                let end_height = segments.read_last_height(first_height)? + 1;
                if end_height < gap.end {
                    start = start.max(end_height);
                }
            }
        }
        self.scrubbed_from = self.scrubbed_from.min(start);
        Ok(ScrubStep::Damaged(start..gap.end))
    }
}

/// Returns `None` if the file is missing or its header is damaged.
fn scan_from_device(log: &LogReader, first_height: Height) -> Result<Option<SegmentScan>> {
    let opened = log.open_segment_file(first_height);
    tolerate_damage(opened.and_then(|(_, file)| SegmentScan::scan_device(file, first_height)))
}
