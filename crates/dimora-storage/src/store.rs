//! Opens a data directory and hands out its parts, each for its own thread.

use std::path::Path;
use std::sync::Arc;

use dimora_types::{ClusterFile, RecoveredState};

use crate::backup::restore_in_place;
use crate::directory::DataDirectory;
use crate::disk::{Disk, FileDisk, RetryingDisk, TimeoutDisk};
use crate::era::enter_era;
use crate::error::{IoContext, Result, StorageError};
use crate::executor::Executor;
use crate::headers::HeaderStore;
use crate::identity::{Origin, Purpose, inspect_archive, inspect_directory, write_identity};
use crate::journal::check_journal_is_readable;
use crate::layout::{REBUILD_PREFIX, SNAPSHOT_PREFIX};
use crate::log::{ArchiveList, LogReader};
use crate::options::StoreOptions;
use crate::outcomes::OutcomeLog;
use crate::reader::{Reader, StoreSettings};
use crate::recovery::recover;
use crate::snapshot::{finish_installation, install_snapshot};
use crate::staging::{Staging, open_committed};
use crate::state::{CheckedLedger, StateSource, bound_history_loss, read_checked_ledger};
use crate::verify::VerifyError;
use crate::writer::LogWriter;

pub struct Store {
    pub writer: LogWriter,
    /// Has executed every block in the log, unless [`Reader::get_awaited_height`] names one.
    pub executor: Executor,
    pub reader: Reader,
    pub recovered: RecoveredState,
}

impl Store {
    /// Opens `disk`, which may be empty, and recovers from any crash or damage. Everything that
    /// it returns is durable. A directory that it refuses stays unchanged.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster: &ClusterFile,
        mut options: StoreOptions,
    ) -> Result<Self> {
        let read_error_timeout = options.read_error_timeout;
        let add_retries = |disk| RetryingDisk::wrap_disk(disk, read_error_timeout);
        options.archive = options.archive.take().map(add_retries);
        let archive_disk = start_archive_threads(&mut options)?;
        let directory = DataDirectory::new(add_retries(disk), *cluster.cluster_id(), options.seed);
        let checked_ledger = claim_directories(&directory, cluster, &options)?;
        if options.owner.is_some() {
            enter_era(&directory, cluster)?;
        }
        let directory = directory.with_restoration();
        let mut log = LogReader::open(directory.clone(), options.archive.clone())?;
        log.exclude_unchecked_segments()?;
        log.load_gaps()?;
        let log = Arc::new(log);
        clean_directory(&log.directory)?;
        if let Some(Err(error)) = log.archive.as_ref().map(clean_directory)
            && !error.is_read_only()
        {
            return Err(error.blame_archive());
        }
        directory.with_prefix(REBUILD_PREFIX).remove_all_files()?;
        let headers = Arc::new(HeaderStore::open(directory.clone())?);
        let outcomes = OutcomeLog::open(directory.clone())?;
        let source = StateSource::open(directory, cluster, &options)?;
        *source.checked_ledger.lock() = checked_ledger;
        let snapshot_height = install_snapshot(&log, &source)?;
        let mut executor = Executor::open(log.clone(), source)?;
        executor.headers = Some(headers.clone());
        executor.outcomes = Some(outcomes.clone());
        executor.waits_for_pages = true;
        let (files, recovered) = recover(&log, &mut executor, snapshot_height.is_some())?;
        if let Some(height) = snapshot_height {
            finish_installation(&log, height)?;
        }
        bound_history_loss(executor.shared_state(), &log)?;
        headers.bound_unconfirmed(log.get_last_height())?;
        if let Some(owner) = &options.owner {
            owner.check_key(cluster, executor.ledger().directory())?;
        }
        let ledger_cluster = cluster.with_newer_nodes(executor.ledger().directory().nodes());
        name_directories(log.list_directories(), &ledger_cluster, &options)?;
        let reader = Reader {
            log: log.clone(),
            state: executor.shared_state().clone(),
            headers,
            outcomes,
            last_backup_time: Arc::default(),
            settings: Arc::new(StoreSettings {
                cluster: cluster.clone(),
                options: options.clone(),
                archive_disk: archive_disk.inspect(|disk| disk.enable_timeout()),
            }),
        };
        Ok(Self {
            writer: LogWriter::new(log, files, &options)?,
            executor,
            reader,
            recovered,
        })
    }

    /// Creates the directory at `path` if necessary, locks it until every part of the store is
    /// dropped, and opens it.
    pub fn open_directory(
        path: &Path,
        cluster: &ClusterFile,
        options: StoreOptions,
    ) -> Result<Self> {
        let disk =
            FileDisk::open_exclusive(path).add_context("open", &path.display().to_string())?;
        Self::open(Arc::new(disk), cluster, options)
    }
}

/// Moves the calls to the archive to other threads, so that their callers can stop waiting.
fn start_archive_threads(options: &mut StoreOptions) -> Result<Option<Arc<TimeoutDisk>>> {
    let Some(archive) = options.archive.as_mut().filter(|_| options.uses_threads) else {
        return Ok(None);
    };
    let disk = TimeoutDisk::new(
        archive.clone(),
        options.archive_timeout,
        options.is_cancelled.clone(),
    );
    let disk = Arc::new(disk.add_context("start threads for", "the archive")?);
    *archive = disk.clone();
    Ok(Some(disk))
}

fn clean_directory(directory: &DataDirectory) -> Result<()> {
    directory.remove_temporary_files()?;
    // A process that crashed may have renamed a file without syncing the directory.
    directory.sync()
}

/// Checks that the directories are the owner's, restores a copy, and writes the owner's name. Returns the ledger of
/// the checkpoint unless it was a copy's.
fn claim_directories(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<Option<CheckedLedger>> {
    let owner = options.owner.as_ref();
    let archive = options
        .archive
        .clone()
        .map(|disk| directory.with_disk(disk));
    if let Some(archive) = &archive {
        inspect_archive(archive, owner)?;
    }
    let committed = open_committed(directory)?;
    check_journal_is_readable(&committed)?;
    let origin = inspect_directory(&committed, cluster, owner)?;
    let mut checked_ledger = None;
    // The restore of a copy proves the state, and checks the key against that.
    if origin != Origin::Copy {
        let mut log = LogReader::open(committed.clone(), None)?;
        log.activate_last_segment()?;
        let ledger = &checked_ledger
            .insert(read_checked_ledger(&log, cluster)?)
            .ledger;
        if let Some(owner) = owner {
            log.exclude_segments_before_archived()?;
            // The recovery will read the blocks in between from the archive.
            if ledger.height() + 1 < log.get_first_height() {
                log = LogReader::open(committed.clone(), options.archive.clone())?;
                log.activate_last_segment()?;
                log.select_archived_segments()?;
            }
            owner.check_stored_key(&log, ledger, cluster)?;
        }
    }
    if let (Origin::Own, Some(archive)) = (origin, &archive) {
        ArchiveList::check_archive(&committed, archive)?;
    }
    if let (Origin::OwnUnnamed, Some(archive)) = (origin, &archive) {
        ArchiveList::write_whole_list(directory, archive)?;
    }
    if origin == Origin::Copy {
        tracing::warn!("the data directory is an unchecked copy, so the node restores it first");
        // A start trusts a complete snapshot, which only the node itself may have fetched.
        directory.with_prefix(SNAPSHOT_PREFIX).remove_all_files()?;
        let report =
            restore_in_place(directory, cluster, options).map_err(|error| match error {
                VerifyError::Storage(error @ StorageError::Io { .. }) if !error.is_damage() => {
                    error
                }
                VerifyError::Storage(error @ StorageError::UnlistedKey(_)) => error,
                error => StorageError::RefusedCopy(Box::new(error)),
            })?;
        tracing::info!(?report, "the copy is restored");
    }
    Staging::finish_interrupted(directory)?;
    name_directories([directory].into_iter().chain(&archive), cluster, options)?;
    Ok(checked_ledger)
}

/// `directories` are the data directory and any archive. A key that `cluster` does not list signs
/// neither, since its node refuses to run, and the signature would then lock out the listed key.
fn name_directories<'a>(
    directories: impl Iterator<Item = &'a DataDirectory>,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<()> {
    let owner = (options.owner.as_ref()).filter(|owner| owner.has_listed_key(cluster));
    for (directory, purpose) in directories.zip([Purpose::Data, Purpose::Archive]) {
        match (write_identity(directory, purpose, cluster, owner), purpose) {
            // Only the node number of an archive's claim is checked, and the archiver adds a missing one.
            (Err(error), Purpose::Archive) if error.is_out_of_space() || error.is_read_only() => {
                tracing::warn!(%error, "the archive is full or read-only, so its identity is not updated");
            }
            (result, Purpose::Archive) => result.map_err(StorageError::blame_archive)?,
            (result, Purpose::Data) => result?,
        }
    }
    Ok(())
}
