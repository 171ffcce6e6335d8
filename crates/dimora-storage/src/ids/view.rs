//! The runs and the page files at one moment, for lookups on any thread.

use std::sync::Arc;

use dimora_types::TransferKey;

use super::greatest_ids::GreatestIds;
use super::hashed_view::HashedView;
use super::key::IndexKey;
use super::page_file::PageFile;
use crate::error::Result;
use crate::index::{KeyHasher, Run, search_trees};

pub(super) struct IdView {
    pub hasher: KeyHasher,
    pub hashed: HashedView,
    pub trees: Arc<Vec<Run>>,
    /// The greatest `retain_until` of all runs. That of every later flush exceeds it.
    pub cover: Option<u64>,
    pub page_files: Arc<[PageFile]>,
    /// No run has a greater id.
    pub greatest_ids: Arc<GreatestIds>,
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
        Self {
            hasher,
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

    /// Returns every entry that matches one of `keys`, which come with their indexes, in the runs beyond
    /// `cover`. It may return matching entries of other runs too.
    pub fn list_candidates(
        &self,
        keys: impl Iterator<Item = (usize, IndexKey)>,
        cover: Option<u64>,
    ) -> Result<Vec<Candidate>> {
        let (mut hashes, mut tree_keys) = (Vec::new(), Vec::new());
        for (key_index, key) in keys {
            match key.to_tree_entry(key_index as u64) {
                Some(tree_key) => tree_keys.push(tree_key),
                None => hashes.push((key_index, key.hash)),
            }
        }
        let mut candidates = Vec::new();
        let mut add_candidate = |key_index, page_number| {
            candidates.push(Candidate {
                key_index,
                page_number,
            });
        };
        (self.hashed).search_runs(&hashes, cover, &mut add_candidate)?;
        tree_keys.sort_unstable();
        let is_newer = |run: &&Run| Some(run.descriptor.retain_until) > cover;
        search_trees(
            self.trees.iter().filter(is_newer),
            &tree_keys,
            |key, entry| {
                add_candidate(key.value() as usize, entry.value());
            },
        )?;
        Ok(candidates)
    }
}
