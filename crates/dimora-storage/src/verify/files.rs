//! Verifies the checksums of a directory's files.

use dimora_types::ClusterFile;
use rayon::prelude::*;

use super::VerifyError;
use crate::commit::{Commit, CommitScanner};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::PageFile;
use crate::index::Run;
use crate::journal::JOURNAL_NAME;
use crate::log::{LogReader, SegmentScan};
use crate::state::{CHECKPOINT_NAME, Checkpoint, EVIDENCE_NAMES};

/// Returns the checkpoint, if there is one. Without `checks_files` a damaged one is ignored.
pub(super) fn read_checkpoint(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    checks_files: bool,
) -> Result<Option<Checkpoint>> {
    if !directory.contains_file(CHECKPOINT_NAME)? {
        return Ok(None);
    }
    if !checks_files {
        return crate::error::tolerate_damage(directory.read_value(CHECKPOINT_NAME));
    }
    let (checkpoint, files) = Checkpoint::read_with_files(directory, cluster)?;
    let mut runs = files.id_runs.iter().chain(&files.history_runs);
    runs.try_for_each(Run::verify_checksums)?;
    let page_files = files.page_files.par_iter();
    page_files.try_for_each(PageFile::verify_digest)?;
    for view in directory.list_numbers(EVIDENCE_NAMES)? {
        directory.read_value::<dimora_types::Evidence>(&EVIDENCE_NAMES.format_name(view))?;
    }
    Ok(Some(checkpoint))
}

/// Activates the last segment and returns the length of its torn tail.
pub(super) fn open_log(
    log: &LogReader,
    durable_sequence: u64,
    checks_files: bool,
) -> Result<u64, VerifyError> {
    let first_height = log.list_segments().pop().ok_or(VerifyError::NoLog)?;
    let scan = log.scan_segment(first_height)?;
    let torn_tail_bytes = scan
        .segment
        .file
        .get_size()?
        .saturating_sub(scan.valid_bytes);
    check_scan(&scan)?;
    if scan.sequences.log < durable_sequence {
        return Err(scan.segment.file.report_damage(scan.valid_bytes).into());
    }
    log.activate_segment(scan.segment);
    if checks_files {
        for heights in log.list_sealed_ranges() {
            check_scan(&log.scan_segment(heights.start)?)?;
        }
    }
    Ok(torn_tail_bytes)
}

fn check_scan(scan: &SegmentScan) -> Result<()> {
    scan.damage_offset.map_or(Ok(()), |offset| {
        Err(scan.segment.file.report_damage(offset))
    })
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
