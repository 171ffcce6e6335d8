//! The account history's own checkpoint, so that damage to the history costs no balance.
//!
//! It is written before the ledger's checkpoint and may be ahead of it, since the history ignores
//! entries that it has.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Height;
use parking_lot::Mutex;

use super::ReadableState;
use super::history_chunk::AccountTail;
use crate::error::Result;
use crate::index::{RunDescriptor, remove_runs};
use crate::layout::HISTORY_NAME;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryCheckpoint {
    pub hash_secret: u128,
    pub next_run_number: u64,
    pub runs: Vec<RunDescriptor>,
    pub tails: Vec<Vec<AccountTail>>,
    /// The number of evidence files, which shows when one is gone.
    pub evidence_count: u64,
    /// Entries or evidence of blocks up to this height are missing or pruned, which an execution from block 1
    /// would restore. 0 if nothing is.
    pub lost_height: Height,
}

/// Makes the history and the evidence durable. It holds the lock of `readable` only while it captures the state.
pub(crate) fn write_history_checkpoint(readable: &Mutex<ReadableState>) -> Result<()> {
    let flush_lock = readable.lock().flush_lock.clone();
    let _flush_guard = flush_lock.lock();
    super::evidence::save_evidence(readable)?;
    let (mut flush, mut checkpoint, run_directory, directory) = {
        let state = &mut *readable.lock();
        state.history.apply_queue();
        let pruned_height = state.pruned_below.saturating_sub(1);
        state.history.lost_height = state.history.lost_height.max(pruned_height);
        (
            state.history.index.start_flush(state.pruned_below),
            state
                .history
                .capture_checkpoint(state.evidence.count_files()),
            state.history.context.directory.clone(),
            state.directory.clone(),
        )
    };
    let run = flush.write_run()?;
    checkpoint.runs = flush.runs.descriptors;
    directory.write_value_with_copy(HISTORY_NAME, &checkpoint)?;
    readable.lock().history.index.finish_flush(run);
    remove_runs(&run_directory, &flush.runs.obsolete_numbers)
}
