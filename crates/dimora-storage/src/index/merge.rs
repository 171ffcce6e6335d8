//! Merges runs of any entry format into one run, for one shard or for all hashes.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use super::run::Run;
use super::run_output::RunOutput;
use super::run_set::RunSet;
use super::shard::Shard;
use crate::error::{Result, StorageError};

/// What a merge must know about the entries of an index.
pub(crate) trait EntryFormat: Send + 'static {
    /// Of the entries that share this many first bytes, only the newest is kept.
    const KEY_BYTES: usize;

    /// Returns the hash and the length of the entry at the start of `bytes`.
    fn parse_entry(&self, bytes: &[u8]) -> Option<(u64, usize)>;

    fn is_retained(&self, _entry: &[u8]) -> bool {
        true
    }

    /// Returns `error` unless the merge goes on without the entries of `run` that it could not read.
    fn handle_read_error(&self, _run: &Run, error: StorageError) -> Result<()> {
        Err(error)
    }
}

/// Carries out a [`MergePlan`] on another thread.
pub(crate) trait RunMerger: Send + 'static {
    fn merge_runs(
        &self,
        plan: &MergePlan,
        output: &RunOutput,
        is_cancelled: &AtomicBool,
    ) -> Result<Run>;
}

impl<F: EntryFormat> RunMerger for F {
    fn merge_runs(
        &self,
        plan: &MergePlan,
        output: &RunOutput,
        is_cancelled: &AtomicBool,
    ) -> Result<Run> {
        plan.write_output(self, output, is_cancelled)
    }
}

pub(crate) struct MergePlan {
    /// Oldest first. The output replaces those that have its shard, and the others stay.
    pub inputs: Vec<Run>,
    pub shard: Shard,
    pub tier: u8,
    pub retain_until: u64,
}

/// Reads one run in order.
struct Cursor<'a> {
    run: &'a Run,
    unread_buckets: Range<u64>,
    bytes: Vec<u8>,
    /// The hash of each entry, and its range in `bytes`.
    entries: Vec<(u64, Range<u32>)>,
    merged_count: usize,
}

impl MergePlan {
    /// Plans the merge of the oldest `input_count` adjacent idle runs of one tier that pass
    /// `is_allowed`, in the lowest tier that has any. So the number of runs grows with the logarithm
    /// of the number of entries, and each run expires as a whole.
    pub fn select_tier(
        run_set: &RunSet,
        input_count: usize,
        is_allowed: impl Fn(&[Run]) -> bool,
    ) -> Option<Self> {
        let is_due = |group: &&[Run]| {
            let is_input = |run: &Run| {
                run.descriptor.shard.is_whole()
                    && run.descriptor.tier == group[0].descriptor.tier
                    && !run_set.is_busy(run)
            };
            group.iter().all(is_input) && is_allowed(group)
        };
        let groups = run_set.runs().windows(input_count).filter(is_due);
        let inputs = groups.min_by_key(|group| group[0].descriptor.tier)?;
        Some(Self {
            inputs: inputs.to_vec(),
            shard: Shard::default(),
            tier: inputs[0].descriptor.tier.saturating_add(1),
            retain_until: inputs.iter().map(|run| run.descriptor.retain_until).max()?,
        })
    }

    pub(super) fn list_replaced_numbers(&self) -> Vec<u64> {
        let descriptors = self.inputs.iter().map(|run| run.descriptor);
        let replaced = descriptors.filter(|it| it.shard == self.shard);
        replaced.map(|it| it.number).collect()
    }

    fn write_output<F: EntryFormat>(
        &self,
        format: &F,
        output: &RunOutput,
        is_cancelled: &AtomicBool,
    ) -> Result<Run> {
        let entry_counts = self.inputs.iter().map(|run| run.count_entries(self.shard));
        let mut writer = output.create_writer(self.shard, entry_counts.sum())?;
        let inputs = self.inputs.iter().rev();
        let mut cursors: Vec<_> = inputs.map(|run| Cursor::new(run, self.shard)).collect();
        loop {
            if is_cancelled.load(Ordering::Relaxed) {
                return Err(StorageError::Stopped);
            }
            for cursor in &mut cursors {
                if let Err(error) = cursor.refill_entries(format, self.shard) {
                    return output.discard_run().and(Err(error));
                }
            }
            cursors.retain(|cursor| cursor.merged_count < cursor.entries.len());
            // No cursor has an unread entry up to the least of the last hashes.
            let last_entries = cursors.iter().filter_map(|cursor| cursor.entries.last());
            let Some(last_hash) = last_entries.map(|entry| entry.0).min() else {
                return output.finish_run(writer, self.tier, self.retain_until);
            };
            let mut merged = Vec::new();
            for cursor in &mut cursors {
                cursor.take_entries(last_hash, &mut merged);
            }
            // The stable sort only merges the sorted slices, and keeps the newest run's entry first.
            merged.sort_by(|left, right| {
                let compare_keys = || left.1[..F::KEY_BYTES].cmp(&right.1[..F::KEY_BYTES]);
                left.0.cmp(&right.0).then_with(compare_keys)
            });
            merged.dedup_by(|older, newer| {
                older.0 == newer.0 && older.1[..F::KEY_BYTES] == newer.1[..F::KEY_BYTES]
            });
            for (hash, entry) in merged {
                writer.add_entry(hash, entry)?;
            }
        }
    }
}

impl<'a> Cursor<'a> {
    fn new(run: &'a Run, shard: Shard) -> Self {
        let (first_hash, last_hash) = shard.get_hashes().into_inner();
        let select_bucket = |hash| run.descriptor.select_bucket(hash);
        Self {
            run,
            unread_buckets: select_bucket(first_hash)..select_bucket(last_hash) + 1,
            bytes: Vec::new(),
            entries: Vec::new(),
            merged_count: 0,
        }
    }

    /// Reads on until there is an unmerged entry or the shard ends.
    fn refill_entries(&mut self, format: &impl EntryFormat, shard: Shard) -> Result<()> {
        let hashes = shard.get_hashes();
        while self.merged_count == self.entries.len() && !self.unread_buckets.is_empty() {
            self.bytes.clear();
            self.entries.clear();
            self.merged_count = 0;
            let first_index = self.unread_buckets.start;
            self.unread_buckets.start += self.run.get_read_bucket_count();
            if let Err(error) = self.run.read_entries(first_index, &mut self.bytes) {
                format.handle_read_error(self.run, error)?;
                self.bytes.clear();
                let indexes = first_index..self.unread_buckets.start.min(self.unread_buckets.end);
                for index in indexes {
                    let result = self.run.read_bucket_entries(index, &mut self.bytes);
                    result.or_else(|error| format.handle_read_error(self.run, error))?;
                }
            }
            let mut start = 0;
            while let Some((hash, length)) = format.parse_entry(&self.bytes[start..]) {
                let end = start + length;
                if hashes.contains(&hash) && format.is_retained(&self.bytes[start..end]) {
                    self.entries.push((hash, start as u32..end as u32));
                }
                start = end;
            }
        }
        Ok(())
    }

    /// Appends the unmerged entries up to `last_hash` to `merged`.
    fn take_entries<'b>(&'b mut self, last_hash: u64, merged: &mut Vec<(u64, &'b [u8])>) {
        let rest = &self.entries[self.merged_count..];
        // The first test ends the merge even if a run is not sorted.
        let count = match rest.last() {
            Some(last) if last.0 == last_hash => rest.len(),
            _ => rest.partition_point(|entry| entry.0 <= last_hash),
        };
        self.merged_count += count;
        let bytes = &self.bytes;
        let entries = rest[..count].iter();
        merged
            .extend(entries.map(|(hash, at)| (*hash, &bytes[at.start as usize..at.end as usize])));
    }
}
