//! Reads the files of an earlier backup, so that a repeated one keeps only those that are intact.

use std::collections::BTreeSet;

use dimora_types::{ClusterFile, Evidence, Height};

use super::create::check_cancellation;
use super::{BackupOptions, BackupScope};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::log::{LogReader, SEGMENT_NAMES, SegmentScan};
use crate::record::RecordFile;
use crate::state::{EVIDENCE_NAMES, StoredHistory, StoredState};

#[derive(Default)]
pub(super) struct EarlierFiles {
    /// The first heights of the segments, up to and including the first damaged one.
    pub segment_heights: Vec<Height>,
    pub damaged_height: Option<Height>,
    /// The salt and the size of each intact file of the id log, the history and the evidence.
    intact_files: BTreeSet<(u64, u64)>,
}

impl EarlierFiles {
    pub fn check(
        backup: &DataDirectory,
        cluster: &ClusterFile,
        options: &BackupOptions,
    ) -> Result<Self> {
        let mut files = Self::default();
        // A snapshot keeps no segment.
        if options.scope == BackupScope::Full {
            let heights = backup.list_heights(SEGMENT_NAMES)?;
            let progress = options
                .progress
                .start_task("checking the earlier log", heights.len() as u64);
            for height in heights {
                progress.add_work(1);
                check_cancellation(&options.is_cancelled)?;
                files.segment_heights.push(height);
                if tolerate_damage(check_segment(backup, height))?.is_none() {
                    files.damaged_height = Some(height);
                    break;
                }
            }
        }
        let state = tolerate_damage(StoredState::read(backup, cluster))?.flatten();
        let page_files = state.map_or(Vec::new(), |state| state.page_files);
        let progress = options
            .progress
            .start_task("checking the earlier id log", page_files.len() as u64);
        for pages in page_files {
            progress.add_work(1);
            check_cancellation(&options.is_cancelled)?;
            files.record_check(&pages.file, pages.verify_digest())?;
        }
        let history = tolerate_damage(StoredHistory::read(backup))?.flatten();
        for run in history.iter().flat_map(|history| history.runs.iter()) {
            files.record_check(&run.file, run.verify_checksums())?;
        }
        for view in backup.list_numbers(EVIDENCE_NAMES)? {
            let name = EVIDENCE_NAMES.format_name(view);
            if tolerate_damage(backup.read_value::<Evidence>(&name))?.is_some() {
                files.record_check(&backup.open_file(&name)?, Ok(()))?;
            }
        }
        Ok(files)
    }

    fn record_check(&mut self, file: &RecordFile, result: Result<()>) -> Result<()> {
        if tolerate_damage(result)?.is_some() {
            self.intact_files.insert((file.salt, file.get_size()?));
        }
        Ok(())
    }

    /// Returns true if the backup has a whole and intact copy of `file`.
    pub fn has_copy(&self, file: &RecordFile) -> bool {
        (file.get_size()).is_ok_and(|size| self.intact_files.contains(&(file.salt, size)))
    }
}

/// Fails unless `log` has the last block of the backup `earlier`. That block's digest covers all
/// blocks before it.
pub(super) fn check_same_chain(earlier: &DataDirectory, log: &LogReader) -> Result<()> {
    let scan = LogReader::open(earlier.clone(), None)?.activate_last_segment()?;
    let Some(expected) = scan.and_then(|scan| scan.last_proposal) else {
        return Ok(());
    };
    let height = expected.block_height();
    let actual = match log.list_segments().contains(&(height + 1)) {
        true => log.read_segment_start(height + 1)?,
        false => Some(log.find_block(height)?.record.proposal),
    };
    if actual.is_none_or(|actual| actual.digest() != expected.digest()) {
        return Err(StorageError::DivergentSource(height));
    }
    Ok(())
}

fn check_segment(backup: &DataDirectory, first_height: Height) -> Result<()> {
    let file = backup.open_file(&SEGMENT_NAMES.format_name(first_height))?;
    let scan = SegmentScan::scan_file(file, first_height)?;
    scan.segment.file.release_cache();
    scan.check_damage()?;
    // Damage to the last commit looks like a torn tail.
    if scan.valid_bytes < scan.segment.file.get_size()? {
        return Err(scan.segment.file.report_damage(scan.valid_bytes));
    }
    Ok(())
}
