//! The marker of a data directory that its owner has prepared for a new ledger.
//!
//! Nothing else tells a first start from the loss of a disk, if the peers have lost theirs too.

use std::io;
use std::path::Path;

use crate::disk::{Disk, FileDisk};

pub const NEW_LEDGER_MARKER_NAME: &str = "new-ledger";

/// States that the node of the empty or absent directory at `path` has never voted. It is idempotent
/// until the node starts.
pub fn prepare_new_ledger(path: &Path) -> io::Result<()> {
    let disk = FileDisk::open_exclusive(path)?;
    if (disk.list_files()?.iter()).any(|name| name != NEW_LEDGER_MARKER_NAME) {
        return Err(io::ErrorKind::DirectoryNotEmpty.into());
    }
    write_new_ledger_marker(&disk)
}

pub(crate) fn write_new_ledger_marker(disk: &dyn Disk) -> io::Result<()> {
    if !has_new_ledger_marker(disk)? {
        disk.create_file(NEW_LEDGER_MARKER_NAME)?.sync()?;
    }
    disk.sync_directory()
}

pub fn has_new_ledger_marker(disk: &dyn Disk) -> io::Result<bool> {
    Ok((disk.list_files()?.iter()).any(|name| name == NEW_LEDGER_MARKER_NAME))
}
