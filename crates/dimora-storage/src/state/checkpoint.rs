//! The checkpoint: the ledger's snapshot and the id pages and index runs that belong to the same height.
//!
//! New pages and runs become durable first, then one rename replaces the checkpoint, and only then are the
//! files removed that it no longer lists. So a crash leaves one complete checkpoint.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::{Deferred, Ledger, Snapshot};
use dimora_types::{ClusterFile, Height, SignedProposal, measure_encoded_len};

use super::id_logs::{FlushedLogs, PerLog};
use super::shared::SharedState;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::{IdCheckpoint, IdFlush};
use crate::layout::CHECKPOINT_NAME;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint<L = Vec<u8>> {
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub ledger: L,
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
}

impl<L> Checkpoint<L> {
    pub fn height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }
}

/// Has the encoding of the snapshot's bytes, without holding them.
struct SnapshotBytes(Snapshot);

impl BorshSerialize for SnapshotBytes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = u32::try_from(measure_encoded_len(&self.0));
        (length.expect("a snapshot is under 4 GiB"), &self.0).serialize(writer)
    }
}

/// Writes a checkpoint without access to the ledger.
pub(crate) struct CheckpointJob {
    pub(super) directory: DataDirectory,
    pub(super) last_proposal: Option<Arc<SignedProposal>>,
    pub(super) snapshot: Deferred<Snapshot>,
    pub(super) next_run_number: u64,
    pub(super) ids: PerLog<IdFlush>,
    pub(super) shared: Arc<SharedState>,
}

impl CheckpointJob {
    /// `save_results` makes durable what else the blocks have produced. All of them are sealed by then.
    pub fn write_files(mut self, save_results: impl FnOnce() -> Result<()>) -> Result<FlushedLogs> {
        let mut checkpoint = Checkpoint {
            last_proposal: self.last_proposal,
            ledger: SnapshotBytes(self.snapshot.resolve()),
            next_run_number: self.next_run_number,
            ids: PerLog::default(),
        };
        // The results and the history come first, because no block up to the checkpoint is executed again.
        save_results()?;
        self.shared.write_history_checkpoint()?;
        let flushed = self.ids.write_files(&mut checkpoint.ids)?;
        (self.directory).write_value_with_copy(CHECKPOINT_NAME, &checkpoint)?;
        (self.shared.checkpoint).set_page_files(flushed.list_page_files());
        self.ids.remove_obsolete_files()?;
        self.directory.restore_open_files();
        self.shared.checkpoint.set_height(checkpoint.height());
        Ok(flushed)
    }
}
