//! Opens the state from the best source that is not damaged: the whole checkpoint, the checkpoint
//! without the index of a log that has damage, or genesis.

use std::collections::BTreeSet;
use std::sync::Arc;

use dimora_types::{ClusterFile, IdLogKind};
use parking_lot::Mutex;

use super::history_recovery::open_shared_state;
use super::migration::{migrate_version_1, read_checkpoint_or_copy};
use super::{CheckedLedger, Checkpoint, SharedState, State};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, catch_damage};
use crate::ids::IdCheckpoint;
use crate::layout::{CHECKPOINT_NAME, COPY_SUFFIX, FileKind};
use crate::options::StoreOptions;

/// What opening a state needs.
pub(crate) struct StateSource {
    /// Holds the derived files. It differs from the log's directory outside a running store.
    pub directory: DataDirectory,
    pub cluster: ClusterFile,
    pub options: StoreOptions,
    pub shared: Arc<SharedState>,
    /// The first state that is opened takes it.
    pub checked_ledger: Mutex<Option<CheckedLedger>>,
}

impl StateSource {
    /// Opens the history and the evidence in `directory`.
    pub fn open(
        directory: DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
    ) -> Result<Self> {
        migrate_version_1(&directory)?;
        Ok(Self {
            shared: Arc::new(open_shared_state(&directory, options)?),
            directory,
            cluster: cluster.clone(),
            options: options.clone(),
            checked_ledger: Mutex::default(),
        })
    }

    /// Returns `None` if the checkpoint is unusable, and the log could not rebuild it for lack of
    /// some blocks. Its files then stay, since a read error may pass.
    pub fn open_state(&self, is_log_replayable: bool) -> Result<Option<State>> {
        if !self.directory.contains_value(CHECKPOINT_NAME)? {
            return self.open_genesis(is_log_replayable);
        }
        match catch_damage(self.restore_state(&BTreeSet::new()))? {
            Ok(state) => Ok(Some(state)),
            Err(damage) => self.rebuild_state(damage, is_log_replayable),
        }
    }

    /// Like [`Self::open_state`], with a new index for the log in which `damage` was found. The other
    /// index stays unless it is damaged too, since building one reads all pages of its log.
    pub fn rebuild_state(
        &self,
        mut damage: StorageError,
        is_log_replayable: bool,
    ) -> Result<Option<State>> {
        self.shared.damage.count_finding();
        let mut rebuilt_logs = BTreeSet::new();
        loop {
            let previous_count = rebuilt_logs.len();
            match damage.get_file_kind() {
                Some(FileKind::Pages(log) | FileKind::IdRun(log)) => _ = rebuilt_logs.insert(log),
                _ => rebuilt_logs.extend(IdLogKind::ALL),
            }
            if rebuilt_logs.len() == previous_count {
                let is_in_pages = matches!(damage.get_file_kind(), Some(FileKind::Pages(_)));
                self.shared
                    .damage
                    .set_awaiting_pages(is_in_pages && !is_log_replayable);
                return self.open_genesis(is_log_replayable);
            }
            match catch_damage(self.restore_state(&rebuilt_logs))? {
                Ok(state) => return Ok(Some(state)),
                Err(error) => damage = error,
            }
        }
    }

    /// Returns `None` if that would discard a checkpoint which the log cannot replace.
    fn open_genesis(&self, is_log_replayable: bool) -> Result<Option<State>> {
        let directory = &self.directory;
        if !is_log_replayable && directory.contains_value(CHECKPOINT_NAME)? {
            return Ok(None);
        }
        let mut names = vec![
            format!("{CHECKPOINT_NAME}{COPY_SUFFIX}"),
            CHECKPOINT_NAME.to_owned(),
        ];
        names.extend(directory.list_files()?.into_iter().filter(|name| {
            matches!(
                FileKind::parse_name(name),
                Some(FileKind::Pages(_) | FileKind::IdRun(_))
            )
        }));
        for name in names {
            if is_log_replayable {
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

    /// Opens the checkpoint without the indexes of `rebuilt_logs`, and verifies its newest files.
    fn restore_state(&self, rebuilt_logs: &BTreeSet<IdLogKind>) -> Result<State> {
        let mut checkpoint = read_checkpoint_or_copy(&self.directory)?;
        for &log in rebuilt_logs {
            let ids = checkpoint.ids.get_mut(log);
            if !ids.runs.is_empty() {
                *ids = IdCheckpoint::default();
            }
        }
        // This also repairs a damaged copy, and migrates an earlier version.
        (self.directory).ensure_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
        let state = State::open(self, &self.directory, checkpoint)?;
        (state.ids).verify_newest_files(self.options.startup_verification_bytes)?;
        Ok(state)
    }
}
