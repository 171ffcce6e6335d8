//! A key-value index for point lookups: a memtable in front of immutable runs.
//!
//! The index has no log and no manifest of its own. The executor's checkpoint lists the runs, and
//! replay restores the memtable, so the index always matches the ledger. An entry is read from
//! disk only under a checksum: damage is an error, never an absent key.
//!
//! `journal/id-index.md` has the measurements against a general-purpose engine.

mod bucket;
mod entry;
mod flush;
mod memtable;
mod merge;
mod prober;
mod run;
mod run_writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bucket::FilterMask;
pub(crate) use entry::{Key, KeyHasher};
pub(crate) use flush::IndexFlush;
use hashbrown::HashTable;
use memtable::Memtable;
use merge::{MERGE_INPUT_COUNT, Merge, select_inputs};
use prober::Prober;
pub(crate) use run::{RUN_NAMES, Run, RunDescriptor};

use crate::directory::DataDirectory;
use crate::error::Result;
use crate::worker::{JobHandle, Worker};

/// With two, small merges go on during a large one.
const MERGE_WORKER_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct IndexPolicy {
    /// The limit on the buckets held in memory. The newest runs have priority.
    pub filter_bytes: u64,
    /// Runs whose `retain_until` differ by more are not merged.
    pub max_merged_span: u64,
    /// If set, a merge drops damaged entries instead of failing.
    pub tolerates_loss: bool,
}

impl IndexPolicy {
    /// Loads the buckets of `run`, unless they would displace most others.
    fn load_filter(&self, mut run: Run) -> Result<Run> {
        if run.filter_bytes() <= self.filter_bytes / 3 {
            run.load_buckets()?;
        }
        Ok(run)
    }
}

/// What the indexes of one data directory share.
#[derive(Clone)]
pub(crate) struct IndexContext {
    pub directory: DataDirectory,
    pub hasher: KeyHasher,
    pub next_run_number: Arc<AtomicU64>,
    pub uses_threads: bool,
}

impl IndexContext {
    fn allocate_run_number(&self) -> u64 {
        self.next_run_number.fetch_add(1, Ordering::Relaxed)
    }
}

struct MergeSlot {
    worker: Worker,
    /// The numbers of the inputs, and the output.
    running: Option<(Vec<u64>, JobHandle<Run>)>,
}

pub(crate) struct Index {
    context: IndexContext,
    policy: IndexPolicy,
    active: Memtable,
    /// The memtable that a checkpoint is writing.
    frozen: Option<Arc<Memtable>>,
    /// Hashes that neither `frozen` nor a run holds. See [`Self::prepare_lookups`].
    absent_hashes: HashTable<u64>,
    prober: Prober,
    /// Oldest first.
    runs: Arc<Vec<Run>>,
    /// Runs that are no longer read, but that the last checkpoint may list.
    obsolete_numbers: Vec<u64>,
    is_cancelled: Arc<AtomicBool>,
    merge_slots: Vec<MergeSlot>,
}

/// A lookup whose disk reads can be done without access to the index.
pub(crate) enum Lookup {
    InMemory(Vec<u8>),
    InRuns {
        runs: Arc<Vec<Run>>,
        hash: u64,
        key: Key,
    },
}

impl Index {
    pub fn open(
        context: IndexContext,
        policy: IndexPolicy,
        descriptors: &[RunDescriptor],
    ) -> Result<Self> {
        let (mut runs, mut filter_bytes) = (Vec::new(), 0);
        for descriptor in descriptors.iter().rev() {
            let run = Run::open(&context.directory, *descriptor)?;
            filter_bytes += run.filter_bytes();
            runs.push(if filter_bytes <= policy.filter_bytes {
                policy.load_filter(run)?
            } else {
                run
            });
        }
        runs.reverse();
        let start_slot = |_| {
            let worker = Worker::start("storage-merge", context.uses_threads)?;
            Ok(MergeSlot {
                worker,
                running: None,
            })
        };
        Ok(Self {
            merge_slots: (0..MERGE_WORKER_COUNT)
                .map(start_slot)
                .collect::<Result<_>>()?,
            prober: Prober::new(context.uses_threads),
            context,
            policy,
            active: Memtable::default(),
            frozen: None,
            absent_hashes: HashTable::new(),
            runs: Arc::new(runs),
            obsolete_numbers: Vec::new(),
            is_cancelled: Arc::default(),
        })
    }

    pub fn runs(&self) -> &Arc<Vec<Run>> {
        &self.runs
    }

    /// Adds or replaces the value of `key`. It may be dropped after `retain_until`.
    pub fn insert(&mut self, key: &Key, value: &[u8], retain_until: u64) {
        self.active
            .insert(self.context.hasher.hash_key(key), key, value, retain_until);
    }

    /// Speeds up the next lookups of `keys` by probing the filters for all of them at once.
    pub fn prepare_lookups(&mut self, keys: impl Iterator<Item = Key>) -> Result<()> {
        self.absent_hashes.clear();
        let hashes: Vec<_> = keys.map(|key| self.context.hasher.hash_key(&key)).collect();
        let candidates = self.prober.find_candidates(&self.runs, &hashes)?;
        for (hash, is_candidate) in hashes.into_iter().zip(candidates) {
            if !is_candidate
                && !self
                    .frozen
                    .as_ref()
                    .is_some_and(|frozen| frozen.contains_hash(hash))
            {
                self.absent_hashes
                    .entry(hash, |other| *other == hash, |other| *other)
                    .insert(hash);
            }
        }
        Ok(())
    }

    pub fn get(&self, key: &Key) -> Result<Option<Vec<u8>>> {
        let hash = self.context.hasher.hash_key(key);
        if self
            .absent_hashes
            .find(hash, |other| *other == hash)
            .is_some()
        {
            return Ok(self.active.get(hash, key).map(<[u8]>::to_vec));
        }
        match self.get_from_memory(hash, key) {
            Some(value) => Ok(Some(value)),
            None => search_runs(&self.runs, hash, key),
        }
    }

    pub fn start_lookup(&self, key: Key) -> Lookup {
        let hash = self.context.hasher.hash_key(&key);
        match self.get_from_memory(hash, &key) {
            Some(value) => Lookup::InMemory(value),
            None => Lookup::InRuns {
                runs: self.runs.clone(),
                hash,
                key,
            },
        }
    }

    fn get_from_memory(&self, hash: u64, key: &Key) -> Option<Vec<u8>> {
        let value = self
            .active
            .get(hash, key)
            .or_else(|| self.frozen.as_ref()?.get(hash, key));
        value.map(<[u8]>::to_vec)
    }

    /// Freezes the memtable and drops the runs that expired before `horizon`. The previous flush
    /// must have been finished.
    pub fn start_flush(&mut self, horizon: u64) -> IndexFlush {
        let successor = self.active.create_successor();
        let memtable = Arc::new(std::mem::replace(&mut self.active, successor));
        self.frozen = Some(memtable.clone());
        self.absent_hashes.clear();
        let slots = &self.merge_slots;
        let is_expired =
            |run: &mut Run| run.descriptor.retain_until < horizon && !is_busy(slots, run);
        let expired = Arc::make_mut(&mut self.runs).extract_if(.., is_expired);
        self.obsolete_numbers
            .extend(expired.map(|run| run.descriptor.number));
        IndexFlush {
            directory: self.context.directory.clone(),
            policy: self.policy,
            memtable,
            output_number: self.context.allocate_run_number(),
            descriptors: self.runs.iter().map(|run| run.descriptor).collect(),
            obsolete_numbers: std::mem::take(&mut self.obsolete_numbers),
        }
    }

    pub fn finish_flush(&mut self, run: Option<Run>) {
        self.frozen = None;
        Arc::make_mut(&mut self.runs).extend(run);
        self.limit_filters();
    }

    /// Installs the finished merges and starts those that are due.
    pub fn advance_merges(&mut self) -> Result<()> {
        for index in 0..self.merge_slots.len() {
            if let Some((input_numbers, handle)) = &self.merge_slots[index].running {
                let Some(output) = handle.poll_result()? else {
                    continue;
                };
                self.install_merge(input_numbers.clone(), output);
            }
            self.merge_slots[index].running = self.start_merge(&self.merge_slots[index].worker);
        }
        Ok(())
    }

    fn install_merge(&mut self, input_numbers: Vec<u64>, output: Run) {
        let runs = Arc::make_mut(&mut self.runs);
        let start = runs
            .iter()
            .position(|run| run.descriptor.number == input_numbers[0]);
        let start = start.expect("the inputs of a merge stay in the index");
        runs.splice(start..start + MERGE_INPUT_COUNT, [output]);
        self.obsolete_numbers.extend(input_numbers);
        self.limit_filters();
    }

    fn start_merge(&self, worker: &Worker) -> Option<(Vec<u64>, JobHandle<Run>)> {
        let inputs = select_inputs(&self.runs, &self.policy, |run| {
            is_busy(&self.merge_slots, run)
        })?;
        let merge = Merge {
            directory: self.context.directory.clone(),
            hasher: self.context.hasher,
            policy: self.policy,
            inputs: inputs
                .iter()
                .map(|run| Run {
                    buckets: None,
                    ..run.clone()
                })
                .collect(),
            output_number: self.context.allocate_run_number(),
            is_cancelled: self.is_cancelled.clone(),
        };
        let input_numbers = inputs.iter().map(|run| run.descriptor.number).collect();
        Some((input_numbers, worker.submit(move || merge.write_output())))
    }

    fn limit_filters(&mut self) {
        let mut filter_bytes = 0;
        for run in Arc::make_mut(&mut self.runs).iter_mut().rev() {
            filter_bytes += run.buckets.as_ref().map_or(0, |_| run.filter_bytes());
            run.buckets
                .take_if(|_| filter_bytes > self.policy.filter_bytes);
        }
    }

    /// Cancels the running merges and waits for them. No merge starts afterwards.
    pub fn stop_merges(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.merge_slots.clear();
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.stop_merges();
    }
}

fn is_busy(slots: &[MergeSlot], run: &Run) -> bool {
    let mut running = slots.iter().filter_map(|slot| slot.running.as_ref());
    running.any(|(input_numbers, _)| input_numbers.contains(&run.descriptor.number))
}

fn search_runs(runs: &[Run], hash: u64, key: &Key) -> Result<Option<Vec<u8>>> {
    let mask = FilterMask::new(hash);
    for run in runs.iter().rev() {
        if let Some(value) = run.get(hash, &mask, key)? {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

impl Lookup {
    pub fn read_value(self) -> Result<Option<Vec<u8>>> {
        match self {
            Self::InMemory(value) => Ok(Some(value)),
            Self::InRuns { runs, hash, key } => search_runs(&runs, hash, &key),
        }
    }
}
