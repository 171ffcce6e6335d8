//! The checkpoint: the ledger's snapshot and the id pages and index runs that belong to the same height.
//!
//! New pages and runs become durable first, then one rename replaces the checkpoint, and only then are the
//! files removed that it no longer lists. So a crash leaves one complete checkpoint.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, Evidence, Height, SignedProposal, View};

use super::evidence::EVIDENCE_NAMES;
use super::history_chunk::AccountTail;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::ids::{FlushedIds, IdCheckpoint, IdFlush, PageFile};
use crate::index::{IndexFlush, Run, RunDescriptor, remove_runs};

pub(crate) const CHECKPOINT_NAME: &str = "checkpoint";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub ledger: Vec<u8>,
    pub hash_secret: u128,
    pub next_run_number: u64,
    pub ids: IdCheckpoint,
    pub history_runs: Vec<RunDescriptor>,
    pub tails: Vec<Vec<AccountTail>>,
}

pub(crate) struct CheckpointFiles {
    pub id_runs: Vec<Run>,
    pub history_runs: Vec<Run>,
    pub page_files: Vec<PageFile>,
}

impl Checkpoint {
    pub fn create_genesis(cluster: &ClusterFile, hash_secret: u128) -> Self {
        Self {
            last_proposal: None,
            ledger: Ledger::new(cluster).encode_snapshot(),
            hash_secret,
            next_run_number: 1,
            ids: IdCheckpoint::default(),
            history_runs: Vec::new(),
            tails: Vec::new(),
        }
    }

    /// Reads the checkpoint and opens its files. A running node may replace the checkpoint and
    /// remove files in between, so a failure is final only if it repeats.
    pub fn read_with_files(
        directory: &DataDirectory,
        cluster: &ClusterFile,
    ) -> Result<(Self, CheckpointFiles)> {
        let read = || {
            let checkpoint: Self = directory.read_value(CHECKPOINT_NAME)?;
            let ledger = Ledger::decode_snapshot(cluster, &checkpoint.ledger)?;
            let open_runs = |descriptors: &[RunDescriptor]| -> Result<_> {
                let descriptors = descriptors.iter();
                descriptors.map(|run| Run::open(directory, *run)).collect()
            };
            let files = CheckpointFiles {
                id_runs: open_runs(&checkpoint.ids.runs)?,
                history_runs: open_runs(&checkpoint.history_runs)?,
                page_files: PageFile::open_all(directory, ledger.id_log())?,
            };
            Ok((checkpoint, files))
        };
        read().or_else(|_: StorageError| read()).or_else(|_| read())
    }

    pub fn height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }

    pub fn list_run_numbers(&self) -> Vec<u64> {
        self.ids
            .runs
            .iter()
            .chain(&self.history_runs)
            .map(|run| run.number)
            .collect()
    }
}

/// Writes a checkpoint without access to the live state.
pub(crate) struct CheckpointJob {
    pub(super) directory: DataDirectory,
    pub(super) checkpoint: Checkpoint,
    pub(super) ids: IdFlush,
    pub(super) history: IndexFlush,
    pub(super) evidence: Vec<(View, Evidence)>,
}

/// What a [`CheckpointJob`] has written.
pub(crate) struct FlushedRuns {
    pub(super) height: Height,
    pub(super) ids: FlushedIds,
    pub(super) history: Option<Run>,
    pub(super) evidence_views: Vec<View>,
}

impl CheckpointJob {
    pub fn write_files(mut self) -> Result<FlushedRuns> {
        let (id_checkpoint, ids) = self.ids.write_files(&self.directory)?;
        let history = self.history.write_run()?;
        for (view, evidence) in &self.evidence {
            self.directory
                .write_value(&EVIDENCE_NAMES.format_name(view.0), evidence)?;
        }
        self.checkpoint.ids = id_checkpoint;
        self.checkpoint.history_runs = self.history.runs.descriptors;
        self.directory
            .write_value(CHECKPOINT_NAME, &self.checkpoint)?;
        remove_runs(&self.directory, &self.ids.runs.obsolete_numbers)?;
        remove_runs(&self.directory, &self.history.runs.obsolete_numbers)?;
        self.ids.remove_expired_files(&self.directory)?;
        let evidence_views = self.evidence.iter().map(|(view, _)| *view).collect();
        Ok(FlushedRuns {
            height: self.checkpoint.height(),
            ids,
            history,
            evidence_views,
        })
    }
}
