//! Executes durable blocks, and checkpoints the result so that a restart replays few of them.
//!
//! The state is a function of the log. A damaged id index is built again from the id log. If
//! that or the checkpoint is damaged, the executor executes the log again. At a damaged block it
//! waits until the scrub has repaired it. While it waits for block 1, it keeps trying the checkpoint,
//! whose pages a peer may supply.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use dimora_ledger::{Deferred, ExtractBuilder, Ledger};
use dimora_types::{
    BankId, Block, BlockHeader, Height, IdLogKind, SignedProposal, TransferId, TransferKey,
    TransferRecord,
};
use parking_lot::Mutex;

use crate::error::{Result, StorageError, catch_damage, tolerate_damage};
use crate::executed_block::ExecutedBlock;
use crate::headers::HeaderStore;
use crate::log::LogReader;
use crate::outcomes::{BlockRecord, OutcomeLog};
use crate::replay_stages::ReplayStages;
use crate::state::{
    BlockPreparer, CertifiedLog, FlushedLogs, Preparation, SharedState, State, StateSource,
};
use crate::worker::{JobHandle, Worker};

/// Attempts to open an unusable checkpoint are this many times as far apart as they last.
const REOPEN_DELAY_FACTOR: u32 = 10;

/// A checkpoint that is due waits for the previous one. Execution waits too once this many intervals
/// have passed, which bounds the memory when the disk is slow.
const MAX_OVERDUE_FACTOR: u64 = 4;

/// While pending transfers lengthen the interval, the results are written this often per base interval. The end of a
/// reservation has entries that are 15 times as large as an ordinary transfer's.
const INTERVAL_FLUSH_COUNT: u64 = 2;

pub(crate) type ResultQueue = Arc<Mutex<Vec<(BlockHeader, BlockRecord)>>>;

pub struct Executor {
    state: State,
    preparer: BlockPreparer,
    /// Set while `state` is a placeholder for a checkpoint that is unusable.
    reopen_at: Option<Instant>,
    log: Arc<LogReader>,
    pub(crate) certified_log: CertifiedLog,
    source: StateSource,
    /// Receives the header of each executed block, if the state is known to be genuine.
    pub(crate) headers: Option<Arc<HeaderStore>>,
    /// Receives the record of each executed block, under the same condition.
    pub(crate) outcomes: Option<Arc<OutcomeLog>>,
    /// If set, it receives each header and record instead, and its owner passes them on.
    pub(crate) result_queue: Option<ResultQueue>,
    /// If false, damage that neither the checkpoint nor the log can replace is an error.
    pub(crate) waits_for_pages: bool,
    checkpoint_height: Height,
    transfers_since_checkpoint: u64,
    running_checkpoint: Option<JobHandle<FlushedLogs>>,
    /// The value of `transfers_since_checkpoint` at the last flush between two checkpoints.
    flushed_transfer_count: u64,
    running_flush: Option<JobHandle<FlushedLogs>>,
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
            preparer: BlockPreparer::new(state.ids.get_probers()),
            state,
            certified_log: CertifiedLog::new(log.clone(), &source.cluster),
            log,
            headers: None,
            outcomes: None,
            result_queue: None,
            waits_for_pages: false,
            transfers_since_checkpoint: 0,
            running_checkpoint: None,
            flushed_transfer_count: 0,
            running_flush: None,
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
            let record = self.read_record(IdLogKind::Window, &TransferKey { payer, id })?;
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
            let record = self.read_record(IdLogKind::Permanent, &key)?;
            builder.add_record(&record.ok_or(StorageError::MissingClose)?);
            if should_stop() {
                break;
            }
        }
        Ok(())
    }

    /// Looks up `key` outside a block. Damage is handled as in a block, and any other error leaves the
    /// executor usable.
    fn read_record(&mut self, log: IdLogKind, key: &TransferKey) -> Result<Option<TransferRecord>> {
        let mut damage = match catch_damage(self.state.ids.get_mut(log).get_record(key, None))? {
            Ok(stored) => return Ok(stored.map(|stored| stored.record)),
            Err(damage) => Some(damage),
        };
        let height = self.ledger().height();
        self.run_step(|executor| {
            if let Some(damage) = damage.take() {
                return Err(damage);
            }
            if !executor.replay_blocks(height)? {
                return Ok(None);
            }
            executor
                .state
                .ids
                .get_mut(log)
                .get_record(key, None)
                .map(|stored| Some(stored.map(|stored| stored.record)))
        })?
        .ok_or_else(|| StorageError::AwaitingRepair(self.ledger().height() + 1))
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

    /// Returns the first stage of execution, which may run on another thread and any number of blocks ahead.
    pub fn get_preparer(&self) -> BlockPreparer {
        self.preparer.clone()
    }

    /// The part of [`Self::execute`] for which a reply waits. [`Self::finish_block`] must follow.
    pub fn compute_result(&mut self, block: &Block) -> Result<ExecutedBlock> {
        Ok(self.apply_block(&mut Preparation::new(block))?.resolve())
    }

    /// The serial stage of [`Self::compute_result`]. Another thread may resolve the result while later
    /// blocks are applied.
    pub fn apply_block(
        &mut self,
        preparation: &mut Preparation,
    ) -> Result<Deferred<ExecutedBlock>> {
        let parent_height = preparation.block().height().saturating_sub(1);
        self.run_step(|executor| {
            if executor.ledger().height() < parent_height
                && parent_height <= executor.log.get_last_height()
                && !executor.replay_blocks(parent_height)?
            {
                return Ok(None);
            }
            executor.apply_once(preparation).map(Some)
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
    fn run_step<T>(&mut self, mut step: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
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
        self.preparer.set_probers(self.state.ids.get_probers());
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
        self.ledger().seal_blocks();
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
        let heights = self.state.ledger.height() + 1..=last_height;
        let uses_threads = self.source.options.uses_threads;
        let mut stages = ReplayStages::new(
            self.log.clone(),
            self.get_preparer(),
            last_height,
            uses_threads,
        );
        for height in heights {
            let mut preparation = match stages.take_block(height) {
                Err(error) if error.is_damage() || error.is_timeout() => {
                    // The scrub does not see the awaited height of a second execution.
                    self.log.report_read_error(height, &error);
                    awaited_height = Some(height);
                    break;
                }
                result => result?,
            };
            stages.seal_block(self.apply_once(&mut preparation)?);
            self.maintain_state()?;
            self.preparer.set_probers(self.state.ids.get_probers());
        }
        self.state.shared.damage.set_awaited_height(awaited_height);
        Ok(awaited_height.is_none())
    }

    /// Returns false if the state is still a placeholder.
    fn reopen_state(&mut self) -> Result<bool> {
        let is_throttled = self.source.options.uses_threads && !self.log.is_replayable();
        let is_repaired = || !self.source.shared.checkpoint.is_unusable();
        if (self.reopen_at)
            .is_some_and(|time| !is_throttled || time <= Instant::now() || is_repaired())
        {
            (self.state, self.reopen_at) = open_state(&self.log, &self.source)?;
            self.checkpoint_height = self.state.ledger.height();
        }
        Ok(self.reopen_at.is_none())
    }

    fn apply_once(&mut self, preparation: &mut Preparation) -> Result<Deferred<ExecutedBlock>> {
        let previous_count = self.state.ids.active_record_count();
        let headers = self.headers.clone();
        let outcomes = self.outcomes.clone();
        let result_queue = self.result_queue.clone();
        let executed = self.state.apply_block(
            preparation,
            &mut self.certified_log,
            move |block, executed, events| {
                if let Some(queue) = result_queue {
                    let record = BlockRecord::new(block, executed, events);
                    return queue.lock().push((executed.header, record));
                }
                if let Some(headers) = headers {
                    headers.insert(executed.header);
                }
                if let Some(outcomes) = outcomes {
                    outcomes.insert_record(BlockRecord::new(block, executed, events));
                }
            },
        )?;
        // Expiries and the compaction of the id log write records without a request.
        let record_count = self.state.ids.active_record_count() - previous_count;
        self.transfers_since_checkpoint += preparation.operation_count.max(record_count);
        Ok(executed)
    }

    fn maintain_state(&mut self) -> Result<()> {
        if let Some(handle) = &self.running_checkpoint
            && let Some(result) = handle.poll_result().transpose()
        {
            // A handle yields its result once, so it must be gone before an error is handled.
            self.running_checkpoint = None;
            self.state.finish_flush(result?);
        }
        self.state.maintain_indexes()?;
        let is_requested = self.reopen_at.is_none()
            && self.running_checkpoint.is_none()
            && self.source.shared.checkpoint.take_request();
        let required_count = match self.running_checkpoint {
            Some(_) => MAX_OVERDUE_FACTOR,
            None => 1,
        };
        if is_requested || self.count_checkpoint_intervals() >= required_count {
            return self.start_checkpoint();
        }
        self.flush_results()
    }

    /// Writes the history, the outcomes and the id logs' pages between checkpoints, so that their memory does not
    /// grow with the longer intervals of many pending transfers. All may be ahead of the checkpoint.
    fn flush_results(&mut self) -> Result<()> {
        if let Some(handle) = &self.running_flush
            && let Some(result) = handle.poll_result().transpose()
        {
            self.running_flush = None;
            self.state.finish_flush(result?);
        }
        let new_count =
            (self.transfers_since_checkpoint).saturating_sub(self.flushed_transfer_count);
        let flush_interval = self.source.options.checkpoint_transfer_count / INTERVAL_FLUSH_COUNT;
        if new_count >= flush_interval.max(1)
            && self.get_interval_factor() > 1
            && self.running_checkpoint.is_none()
            && self.running_flush.is_none()
        {
            self.flushed_transfer_count = self.transfers_since_checkpoint;
            let (shared, outcomes) = (self.state.shared.clone(), self.outcomes.clone());
            let pages = self.state.ids.start_page_flush(&self.state.ledger);
            let directory = self.source.directory.clone();
            self.running_flush = Some(self.checkpoint_worker.submit(move || {
                outcomes.map_or(Ok(()), |outcomes| outcomes.save_records())?;
                shared.write_history_checkpoint()?;
                pages.write_files(&directory)
            }));
        }
        Ok(())
    }

    fn wait_for_flush(&mut self) -> Result<()> {
        self.flushed_transfer_count = 0;
        if let Some(handle) = self.running_flush.take() {
            self.state.finish_flush(handle.wait_for_result()?);
        }
        Ok(())
    }

    /// Returns the factor by which the pending transfers lengthen the interval between checkpoints.
    fn get_interval_factor(&self) -> u64 {
        let pending_count = self.ledger().count_pending_transfers() as u64;
        1 + pending_count / self.source.options.checkpoint_pending_count.max(1)
    }

    /// Returns the number of whole intervals since the last checkpoint began.
    fn count_checkpoint_intervals(&self) -> u64 {
        let (options, ledger) = (&self.source.options, self.ledger());
        let transfer_count = self.transfers_since_checkpoint / self.get_interval_factor();
        let block_count = ledger.height() - self.checkpoint_height;
        (transfer_count / options.checkpoint_transfer_count.max(1))
            .max(block_count / options.checkpoint_block_count.max(1))
    }

    fn start_checkpoint(&mut self) -> Result<()> {
        self.wait_for_checkpoint()?;
        let job = self.state.start_checkpoint();
        let (headers, log) = (self.headers.clone(), self.log.clone());
        let outcomes = self.outcomes.clone();
        self.running_checkpoint = Some(self.checkpoint_worker.submit(move || {
            job.write_files(|| {
                if let Some(headers) = headers {
                    headers.save(Some(&log))?;
                }
                outcomes.map_or(Ok(()), |outcomes| outcomes.save_records())
            })
        }));
        (self.checkpoint_height, self.transfers_since_checkpoint) = (self.state.ledger.height(), 0);
        Ok(())
    }

    fn wait_for_checkpoint(&mut self) -> Result<()> {
        (self.wait_for_flush()).inspect_err(|_| self.has_failed = true)?;
        if let Some(handle) = self.running_checkpoint.take() {
            let flushed = handle
                .wait_for_result()
                .inspect_err(|_| self.has_failed = true)?;
            self.state.finish_flush(flushed);
        }
        Ok(())
    }

    fn discard_state(&mut self, damage: StorageError) -> Result<()> {
        tracing::warn!("an id index is damaged; building it again");
        // The entries of the applied blocks must reach the history before those of the next state.
        self.ledger().seal_blocks();
        self.state.ids.stop_merges();
        // The state is read from the directory next, so damage that the job has met does not matter.
        tolerate_damage(self.wait_for_flush())?;
        if let Some(handle) = self.running_checkpoint.take() {
            tolerate_damage(handle.wait_for_result())?;
        }
        let first_height = self.log.get_first_height();
        let start = Instant::now();
        let state = self
            .source
            .rebuild_state(damage, self.log.is_replayable())?;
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
    ensure_state(source.open_state(log.is_replayable())?, source, start)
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

impl Drop for Executor {
    /// Readers keep the history index alive, but it must stop writing.
    fn drop(&mut self) {
        drop(self.wait_for_background_work());
        self.state.ids.stop_merges();
        self.state.shared.history.lock_entries().stop_merges();
    }
}
