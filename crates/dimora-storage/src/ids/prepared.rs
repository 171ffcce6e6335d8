//! Looks up the keys of a block in the runs ahead of its execution, so that cache misses and disk reads
//! overlap, and the executing thread reads only the memtables.
//!
//! A result states the cover of its view. Every entry that is flushed later is in a run with a greater
//! `retain_until`, whatever merges follow, so only those runs are searched again.

use std::sync::Arc;
use std::time::Instant;

use dimora_ledger::StoredRecord;
use dimora_ledger::prefetch::{PREFETCH_DISTANCE, prefetch_later_elements};
use dimora_types::{TransferKey, TransferRecord};
use parking_lot::RwLock;

use super::key::IndexKey;
use super::memtable::Memtable;
use super::page_file::PageFile;
use super::prefetched::{PrefetchedKeys, PrefetchedResult};
use super::read_cost::ReadCost;
use super::view::{Candidate, IdView};
use crate::error::Result;

/// Memtable slots are prefetched in groups. A prefetch waits for its page walk, and only adjacent walks overlap.
const PREFETCH_GROUP_SIZE: usize = 32;

/// Probes the runs that an index had at one moment, on any thread.
#[derive(Clone)]
pub(crate) struct IdProber {
    pub(super) view: Arc<IdView>,
    /// All probers of an index share it, so its address identifies the index.
    pub(super) state: Arc<ProberState>,
}

#[derive(Default)]
pub(super) struct ProberState {
    pub read_cost: ReadCost,
    prefetched: RwLock<PrefetchedKeys>,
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
    origin: Arc<ProberState>,
}

impl IdProber {
    pub fn probe_keys(&self, keys: &[TransferKey]) -> Result<ProbedKeys> {
        self.probe_and_measure(keys, &self.state.read_cost)
    }

    fn probe_and_measure(&self, keys: &[TransferKey], read_cost: &ReadCost) -> Result<ProbedKeys> {
        let probes = keys.iter().map(|key| Probe {
            key: IndexKey::compute(&self.view.hasher, key),
            result: ProbeResult::Absent,
        });
        let mut probed = ProbedKeys {
            probes: probes.collect(),
            cover: self.view.cover,
            origin: self.state.clone(),
            ..ProbedKeys::default()
        };
        let (indexes, cover) = probed.copy_prefetched_results(keys, &self.state.prefetched.read());
        let other_indexes = (0..keys.len()).filter(|index| indexes.binary_search(index).is_err());
        self.search_runs(keys, other_indexes, None, read_cost, &mut probed)?;
        self.search_runs(keys, indexes.into_iter(), cover, read_cost, &mut probed)?;
        Ok(probed)
    }

    /// Does the reads for `keys` now, so that a later [`Self::probe_keys`] searches only newer runs for them.
    /// A peer chooses its keys freely, so their reads do not enter the time by which banks are charged.
    pub fn prefetch_keys(&self, keys: &[TransferKey], is_from_peer: bool) -> Result<()> {
        let probed = match is_from_peer {
            true => self.probe_and_measure(keys, &ReadCost::default())?,
            false => self.probe_keys(keys)?,
        };
        let mut prefetched = self.state.prefetched.write();
        for (key, probe) in keys.iter().zip(&probed.probes) {
            let record = match probe.result {
                ProbeResult::Absent => None,
                ProbeResult::Found(index) => Some(probed.records[index as usize]),
                ProbeResult::Unknown => continue,
            };
            let cover = probed.cover;
            prefetched.insert(*key, PrefetchedResult { cover, record });
        }
        Ok(())
    }

    /// Drops the results of [`Self::prefetch_keys`] from before the previous call.
    pub fn expire_prefetched_keys(&self) {
        self.state.prefetched.write().rotate();
    }

    /// Returns results for `keys` that are valid for this view. `probed` are earlier ones for them.
    pub(super) fn update_probes(
        &self,
        keys: &[TransferKey],
        probed: Option<ProbedKeys>,
    ) -> Result<ProbedKeys> {
        let Some(mut probed) = probed.filter(|it| Arc::ptr_eq(&it.origin, &self.state)) else {
            return self.probe_keys(keys);
        };
        self.search_runs(
            keys,
            0..keys.len(),
            probed.cover,
            &self.state.read_cost,
            &mut probed,
        )?;
        probed.cover = probed.cover.max(self.view.cover);
        Ok(probed)
    }

    /// Searches the runs beyond `cover` for the keys at `indexes`.
    fn search_runs(
        &self,
        keys: &[TransferKey],
        indexes: impl Iterator<Item = usize>,
        cover: Option<u64>,
        read_cost: &ReadCost,
        probed: &mut ProbedKeys,
    ) -> Result<()> {
        if cover >= self.view.cover {
            return Ok(());
        }
        let open_keys = indexes
            .map(|index| (index, probed.probes[index]))
            .filter(|(index, probe)| {
                probe.result != ProbeResult::Unknown && self.view.may_have_key(&keys[*index])
            })
            .map(|(index, probe)| (index, probe.key));
        let search = self.view.plan_search(open_keys, cover);
        let started_at = Instant::now();
        probed.read_records(keys, search.read_candidates()?, &self.view.page_files)?;
        // A search of the newest runs alone would understate the time per old id.
        if cover.is_none() {
            read_cost.record_reads(search.count_old_keys(keys), started_at.elapsed());
        }
        Ok(())
    }
}

impl ProbedKeys {
    /// Takes the results that `prefetched` has of `keys`. Returns the ascending indexes of those keys, and
    /// the least of their covers.
    fn copy_prefetched_results(
        &mut self,
        keys: &[TransferKey],
        prefetched: &PrefetchedKeys,
    ) -> (Vec<usize>, Option<u64>) {
        let (mut indexes, mut cover) = (Vec::new(), self.cover);
        if prefetched.is_empty() {
            return (indexes, cover);
        }
        for (index, key) in keys.iter().enumerate() {
            let Some(result) = prefetched.get(key) else {
                continue;
            };
            indexes.push(index);
            cover = cover.min(result.cover);
            if let Some(record) = result.record {
                self.probes[index].result = ProbeResult::Found(self.records.len() as u32);
                self.records.push(record);
            }
        }
        (indexes, cover)
    }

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
                file.prefetch_pages(number..number + 1);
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

    /// Returns the probe of the key at `index`, and prefetches the slots of later keys.
    #[inline(always)]
    pub(super) fn get_probe(
        &mut self,
        index: usize,
        active: &Memtable,
        frozen: Option<&Memtable>,
    ) -> Probe {
        if index + PREFETCH_DISTANCE >= self.prefetched_count {
            self.prefetch_slots(index, [Some(active), frozen]);
        }
        self.probes[index]
    }

    #[inline(never)]
    fn prefetch_slots(&mut self, index: usize, memtables: [Option<&Memtable>; 2]) {
        let start = self.prefetched_count.max(index);
        self.prefetched_count = start + PREFETCH_GROUP_SIZE;
        let group = self.probes.iter().skip(start).take(PREFETCH_GROUP_SIZE);
        for memtable in memtables.into_iter().flatten() {
            for probe in group.clone() {
                prefetch_later_elements(probe);
                memtable.prefetch_slots(probe.key);
            }
        }
    }

    /// `index` is that of a [`ProbeResult::Found`].
    pub(super) fn get_record(&self, index: u32) -> StoredRecord {
        let (page_number, record) = self.records[index as usize];
        StoredRecord {
            page_number,
            record,
        }
    }
}
