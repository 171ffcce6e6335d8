//! Syncs a directory from several threads, so that no sync succeeds after a writeback has failed.
//!
//! Linux reports a writeback error once to each descriptor that was open when it occurred, and drops the
//! data. A descriptor that is opened after the first report sees nothing. So all descriptors are opened at
//! the start, each serves one thread at a time, and the first error is final.

use std::io;
use std::sync::OnceLock;

use parking_lot::Mutex;

use crate::error::{is_media_error, is_space_error};

/// With this many, the sync of the journal's directory entry rarely waits for another thread's.
const HANDLE_COUNT: usize = 4;

pub(super) struct DirectorySync<H> {
    handles: Vec<Mutex<H>>,
    /// The code of the first writeback error.
    error_code: OnceLock<i32>,
}

impl<H> DirectorySync<H> {
    pub fn new(open_handle: impl Fn() -> io::Result<H>) -> io::Result<Self> {
        let handles = (0..HANDLE_COUNT).map(|_| open_handle().map(Mutex::new));
        Ok(Self {
            handles: handles.collect::<io::Result<_>>()?,
            error_code: OnceLock::new(),
        })
    }

    pub fn run(&self, sync: impl FnOnce(&H) -> io::Result<()>) -> io::Result<()> {
        let idle_handle = self.handles.iter().find_map(Mutex::try_lock);
        let handle = idle_handle.unwrap_or_else(|| self.handles[0].lock());
        if let Some(code) = self.error_code.get() {
            return Err(io::Error::from_raw_os_error(*code));
        }
        sync(&handle).inspect_err(|error| {
            // Other errors, such as that of a disconnected mount, have dropped nothing and may pass.
            let has_dropped_data = is_media_error(error) || is_space_error(error);
            if let Some(code) = error.raw_os_error().filter(|_| has_dropped_data) {
                self.error_code.get_or_init(|| code);
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn only_a_writeback_error_fails_every_later_sync() {
        let directory = DirectorySync::new(|| Ok(())).unwrap();
        directory.run(|()| Err(Errno::NOTCONN.into())).unwrap_err();
        directory.run(|()| Ok(())).unwrap();
        directory.run(|()| Err(Errno::IO.into())).unwrap_err();
        let error = directory.run(|()| Ok(())).unwrap_err();
        assert_eq!(Errno::from_io_error(&error), Some(Errno::IO));
    }
}
