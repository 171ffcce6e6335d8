//! What execution derives from the log: the ledger, the id index, account history and evidence.

mod checkpoint;
mod evidence;
mod history;
mod history_chunk;
mod history_queue;
mod restore;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) use checkpoint::{CHECKPOINT_NAME, Checkpoint, CheckpointJob, FlushedRuns};
use dimora_ledger::{
    ExecuteError, Ledger, LedgerStore, PageRecords, Posting, RecordLocation, TransferSource,
};
use dimora_types::{
    Block, ClusterFile, Evidence, Height, Outcome, SignedProposal, TransferKey, TransferRecord,
    View,
};
pub(crate) use evidence::{EVIDENCE_NAMES, EvidenceSet};
pub(crate) use history::History;
pub(crate) use history_chunk::{CHUNK_ENTRY_COUNT, ChunkEntry, EntryContent, decode_chunk};
use history_queue::{HistoryQueue, QueuedEntry};
use parking_lot::Mutex;
pub(crate) use restore::{IdIndexSource, rebuild_state, restore_state};

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::ids::IdIndex;
use crate::index::{IndexContext, KeyHasher};
use crate::options::StoreOptions;
use crate::worker::{JobHandle, Worker};

/// The history's thread is woken once this many entries are queued.
const DUE_HISTORY_ENTRY_COUNT: usize = 8192;

/// The part of the state that readers on other threads see.
pub(crate) struct ReadableState {
    pub history: History,
    pub evidence: EvidenceSet,
    /// The height of the durable checkpoint. A restart needs no block up to it.
    pub checkpoint_height: Height,
    /// The blocks below this height are pruned, so history that points at them can go too.
    pub pruned_below: Height,
}

pub(crate) struct State {
    pub ledger: Ledger,
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub readable: Arc<Mutex<ReadableState>>,
    pub ids: IdIndex,
    hash_secret: u128,
    context: IndexContext,
    history_queue: HistoryQueue,
    /// The entries that have been queued since `history_job` started.
    new_entry_count: usize,
    history_job: Option<JobHandle<()>>,
    history_worker: Worker,
}

struct StateAccess<'a> {
    ids: &'a mut IdIndex,
    readable: &'a Mutex<ReadableState>,
    entries: Vec<QueuedEntry>,
}

impl State {
    /// Opens the state that `checkpoint` describes.
    pub fn open(
        directory: &DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
        checkpoint: Checkpoint,
    ) -> Result<Self> {
        let context = IndexContext {
            directory: directory.clone(),
            next_run_number: Arc::new(AtomicU64::new(checkpoint.next_run_number)),
            uses_threads: options.uses_threads,
        };
        let hasher = KeyHasher::new(checkpoint.hash_secret);
        let readable = ReadableState {
            checkpoint_height: checkpoint.height(),
            pruned_below: 0,
            history: History::open(
                context.clone(),
                hasher,
                &checkpoint.history_runs,
                checkpoint.tails,
            )?,
            evidence: EvidenceSet::open(directory)?,
        };
        let ledger = Ledger::decode_snapshot(cluster, &checkpoint.ledger)?;
        Ok(Self {
            ids: IdIndex::open(context.clone(), options, checkpoint.ids, &ledger)?,
            ledger,
            last_proposal: checkpoint.last_proposal,
            history_queue: readable.history.queue.clone(),
            new_entry_count: 0,
            history_job: None,
            history_worker: Worker::start("storage-history", options.uses_threads)?,
            readable: Arc::new(Mutex::new(readable)),
            hash_secret: checkpoint.hash_secret,
            context,
        })
    }

    /// After an error the state must be discarded.
    pub fn execute_block(&mut self, block: &Block) -> Result<Vec<Outcome>> {
        self.ids.prepare_block(block)?;
        let mut access = StateAccess {
            ids: &mut self.ids,
            readable: &self.readable,
            entries: Vec::with_capacity(2 * block.transfer_count()),
        };
        let outcomes =
            self.ledger
                .execute_block(&mut access, block)
                .map_err(|error| match error {
                    ExecuteError::Store(error) => error,
                    ExecuteError::WrongHeight { actual, expected } => {
                        StorageError::NonConsecutiveBlock {
                            height: actual,
                            last_height: expected - 1,
                        }
                    }
                })?;
        if !access.entries.is_empty() {
            self.new_entry_count += access.entries.len();
            self.history_queue.lock().push(access.entries);
        }
        self.last_proposal = Some(block.proposal.clone());
        Ok(outcomes)
    }

    /// Captures the state, and drops the runs that have expired.
    pub fn start_checkpoint(&mut self) -> CheckpointJob {
        let mut readable = self.readable.lock();
        let ids = self.ids.start_flush(self.ledger.id_log());
        readable.history.apply_queue();
        let pruned_below = readable.pruned_below;
        let history = readable.history.index.start_flush(pruned_below);
        let checkpoint = Checkpoint {
            last_proposal: self.last_proposal.clone(),
            ledger: self.ledger.encode_snapshot(),
            hash_secret: self.hash_secret,
            next_run_number: self.context.next_run_number.load(Ordering::Relaxed),
            ids: Default::default(),
            history_runs: Vec::new(),
            tails: readable.history.tails.clone(),
        };
        let (directory, evidence) = (
            self.context.directory.clone(),
            readable.evidence.list_unsaved(),
        );
        CheckpointJob {
            directory,
            checkpoint,
            ids,
            history,
            evidence,
        }
    }

    pub fn finish_checkpoint(&mut self, flushed: FlushedRuns) {
        let mut readable = self.readable.lock();
        self.ids.finish_flush(flushed.ids);
        readable.history.index.finish_flush(flushed.history);
        readable.checkpoint_height = flushed.height;
        readable.evidence.mark_saved(&flushed.evidence_views);
        // A merge may be due now.
        self.new_entry_count = DUE_HISTORY_ENTRY_COUNT;
    }

    pub fn maintain_indexes(&mut self) -> Result<()> {
        self.ids.advance_merges()?;
        if let Some(job) = &self.history_job
            && job.poll_result()?.is_some()
        {
            self.history_job = None;
        }
        if self.history_job.is_none() && self.new_entry_count >= DUE_HISTORY_ENTRY_COUNT {
            let readable = self.readable.clone();
            self.new_entry_count = 0;
            self.history_job = Some(self.history_worker.submit(move || {
                let history = &mut readable.lock().history;
                history.apply_queue();
                history.index.advance_merges()
            }));
        }
        Ok(())
    }

    pub fn stop_merges(&mut self) {
        drop(self.history_job.take().map(|job| job.wait_for_result()));
        self.ids.run_set.stop_merges();
        self.readable.lock().history.index.run_set.stop_merges();
    }

    /// Verifies the newest runs of both indexes, and then the newest files of the id log, that
    /// fit in `budget_bytes`.
    fn verify_newest_files(&self, mut budget_bytes: u64) -> Result<()> {
        let mut try_reserve = |size_bytes| {
            let remaining_bytes = budget_bytes.checked_sub(size_bytes);
            remaining_bytes.map(|bytes| budget_bytes = bytes).is_some()
        };
        let mut runs = self.ids.run_set.runs().to_vec();
        runs.extend_from_slice(self.readable.lock().history.index.run_set.runs());
        runs.sort_unstable_by_key(|run| std::cmp::Reverse(run.descriptor.number));
        for run in runs {
            if try_reserve(run.descriptor.size_bytes) {
                run.verify_checksums()?;
            }
        }
        for pages in self.ids.page_files().iter().rev() {
            if try_reserve(pages.file.get_size()?) {
                pages.verify_digest()?;
            }
        }
        Ok(())
    }
}

impl LedgerStore for StateAccess<'_> {
    type Error = StorageError;

    #[inline]
    fn get_record(
        &mut self,
        key: &TransferKey,
        source: Option<TransferSource>,
    ) -> Result<Option<TransferRecord>> {
        self.ids.get_record(key, source)
    }

    #[inline]
    fn put_record(&mut self, key: TransferKey, _: TransferRecord, location: RecordLocation<'_>) {
        self.ids.put_record(&key, location);
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords> {
        self.ids.read_page(page_number)
    }

    #[inline]
    fn append_posting(&mut self, posting: &Posting<'_>) {
        history_queue::append_entries(posting, &mut self.entries);
    }

    fn put_evidence(&mut self, view: View, evidence: &Evidence) {
        self.readable.lock().evidence.insert(view, evidence.clone());
    }
}
