//! The next segment, while it receives its copy of the pending batches.
//!
//! At a high rate those are tens of megabytes, and votes wait for each group commit. So every group commit
//! copies a part, while the active segment stays the only one that counts. The file has a temporary name
//! until it has all of them, so a crash leaves nothing of it.
//!
//! All parts form the file's first commit, whose damage a scan never takes for a torn tail.

use super::LogAppender;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::record::RecordFile;

/// A step copies this many times what the active segment has grown since the last one. That growth must be copied
/// too, and adds at most a third to the copy.
const GROWTH_FACTOR: u64 = 4;

/// A step copies this fraction of a segment besides, which is 1 MiB by default.
const STEP_FRACTION_DIVISOR: u64 = 128;

pub(crate) struct Successor {
    appender: LogAppender,
    /// The pending batches before this offset of the active segment have been copied.
    copied_offset: u64,
    /// The size of the active segment at the last step.
    active_bytes: u64,
}

impl Successor {
    pub fn create(directory: &DataDirectory, active: &LogAppender) -> Result<Self> {
        Ok(Self {
            appender: LogAppender::create(directory, active.last_proposal().cloned())?,
            copied_offset: 0,
            active_bytes: active.commits.written_bytes(),
        })
    }

    /// Adds the next pending batches of `active` to the open commit, in their order. Returns true if none is left.
    pub fn copy_batches(&mut self, active: &LogAppender, segment_bytes: u64) -> bool {
        let active_bytes = active.commits.written_bytes();
        let step_bytes = segment_bytes / STEP_FRACTION_DIVISOR
            + GROWTH_FACTOR * (active_bytes - self.active_bytes);
        let max_bytes = self.appender.commits.buffered_bytes() as u64 + step_bytes;
        self.active_bytes = active_bytes;
        for (offset, batch) in active.list_pending_entries() {
            if *offset < self.copied_offset {
                continue;
            }
            if self.appender.commits.buffered_bytes() as u64 > max_bytes {
                return false;
            }
            self.appender.add_batch(batch);
            self.copied_offset = offset + 1;
        }
        true
    }

    /// Writes the copied batches. Returns the file, whose sync now spares the publication a long one.
    pub fn write_batches(&mut self) -> Result<RecordFile> {
        self.appender.commits.write_records()?;
        Ok(self.appender.commits.file.clone())
    }

    /// Returns the unpublished segment that follows `active`, with all its pending batches.
    pub fn finish(
        mut self,
        directory: &DataDirectory,
        active: &LogAppender,
    ) -> Result<LogAppender> {
        if !self.appender.move_start(directory, active)? {
            directory.remove_temporary_file(&self.appender.commits.file.name)?;
            return active.create_successor(directory);
        }
        (active.list_pending_batches().iter()).for_each(|batch| self.appender.add_batch(batch));
        Ok(self.appender)
    }
}
