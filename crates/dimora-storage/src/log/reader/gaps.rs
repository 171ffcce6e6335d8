//! The blocks that a snapshot has skipped after older ones, and that no repair has supplied yet.
//!
//! A gap is filled from its end, so its first height identifies it and the next segment ends it. The file
//! `log-gaps` lists those heights. It tells such a gap from lost blocks, and saves a start from reading
//! every segment's table. Without the file, a gap counts as damage.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use dimora_types::Height;

use super::{LogReader, LogState};
use crate::error::{Result, tolerate_damage};
use crate::height_ranges::HeightRanges;
use crate::layout::GAPS_NAME;

impl LogState {
    fn list_gaps(&self) -> impl Iterator<Item = Range<Height>> {
        self.gap_starts.iter().filter_map(|&start| {
            // No gap remains once the segment that is responsible for it is pruned.
            self.first_heights.range(..=start).next_back()?;
            let end = *self.first_heights.range(start + 1..).next()?;
            Some(start..end)
        })
    }
}

impl LogReader {
    /// Reads `log-gaps`. Call it once the archived segments are selected.
    pub fn load_gaps(&self) -> Result<()> {
        if !self.directory.contains_value(GAPS_NAME)? {
            return Ok(());
        }
        let stored = tolerate_damage(self.directory.read_value_or_copy(GAPS_NAME))?;
        let mut starts: BTreeSet<Height> = stored.unwrap_or_default();
        // A crash may have followed the repair that closed a gap.
        starts.retain(|start| *start < Height::MAX && self.find_block(*start).is_err());
        self.state.lock().gap_starts = starts;
        Ok(())
    }

    /// Durably records that the next segment will start after the missing block `start`.
    pub fn add_gap(&self, start: Height) -> Result<()> {
        let mut starts: BTreeSet<_> = self.list_gaps().iter().map(|gap| gap.start).collect();
        starts.insert(start);
        self.write_gaps(starts)
    }

    /// Removes the gaps that start in `heights`, whose blocks the log now holds.
    pub fn close_gaps(&self, heights: Range<Height>) -> Result<()> {
        let mut starts = self.state.lock().gap_starts.clone();
        let earlier_count = starts.len();
        starts.retain(|start| !heights.contains(start));
        match starts.len() < earlier_count {
            true => self.write_gaps(starts),
            false => Ok(()),
        }
    }

    /// Durably replaces the first missing blocks of all gaps.
    pub fn write_gaps(&self, starts: BTreeSet<Height>) -> Result<()> {
        self.state.lock().gap_starts.clone_from(&starts);
        self.directory.write_value_with_copy(GAPS_NAME, &starts)
    }

    /// Returns the gaps in ascending order.
    pub fn list_gaps(&self) -> Vec<Range<Height>> {
        self.state.lock().list_gaps().collect()
    }

    pub fn is_in_gap(&self, height: Height) -> bool {
        (self.state.lock().list_gaps()).any(|gap| gap.contains(&height))
    }

    /// Returns the end of the last gap, or else the first height.
    pub fn get_contiguous_first_height(&self) -> Height {
        let last_gap = self.list_gaps().pop();
        last_gap.map_or_else(|| self.get_first_height(), |gap| gap.end)
    }

    /// Returns true if an execution of the log can derive everything else: it has neither pruned a block
    /// nor skipped one.
    pub fn is_replayable(&self) -> bool {
        self.get_contiguous_first_height() == 1
    }

    /// Returns the heights below `end_height` that are neither pruned nor skipped. It reads no file.
    pub fn list_retained_ranges(&self, end_height: Height) -> HeightRanges {
        let gaps = self.list_gaps().into_iter().collect();
        HeightRanges::from(self.get_first_height()..end_height).subtract(&gaps)
    }

    /// For a tool: leaves only the segments after the last gap in this log, and returns each gap with a
    /// log of the contiguous segments before it.
    pub fn split_at_gaps(&self) -> Result<Vec<(Self, Range<Height>)>> {
        self.load_gaps()?;
        Ok(self.split_at_loaded_gaps())
    }

    /// Like [`Self::split_at_gaps`], and takes each lost or damaged sealed segment for a gap. It reads them all.
    pub fn split_at_damage(&self) -> Result<Vec<(Self, Range<Height>)>> {
        self.load_gaps()?;
        let mut has_intact_predecessor = false;
        for heights in self.list_sealed_ranges() {
            let scan = self.scan_segment(heights.start);
            let scan = scan.and_then(|scan| scan.check_damage().map(|()| scan));
            let end_height =
                tolerate_damage(scan)?.map_or(heights.start, |it| it.last_height() + 1);
            let is_intact = end_height > heights.start;
            if !is_intact {
                self.forget_segment(heights.start);
            }
            let gap_starts = &mut self.state.lock().gap_starts;
            gap_starts.retain(|start| !(heights.start + 1..heights.end).contains(start));
            if end_height < heights.end && (is_intact || has_intact_predecessor) {
                gap_starts.insert(end_height);
            }
            has_intact_predecessor = is_intact && end_height == heights.end;
        }
        Ok(self.split_at_loaded_gaps())
    }

    fn split_at_loaded_gaps(&self) -> Vec<(Self, Range<Height>)> {
        let split_off = |gap: Range<Height>| {
            let mut first_heights = self.list_segments();
            first_heights.retain(|height| *height < gap.end);
            (first_heights.iter()).for_each(|height| self.forget_segment(*height));
            let (directory, archive) = (self.directory.clone(), self.archive.clone());
            (Self::with_segments(directory, archive, first_heights), gap)
        };
        self.list_gaps().into_iter().map(split_off).collect()
    }

    /// Returns the maximal ranges of blocks that the segments' tables list, in ascending order. It reads
    /// every table, and so finds lost segments too.
    pub fn list_block_ranges(&self) -> Result<Vec<RangeInclusive<Height>>> {
        let mut ranges: Vec<RangeInclusive<Height>> = Vec::new();
        let mut add_height = |height: Height| match ranges.last_mut() {
            Some(last) if *last.end() + 1 == height => *last = *last.start()..=height,
            _ => ranges.push(height..=height),
        };
        let first_heights = self.list_segments();
        let active = self.state.lock().active.clone().map(Arc::new);
        for (index, &first_height) in first_heights.iter().enumerate() {
            let end_height = first_heights.get(index + 1).copied().unwrap_or(Height::MAX);
            let segment = match &active {
                Some(active) if active.first_height == first_height => Ok(active.clone()),
                _ => self.get_sealed_segment(first_height),
            };
            if let Some(segment) = tolerate_damage(segment)? {
                let blocks = segment.table.blocks.range(first_height..end_height);
                blocks.for_each(|(height, _)| add_height(*height));
            }
        }
        Ok(ranges)
    }
}
