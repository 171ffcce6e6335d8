//! Finds damaged and missing blocks, from the newest segment to the oldest.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{Committee, Height};

use super::adopter::Adopter;
use super::claims::SegmentClaims;
use super::pruner::has_space_for_backfill;
use super::segment_files::{record_damaged_blocks, record_missing_blocks, save_table};
use super::state_scrubber::StateScrubber;
use crate::error::{Result, tolerate_damage};
use crate::log::{LogReader, SegmentScan, read_table};
use crate::reader::Reader;

/// A longer gap in a segment is fetched from its end, in segments of its own. Those have this many
/// blocks while nothing shows their size.
pub(super) const DEFAULT_GAP_BLOCK_COUNT: u64 = 1024;

/// Otherwise they have the blocks that fill a segment, within these limits.
const MIN_GAP_BLOCK_COUNT: u64 = 64;
const MAX_GAP_BLOCK_COUNT: u64 = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScrubStep {
    /// A file has been read, and needs no block from a peer.
    Intact { size_bytes: u64 },
    /// These blocks need [`crate::Maintenance::repair_blocks`].
    Damaged(Range<Height>),
    /// The active segment is damaged. The next group commit seals it, and a step after that
    /// reports its blocks.
    AwaitingSeal,
    /// Every segment has been visited. The next step starts another pass.
    PassComplete,
}

pub(super) struct Scrubber {
    reader: Reader,
    claims: Arc<SegmentClaims>,
    adopter: Adopter,
    /// The pass ends with the page files and the history.
    state_scrubber: StateScrubber,
    /// The pass goes from new to old, and has visited the blocks from this height on.
    scrubbed_from: Height,
    /// The value of `scrubbed_from` before a step out of turn.
    interrupted_from: Option<Height>,
    /// True if a step of this pass has failed, and so may have skipped a file.
    has_step_failed: bool,
    /// How many blocks fill a segment, by the last one that the pass has read.
    gap_block_count: u64,
    /// The last reported blocks, if they are a part of a gap and not a whole segment.
    reported_gap: Option<Range<Height>>,
}

impl Scrubber {
    pub fn new(reader: Reader, claims: Arc<SegmentClaims>, adopter: Adopter) -> Self {
        Self {
            state_scrubber: StateScrubber::new(reader.clone()),
            reader,
            claims,
            adopter,
            scrubbed_from: Height::MAX,
            interrupted_from: None,
            has_step_failed: false,
            gap_block_count: DEFAULT_GAP_BLOCK_COUNT,
            reported_gap: None,
        }
    }

    pub fn set_committee(&mut self, committee: Committee) {
        self.adopter.set_committee(committee);
    }

    /// Continues the pass at a repair that ends at `end_height`, so that it checks the new segment and
    /// returns to the rest of a gap.
    pub fn return_to_repair(&mut self, end_height: Height) {
        self.scrubbed_from = end_height;
    }

    /// Returns true if a repair may supply only the end of `heights`.
    pub fn is_gap(&self, heights: &Range<Height>) -> bool {
        self.reported_gap.as_ref() == Some(heights)
    }

    /// Returns to the blocks before the log, if the pass has given up on them.
    pub fn return_to_backfill(&mut self) {
        self.scrubbed_from = self
            .scrubbed_from
            .max(self.reader.get_contiguous_first_height());
    }

    pub fn prioritize_awaited_block(&mut self) -> bool {
        let ranges = self.reader.log.list_sealed_ranges();
        let find_range = |height| ranges.iter().find(|range| range.contains(&height));
        let first_height = self.reader.get_first_height();
        let is_known = |range| self.reader.state.damage.contains_blocks(range);
        let suspect_height = self.reader.log.suspect_height.lock().take();
        let suspect_height = (suspect_height.filter(|it| !self.reader.log.is_in_gap(*it)))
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

    pub fn resume_pass(&mut self) {
        self.scrubbed_from = self.interrupted_from.take().unwrap_or(self.scrubbed_from);
    }

    /// Verifies every checksum of the next segment. Blocks before the first segment count as damaged
    /// if execution waits for one, or if the store must keep them, so a node that joined from a
    /// snapshot fetches them.
    pub fn scrub_next_segment(&mut self) -> Result<ScrubStep> {
        let state_cursor = self.state_scrubber.cursor();
        self.reported_gap = None;
        let result = self.check_next_segment();
        // A step out of turn skips no segment, since the pass resumes where it was.
        let has_advanced =
            self.interrupted_from.is_none() || self.state_scrubber.cursor() != state_cursor;
        self.has_step_failed |= result.is_err() && has_advanced;
        let step = result?;
        match &step {
            ScrubStep::Damaged(heights) if self.reader.log.is_in_gap(heights.start) => {}
            ScrubStep::Damaged(heights) => _ = record_missing_blocks(&self.reader, heights),
            ScrubStep::PassComplete if self.interrupted_from.is_none() => {
                let has_step_failed = std::mem::take(&mut self.has_step_failed);
                if !has_step_failed {
                    self.reader.state.damage.record_complete_pass();
                }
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
            let keeps_history = self.reader.state.retention.keeps_history();
            // The disk of a node that prunes may be too small for every block.
            let has_space = || has_space_for_backfill(&self.reader, is_awaited);
            let is_needed = is_awaited || self.reader.needs_unreleased_blocks();
            if (keeps_history || is_needed && has_space())
                && first_height > 1
                && self.scrubbed_from >= first_height
            {
                return self.report_gap(0, 1..first_height);
            }
            if let Some(size_bytes) = self.state_scrubber.scrub_next_file()? {
                return Ok(ScrubStep::Intact { size_bytes });
            }
            self.state_scrubber.restart_pass();
            if self.reader.get_damaged_height().is_none() {
                self.adopter.quarantine_superseded_segments()?;
            }
            self.adopter.forget_rejections();
            self.reader.headers.scrub_files()?;
            self.reader.outcomes.scrub_files()?;
            self.scrubbed_from = Height::MAX;
            return Ok(ScrubStep::PassComplete);
        };
        self.scrubbed_from = heights.start;
        let has_unchecked_segments = !log.list_unchecked_segments(0..heights.end).is_empty();
        let Some(scan) = scan_from_device(log, heights.start)? else {
            if has_unchecked_segments {
                record_damaged_blocks(&self.reader, &heights);
                return self.report_gap(heights.start, heights);
            }
            return Ok(self.report_damage(heights));
        };
        let (size_bytes, blocks) = (scan.segment.file.get_size()?, &scan.segment.table.blocks);
        let stored_end = blocks
            .last_key_value()
            .map_or(heights.start, |(height, _)| height.saturating_add(1));
        let gap = stored_end.min(heights.end)..heights.end;
        let is_skipped = log.list_gaps().contains(&gap);
        if is_skipped && !has_unchecked_segments && self.reader.have_peers_pruned_below(gap.end) {
            return Ok(ScrubStep::Intact { size_bytes });
        }
        if gap.end - gap.start > DEFAULT_GAP_BLOCK_COUNT
            || is_skipped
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
        // A repair may have failed after it had replaced the file.
        let cached = log.get_cached_segment(heights.start);
        if cached.is_some_and(|it| it.file.salt != scan.segment.file.salt) {
            log.close_segment(heights.start);
        }
        log.close_gaps(heights.clone())?;
        self.reader.state.damage.clear_blocks(&heights);
        // The archiver writes the table of a segment that it moves.
        if let Ok(_claim) = self.claims.claim_blocks(&heights) {
            let (directory, file) = log.open_segment_file(heights.start)?;
            if read_table(directory, &file, heights.start)?.as_ref() != Some(&scan.segment.table) {
                save_table(directory, &scan.segment)?;
            }
        }
        self.measure_blocks(&scan);
        Ok(ScrubStep::Intact { size_bytes })
    }

    fn measure_blocks(&mut self, scan: &SegmentScan) {
        let block_count = scan.segment.table.blocks.len() as u64;
        if block_count >= MIN_GAP_BLOCK_COUNT {
            let fitting_count =
                self.reader.settings.options.segment_bytes / (scan.valid_bytes / block_count);
            self.gap_block_count = fitting_count.clamp(MIN_GAP_BLOCK_COUNT, MAX_GAP_BLOCK_COUNT);
        }
    }

    fn report_damage(&self, heights: Range<Height>) -> ScrubStep {
        record_damaged_blocks(&self.reader, &heights);
        ScrubStep::Damaged(heights)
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
        self.measure_blocks(&scan);
        Ok(ScrubStep::Intact {
            size_bytes: scan.valid_bytes,
        })
    }

    /// Reports the end of `gap`, which is in the segment at `first_height` or else 0, unless an archived
    /// segment holds it. The pass returns to the rest only if the repair succeeds.
    fn report_gap(&mut self, first_height: Height, gap: Range<Height>) -> Result<ScrubStep> {
        if let Some(size_bytes) = self.adopter.adopt_segment(first_height..gap.end)? {
            self.return_to_repair(gap.end);
            return Ok(ScrubStep::Intact { size_bytes });
        }
        let mut start = gap.start.max(gap.end.saturating_sub(self.gap_block_count));
        let oldest_peer_height = self.reader.state.retention.get_oldest_peer_height();
        if let Some(height) = oldest_peer_height.filter(|it| (2..gap.end).contains(it)) {
            start = start.max(height);
        }
        // The peers may have pruned the blocks that the archive holds.
        start = start.max(self.adopter.find_archived_end(gap.end)?);
        self.scrubbed_from = self.scrubbed_from.min(start);
        self.reported_gap = Some(start..gap.end);
        Ok(ScrubStep::Damaged(start..gap.end))
    }
}

/// Returns `None` if the file is missing or its header is damaged.
fn scan_from_device(log: &LogReader, first_height: Height) -> Result<Option<SegmentScan>> {
    let opened = log.open_segment_file(first_height);
    tolerate_damage(opened.and_then(|(_, file)| SegmentScan::scan_device(file, first_height)))
}
