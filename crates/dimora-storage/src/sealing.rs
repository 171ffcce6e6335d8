//! Seals a block on a second thread while the next one executes: it hashes the block's entries, state
//! and outcomes into its header. That costs more in all than one thread, so it serves only a backlog.
//!
//! Invariant: at most one block is being sealed, and results are delivered in order. The thread owns
//! the ledger's hasher meanwhile, so a checkpoint or an extract must wait for it.

use std::sync::Arc;

use dimora_ledger::{BlockChanges, Ledger, StateHasher};
use dimora_types::{Block, Outcome};

use crate::error::Result;
use crate::executed_block::ExecutedBlock;
use crate::headers::HeaderStore;
use crate::state::{HistoryQueue, append_entries, push_entries};
use crate::worker::{JobHandle, Worker};

/// A block with fewer operations is sealed faster than another thread takes it over.
const MIN_OPERATION_COUNT: usize = 256;

/// A block that the ledger has applied, and whose result is not delivered yet.
pub(crate) enum AppliedBlock {
    Sealed(ExecutedBlock),
    Unsealed(Box<UnsealedBlock>),
}

pub(crate) struct UnsealedBlock {
    pub block: Arc<Block>,
    pub outcomes: Vec<Outcome>,
    pub changes: BlockChanges,
    pub history_queue: HistoryQueue,
    pub headers: Option<Arc<HeaderStore>>,
}

pub(crate) struct Sealer {
    worker: Worker,
    running: Option<JobHandle<StateHasher>>,
    applied: Option<AppliedBlock>,
}

pub(crate) fn is_worth_a_thread(block: &Block) -> bool {
    let operation_counts = block.batches.iter().map(|batch| batch.operation_count());
    operation_counts.sum::<usize>() >= MIN_OPERATION_COUNT
}

impl Sealer {
    pub fn start(uses_thread: bool) -> Result<Self> {
        Ok(Self {
            worker: Worker::start("execute-seal", uses_thread)?,
            running: None,
            applied: None,
        })
    }

    /// Keeps `block` for [`Self::deliver_block`], which must have been called for the previous one.
    pub fn push_block(&mut self, block: AppliedBlock) {
        let previous = self.applied.replace(block);
        assert!(previous.is_none(), "a block was applied and not delivered");
    }

    /// Calls `deliver` with the pushed block, if there is one, on the thread that seals it.
    pub fn deliver_block(
        &mut self,
        ledger: &mut Ledger,
        deliver: impl FnOnce(ExecutedBlock) + Send + 'static,
    ) -> Result<()> {
        self.wait_for_hasher(ledger)?;
        match self.applied.take() {
            None => {}
            Some(AppliedBlock::Sealed(executed)) => deliver(executed),
            Some(AppliedBlock::Unsealed(unsealed)) => {
                let mut hasher = ledger.detach_hasher();
                self.running = Some(self.worker.submit(move || {
                    deliver(unsealed.seal(&mut hasher));
                    Ok(hasher)
                }));
            }
        }
        Ok(())
    }

    /// Returns once every applied block is sealed, and `ledger` has its hasher again.
    pub fn finish_sealing(&mut self, ledger: &mut Ledger) -> Result<()> {
        self.deliver_block(ledger, drop)?;
        self.wait_for_hasher(ledger)
    }

    fn wait_for_hasher(&mut self, ledger: &mut Ledger) -> Result<()> {
        if let Some(job) = self.running.take() {
            ledger.attach_hasher(job.wait_for_result()?);
        }
        Ok(())
    }
}

impl UnsealedBlock {
    /// The entries are readable before anyone sees the header.
    fn seal(self, hasher: &mut StateHasher) -> ExecutedBlock {
        let time = self.changes.time();
        let mut entries = Vec::with_capacity(2 * self.changes.posting_count());
        let state_hash = hasher.hash_block(self.changes, |it| append_entries(it, &mut entries));
        push_entries(&self.history_queue, entries);
        let executed = ExecutedBlock::new(&self.block, time, state_hash, self.outcomes);
        if let Some(headers) = &self.headers {
            headers.insert(executed.header);
        }
        executed
    }
}
