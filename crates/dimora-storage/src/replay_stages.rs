//! The stages before and after `execute` in a replay of the log. For large blocks they run on two other threads.

use std::sync::Arc;

use dimora_ledger::Deferred;
use dimora_types::Height;

use crate::error::Result;
use crate::executed_block::ExecutedBlock;
use crate::log::LogReader;
use crate::state::{BlockPreparer, Preparation};
use crate::worker::{JobHandle, Worker};

/// A smaller block takes less time than waking two threads.
const MIN_PARALLEL_OPERATION_COUNT: u64 = 512;

/// Dropping it waits until every block that [`Self::seal_block`] has taken is sealed.
pub(crate) struct ReplayStages {
    log: Arc<LogReader>,
    preparer: BlockPreparer,
    last_height: Height,
    uses_threads: bool,
    /// One reads and prepares, and one seals. They start with the first large block.
    workers: Option<[Worker; 2]>,
    /// Present exactly if the last block that was taken is large, and has a successor.
    next_block: Option<JobHandle<Preparation>>,
}

impl ReplayStages {
    pub fn new(
        log: Arc<LogReader>,
        preparer: BlockPreparer,
        last_height: Height,
        uses_threads: bool,
    ) -> Self {
        Self {
            log,
            preparer,
            last_height,
            uses_threads,
            workers: None,
            next_block: None,
        }
    }

    /// The heights must be consecutive.
    pub fn take_block(&mut self, height: Height) -> Result<Preparation> {
        let preparation = match self.next_block.take() {
            Some(job) => job.wait_for_result()?,
            None => Preparation::new(&self.log.read_block(height)?),
        };
        if self.uses_threads
            && preparation.operation_count >= MIN_PARALLEL_OPERATION_COUNT
            && height < self.last_height
        {
            let start_worker = |name| Worker::start_in_foreground(name, true);
            let [reader, _] = match &mut self.workers {
                Some(workers) => workers,
                None => (self.workers)
                    .insert([start_worker("replay-read")?, start_worker("replay-seal")?]),
            };
            let (log, preparer) = (self.log.clone(), self.preparer.clone());
            let prepare_next = move || Ok(preparer.prepare_block(&log.read_block(height + 1)?));
            self.next_block = Some(reader.submit(prepare_next));
        }
        Ok(preparation)
    }

    pub fn seal_block(&self, result: Deferred<ExecutedBlock>) {
        match (&self.workers, &self.next_block) {
            (Some([_, sealer]), Some(_)) => drop(sealer.submit(move || Ok(result.resolve()))),
            _ => drop(result.resolve()),
        }
    }
}
