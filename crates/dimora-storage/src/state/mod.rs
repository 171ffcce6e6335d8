//! What execution derives from the log: the ledger, its two logs of records, account history and evidence.

mod certified_log;
mod checkpoint;
mod damage_registry;
mod entry_resolver;
mod evidence;
mod history;
mod history_check;
mod history_checkpoint;
mod history_chunk;
mod history_exchange;
mod history_gaps;
mod history_recovery;
mod history_store;
mod id_logs;
mod migration;
mod preparer;
mod restore;
mod retention_state;
mod shared;
mod stored;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

pub(crate) use certified_log::{CertifiedLog, MAX_UNCERTIFIED_BLOCK_COUNT};
pub(crate) use checkpoint::{Checkpoint, CheckpointJob};
use dimora_ledger::{
    BlockResults, CertifiedChain, Deferred, ExecuteError, Ledger, LedgerStore, PageRecords,
    RecordLocation, StoredRecord,
};
use dimora_types::{
    Block, Digest, Evidence, LedgerEvent, SignedProposal, TimeFalls, TransferKey, TransferRecord,
    View,
};
pub(crate) use entry_resolver::EntryResolver;
pub(crate) use evidence::read_evidence_file;
use history::HistoryQueue;
pub(crate) use history::LossMark;
pub(crate) use history_check::{check_chunk, import_history};
pub(crate) use history_chunk::{CHUNK_ENTRY_COUNT, Chunk, ChunkEntry, decode_chunk};
pub(crate) use history_exchange::get_last_chunk_number;
pub(crate) use history_gaps::{bound_dropped_entries, find_stored_height};
pub(crate) use history_recovery::{bound_history_loss, check_absent_entries};
pub(crate) use id_logs::FlushedLogs;
use id_logs::PerLog;
pub use preparer::{BlockPreparer, Preparation};
pub(crate) use restore::StateSource;
pub(crate) use shared::SharedState;
pub(crate) use stored::{
    CheckedLedger, StoredHistory, StoredState, read_checked_ledger, read_checkpoint,
    read_stored_ledger, retry_read,
};

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::executed_block::ExecutedBlock;
use crate::ids::IdIndex;
use crate::index::IndexContext;
use crate::worker::{JobHandle, Worker};

/// The history's thread is woken once this many entries are queued.
const DUE_HISTORY_ENTRY_COUNT: usize = 8192;

pub(crate) struct State {
    pub ledger: Ledger,
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub shared: Arc<SharedState>,
    pub ids: PerLog<IdIndex>,
    context: IndexContext,
    history_queue: HistoryQueue,
    /// The entries that have been queued since `history_job` started.
    new_entry_count: Arc<AtomicUsize>,
    history_job: Option<JobHandle<()>>,
    history_worker: Worker,
    /// The copy in `shared`, whose lock a block takes only if they have changed.
    time_falls: TimeFalls,
}

struct StateAccess<'a> {
    ids: &'a mut PerLog<IdIndex>,
    shared: &'a SharedState,
}

impl State {
    /// Opens the state that `checkpoint` describes, with its page files and indexes in `directory`.
    fn open(
        source: &StateSource,
        directory: &DataDirectory,
        checkpoint: Checkpoint,
    ) -> Result<Self> {
        let options = &source.options;
        let context = IndexContext {
            directory: directory.clone(),
            next_run_number: Arc::new(AtomicU64::new(checkpoint.next_run_number)),
            uses_threads: options.uses_threads,
        };
        let checked = source.checked_ledger.lock().take();
        let ledger = match checked.and_then(|it| it.select_ledger(&checkpoint.ledger)) {
            Some(ledger) => ledger,
            None => Ledger::decode_own_snapshot(&source.cluster, &checkpoint.ledger)?,
        };
        let ids = PerLog::open(&context, options, checkpoint.ids, &ledger)?;
        let shared = &source.shared;
        shared.checkpoint.set_height(ledger.height());
        shared.checkpoint.set_page_files(ids.list_page_files());
        if ids.is_rebuilt() {
            shared.checkpoint.request();
        }
        shared.damage.clear_page_files();
        shared.history.set_time_falls(ledger.time_falls());
        shared.history.lock_entries().skip_to_ledger(&ledger);
        (shared.history.evidence()).record_unstored_views(ledger.list_evidence_views());
        Ok(Self {
            time_falls: ledger.time_falls(),
            ids,
            ledger,
            last_proposal: checkpoint.last_proposal,
            history_queue: shared.history.lock_entries().queue.clone(),
            new_entry_count: Arc::default(),
            history_job: None,
            history_worker: Worker::start("storage-history", options.uses_threads)?,
            shared: shared.clone(),
            context,
        })
    }

    /// After an error the state must be discarded. `record_result` runs when the block is sealed.
    pub fn apply_block(
        &mut self,
        preparation: &mut Preparation,
        chain: &mut dyn CertifiedChain<StorageError>,
        record_result: impl FnOnce(&Block, &ExecutedBlock, Vec<(u32, LedgerEvent)>) + Send + 'static,
    ) -> Result<Deferred<ExecutedBlock>> {
        let Preparation {
            block,
            prepared,
            probes,
            ..
        } = preparation;
        (self.ids.window).begin_block(&prepared.keys, probes.window.take())?;
        (self.ids.permanent).begin_block(&prepared.permanent_keys, probes.permanent.take())?;
        let sealed_block = block.clone();
        let history_queue = self.history_queue.clone();
        let new_entry_count = self.new_entry_count.clone();
        let finish = move |results: BlockResults, state_hash: Digest| {
            let BlockResults {
                outcomes,
                postings,
                events,
            } = results;
            let executed =
                ExecutedBlock::new(&sealed_block, postings.time, state_hash, outcomes, &events);
            let posting_count = postings.list_rows().len();
            if posting_count > 0 {
                history_queue.lock().push(postings);
                new_entry_count.fetch_add(2 * posting_count, Ordering::Relaxed);
            }
            record_result(&sealed_block, &executed, events);
            executed
        };
        let mut access = StateAccess {
            ids: &mut self.ids,
            shared: &self.shared,
        };
        let ledger = &mut self.ledger;
        let result =
            (ledger.find_variant(&mut access, block, chain)).and_then(|variant| match variant {
                None => ledger.apply_block(&mut access, block, prepared, finish),
                Some(variant) => ledger.apply_block(
                    &mut variant.wrap_store(&mut access),
                    block,
                    prepared,
                    finish,
                ),
            });
        let executed = result.map_err(|error| match error {
            ExecuteError::Store(error) => error,
            ExecuteError::WrongHeight { actual, expected } => StorageError::NonConsecutiveBlock {
                height: actual,
                last_height: expected - 1,
            },
        })?;
        let time_falls = self.ledger.time_falls();
        if time_falls != self.time_falls {
            self.shared.history.set_time_falls(time_falls.clone());
            self.time_falls = time_falls;
        }
        self.last_proposal = Some(block.proposal.clone());
        Ok(executed)
    }

    /// Captures the state, and drops the runs that have expired.
    pub fn start_checkpoint(&mut self) -> CheckpointJob {
        let ids = self.ids.start_flush(&self.ledger);
        CheckpointJob {
            directory: self.context.directory.clone(),
            last_proposal: self.last_proposal.clone(),
            snapshot: self.ledger.capture_snapshot(),
            next_run_number: self.context.next_run_number.load(Ordering::Relaxed),
            ids,
            shared: self.shared.clone(),
        }
    }

    pub fn finish_flush(&mut self, flushed: FlushedLogs) {
        self.ids.finish_flush(flushed);
        // A merge may be due now.
        (self.new_entry_count).store(DUE_HISTORY_ENTRY_COUNT, Ordering::Relaxed);
    }

    pub fn maintain_indexes(&mut self) -> Result<()> {
        self.ids.advance_merges()?;
        if let Some(job) = &self.history_job
            && job.poll_result()?.is_some()
        {
            self.history_job = None;
        }
        if self.history_job.is_none()
            && self.new_entry_count.load(Ordering::Relaxed) >= DUE_HISTORY_ENTRY_COUNT
        {
            let shared = self.shared.clone();
            self.new_entry_count.store(0, Ordering::Relaxed);
            self.history_job = Some(self.history_worker.submit(move || {
                let mut history = shared.history.lock_entries();
                history.apply_queue();
                history.advance_merges()
            }));
        }
        Ok(())
    }

    pub fn wait_for_history(&mut self) -> Result<()> {
        let job = self.history_job.take();
        job.map_or(Ok(()), |job| job.wait_for_result())
    }
}

impl LedgerStore for StateAccess<'_> {
    type Error = StorageError;

    #[inline]
    fn get_record(
        &mut self,
        key: &TransferKey,
        key_index: Option<u32>,
    ) -> Result<Option<StoredRecord>> {
        self.ids.window.get_record(key, key_index)
    }

    fn get_earlier_record(
        &mut self,
        key: &TransferKey,
        end_page_number: u64,
    ) -> Result<Option<StoredRecord>> {
        self.ids.window.get_earlier_record(key, end_page_number)
    }

    #[inline(always)]
    fn put_record(&mut self, key: TransferKey, _: TransferRecord, location: RecordLocation<'_>) {
        self.ids.window.put_record(&key, location);
    }

    fn get_permanent_record(
        &mut self,
        key: &TransferKey,
        key_index: Option<u32>,
    ) -> Result<Option<TransferRecord>> {
        let stored = self.ids.permanent.get_record(key, key_index)?;
        Ok(stored.map(|stored| stored.record))
    }

    fn put_permanent_record(
        &mut self,
        key: TransferKey,
        _: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.ids.permanent.put_record(&key, location);
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords> {
        self.ids.window.read_page(page_number)
    }

    fn put_evidence(&mut self, view: View, evidence: &Evidence) {
        self.shared
            .history
            .evidence()
            .insert(view, evidence.clone());
    }
}
