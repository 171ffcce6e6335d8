//! Chooses and copies the derived files of a backup: the checkpoint, the id log and the history.
//!
//! A restore from block 1 derives them all. One that starts later takes the history only as far back
//! as it is unbroken, so the earlier backup's files stay if they yield more than the source's.

use std::collections::BTreeSet;
use std::sync::Arc;

use dimora_types::{ClusterFile, Height};

use super::options::check_cancellation;
use super::{BackupOptions, BackupScope};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::ids::PageFile;
use crate::index::Run;
use crate::layout::{CHECKPOINT_NAME, HISTORY_NAME, HISTORY_RUN_NAMES};
use crate::record::RecordFile;
use crate::state::{Checkpoint, StoredHistory, StoredState};

/// The checked files of one directory.
#[derive(Default)]
pub(super) struct StateFiles {
    pub state: Option<StoredState>,
    history: Option<StoredHistory>,
    /// The last block of the history that the check has found unreadable, or 0.
    damaged_height: Height,
    /// Why the check has left out a run of the history.
    run_error: Option<StorageError>,
    /// Of the files whose copy in the earlier backup is intact.
    pub kept_names: Vec<String>,
    new_files: Vec<StateFile>,
}

enum StateFile {
    Pages(PageFile),
    Run(Run),
}

impl StateFile {
    /// Returns the file with its name in a backup.
    fn get_file(&self) -> (String, &RecordFile) {
        match self {
            Self::Pages(pages) => (pages.file.name.clone(), &pages.file),
            Self::Run(run) => (
                HISTORY_RUN_NAMES.format_name(run.descriptor.number),
                &run.file,
            ),
        }
    }

    fn verify_content(&self) -> Result<()> {
        match self {
            Self::Pages(pages) => pages.verify_digest(),
            Self::Run(run) => run.verify_checksums(),
        }
    }

    /// Returns the same content from `directory`, once it has been read from the device and checked.
    fn open_copy(&self, directory: &DataDirectory) -> Result<Self> {
        let copy = match self {
            Self::Pages(pages) => Self::Pages(pages.open_copy(directory)?),
            Self::Run(run) => {
                let directory = directory.with_run_names(HISTORY_RUN_NAMES);
                Self::Run(Run::open(&directory, run.descriptor)?)
            }
        };
        copy.get_file().1.release_cache();
        copy.verify_content().map(|()| copy)
    }
}

/// Where the files of a backup come from.
pub(super) struct Directories<'a> {
    pub source: &'a DataDirectory,
    /// Holds the earlier backup.
    pub target: &'a DataDirectory,
    /// The files that the earlier backup should have.
    pub earlier_names: &'a BTreeSet<String>,
}

/// The state and the history of a directory, before any check of their content.
pub(super) struct StateCandidate {
    pub state: Result<Option<StoredState>>,
    history: Option<StoredHistory>,
}

impl StateCandidate {
    pub fn read(directory: &DataDirectory, cluster: &ClusterFile) -> Result<Self> {
        Ok(Self {
            state: StoredState::read(directory, cluster),
            history: tolerate_damage(StoredHistory::read(directory))?.flatten(),
        })
    }

    /// Reads the earlier backup, with the source's copy of any run or generation that does not open.
    fn read_earlier(directories: &Directories<'_>, cluster: &ClusterFile) -> Result<Self> {
        let (target, source) = (directories.target, Some(directories.source));
        let history = StoredHistory::read_with_fallback(target, source)?;
        if history.is_none() && directories.earlier_names.contains(HISTORY_NAME) {
            let file = HISTORY_NAME.to_owned();
            return Err(StorageError::Damaged { file, offset: 0 });
        }
        Ok(Self {
            state: StoredState::read_with_fallback(target, source, cluster),
            history,
        })
    }

    /// Leaves out the damaged runs of the history. A damaged id log is an error unless the backup
    /// starts at block 1.
    fn check_files(
        self,
        directories: &Directories<'_>,
        first_height: Height,
        options: &BackupOptions,
    ) -> Result<StateFiles> {
        let mut files = StateFiles::default();
        match (self.state).and_then(|state| files.add_state(state, directories, options)) {
            Err(error) if error.is_damage() && first_height == 1 => files = StateFiles::default(),
            result => result?,
        }
        if files.get_checkpoint_height() + 1 < first_height {
            return Err(StorageError::MissingBlock(
                files.get_checkpoint_height() + 1,
            ));
        }
        let Some(mut history) = self.history else {
            files.damaged_height = files.get_checkpoint_height();
            return Ok(files);
        };
        let mut runs = Vec::new();
        for run in history.runs.iter() {
            match files.add_file(StateFile::Run(run.clone()), directories, options) {
                Ok(()) => runs.push(run.clone()),
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "a run of the account history is damaged");
                    files.damaged_height = run.descriptor.retain_until.max(files.damaged_height);
                    files.run_error = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        history.checkpoint.lost_height = history.checkpoint.lost_height.max(files.damaged_height);
        history.checkpoint.runs = runs.iter().map(|run| run.descriptor).collect();
        history.runs = Arc::new(runs);
        files.history = Some(history);
        Ok(files)
    }
}

impl StateFiles {
    /// Returns the files for a backup that starts at `first_height`. The log of the
    /// `source` starts at `source_first_height`.
    pub fn select(
        source: StateCandidate,
        source_first_height: Height,
        directories: &Directories<'_>,
        first_height: Height,
        cluster: &ClusterFile,
        options: &BackupOptions,
    ) -> Result<Self> {
        let files = source.check_files(directories, first_height, options);
        let is_sufficient = files.as_ref().map_or_else(
            |error| !error.is_damage(),
            |files| source_first_height <= first_height && files.has_history_from(first_height),
        );
        if is_sufficient || first_height == 1 || directories.earlier_names.is_empty() {
            return files;
        }
        let earlier = StateCandidate::read_earlier(directories, cluster);
        if options.scope == BackupScope::Snapshot {
            let is_complete = |it: StoredHistory| it.checkpoint.lost_height < first_height;
            let may_be_complete =
                tolerate_damage(earlier)?.is_none_or(|it| it.history.is_some_and(is_complete));
            let files = files?;
            if files.damaged_height >= first_height && may_be_complete {
                return Err(StorageError::DamagedHistory);
            }
            return Ok(files);
        }
        // The rest of a damaged history still restores, and the source has pruned it.
        let earlier = earlier.and_then(|it| it.check_files(directories, first_height, options));
        let earlier = match earlier {
            Ok(Self {
                run_error: Some(error),
                ..
            })
            | Err(error) => return Err(error.blame_earlier_backup()),
            Ok(earlier) => earlier,
        };
        let height = earlier.damaged_height;
        let is_better = |it: &Self| source_first_height <= height && it.has_history_from(height);
        Ok(files.ok().filter(is_better).unwrap_or(earlier))
    }

    pub fn get_checkpoint_height(&self) -> Height {
        self.state.as_ref().map_or(0, |state| state.ledger.height())
    }

    /// Returns true if the history lacks no entry of the blocks from `first_height` to the checkpoint.
    pub fn has_history_from(&self, first_height: Height) -> bool {
        let lost_height = self.history.as_ref().map(|it| it.checkpoint.lost_height);
        lost_height.unwrap_or(self.get_checkpoint_height()) < first_height
    }

    fn add_state(
        &mut self,
        state: Option<StoredState>,
        directories: &Directories<'_>,
        options: &BackupOptions,
    ) -> Result<()> {
        for pages in state.iter().flat_map(|state| &state.page_files) {
            self.add_file(StateFile::Pages(pages.clone()), directories, options)?;
        }
        self.state = state;
        Ok(())
    }

    fn add_file(
        &mut self,
        file: StateFile,
        directories: &Directories<'_>,
        options: &BackupOptions,
    ) -> Result<()> {
        check_cancellation(&options.is_cancelled)?;
        if tolerate_damage(file.open_copy(directories.target))?.is_some() {
            self.kept_names.push(file.get_file().0);
        } else if let Err(error) = file.verify_content() {
            // The node may still have a file of the earlier backup.
            (self.new_files).push(file.open_copy(directories.source).map_err(|_| error)?);
        } else {
            self.new_files.push(file);
        }
        Ok(())
    }

    pub fn measure_new_files(&self) -> Result<u64> {
        let sizes = self.new_files.iter().map(|it| it.get_file().1.get_size());
        let checkpoint_bytes = self
            .state
            .as_ref()
            .map_or(0, |it| it.checkpoint.ledger.len());
        Ok(sizes.sum::<Result<u64>>()? + 2 * checkpoint_bytes as u64)
    }

    pub fn copy_files(&self, staged: &DataDirectory, options: &BackupOptions) -> Result<()> {
        for file in &self.new_files {
            check_cancellation(&options.is_cancelled)?;
            let (name, source) = file.get_file();
            staged.copy_file_as(source, &name)?;
            file.open_copy(staged)?;
        }
        if let Some(history) = &self.history {
            staged.write_value_with_copy(HISTORY_NAME, &history.checkpoint)?;
        }
        if let Some(state) = &self.state {
            let checkpoint = Checkpoint::new(state.checkpoint.last_proposal.clone(), &state.ledger);
            staged.write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
        }
        Ok(())
    }
}
