//! Rewrites a sealed segment without the fields that only a pending batch needs, and saves its table.
//!
//! At a low rate a batch holds one or two requests, and those fields are a fifth of the log. At a
//! high rate the rewrite would cost much and save little, so it is skipped.

use std::ops::Range;
use std::sync::Arc;

use dimora_types::Height;

use super::claims::SegmentClaims;
use super::segment_files::{install_segment, save_table};
use crate::error::Result;
use crate::layout::SEGMENT_NAMES;
use crate::log::{LogAppender, LogReader, OPTIONAL_BATCH_BYTES, StoredBlock};
use crate::record::RecordKind;

/// A segment is rewritten only if that saves this fraction of it.
const MIN_SAVED_FRACTION_DIVISOR: u64 = 8;

/// A segment with fewer blocks has filled within seconds. At that rate the log would displace the
/// id index from the page cache, so its pages are released for reuse.
const MIN_CACHED_SEGMENT_BLOCK_COUNT: u64 = 1024;

pub(super) struct Compactor {
    log: Arc<LogReader>,
    claims: Arc<SegmentClaims>,
}

impl Compactor {
    pub fn new(log: Arc<LogReader>, claims: Arc<SegmentClaims>) -> Self {
        Self { log, claims }
    }

    /// Processes the segments that were sealed since the last call. The archiver takes none before that.
    pub fn compact_new_segments(&self) -> Result<()> {
        let compacted_below = self.claims.get_compacted_below();
        let ranges = self.log.list_sealed_ranges();
        for heights in ranges.iter().filter(|it| it.start >= compacted_below) {
            // Both steps are optional, and a full disk must not keep the retention from freeing space. The
            // scrub repairs any damage.
            if let Err(error) = self.optimize_segment(heights) {
                tracing::warn!(?heights, %error, "a sealed segment is not compacted");
                let name = SEGMENT_NAMES.format_name(heights.start);
                self.log.directory.remove_temporary_file(&name)?;
            }
        }
        if let Some(last) = ranges.last() {
            self.claims.set_compacted_below(last.end);
        }
        Ok(())
    }

    fn optimize_segment(&self, heights: &Range<Height>) -> Result<()> {
        let log = &self.log;
        self.compact_segment(heights.clone())?;
        if let Some(segment) = log.get_cached_segment(heights.start) {
            save_table(&log.directory, &segment)?;
            if heights.end - heights.start < MIN_CACHED_SEGMENT_BLOCK_COUNT {
                segment.file.release_cache();
            }
        }
        Ok(())
    }

    /// On an error the segment stays as it was.
    fn compact_segment(&self, heights: Range<Height>) -> Result<()> {
        let log = &self.log;
        let segment = log.get_sealed_segment(heights.start)?;
        let mut saved_bytes = 0;
        for height in heights.clone() {
            let offset = segment.table.blocks.get(&height).copied();
            let block = StoredBlock::read(segment.file.clone(), offset, height)?;
            if saved_bytes == 0 && block.is_compact()? {
                return Ok(());
            }
            saved_bytes += block.record.batches.len() as u64 * OPTIONAL_BATCH_BYTES;
        }
        if saved_bytes < segment.file.get_size()? / MIN_SAVED_FRACTION_DIVISOR {
            return Ok(());
        }
        let (directory, _) = log.open_segment_file(heights.start)?;
        let mut appender = LogAppender::create(directory, log.read_segment_start(heights.start)?)?;
        for height in heights {
            appender.add_compact_block(&log.read_block(height)?)?;
            appender.sync_large_commit()?;
        }
        for offset in segment.table.certificates.values() {
            appender.add_certificate(&segment.file.read_value(*offset, RecordKind::Certificate)?);
            appender.sync_large_commit()?;
        }
        install_segment(log, directory, appender)
    }
}
