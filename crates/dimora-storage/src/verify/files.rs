//! Verifies the checksums of a directory's files.

use dimora_types::{Evidence, Height};
use rayon::prelude::*;

use super::VerifyError;
use crate::commit::{Commit, CommitScanner};
use crate::directory::{COPY_SUFFIX, DataDirectory};
use crate::error::{Result, StorageError};
use crate::headers::{HEADER_NAMES, read_headers};
use crate::identity::IDENTITY_NAME;
use crate::journal::JOURNAL_NAME;
use crate::log::LogReader;
use crate::progress::ProgressReporter;
use crate::record::{FILE_HEADER_BYTES, RecordKind};
use crate::state::{CHECKPOINT_NAME, EVIDENCE_NAMES, HISTORY_NAME, StoredHistory, StoredState};
use crate::unconfirmed::UNCONFIRMED_NAME;

/// Checks the files that execution derives, and both copies of each value that has two.
pub(super) fn check_derived_files(
    directory: &DataDirectory,
    state: Option<&StoredState>,
    history: Option<&StoredHistory>,
    reporter: &ProgressReporter,
) -> Result<()> {
    for name in directory.list_files()? {
        let first_name = name.strip_suffix(COPY_SUFFIX).unwrap_or(&name);
        if [
            CHECKPOINT_NAME,
            HISTORY_NAME,
            IDENTITY_NAME,
            UNCONFIRMED_NAME,
        ]
        .contains(&first_name)
        {
            let file = directory.open_file(&name)?;
            file.read_record(FILE_HEADER_BYTES, RecordKind::Value)?;
        } else if EVIDENCE_NAMES.parse_name(&name).is_some() {
            directory.read_value::<Evidence>(&name)?;
        } else if HEADER_NAMES.parse_name(&name).is_some() {
            read_headers(directory, &name)?;
        }
    }
    let page_files = state.map_or(&[][..], |state| &state.page_files);
    let progress = reporter.start_task("checking the id log", page_files.len() as u64);
    page_files
        .par_iter()
        .try_for_each(|it| it.verify_digest().map(|()| progress.add_work(1)))?;

    let id_runs = state.into_iter().flat_map(|state| &state.id_runs);
    let history_runs = history.into_iter().flat_map(|it| it.runs.iter());
    let runs: Vec<_> = id_runs.chain(history_runs).collect();
    let progress = reporter.start_task("checking the indexes", runs.len() as u64);
    runs.par_iter()
        .try_for_each(|it| it.verify_checksums().map(|()| progress.add_work(1)))
}

/// Activates the last segment and returns the length of its torn tail. The log must reach the commit
/// `durable_sequence` and the block `manifest_height`.
pub(crate) fn open_log(
    log: &LogReader,
    durable_sequence: u64,
    manifest_height: Height,
) -> Result<u64, VerifyError> {
    let first_height = log.list_segments().pop().ok_or(VerifyError::NoLog)?;
    let scan = log.scan_segment(first_height)?;
    let (file, end) = (&scan.segment.file, scan.valid_bytes);
    let tail = file.read_bytes(end, file.get_size()?.saturating_sub(end) as usize)?;
    // Trailing zeros are preallocated space.
    let last_index = tail.iter().rposition(|byte| *byte != 0);
    let torn_tail_bytes = last_index.map_or(0, |index| index as u64 + 1);
    scan.check_damage()?;
    if scan.sequences.log < durable_sequence || scan.last_height() < manifest_height {
        return Err(scan.segment.file.report_damage(scan.valid_bytes).into());
    }
    log.activate_segment(scan.segment);
    if log.get_last_height() < first_height - 1 {
        return Err(StorageError::MissingBlock(first_height).into());
    }
    Ok(torn_tail_bytes)
}

/// Checks the sealed segments.
pub(crate) fn check_segments(log: &LogReader, reporter: &ProgressReporter) -> Result<()> {
    let ranges = log.list_sealed_ranges();
    let progress = reporter.start_task("checking the log", ranges.len() as u64);
    for heights in ranges {
        let scan = log.scan_segment(heights.start)?;
        scan.segment.file.release_cache();
        scan.check_damage()?;
        progress.add_work(1);
    }
    Ok(())
}

/// Returns the last log commit that the journal proves to have been durable. A backup has no
/// journal.
pub(super) fn check_journal(directory: &DataDirectory) -> Result<u64> {
    if !directory.contains_file(JOURNAL_NAME)? {
        return Ok(0);
    }
    let file = directory.open_file(JOURNAL_NAME)?;
    let mut scanner = CommitScanner::new(&file)?;
    let (mut durable_sequence, mut previous_sequence) = (0, 0);
    while let Some(Commit { sequences, .. }) = scanner.read_commit()? {
        let is_concurrent = sequences.log == sequences.journal;
        durable_sequence = if is_concurrent {
            previous_sequence
        } else {
            sequences.log
        };
        previous_sequence = sequences.log;
    }
    if scanner.has_stopped_at_damage()? && !scanner.has_completed_commit()? {
        return Err(file.report_damage(scanner.valid_bytes()));
    }
    Ok(durable_sequence)
}
