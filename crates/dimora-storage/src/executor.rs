//! Executes durable blocks, and checkpoints the result so that a restart replays few of them.
//!
//! The state is a function of the log. A damaged id index is built again from the id log. If
//! that or the checkpoint is damaged, the executor executes the log again. At a damaged block it
//! waits until the scrub has repaired it. While it waits for block 1, it keeps trying the checkpoint,
//! whose pages a peer may supply.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use dimora_ledger::{ExtractBuilder, Ledger};
use dimora_types::{
    BankId, Block, Height, IdLogKind, Outcome, SignedProposal, TransferId, TransferKey,
    TransferRecord,
};

use crate::error::{Result, StorageError, catch_damage, tolerate_damage};
use crate::executed_block::ExecutedBlock;
use crate::headers::HeaderStore;
use crate::log::LogReader;
use crate::outcomes::{BlockRecord, OutcomeLog};
use crate::state::{FlushedLogs, SharedState, State, StateSource};
use crate::worker::{JobHandle, Worker};

/// Attempts to open an unusable checkpoint are this many times as far apart as they last.
const REOPEN_DELAY_FACTOR: u32 = 10;

pub struct Executor {
    state: State,
    /// Set while `state` is a placeholder for a checkpoint that is unusable.
    reopen_at: Option<Instant>,
    log: Arc<LogReader>,
    source: StateSource,
    /// Receives the header of each executed block, if the state is known to be genuine.
    pub(crate) headers: Option<Arc<HeaderStore>>,
    /// Receives the record of each executed block, under the same condition.
    pub(crate) outcomes: Option<Arc<OutcomeLog>>,
    /// If false, damage that neither the checkpoint nor the log can replace is an error.
    pub(crate) waits_for_pages: bool,
    checkpoint_height: Height,
    transfers_since_checkpoint: u64,
    running_checkpoint: Option<JobHandle<FlushedLogs>>,
    checkpoint_worker: Worker,
    has_failed: bool,
}

impl Executor {
    /// Opens the last checkpoint, or the genesis state if there is no usable one.
    pub(crate) fn open(log: Arc<LogReader>, source: StateSource) -> Result<Self> {
        let (state, reopen_at) = open_state(&log, &source)?;
        Ok(Self {
            reopen_at,
            checkpoint_height: state.ledger.height(),
            state,
            log,
            headers: None,
            outcomes: None,
            waits_for_pages: false,
            transfers_since_checkpoint: 0,
            running_checkpoint: None,
            checkpoint_worker: Worker::start("storage-flush", source.options.uses_threads)?,
            source,
            has_failed: false,
        })
    }

    /// The state after the last executed block.
    pub fn ledger(&self) -> &Ledger {
        &self.state.ledger
    }

    /// Returns the record under `id` of each of the banks `payers` that has one in the id window.
    pub fn find_records(
        &mut self,
        id: TransferId,
        payers: Range<u32>,
    ) -> Result<Vec<(BankId, TransferRecord)>> {
        let end = payers.end.min(self.ledger().directory().next_bank_id().0);
        let mut records = Vec::new();
        for payer in (payers.start.max(1)..end).map(BankId) {
            let record = (self.state.ids.window).get_record(&TransferKey { payer, id }, None)?;
            let record = record.filter(|record| self.ledger().is_current_outcome(record));
            records.extend(record.map(|record| (payer, record)));
        }
        Ok(records)
    }

    /// Adds records of the permanent log to `builder` until it is complete or `should_stop` holds.
    pub fn fill_extract(
        &mut self,
        builder: &mut ExtractBuilder,
        should_stop: impl Fn() -> bool,
    ) -> Result<()> {
        while let Some(key) = builder.find_missing_key() {
            let record = self.state.ids.permanent.get_record(&key, None)?;
            builder.add_record(&record.ok_or(StorageError::MissingClose)?);
            if should_stop() {
                break;
            }
        }
        Ok(())
    }

    /// Replaces [`crate::StoreOptions::is_cancelled`]. The next start resumes as after a crash.
    pub fn set_cancellation(&mut self, is_cancelled: impl Fn() -> bool + Send + Sync + 'static) {
        self.source.options.is_cancelled = Arc::new(is_cancelled);
    }

    pub(crate) fn last_proposal(&self) -> Option<&Arc<SignedProposal>> {
        self.state.last_proposal.as_ref()
    }

    pub(crate) fn shared_state(&self) -> &Arc<SharedState> {
        &self.state.shared
    }

    /// Executes the next block, which must be durable. After any error but
    /// [`StorageError::AwaitingRepair`], every later call fails.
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
        let parent_height = block.height().saturating_sub(1);
        self.run_step(|executor| {
            if executor.ledger().height() < parent_height
                && parent_height <= executor.log.get_last_height()
                && !executor.replay_blocks(parent_height)?
            {
                return Ok(None);
            }
            executor.execute_once(block).map(Some)
        })?
        .ok_or_else(|| StorageError::AwaitingRepair(self.ledger().height() + 1))
    }

    /// Maintains the indexes, and starts a checkpoint if one is due. It may be repeated while no block arrives.
    pub fn finish_block(&mut self) -> Result<()> {
        let height = self.ledger().height();
        self.run_step(|executor| {
            if executor.ledger().height() < height {
                executor.replay_blocks(height)?;
            }
            executor.maintain_state()
        })
    }

    /// Executes the logged blocks up to `last_height`. Returns false if it has stopped at one that
    /// is damaged or missing, which [`crate::Reader::get_awaited_height`] then names.
    pub fn execute_log(&mut self, last_height: Height) -> Result<bool> {
        self.run_step(|executor| executor.replay_blocks(last_height))
    }

    /// If `step` finds damage, returns to the checkpoint or to genesis and runs it again.
    fn run_step<T>(&mut self, step: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(StorageError::Stopped);
        }
        let mut result = step(self);
        // Each attempt replaces the index of at least one log.
        for _ in IdLogKind::ALL {
            result = match catch_damage(result)? {
                Ok(value) => Ok(value),
                Err(damage) => {
                    self.discard_state(damage)?;
                    step(self)
                }
            };
        }
        self.has_failed = result.is_err();
        result
    }

    /// Writes a checkpoint now and waits for it, so that the next start replays nothing.
    pub fn write_checkpoint(&mut self) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::Stopped);
        }
        if self.reopen_at.is_some() {
            return Ok(());
        }
        self.start_checkpoint()?;
        self.wait_for_checkpoint()
    }

    pub(crate) fn wait_for_background_work(&mut self) -> Result<()> {
        self.wait_for_checkpoint()?;
        self.state.wait_for_history()
    }

    /// Returns false at a block that is damaged, or in an archive that hangs. A damaged index is an error.
    fn replay_blocks(&mut self, last_height: Height) -> Result<bool> {
        if !self.reopen_state()? {
            self.state.shared.damage.set_awaited_height(Some(1));
            return Ok(false);
        }
        let mut awaited_height = None;
        for height in self.state.ledger.height() + 1..=last_height {
            let block = match self.log.read_block(height) {
                Err(error) if error.is_damage() || error.is_timeout() => {
                    // The scrub does not see the awaited height of a second execution.
                    self.log.report_read_error(height, &error);
                    awaited_height = Some(height);
                    break;
                }
                result => result?,
            };
            self.execute_once(&block)?;
            self.maintain_state()?;
        }
        self.state.shared.damage.set_awaited_height(awaited_height);
        Ok(awaited_height.is_none())
    }

    /// Returns false if the state is still a placeholder.
    fn reopen_state(&mut self) -> Result<bool> {
        let is_throttled = self.source.options.uses_threads && self.log.get_first_height() > 1;
        let is_repaired = || !self.source.shared.checkpoint.is_unusable();
        if (self.reopen_at)
            .is_some_and(|time| !is_throttled || time <= Instant::now() || is_repaired())
        {
            (self.state, self.reopen_at) = open_state(&self.log, &self.source)?;
            self.checkpoint_height = self.state.ledger.height();
        }
        Ok(self.reopen_at.is_none())
    }

    fn execute_once(&mut self, block: &Block) -> Result<ExecutedBlock> {
        let previous_count = self.state.ids.active_record_count();
        let outcomes = self.state.execute_block(block)?;
        // Expiries and the compaction of the id log write records without a request.
        let record_count = self.state.ids.active_record_count() - previous_count;
        self.transfers_since_checkpoint += count_operations(block, &outcomes).max(record_count);
        let executed = ExecutedBlock::new(block, &self.state.ledger, outcomes);
        if let Some(headers) = &self.headers {
            headers.insert(executed.header);
        }
        if let Some(outcomes) = &self.outcomes {
            let events = std::mem::take(&mut self.state.events);
            outcomes.insert_record(BlockRecord::new(block, &executed, events));
        }
        Ok(executed)
    }

    fn maintain_state(&mut self) -> Result<()> {
        if let Some(handle) = &self.running_checkpoint
            && let Some(flushed) = handle.poll_result()?
        {
            self.running_checkpoint = None;
            self.state.finish_checkpoint(flushed);
        }
        self.state.maintain_indexes()?;
        let is_requested = self.reopen_at.is_none()
            && self.running_checkpoint.is_none()
            && self.source.shared.checkpoint.take_request();
        if is_requested
            || self.transfers_since_checkpoint >= self.source.options.checkpoint_transfer_count
            || self.state.ledger.height() - self.checkpoint_height
                >= self.source.options.checkpoint_block_count
        {
            self.start_checkpoint()?;
        }
        Ok(())
    }

    /// Waits for the previous checkpoint first, which bounds the memory when the disk is slow.
    fn start_checkpoint(&mut self) -> Result<()> {
        self.wait_for_checkpoint()?;
        let job = self.state.start_checkpoint();
        let (headers, log) = (self.headers.clone(), self.log.clone());
        let outcomes = self.outcomes.clone();
        self.running_checkpoint = Some(self.checkpoint_worker.submit(move || {
            // The headers and the outcomes come first, because no block up to the checkpoint is executed again.
            if let Some(headers) = headers {
                headers.save(Some(&log))?;
            }
            if let Some(outcomes) = outcomes {
                outcomes.save_records()?;
            }
            job.write_files()
        }));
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

    fn discard_state(&mut self, damage: StorageError) -> Result<()> {
        tracing::warn!("an id index is damaged; building it again");
        self.state.ids.stop_merges();
        // The state is read from the directory next, so damage that the job has met does not matter.
        if let Some(handle) = self.running_checkpoint.take() {
            tolerate_damage(handle.wait_for_result())?;
        }
        let first_height = self.log.get_first_height();
        let start = Instant::now();
        let state = self.source.rebuild_state(damage, first_height == 1)?;
        if state.is_none() && !self.waits_for_pages {
            return Err(StorageError::IncompleteLog(1));
        }
        (self.state, self.reopen_at) = ensure_state(state, &self.source, start)?;
        let height = self.state.ledger.height();
        (self.checkpoint_height, self.transfers_since_checkpoint) = (height, 0);
        if self.reopen_at.is_none() && height + 1 < first_height {
            return Err(StorageError::IncompleteLog(height + 1));
        }
        Ok(())
    }
}

fn open_state(log: &LogReader, source: &StateSource) -> Result<(State, Option<Instant>)> {
    let start = Instant::now();
    ensure_state(
        source.open_state(log.get_first_height() == 1)?,
        source,
        start,
    )
}

/// Returns `state`, or else a placeholder with the time of the next attempt. The last one began at `start`.
fn ensure_state(
    state: Option<State>,
    source: &StateSource,
    start: Instant,
) -> Result<(State, Option<Instant>)> {
    source.shared.checkpoint.set_unusable(state.is_none());
    if let Some(state) = state {
        source.shared.damage.set_awaiting_pages(false);
        return Ok((state, None));
    }
    let delay = (start.elapsed() * REOPEN_DELAY_FACTOR).max(source.options.read_error_timeout);
    Ok((source.open_placeholder()?, Some(Instant::now() + delay)))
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
        drop(self.wait_for_background_work());
        self.state.ids.stop_merges();
        self.state.shared.history.lock_entries().stop_merges();
    }
}
