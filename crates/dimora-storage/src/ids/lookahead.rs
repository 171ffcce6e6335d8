//! Prepares the lookups of the next block on another thread while the current block executes.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::Block;

use super::prepared::PreparedBlock;
use super::view::IdView;
use crate::error::Result;
use crate::worker::{JobHandle, Worker};

/// A smaller block is prepared faster than another thread wakes.
const MIN_TRANSFER_COUNT: usize = 1024;

struct Preparation {
    block: Arc<Block>,
    job: JobHandle<PreparedBlock>,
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

    pub fn announce_block(&mut self, block: &Arc<Block>, view: &Arc<IdView>) {
        if block.transfer_count() < MIN_TRANSFER_COUNT {
            return;
        }
        let job_block = block.clone();
        let view = view.clone();
        self.preparations.push_back(Preparation {
            block: block.clone(),
            job: (self.worker).submit(move || PreparedBlock::new(&job_block, &view)),
        });
    }

    /// Returns the lookups of `block` in `view`, which may be newer than that of its announcement.
    pub fn prepare_block(&mut self, block: &Block, view: &IdView) -> Result<PreparedBlock> {
        let is_due = |it: &mut Preparation| it.block.height() <= block.height();
        while let Some(preparation) = self.preparations.pop_front_if(is_due) {
            if std::ptr::eq(&*preparation.block, block) {
                let mut prepared = preparation.job.wait_for_result()?;
                prepared.match_newer_runs(view)?;
                return Ok(prepared);
            }
        }
        PreparedBlock::new(block, view)
    }
}
