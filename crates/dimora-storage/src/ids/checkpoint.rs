//! The id index's part of a checkpoint: the new pages, and now and then the memtable as runs.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::IdLog;
use dimora_types::Timestamp;

use super::IdIndex;
use super::greatest_ids::GreatestIds;
use super::memtable::Memtable;
use super::page_file::PageFile;
use super::page_store::PageFlush;
use super::trees::{compute_period, write_trees};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::index::{Run, RunDescriptor, RunOutput, Shard, TreeEntry, TreeSummary, remove_runs};

/// The default is an index of no page. Opening it verifies all pages and indexes them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdCheckpoint {
    pub(super) hash_secret: u128,
    #[borsh(serialize_with = "write_runs", deserialize_with = "read_runs")]
    pub runs: Vec<RunDescriptor>,
    /// The runs cover the pages below this number.
    pub(super) indexed_page_count: u64,
    pub(super) memtable_opened_at: Timestamp,
    pub(super) greatest_ids: GreatestIds,
}

fn write_runs(runs: &[RunDescriptor], writer: &mut impl io::Write) -> io::Result<()> {
    let rows: Vec<_> = runs.iter().map(|run| (run, run.shard, run.tree)).collect();
    rows.serialize(writer)
}

fn read_runs(reader: &mut impl io::Read) -> io::Result<Vec<RunDescriptor>> {
    let rows = Vec::<(RunDescriptor, Shard, Option<TreeSummary>)>::deserialize_reader(reader)?;
    let join = |(run, shard, tree)| RunDescriptor { shard, tree, ..run };
    let runs: Vec<_> = rows.into_iter().map(join).collect();
    let bit_count = runs.iter().map(|run| run.shard.bit_count).max();
    let has_valid_shard = |RunDescriptor { shard, tree, .. }: &RunDescriptor| {
        shard.is_valid()
            && (shard.is_whole() || (Some(shard.bit_count) == bit_count && tree.is_none()))
    };
    if !runs.iter().all(has_valid_shard) {
        let message = "the id runs have an invalid shard, or shards of several sizes";
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(runs)
}

pub(crate) struct IdFlush {
    checkpoint: IdCheckpoint,
    pages: PageFlush,
    memtable: Option<MemtableFlush>,
    directory: DataDirectory,
    /// Of runs, to remove once the checkpoint is durable.
    obsolete_numbers: Vec<u64>,
}

/// Writes a frozen memtable as up to three runs.
struct MemtableFlush {
    memtable: Arc<Memtable>,
    tree_entries: Vec<TreeEntry>,
    period: RangeInclusive<u64>,
    hashed_output: RunOutput,
    tree_outputs: [RunOutput; 2],
    /// Of the runs. It is at least the last page, and exceeds that of every earlier run, expired ones too.
    retain_until: u64,
    /// They include the keys of the memtable and of all earlier runs.
    greatest_ids: Arc<GreatestIds>,
}

/// What an [`IdFlush`] has written.
pub(crate) struct FlushedIds {
    pub files: Vec<PageFile>,
    memtable: Option<FlushedMemtable>,
}

struct FlushedMemtable {
    runs: Vec<Run>,
    greatest_ids: Arc<GreatestIds>,
    /// Only its allocation is still of use.
    tree_entries: Vec<TreeEntry>,
}

impl IdIndex {
    /// The previous flush must have been finished. `time` is ledger time.
    pub fn start_flush(&mut self, id_log: &IdLog, time: Timestamp) -> IdFlush {
        let open_page_number = id_log.open_page_number();
        let first_generation = id_log.list_generations().next();
        let horizon = first_generation.map_or(open_page_number, |it| it.pages.start);
        let last_retention = self.list_runs().map(|it| it.descriptor.retain_until).max();
        let retain_until = (last_retention.unwrap_or(0).saturating_add(1)).max(open_page_number);
        let hashed = self.hashed_runs.start_flush(horizon);
        let trees = self.trees.start_flush(horizon);
        let directory = hashed.output.directory().clone();
        let memtable = self.is_memtable_due(open_page_number).then(|| {
            // The open page's later records go to the successor, so a restart indexes it again.
            let successor =
                (self.active).create_successor(open_page_number, time, self.spare.take());
            let mut memtable = std::mem::replace(&mut self.active, successor);
            MemtableFlush {
                tree_entries: memtable.take_tree_entries(),
                period: compute_period(memtable.opened_at, time),
                memtable: self.frozen.insert(Arc::new(memtable)).clone(),
                hashed_output: hashed.output,
                tree_outputs: [trees.output, self.trees.allocate_output()],
                retain_until,
                greatest_ids: Arc::new(self.greatest_ids.clone()),
            }
        });
        let flush = IdFlush {
            checkpoint: IdCheckpoint {
                hash_secret: self.hash_secret,
                runs: [hashed.descriptors, trees.descriptors].concat(),
                indexed_page_count: self.active.hashed.first_page_number,
                memtable_opened_at: self.active.opened_at,
                greatest_ids: self.greatest_ids.clone(),
            },
            pages: self.pages.start_flush(id_log),
            memtable,
            directory,
            obsolete_numbers: [hashed.obsolete_numbers, trees.obsolete_numbers].concat(),
        };
        self.update_view(self.view.greatest_ids.clone());
        flush
    }

    /// Like [`Self::start_flush`], for the pages alone.
    pub fn start_page_flush(&mut self, id_log: &IdLog) -> PageFlush {
        self.pages.start_flush(id_log)
    }

    pub fn finish_flush(&mut self, flushed: FlushedIds) {
        self.pages.finish_flush(flushed.files);
        let Some(flushed) = flushed.memtable else {
            return self.update_view(self.view.greatest_ids.clone());
        };
        self.spare = self.frozen.take().and_then(Arc::into_inner);
        if let Some(spare) = &mut self.spare {
            spare.restore_tree_entries(flushed.tree_entries);
        }
        flushed.runs.into_iter().for_each(|run| self.add_run(run));
        self.update_view(flushed.greatest_ids);
    }

    /// `run` must be the newest of its kind, or belong to a shard.
    pub(super) fn add_run(&mut self, run: Run) {
        match run.descriptor.tree {
            Some(_) => self.trees.add_run(run),
            None => self.hashed_runs.add_run(run),
        }
    }

    fn is_memtable_due(&self, page_number: u64) -> bool {
        self.active.record_count >= self.memtable_record_count
            || !self.active.hashed.can_address_page(page_number)
    }
}

impl FlushedIds {
    pub fn from_pages(files: Vec<PageFile>) -> Self {
        let memtable = None;
        Self { files, memtable }
    }
}

impl MemtableFlush {
    fn write_runs(mut self) -> Result<FlushedMemtable> {
        let (entries, retain_until) = (&mut self.tree_entries, self.retain_until);
        self.memtable.sort_tree_entries(entries);
        let mut runs = write_trees(entries, &self.period, 0, &self.tree_outputs, retain_until)?;
        let hashed = &self.memtable.hashed;
        if hashed.entry_count > 0 {
            runs.push(hashed.write_run(&self.hashed_output, retain_until)?);
        }
        Ok(FlushedMemtable {
            runs,
            greatest_ids: self.greatest_ids,
            tree_entries: self.tree_entries,
        })
    }
}

impl IdFlush {
    /// Returns what the checkpoint must store, and what the index must take over afterwards.
    pub fn write_files(&mut self) -> Result<(IdCheckpoint, FlushedIds)> {
        let mut checkpoint = std::mem::take(&mut self.checkpoint);
        let files = self.pages.write_files(&self.directory)?;
        let memtable = self
            .memtable
            .take()
            .map(MemtableFlush::write_runs)
            .transpose()?;
        let new_runs = memtable.iter().flat_map(|it| &it.runs);
        checkpoint.runs.extend(new_runs.map(|run| run.descriptor));
        Ok((checkpoint, FlushedIds { files, memtable }))
    }

    /// The checkpoint must be durable.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        remove_runs(&self.directory, &self.obsolete_numbers)?;
        let mut files = self.pages.list_expired_files();
        files.try_for_each(|it| self.directory.remove_file(&it.file.name))
    }
}
