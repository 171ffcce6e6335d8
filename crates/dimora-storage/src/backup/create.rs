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
use super::space::check_space;
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{IoContext, Result, StorageError, tolerate_damage};
use crate::identity::IDENTITY_NAME;
use crate::log::{LogReader, SEGMENT_NAMES, SegmentScan};
use crate::reader::BACKUP_TIME_NAMES;
use crate::record::RecordFile;
use crate::staging::{RetiredFiles, Staging, is_uncommitted, open_committed};
use crate::state::{
    CHECKPOINT_NAME, Checkpoint, EVIDENCE_NAMES, HISTORY_NAME, HISTORY_RUN_NAMES, StoredHistory,
    StoredState, retry_read,
};

/// This many of the oldest segments are opened at once, since a running node may prune them.
const MAX_OPEN_SEGMENT_COUNT: usize = 128;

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

/// The source at one moment.
struct Source {
    state: Option<StoredState>,
    history: Option<StoredHistory>,
    log: LogReader,
    /// The first heights of the segments to copy, with the files that are open already.
    segments: Vec<(Height, Option<RecordFile>)>,
    /// The first heights of the earlier backup's segments that stay.
    kept_heights: Vec<Height>,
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
    let source = retry_read(|| Source::open(&directory, cluster, options, &earlier_heights))?;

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
        let is_same = |other: &RecordFile| {
            other.salt == file.salt && other.get_size().ok() == file.get_size().ok()
        };
        if target.open_file(&name).is_ok_and(|other| is_same(&other)) {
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

impl Source {
    fn open(
        directory: &DataDirectory,
        cluster: &ClusterFile,
        options: &BackupOptions,
        earlier_heights: &[Height],
    ) -> Result<Self> {
        let state = StoredState::read(directory, cluster)?;
        // A restore rebuilds the history, so its damage must not prevent a backup of the ledger.
        let history = tolerate_damage(StoredHistory::read(directory))?.flatten();
        let log = LogReader::open(directory.clone(), options.archive.clone())?;
        let mut heights = log.list_segments();
        let checkpoint_height = state.as_ref().map_or(0, |state| state.ledger.height());
        if heights
            .first()
            .is_none_or(|first| *first > checkpoint_height + 1)
        {
            return Err(StorageError::MissingBlock(checkpoint_height + 1));
        }
        let find_segment = |heights: &[Height], height| {
            (heights.partition_point(|first| *first <= height)).saturating_sub(1)
        };
        let mut kept_heights = Vec::new();
        if options.scope == BackupScope::Snapshot {
            // The checkpoint's own block is kept, because its certificate authenticates the state.
            heights.drain(..find_segment(&heights, checkpoint_height));
        } else if let [earlier_first, .., earlier_last] | [earlier_first @ earlier_last] =
            earlier_heights
        {
            // The earlier backup's last segment was still growing. It keeps what the source has pruned.
            let new_heights = heights.split_off(find_segment(&heights, *earlier_last));
            kept_heights.extend(earlier_heights.iter().filter(|it| **it < new_heights[0]));
            heights.retain(|height| height < earlier_first);
            heights.extend(new_heights);
        }
        let mut segments = Vec::new();
        for (index, height) in heights.into_iter().enumerate() {
            let opened = (index < MAX_OPEN_SEGMENT_COUNT).then(|| log.open_segment_file(height));
            segments.push((height, opened.transpose()?.map(|(_, file)| file)));
        }
        Ok(Self {
            state,
            history,
            log,
            segments,
            kept_heights,
        })
    }

    fn open_segment(&self, index: usize) -> Result<RecordFile> {
        match &self.segments[index] {
            (_, Some(file)) => Ok(file.clone()),
            (height, None) => Ok(self.log.open_segment_file(*height)?.1),
        }
    }

    /// Returns the files that never change or only grow, with their names in the backup.
    fn list_state_files(&self, directory: &DataDirectory) -> Result<Vec<(String, RecordFile)>> {
        let mut files = Vec::new();
        for pages in self.state.iter().flat_map(|state| &state.page_files) {
            files.push((pages.file.name.clone(), pages.file.clone()));
        }
        for run in self.history.iter().flat_map(|history| history.runs.iter()) {
            let name = HISTORY_RUN_NAMES.format_name(run.descriptor.number);
            files.push((name, run.file.clone()));
        }
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let name = EVIDENCE_NAMES.format_name(view);
            files.extend(tolerate_damage(directory.open_file(&name))?.map(|file| (name, file)));
        }
        Ok(files)
    }

    /// Checks the checksums of each copy, and that no block is missing. Returns the last height.
    fn copy_segments(
        &self,
        target: &DataDirectory,
        earlier_last_height: Height,
        options: &BackupOptions,
    ) -> Result<Height> {
        let mut last_height = None;
        for (index, (first_height, _)) in self.segments.iter().enumerate() {
            check_cancellation(&options.is_cancelled)?;
            if self
                .kept_heights
                .first()
                .is_some_and(|kept| kept < first_height)
            {
                last_height = last_height.max(Some(earlier_last_height));
            }
            if let Some(height) = last_height.filter(|height| height + 1 < *first_height) {
                return Err(StorageError::BackupGap(height + 1));
            }
            let file = self.open_segment(index)?;
            target.copy_file(&file)?;
            let scan = SegmentScan::scan_file(target.open_file(&file.name)?, *first_height)?;
            scan.check_damage()?;
            scan.segment.file.release_cache();
            last_height = Some(scan.last_height());
        }
        let last_height = last_height.unwrap_or(0);
        if last_height < earlier_last_height {
            return Err(StorageError::OlderSource {
                last_height,
                earlier_last_height,
            });
        }
        match &self.state {
            Some(state) if state.ledger.height() > last_height => {
                Err(StorageError::BackupGap(last_height + 1))
            }
            _ => Ok(last_height),
        }
    }

    fn write_checkpoints(&self, target: &DataDirectory) -> Result<()> {
        if let Some(history) = &self.history {
            target.write_value(HISTORY_NAME, &history.checkpoint)?;
        }
        if let Some(state) = &self.state {
            let checkpoint = Checkpoint::new(state.checkpoint.last_proposal.clone(), &state.ledger);
            target.write_value(CHECKPOINT_NAME, &checkpoint)?;
        }
        Ok(())
    }
}
