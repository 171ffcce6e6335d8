//! Copies a data directory into a new backup or an earlier one, also while its node runs.
//!
//! The checkpoints are opened first and the log last, so the copied log reaches them. The journal is
//! left out, because a node that starts on a copy must not trust old votes, and so is the id index,
//! which a restore builds. The earlier backup stays whole until the new one is.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{ClusterFile, Height, Timestamp};

use super::manifest::{MANIFEST_NAME, Manifest, check_completeness, read_manifest};
use super::source::{Source, has_copy};
use super::space::check_space;
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{IoContext, Result, StorageError};
use crate::identity::IDENTITY_NAME;
use crate::log::SEGMENT_NAMES;
use crate::reader::BACKUP_TIME_NAMES;
use crate::staging::{RetiredFiles, Staging, is_uncommitted, open_committed};
use crate::state::retry_read;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BackupScope {
    /// Every block, the archived ones included.
    #[default]
    Full,
    /// The checkpoint with its id window, and the log from there: enough for a node to join.
    Snapshot,
}

#[derive(Clone)]
pub struct BackupOptions {
    pub scope: BackupScope,
    /// Where the source's archived segments are.
    pub archive: Option<Arc<dyn Disk>>,
    /// The source of checksum salts. The default is random.
    pub seed: u128,
    /// Setting it ends the work with [`StorageError::Cancelled`].
    pub is_cancelled: Arc<AtomicBool>,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            scope: BackupScope::default(),
            archive: None,
            seed: rand::random(),
            is_cancelled: Arc::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct BackupReport {
    /// The oldest block in the backup.
    pub first_height: Height,
    pub last_height: Height,
    pub checkpoint_height: Height,
    pub segment_count: u64,
    pub copied_bytes: u64,
    /// The size of the files that an earlier backup in the same directory had copied.
    pub reused_bytes: u64,
}

/// Makes `target`, which is empty or an earlier backup, a backup of `source`. On any failure it
/// stays as it was.
pub fn create_backup(
    source: Arc<dyn Disk>,
    target: Arc<dyn Disk>,
    cluster: &ClusterFile,
    options: &BackupOptions,
) -> Result<BackupReport> {
    let device_id = source.get_device_id().add_context("open", "the source")?;
    let shares_disk = device_id.is_some() && target.get_device_id().ok() == Some(device_id);
    let target = DataDirectory::new(target, *cluster.cluster_id(), options.seed);
    let directory = open_committed(&target.with_disk(source))?;
    check_completeness(&directory)?;
    let earlier = read_earlier_manifest(&open_committed(&target)?, options.scope)?;
    let staging = Staging::begin(&target)?;
    let earlier_heights = target.list_numbers(SEGMENT_NAMES)?;
    let earlier_end = earlier.as_ref().map_or(0, |manifest| manifest.last_height);
    let mut source = retry_read(|| Source::open(&directory, cluster, options, &earlier_heights))?;
    source.check_id_log(&target)?;
    source.check_history(&target)?;

    let mut manifest = Manifest {
        scope: options.scope,
        last_height: 0,
        files: Vec::new(),
    };
    let mut new_files = Vec::new();
    let mut kept_names: Vec<_> = (source.kept_heights.iter())
        .map(|height| SEGMENT_NAMES.format_name(*height))
        .collect();
    for (name, file) in source.list_state_files(&directory)? {
        if has_copy(&target, &name, &file) {
            kept_names.push(name);
        } else {
            new_files.push((name, file));
        }
    }
    for name in kept_names {
        let size_bytes = target.open_file(&name)?.get_size()?;
        manifest.files.push((name, size_bytes));
    }
    let reused_bytes: u64 = manifest.files.iter().map(|(_, size)| size).sum();
    let mut required_bytes = source
        .state
        .as_ref()
        .map_or(0, |it| it.checkpoint.ledger.len() as u64);
    for (_, file) in &new_files {
        required_bytes += file.get_size()?;
    }
    for index in 0..source.segments.len() {
        required_bytes += source.open_segment(index)?.get_size()?;
    }
    let ledger_bytes = shares_disk.then_some(required_bytes + reused_bytes);
    check_space(&target, required_bytes, ledger_bytes)?;

    manifest.last_height = source.copy_segments(&staging.files, earlier_end, options)?;
    for (name, file) in &new_files {
        check_cancellation(&options.is_cancelled)?;
        staging.files.copy_file_as(file, name)?;
    }
    source.write_checkpoints(&staging.files)?;
    for name in staging.files.list_files()? {
        let size_bytes = staging.files.open_file(&name)?.get_size()?;
        manifest.files.push((name, size_bytes));
    }
    staging.files.write_value(MANIFEST_NAME, &manifest)?;
    let mut removed_names: Vec<_> = (earlier.into_iter().flat_map(|it| it.files))
        .map(|(name, _)| name)
        .collect();
    removed_names.retain(|name| manifest.files.iter().all(|(kept, _)| kept != name));
    staging.commit(&RetiredFiles {
        removed_names,
        ..RetiredFiles::default()
    })?;
    let first_heights = target.list_numbers(SEGMENT_NAMES)?;
    Ok(BackupReport {
        first_height: first_heights.first().copied().unwrap_or(1),
        last_height: manifest.last_height,
        checkpoint_height: source.state.map_or(0, |state| state.ledger.height()),
        segment_count: first_heights.len() as u64,
        copied_bytes: manifest.files.iter().map(|(_, size)| size).sum::<u64>() - reused_bytes,
        reused_bytes,
    })
}

/// Lets the node of the data directory `disk` report the age of its last backup.
pub fn record_backup_time(
    disk: Arc<dyn Disk>,
    cluster: &ClusterFile,
    time: Timestamp,
) -> Result<()> {
    let directory = DataDirectory::new(disk, *cluster.cluster_id(), 0);
    let earlier_times = directory.list_numbers(BACKUP_TIME_NAMES)?;
    if !directory.contains_file(IDENTITY_NAME)? || earlier_times.contains(&time.0) {
        return Ok(());
    }
    let name = BACKUP_TIME_NAMES.format_name(time.0);
    directory
        .disk
        .create_file(&name)
        .add_context("create", &name)?;
    for earlier_time in earlier_times {
        directory.remove_file(&BACKUP_TIME_NAMES.format_name(earlier_time))?;
    }
    directory.sync()
}

pub(super) fn check_cancellation(is_cancelled: &AtomicBool) -> Result<()> {
    if is_cancelled.load(Ordering::Relaxed) {
        return Err(StorageError::Cancelled);
    }
    Ok(())
}

fn read_earlier_manifest(target: &DataDirectory, scope: BackupScope) -> Result<Option<Manifest>> {
    let manifest = read_manifest(target)?;
    let mut names = target.list_files()?;
    names.retain(|name| !is_uncommitted(name));
    match (&manifest, names.pop()) {
        (None, Some(name)) => Err(StorageError::NonEmptyTarget(name)),
        (Some(manifest), _) if manifest.scope != scope => Err(StorageError::OtherScope),
        _ => Ok(manifest),
    }
}
