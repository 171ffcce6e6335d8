//! Brings the log, the journal and the executor to one consistent height after any stop.
//!
//! A torn tail is cut. If durable data is lost, the node may have signed messages that it no
//! longer knows. Recovery then records that in a marker file, empties the journal, and starts a
//! new segment after the last block that the executor reached. It deletes no block: a damaged
//! segment stays for repair, and segments beyond the executor get the suffix `.damaged`.

use std::sync::Arc;

use dimora_types::{Height, RecoveredState};

use crate::commit::Sequences;
use crate::error::{Result, tolerate_damage};
use crate::executor::Executor;
use crate::journal::{JOURNAL_NAME, Journal};
use crate::log::{LogAppender, LogReader, SEGMENT_NAMES, SegmentScan};

/// Exists from the discovery of damage until the core replaces the journal.
pub(crate) const DAMAGE_MARKER_NAME: &str = "recovering";

pub(crate) struct RecoveredFiles {
    pub appender: LogAppender,
    pub log_sequence: u64,
    pub journal: Journal,
    pub is_damaged: bool,
}

pub(crate) fn recover(
    log: &LogReader,
    executor: &mut Executor,
) -> Result<(RecoveredFiles, RecoveredState)> {
    let directory = &log.directory;
    let is_new = log.list_segments().is_empty();
    let scan = log.activate_last_segment()?;
    if let Some(scan) = &scan {
        // A checkpoint that replay writes must not be ahead of the durable log.
        scan.segment.file.sync()?;
    }
    executor.replay_log()?;
    let height = executor.ledger().height();
    let intact_scan =
        scan.filter(|scan| scan.damage_offset.is_none() && scan.last_height() == height);
    let resumed = intact_scan.map(|scan| tolerate_damage(resume_files(log, &scan)));
    let (mut files, journal_records) = match resumed.transpose()?.flatten() {
        Some(resumed) => resumed,
        None => {
            if !(is_new && height == 0 && is_journal_unused(log)?) {
                tracing::warn!(height, "durable data was lost; the log continues from here");
                directory.write_value(DAMAGE_MARKER_NAME, &height)?;
            }
            (restart_files(log, executor)?, Vec::new())
        }
    };
    files.is_damaged = directory.contains_file(DAMAGE_MARKER_NAME)?;
    let state = RecoveredState {
        last_proposal: executor.last_proposal().cloned(),
        pending_batches: files.appender.list_pending_batches(),
        journal_records,
        is_damaged: files.is_damaged,
        is_log_damaged: false,
    };
    Ok((files, state))
}

fn resume_files(log: &LogReader, scan: &SegmentScan) -> Result<(RecoveredFiles, Vec<Vec<u8>>)> {
    let (journal, records) = Journal::recover(&log.directory, scan.sequences)?;
    let (appender, log_sequence) = (LogAppender::resume(scan)?, scan.sequences.log);
    Ok((
        RecoveredFiles {
            appender,
            log_sequence,
            journal,
            is_damaged: false,
        },
        records,
    ))
}

/// The first start creates the journal before the log, and may have stopped between the two.
fn is_journal_unused(log: &LogReader) -> Result<bool> {
    if !log.directory.contains_file(JOURNAL_NAME)? {
        return Ok(true);
    }
    let recovered = tolerate_damage(Journal::recover(&log.directory, Sequences::default()))?;
    Ok(recovered.is_some_and(|(journal, _)| journal.sequence == 0))
}

fn restart_files(log: &LogReader, executor: &Executor) -> Result<RecoveredFiles> {
    let journal = Journal::replace(&log.directory, &[], Sequences::default())?;
    quarantine_segments(log, executor.ledger().height() + 1)?;
    let last_proposal = executor.last_proposal().map(Arc::clone);
    let mut appender = LogAppender::create(&log.directory, last_proposal)?;
    log.activate_segment(appender.publish(&log.directory, Sequences::default())?);
    Ok(RecoveredFiles {
        appender,
        log_sequence: 0,
        journal,
        is_damaged: false,
    })
}

fn quarantine_segments(log: &LogReader, first_height: Height) -> Result<()> {
    for height in log
        .list_segments()
        .into_iter()
        .rev()
        .filter(|height| *height >= first_height)
    {
        let name = SEGMENT_NAMES.format_name(height);
        for directory in log.list_directories() {
            if directory.contains_file(&name)? {
                directory.rename_file(&name, &format!("{name}.damaged"))?;
            }
        }
        log.forget_segment(height);
    }
    Ok(())
}
