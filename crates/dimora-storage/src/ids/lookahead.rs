//! Prepares the lookups of the next block on another thread while the current block executes.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{Block, TransferKey};

use super::prepared::PreparedBlock;
use super::prober::Prober;
use super::{IdIndex, exceeds_greatest_id};
use crate::error::Result;
use crate::index::Run;
use crate::worker::{JobHandle, Worker};

/// A smaller block is prepared faster than another thread wakes.
const MIN_TRANSFER_COUNT: usize = 1024;

struct Preparation {
    block: Arc<Block>,
    /// The result says nothing about a run that was added later.
    runs: Arc<Vec<Run>>,
    job: JobHandle<PreparedBlock>,
}

pub(super) struct Lookahead {
    prober: Arc<Prober>,
    worker: Worker,
    /// By ascending height.
    preparations: VecDeque<Preparation>,
}

impl Lookahead {
    pub fn start(uses_threads: bool) -> Result<Self> {
        Ok(Self {
            prober: Arc::new(Prober::new(uses_threads)),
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
        let (block, runs) = (block.clone(), self.run_set.runs().clone());
        let inputs = (block.clone(), runs.clone(), self.lookahead.prober.clone());
        // An id above these is in none of `runs`, even if the current block stores it.
        let (greatest_ids, hasher) = (self.greatest_ids.clone(), self.hasher);
        let job = self.lookahead.worker.submit(move || {
            let (block, runs, prober) = inputs;
            let may_be_stored = |key: &TransferKey| !exceeds_greatest_id(&greatest_ids, key);
            PreparedBlock::new(&block, &hasher, &prober, &runs, may_be_stored)
        });
        let preparation = Preparation { block, runs, job };
        self.lookahead.preparations.push_back(preparation);
    }

    /// Must precede the lookups of `block`.
    pub fn prepare_block(&mut self, block: &Block) -> Result<()> {
        let (lookahead, runs) = (&mut self.lookahead, self.run_set.runs());
        let is_due = |it: &mut Preparation| it.block.height() <= block.height();
        while let Some(preparation) = lookahead.preparations.pop_front_if(is_due) {
            if std::ptr::eq(&*preparation.block, block) && Arc::ptr_eq(&preparation.runs, runs) {
                self.prepared = preparation.job.wait_for_result()?;
                return Ok(());
            }
        }
        let may_be_stored = |key: &TransferKey| !exceeds_greatest_id(&self.greatest_ids, key);
        self.prepared =
            PreparedBlock::new(block, &self.hasher, &lookahead.prober, runs, may_be_stored)?;
        Ok(())
    }
}
