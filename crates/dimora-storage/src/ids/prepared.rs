//! The hashes and filter results of the keys that a block will look up, computed ahead of its execution
//! so that cache misses and disk reads overlap.
//!
//! A result states the cover of its view. Every entry that is flushed later is in a run with a greater
//! `retain_until`, whatever merges follow, so only those runs are tested again.

use std::sync::Arc;

use dimora_types::TransferKey;

use super::entry::IdHash;
use super::memtable::Memtable;
use super::view::IdView;
use crate::error::Result;

/// Memtable slots are loaded in groups, because those of a whole block may exceed the cache.
const PREFETCH_COUNT: usize = 64;

/// Probes the runs that an index had at one moment, on any thread.
#[derive(Clone)]
pub(crate) struct IdProber {
    pub(super) view: Arc<IdView>,
    /// Its address identifies the index.
    pub(super) origin: Arc<()>,
}

struct Probe {
    hash: IdHash,
    may_be_in_runs: bool,
}

#[derive(Default)]
pub(crate) struct ProbedKeys {
    /// One per key.
    probes: Vec<Probe>,
    prefetched_count: usize,
    /// The greatest among the views that `probes` were matched with.
    cover: Option<u64>,
    origin: Arc<()>,
}

impl IdProber {
    pub fn probe_keys(&self, keys: &[TransferKey]) -> Result<ProbedKeys> {
        let probes = keys.iter().map(|key| Probe {
            hash: IdHash::compute(&self.view.hasher, key),
            may_be_in_runs: false,
        });
        let probed = ProbedKeys {
            probes: probes.collect(),
            prefetched_count: 0,
            cover: None,
            origin: self.origin.clone(),
        };
        self.update_probes(keys, Some(probed))
    }

    /// Returns results for `keys` that are valid for this view. `probed` are earlier ones for them.
    pub(super) fn update_probes(
        &self,
        keys: &[TransferKey],
        probed: Option<ProbedKeys>,
    ) -> Result<ProbedKeys> {
        let Some(mut probed) = probed.filter(|it| Arc::ptr_eq(&it.origin, &self.origin)) else {
            return self.probe_keys(keys);
        };
        if probed.cover >= self.view.cover {
            return Ok(probed);
        }
        let open_probes = (probed.probes.iter_mut().zip(keys))
            .filter(|(probe, key)| !probe.may_be_in_runs && self.view.may_have_key(key));
        let selected: Vec<_> = open_probes.map(|(probe, _)| probe).collect();
        let hashes: Vec<_> = selected.iter().map(|probe| probe.hash).collect();
        let matches = self.view.match_hashes(&hashes, probed.cover)?;
        for (probe, is_match) in selected.into_iter().zip(matches) {
            probe.may_be_in_runs = is_match;
        }
        probed.cover = self.view.cover;
        Ok(probed)
    }
}

impl ProbedKeys {
    /// Returns the hash of the key at `index`, and whether a run may hold it.
    #[inline]
    pub(super) fn get_probe<'a>(
        &mut self,
        index: usize,
        memtables: impl Iterator<Item = &'a Memtable>,
    ) -> (IdHash, bool) {
        if index >= self.prefetched_count {
            self.prefetched_count = self.probes.len().min(index + PREFETCH_COUNT);
            let group = &self.probes[index..self.prefetched_count];
            memtables.for_each(|table| table.prefetch_slots(group.iter().map(|it| it.hash)));
        }
        let probe = &self.probes[index];
        (probe.hash, probe.may_be_in_runs)
    }
}
