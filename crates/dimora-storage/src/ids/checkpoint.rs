//! The id index's part of a checkpoint: the new pages, and now and then the memtable as a run.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::IdLog;
use dimora_types::TransferId;

use super::IdIndex;
use super::memtable::Memtable;
use super::page_file::PageFile;
use super::page_store::PageFlush;
use crate::error::Result;
use crate::index::{Run, RunDescriptor, RunFlush, remove_runs};

/// The default is an index of no page. Opening it verifies all pages and indexes them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdCheckpoint {
    pub(super) hash_secret: u128,
    pub runs: Vec<RunDescriptor>,
    /// The runs cover the pages below this number.
    pub(super) indexed_page_count: u64,
    pub(super) greatest_ids: Vec<Option<TransferId>>,
}

pub(crate) struct IdFlush {
    checkpoint: IdCheckpoint,
    pages: PageFlush,
    memtable: Option<Arc<Memtable>>,
    runs: RunFlush,
}

/// What an [`IdFlush`] has written.
pub(crate) struct FlushedIds {
    pub files: Vec<PageFile>,
    run: Option<Run>,
}

impl IdIndex {
    /// The previous flush must have been finished.
    pub fn start_flush(&mut self, id_log: &IdLog) -> IdFlush {
        let open_page_number = id_log.open_page_number();
        if self.is_memtable_due(open_page_number) {
            // The open page's later records go to the successor, so a restart indexes it again.
            let successor = self
                .active
                .create_successor(open_page_number, self.spare.take());
            self.frozen = Some(Arc::new(std::mem::replace(&mut self.active, successor)));
        }
        let first_generation = id_log.list_generations().next();
        let horizon = first_generation.map_or(open_page_number, |it| it.pages.start);
        IdFlush {
            checkpoint: IdCheckpoint {
                hash_secret: self.hash_secret,
                runs: Vec::new(),
                indexed_page_count: self.active.first_page_number,
                greatest_ids: self.greatest_ids.clone(),
            },
            pages: self.pages.start_flush(id_log),
            memtable: self.frozen.clone(),
            runs: self.run_set.start_flush(horizon),
        }
    }

    pub fn finish_flush(&mut self, flushed: FlushedIds) {
        if let Some(memtable) = self.frozen.take() {
            self.spare = Arc::into_inner(memtable);
        }
        self.pages.finish_flush(flushed.files);
        self.run_set.finish_flush(flushed.run);
    }

    pub(super) fn is_memtable_due(&self, page_number: u64) -> bool {
        self.active.record_count >= self.memtable_record_count
            || !self.active.can_address_page(page_number)
    }
}

impl IdFlush {
    /// Returns what the checkpoint must store, and what the index must take over afterwards.
    pub fn write_files(&mut self) -> Result<(IdCheckpoint, FlushedIds)> {
        let mut checkpoint = std::mem::take(&mut self.checkpoint);
        let files = self.pages.write_files(self.runs.output.directory())?;
        let write_run =
            |it: Arc<Memtable>| it.write_run(&self.runs.output, checkpoint.indexed_page_count);
        let run = self.memtable.take().map(write_run).transpose()?;
        checkpoint.runs = std::mem::take(&mut self.runs.descriptors);
        checkpoint.runs.extend(run.iter().map(|run| run.descriptor));
        Ok((checkpoint, FlushedIds { files, run }))
    }

    /// The checkpoint must be durable.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        let directory = self.runs.output.directory();
        remove_runs(directory, &self.runs.obsolete_numbers)?;
        let mut names = self.pages.list_expired_names();
        names.try_for_each(|name| directory.remove_file(name))
    }
}
