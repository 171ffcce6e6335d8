//! Reads the derived files of a directory of any format, and changes none.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, Digest, IdLogKind, hash_value};

use super::Checkpoint;
use super::history_checkpoint::HistoryCheckpoint;
use super::migration::{read_any_checkpoint, read_version_1};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::ids::{PageFile, get_id_log};
use crate::index::Run;
use crate::layout::{CHECKPOINT_NAME, HISTORY_NAME, HISTORY_RUN_NAMES, get_run_names};
use crate::log::LogReader;

/// A checkpoint with its open files, which stay readable if a running node removes them.
pub(crate) struct StoredState {
    pub checkpoint: Checkpoint,
    pub ledger: Ledger,
    /// Of the id log and the permanent log.
    pub page_files: Vec<PageFile>,
    /// Without those that do not open, since an index is rebuilt.
    pub id_runs: Vec<Run>,
}

/// The same for the history.
pub(crate) struct StoredHistory {
    pub checkpoint: HistoryCheckpoint,
    pub runs: Arc<Vec<Run>>,
}

/// A start checks the checkpoint before it writes anything, and opens it afterwards. Decoding a million pending
/// transfers takes over a second, so the second step takes this result of the first.
pub(crate) struct CheckedLedger {
    pub ledger: Ledger,
    /// `None` for the genesis ledger of a directory without a checkpoint.
    snapshot_digest: Option<Digest>,
}

impl CheckedLedger {
    /// Returns the ledger if it was decoded from `snapshot`.
    pub fn select_ledger(self, snapshot: &[u8]) -> Option<Ledger> {
        (self.snapshot_digest? == hash_snapshot(snapshot)).then_some(self.ledger)
    }
}

fn hash_snapshot(snapshot: &[u8]) -> Digest {
    hash_value("dimora/checked-snapshot/1", snapshot)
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

/// Returns `None` if there is no checkpoint.
pub(crate) fn read_checkpoint(directory: &DataDirectory) -> Result<Option<Checkpoint>> {
    if !directory.contains_value(CHECKPOINT_NAME)? {
        return Ok(None);
    }
    read_any_checkpoint(directory).map(Some)
}

/// Returns `None` if there is no checkpoint. It opens none of the checkpoint's other files.
pub(crate) fn read_stored_ledger(
    directory: &DataDirectory,
    cluster: &ClusterFile,
) -> Result<Option<Ledger>> {
    let decode = |checkpoint: Checkpoint| Ledger::decode_snapshot(cluster, &checkpoint.ledger);
    Ok(read_checkpoint(directory)?.map(decode).transpose()?)
}

/// Returns the ledger of the checkpoint beside `log`, or else the genesis ledger. Fails if the log's block
/// or certificate of that height contradicts it, which no crash and no damage can cause.
pub(crate) fn read_checked_ledger(log: &LogReader, cluster: &ClusterFile) -> Result<CheckedLedger> {
    let Some(checkpoint) = tolerate_damage(read_checkpoint(&log.directory))?.flatten() else {
        return Ok(CheckedLedger {
            ledger: Ledger::new(cluster),
            snapshot_digest: None,
        });
    };
    let ledger = Ledger::decode_own_snapshot(cluster, &checkpoint.ledger)?;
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
    Ok(CheckedLedger {
        ledger,
        snapshot_digest: Some(hash_snapshot(&checkpoint.ledger)),
    })
}

impl StoredState {
    /// Returns `None` if there is no checkpoint.
    pub fn read(directory: &DataDirectory, cluster: &ClusterFile) -> Result<Option<Self>> {
        Self::read_with_fallback(directory, None, cluster)
    }

    /// Like [`Self::read`], and takes a page file that does not open from `fallback`.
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
            let (mut id_runs, mut page_files) = (Vec::new(), Vec::new());
            for log in IdLogKind::ALL {
                let run_directory = directory.with_run_names(get_run_names(log));
                let descriptors = checkpoint.ids.get(log).runs.iter();
                id_runs.extend(descriptors.filter_map(|run| Run::open(&run_directory, *run).ok()));
                for generation in get_id_log(&ledger, log).list_generations() {
                    let open = |it: &DataDirectory| PageFile::open(it, log, generation);
                    page_files.push(open_in_either(directory, fallback, open)?);
                }
            }
            Ok(Some(Self {
                id_runs,
                page_files,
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
                Some((_, history)) => (history, get_run_names(IdLogKind::Window)),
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
