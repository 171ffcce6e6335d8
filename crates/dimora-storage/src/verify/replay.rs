//! Executes a log from block 1 or from its checkpoint, with derived files in a scratch directory.

use std::sync::Arc;

use dimora_types::{BankId, Block, ClusterFile};

use super::unique_ids::UniqueIdChecker;
use super::{VerifyError, VerifyOptions};
use crate::directory::DataDirectory;
use crate::disk::FileDisk;
use crate::error::IoContext;
use crate::executed_block::ExecutedBlock;
use crate::executor::Executor;
use crate::layout::CHECKPOINT_NAME;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::state::{Checkpoint, StateSource, StoredHistory, StoredState, import_history};
use crate::worker::map_in_parallel;

pub(crate) struct Replay {
    pub executor: Executor,
    /// Holds the derived files.
    pub directory: DataDirectory,
    unique_ids: UniqueIdChecker,
    /// Last, so that it is removed after the others have stopped writing.
    _scratch_directory: Option<tempfile::TempDir>,
}

/// Writes an untrusted checkpoint and its id log to `target`, with nothing that the state hash does
/// not cover. The caller compares that hash with a certificate.
pub(crate) fn install_checkpoint(
    state: &StoredState,
    log: &LogReader,
    target: &DataDirectory,
    options: &StoreOptions,
) -> Result<(), VerifyError> {
    let height = state.ledger.height();
    let invariants = state.ledger.check_invariants();
    invariants.map_err(|cause| VerifyError::Invariant { height, cause })?;
    let last_proposal = if height + 1 == log.get_first_height() {
        log.read_segment_start(height + 1)?
    } else {
        Some(log.find_block(height)?.record.proposal)
    };
    map_in_parallel(
        options.uses_threads,
        state.page_files.iter().collect(),
        |pages| {
            pages.verify_digest()?;
            target.copy_file(&pages.file)
        },
    )?;
    let checkpoint = Checkpoint::new(last_proposal, &state.ledger);
    Ok(target.write_value(CHECKPOINT_NAME, &checkpoint)?)
}

impl Replay {
    /// Starts from `base`, or else from genesis.
    pub fn start(
        log: &Arc<LogReader>,
        base: Option<&StoredState>,
        cluster: &ClusterFile,
        options: &VerifyOptions,
    ) -> Result<Self, VerifyError> {
        Self::start_with_history(log, base, None, None, cluster, options)
    }

    /// Also takes the entries of `history` that the running hashes of `base` cover, for `bank` or for all banks.
    pub fn start_with_history(
        log: &Arc<LogReader>,
        base: Option<&StoredState>,
        history: Option<&StoredHistory>,
        bank: Option<BankId>,
        cluster: &ClusterFile,
        options: &VerifyOptions,
    ) -> Result<Self, VerifyError> {
        let mut temporary_directory = None;
        let disk = match &options.scratch_disk {
            Some(disk) => disk.clone(),
            None => {
                let parent = options.scratch_directory.clone();
                let parent = parent.unwrap_or_else(std::env::temp_dir);
                let name = parent.display().to_string();
                let created = tempfile::TempDir::with_prefix_in("dimora-verify-", &parent);
                let created = created.add_context("create a directory in", &name)?;
                let disk = FileDisk::open(temporary_directory.insert(created).path());
                Arc::new(disk.add_context("open a directory in", &name)?)
            }
        };
        let options = StoreOptions {
            uses_threads: options.scratch_disk.is_none(),
            ..StoreOptions::default()
        };
        let scratch = DataDirectory::new(disk, *cluster.cluster_id(), options.seed);
        let directory = scratch.with_prefix("state-");
        if let Some(base) = base {
            install_checkpoint(base, log, &directory, &options)?;
        }
        let source = StateSource::open(directory.clone(), cluster, &options)?;
        if let (Some(base), Some(_)) = (base, history) {
            import_history(history, &base.ledger, bank, log, &source.shared)?;
        }
        Ok(Self {
            directory,
            executor: Executor::open(log.clone(), source)?,
            unique_ids: UniqueIdChecker::new(scratch.with_prefix("ids-"), cluster, &options)?,
            _scratch_directory: temporary_directory,
        })
    }

    pub fn execute(&mut self, block: &Block) -> Result<ExecutedBlock, VerifyError> {
        let executed = self.executor.execute(block)?;
        self.unique_ids.check_block(block, &executed)?;
        Ok(executed)
    }
}
