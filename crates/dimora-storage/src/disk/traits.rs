//! The file operations that the log and the journal use, so that tests can inject faults.
//!
//! Durability model: file content and size survive a power loss only after [`DiskFile::sync`];
//! a creation, rename or removal only after [`Disk::sync_directory`]. Any subset of the
//! unsynced changes may survive, and an unsynced write may be torn at any byte.

use std::io;
use std::ops::Range;
use std::sync::Arc;

/// One flat directory. File names contain no path separator.
pub trait Disk: Send + Sync {
    /// Creates an empty file. Fails with `AlreadyExists` if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file. Fails with `NotFound` if `name` does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Returns the names of all files, in any order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Renames `source` to `target`, atomically replacing `target` if it exists.
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;

    /// Removes a file. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Returns the capacity of the file system, or `None` if it is unlimited.
    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(None)
    }

    /// Returns a number that the directories of one file system share, or `None` if it is unknown.
    fn get_device_id(&self) -> io::Result<Option<u64>> {
        Ok(None)
    }
}

/// An open file. It follows its content through renames.
pub trait DiskFile: Send + Sync {
    /// Fills `buffer` from `offset`. Fails with `UnexpectedEof` if the file is too short.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`, extending the file if necessary.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Self::write_at`], but it may bypass the page cache. It still needs a sync.
    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }

    /// Returns the size in bytes.
    fn get_size(&self) -> io::Result<u64>;

    /// Truncates the file, or extends it with zeros.
    fn set_size(&self, size: u64) -> io::Result<()>;

    /// Makes the content and the size durable.
    fn sync(&self) -> io::Result<()>;

    /// Returns a number that all handles of this file share. No other file has it while one is open.
    fn get_file_id(&self) -> io::Result<u128>;

    /// Returns a number that stays with this file through renames, that no copy of it has, and that
    /// nobody could predict before its creation. `None` if the file system has no such number.
    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        Ok(None)
    }

    /// Advises that the synced content will not be read soon. It changes no content.
    fn release_cache(&self) {}

    /// Starts reading `offsets` into the cache without waiting. It changes no content.
    fn prefetch(&self, _offsets: Range<u64>) {}

    /// Advises that the reads through this handle are sparse. Other handles are not affected.
    fn disable_read_ahead(&self) {}
}

/// Capacity of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub total_bytes: u64,
}
