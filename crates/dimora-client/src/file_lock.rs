//! Excludes other writers of a file that each of them replaces by a rename.
//!
//! The lock is on the file and not on its directory, which schedulers lock for their own jobs. Any reader
//! of the file can take it too, so the wait is bounded.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;
use std::time::{Duration, Instant};

const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(5);

/// Returns the regular file at `path`, which is locked until it is dropped. It fails with
/// [`io::ErrorKind::TimedOut`] if other processes hold the lock for 2 s.
pub fn lock_file(path: &Path) -> io::Result<File> {
    // Opening a pipe would block.
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while Instant::now() < deadline {
        let file = File::open(path)?;
        match file.try_lock() {
            Ok(()) if file.metadata()?.ino() == fs::metadata(path)?.ino() => return Ok(file),
            // The previous holder has replaced the file.
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => std::thread::sleep(RETRY_DELAY),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    let message = format!("another process has held its lock for {LOCK_TIMEOUT:?}");
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}
