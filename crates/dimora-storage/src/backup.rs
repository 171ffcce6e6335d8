//! Copies a data directory, also while its node runs. Restoring is the same copy in reverse.
//!
//! The checkpoint is opened first and the log is copied last, so the copied log reaches the
//! checkpoint. The journal is left out: a node that starts on a copy must not trust its old
//! votes, and without a journal it recovers as from a damaged disk.
//!
//! The id index is left out too, because no certificate covers it. A node that starts on a copy
//! builds it from the pages of the id log, which it checks against the checkpoint's state.

use std::sync::Arc;

use dimora_types::{ClusterFile, Height};

use crate::disk::Disk;
use crate::error::{Result, StorageError};
use crate::ids::IdCheckpoint;
use crate::log::LogReader;
use crate::state::{CHECKPOINT_NAME, Checkpoint, EVIDENCE_NAMES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupScope {
    /// Every block, the archived ones included.
    Full,
    /// The checkpoint with its id window, and the log from there: enough for a node to join.
    Snapshot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct BackupReport {
    /// The oldest block in the copy.
    pub first_height: Height,
    pub checkpoint_height: Height,
    pub segment_count: u64,
    pub copied_bytes: u64,
}

/// Copies `source` and its `archive` into the empty `target`. It checks no record: verify the
/// copy with [`crate::verify_ledger`].
pub fn copy_store(
    source: Arc<dyn Disk>,
    archive: Option<Arc<dyn Disk>>,
    target: Arc<dyn Disk>,
    cluster: &ClusterFile,
    scope: BackupScope,
) -> Result<BackupReport> {
    let open_log =
        || LogReader::open_disks(source.clone(), archive.clone(), cluster, rand::random());
    let source = open_log()?.directory;
    let target = source.with_disk(target);
    if let Some(name) = target.list_files()?.pop() {
        return Err(StorageError::NonEmptyTarget(name));
    }
    let has_checkpoint = source.contains_file(CHECKPOINT_NAME)?;
    let state = has_checkpoint
        .then(|| Checkpoint::read_with_files(&source, cluster))
        .transpose()?;
    let checkpoint_height = state
        .as_ref()
        .map_or(0, |(checkpoint, _)| checkpoint.height());
    let mut report = BackupReport {
        checkpoint_height,
        ..BackupReport::default()
    };

    let log = open_log()?;
    let mut first_heights = log.list_segments();
    if first_heights.is_empty() {
        return Err(StorageError::MissingBlock(1));
    }
    if scope == BackupScope::Snapshot {
        // The checkpoint's own block is kept, because its certificate authenticates the state.
        let count = first_heights.partition_point(|height| *height <= checkpoint_height);
        first_heights.drain(..count.saturating_sub(1));
    }
    report.first_height = first_heights[0];
    for first_height in first_heights {
        report.copied_bytes += target.copy_file(&log.open_segment_file(first_height)?.1)?;
        report.segment_count += 1;
    }
    for view in source.list_numbers(EVIDENCE_NAMES)? {
        report.copied_bytes +=
            target.copy_file(&source.open_file(&EVIDENCE_NAMES.format_name(view))?)?;
    }
    if let Some((mut checkpoint, files)) = state {
        let runs = files.history_runs.iter().map(|run| &run.file);
        for file in runs.chain(files.page_files.iter().map(|pages| &pages.file)) {
            report.copied_bytes += target.copy_file(file)?;
        }
        checkpoint.ids = IdCheckpoint::default();
        target.write_value(CHECKPOINT_NAME, &checkpoint)?;
    }
    Ok(report)
}
