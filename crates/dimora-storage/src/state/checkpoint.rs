//! The checkpoint: the ledger's snapshot and the id pages and index runs that belong to the same height.
//!
//! New pages and runs become durable first, then one rename replaces the checkpoint, and only then are the
//! files removed that it no longer lists. So a crash leaves one complete checkpoint.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, Height, SignedProposal};
use parking_lot::Mutex;

use super::{ReadableState, write_history_checkpoint};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::{FlushedIds, IdCheckpoint, IdFlush};
use crate::index::remove_runs;
use crate::layout::CHECKPOINT_NAME;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub ledger: Vec<u8>,
    pub next_run_number: u64,
    pub ids: IdCheckpoint,
}

impl Checkpoint {
    /// Returns a checkpoint without an id index, which is built when it is opened.
    pub fn new(last_proposal: Option<Arc<SignedProposal>>, ledger: &Ledger) -> Self {
        Self {
            last_proposal,
            ledger: ledger.encode_snapshot(),
            next_run_number: 1,
            ids: IdCheckpoint::default(),
        }
    }

    pub fn create_genesis(cluster: &ClusterFile) -> Self {
        Self::new(None, &Ledger::new(cluster))
    }

    pub fn height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }
}

/// Writes a checkpoint without access to the ledger.
pub(crate) struct CheckpointJob {
    pub(super) directory: DataDirectory,
    pub(super) checkpoint: Checkpoint,
    pub(super) ids: IdFlush,
    pub(super) readable: Arc<Mutex<ReadableState>>,
}

impl CheckpointJob {
    pub fn write_files(mut self) -> Result<FlushedIds> {
        // The history comes first, because no block up to the checkpoint is executed again.
        write_history_checkpoint(&self.readable)?;
        let (id_checkpoint, ids) = self.ids.write_files(&self.directory)?;
        self.checkpoint.ids = id_checkpoint;
        self.directory
            .write_value_with_copy(CHECKPOINT_NAME, &self.checkpoint)?;
        self.readable.lock().page_files = ids.files.clone();
        remove_runs(&self.directory, &self.ids.runs.obsolete_numbers)?;
        self.ids.remove_expired_files(&self.directory)?;
        self.readable.lock().checkpoint_height = self.checkpoint.height();
        Ok(ids)
    }
}
