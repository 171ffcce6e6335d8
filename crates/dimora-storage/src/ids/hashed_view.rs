//! Searches the hashed runs, which index the ids without a time, through their resident filters.

use std::sync::Arc;

use dimora_ledger::prefetch::prefetch_lines;

use super::entry::{IdEntry, IdHash};
use super::merge::{is_recent, list_covers};
use crate::error::Result;
use crate::index::{FilterMask, Run, Shard};

/// The filters' cache lines for this many keys are prefetched at once, and fit in the first-level cache.
const GROUP_SIZE: usize = 32;

pub(super) struct HashedView {
    pub runs: Arc<Vec<Run>>,
    recent_indexes: Vec<usize>,
    /// For each shard, the indexes of its runs.
    shard_indexes: Vec<Vec<usize>>,
    /// For each shard. It holds its entries of every recent run up to this `retain_until`.
    covers: Vec<u64>,
    shard_bit_count: u8,
}

/// A run whose filter the key at `key_index` has passed.
pub(super) struct FilterMatch<'a> {
    key_index: usize,
    hash: IdHash,
    pub run: &'a Run,
}

impl HashedView {
    pub fn new(runs: Arc<Vec<Run>>) -> Self {
        let shards = runs.iter().map(|run| run.descriptor.shard);
        let shard_bit_count = shards.map(|it| it.bit_count).max().unwrap_or(0);
        let covers = list_covers(&runs, shard_bit_count);
        let (mut recent_indexes, mut shard_indexes) = (Vec::new(), vec![Vec::new(); covers.len()]);
        for (index, run) in runs.iter().enumerate() {
            match is_recent(run) {
                true => recent_indexes.push(index),
                false => shard_indexes[usize::from(run.descriptor.shard.index)].push(index),
            }
        }
        Self {
            runs,
            recent_indexes,
            shard_indexes,
            covers,
            shard_bit_count,
        }
    }

    /// Tests the filters of the runs beyond `cover`. It reads no file.
    pub fn test_filters(
        &self,
        mut hashes: Vec<(usize, IdHash)>,
        cover: Option<u64>,
    ) -> Vec<FilterMatch<'_>> {
        let (mut matches, mut masks, mut lookups) = (Vec::new(), Vec::new(), Vec::new());
        let is_newer = |run: &&Run| Some(run.descriptor.retain_until) > cover;
        let recent_runs = Vec::from_iter(self.list_runs(&self.recent_indexes).filter(is_newer));
        // The high bits select the shard and the part of each filter, so a group touches few memory pages.
        if hashes.len() > GROUP_SIZE {
            radsort::sort_by_key(&mut hashes, |(_, hash)| (hash.to_high_bits() >> 56) as u8);
        }
        for group in hashes.chunks(GROUP_SIZE) {
            for filter in recent_runs.iter().map(|run| run.get_bloom_filter()) {
                for (_, hash) in group {
                    prefetch_lines::<1, _>(filter.get_bucket(hash.expand_bits()));
                }
            }
            for &(key_index, hash) in group {
                let indexes = &self.shard_indexes[self.select_shard(hash)];
                for run in self.list_runs(indexes).filter(is_newer) {
                    let lookup = run.prepare_ribbon_lookup(hash.expand_bits());
                    lookup.prefetch_blocks();
                    lookups.push((
                        lookup,
                        FilterMatch {
                            key_index,
                            hash,
                            run,
                        },
                    ));
                }
            }
            masks.clear();
            masks.extend(
                group
                    .iter()
                    .map(|(_, hash)| FilterMask::new(hash.expand_bits())),
            );
            for run in &recent_runs {
                self.test_recent_run(run, group, &masks, &mut matches);
            }
            let passed = lookups.drain(..).filter(|(lookup, _)| lookup.is_match());
            matches.extend(passed.map(|(_, filter_match)| filter_match));
        }
        matches
    }

    fn test_recent_run<'a>(
        &self,
        run: &'a Run,
        group: &[(usize, IdHash)],
        masks: &[FilterMask],
        matches: &mut Vec<FilterMatch<'a>>,
    ) {
        let filter = run.get_bloom_filter();
        for (&(key_index, hash), mask) in group.iter().zip(masks) {
            if filter.may_contain(hash.expand_bits(), mask)
                && run.descriptor.retain_until > self.covers[self.select_shard(hash)]
            {
                matches.push(FilterMatch {
                    key_index,
                    hash,
                    run,
                });
            }
        }
    }

    #[inline]
    fn select_shard(&self, hash: IdHash) -> usize {
        Shard::select_index(hash.to_high_bits(), self.shard_bit_count)
    }

    #[inline]
    fn list_runs(&self, indexes: &[usize]) -> impl Iterator<Item = &Run> {
        indexes.iter().map(|index| &self.runs[*index])
    }
}

/// Calls `report_match` with the key index and the page of each entry that has the hash of one of
/// `matches`. All reads are requested before the first is awaited.
pub(super) fn search_buckets(
    matches: &[FilterMatch<'_>],
    mut report_match: impl FnMut(usize, u64),
) -> Result<()> {
    if matches.len() > 1 {
        for FilterMatch { hash, run, .. } in matches {
            run.prefetch_candidates(hash.expand_bits())?;
        }
    }
    for filter_match in matches {
        let bytes = (filter_match.run).read_candidates(filter_match.hash.expand_bits())?;
        for entry in IdEntry::decode_entries(&bytes).filter(|it| it.hash == filter_match.hash) {
            report_match(filter_match.key_index, entry.page_number);
        }
    }
    Ok(())
}
