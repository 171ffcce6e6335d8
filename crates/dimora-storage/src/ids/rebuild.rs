//! Builds the runs of an id index from its log, in two parallel passes.
//!
//! The first checks each generation against its digest, writes the trees of its time-ordered ids, and
//! distributes its other entries to one temporary file per shard. The second sorts each shard and removes its file. So the log is read once, and
//! the build needs no more disk space than its result. A crash leaves only files that no checkpoint
//! lists, and the next start builds again.

use std::ops::RangeInclusive;

use dimora_ledger::{IdLog, Ledger};
use parking_lot::Mutex;

use super::checkpoint::IdCheckpoint;
use super::entry::{IdEntry, IdHash};
use super::greatest_ids::GreatestIds;
use super::key::IndexKey;
use super::merge::{BASE_TIER, DELTA_TIER, SweepPolicy};
use super::page_file::PageFile;
use super::page_store::decode_keys;
use super::spill::{BUFFER_BYTES, Spill};
use super::trees::{FINAL_TIER, compute_period, write_trees};
use crate::error::Result;
use crate::index::{IndexContext, KeyHasher, Run, RunOutput, Shard, TreeEntry};
use crate::options::StoreOptions;
use crate::worker::map_in_parallel;

/// The entries whose hashes share these high bits are sorted at once: 47 MB at 1.5 billion ids.
const PARTITION_BIT_COUNT: u8 = 8;

/// A generation of the id log has fewer ids, so only one of the permanent log is sorted in parts.
const MAX_TREE_ENTRY_COUNT: usize = 10_000_000;

const FILE_TABLE_STEP: usize = 256;

/// A full page has at least this many records.
const MIN_PAGE_RECORD_COUNT: u64 = 48;

pub(super) struct Rebuild<'a> {
    context: &'a IndexContext,
    options: &'a StoreOptions,
    policy: SweepPolicy,
    hasher: KeyHasher,
    ledger: &'a Ledger,
    files: &'a [PageFile],
    /// For each file, the times of the ids that are no outliers.
    periods: Vec<RangeInclusive<u64>>,
    open_page_number: u64,
    /// The pages of `files`. An entry is the low 32 bits of its hash and an index into them.
    page_count: u64,
    /// For each file, the index of its first page.
    first_indexes: Vec<u64>,
    /// For every `FILE_TABLE_STEP`th page, the index of its file.
    file_table: Vec<usize>,
}

impl<'a> Rebuild<'a> {
    pub fn new(
        context: &'a IndexContext,
        options: &'a StoreOptions,
        ledger: &'a Ledger,
        id_log: &IdLog,
        files: &'a [PageFile],
    ) -> Self {
        let starts = id_log.list_generations().map(|it| it.opened_at);
        let times: Vec<_> = starts.chain([ledger.time()]).collect();
        let (mut first_indexes, mut page_count) = (Vec::new(), 0);
        for file in files {
            first_indexes.push(page_count);
            page_count += file.pages.end - file.pages.start;
        }
        let find_file = |page_index| first_indexes.partition_point(|it| *it <= page_index) - 1;
        let sampled_indexes = (0..page_count).step_by(FILE_TABLE_STEP);
        Self {
            context,
            options,
            policy: SweepPolicy::new(options),
            hasher: KeyHasher::new(options.seed),
            file_table: sampled_indexes.map(find_file).collect(),
            ledger,
            files,
            periods: times
                .windows(2)
                .map(|it| compute_period(it[0], it[1]))
                .collect(),
            open_page_number: id_log.open_page_number(),
            page_count,
            first_indexes,
        }
    }

    /// Returns the runs of all complete pages and their checkpoint, or no run if a memtable can hold
    /// the pages. It checks the digest of each file.
    pub fn build_index(&self) -> Result<(Vec<Run>, IdCheckpoint)> {
        let open_number = self.open_page_number;
        let mut checkpoint = IdCheckpoint {
            hash_secret: self.options.seed,
            indexed_page_count: self.files.first().map_or(open_number, |it| it.pages.start),
            ..IdCheckpoint::default()
        };
        // A memtable must address the removed pages between two files too.
        let spanned_page_count = open_number - checkpoint.indexed_page_count;
        if spanned_page_count * MIN_PAGE_RECORD_COUNT <= self.options.id_memtable_record_count {
            (self.files.iter()).try_for_each(|file| file.verify_digest())?;
            return Ok((Vec::new(), checkpoint));
        }
        let (runs, greatest_ids) = self.build_runs()?;
        checkpoint.runs = runs.iter().map(|run| run.descriptor).collect();
        checkpoint.indexed_page_count = open_number;
        checkpoint.memtable_opened_at = self.ledger.time();
        checkpoint.greatest_ids = greatest_ids;
        Ok((runs, checkpoint))
    }

    fn build_runs(&self) -> Result<(Vec<Run>, GreatestIds)> {
        let bit_count = self.policy.select_bit_count(&[]);
        let uses_threads = self.options.uses_threads;
        let create_spill = |shard| Spill::create(&self.context.directory, shard);
        let spills = Shard::list_all(bit_count).map(create_spill);
        let spills = spills.collect::<Result<Vec<_>>>()?;
        tracing::info!(page_count = self.page_count, "building an id index");
        let greatest_ids = Mutex::new(GreatestIds::default());
        let trees = map_in_parallel(uses_threads, (0..self.files.len()).collect(), |index| {
            let (trees, file_ids) = self.index_file(index, &spills)?;
            greatest_ids.lock().include_all(&file_ids);
            Ok(trees)
        })?;
        if spills.iter().all(Spill::is_empty) {
            return Ok((trees.concat(), greatest_ids.into_inner()));
        }
        let shards = Shard::list_all(bit_count).zip(spills).collect();
        let runs = map_in_parallel(uses_threads, shards, |(shard, spill)| {
            self.options.check_cancellation()?;
            self.write_shard(shard, &spill)
        })?;
        Ok((
            [trees.concat(), runs.concat()].concat(),
            greatest_ids.into_inner(),
        ))
    }

    /// Returns the trees of a file and its greatest ids, and adds its other entries to `spills`.
    fn index_file(&self, file_index: usize, spills: &[Spill]) -> Result<(Vec<Run>, GreatestIds)> {
        let file = &self.files[file_index];
        let mut buffers = vec![Vec::new(); 1 << PARTITION_BIT_COUNT];
        let flush_buffer = |partition: usize, buffer: &mut Vec<u8>| {
            let spill = &spills[(partition * spills.len()) >> PARTITION_BIT_COUNT];
            let result = spill.append_entries(partition, buffer);
            buffer.clear();
            result
        };
        let mut greatest_ids = GreatestIds::default();
        let (mut trees, mut tree_entries) = (Vec::new(), Vec::new());
        file.read_verified_pages(|number, page| {
            self.options.check_cancellation()?;
            let page_index = self.first_indexes[file_index] + (number - file.pages.start);
            let page_index = u32::try_from(page_index).map_err(|_| file.report_damage(number))?;
            for key in decode_keys(page, self.ledger).ok_or_else(|| file.report_damage(number))? {
                greatest_ids.include_key(&key);
                let key = IndexKey::compute(&self.hasher, &key);
                if let Some(entry) = key.to_tree_entry(number) {
                    tree_entries.push(entry);
                    continue;
                }
                let hash = key.hash.to_high_bits();
                let partition = Shard::select_index(hash, PARTITION_BIT_COUNT);
                let entry = (hash << PARTITION_BIT_COUNT) | u64::from(page_index);
                let buffer = &mut buffers[partition];
                buffer.extend_from_slice(&entry.to_le_bytes());
                if buffer.len() >= BUFFER_BYTES {
                    flush_buffer(partition, buffer)?;
                }
            }
            if tree_entries.len() >= MAX_TREE_ENTRY_COUNT {
                trees.extend(self.write_trees(file_index, std::mem::take(&mut tree_entries))?);
            }
            Ok(())
        })?;
        trees.extend(self.write_trees(file_index, tree_entries)?);
        for (partition, buffer) in buffers.iter_mut().enumerate() {
            if !buffer.is_empty() {
                flush_buffer(partition, buffer)?;
            }
        }
        Ok((trees, greatest_ids))
    }

    fn write_trees(&self, file_index: usize, mut entries: Vec<TreeEntry>) -> Result<Vec<Run>> {
        entries.sort_unstable();
        entries.dedup();
        let outputs = [(); 2].map(|()| RunOutput::allocate(self.context, 0));
        let (period, retain_until) = (&self.periods[file_index], self.files[file_index].pages.end);
        write_trees(&entries, period, FINAL_TIER, &outputs, retain_until)
    }

    /// The newest pages form the delta. Its size differs by shard as it does after many sweeps, so
    /// that the bases do not all become due at once.
    fn write_shard(&self, shard: Shard, spill: &Spill) -> Result<Vec<Run>> {
        let phase = u64::from(shard.index / 8 % 16);
        let entry_count = spill.estimate_entry_count();
        let delta_count = self.policy.get_max_delta_count(shard, entry_count / 2) * phase / 16;
        let delta_page_count = self.page_count * delta_count / entry_count;
        let base_page_count = self.page_count - delta_page_count;
        let mut outputs = Vec::new();
        for (tier, page_count) in [(BASE_TIER, base_page_count), (DELTA_TIER, delta_page_count)] {
            if page_count > 0 {
                let output = RunOutput::allocate(self.context, u64::MAX);
                let writer =
                    output.create_writer(shard, entry_count * page_count / self.page_count);
                outputs.push((tier, writer?, output));
            }
        }
        let (first_hash, last_hash) = shard.get_hashes().into_inner();
        let select_partition = |hash| Shard::select_index(hash, PARTITION_BIT_COUNT);
        for partition in select_partition(first_hash)..=select_partition(last_hash) {
            let mut entries = spill.read_sorted_entries(partition)?;
            entries.dedup();
            for entry in entries {
                let page_index = u64::from(entry as u32);
                let high_bits = (partition as u64).rotate_right(PARTITION_BIT_COUNT.into());
                let entry = IdEntry {
                    hash: IdHash::from_high_bits(high_bits | (entry >> PARTITION_BIT_COUNT)),
                    page_number: self.get_page_number(page_index),
                };
                entry.write_to_run(&mut outputs[usize::from(page_index >= base_page_count)].1)?;
            }
        }
        let retain_until = self.open_page_number;
        (outputs.into_iter())
            .map(|(tier, writer, output)| output.finish_run(writer, tier, retain_until))
            .collect()
    }

    #[inline]
    fn get_page_number(&self, page_index: u64) -> u64 {
        let mut index = self.file_table[page_index as usize / FILE_TABLE_STEP];
        while (self.first_indexes.get(index + 1)).is_some_and(|it| *it <= page_index) {
            index += 1;
        }
        self.files[index].pages.start + (page_index - self.first_indexes[index])
    }
}
