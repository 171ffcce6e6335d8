//! Verifies the checksums of a directory's files.

use dimora_types::{Evidence, Height};
use rayon::prelude::*;

use super::VerifyError;
use crate::commit::{Commit, CommitScanner};
use crate::directory::{COPY_SUFFIX, DataDirectory};
use crate::error::{Result, StorageError};
use crate::headers::{HEADER_NAMES, read_headers};
use crate::identity::IDENTITY_NAME;
use crate::ids::PageFile;
use crate::index::Run;
use crate::journal::JOURNAL_NAME;
use crate::log::LogReader;
use crate::record::{FILE_HEADER_BYTES, RecordKind};
use crate::state::{CHECKPOINT_NAME, EVIDENCE_NAMES, HISTORY_NAME, StoredHistory, StoredState};

/// Checks the files that execution derives, and both copies of each value that has two.
pub(super) fn check_derived_files(
    directory: &DataDirectory,
    state: Option<&StoredState>,
    history: Option<&StoredHistory>,
) -> Result<()> {
    for name in directory.list_files()? {
        let first_name = name.strip_suffix(COPY_SUFFIX).unwrap_or(&name);
        if [CHECKPOINT_NAME, HISTORY_NAME, IDENTITY_NAME].contains(&first_name) {
            let file = directory.open_file(&name)?;
            file.read_record(FILE_HEADER_BYTES, RecordKind::Value)?;
        } else if EVIDENCE_NAMES.parse_name(&name).is_some() {
            directory.read_value::<Evidence>(&name)?;
        } else if HEADER_NAMES.parse_name(&name).is_some() {
            read_headers(directory, &name)?;
        }
    }
    if let Some(state) = state {
        state.id_runs.iter().try_for_each(Run::verify_checksums)?;
        let page_files = state.page_files.par_iter();
        page_files.try_for_each(PageFile::verify_digest)?;
    }
    let mut history_runs = history.into_iter().flat_map(|it| it.runs.iter());
    history_runs.try_for_each(Run::verify_checksums)
}

/// Activates the last segment and returns the length of its torn tail. The log must reach the commit
/// `durable_sequence` and the block `manifest_height`.
pub(crate) fn open_log(
    log: &LogReader,
    durable_sequence: u64,
    manifest_height: Height,
    checks_files: bool,
) -> Result<u64, VerifyError> {
    let first_height = log.list_segments().pop().ok_or(VerifyError::NoLog)?;
    let scan = log.scan_segment(first_height)?;
    let size_bytes = scan.segment.file.get_size()?;
    let torn_tail_bytes = size_bytes.saturating_sub(scan.valid_bytes);
    scan.check_damage()?;
    if scan.sequences.log < durable_sequence || scan.last_height() < manifest_height {
        return Err(scan.segment.file.report_damage(scan.valid_bytes).into());
    }
    log.activate_segment(scan.segment);
    if log.get_last_height() < first_height - 1 {
        return Err(StorageError::MissingBlock(first_height).into());
    }
    if checks_files {
        for heights in log.list_sealed_ranges() {
            log.scan_segment(heights.start)?.check_damage()?;
        }
    }
    Ok(torn_tail_bytes)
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
    // A running node overwrites the file. If it wrote the later commit, this one is now complete.
    if scanner.has_stopped_at_damage()? && scanner.read_commit()?.is_none() {
        return Err(file.report_damage(scanner.valid_bytes()));
    }
    Ok(durable_sequence)
}
