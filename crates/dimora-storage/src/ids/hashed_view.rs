//! Searches the hashed runs, which index the ids without a time, through their resident filters.

use std::sync::Arc;

use super::entry::{IdEntry, IdHash};
use super::merge::{is_recent, list_covers};
use crate::error::Result;
use crate::index::{FilterLookup, FilterMask, Run, Shard};

/// The filters are tested for this many keys at once, so that their cache misses overlap.
const GROUP_SIZE: usize = 32;

pub(super) struct HashedView {
    pub runs: Arc<Vec<Run>>,
    /// For each shard, the indexes of the runs that a lookup must test.
    shard_indexes: Vec<Vec<usize>>,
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
        let mut shard_indexes = vec![Vec::new(); covers.len()];
        for (index, run) in runs.iter().enumerate() {
            if !is_recent(run) {
                shard_indexes[usize::from(run.descriptor.shard.index)].push(index);
                continue;
            }
            // A shard that a sweep has passed holds its entries of the run.
            for (indexes, cover) in shard_indexes.iter_mut().zip(&covers) {
                indexes.extend((run.descriptor.retain_until > *cover).then_some(index));
            }
        }
        Self {
            runs,
            shard_indexes,
            shard_bit_count,
        }
    }

    /// Tests the filters of the runs beyond `cover`. It reads no file.
    pub fn test_filters(
        &self,
        hashes: &[(usize, IdHash)],
        cover: Option<u64>,
    ) -> Vec<FilterMatch<'_>> {
        let (mut matches, mut lookups) = (Vec::new(), Vec::new());
        for group in hashes.chunks(GROUP_SIZE) {
            let mut lookup_ends = [0; GROUP_SIZE];
            lookups.clear();
            for ((_, hash), end) in group.iter().zip(&mut lookup_ends) {
                let bits = hash.expand_bits();
                let indexes = &self.shard_indexes[Shard::select_index(bits, self.shard_bit_count)];
                let runs = indexes.iter().map(|index| &self.runs[*index]);
                let newer_runs = runs.filter(|run| Some(run.descriptor.retain_until) > cover);
                lookups.extend(newer_runs.map(|run| (run, run.prepare_lookup(bits))));
                *end = lookups.len();
            }
            FilterLookup::load_all(lookups.iter().map(|(_, lookup)| *lookup));
            let mut start = 0;
            for (&(key_index, hash), end) in group.iter().zip(lookup_ends) {
                let mask = FilterMask::new(hash.expand_bits());
                for (run, lookup) in &lookups[start..end] {
                    if lookup.is_match(&mask) {
                        matches.push(FilterMatch {
                            key_index,
                            hash,
                            run,
                        });
                    }
                }
                start = end;
            }
        }
        matches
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
