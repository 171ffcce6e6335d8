//! Reads the derived files of a directory in either checkpoint version, and migrates version 1.
//!
//! Version 1 holds the history too, with its runs among those of the id index. A node that prunes
//! could not rebuild that history, so it is migrated.

use std::sync::Arc;

use borsh::BorshDeserialize;
use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, SignedProposal};

use super::Checkpoint;
use super::history_checkpoint::HistoryCheckpoint;
use super::history_chunk::AccountTail;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::ids::{IdCheckpoint, PageFile};
use crate::index::{Run, RunDescriptor};
use crate::layout::{CHECKPOINT_NAME, HISTORY_NAME, HISTORY_RUN_NAMES, RUN_NAMES};
use crate::log::LogReader;

#[derive(BorshDeserialize)]
struct CheckpointVersion1 {
    last_proposal: Option<Arc<SignedProposal>>,
    ledger: Vec<u8>,
    hash_secret: u128,
    next_run_number: u64,
    ids: IdCheckpoint,
    history_runs: Vec<RunDescriptor>,
    tails: Vec<Vec<AccountTail>>,
}

/// A checkpoint with its open files, which stay readable if a running node removes them.
pub(crate) struct StoredState {
    pub checkpoint: Checkpoint,
    pub ledger: Ledger,
    pub page_files: Vec<PageFile>,
    /// Without those that do not open, since an index is rebuilt.
    pub id_runs: Vec<Run>,
}

/// The same for the history.
pub(crate) struct StoredHistory {
    pub checkpoint: HistoryCheckpoint,
    pub runs: Arc<Vec<Run>>,
}

/// A running node may replace a checkpoint and remove its files between two reads, so a failure is
/// final only if it repeats.
pub(crate) fn retry_read<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    read().or_else(|_: StorageError| read()).or_else(|_| read())
}

/// If `open` fails in both directories, the error is that of `directory`.
fn open_in_either<T>(
    directory: &DataDirectory,
    fallback: Option<&DataDirectory>,
    open: impl Fn(&DataDirectory) -> Result<T>,
) -> Result<T> {
    open(directory).or_else(|error| fallback.and_then(|it| open(it).ok()).ok_or(error))
}

fn read_version_1(directory: &DataDirectory) -> Result<Option<(Checkpoint, HistoryCheckpoint)>> {
    match directory.open_file(CHECKPOINT_NAME) {
        Ok(file) if file.version == 1 => {}
        Err(error) if !error.is_damage() => return Err(error),
        _ => return Ok(None),
    }
    let old: CheckpointVersion1 = directory.read_value(CHECKPOINT_NAME)?;
    let checkpoint = Checkpoint {
        last_proposal: old.last_proposal,
        ledger: old.ledger,
        next_run_number: old.next_run_number,
        ids: old.ids,
    };
    let history = HistoryCheckpoint {
        hash_secret: old.hash_secret,
        next_run_number: old.next_run_number,
        runs: old.history_runs,
        tails: old.tails,
        evidence_count: 0,
        lost_height: 0,
    };
    Ok(Some((checkpoint, history)))
}

/// The checkpoint is replaced last, so an interrupted migration is repeated.
pub(crate) fn migrate_checkpoint(directory: &DataDirectory) -> Result<()> {
    let Some((checkpoint, history)) = tolerate_damage(read_version_1(directory))?.flatten() else {
        return Ok(());
    };
    for run in &history.runs {
        let name = RUN_NAMES.format_name(run.number);
        if directory.contains_file(&name)? {
            directory.rename_file(&name, &HISTORY_RUN_NAMES.format_name(run.number))?;
        }
    }
    directory.write_value_with_copy(HISTORY_NAME, &history)?;
    directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)
}

/// Returns `None` if there is no checkpoint.
fn read_checkpoint(directory: &DataDirectory) -> Result<Option<Checkpoint>> {
    if !directory.contains_value(CHECKPOINT_NAME)? {
        return Ok(None);
    }
    match read_version_1(directory)? {
        Some((checkpoint, _)) => Ok(Some(checkpoint)),
        None => directory.read_value_or_copy(CHECKPOINT_NAME).map(Some),
    }
}

/// Returns the ledger of the checkpoint beside `log`, or else the genesis ledger. Fails if the log's block
/// or certificate of that height contradicts it, which no crash and no damage can cause.
pub(crate) fn read_checked_ledger(log: &LogReader, cluster: &ClusterFile) -> Result<Ledger> {
    let Some(checkpoint) = tolerate_damage(read_checkpoint(&log.directory))?.flatten() else {
        return Ok(Ledger::new(cluster));
    };
    let ledger = Ledger::decode_snapshot(cluster, &checkpoint.ledger)?;
    let (height, tip) = (ledger.height(), checkpoint.last_proposal.map(|it| it.tip()));
    let is_other_chain =
        (log.find_block(height)).is_ok_and(|block| Some(block.record.proposal.tip()) != tip);
    let is_other_state = log.read_certificate(height)?.is_some_and(|certificate| {
        certificate.header.state_hash != ledger.state_hash()
            && certificate.verify(cluster.committee()).is_ok()
    });
    if is_other_chain || is_other_state {
        return Err(StorageError::ForeignCheckpoint(height));
    }
    Ok(ledger)
}

impl StoredState {
    /// Returns `None` if there is no checkpoint.
    pub fn read(directory: &DataDirectory, cluster: &ClusterFile) -> Result<Option<Self>> {
        Self::read_with_fallback(directory, None, cluster)
    }

    /// Like [`Self::read`], and takes a file of the id log that does not open from `fallback`.
    pub fn read_with_fallback(
        directory: &DataDirectory,
        fallback: Option<&DataDirectory>,
        cluster: &ClusterFile,
    ) -> Result<Option<Self>> {
        retry_read(|| {
            let Some(checkpoint) = read_checkpoint(directory)? else {
                return Ok(None);
            };
            let ledger = Ledger::decode_snapshot(cluster, &checkpoint.ledger)?;
            Ok(Some(Self {
                id_runs: (checkpoint.ids.runs.iter())
                    .filter_map(|run| Run::open(directory, *run).ok())
                    .collect(),
                page_files: (ledger.id_log().list_generations())
                    .map(|pages| {
                        open_in_either(directory, fallback, |it| PageFile::open(it, pages))
                    })
                    .collect::<Result<_>>()?,
                checkpoint,
                ledger,
            }))
        })
    }
}

impl StoredHistory {
    /// Returns `None` if there is no history.
    pub fn read(directory: &DataDirectory) -> Result<Option<Self>> {
        Self::read_with_fallback(directory, None)
    }

    /// Like [`Self::read`], and takes a run that does not open from `fallback`.
    pub fn read_with_fallback(
        directory: &DataDirectory,
        fallback: Option<&DataDirectory>,
    ) -> Result<Option<Self>> {
        retry_read(|| {
            let (checkpoint, run_names) = match read_version_1(directory)? {
                Some((_, history)) => (history, RUN_NAMES),
                None if !directory.contains_value(HISTORY_NAME)? => return Ok(None),
                None => (
                    directory.read_value_or_copy(HISTORY_NAME)?,
                    HISTORY_RUN_NAMES,
                ),
            };
            let open_run = match fallback {
                Some(_) => Run::open,
                None => Run::open_despite_read_error,
            };
            let runs = checkpoint.runs.iter().map(|run| {
                open_in_either(directory, fallback, |it| {
                    open_run(&it.with_run_names(run_names), *run)
                })
            });
            Ok(Some(Self {
                runs: Arc::new(runs.collect::<Result<_>>()?),
                checkpoint,
            }))
        })
    }
}
