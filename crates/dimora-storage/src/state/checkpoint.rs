//! The checkpoint: the ledger's snapshot and the id pages and index runs that belong to the same height.
//!
//! New pages and runs become durable first, then one rename replaces the checkpoint, and only then are the
//! files removed that it no longer lists. So a crash leaves one complete checkpoint.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, Height, SignedProposal};

use super::id_logs::{FlushedLogs, PerLog};
use super::shared::SharedState;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::{IdCheckpoint, IdFlush};
use crate::layout::CHECKPOINT_NAME;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub ledger: Vec<u8>,
    pub next_run_number: u64,
    pub ids: PerLog<IdCheckpoint>,
}

impl Checkpoint {
    /// Returns a checkpoint without indexes, which are built when it is opened.
    pub fn new(last_proposal: Option<Arc<SignedProposal>>, ledger: &Ledger) -> Self {
        Self {
            last_proposal,
            ledger: ledger.encode_snapshot(),
            next_run_number: 1,
            ids: PerLog::default(),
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
    pub(super) ids: PerLog<IdFlush>,
    pub(super) shared: Arc<SharedState>,
}

impl CheckpointJob {
    pub fn write_files(mut self) -> Result<FlushedLogs> {
        // The history comes first, because no block up to the checkpoint is executed again.
        self.shared.write_history_checkpoint()?;
        let flushed = self.ids.write_files(&mut self.checkpoint.ids)?;
        self.directory
            .write_value_with_copy(CHECKPOINT_NAME, &self.checkpoint)?;
        (self.shared.checkpoint).set_page_files(flushed.list_page_files());
        self.ids.remove_obsolete_files()?;
        self.directory.restore_open_files();
        self.shared.checkpoint.set_height(self.checkpoint.height());
        Ok(flushed)
    }
}
