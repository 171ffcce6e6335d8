//! Refuses a copy that does not fit, before it starts.

use super::Disk;
use crate::error::{IoContext, Result, StorageError};

/// A node warns when less than this share of its disk is free.
pub const LOW_SPACE_PERCENT: u64 = 15;

/// What a node with a small ledger needs in order to go on: a segment and its rewrite.
const MIN_RESERVE_BYTES: u64 = 256 << 20;

/// `ledger_bytes` is the size of a node's ledger if `target` shares that node's disk. As much again
/// must then stay free, up to the share at which the node warns.
pub(crate) fn check_space(
    target: &dyn Disk,
    required_bytes: u64,
    ledger_bytes: Option<u64>,
) -> Result<()> {
    let space = target.get_space();
    let Some(space) = space.add_context("measure", "the target directory")? else {
        return Ok(());
    };
    let reserve_bytes = ledger_bytes.map_or(0, |bytes| {
        bytes
            .saturating_add(MIN_RESERVE_BYTES)
            .min(space.total_bytes / 100 * LOW_SPACE_PERCENT)
    });
    if required_bytes.saturating_add(reserve_bytes) > space.available_bytes {
        return Err(StorageError::NoSpace {
            required_bytes,
            reserve_bytes,
            available_bytes: space.available_bytes,
        });
    }
    Ok(())
}
