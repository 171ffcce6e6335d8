//! The merge tree of all indexes, and a key-value index on it: a memtable in front of immutable runs.
//!
//! The index has no log of its own. Replay restores the memtable, so the index always matches the
//! ledger. An entry is read from disk only under a checksum: damage is an error, never an absent
//! key. The id index has its own entry format, memtable and merge policy.
//!
//! `journal/id-index.md` has the measurements against a general-purpose engine.

mod bucket;
mod entry;
mod filter_lookup;
mod flush;
mod mapping;
mod memtable;
mod merge;
mod ribbon;
mod run;
mod run_set;
mod run_writer;
mod shard;
mod summary;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub(crate) use bucket::FilterMask;
use entry::Entry;
pub(crate) use entry::{Key, KeyHasher};
pub(crate) use filter_lookup::FilterLookup;
pub(crate) use flush::IndexFlush;
use memtable::Memtable;
pub(crate) use merge::{EntryFormat, MergePlan};
pub(crate) use run::{RUN_NAMES, Run, RunDescriptor, remove_runs};
pub(crate) use run_set::{RunFlush, RunOutput, RunSet};
pub(crate) use run_writer::RunWriter;
pub(crate) use shard::{MAX_SHARD_BIT_COUNT, Shard};

use crate::directory::DataDirectory;
use crate::error::Result;

/// More inputs rewrite an entry less often, and leave a lookup more runs to test.
const MERGE_INPUT_COUNT: usize = 8;

/// Runs of this tier hold 4,096 checkpoints. They are not merged, which bounds a merge's time.
const MAX_TIER: u8 = 4;

#[derive(Clone, Copy)]
pub(crate) struct IndexPolicy {
    /// The limit on the buckets held in memory. The newest runs have priority.
    pub filter_bytes: u64,
    /// Runs whose `retain_until` differ by more are not merged.
    pub max_merged_span: u64,
    /// If set, a merge drops damaged entries instead of failing.
    pub tolerates_loss: bool,
}

/// What the indexes of one data directory share.
#[derive(Clone)]
pub(crate) struct IndexContext {
    pub directory: DataDirectory,
    pub next_run_number: Arc<AtomicU64>,
    pub uses_threads: bool,
}

pub(crate) struct Index {
    hasher: KeyHasher,
    policy: IndexPolicy,
    active: Memtable,
    /// The memtable that a checkpoint is writing.
    frozen: Option<Arc<Memtable>>,
    pub run_set: RunSet,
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
        hasher: KeyHasher,
        policy: IndexPolicy,
        descriptors: &[RunDescriptor],
    ) -> Result<Self> {
        Ok(Self {
            hasher,
            policy,
            active: Memtable::default(),
            frozen: None,
            run_set: RunSet::open(context, policy.filter_bytes, descriptors)?,
        })
    }

    /// Adds or replaces the value of `key`. It may be dropped after `retain_until`.
    pub fn insert(&mut self, key: &Key, value: &[u8], retain_until: u64) {
        self.active
            .insert(self.hasher.hash_key(key), key, value, retain_until);
    }

    pub fn start_lookup(&self, key: Key) -> Lookup {
        let hash = self.hasher.hash_key(&key);
        let value = self.active.get(hash, &key);
        match value.or_else(|| self.frozen.as_ref()?.get(hash, &key)) {
            Some(value) => Lookup::InMemory(value.to_vec()),
            None => Lookup::InRuns {
                runs: self.run_set.runs().clone(),
                hash,
                key,
            },
        }
    }

    /// Freezes the memtable and drops the runs that expired before `horizon`. The previous flush
    /// must have been finished.
    pub fn start_flush(&mut self, horizon: u64) -> IndexFlush {
        let successor = self.active.create_successor();
        let memtable = Arc::new(std::mem::replace(&mut self.active, successor));
        self.frozen = Some(memtable.clone());
        IndexFlush {
            memtable,
            runs: self.run_set.start_flush(horizon),
        }
    }

    pub fn finish_flush(&mut self, run: Option<Run>) {
        self.frozen = None;
        run.into_iter().for_each(|run| self.run_set.add_run(run));
    }

    /// Installs the finished merges and starts those that are due.
    pub fn advance_merges(&mut self) -> Result<()> {
        let (hasher, policy) = (self.hasher, self.policy);
        let is_allowed = |group: &[Run]| {
            let (oldest, newest) = (group[0].descriptor, group[group.len() - 1].descriptor);
            oldest.tier < MAX_TIER
                && newest.retain_until.saturating_sub(oldest.retain_until) <= policy.max_merged_span
        };
        self.run_set.advance_merges(|run_set| {
            let plan = MergePlan::select_tier(run_set, MERGE_INPUT_COUNT, is_allowed)?;
            Some((plan, KeyValueFormat { hasher, policy }))
        })
    }
}

struct KeyValueFormat {
    hasher: KeyHasher,
    policy: IndexPolicy,
}

impl EntryFormat for KeyValueFormat {
    const KEY_BYTES: usize = size_of::<Key>();

    fn parse_entry(&self, bytes: &[u8]) -> Option<(u64, usize)> {
        let entry = Entry::parse(bytes)?;
        Some((self.hasher.hash_key(entry.key), entry.bytes.len()))
    }

    fn tolerates_loss(&self) -> bool {
        self.policy.tolerates_loss
    }
}

fn search_runs(runs: &[Run], hash: u64, key: &Key) -> Result<Option<Vec<u8>>> {
    let mask = FilterMask::new(hash);
    for run in runs.iter().rev().filter(|run| run.may_contain(hash, &mask)) {
        let entries = run.read_candidates(hash)?;
        let mut rest = &entries[..];
        while let Some(entry) = Entry::parse(rest) {
            if entry.key == key {
                return Ok(Some(entry.value.to_vec()));
            }
            rest = &rest[entry.bytes.len()..];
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
