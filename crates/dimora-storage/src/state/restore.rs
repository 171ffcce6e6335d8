//! Opens the state from the best source that is not damaged: the whole checkpoint, the checkpoint
//! without its id index, or genesis.

use dimora_types::ClusterFile;

use super::{CHECKPOINT_NAME, Checkpoint, State};
use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::ids::IdCheckpoint;
use crate::index::{RUN_NAMES, remove_runs};
use crate::options::StoreOptions;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IdIndexSource {
    Checkpoint,
    IdLog,
}

/// Returns `None` if there is no checkpoint, or if it or one of its newest files is damaged.
pub(crate) fn restore_state(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
    source: IdIndexSource,
) -> Result<Option<State>> {
    let restore = || {
        let mut checkpoint: Checkpoint = directory.read_value(CHECKPOINT_NAME)?;
        if source == IdIndexSource::IdLog {
            checkpoint.ids = IdCheckpoint::default();
            directory.write_value(CHECKPOINT_NAME, &checkpoint)?;
        }
        remove_other_runs(directory, &checkpoint.list_run_numbers())?;
        let state = State::open(directory, cluster, options, checkpoint)?;
        state.verify_newest_files(options.startup_verification_bytes)?;
        Ok(state)
    };
    if !directory.contains_file(CHECKPOINT_NAME)? {
        return Ok(None);
    }
    tolerate_damage(restore())
}

/// Returns the checkpoint's state with a new id index, or else the genesis state.
pub(crate) fn rebuild_state(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<State> {
    if let Some(state) = restore_state(directory, cluster, options, IdIndexSource::IdLog)? {
        return Ok(state);
    }
    directory.remove_file(CHECKPOINT_NAME)?;
    directory.sync()?;
    remove_other_runs(directory, &[])?;
    let checkpoint = Checkpoint::create_genesis(cluster, options.seed);
    State::open(directory, cluster, options, checkpoint)
}

fn remove_other_runs(directory: &DataDirectory, kept_numbers: &[u64]) -> Result<()> {
    let mut numbers = directory.list_numbers(RUN_NAMES)?;
    numbers.retain(|number| !kept_numbers.contains(number));
    remove_runs(directory, &numbers)
}
