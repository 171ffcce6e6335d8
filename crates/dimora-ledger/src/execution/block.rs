//! Advances the ledger by one block: its rules, its time, its requests, and then its hash.

use dimora_types::{Block, Digest, Height, Outcome, Timestamp};

use super::Execution;
use crate::ledger::Ledger;
use crate::packed_outcome::PackedOutcome;
use crate::prepared::PreparedBlock;
use crate::seal::{BlockResults, Deferred};
use crate::store::LedgerStore;

#[derive(Debug, thiserror::Error)]
pub enum ExecuteError<E> {
    #[error("block {actual} is out of order: the next block is {expected}")]
    WrongHeight { actual: Height, expected: Height },
    /// The block is partly executed, so the ledger must be discarded.
    #[error("cannot read the id index: {0}")]
    Store(E),
}

impl Ledger {
    /// Executes the next block and returns one outcome per request, in the block's order. The
    /// caller has verified each request's signature against the key that the request carries.
    pub fn execute_block<S: LedgerStore>(
        &mut self,
        store: &mut S,
        block: &Block,
    ) -> Result<Vec<Outcome>, ExecuteError<S::Error>> {
        let prepared = PreparedBlock::new(block);
        let results = (self.apply_block(store, block, &prepared, |results, _| results)?).resolve();
        store.append_postings(&results.postings);
        Ok(Vec::from_iter(
            results
                .outcomes
                .into_iter()
                .map(PackedOutcome::into_outcome),
        ))
    }

    /// The part of [`Self::execute_block`] on which the next block depends. `prepared` must be that
    /// of `block`.
    ///
    /// The first thread that resolves the result or needs a later one, such as [`Self::state_hash`],
    /// seals the block and calls `finish` with its results and state hash. That must not use the ledger.
    pub fn apply_block<S: LedgerStore, T: Send + 'static>(
        &mut self,
        store: &mut S,
        block: &Block,
        prepared: &PreparedBlock,
        finish: impl FnOnce(BlockResults, Digest) -> T + Send + 'static,
    ) -> Result<Deferred<T>, ExecuteError<S::Error>> {
        let expected = self.height.saturating_add(1);
        if block.height() != expected {
            return Err(ExecuteError::WrongHeight {
                actual: block.height(),
                expected,
            });
        }
        self.height = expected;
        self.upgrade_rules(block.rule_version(), block.proposal.view.master);
        let previous_time = self.time();
        self.advance_time(block);
        // A block may name earlier rules than the ledger has reached.
        let corrected = (prepared.version != self.version)
            .then(|| PreparedBlock::with_rules(block, self.version, None));
        let prepared = corrected.as_ref().unwrap_or(prepared);
        let results = Execution::new(self, store, block.proposal.view.master, prepared)
            .execute_block(block, previous_time)
            .map_err(ExecuteError::Store)?;
        Ok(self.defer_sealing(results, finish))
    }

    /// Returns the time that the next block proposes.
    pub(crate) fn get_stamp(&self, block: &Block) -> Timestamp {
        (block.proposal.time).unwrap_or_else(|| block.compute_time(self.time()))
    }

    fn advance_time(&mut self, block: &Block) {
        let id_window = self.cluster.id_window();
        let stamp = self.get_stamp(block);
        if self.rules().has_timeline {
            let (time, running_ms) = (self.time(), self.clock.running_ms());
            self.clock.apply_stamp(stamp, id_window);
            if self.time() != time && self.clock.running_ms() == running_ms {
                (self.timeline.get_mut()).record_jump(self.height, time, stamp, &self.clock);
                self.apply_corrections();
            }
        } else {
            self.apply_stamp_without_timeline(stamp);
        }
        self.id_log
            .advance_time(self.time(), self.compute_record_horizon(), id_window);
    }
}
