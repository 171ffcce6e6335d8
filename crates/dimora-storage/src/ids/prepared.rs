//! The hashes and filter results of a block's transfers, computed ahead of their execution so
//! that cache misses and disk reads overlap.
//!
//! A result states the cover of its view. Every entry that is flushed later is in a run with a greater
//! `retain_until`, whatever merges follow, so only those runs are tested again.

use dimora_ledger::TransferSource;
use dimora_types::{Block, TransferKey};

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

#[derive(Default)]
pub(super) struct PreparedBlock {
    lookups: Vec<PreparedLookup>,
    /// For each request, the index of its first lookup.
    request_offsets: Vec<usize>,
    prefetched_count: usize,
    /// The greatest among the views that `lookups` were matched with.
    cover: Option<u64>,
}

impl PreparedBlock {
    pub fn new(block: &Block, view: &IdView) -> Result<Self> {
        let mut lookups = Vec::with_capacity(block.transfer_count());
        let mut request_offsets = Vec::with_capacity(block.request_count());
        for request in block.requests() {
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
        let mut prepared = Self {
            lookups,
            request_offsets,
            ..Self::default()
        };
        prepared.match_newer_runs(view)?;
        Ok(prepared)
    }

    /// Makes the results valid for `view`.
    pub fn match_newer_runs(&mut self, view: &IdView) -> Result<()> {
        if self.cover >= view.cover {
            return Ok(());
        }
        let is_open = |it: &&mut PreparedLookup| !it.may_be_in_runs && view.may_have_key(&it.key);
        let selected: Vec<_> = self.lookups.iter_mut().filter(is_open).collect();
        let hashes: Vec<_> = selected.iter().map(|lookup| lookup.hash).collect();
        let matches = view.match_hashes(&hashes, self.cover)?;
        for (lookup, is_match) in selected.into_iter().zip(matches) {
            lookup.may_be_in_runs = is_match;
        }
        self.cover = view.cover;
        Ok(())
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
