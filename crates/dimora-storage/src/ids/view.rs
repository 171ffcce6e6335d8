//! The runs and the page files at one moment, for lookups on any thread.

use std::sync::Arc;

use dimora_types::TransferKey;

use super::entry::{IdEntry, IdHash};
use super::greatest_ids::GreatestIds;
use super::merge::{is_recent, list_covers};
use super::page_file::PageFile;
use crate::error::Result;
use crate::index::{FilterLookup, FilterMask, KeyHasher, Run, Shard};

/// The filters are tested for this many keys at once, so that their cache misses overlap.
const GROUP_SIZE: usize = 32;

pub(super) struct IdView {
    pub(super) hasher: KeyHasher,
    pub(super) runs: Arc<Vec<Run>>,
    /// The greatest `retain_until` of the runs. That of every later flush exceeds it.
    pub(super) cover: Option<u64>,
    /// For each shard, the indexes of the runs that a lookup must test.
    shard_indexes: Vec<Vec<usize>>,
    shard_bit_count: u8,
    page_files: Vec<PageFile>,
    /// No run has a greater id.
    greatest_ids: GreatestIds,
}

impl IdView {
    pub(super) fn new(
        hasher: KeyHasher,
        runs: Arc<Vec<Run>>,
        page_files: Vec<PageFile>,
        greatest_ids: GreatestIds,
    ) -> Self {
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
            hasher,
            cover: runs.iter().map(|run| run.descriptor.retain_until).max(),
            runs,
            shard_indexes,
            shard_bit_count,
            page_files,
            greatest_ids,
        }
    }

    /// Returns false if `key` is above every id of its payer in the runs.
    #[inline]
    pub(super) fn may_have_key(&self, key: &TransferKey) -> bool {
        !self.greatest_ids.is_exceeded_by(key)
    }

    /// Returns the pages of all entries that have `hash`.
    pub(super) fn list_pages(&self, hash: IdHash) -> Result<Vec<u64>> {
        let mut page_numbers = Vec::new();
        for run in self.list_candidate_runs(hash.expand_bits()) {
            let bytes = run.read_candidates(hash.expand_bits())?;
            let entries = IdEntry::decode_entries(&bytes).filter(|entry| entry.hash == hash);
            page_numbers.extend(entries.map(|entry| entry.page_number));
        }
        Ok(page_numbers)
    }

    /// Returns false for a hash only if no run beyond `cover` has an entry with it. All reads are
    /// requested before the first is awaited, and so are the pages that the entries point at.
    pub(super) fn match_hashes(&self, hashes: &[IdHash], cover: Option<u64>) -> Result<Vec<bool>> {
        let is_newer = |index: usize| Some(self.runs[index].descriptor.retain_until) > cover;
        let mut matches = self.test_filters(hashes, is_newer);
        for (hash, _) in hashes.iter().zip(&matches).filter(|it| *it.1) {
            for run in self.list_candidate_runs(hash.expand_bits()) {
                run.prefetch_candidates(hash.expand_bits())?;
            }
        }
        let mut last_page_number = None;
        for (hash, is_match) in hashes.iter().zip(&mut matches).filter(|it| *it.1) {
            let page_numbers = self.list_pages(*hash)?;
            *is_match = !page_numbers.is_empty();
            // The newest page has the newest record, and a resent request's transfers share it.
            if let Some(number) = page_numbers.into_iter().max()
                && last_page_number.replace(number) != Some(number)
            {
                self.prefetch_page(number);
            }
        }
        Ok(matches)
    }

    /// Returns, for each hash, whether it passes the filter of a run whose index `is_tested` accepts.
    fn test_filters(&self, hashes: &[IdHash], is_tested: impl Fn(usize) -> bool) -> Vec<bool> {
        let (mut matches, mut lookups) = (Vec::with_capacity(hashes.len()), Vec::new());
        for group in hashes.chunks(GROUP_SIZE) {
            let mut lookup_ends = [0; GROUP_SIZE];
            lookups.clear();
            for (hash, end) in group
                .iter()
                .map(|it| it.expand_bits())
                .zip(&mut lookup_ends)
            {
                let indexes = self.get_shard_indexes(hash).iter();
                let indexes = indexes.filter(|index| is_tested(**index));
                lookups.extend(indexes.map(|it| self.runs[*it].prepare_lookup(hash)));
                *end = lookups.len();
            }
            FilterLookup::load_all(lookups.iter().copied());
            let mut start = 0;
            for (hash, end) in group.iter().zip(lookup_ends) {
                let mask = FilterMask::new(hash.expand_bits());
                matches.push(lookups[start..end].iter().any(|it| it.is_match(&mask)));
                start = end;
            }
        }
        matches
    }

    #[inline]
    fn get_shard_indexes(&self, hash: u64) -> &[usize] {
        &self.shard_indexes[Shard::select_index(hash, self.shard_bit_count)]
    }

    fn list_candidate_runs(&self, hash: u64) -> impl Iterator<Item = &Run> {
        let mask = FilterMask::new(hash);
        (self.get_shard_indexes(hash).iter())
            .map(|index| &self.runs[*index])
            .filter(move |run| run.may_contain(hash, &mask))
    }

    fn prefetch_page(&self, number: u64) {
        if let Some(file) = PageFile::find_file(&self.page_files, number) {
            file.prefetch_page(number);
        }
    }
}
