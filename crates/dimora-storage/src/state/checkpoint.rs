//! The checkpoint: the ledger's snapshot and the index runs that belong to the same height.
//!
//! New runs become durable first, then one rename replaces the checkpoint, and only then are the
//! runs removed that it no longer lists. So a crash leaves one complete checkpoint.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::Ledger;
use dimora_types::{ClusterFile, Evidence, Height, SignedProposal, TransferId, View};

use super::evidence::EVIDENCE_NAMES;
use super::history_chunk::AccountTail;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::index::{IndexFlush, RUN_NAMES, Run, RunDescriptor};

pub(crate) const CHECKPOINT_NAME: &str = "checkpoint";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub ledger: Vec<u8>,
    pub hash_secret: u128,
    pub next_run_number: u64,
    pub id_runs: Vec<RunDescriptor>,
    pub greatest_ids: Vec<Option<TransferId>>,
    pub history_runs: Vec<RunDescriptor>,
    pub tails: Vec<Vec<AccountTail>>,
}

impl Checkpoint {
    pub fn create_genesis(cluster: &ClusterFile, hash_secret: u128) -> Self {
        Self {
            last_proposal: None,
            ledger: Ledger::new(cluster).encode_snapshot(),
            hash_secret,
            next_run_number: 1,
            id_runs: Vec::new(),
            greatest_ids: Vec::new(),
            history_runs: Vec::new(),
            tails: Vec::new(),
        }
    }

    /// Reads the checkpoint and opens its runs. A running node may replace the checkpoint and
    /// remove runs in between, so a failure is final only if it repeats.
    pub fn read_with_runs(directory: &DataDirectory) -> Result<(Self, Vec<Run>)> {
        let read = || {
            let checkpoint: Self = directory.read_value(CHECKPOINT_NAME)?;
            let descriptors = checkpoint.id_runs.iter().chain(&checkpoint.history_runs);
            let runs = descriptors
                .map(|run| Run::open(directory, *run))
                .collect::<Result<_>>()?;
            Ok((checkpoint, runs))
        };
        read().or_else(|_: StorageError| read()).or_else(|_| read())
    }

    pub fn height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }

    pub fn list_run_numbers(&self) -> Vec<u64> {
        self.id_runs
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
    pub(super) ids: IndexFlush,
    pub(super) history: IndexFlush,
    pub(super) evidence: Vec<(View, Evidence)>,
}

/// What a [`CheckpointJob`] has written.
pub(crate) struct FlushedRuns {
    pub(super) height: Height,
    pub(super) ids: Option<Run>,
    pub(super) history: Option<Run>,
    pub(super) evidence_views: Vec<View>,
}

impl CheckpointJob {
    pub fn write_files(mut self) -> Result<FlushedRuns> {
        let (ids, history) = (self.ids.write_run()?, self.history.write_run()?);
        for (view, evidence) in &self.evidence {
            self.directory
                .write_value(&EVIDENCE_NAMES.format_name(view.0), evidence)?;
        }
        self.checkpoint.id_runs = self.ids.descriptors;
        self.checkpoint.history_runs = self.history.descriptors;
        self.directory
            .write_value(CHECKPOINT_NAME, &self.checkpoint)?;
        for number in self
            .ids
            .obsolete_numbers
            .iter()
            .chain(&self.history.obsolete_numbers)
        {
            self.directory
                .remove_file(&RUN_NAMES.format_name(*number))?;
        }
        let evidence_views = self.evidence.iter().map(|(view, _)| *view).collect();
        Ok(FlushedRuns {
            height: self.checkpoint.height(),
            ids,
            history,
            evidence_views,
        })
    }
}
