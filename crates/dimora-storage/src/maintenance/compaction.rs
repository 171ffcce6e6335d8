//! Rewrites a sealed segment without the fields that only a pending batch needs.
//!
//! At a low rate a batch holds one or two requests, and those fields are a fifth of the log. At a
//! high rate the rewrite would cost much and save little, so it is skipped.

use std::ops::Range;

use dimora_types::Height;

use super::{Maintenance, install_segment};
use crate::error::Result;
use crate::log::{LogAppender, OPTIONAL_BATCH_BYTES, StoredBlock};
use crate::record::RecordKind;

/// A segment is rewritten only if that saves this fraction of it.
const MIN_SAVED_FRACTION_DIVISOR: u64 = 8;

impl Maintenance {
    /// On an error the segment stays as it was.
    pub(super) fn compact_segment(&self, heights: Range<Height>) -> Result<()> {
        let log = &self.reader.log;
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
