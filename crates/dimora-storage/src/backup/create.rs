//! Copies a data directory into a new backup or an earlier one, also while its node runs.
//!
//! The checkpoints are opened first and the log last, so the copied log reaches them. The journal is
//! left out, because a node that starts on a copy must not trust old votes, and so is the id index,
//! which a restore builds. The earlier backup stays whole until the new one is, and a damaged file of it
//! is replaced, refused or set aside, but never deleted: its read error may pass.

use std::sync::Arc;

use dimora_types::{ClusterFile, Height, Timestamp};

use super::earlier::{EarlierBackup, read_earlier_manifest};
use super::manifest::{Manifest, check_completeness};
use super::options::{BackupOptions, BackupScope};
use super::segments::{check_same_chain, ensure_certificate};
use super::source::{Source, copy_evidence};
use super::state_files::{Directories, StateFiles};
use crate::directory::DataDirectory;
use crate::disk::{Disk, check_space};
use crate::error::{IoContext, Result, StorageError, tolerate_damage};
use crate::layout::{BACKUP_TIME_NAMES, EVIDENCE_NAMES, IDENTITY_NAME};
use crate::log::ArchiveList;
use crate::staging::{RetiredFiles, Staging, open_committed};
use crate::state::retry_read;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct BackupReport {
    /// The oldest block in the backup that no gap follows.
    pub first_height: Height,
    /// The blocks in the backup before a gap from a snapshot.
    pub earlier_block_count: u64,
    pub last_height: Height,
    /// The last block with a certificate. A restore cuts the later ones.
    pub certified_height: Height,
    pub checkpoint_height: Height,
    pub segment_count: u64,
    pub copied_bytes: u64,
    /// The size of the files that an earlier backup in the same directory had copied.
    pub reused_bytes: u64,
    /// True if the backup starts after block 1, and lacks account history of its own blocks.
    pub is_history_incomplete: bool,
    /// True if the node has archived blocks from before the backup's first.
    pub lacks_archived_blocks: bool,
    /// The last block that the node holds before a gap from a snapshot, if the backup omits it.
    pub omitted_height: Option<Height>,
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
    let manifest = read_earlier_manifest(&open_committed(&target)?, options.scope)?;
    let archived_height = ArchiveList::read_first_height(&directory)?;
    let staging = Staging::begin(&target)?;
    let earlier = manifest.map(|it| EarlierBackup::read(&target, it, cluster, options));
    let earlier = earlier.transpose()?.unwrap_or_default();
    let source = retry_read(|| Source::open(&directory, cluster, options, &earlier))?;
    let (plan, first_height) = (&source.plan, source.plan.get_first_height());
    let source_first_height = source.log.get_contiguous_first_height();
    let state = StateFiles::select(
        source.state,
        source_first_height,
        &Directories {
            source: &directory,
            target: &target,
            earlier_names: &earlier.file_names,
        },
        first_height,
        cluster,
        options,
    )?;

    let kept_names = plan
        .list_kept_names()
        .chain(state.kept_names.iter().cloned());
    let mut files = measure_named_files(&target, kept_names)?;
    let mut required_bytes = state.measure_new_files()?;
    for height in plan.list_copied_heights() {
        required_bytes += source.log.open_segment_file(height)?.1.get_size()?;
    }
    let ledger_bytes = shares_disk.then_some(required_bytes + sum_sizes(&files));
    check_space(&*target.disk, required_bytes, ledger_bytes)?;

    let (log, last_height) = plan.copy_segments(&source.log, &staging.files, &target, options)?;
    if last_height < earlier.last_height {
        return Err(StorageError::OlderSource {
            last_height,
            earlier_last_height: earlier.last_height,
        });
    }
    let checkpoint_height = state.get_checkpoint_height();
    if last_height < checkpoint_height {
        return Err(StorageError::BackupGap(last_height + 1));
    }
    match (earlier.last_tip, options.scope) {
        // No hash chain leads across a gap.
        (Some(tip), BackupScope::Full) if tip.height + 1 < first_height => {
            check_same_chain(&source.log, tip)?
        }
        (Some(tip), BackupScope::Full) => check_same_chain(&log, tip)?,
        // The source may have pruned that block.
        (Some(tip), BackupScope::Snapshot) => {
            _ = tolerate_damage(check_same_chain(&source.log, tip))?
        }
        (None, _) => {}
    }
    let required_height = match first_height {
        1 => last_height.min(1),
        _ => checkpoint_height.max(first_height),
    };
    if last_height < required_height {
        return Err(StorageError::BackupGap(last_height));
    }
    let required_height = required_height.max(earlier.certified_height);
    let certified_height =
        ensure_certificate(&log, cluster, required_height, last_height, options)?;
    state.copy_files(&staging.files, options)?;
    let kept_names = copy_evidence(&directory, &source.evidence_views, &staging.files, &target)?;
    files.extend(measure_named_files(&target, kept_names)?);

    let reused_bytes = sum_sizes(&files);
    files.extend(measure_named_files(
        &staging.files,
        staging.files.list_files()?,
    )?);
    let copied_bytes = sum_sizes(&files) - reused_bytes;
    let mut removed_names = earlier.file_names;
    files
        .iter()
        .for_each(|(name, _)| _ = removed_names.remove(name));
    Manifest::write(&staging.files, options.scope, last_height, files)?;
    let is_evidence = |name: &String| EVIDENCE_NAMES.parse_name(name).is_some();
    let (quarantined_names, removed_names) = removed_names.into_iter().partition(is_evidence);
    staging.commit(&RetiredFiles {
        removed_names,
        quarantined_names,
    })?;
    let earlier_ranges = log.list_retained_ranges(first_height);
    Ok(BackupReport {
        first_height,
        earlier_block_count: earlier_ranges.count_heights(),
        last_height,
        certified_height,
        checkpoint_height,
        segment_count: log.list_segments().len() as u64,
        copied_bytes,
        reused_bytes,
        lacks_archived_blocks: archived_height
            .is_some_and(|height| height < log.get_first_height()),
        omitted_height: (source.omitted_height)
            .filter(|it| *it < first_height && !earlier_ranges.contains(*it)),
        is_history_incomplete: first_height > 1 && !state.has_history_from(first_height),
    })
}

fn measure_named_files(
    directory: &DataDirectory,
    names: impl IntoIterator<Item = String>,
) -> Result<Vec<(String, u64)>> {
    let measure = |name: String| Ok((name.clone(), directory.open_file(&name)?.get_size()?));
    names.into_iter().map(measure).collect()
}

fn sum_sizes(files: &[(String, u64)]) -> u64 {
    files.iter().map(|(_, size_bytes)| size_bytes).sum()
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
