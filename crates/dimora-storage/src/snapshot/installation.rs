//! Replaces the state of a store that is being opened with a fetched snapshot. It changes neither the
//! journal nor a block.
//!
//! Each step can be repeated, and the snapshot's checkpoint is removed last. So a start that follows a crash
//! completes the installation. The recovery in between begins a segment after the snapshot's block.

use dimora_types::Height;

use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::layout::{CHECKPOINT_NAME, FileKind, SNAPSHOT_PREFIX};
use crate::log::LogReader;
use crate::maintenance::remove_segment;
use crate::state::{Checkpoint, StateSource, read_checkpoint};

/// Returns the height of the installed snapshot, if there is one. The files of an incomplete one stay.
pub(crate) fn install_snapshot(log: &LogReader, source: &StateSource) -> Result<Option<Height>> {
    let directory = &source.directory;
    let fetched = directory.with_prefix(SNAPSHOT_PREFIX);
    if !fetched.contains_file(CHECKPOINT_NAME)? {
        return Ok(None);
    }
    let checkpoint = tolerate_damage(fetched.read_value::<Checkpoint>(CHECKPOINT_NAME))?;
    let Some(checkpoint) = checkpoint else {
        fetched.remove_file(CHECKPOINT_NAME)?;
        return Ok(None);
    };
    let height = checkpoint.height();
    // The node may have executed blocks between the end of the fetch and its stop.
    let stored = tolerate_damage(read_checkpoint(directory))?.flatten();
    if stored.is_some_and(|stored| stored.height() > height) || height + 1 < log.get_first_height()
    {
        remove_snapshot(&fetched)?;
        return Ok(None);
    }
    tracing::info!(height, "installing the fetched snapshot");
    // A generation only grows, so a new file also serves the previous checkpoint.
    for name in fetched.list_files()? {
        if matches!(FileKind::parse_name(&name), Some(FileKind::Pages(_))) {
            directory.rename_without_sync(&format!("{SNAPSHOT_PREFIX}{name}"), &name)?;
        }
    }
    directory.sync()?;
    // The entries and the evidence of the skipped blocks are missing until the rebuild.
    source.shared.history.lock_entries().record_loss(height);
    source.shared.write_history_checkpoint()?;
    directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
    Ok(Some(height))
}

/// Call it after the recovery. An empty node's first segment is removed, so that its log starts
/// after the snapshot at `height` and has no gap.
pub(crate) fn finish_installation(log: &LogReader, height: Height) -> Result<()> {
    if let [first_height, last_height] = log.list_segments()[..]
        && last_height == height + 1
        && let Some(scan) = tolerate_damage(log.scan_segment(first_height))?
        && scan.damage_offset.is_none()
        && scan.last_height() < first_height
    {
        log.forget_segment(first_height);
        remove_segment(&log.directory, first_height)?;
    }
    remove_snapshot(&log.directory.with_prefix(SNAPSHOT_PREFIX))
}

fn remove_snapshot(fetched: &DataDirectory) -> Result<()> {
    fetched.remove_file(CHECKPOINT_NAME)?;
    fetched.sync()?;
    fetched.remove_all_files()
}
