//! Verifies the checksums of a directory's files.

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{ClusterFile, Evidence, Height};
use rayon::prelude::*;

use super::{VerifyError, VerifyOptions};
use crate::backup::Manifest;
use crate::commit::{Commit, CommitScanner};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::headers::read_headers;
use crate::ids::PageFile;
use crate::index::Run;
use crate::layout::{
    CHECKPOINT_NAME, COPY_SUFFIX, EVIDENCE_NAMES, GAPS_NAME, HEADER_NAMES, HISTORY_NAME,
    IDENTITY_NAME, JOURNAL_NAME, OUTCOME_NAMES, UNCONFIRMED_NAME,
};
use crate::log::LogReader;
use crate::outcomes::BlockRecord;
use crate::record::{FILE_HEADER_BYTES, RecordKind};
use crate::state::{StoredHistory, StoredState};

/// The files of a directory at one moment. They stay readable if a running node removes them.
pub(super) struct OpenFiles {
    /// The last log commit that the journal proves to have been durable.
    pub durable_sequence: u64,
    pub evidence_views: Vec<u64>,
    pub state: Option<StoredState>,
    pub history: Option<StoredHistory>,
    /// The segments after the last gap that a snapshot has left.
    pub log: Arc<LogReader>,
    /// Each such gap, with the segments before it.
    pub earlier_parts: Vec<(LogReader, Range<Height>)>,
}

impl OpenFiles {
    /// A running node keeps writing, so the files that refer to the log are read before it.
    pub fn open(
        directory: &DataDirectory,
        cluster: &ClusterFile,
        options: &VerifyOptions,
    ) -> Result<Self> {
        let (mut history, mut durable_sequence, mut evidence_views) = (None, 0, Vec::new());
        if options.checks_files {
            durable_sequence = check_journal(directory)?;
            evidence_views = directory.list_numbers(EVIDENCE_NAMES)?;
        }
        let state = match StoredState::read(directory, cluster) {
            Err(error) if error.is_damage() && !options.checks_files => None,
            result => result?,
        };
        if options.checks_files {
            history = StoredHistory::read(directory)?;
        }
        let log = Arc::new(LogReader::open(directory.clone(), options.archive.clone())?);
        log.select_archived_segments()?;
        let earlier_parts = log.split_at_gaps()?;
        for (part, _) in &earlier_parts {
            part.pin_segments(part.list_segments())?;
        }
        log.pin_segments(log.list_segments())?;
        let checkpoint_height = state.as_ref().map_or(0, |state| state.ledger.height());
        if checkpoint_height + 1 < log.get_first_height() {
            return Err(StorageError::MissingBlock(checkpoint_height + 1));
        }
        Ok(Self {
            durable_sequence,
            evidence_views,
            state,
            history,
            log,
            earlier_parts,
        })
    }
}

/// Checks the files that execution derives, and both copies of each value that has two.
pub(super) fn check_derived_files(
    directory: &DataDirectory,
    state: Option<&StoredState>,
    history: Option<&StoredHistory>,
) -> Result<()> {
    for name in directory.list_files()? {
        let first_name = name.strip_suffix(COPY_SUFFIX).unwrap_or(&name);
        if [
            CHECKPOINT_NAME,
            GAPS_NAME,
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
        } else if OUTCOME_NAMES.parse_name(&name).is_some() {
            match directory.read_value::<Vec<BlockRecord>>(&name) {
                // A running node may have replaced the file.
                Err(error) if error.is_missing_file() => {}
                result => drop(result?),
            }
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
/// `durable_sequence` and the last block of `manifest`.
pub(crate) fn open_log(
    log: &LogReader,
    durable_sequence: u64,
    manifest: &Manifest,
) -> Result<u64, VerifyError> {
    let first_height = log.list_segments().pop().ok_or(VerifyError::NoLog)?;
    let scan = log.scan_segment(first_height)?;
    let size_bytes = scan.segment.file.get_size()?;
    let torn_tail_bytes = size_bytes.saturating_sub(scan.valid_bytes);
    scan.check_damage()?;
    if scan.sequences.log < durable_sequence
        || scan.last_height() < manifest.last_height
        || (manifest.is_log_sealed() && torn_tail_bytes > 0)
    {
        return Err(scan.segment.file.report_damage(scan.valid_bytes).into());
    }
    log.activate_segment(scan.segment);
    if log.get_last_height() < first_height - 1 {
        return Err(StorageError::MissingBlock(first_height).into());
    }
    Ok(torn_tail_bytes)
}

/// Returns the last log commit that the journal proves to have been durable. A backup has no
/// journal.
fn check_journal(directory: &DataDirectory) -> Result<u64> {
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
