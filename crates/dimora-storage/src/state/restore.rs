//! Opens the state from the best source that is not damaged: the whole checkpoint, the checkpoint
//! without its id index, or genesis.

use std::sync::Arc;

use dimora_types::ClusterFile;
use parking_lot::Mutex;

use super::{Checkpoint, ReadableState, State};
use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::ids::IdCheckpoint;
use crate::index::remove_runs;
use crate::layout::{CHECKPOINT_NAME, COPY_SUFFIX, PAGE_FILE_NAMES, RUN_NAMES};
use crate::options::StoreOptions;

/// What opening a state needs.
pub(crate) struct StateSource {
    /// Holds the derived files. It differs from the log's directory outside a running store.
    pub directory: DataDirectory,
    pub cluster: ClusterFile,
    pub options: StoreOptions,
    pub readable: Arc<Mutex<ReadableState>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum IdIndexSource {
    Checkpoint,
    IdLog,
}

impl StateSource {
    /// Opens the history and the evidence in `directory`.
    pub fn open(
        directory: DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
    ) -> Result<Self> {
        super::stored::migrate_checkpoint(&directory)?;
        Ok(Self {
            readable: Arc::new(Mutex::new(ReadableState::open(&directory, options)?)),
            directory,
            cluster: cluster.clone(),
            options: options.clone(),
        })
    }

    /// Returns `None` if the checkpoint is unusable, and the log could not rebuild it for lack of
    /// its first block. Its files then stay, since a read error may pass.
    pub fn open_state(&self, has_first_block: bool) -> Result<Option<State>> {
        if let Some(state) = self.restore_state(IdIndexSource::Checkpoint)? {
            return Ok(Some(state));
        }
        let has_checkpoint = self.directory.contains_value(CHECKPOINT_NAME)?;
        self.readable.lock().damage_count += u64::from(has_checkpoint);
        self.rebuild_state(has_first_block)
    }

    /// Like [`Self::open_state`], with a new id index in any case.
    pub fn rebuild_state(&self, has_first_block: bool) -> Result<Option<State>> {
        if let Some(state) = self.restore_state(IdIndexSource::IdLog)? {
            return Ok(Some(state));
        }
        let directory = &self.directory;
        if !has_first_block && directory.contains_value(CHECKPOINT_NAME)? {
            return Ok(None);
        }
        let mut names = vec![
            format!("{CHECKPOINT_NAME}{COPY_SUFFIX}"),
            CHECKPOINT_NAME.to_owned(),
        ];
        for pattern in [PAGE_FILE_NAMES, RUN_NAMES] {
            let numbers = directory.list_numbers(pattern)?.into_iter();
            names.extend(numbers.map(|number| pattern.format_name(number)));
        }
        for name in names {
            if has_first_block {
                directory.remove_file(&name)?;
            } else {
                directory.quarantine_file(&name)?;
            }
        }
        directory.sync()?;
        State::open(self, directory, Checkpoint::create_genesis(&self.cluster)).map(Some)
    }

    /// Returns the genesis state without touching a file. It must execute and write nothing.
    pub fn open_placeholder(&self) -> Result<State> {
        let directory = self.directory.with_prefix("placeholder-");
        State::open(self, &directory, Checkpoint::create_genesis(&self.cluster))
    }

    /// Returns `None` if there is no checkpoint, or if it or one of its newest files is damaged.
    fn restore_state(&self, source: IdIndexSource) -> Result<Option<State>> {
        let directory = &self.directory;
        let restore = || {
            let mut checkpoint: Checkpoint = directory.repair_value(CHECKPOINT_NAME)?;
            if source == IdIndexSource::IdLog && !checkpoint.ids.runs.is_empty() {
                checkpoint.ids = IdCheckpoint::default();
                directory.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
            }
            let mut numbers = directory.list_numbers(RUN_NAMES)?;
            numbers.retain(|number| checkpoint.ids.runs.iter().all(|run| run.number != *number));
            remove_runs(directory, &numbers)?;
            let state = State::open(self, directory, checkpoint)?;
            state.verify_newest_files(self.options.startup_verification_bytes)?;
            Ok(state)
        };
        if !directory.contains_value(CHECKPOINT_NAME)? {
            return Ok(None);
        }
        tolerate_damage(restore())
    }
}
