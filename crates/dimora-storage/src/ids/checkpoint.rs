//! The id index's part of a checkpoint: the new pages, and now and then the memtable as a run.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::IdLog;

use super::IdIndex;
use super::greatest_ids::GreatestIds;
use super::memtable::Memtable;
use super::page_file::PageFile;
use super::page_store::PageFlush;
use crate::error::Result;
use crate::index::{Run, RunDescriptor, RunFlush, Shard, remove_runs};

/// The default is an index of no page. Opening it verifies all pages and indexes them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdCheckpoint {
    pub(super) hash_secret: u128,
    #[borsh(serialize_with = "write_runs", deserialize_with = "read_runs")]
    pub runs: Vec<RunDescriptor>,
    /// The runs cover the pages below this number.
    pub(super) indexed_page_count: u64,
    pub(super) greatest_ids: GreatestIds,
}

fn write_runs(runs: &[RunDescriptor], writer: &mut impl io::Write) -> io::Result<()> {
    let pairs: Vec<_> = runs.iter().map(|run| (run, run.shard)).collect();
    pairs.serialize(writer)
}

fn read_runs(reader: &mut impl io::Read) -> io::Result<Vec<RunDescriptor>> {
    let pairs = Vec::<(RunDescriptor, Shard)>::deserialize_reader(reader)?;
    let shards = pairs.iter().map(|pair| pair.1);
    let bit_count = shards.clone().map(|shard| shard.bit_count).max();
    let is_valid = |it: Shard| it.is_valid() && (it.is_whole() || Some(it.bit_count) == bit_count);
    if !shards.into_iter().all(is_valid) {
        let message = "the id runs have an invalid shard, or shards of several sizes";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let join = |(run, shard)| RunDescriptor { shard, ..run };
    Ok(pairs.into_iter().map(join).collect())
}

pub(crate) struct IdFlush {
    checkpoint: IdCheckpoint,
    pages: PageFlush,
    memtable: Option<Arc<Memtable>>,
    /// Of the memtable's run. It is at least the last page, and exceeds that of every earlier run, expired ones too.
    retain_until: u64,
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
        let limits = self
            .run_set
            .runs()
            .iter()
            .map(|it| it.descriptor.retain_until);
        let retain_until = limits.max().unwrap_or(0).saturating_add(1);
        let flush = IdFlush {
            retain_until: retain_until.max(open_page_number),
            checkpoint: IdCheckpoint {
                hash_secret: self.hash_secret,
                runs: Vec::new(),
                indexed_page_count: self.active.first_page_number,
                greatest_ids: self.greatest_ids.clone(),
            },
            pages: self.pages.start_flush(id_log),
            memtable: self.frozen.clone(),
            runs: self.run_set.start_flush(horizon),
        };
        self.update_view();
        flush
    }

    pub fn finish_flush(&mut self, flushed: FlushedIds) {
        if let Some(memtable) = self.frozen.take() {
            self.spare = Arc::into_inner(memtable);
        }
        self.pages.finish_flush(flushed.files);
        if let Some(run) = flushed.run {
            self.run_set.add_run(run);
        }
        self.update_view();
    }

    fn is_memtable_due(&self, page_number: u64) -> bool {
        self.active.record_count >= self.memtable_record_count
            || !self.active.can_address_page(page_number)
    }
}

impl IdFlush {
    /// Returns what the checkpoint must store, and what the index must take over afterwards.
    pub fn write_files(&mut self) -> Result<(IdCheckpoint, FlushedIds)> {
        let mut checkpoint = std::mem::take(&mut self.checkpoint);
        let files = self.pages.write_files(self.runs.output.directory())?;
        let write_run = |it: Arc<Memtable>| it.write_run(&self.runs.output, self.retain_until);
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
