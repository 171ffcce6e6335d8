//! Writes and merges the trees that index time-ordered ids.
//!
//! Most ids are executed at about their own time. Their *period* trees then hardly overlap, so a lookup
//! reads few of them, and one merge, which only lowers the number of files, is enough. Any other id is an
//! *outlier*: an old id that is written again, or one from the future. Outliers get trees of their own,
//! which span all times, and are merged by tier so that they stay few.
//!
//! No lookup depends on that distinction. It searches each tree whose times include that of the id.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_types::Timestamp;

use super::page_store::RetainedPages;
use crate::error::{Result, StorageError};
use crate::index::{
    MergePlan, READ_BLOCK_COUNT, Run, RunMerger, RunOutput, RunSet, Shard, TreeEntry, TreeWriter,
};

/// An id whose time is this close to the time of its execution is no outlier.
const PERIOD_MARGIN_MS: u64 = 60_000;

const PERIOD_INPUT_COUNT: usize = 16;
const OUTLIER_INPUT_COUNT: usize = 5;

/// A period tree of this tier is not merged again.
pub(super) const FINAL_TIER: u8 = 1;

/// Drops the entries of expired pages.
pub(super) struct TreeMerger(pub RetainedPages);

/// Reads the leaves of one tree in order.
struct Cursor<'a> {
    run: &'a Run,
    next_block_number: u64,
    entries: Vec<TreeEntry>,
    merged_count: usize,
}

/// Returns the times of the ids that are no outliers if they are executed between two ledger times.
pub(super) fn compute_period(start: Timestamp, end: Timestamp) -> RangeInclusive<u64> {
    let (earlier, later) = (start.min(end), start.max(end));
    earlier.0.saturating_sub(PERIOD_MARGIN_MS)..=later.0.saturating_add(PERIOD_MARGIN_MS)
}

/// Writes those of the sorted `entries` that are in `period` as a tree of `period_tier`, and the others
/// as a tree of tier 0. It writes no empty tree.
pub(super) fn write_trees(
    entries: &[TreeEntry],
    period: &RangeInclusive<u64>,
    period_tier: u8,
    outputs: &[RunOutput; 2],
    retain_until: u64,
) -> Result<Vec<Run>> {
    let (earlier, rest) =
        entries.split_at(entries.partition_point(|it| it.time() < *period.start()));
    let (current, later) = rest.split_at(rest.partition_point(|it| it.time() <= *period.end()));
    let mut runs = Vec::new();
    if !current.is_empty() {
        let mut writer = TreeWriter::create(&outputs[0], period_tier, false)?;
        writer.add_entries(current)?;
        runs.push(writer.finish(retain_until)?);
    }
    if current.len() < entries.len() {
        let mut writer = TreeWriter::create(&outputs[1], 0, true)?;
        writer.add_entries(earlier)?;
        writer.add_entries(later)?;
        runs.push(writer.finish(retain_until)?);
    }
    Ok(runs)
}

fn has_outliers(run: &Run) -> bool {
    run.descriptor.tree.is_some_and(|it| it.has_outliers)
}

/// Plans the merge of the oldest idle trees of one kind, in the lowest tier that has enough.
pub(super) fn plan_tree_merge(run_set: &RunSet) -> Option<MergePlan> {
    let get_class = |run: &&Run| (run.descriptor.tier, has_outliers(run));
    let mut candidates: Vec<_> = (run_set.runs().iter())
        .filter(|run| has_outliers(run) || run.descriptor.tier < FINAL_TIER)
        .filter(|run| !run_set.is_busy(run))
        .collect();
    candidates.sort_by_key(get_class);
    let mut classes = candidates.chunk_by(|first, second| get_class(first) == get_class(second));
    let inputs = classes.find_map(|class| match has_outliers(class[0]) {
        true => class.get(..OUTLIER_INPUT_COUNT),
        false => class.get(..PERIOD_INPUT_COUNT),
    })?;
    Some(MergePlan {
        inputs: inputs.iter().copied().cloned().collect(),
        shard: Shard::default(),
        tier: inputs[0].descriptor.tier.saturating_add(1),
        retain_until: inputs.iter().map(|run| run.descriptor.retain_until).max()?,
    })
}

impl RunMerger for TreeMerger {
    fn merge_runs(
        &self,
        plan: &MergePlan,
        output: &RunOutput,
        is_cancelled: &AtomicBool,
    ) -> Result<Run> {
        let mut writer = TreeWriter::create(output, plan.tier, has_outliers(&plan.inputs[0]))?;
        let mut cursors: Vec<_> = plan.inputs.iter().map(Cursor::new).collect();
        let mut merged = Vec::new();
        loop {
            if is_cancelled.load(Ordering::Relaxed) {
                return Err(StorageError::Stopped);
            }
            for cursor in &mut cursors {
                if let Err(error) = cursor.refill_entries(&self.0) {
                    return output.discard_run().and(Err(error));
                }
            }
            cursors.retain(|cursor| cursor.merged_count < cursor.entries.len());
            // No cursor has an unread entry up to the least of the last entries.
            let last_entries = cursors.iter().filter_map(|cursor| cursor.entries.last());
            let Some(last_entry) = last_entries.min().copied() else {
                return writer.finish(plan.retain_until);
            };
            merged.clear();
            for cursor in &mut cursors {
                merged.extend_from_slice(cursor.take_entries(last_entry));
            }
            // The stable sort only merges the sorted slices.
            merged.sort();
            merged.dedup();
            writer.add_entries(&merged)?;
        }
    }
}

impl<'a> Cursor<'a> {
    fn new(run: &'a Run) -> Self {
        Self {
            run,
            next_block_number: 0,
            entries: Vec::new(),
            merged_count: 0,
        }
    }

    /// Reads on until there is an unmerged entry or the tree ends.
    fn refill_entries(&mut self, retained_pages: &RetainedPages) -> Result<()> {
        while self.merged_count == self.entries.len()
            && self.next_block_number < self.run.descriptor.bucket_count
        {
            self.entries.clear();
            self.merged_count = 0;
            (self.run).read_leaves(self.next_block_number, &mut self.entries)?;
            (self.entries).retain(|entry| retained_pages.contains(entry.value()));
            self.next_block_number += READ_BLOCK_COUNT;
        }
        Ok(())
    }

    /// Returns the unmerged entries up to `last_entry`.
    fn take_entries(&mut self, last_entry: TreeEntry) -> &[TreeEntry] {
        let rest = &self.entries[self.merged_count..];
        // The first test ends the merge even if a tree is not sorted.
        let count = match rest.last() {
            Some(last) if *last == last_entry => rest.len(),
            _ => rest.partition_point(|entry| *entry <= last_entry),
        };
        self.merged_count += count;
        &rest[..count]
    }
}
