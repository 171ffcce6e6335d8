//! Finds damaged and missing blocks, from the newest segment to the oldest.

use std::ops::Range;
use std::sync::atomic::Ordering;

use dimora_types::Height;

use super::{Maintenance, Retention, save_table};
use crate::error::{Result, tolerate_damage};
use crate::log::{LogReader, SegmentScan, read_table};

/// A gap in the log is fetched from its end in segments of this many blocks.
const MAX_FETCHED_BLOCK_COUNT: u64 = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScrubStep {
    Intact {
        size_bytes: u64,
    },
    /// These blocks need [`Maintenance::repair_blocks`].
    Damaged(Range<Height>),
    /// The active segment is damaged. The next group commit seals it, and a step after that
    /// reports its blocks.
    AwaitingSeal,
    /// Every segment has been visited. The next step starts another pass.
    PassComplete,
}

impl Maintenance {
    /// If execution waits for a block, makes its segment the next to be scrubbed, and returns true.
    pub fn prioritize_awaited_block(&mut self) -> bool {
        let ranges = self.reader.log.list_sealed_ranges();
        let Some(height) = self.reader.get_awaited_height() else {
            return false;
        };
        let range = ranges.iter().find(|range| range.contains(&height));
        self.scrubbed_from = range.map_or(Height::MAX, |range| range.end);
        true
    }

    /// Verifies every checksum of the next segment. Unless the store prunes, blocks before
    /// the first segment count as damaged, so a node that joined from a snapshot fetches them.
    pub fn scrub_next_segment(&mut self) -> Result<ScrubStep> {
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
            let keeps_history = !matches!(self.retention, Retention::Prune { .. });
            if keeps_history && first_height > 1 && self.scrubbed_from >= first_height {
                return self.report_gap(1..first_height);
            }
            self.reader.headers.scrub_files()?;
            self.scrubbed_from = Height::MAX;
            return Ok(ScrubStep::PassComplete);
        };
        self.scrubbed_from = heights.start;
        let Some(scan) = scan_from_device(log, heights.start)? else {
            return Ok(ScrubStep::Damaged(heights));
        };
        let (size_bytes, blocks) = (scan.segment.file.get_size()?, &scan.segment.table.blocks);
        let stored_end = blocks
            .last_key_value()
            .map_or(heights.start, |(height, _)| height.saturating_add(1));
        let gap = stored_end.min(heights.end)..heights.end;
        if gap.end - gap.start > MAX_FETCHED_BLOCK_COUNT
            || log.find_unchecked_segment(gap.clone()).is_some()
        {
            return self.report_gap(gap);
        }
        if scan.damage_offset.is_some()
            || scan.valid_bytes != size_bytes
            || stored_end < heights.end
        {
            return Ok(ScrubStep::Damaged(heights));
        }
        let (directory, file) = log.open_segment_file(heights.start)?;
        if read_table(directory, &file, heights.start)?.as_ref() != Some(&scan.segment.table) {
            save_table(directory, &scan.segment)?;
        }
        Ok(ScrubStep::Intact { size_bytes })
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

    /// Reports the end of `gap`. The pass returns to the rest only if the repair succeeds.
    fn report_gap(&mut self, gap: Range<Height>) -> Result<ScrubStep> {
        let unchecked_height = self.reader.log.find_unchecked_segment(gap.clone());
        if let Some(first_height) = unchecked_height
            && let Some(size_bytes) = self.adopt_segment(first_height..gap.end)?
        {
            return Ok(ScrubStep::Intact { size_bytes });
        }
        let start = gap
            .start
            .max(gap.end.saturating_sub(MAX_FETCHED_BLOCK_COUNT));
        self.scrubbed_from = self.scrubbed_from.min(start);
        Ok(ScrubStep::Damaged(start..gap.end))
    }
}

/// Drops the segment from the page cache first, which could hide damage until the next reboot.
/// Returns `None` if the file is missing or its header is damaged.
fn scan_from_device(log: &LogReader, first_height: Height) -> Result<Option<SegmentScan>> {
    tolerate_damage(log.open_segment_file(first_height).and_then(|(_, file)| {
        file.release_cache();
        SegmentScan::scan_file(file, first_height)
    }))
}
