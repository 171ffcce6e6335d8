//! Looks up the keys of a block in the runs ahead of its execution, so that cache misses and disk reads
//! overlap, and the executing thread reads only the memtables.
//!
//! A result states the cover of its view. Every entry that is flushed later is in a run with a greater
//! `retain_until`, whatever merges follow, so only those runs are searched again.

use std::sync::Arc;
use std::time::Instant;

use dimora_types::{TransferKey, TransferRecord};

use super::key::IndexKey;
use super::memtable::Memtable;
use super::page_file::PageFile;
use super::read_cost::ReadCost;
use super::view::{Candidate, IdView};
use crate::error::Result;

/// Memtable slots are loaded in groups, because those of a whole block may exceed the cache.
const PREFETCH_COUNT: usize = 64;

/// Probes the runs that an index had at one moment, on any thread.
#[derive(Clone)]
pub(crate) struct IdProber {
    pub(super) view: Arc<IdView>,
    /// All probers of an index share it, so its address identifies the index.
    pub(super) read_cost: Arc<ReadCost>,
}

#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub key: IndexKey,
    pub result: ProbeResult,
}

/// What the runs have of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeResult {
    Absent,
    /// The newest record is at this index of [`ProbedKeys::records`].
    Found(u32),
    /// The newest matching entry is another key's, or its page is in no file.
    Unknown,
}

#[derive(Default)]
pub(crate) struct ProbedKeys {
    /// One per key.
    probes: Vec<Probe>,
    /// Each with the number of its page.
    records: Vec<(u64, TransferRecord)>,
    prefetched_count: usize,
    /// The greatest among the views that `probes` were matched with.
    cover: Option<u64>,
    /// That of the prober.
    origin: Arc<ReadCost>,
}

impl IdProber {
    pub fn probe_keys(&self, keys: &[TransferKey]) -> Result<ProbedKeys> {
        let probes = keys.iter().map(|key| Probe {
            key: IndexKey::compute(&self.view.hasher, key),
            result: ProbeResult::Absent,
        });
        let probed = ProbedKeys {
            probes: probes.collect(),
            origin: self.read_cost.clone(),
            ..ProbedKeys::default()
        };
        self.update_probes(keys, Some(probed))
    }

    /// Returns results for `keys` that are valid for this view. `probed` are earlier ones for them.
    pub(super) fn update_probes(
        &self,
        keys: &[TransferKey],
        probed: Option<ProbedKeys>,
    ) -> Result<ProbedKeys> {
        let Some(mut probed) = probed.filter(|it| Arc::ptr_eq(&it.origin, &self.read_cost)) else {
            return self.probe_keys(keys);
        };
        if probed.cover >= self.view.cover {
            return Ok(probed);
        }
        let open_keys = (probed.probes.iter().zip(keys).enumerate())
            .filter(|(_, (probe, key))| {
                probe.result != ProbeResult::Unknown && self.view.may_have_key(key)
            })
            .map(|(key_index, (probe, _))| (key_index, probe.key));
        let search = self.view.plan_search(open_keys, probed.cover);
        let started_at = Instant::now();
        probed.read_records(keys, search.read_candidates()?, &self.view.page_files)?;
        (self.read_cost).record_reads(search.count_old_keys(keys), started_at.elapsed());
        probed.cover = self.view.cover;
        Ok(probed)
    }
}

impl ProbedKeys {
    /// Reads the newest page among the `candidates` of each key, and each page only once.
    fn read_records(
        &mut self,
        keys: &[TransferKey],
        mut candidates: Vec<Candidate>,
        files: &[PageFile],
    ) -> Result<()> {
        candidates.sort_unstable_by(|first, second| second.cmp(first));
        candidates.dedup_by_key(|candidate| candidate.key_index);
        // A merged run can bring a record that is older than the one that an earlier view has given.
        candidates.retain(|it| match self.probes[it.key_index].result {
            ProbeResult::Found(index) => it.page_number > self.records[index as usize].0,
            _ => true,
        });
        candidates.sort_unstable_by_key(|candidate| candidate.page_number);
        let groups = candidates.chunk_by(|first, second| first.page_number == second.page_number);
        for number in groups.clone().map(|group| group[0].page_number) {
            if let Some(file) = PageFile::find_file(files, number) {
                file.prefetch_page(number);
            }
        }
        for group in groups {
            let number = group[0].page_number;
            let file = PageFile::find_file(files, number);
            let records = file.map(|it| it.read_records(number)).transpose()?;
            for Candidate { key_index, .. } in group {
                let mut records = records.iter().flatten();
                let newest = records.rfind(|(key, _)| *key == keys[*key_index]);
                self.probes[*key_index].result = match newest {
                    Some((_, record)) => {
                        self.records.push((number, *record));
                        ProbeResult::Found(self.records.len() as u32 - 1)
                    }
                    None => ProbeResult::Unknown,
                };
            }
        }
        Ok(())
    }

    /// Returns the probe of the key at `index`.
    #[inline]
    pub(super) fn get_probe<'a>(
        &mut self,
        index: usize,
        memtables: impl Iterator<Item = &'a Memtable>,
    ) -> Probe {
        if index >= self.prefetched_count {
            self.prefetched_count = self.probes.len().min(index + PREFETCH_COUNT);
            let group = &self.probes[index..self.prefetched_count];
            memtables.for_each(|table| table.prefetch_slots(group.iter().map(|it| it.key)));
        }
        self.probes[index]
    }

    /// `index` is that of a [`ProbeResult::Found`].
    pub(super) fn get_record(&self, index: u32) -> TransferRecord {
        self.records[index as usize].1
    }
}
