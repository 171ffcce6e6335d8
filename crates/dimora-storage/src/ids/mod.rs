//! The id index: finds the newest record of a key, which is a payer and an id, in one of the ledger's logs.
//!
//! A record is written once, in its page. The index maps a short hash of the key to the page, so
//! that flushes and merges move 10 or 16 bytes per id. Invariant: for each key and each listed
//! generation, an entry with the key's hash points at the page of its newest record there. Other entries
//! cost time only.
//!
//! The id's own bytes decide which runs hold its entry. A random id is in the hashed runs, whose filters
//! are in memory. A time-ordered id is in the trees, which are sorted by its time and need no memory.
//!
//! The index is a function of the pages, so it is built again if it is damaged or not trusted.
//! `id-log.md`, `sharded-id-index.md` and `time-ordered-ids.md` in `journal/` have the measurements.

mod checkpoint;
mod entry;
mod entry_table;
mod greatest_ids;
mod hashed_view;
mod key;
mod memtable;
mod merge;
mod open;
mod page_file;
mod page_store;
mod prefetched;
mod prepared;
mod read_cost;
mod rebuild;
mod spill;
mod trees;
mod view;

use std::sync::Arc;

pub(crate) use checkpoint::{FlushedIds, IdCheckpoint, IdFlush};
use dimora_ledger::{PageRecords, RecordLocation, StoredRecord};
use dimora_types::TransferKey;
use entry::IdHash;
pub(crate) use entry::encode_id_key;
pub(crate) use greatest_ids::GreatestIds;
use key::IndexKey;
use memtable::Memtable;
use merge::{IdEntryFormat, SweepPolicy, is_recent};
pub(crate) use open::get_id_log;
pub(crate) use page_file::{PageFile, PageFileId, PagePosition};
pub(crate) use page_store::PageFlush;
use page_store::PageStore;
pub(crate) use prepared::{IdProber, ProbedKeys};
use prepared::{Probe, ProbeResult, ProberState};
use trees::{TreeMerger, plan_tree_merge};
use view::IdView;

use crate::error::Result;
use crate::index::{KeyHasher, Run, RunSet};

/// A key that is written again gets another entry, which needs no read. From this many on, an
/// entry is reused, so that a bank cannot build a long cluster in the memtable.
const MAX_VERSION_COUNT: usize = 8;

/// Compaction keeps 2 MiB ahead of its reads in the page cache.
const READ_AHEAD_PAGE_COUNT: u64 = 512;
const READ_AHEAD_STEP: u64 = 128;

pub(crate) struct IdIndex {
    hash_secret: u128,
    hasher: KeyHasher,
    pages: PageStore,
    active: Memtable,
    /// The memtable that a checkpoint is writing.
    frozen: Option<Arc<Memtable>>,
    /// The last frozen memtable, whose allocation the next one takes over.
    spare: Option<Memtable>,
    /// A memtable becomes a run at the first checkpoint after this many records.
    memtable_record_count: u64,
    hashed_runs: RunSet,
    trees: RunSet,
    policy: SweepPolicy,
    /// Has the runs of `hashed_runs` and `trees` whenever a lookup can happen.
    view: Arc<IdView>,
    /// Set if opening has built runs, which no checkpoint lists yet.
    is_rebuilt: bool,
    /// Of the runs and the memtables.
    greatest_ids: GreatestIds,
    /// Those of the current block.
    probed: ProbedKeys,
    prober_state: Arc<ProberState>,
    /// The key of the last lookup, which is usually the next to be written.
    last_lookup: Option<(TransferKey, IndexKey)>,
}

impl IdIndex {
    /// `key_index` is that of `key` in the keys of [`Self::begin_block`], if it is there.
    #[inline(always)]
    pub fn get_record(
        &mut self,
        key: &TransferKey,
        key_index: Option<u32>,
    ) -> Result<Option<StoredRecord>> {
        self.greatest_ids.prefetch_payer(key.payer);
        let frozen = self.frozen.as_deref();
        let probe = match key_index {
            Some(index) => self.probed.get_probe(index as usize, &self.active, frozen),
            None => Probe {
                key: IndexKey::compute(&self.hasher, key),
                result: ProbeResult::Unknown,
            },
        };
        self.last_lookup = Some((*key, probe.key));
        let lacks_hash = |memtable: &Memtable| memtable.list_pages(probe.key).next().is_none();
        if probe.result == ProbeResult::Absent
            && lacks_hash(&self.active)
            && frozen.is_none_or(lacks_hash)
        {
            return Ok(None);
        }
        self.search_record(key, probe)
    }

    #[inline(never)]
    fn search_record(&mut self, key: &TransferKey, probe: Probe) -> Result<Option<StoredRecord>> {
        for memtable in [&self.active].into_iter().chain(self.frozen.as_deref()) {
            let page_numbers = memtable.list_pages(probe.key);
            if let Some(record) = search_pages(&mut self.pages, &self.hasher, page_numbers, key)? {
                return Ok(Some(record));
            }
        }
        match probe.result {
            ProbeResult::Absent => Ok(None),
            ProbeResult::Found(index) => Ok(Some(self.probed.get_record(index))),
            ProbeResult::Unknown => self.search_runs(key, probe.key, u64::MAX),
        }
    }

    /// Returns the newest record of `key` in the pages before `end_page_number`.
    pub fn get_earlier_record(
        &mut self,
        key: &TransferKey,
        end_page_number: u64,
    ) -> Result<Option<StoredRecord>> {
        let index_key = IndexKey::compute(&self.hasher, key);
        let memtables = [&self.active].into_iter().chain(self.frozen.as_deref());
        let page_numbers = memtables.flat_map(|memtable| memtable.list_pages(index_key));
        let page_numbers = page_numbers.filter(|number| *number < end_page_number);
        match search_pages(&mut self.pages, &self.hasher, page_numbers, key)? {
            None => self.search_runs(key, index_key, end_page_number),
            found => Ok(found),
        }
    }

    fn search_runs(
        &mut self,
        key: &TransferKey,
        index_key: IndexKey,
        end_page_number: u64,
    ) -> Result<Option<StoredRecord>> {
        if !self.view.may_have_key(key) {
            return Ok(None);
        }
        let search = (self.view).plan_search([(0, index_key)].into_iter(), None);
        let candidates = search.read_candidates()?;
        let page_numbers = candidates.iter().map(|candidate| candidate.page_number);
        let page_numbers = page_numbers.filter(|number| *number < end_page_number);
        search_pages(&mut self.pages, &self.hasher, page_numbers, key)
    }

    pub fn get_prober(&self) -> IdProber {
        IdProber {
            view: self.view.clone(),
            state: self.prober_state.clone(),
        }
    }

    /// Must precede the lookups that name an index into `keys`. `probed` is the result of any prober
    /// for `keys`.
    pub fn begin_block(&mut self, keys: &[TransferKey], probed: Option<ProbedKeys>) -> Result<()> {
        self.probed = self.get_prober().update_probes(keys, probed)?;
        Ok(())
    }

    #[inline]
    pub fn put_record(&mut self, key: &TransferKey, location: RecordLocation<'_>) {
        self.pages.append_record(location);
        let index_key = match &self.last_lookup {
            Some((last_key, index_key)) if last_key == key => *index_key,
            _ => IndexKey::compute(&self.hasher, key),
        };
        self.add_entry(
            key,
            index_key,
            location.page_number,
            location.generation_start,
        );
    }

    /// `key.payer` must be a registered bank or `NO_BANK`, since those have dense ids.
    #[inline]
    fn add_entry(
        &mut self,
        key: &TransferKey,
        index_key: IndexKey,
        page_number: u64,
        generation_start: u64,
    ) {
        self.greatest_ids.include_key(key);
        self.active.record_count += 1;
        if !self
            .active
            .insert(index_key, page_number, MAX_VERSION_COUNT)
        {
            self.reuse_entry(key, index_key, page_number, generation_start);
        }
    }

    /// Stores the entry of `key` in place of an older one on which no lookup depends. That of an earlier
    /// generation stays, since that generation may outlive the one from `generation_start`.
    #[cold]
    fn reuse_entry(
        &mut self,
        key: &TransferKey,
        index_key: IndexKey,
        page_number: u64,
        generation_start: u64,
    ) {
        let is_other_key = |other: &TransferKey| {
            other != key && IdHash::compute(&self.hasher, other) == index_key.hash
        };
        // A page that cannot be read keeps its entry, and a later lookup reports the error.
        let unshared = self.active.list_pages(index_key).find(|number| {
            if *number < generation_start {
                return !self.pages.has_page(*number);
            }
            let records = self.pages.read_page(*number);
            records.is_ok_and(|records| !records.iter().any(|(other, _)| is_other_key(other)))
        });
        match unshared {
            Some(old_number) => self
                .active
                .redirect_entry(index_key, old_number, page_number),
            None => _ = self.active.insert(index_key, page_number, usize::MAX),
        }
    }

    /// Installs the finished merges and starts those that are due.
    pub fn advance_merges(&mut self) -> Result<()> {
        let result = self.advance_hashed_merges().and_then(|()| {
            self.trees.advance_merges(|trees| {
                Some((
                    plan_tree_merge(trees)?,
                    TreeMerger(self.pages.list_retained_pages()),
                ))
            })
        });
        if !Arc::ptr_eq(&self.view.hashed.runs, self.hashed_runs.runs())
            || !Arc::ptr_eq(&self.view.trees, self.trees.runs())
        {
            self.update_view(self.view.greatest_ids.clone());
        }
        result
    }

    fn advance_hashed_merges(&mut self) -> Result<()> {
        if self.policy.is_sweep_overdue(self.hashed_runs.runs()) {
            self.hashed_runs.wait_for_shard()?;
        }
        let memtables = [&self.active].into_iter().chain(self.frozen.as_deref());
        let unflushed_count = memtables.map(|it| it.hashed.entry_count as u64).sum();
        self.hashed_runs.advance_merges(|run_set| {
            let plan = self.policy.plan_merge(run_set, unflushed_count)?;
            Some((plan, IdEntryFormat(self.pages.list_retained_pages())))
        })?;
        let covers = self.policy.list_covers(self.hashed_runs.runs());
        let least_cover = covers.into_iter().min().unwrap_or(0);
        (self.hashed_runs)
            .drop_runs(|run| is_recent(run) && run.descriptor.retain_until <= least_cover);
        Ok(())
    }

    /// `greatest_ids` must include the keys of all runs.
    fn update_view(&mut self, greatest_ids: Arc<GreatestIds>) {
        self.view = Arc::new(IdView::new(
            self.hasher,
            self.hashed_runs.runs().clone(),
            self.trees.runs().clone(),
            self.pages.files().clone(),
            greatest_ids,
        ));
    }

    fn list_runs(&self) -> impl Iterator<Item = &Run> {
        (self.hashed_runs.runs().iter()).chain(self.trees.runs().iter())
    }

    pub fn is_rebuilt(&self) -> bool {
        self.is_rebuilt
    }

    /// Compaction reads the pages of a generation in order.
    pub fn read_page(&mut self, page_number: u64) -> Result<PageRecords> {
        if page_number.is_multiple_of(READ_AHEAD_STEP)
            && let Some(file) = PageFile::find_file(self.pages.files(), page_number)
        {
            file.prefetch_pages(page_number..page_number + READ_AHEAD_PAGE_COUNT);
        }
        self.pages.read_page(page_number).cloned()
    }

    /// The number of records that were put since the last memtable was frozen.
    pub fn active_record_count(&self) -> u64 {
        self.active.record_count
    }

    pub fn page_files(&self) -> &[PageFile] {
        self.pages.files()
    }

    pub fn stop_merges(&mut self) {
        self.hashed_runs.stop_merges();
        self.trees.stop_merges();
    }

    /// Verifies the newest runs, and then the newest page files, that fit in `budget_bytes`.
    pub fn verify_newest_files(&self, mut budget_bytes: u64) -> Result<()> {
        let mut try_reserve = |size_bytes| {
            let remaining_bytes = budget_bytes.checked_sub(size_bytes);
            remaining_bytes.map(|bytes| budget_bytes = bytes).is_some()
        };
        let mut runs: Vec<_> = self.list_runs().collect();
        runs.sort_by_key(|run| run.descriptor.retain_until);
        for run in runs.into_iter().rev() {
            if try_reserve(run.descriptor.size_bytes) {
                run.verify_checksums()?;
            }
        }
        for pages in self.page_files().iter().rev() {
            if try_reserve(pages.file.get_size()?) {
                pages.verify_digest()?;
            }
        }
        Ok(())
    }
}

/// Returns the newest record of `key` in `page_numbers`, which the entries with its hash point at. A
/// page without any key of that hash is not the one that was indexed, whatever its checksum says.
#[inline]
fn search_pages(
    pages: &mut PageStore,
    hasher: &KeyHasher,
    mut page_numbers: impl Iterator<Item = u64>,
    key: &TransferKey,
) -> Result<Option<StoredRecord>> {
    let Some(first_number) = page_numbers.next() else {
        return Ok(None);
    };
    let mut page_numbers: Vec<_> = page_numbers.chain([first_number]).collect();
    page_numbers.sort_unstable();
    page_numbers.dedup();
    for number in page_numbers.into_iter().rev() {
        let locate_record = |record| StoredRecord {
            page_number: number,
            record,
        };
        if let Some(record) = pages.find_in_memory(number, key) {
            return Ok(Some(locate_record(record)));
        }
        let records = pages.read_page(number)?;
        if let Some((_, record)) = records.iter().rfind(|it| it.0 == *key) {
            return Ok(Some(locate_record(*record)));
        }
        let hash = IdHash::compute(hasher, key);
        let mut hashes = records
            .iter()
            .map(|(other, _)| IdHash::compute(hasher, other));
        if !records.is_empty() && !hashes.any(|other| other == hash) {
            return Err(pages.report_damage(number));
        }
    }
    Ok(None)
}
