//! Decides which hashed runs of the id index to merge.
//!
//! Recent runs span all hashes and are merged by tier. When their filters near half of the memory limit,
//! a sweep copies their entries into each shard in turn, and then drops them. It ends when the next is
//! due, so its cost per new id is even. A shard has a base run and a smaller delta run, so a lookup
//! tests two ribbon filters however many ids are stored.
//!
//! A sweep has no state of its own. `retain_until` increases from each recent run to the next, and a
//! shard's *cover* is the greatest among its runs. Invariant: a shard holds its entries of every recent
//! run up to its cover.

use super::entry::{ENTRY_BYTES, IdEntry};
use super::page_store::RetainedPages;
use crate::index::{EntryFormat, MAX_SHARD_BIT_COUNT, MergePlan, Run, RunSet, Shard};
use crate::options::StoreOptions;

/// More inputs rewrite an entry less often, and leave a lookup more filters to test.
const TIER_INPUT_COUNT: usize = 5;

pub(super) const DELTA_TIER: u8 = 0;
pub(super) const BASE_TIER: u8 = 1;

/// A sweep takes at least this many bytes of recent filters, or 120,000 ids, into each shard.
const MIN_SHARD_FILTER_BYTES: u64 = 512 << 10;

/// With a small `filter_bytes`, a few memtables must not make a sweep overdue.
const MIN_OVERDUE_ENTRY_COUNT: u64 = 10_000_000;

/// The size of a recent run's filter per 3 entries.
const FILTER_BYTES_PER_THREE_ENTRIES: u64 = 8;

/// Drops the entries of expired pages.
pub(super) struct IdEntryFormat(pub RetainedPages);

impl EntryFormat for IdEntryFormat {
    const KEY_BYTES: usize = ENTRY_BYTES;

    #[inline]
    fn parse_entry(&self, bytes: &[u8]) -> Option<(u64, usize)> {
        let entry = IdEntry::decode(bytes.first_chunk()?);
        Some((entry.hash.expand_bits(), ENTRY_BYTES))
    }

    #[inline]
    fn is_retained(&self, entry: &[u8]) -> bool {
        IdEntry::decode_entries(entry).all(|entry| self.0.contains(entry.page_number))
    }
}

#[derive(Clone, Copy)]
pub(super) struct SweepPolicy {
    /// The memory for the filters of the recent runs.
    filter_bytes: u64,
}

impl SweepPolicy {
    pub fn new(options: &StoreOptions) -> Self {
        Self {
            filter_bytes: options.id_filter_bytes,
        }
    }

    /// The shards keep their number for as long as one has a run.
    pub fn select_bit_count(self, runs: &[Run]) -> u8 {
        let mut shards = runs.iter().map(|run| run.descriptor.shard);
        let shard_count = (self.filter_bytes / MIN_SHARD_FILTER_BYTES).max(2);
        let default_count = (shard_count.ilog2() as u8).min(MAX_SHARD_BIT_COUNT);
        (shards.find(|shard| !shard.is_whole())).map_or(default_count, |shard| shard.bit_count)
    }

    /// A sweep starts at this many recent entries.
    pub fn get_due_entry_count(self) -> u64 {
        self.filter_bytes / 16 * 7 * 3 / FILTER_BYTES_PER_THREE_ENTRIES
    }

    /// Returns true if execution must wait for the sweep, which bounds the memory of the recent filters.
    pub fn is_sweep_overdue(self, runs: &[Run]) -> bool {
        let recent_count = count_entries(runs.iter().filter(|run| is_recent(run)));
        recent_count > (4 * self.get_due_entry_count()).max(MIN_OVERDUE_ENTRY_COUNT)
    }

    pub fn list_covers(self, runs: &[Run]) -> Vec<u64> {
        list_covers(runs, self.select_bit_count(runs))
    }

    /// Returns the size at which the delta of `shard` is merged into its base.
    ///
    /// Each sweep rewrites the delta, so the geometric mean below minimizes the entries written per new
    /// id. It differs among neighbouring shards, so that each sweep rewrites a few bases, and none all.
    pub fn get_max_delta_count(self, shard: Shard, base_count: u64) -> u64 {
        let swept_count = self.get_due_entry_count() >> shard.bit_count;
        let best_count = base_count.saturating_mul(2 * swept_count).isqrt();
        (best_count * (12 + u64::from(shard.index) % 8) / 16).min(base_count)
    }

    /// `unflushed_count` is the number of entries in the memtables.
    pub fn plan_merge(self, run_set: &RunSet, unflushed_count: u64) -> Option<MergePlan> {
        let covers = self.list_covers(run_set.runs());
        let greatest_cover = *covers.iter().max()?;
        self.plan_sweep_step(run_set, &covers, unflushed_count)
            .or_else(|| {
                let is_unswept = |group: &[Run]| group[0].descriptor.retain_until > greatest_cover;
                MergePlan::select_tier(run_set, TIER_INPUT_COUNT, is_unswept)
            })
    }

    fn plan_sweep_step(
        self,
        run_set: &RunSet,
        covers: &[u64],
        unflushed_count: u64,
    ) -> Option<MergePlan> {
        if run_set.is_merging_shard() {
            return None;
        }
        let (runs, greatest_cover) = (run_set.runs(), *covers.iter().max()?);
        let recent_runs = runs.iter().filter(|run| is_recent(run));
        let unswept =
            (recent_runs.clone()).filter(|it| it.descriptor.retain_until > greatest_cover);
        let unswept_count = count_entries(unswept.clone());
        let due_count = self.get_due_entry_count();
        let (index, retain_until) = match covers.iter().position(|it| *it < greatest_cover) {
            Some(index) => (index, greatest_cover),
            None if unswept_count > due_count => {
                (0, unswept.map(|run| run.descriptor.retain_until).max()?)
            }
            None => return None,
        };
        // The steps are spread over the arrival of the next `due_count` entries.
        let awaited_count = due_count * index as u64 / covers.len() as u64;
        let arrived_count = if retain_until == greatest_cover {
            unswept_count + unflushed_count
        } else {
            0
        };
        if arrived_count < awaited_count {
            return None;
        }
        let shard = Shard {
            bit_count: self.select_bit_count(runs),
            index: index as u8,
        };
        let swept_range = covers[index] + 1..=retain_until;
        let (base, mut inputs): (Vec<_>, Vec<_>) = (runs.iter())
            .filter(|run| run.descriptor.shard == shard)
            .chain(recent_runs.filter(|run| swept_range.contains(&run.descriptor.retain_until)))
            .cloned()
            .partition(|run| !is_recent(run) && run.descriptor.tier == BASE_TIER);
        let delta_count: u64 = inputs.iter().map(|run| run.count_entries(shard)).sum();
        let mut tier = DELTA_TIER;
        if delta_count >= self.get_max_delta_count(shard, count_entries(base.iter())) {
            inputs.splice(..0, base);
            tier = BASE_TIER;
        }
        Some(MergePlan {
            inputs,
            shard,
            tier,
            retain_until,
        })
    }
}

/// Returns the cover of each of the shards that have `bit_count` bits.
pub(super) fn list_covers(runs: &[Run], bit_count: u8) -> Vec<u64> {
    let mut covers = vec![0; 1 << bit_count];
    for run in runs.iter().filter(|run| !is_recent(run)) {
        let cover = &mut covers[usize::from(run.descriptor.shard.index)];
        *cover = run.descriptor.retain_until.max(*cover);
    }
    covers
}

pub(super) fn is_recent(run: &Run) -> bool {
    run.descriptor.shard.is_whole()
}

fn count_entries<'a>(runs: impl Iterator<Item = &'a Run>) -> u64 {
    runs.map(|run| run.descriptor.entry_count).sum()
}
