//! The checkpoints of earlier formats. A start rewrites them once, and the tools read them as they are.
//!
//! | version | differs from the next in |
//! |---|---|
//! | 1 | it holds the history too, with its runs among those of the id index. A node that prunes could not rebuild that history |
//! | 2, 3 | its id index has no shards, and the permanent log, which is empty before rule version 4, has none at all |
//! | 4 | its id index may lack a key's record in an older generation, if the key was written over 8 times in a short time |

use std::sync::Arc;

use borsh::BorshDeserialize;
use dimora_types::{IdLogKind, SignedProposal, TransferId};

use super::checkpoint::Checkpoint;
use super::history_checkpoint::HistoryCheckpoint;
use super::history_chunk::AccountTail;
use super::id_logs::PerLog;
use crate::directory::{DataDirectory, read_either_copy};
use crate::error::{Result, tolerate_damage};
use crate::ids::IdCheckpoint;
use crate::index::RunDescriptor;
use crate::layout::{CHECKPOINT_NAME, HISTORY_NAME, HISTORY_RUN_NAMES, get_run_names};
use crate::record::{FILE_HEADER_BYTES, RecordKind};

/// The secret, the runs, the indexed page count and the greatest ids. The index is built again, since
/// these runs lack the order that sweeps need, and a large one has no filter that fits in memory.
type UnshardedIndex = (u128, Vec<RunDescriptor>, u64, Vec<Option<TransferId>>);

#[derive(BorshDeserialize)]
struct CheckpointVersion1 {
    last_proposal: Option<Arc<SignedProposal>>,
    ledger: Vec<u8>,
    hash_secret: u128,
    next_run_number: u64,
    _ids: UnshardedIndex,
    history_runs: Vec<RunDescriptor>,
    tails: Vec<Vec<AccountTail>>,
}

#[derive(BorshDeserialize)]
struct CheckpointVersion2 {
    last_proposal: Option<Arc<SignedProposal>>,
    ledger: Vec<u8>,
    next_run_number: u64,
    _ids: UnshardedIndex,
}

impl From<CheckpointVersion2> for Checkpoint {
    fn from(old: CheckpointVersion2) -> Self {
        Self {
            last_proposal: old.last_proposal,
            ledger: old.ledger,
            next_run_number: old.next_run_number,
            ids: PerLog::default(),
        }
    }
}

/// Returns `None` unless the header of the checkpoint is intact and has version 1.
pub(super) fn read_version_1(
    directory: &DataDirectory,
) -> Result<Option<(Checkpoint, HistoryCheckpoint)>> {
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
        ids: PerLog::default(),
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

/// Reads a checkpoint of any version.
pub(super) fn read_any_checkpoint(directory: &DataDirectory) -> Result<Checkpoint> {
    match read_version_1(directory)? {
        Some((checkpoint, _)) => Ok(checkpoint),
        None => read_checkpoint_or_copy(directory),
    }
}

/// Reads a checkpoint from version 2 on. An interrupted migration leaves copies of two versions.
pub(super) fn read_checkpoint_or_copy(directory: &DataDirectory) -> Result<Checkpoint> {
    read_either_copy(CHECKPOINT_NAME, |name| {
        let file = directory.open_file(name)?;
        match file.version {
            ..=3 => file
                .read_value::<CheckpointVersion2>(FILE_HEADER_BYTES, RecordKind::Value)
                .map(Checkpoint::from),
            4 => {
                let mut checkpoint: Checkpoint =
                    file.read_value(FILE_HEADER_BYTES, RecordKind::Value)?;
                checkpoint.ids.window = IdCheckpoint::default();
                Ok(checkpoint)
            }
            _ => file.read_value(FILE_HEADER_BYTES, RecordKind::Value),
        }
    })
}

/// Moves the history out of a checkpoint of version 1. The checkpoint is replaced last, so an interrupted
/// migration is repeated.
pub(super) fn migrate_version_1(directory: &DataDirectory) -> Result<()> {
    let Some((checkpoint, history)) = tolerate_damage(read_version_1(directory))?.flatten() else {
        return Ok(());
    };
    for run in &history.runs {
        let name = get_run_names(IdLogKind::Window).format_name(run.number);
        if directory.contains_file(&name)? {
            directory.rename_file(&name, &HISTORY_RUN_NAMES.format_name(run.number))?;
        }
    }
    directory.write_value_with_copy(HISTORY_NAME, &history)?;
    directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)
}
