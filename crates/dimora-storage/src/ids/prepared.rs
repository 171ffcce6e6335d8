//! The hashes and filter results of transfers, computed ahead of their execution so that cache
//! misses and disk reads overlap.
//!
//! A result states the cover of its view. Every entry that is flushed later is in a run with a greater
//! `retain_until`, whatever merges follow, so only those runs are tested again.

use std::sync::Arc;

use dimora_ledger::TransferSource;
use dimora_types::{SignedBatch, TransferKey};

use super::entry::IdHash;
use super::memtable::Memtable;
use super::view::IdView;
use crate::error::Result;

/// Memtable slots are loaded in groups, because those of a whole block may exceed the cache.
const PREFETCH_COUNT: usize = 64;

struct PreparedLookup {
    key: TransferKey,
    hash: IdHash,
    may_be_in_runs: bool,
}

pub(super) struct PreparedBatch {
    lookups: Vec<PreparedLookup>,
    /// For each request, the index of its first lookup.
    request_offsets: Vec<usize>,
    /// Their results are not kept, but execution finds their pages in the cache.
    unmatched_references: Vec<TransferKey>,
    /// The greatest among the views that `lookups` were matched with.
    cover: Option<u64>,
}

impl PreparedBatch {
    /// Returns the results of `batches` in `view`, reusing those that its cache has.
    pub fn prepare_batches(batches: &[Arc<SignedBatch>], view: &IdView) -> Result<Vec<Self>> {
        let load_batch = |batch: &Arc<SignedBatch>| {
            (view.cache.take_batch(batch)).unwrap_or_else(|| Self::hash_keys(batch, view))
        };
        let mut prepared: Vec<_> = batches.iter().map(load_batch).collect();
        Self::match_newer_runs(&mut prepared, view)?;
        Ok(prepared)
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.lookups) + size_of_val(&*self.request_offsets)
    }

    /// Returns the result for a view without runs.
    fn hash_keys(batch: &SignedBatch, view: &IdView) -> Self {
        let mut lookups = Vec::with_capacity(batch.transfer_count());
        let mut request_offsets = Vec::with_capacity(batch.requests().len());
        let mut unmatched_references = Vec::new();
        for request in batch.prefetch_requests() {
            unmatched_references.extend(request.list_referenced_keys());
            request_offsets.push(lookups.len());
            let Some(payer) = request.submitter().as_bank() else {
                continue;
            };
            lookups.extend(request.transfer_ids().map(|id| {
                let key = TransferKey { payer, id };
                PreparedLookup {
                    key,
                    hash: IdHash::compute(&view.hasher, &key),
                    may_be_in_runs: false,
                }
            }));
        }
        Self {
            lookups,
            request_offsets,
            unmatched_references,
            cover: None,
        }
    }

    /// Makes `batches` valid for `view`.
    fn match_newer_runs(batches: &mut [Self], view: &IdView) -> Result<()> {
        let mut outdated = Vec::from_iter(batches.iter_mut().filter(|it| it.cover < view.cover));
        outdated.sort_by_key(|batch| batch.cover);
        for group in outdated.chunk_by_mut(|left, right| left.cover == right.cover) {
            let (cover, mut references) = (group[0].cover, Vec::new());
            for batch in group.iter_mut() {
                references.extend(std::mem::take(&mut batch.unmatched_references));
                batch.cover = view.cover;
            }
            let lookups = group.iter_mut().flat_map(|batch| &mut batch.lookups);
            let selected = lookups.filter(|it| !it.may_be_in_runs && view.may_have_key(&it.key));
            let selected: Vec<_> = selected.collect();
            let mut hashes: Vec<_> = selected.iter().map(|lookup| lookup.hash).collect();
            hashes.extend(view.list_hashes(references.into_iter()));
            for (lookup, is_match) in selected.into_iter().zip(view.match_hashes(&hashes, cover)?) {
                lookup.may_be_in_runs = is_match;
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct PreparedBlock {
    lookups: Vec<PreparedLookup>,
    /// For each request, the index of its first lookup.
    request_offsets: Vec<usize>,
    prefetched_count: usize,
}

impl PreparedBlock {
    pub fn new(mut batches: Vec<PreparedBatch>, view: &IdView) -> Result<Self> {
        PreparedBatch::match_newer_runs(&mut batches, view)?;
        let mut lookups = Vec::with_capacity(batches.iter().map(|it| it.lookups.len()).sum());
        let mut request_offsets = Vec::new();
        for mut batch in batches {
            request_offsets.extend(batch.request_offsets.iter().map(|it| lookups.len() + it));
            lookups.append(&mut batch.lookups);
        }
        Ok(Self {
            lookups,
            request_offsets,
            prefetched_count: 0,
        })
    }

    /// Returns the hash of `key` and whether a run may hold it, if `key` is at `source`.
    #[inline]
    pub fn get_lookup<'a>(
        &mut self,
        source: TransferSource,
        key: &TransferKey,
        memtables: impl Iterator<Item = &'a Memtable>,
    ) -> Option<(IdHash, bool)> {
        let offset = self.request_offsets.get(source.request_index as usize)?;
        let index = offset + usize::from(source.transfer_index);
        let lookup = self.lookups.get(index).filter(|it| it.key == *key)?;
        if index >= self.prefetched_count {
            self.prefetched_count = self.lookups.len().min(index + PREFETCH_COUNT);
            let group = &self.lookups[index..self.prefetched_count];
            memtables.for_each(|table| table.prefetch_slots(group.iter().map(|it| it.hash)));
        }
        Some((lookup.hash, lookup.may_be_in_runs))
    }
}
