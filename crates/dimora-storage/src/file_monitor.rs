//! Notices the files that another process deletes or replaces while the store is open.
//!
//! An open file is written again from its handle. A sealed segment or an evidence file is usually
//! closed, so its loss starts the same repair as damage would.

use std::collections::BTreeSet;

use crate::error::Result;
use crate::layout::{EVIDENCE_NAMES, SEGMENT_NAMES};
use crate::reader::Reader;

/// It never calls the archive, and waits for no peer.
pub struct FileMonitor {
    reader: Reader,
}

impl FileMonitor {
    pub fn new(reader: Reader) -> Self {
        Self { reader }
    }

    /// Returns false if an open file is still missing, which [`Reader::has_missing_file`] then reports.
    pub fn check_files(&self) -> Result<bool> {
        let directory = &self.reader.log.directory;
        let is_complete = directory.restore_open_files();
        let listed_names: BTreeSet<_> = directory.list_files()?.into_iter().collect();
        // A listing can miss a file that is published meanwhile.
        let is_absent =
            |name: String| Ok(!listed_names.contains(&name) && !directory.contains_file(&name)?);
        self.check_segments(is_absent)?;
        self.check_evidence(is_absent)?;
        Ok(is_complete)
    }

    /// Has the newest missing segment repaired out of turn, since a repair needs the segment after it.
    fn check_segments(&self, is_absent: impl Fn(String) -> Result<bool>) -> Result<()> {
        let log = &self.reader.log;
        for heights in log.list_local_ranges().into_iter().rev() {
            // The retention changes the log before it removes a file.
            if is_absent(SEGMENT_NAMES.format_name(heights.start))?
                && !self.reader.state.damage.contains_blocks(&heights)
                && log.list_local_ranges().contains(&heights)
            {
                log.report_suspect_block(heights.start);
                break;
            }
        }
        Ok(())
    }

    fn check_evidence(&self, is_absent: impl Fn(String) -> Result<bool>) -> Result<()> {
        let evidence = self.reader.state.history.evidence();
        for view in evidence.list_saved_views() {
            if is_absent(EVIDENCE_NAMES.format_name(view.0))? && evidence.record_missing_view(view)
            {
                self.reader.state.damage.count_finding();
            }
        }
        Ok(())
    }
}
