//! Operations that take several calls of a [`Disk`].

use std::io;

use super::Disk;
use crate::layout::DAMAGED_SUFFIX;

/// A copy is synced in steps of this size, so that it does not delay the syncs of the log.
const COPY_CHUNK_BYTES: u64 = 4 << 20;

/// It lists no directory, which takes seconds on a large ledger.
pub(crate) fn contains_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

/// Removes a file if it exists.
pub(crate) fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Gives a file the suffix `.damaged`, and a number before it if that name is taken. Returns false if
/// the file does not exist.
pub(crate) fn quarantine_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    if !contains_file(disk, name)? {
        return Ok(false);
    }
    let mut target = format!("{name}{DAMAGED_SUFFIX}");
    for number in 2.. {
        if !contains_file(disk, &target)? {
            break;
        }
        target = format!("{name}.{number}{DAMAGED_SUFFIX}");
    }
    disk.rename_file(name, &target).map(|()| true)
}

/// Calls `copy_chunk` with the offset and the length of each part of a file of `size_bytes`. It must sync
/// what it writes.
pub(crate) fn copy_content<E>(
    size_bytes: u64,
    mut copy_chunk: impl FnMut(u64, usize) -> Result<(), E>,
) -> Result<(), E> {
    let mut offsets = (0..size_bytes).step_by(COPY_CHUNK_BYTES as usize);
    offsets.try_for_each(|offset| {
        copy_chunk(offset, COPY_CHUNK_BYTES.min(size_bytes - offset) as usize)
    })
}
