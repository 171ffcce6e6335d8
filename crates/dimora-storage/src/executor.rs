//! Executes durable blocks, and checkpoints the result so that a restart replays few of them.
//!
//! The state is a function of the log. A damaged id index is built again from the id log. If
//! that or the checkpoint is damaged, the executor discards all derived files and executes the
//! log again.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{Block, ClusterFile, Height, Outcome, SignedProposal};
use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::executed_block::ExecutedBlock;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::state::{
    FlushedRuns, IdIndexSource, ReadableState, State, rebuild_state, restore_state,
};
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
        let restored = restore_state(&directory, cluster, options, IdIndexSource::Checkpoint)?;
        let state = restored.map_or_else(|| rebuild_state(&directory, cluster, options), Ok)?;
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
        let executed = self.compute_result(block)?;
        self.finish_block()?;
        Ok(executed)
    }

    /// Optional: names the block after the next, so that its id lookups are prepared meanwhile.
    pub fn announce_block(&mut self, block: &Arc<Block>) {
        self.state.ids.announce_block(block);
    }

    /// The part of [`Self::execute`] for which a reply waits. [`Self::finish_block`] must follow.
    pub fn compute_result(&mut self, block: &Block) -> Result<ExecutedBlock> {
        self.run_step(|executor| executor.execute_once(block))
    }

    /// Maintains the indexes, and starts a checkpoint if one is due.
    pub fn finish_block(&mut self) -> Result<()> {
        self.run_step(Self::maintain_state)
    }

    /// If `step` finds damage, restores the state from before it and runs it again.
    fn run_step<T>(&mut self, step: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(StorageError::Stopped);
        }
        let height = self.state.ledger.height();
        let result = match tolerate_damage(step(self))? {
            Some(result) => result,
            None => {
                self.discard_state()?;
                self.replay_blocks(height)?;
                if self.state.ledger.height() < height {
                    return Err(StorageError::IncompleteLog(self.state.ledger.height() + 1));
                }
                step(self)?
            }
        };
        self.has_failed = false;
        Ok(result)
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
            self.maintain_state()?;
        }
        Ok(())
    }

    fn execute_once(&mut self, block: &Block) -> Result<ExecutedBlock> {
        let previous_count = self.state.ids.active_record_count();
        let outcomes = self.state.execute_block(block)?;
        // Expiries and the compaction of the id log write records without a request.
        let record_count = self.state.ids.active_record_count() - previous_count;
        self.transfers_since_checkpoint += count_operations(block, &outcomes).max(record_count);
        Ok(ExecutedBlock::new(block, &self.state.ledger, outcomes))
    }

    fn maintain_state(&mut self) -> Result<()> {
        if let Some(handle) = &self.running_checkpoint
            && let Some(flushed) = handle.poll_result()?
        {
            self.running_checkpoint = None;
            self.state.finish_checkpoint(flushed);
        }
        self.state.maintain_indexes()?;
        if self.transfers_since_checkpoint >= self.options.checkpoint_transfer_count
            || self.state.ledger.height() - self.checkpoint_height
                >= self.options.checkpoint_block_count
        {
            self.start_checkpoint()?;
        }
        Ok(())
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
        tracing::warn!("the id index is damaged; building it again");
        self.state.stop_merges();
        // The state is read from the directory next, so the job's result does not matter.
        drop(
            self.running_checkpoint
                .take()
                .map(|handle| handle.wait_for_result()),
        );
        let mut state = rebuild_state(&self.directory, &self.cluster, &self.options)?;
        // Readers keep their pointer, so the new content moves behind the old one.
        std::mem::swap(
            &mut *state.readable.lock(),
            &mut *self.state.readable.lock(),
        );
        std::mem::swap(&mut state.readable, &mut self.state.readable);
        (self.checkpoint_height, self.transfers_since_checkpoint) = (state.ledger.height(), 0);
        self.state = state;
        Ok(())
    }
}

/// Counts each transfer and each resolution, and any other request as one.
fn count_operations(block: &Block, outcomes: &[Outcome]) -> u64 {
    let pairs = block.requests().zip(outcomes);
    let counts = pairs.map(|(request, outcome)| match outcome {
        Outcome::Transfers(results) => results.len(),
        _ => request.transfer_count().max(1),
    });
    counts.sum::<usize>() as u64
}

impl Drop for Executor {
    /// Readers keep the history index alive, but it must stop writing.
    fn drop(&mut self) {
        self.state.stop_merges();
    }
}
