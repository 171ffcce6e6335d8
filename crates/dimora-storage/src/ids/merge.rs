//! Merges the runs of the id index, and drops the entries of expired pages.
//!
//! Runs whose filters are resident are merged by tier. When their filters near the memory limit,
//! all runs become one. So a lookup reads one filter from disk however many ids are stored.

use std::ops::Range;

use super::entry::IdEntry;
use crate::error::Result;
use crate::index::{MergeJob, Run, RunSet, select_tier_inputs};

/// More inputs rewrite an entry less often, and leave a lookup more filters to probe.
const TIER_INPUT_COUNT: usize = 5;

/// The tier of the output of a full merge.
const BASE_TIER: u8 = u8::MAX;

/// A full merge rewrites at most this many old entries for each new one.
const MAX_REWRITE_RATIO: u64 = 64;

/// Returns the indexes of the runs to merge, and the tier of the output.
pub(super) fn select_inputs(run_set: &RunSet) -> Option<(Range<usize>, u8)> {
    let runs = run_set.runs();
    let oldest = runs.first()?;
    let base_bytes = u64::from(!oldest.has_resident_filter()) * oldest.filter_bytes();
    let new_bytes = runs.iter().map(Run::filter_bytes).sum::<u64>() - base_bytes;
    // The rest of the limit is for the runs that are written during the merge.
    let due_bytes = (run_set.max_filter_bytes() / 8 * 5).max(base_bytes / MAX_REWRITE_RATIO);
    if runs.len() > 1 && new_bytes > due_bytes && !run_set.is_busy(oldest) {
        let is_idle = !runs.iter().any(|run| run_set.is_busy(run));
        return is_idle.then_some((0..runs.len(), BASE_TIER));
    }
    let indexes = select_tier_inputs(run_set, TIER_INPUT_COUNT, |_| true)?;
    let tier = runs[indexes.start].descriptor.tier.saturating_add(1);
    Some((indexes, tier))
}

/// Reads one run in order.
struct Cursor<'a> {
    run: &'a Run,
    next_bucket_index: u64,
    entries: Vec<IdEntry>,
    /// The entries before this index have been written.
    start: usize,
}

/// `retained_pages` is sorted.
pub(super) fn merge_runs(job: &MergeJob, tier: u8, retained_pages: &[Range<u64>]) -> Result<Run> {
    let is_retained = |entry: &IdEntry| {
        let index = retained_pages.partition_point(|pages| pages.end <= entry.page_number);
        let pages = retained_pages.get(index);
        pages.is_some_and(|pages| pages.contains(&entry.page_number))
    };
    let create_cursor = |run| Cursor {
        run,
        next_bucket_index: 0,
        entries: Vec::new(),
        start: 0,
    };
    let mut cursors: Vec<_> = job.inputs.iter().map(create_cursor).collect();
    let (mut writer, mut bytes, mut merged) = (job.create_writer()?, Vec::new(), Vec::new());
    loop {
        for cursor in &mut cursors {
            while cursor.start == cursor.entries.len()
                && cursor.next_bucket_index < cursor.run.descriptor.bucket_count
            {
                bytes.clear();
                job.read_entries(cursor.run, &mut cursor.next_bucket_index, &mut bytes)?;
                cursor.start = 0;
                cursor.entries.clear();
                let entries = IdEntry::decode_entries(&bytes).filter(is_retained);
                cursor.entries.extend(entries);
            }
        }
        cursors.retain(|cursor| cursor.start < cursor.entries.len());
        // No cursor has an unread entry below the least of the last hashes.
        let last_entries = cursors.iter().filter_map(|cursor| cursor.entries.last());
        let Some(bound) = last_entries.map(|entry| entry.hash).min() else {
            return job.finish_run(writer, tier);
        };
        for cursor in &mut cursors {
            let rest = &cursor.entries[cursor.start..];
            // The first test ends the merge even if a run is not sorted.
            let count = match rest.last() {
                Some(last) if last.hash == bound => rest.len(),
                _ => rest.partition_point(|entry| entry.hash <= bound),
            };
            merged.extend_from_slice(&rest[..count]);
            cursor.start += count;
        }
        // The stable sort finds the sorted slices and only merges them.
        merged.sort_by_key(|entry| entry.hash);
        merged
            .drain(..)
            .try_for_each(|entry| entry.write_to_run(&mut writer))?;
    }
}
