//! Executes durable blocks, and checkpoints the result so that a restart replays few of them.
//!
//! The state is a function of the log. If a checkpoint or an id run is damaged, the executor
//! discards all derived files and executes the log again.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{Block, ClusterFile, Height, SignedProposal};
use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::executed_block::ExecutedBlock;
use crate::index::RUN_NAMES;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::state::{CHECKPOINT_NAME, Checkpoint, FlushedRuns, ReadableState, State};
use crate::worker::{JobHandle, Worker};

pub struct Executor {
    state: State,
    log: Arc<LogReader>,
    /// Holds the derived files. It differs from the log's directory in an offline verification.
    directory: DataDirectory,
    cluster: ClusterFile,
    options: StoreOptions,
    checkpoint_height: Height,
    transfers_since_checkpoint: u64,
    running_checkpoint: Option<JobHandle<FlushedRuns>>,
    checkpoint_worker: Worker,
    has_failed: bool,
}

impl Executor {
    /// Opens the last checkpoint, or the genesis state if there is no usable one.
    pub(crate) fn open(
        log: Arc<LogReader>,
        directory: DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
    ) -> Result<Self> {
        let has_checkpoint = directory.contains_file(CHECKPOINT_NAME)?;
        let restored = has_checkpoint.then(|| restore_state(&directory, cluster, options));
        let state = match restored.map(tolerate_damage).transpose()?.flatten() {
            Some(state) => state,
            None => reset_state(&directory, cluster, options)?,
        };
        Ok(Self {
            checkpoint_height: state.ledger.height(),
            state,
            log,
            directory,
            cluster: cluster.clone(),
            options: options.clone(),
            transfers_since_checkpoint: 0,
            running_checkpoint: None,
            checkpoint_worker: Worker::start("storage-flush", options.uses_threads)?,
            has_failed: false,
        })
    }

    /// The state after the last executed block.
    pub fn ledger(&self) -> &Ledger {
        &self.state.ledger
    }

    pub(crate) fn last_proposal(&self) -> Option<&Arc<SignedProposal>> {
        self.state.last_proposal.as_ref()
    }

    pub(crate) fn readable_state(&self) -> &Arc<Mutex<ReadableState>> {
        &self.state.readable
    }

    /// Executes the next block, which must be durable. After one error, every later call fails.
    pub fn execute(&mut self, block: &Block) -> Result<ExecutedBlock> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(StorageError::Stopped);
        }
        let executed = match tolerate_damage(self.execute_once(block))? {
            Some(executed) => executed,
            None => {
                self.discard_state()?;
                self.replay_blocks(block.height() - 1)?;
                let next_height = self.state.ledger.height() + 1;
                if next_height < block.height() {
                    return Err(StorageError::IncompleteLog(next_height));
                }
                self.execute_once(block)?
            }
        };
        self.has_failed = false;
        Ok(executed)
    }

    /// Writes a checkpoint now and waits for it, so that the next start replays nothing.
    pub fn write_checkpoint(&mut self) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::Stopped);
        }
        self.start_checkpoint()?;
        self.wait_for_checkpoint()
    }

    /// Executes the logged blocks until one is missing or damaged.
    pub(crate) fn replay_log(&mut self) -> Result<()> {
        if tolerate_damage(self.replay_blocks(self.log.get_last_height()))?.is_none() {
            self.discard_state()?;
            self.replay_blocks(self.log.get_last_height())?;
        }
        Ok(())
    }

    /// Stops early at a damaged block. A damaged index is an error.
    fn replay_blocks(&mut self, last_height: Height) -> Result<()> {
        for height in self.state.ledger.height() + 1..=last_height {
            let Some(block) = tolerate_damage(self.log.read_block(height))? else {
                break;
            };
            self.execute_once(&block)?;
        }
        Ok(())
    }

    fn execute_once(&mut self, block: &Block) -> Result<ExecutedBlock> {
        let outcomes = self.state.execute_block(block)?;
        let counts = block
            .requests()
            .map(|request| request.transfer_count().max(1) as u64);
        self.transfers_since_checkpoint += counts.sum::<u64>();
        if let Some(handle) = &self.running_checkpoint
            && let Some(flushed) = handle.poll_result()?
        {
            self.running_checkpoint = None;
            self.state.finish_checkpoint(flushed);
        }
        self.state.advance_merges()?;
        if self.transfers_since_checkpoint >= self.options.checkpoint_transfer_count
            || block.height() - self.checkpoint_height >= self.options.checkpoint_block_count
        {
            self.start_checkpoint()?;
        }
        Ok(ExecutedBlock::new(block, &self.state.ledger, outcomes))
    }

    /// Waits for the previous checkpoint first, which bounds the memory when the disk is slow.
    fn start_checkpoint(&mut self) -> Result<()> {
        self.wait_for_checkpoint()?;
        let job = self.state.start_checkpoint();
        self.running_checkpoint = Some(self.checkpoint_worker.submit(move || job.write_files()));
        (self.checkpoint_height, self.transfers_since_checkpoint) = (self.state.ledger.height(), 0);
        Ok(())
    }

    fn wait_for_checkpoint(&mut self) -> Result<()> {
        if let Some(handle) = self.running_checkpoint.take() {
            let flushed = handle
                .wait_for_result()
                .inspect_err(|_| self.has_failed = true)?;
            self.state.finish_checkpoint(flushed);
        }
        Ok(())
    }

    fn discard_state(&mut self) -> Result<()> {
        tracing::warn!("an index is damaged; executing the log again from block 1");
        self.state.stop_merges();
        // The job's files are removed next, so its result does not matter.
        drop(
            self.running_checkpoint
                .take()
                .map(|handle| handle.wait_for_result()),
        );
        let mut state = reset_state(&self.directory, &self.cluster, &self.options)?;
        // Readers keep their pointer, so the new content moves behind the old one.
        std::mem::swap(
            &mut *state.readable.lock(),
            &mut *self.state.readable.lock(),
        );
        std::mem::swap(&mut state.readable, &mut self.state.readable);
        (
            self.state,
            self.checkpoint_height,
            self.transfers_since_checkpoint,
        ) = (state, 0, 0);
        Ok(())
    }
}

impl Drop for Executor {
    /// Readers keep the history index alive, but it must stop writing.
    fn drop(&mut self) {
        self.state.stop_merges();
    }
}

fn restore_state(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<State> {
    let checkpoint: Checkpoint = directory.read_value(CHECKPOINT_NAME)?;
    remove_other_runs(directory, &checkpoint.list_run_numbers())?;
    let state = State::open(directory, cluster, options, checkpoint)?;
    let mut budget_bytes = options.startup_verification_bytes;
    for run in state.list_runs() {
        if let Some(remaining_bytes) = budget_bytes.checked_sub(run.descriptor.size_bytes) {
            run.verify_checksums()?;
            budget_bytes = remaining_bytes;
        }
    }
    Ok(state)
}

fn reset_state(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<State> {
    directory.remove_file(CHECKPOINT_NAME)?;
    directory.sync()?;
    remove_other_runs(directory, &[])?;
    State::open(
        directory,
        cluster,
        options,
        Checkpoint::create_genesis(cluster, options.seed),
    )
}

fn remove_other_runs(directory: &DataDirectory, kept_numbers: &[u64]) -> Result<()> {
    let numbers = directory.list_numbers(RUN_NAMES)?;
    let mut others = numbers
        .into_iter()
        .filter(|number| !kept_numbers.contains(number));
    others.try_for_each(|number| directory.remove_file(&RUN_NAMES.format_name(number)))
}
