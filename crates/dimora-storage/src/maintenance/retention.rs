//! Selects the sealed segments that leave the data directory.

use std::ops::Range;

use dimora_types::Height;

use crate::error::Result;
use crate::layout::SEGMENT_NAMES;
use crate::reader::Reader;

/// What happens to sealed segments, oldest first, once more than `local_segment_count` are in
/// the data directory. One that is smaller than the segment size counts as that fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    #[default]
    KeepAll,
    /// They move to the archive, and stay readable.
    Archive { local_segment_count: usize },
    /// They are deleted, with the account history that points into them, as far as
    /// [`crate::Maintenance::set_pruning_permission`] allows.
    Prune { local_segment_count: usize },
}

/// Returns the heights of the local segments beyond `local_segment_count`, oldest first.
pub(super) fn list_excess_segments(
    reader: &Reader,
    local_segment_count: usize,
) -> Result<Vec<Range<Height>>> {
    let log = &reader.log;
    let mut ranges = log.list_sealed_ranges();
    let local_heights = log.directory.list_numbers(SEGMENT_NAMES)?;
    ranges.retain(|heights| local_heights.binary_search(&heights.start).is_ok());
    let segment_bytes = reader.settings.options.segment_bytes;
    let mut remaining_bytes = segment_bytes.saturating_mul(local_segment_count as u64);
    while remaining_bytes > 0
        && let Some(kept) = ranges.pop()
    {
        // An error here must not keep the retention from freeing space.
        let name = SEGMENT_NAMES.format_name(kept.start);
        let size_bytes = log.directory.measure_file(&name).unwrap_or(0);
        remaining_bytes = remaining_bytes.saturating_sub(size_bytes.min(segment_bytes));
    }
    // A start replays the blocks after the checkpoint, and the archive may not be usable then.
    let checkpoint_height = reader.state.checkpoint.get_height();
    ranges.retain(|heights| heights.end <= checkpoint_height);
    Ok(ranges)
}
