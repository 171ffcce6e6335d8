//! The runs and the page files at one moment, for lookups on any thread.

use std::sync::Arc;

use dimora_types::TransferKey;

use super::greatest_ids::GreatestIds;
use super::hashed_view::{FilterMatch, HashedView, search_buckets};
use super::key::IndexKey;
use super::merge::is_recent;
use super::page_file::PageFile;
use crate::error::Result;
use crate::index::{KeyHasher, Run, TreeEntry, search_trees};

/// A time-ordered id is not old if its time is this close to the latest in the runs, or to its payer's.
const RECENT_TIME_MS: u64 = 600_000;

pub(super) struct IdView {
    pub hasher: KeyHasher,
    pub hashed: HashedView,
    pub trees: Arc<Vec<Run>>,
    /// The greatest `retain_until` of all runs. That of every later flush exceeds it.
    pub cover: Option<u64>,
    /// The last time in any tree without outliers.
    latest_period_time: u64,
    pub page_files: Arc<[PageFile]>,
    /// No run has a greater id.
    pub greatest_ids: Arc<GreatestIds>,
}

/// What the memory alone says about some keys.
pub(super) struct Search<'a> {
    view: &'a IdView,
    cover: Option<u64>,
    filter_matches: Vec<FilterMatch<'a>>,
    /// Sorted. The value of each is the index of its key.
    tree_keys: Vec<TreeEntry>,
}

/// An entry that may be that of the key at `key_index`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub key_index: usize,
    pub page_number: u64,
}

impl IdView {
    pub fn new(
        hasher: KeyHasher,
        hashed_runs: Arc<Vec<Run>>,
        trees: Arc<Vec<Run>>,
        page_files: Arc<[PageFile]>,
        greatest_ids: Arc<GreatestIds>,
    ) -> Self {
        let runs = hashed_runs.iter().chain(trees.iter());
        let summaries = trees.iter().filter_map(|run| run.descriptor.tree);
        let period_times = summaries
            .filter(|it| !it.has_outliers)
            .map(|it| it.last_time);
        Self {
            hasher,
            latest_period_time: period_times.max().unwrap_or(0),
            cover: runs.map(|run| run.descriptor.retain_until).max(),
            hashed: HashedView::new(hashed_runs),
            trees,
            page_files,
            greatest_ids,
        }
    }

    pub fn create_empty(hasher: KeyHasher) -> Self {
        Self::new(
            hasher,
            Arc::default(),
            Arc::default(),
            Arc::default(),
            Arc::default(),
        )
    }

    /// Returns false if `key` is above every id of its payer in the runs.
    #[inline]
    pub fn may_have_key(&self, key: &TransferKey) -> bool {
        !self.greatest_ids.is_exceeded_by(key)
    }

    /// Selects the reads that find `keys`, which come with their indexes, in the runs beyond `cover`.
    /// It reads no file.
    pub fn plan_search(
        &self,
        keys: impl Iterator<Item = (usize, IndexKey)>,
        cover: Option<u64>,
    ) -> Search<'_> {
        let (mut hashes, mut tree_keys) = (Vec::new(), Vec::new());
        for (key_index, key) in keys {
            match key.to_tree_entry(key_index as u64) {
                Some(tree_key) => tree_keys.push(tree_key),
                None => hashes.push((key_index, key.hash)),
            }
        }
        tree_keys.sort_unstable();
        Search {
            view: self,
            cover,
            filter_matches: self.hashed.test_filters(hashes, cover),
            tree_keys,
        }
    }
}

impl Search<'_> {
    /// Returns every entry of the searched runs that matches one of the keys.
    pub fn read_candidates(&self) -> Result<Vec<Candidate>> {
        let mut candidates = Vec::new();
        let mut add_candidate = |key_index, page_number| {
            candidates.push(Candidate {
                key_index,
                page_number,
            });
        };
        search_buckets(&self.filter_matches, &mut add_candidate)?;
        let is_newer = |run: &&Run| Some(run.descriptor.retain_until) > self.cover;
        let trees = self.view.trees.iter().filter(is_newer);
        search_trees(trees, &self.tree_keys, |key, entry| {
            add_candidate(key.value() as usize, entry.value());
        })?;
        Ok(candidates)
    }

    /// Counts those of `keys` that need a read which the page cache may not serve. That excludes the ids
    /// that are resent or reordered in normal operation.
    pub fn count_old_keys(&self, keys: &[TransferKey]) -> usize {
        let view = self.view;
        let is_last_flush = |run: &Run| {
            let is_unmerged = is_recent(run) && run.descriptor.tier == 0;
            is_unmerged && Some(run.descriptor.retain_until) == view.cover
        };
        let is_old_time = |tree_key: &&TreeEntry| {
            let payer_time =
                (view.greatest_ids).get_greatest_time(keys[tree_key.value() as usize].payer);
            let is_far = |time: u64| time.abs_diff(tree_key.time()) > RECENT_TIME_MS;
            is_far(view.latest_period_time) && is_far(payer_time)
        };
        let matches = self.filter_matches.iter();
        matches.filter(|it| !is_last_flush(it.run)).count()
            + self.tree_keys.iter().filter(is_old_time).count()
    }
}
