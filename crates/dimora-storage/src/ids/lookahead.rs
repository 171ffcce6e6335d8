//! Prepares the lookups of the next block on another thread while the current block executes.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::Block;

use super::IdIndex;
use super::prepared::{PreparedBatch, PreparedBlock};
use crate::error::Result;
use crate::worker::{JobHandle, Worker};

/// A smaller block is prepared faster than another thread wakes.
const MIN_TRANSFER_COUNT: usize = 1024;

struct Preparation {
    block: Arc<Block>,
    job: JobHandle<Vec<PreparedBatch>>,
}

pub(super) struct Lookahead {
    worker: Worker,
    /// By ascending height.
    preparations: VecDeque<Preparation>,
}

impl Lookahead {
    pub fn start(uses_threads: bool) -> Result<Self> {
        Ok(Self {
            worker: Worker::start("storage-prepare", uses_threads)?,
            preparations: VecDeque::new(),
        })
    }
}

impl IdIndex {
    pub fn announce_block(&mut self, block: &Arc<Block>) {
        if block.transfer_count() < MIN_TRANSFER_COUNT {
            return;
        }
        let (block, job_block, view) = (block.clone(), block.clone(), self.view.clone());
        let prepare_batches = move || PreparedBatch::prepare_batches(&job_block.batches, &view);
        let job = self.lookahead.worker.submit(prepare_batches);
        let preparation = Preparation { block, job };
        self.lookahead.preparations.push_back(preparation);
    }

    /// Must precede the lookups of `block`.
    pub fn prepare_block(&mut self, block: &Block) -> Result<()> {
        let batches = self.wait_for_batches(block)?;
        self.prepared = PreparedBlock::new(batches, &self.view)?;
        (block.batches.iter()).for_each(|batch| self.view.cache.record_execution(batch));
        Ok(())
    }

    fn wait_for_batches(&mut self, block: &Block) -> Result<Vec<PreparedBatch>> {
        let is_due = |it: &mut Preparation| it.block.height() <= block.height();
        while let Some(it) = self.lookahead.preparations.pop_front_if(is_due) {
            if std::ptr::eq(&*it.block, block) {
                return it.job.wait_for_result();
            }
        }
        PreparedBatch::prepare_batches(&block.batches, &self.view)
    }
}
