//! The hashes and filter results of a block's transfers, computed ahead of their execution so
//! that cache misses and disk reads overlap.

use dimora_ledger::TransferSource;
use dimora_types::{Block, TransferKey};

use super::entry::IdHash;
use super::memtable::Memtable;
use super::prober::Prober;
use crate::error::Result;
use crate::index::{KeyHasher, Run};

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
}

impl PreparedBlock {
    /// Probes the filters of `runs` for the keys that pass `may_be_stored`.
    pub fn new(
        block: &Block,
        hasher: &KeyHasher,
        prober: &Prober,
        runs: &[Run],
        may_be_stored: impl Fn(&TransferKey) -> bool,
    ) -> Result<Self> {
        let mut lookups = Vec::with_capacity(block.transfer_count());
        let mut request_offsets = Vec::with_capacity(block.request_count());
        for request in block.prefetch_requests() {
            request_offsets.push(lookups.len());
            let Some(payer) = request.submitter().as_bank() else {
                continue;
            };
            lookups.extend(request.transfer_ids().map(|id| {
                let key = TransferKey { payer, id };
                PreparedLookup {
                    key,
                    hash: IdHash::compute(hasher, &key),
                    may_be_in_runs: may_be_stored(&key),
                }
            }));
        }
        let probed = lookups.iter().filter(|lookup| lookup.may_be_in_runs);
        let hashes: Vec<_> = probed.map(|lookup| lookup.hash.expand_bits()).collect();
        let candidates = prober.find_candidates(runs, &hashes)?;
        let probed = lookups.iter_mut().filter(|it| it.may_be_in_runs);
        for (lookup, is_candidate) in probed.zip(candidates) {
            lookup.may_be_in_runs = is_candidate;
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
