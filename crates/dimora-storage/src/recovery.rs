//! Brings the log, the journal and the executor to one consistent state after any stop.
//!
//! A torn tail is cut. Damage to the log and damage to the journal are kept apart, because only
//! the second loses votes:
//!
//! - A damaged journal is recorded in a marker file and replaced with an empty one.
//! - A damaged log keeps its journal and every intact record. The damaged segment is sealed for
//!   the scrub to repair, and the executor waits for the blocks that it lacks.
//!
//! Nothing is deleted: a file that cannot stay gets the suffix `.damaged`.

use dimora_types::{Height, RecoveredState};

use crate::commit::{Sequences, rewrite_commit};
use crate::error::{Result, tolerate_damage};
use crate::executor::Executor;
use crate::journal::{Journal, JournalContent};
use crate::layout::{
    DAMAGE_MARKER_NAME, JOURNAL_NAME, LOG_DAMAGE_MARKER_NAME, SEGMENT_NAMES, get_format_version,
};
use crate::log::{LogAppender, LogReader, SegmentScan};

pub(crate) struct RecoveredFiles {
    pub appender: LogAppender,
    pub log_sequence: u64,
    pub journal: Journal,
    pub has_damage_marker: bool,
}

/// With `has_new_snapshot`, a checkpoint beyond the log is no damage. The core still learns that the log may
/// lack batches that it has acked.
pub(crate) fn recover(
    log: &LogReader,
    executor: &mut Executor,
    has_new_snapshot: bool,
) -> Result<(RecoveredFiles, RecoveredState)> {
    let directory = &log.directory;
    let newest_height = log.list_segments().pop();
    let scan = log.activate_last_segment()?;
    if let Some(scan) = &scan
        && let Some(offset) = scan.last_commit_offset
    {
        rewrite_commit(&scan.segment.file, offset)?;
    }
    let height = executor.ledger().height();
    if height + 1 < log.get_first_height() {
        tracing::warn!(
            height,
            "the log starts after the checkpoint, so execution waits for the blocks in between from the \
             archive or a peer; if none has them, restore a snapshot with `dimora backup restore`"
        );
    }
    let scanned_height = scan.as_ref().map(SegmentScan::last_height);
    let ends_at_newest_commit = scan.as_ref().is_some_and(|scan| {
        Some(scan.segment.first_height) == newest_height && scan.last_height() >= height
    });
    let mut sequences = scan.as_ref().map(|it| it.sequences).unwrap_or_default();
    let content = Journal::read(directory, sequences, ends_at_newest_commit);
    let has_journal = directory.contains_file(JOURNAL_NAME)?;
    let mut content = match content {
        Err(error) if error.is_damage() && !has_journal => None,
        content => tolerate_damage(content)?,
    };
    // The first start creates the journal before the log, and may have stopped between the two.
    let is_new = newest_height.is_none()
        && height == 0
        && match &content {
            Some(content) => content.sequences.journal == 0,
            None => !has_journal,
        };
    let is_log_intact = ends_at_newest_commit
        && scan.as_ref().is_some_and(|it| it.damage_offset.is_none())
        && (content.as_ref()).is_none_or(|it| it.sequences.log <= sequences.log);
    if !is_log_intact && !is_new {
        directory.write_value(LOG_DAMAGE_MARKER_NAME, &height)?;
        if !has_new_snapshot {
            tracing::warn!(
                "the log is damaged; the node keeps its intact records and fetches the rest"
            );
            executor.shared_state().damage.count_finding();
        }
    }
    let orphan_records = (content.as_mut()).map(|it| std::mem::take(&mut it.orphan_records));
    let (journal, journal_records) = resume_journal(log, content, is_new, &mut sequences)?;

    // It cuts a torn tail, which would be damage once a segment of an older version is sealed.
    let resumed = (scan.as_ref().filter(|_| is_log_intact)).map(LogAppender::resume);
    let current = resumed.transpose()?.filter(|appender| {
        let file = &appender.commits.file;
        file.version == get_format_version(&file.name)
    });
    let appender = match current {
        Some(appender) => appender,
        None if scanned_height >= Some(height) => {
            let last_proposal = scan.as_ref().and_then(|it| it.last_proposal.clone());
            let appender = LogAppender::create(directory, last_proposal)?;
            start_segment(log, appender, scan.as_ref(), sequences)?
        }
        None => {
            if let Some(last_height) = scanned_height.filter(|_| has_new_snapshot) {
                log.add_gap(last_height + 1)?;
            }
            let appender = LogAppender::create(directory, executor.last_proposal().cloned())?;
            start_segment(log, appender, scan.as_ref(), sequences)?
        }
    };
    executor.execute_log(appender.last_height())?;

    let state = RecoveredState {
        last_proposal: appender.last_proposal().cloned(),
        pending_batches: appender.list_pending_batches(),
        journal_records,
        orphan_records: orphan_records.unwrap_or_default(),
        is_damaged: directory.contains_file(DAMAGE_MARKER_NAME)?,
        is_log_damaged: directory.contains_file(LOG_DAMAGE_MARKER_NAME)?,
    };
    let files = RecoveredFiles {
        appender,
        log_sequence: sequences.log,
        journal,
        has_damage_marker: state.is_damaged || state.is_log_damaged,
    };
    Ok((files, state))
}

/// Raises `sequences` to those of the journal, which a damaged log may lack.
fn resume_journal(
    log: &LogReader,
    content: Option<JournalContent>,
    is_new: bool,
    sequences: &mut Sequences,
) -> Result<(Journal, Vec<Vec<u8>>)> {
    let directory = &log.directory;
    if let Some(content) = content {
        sequences.log = sequences.log.max(content.sequences.log);
        sequences.journal = content.sequences.journal;
        return content.resume(directory);
    }
    if !is_new {
        tracing::warn!("the journal is lost, so the node abstains until its votes are obsolete");
        directory.write_value(DAMAGE_MARKER_NAME, &log.get_last_height())?;
        directory.quarantine_file(JOURNAL_NAME)?;
    }
    Ok((Journal::replace(directory, &[], *sequences)?, Vec::new()))
}

/// Makes the segment of `appender` the active one, with the pending batches of `scan`.
fn start_segment(
    log: &LogReader,
    mut appender: LogAppender,
    scan: Option<&SegmentScan>,
    sequences: Sequences,
) -> Result<LogAppender> {
    let mut first_quarantined_height = appender.last_height() + 1;
    if let Some(scan) = scan {
        for (_, batch) in scan.read_pending_batches()? {
            appender.add_batch(&batch);
        }
        if scan.segment.first_height == first_quarantined_height {
            // It holds no block, and the new segment replaces it atomically.
            appender.copy_certificates(&scan.segment)?;
            first_quarantined_height += 1;
        }
    }
    quarantine_segments(log, first_quarantined_height)?;
    log.activate_segment(appender.publish(&log.directory, sequences)?);
    Ok(appender)
}

fn quarantine_segments(log: &LogReader, first_height: Height) -> Result<()> {
    let heights = log.list_segments().into_iter().rev();
    for height in heights.filter(|height| *height >= first_height) {
        for directory in log.list_directories() {
            directory.quarantine_file(&SEGMENT_NAMES.format_name(height))?;
        }
        log.forget_segment(height);
    }
    Ok(())
}
