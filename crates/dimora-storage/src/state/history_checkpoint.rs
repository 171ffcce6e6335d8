//! The content of the file `history`.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Height;

use super::history_chunk::AccountTail;
use crate::index::RunDescriptor;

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
