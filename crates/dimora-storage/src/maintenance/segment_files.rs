//! Changes to the files of a sealed segment, and the record of its damage.

use std::ops::Range;

use dimora_types::Height;

use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::layout::{SEGMENT_NAMES, TABLE_NAMES};
use crate::log::{LogAppender, LogReader, Segment};
use crate::reader::Reader;

/// Replaces a sealed segment with the one that `appender` has written.
pub(super) fn install_segment(
    log: &LogReader,
    directory: &DataDirectory,
    mut appender: LogAppender,
) -> Result<()> {
    let segment = appender.publish(directory, Sequences::default())?;
    // The file has replaced the old one, so the log must take it in any case. The scrub writes a missing table,
    // and checks a segment again that the list on the disk lacks.
    let mut result = save_table(directory, &segment);
    if !std::ptr::eq(directory, &log.directory) {
        result = result.and(log.add_archived_segment(&segment));
    }
    if let Err(error) = result {
        tracing::warn!(first_height = segment.first_height, %error, "a new segment lacks its table, or its entry in archive-list");
    }
    log.insert_segment(segment);
    Ok(())
}

pub(super) fn save_table(directory: &DataDirectory, segment: &Segment) -> Result<()> {
    let name = TABLE_NAMES.format_name(segment.first_height);
    directory.write_value(&name, &(segment.file.salt, &segment.table))
}

pub(super) fn remove_temporary_segment(
    directory: &DataDirectory,
    first_height: Height,
) -> Result<()> {
    directory.remove_temporary_file(&SEGMENT_NAMES.format_name(first_height))?;
    directory.remove_temporary_file(&TABLE_NAMES.format_name(first_height))
}

pub(crate) fn remove_segment(directory: &DataDirectory, first_height: Height) -> Result<()> {
    directory.remove_file(&TABLE_NAMES.format_name(first_height))?;
    directory.remove_file(&SEGMENT_NAMES.format_name(first_height))?;
    directory.sync()
}

/// Records that `heights` need a repair, and returns true unless that was known.
pub(super) fn record_missing_blocks(reader: &Reader, heights: &Range<Height>) -> bool {
    let is_new = !reader.state.damage.contains_blocks(heights);
    if is_new {
        let is_unreadable = |height: &Height| reader.log.read_block(*height).is_err();
        let height = heights.clone().find(is_unreadable).unwrap_or(heights.start);
        reader.state.damage.insert_blocks(height..heights.end);
    }
    is_new
}

/// Like [`record_missing_blocks`], for blocks that this node has held.
pub(super) fn record_damaged_blocks(reader: &Reader, heights: &Range<Height>) {
    if record_missing_blocks(reader, heights) {
        reader.state.damage.count_finding();
    }
}
