//! The heights whose certificate this node has stored without executing the block: in a repair, from
//! an archive, or before the checkpoint of a restore. Such a header rests on its signers alone, who may
//! include a stolen key, so the node never signs it (T2).
//!
//! The file lists the ranges, and is durable before the certificates are. A directory of format 2 has no list,
//! so all its heights are listed at first, and the form of each segment tells where a repair has been.

use dimora_types::Height;

use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::height_ranges::HeightRanges;
use crate::layout::UNCONFIRMED_NAME;

/// If both copies of the file are damaged or absent, every height is listed.
pub(crate) fn read_unconfirmed_heights(directory: &DataDirectory) -> Result<HeightRanges> {
    let mut ranges = None;
    if directory.contains_value(UNCONFIRMED_NAME)? {
        ranges = tolerate_damage(directory.repair_value(UNCONFIRMED_NAME))?;
    }
    Ok(ranges.unwrap_or_else(|| (1..Height::MAX).into()))
}

pub(crate) fn write_unconfirmed_heights(
    directory: &DataDirectory,
    heights: &HeightRanges,
) -> Result<()> {
    directory.write_value_with_copy(UNCONFIRMED_NAME, heights)
}
