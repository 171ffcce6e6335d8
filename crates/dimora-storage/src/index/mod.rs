//! The runs and merges of all indexes, and a key-value index on them: a memtable in front of immutable runs.
//!
//! The index has no log of its own. Replay restores the memtable, so the index always matches the
//! ledger. An entry is read from disk only under a checksum: damage is an error, never an absent
//! key. The id index has its own entry format, memtable and merge policy.
//!
//! `journal/id-index.md` has the measurements against a general-purpose engine.

mod bucket;
mod entry;
mod flush;
mod key_value_merge;
mod mapping;
mod memtable;
mod merge;
mod ribbon;
mod run;
mod run_output;
mod run_set;
mod run_writer;
mod shard;
mod summary;
mod tree;
mod tree_writer;

use std::sync::Arc;

pub(crate) use bucket::FilterMask;
use entry::Entry;
pub(crate) use entry::{Key, KeyHasher};
pub(crate) use flush::IndexFlush;
use key_value_merge::{KeyValueFormat, MergeDamage, plan_merge};
pub(crate) use mapping::Mapping;
use memtable::Memtable;
pub(crate) use merge::{EntryFormat, MergePlan, RunMerger};
use parking_lot::Mutex;
pub(crate) use run::{Run, RunDescriptor, remove_runs};
pub(crate) use run_output::{IndexContext, RunOutput};
pub(crate) use run_set::RunSet;
pub(crate) use run_writer::{MAX_UNSYNCED_BYTES, RunWriter};
pub(crate) use shard::{MAX_SHARD_BIT_COUNT, Shard};
pub(crate) use tree::{READ_BLOCK_COUNT, TreeEntry, TreeSummary, search_trees};
pub(crate) use tree_writer::TreeWriter;

use crate::error::Result;

#[derive(Clone, Copy)]
pub(crate) struct IndexPolicy {
    /// The limit on the buckets held in memory. The newest runs have priority.
    pub filter_bytes: u64,
    /// Runs whose `retain_until` differ by more are not merged.
    pub max_merged_span: u64,
    /// If set, a merge drops damaged entries instead of failing, which the owner must record. A run
    /// that the device cannot read stays as it is, since the error may pass.
    pub tolerates_loss: bool,
}

pub(crate) struct Index {
    hasher: KeyHasher,
    policy: IndexPolicy,
    active: Memtable,
    /// The memtable that a checkpoint is writing.
    frozen: Option<Arc<Memtable>>,
    pub run_set: RunSet,
    damage: Arc<Mutex<MergeDamage>>,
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
            run_set: RunSet::open(
                context,
                policy.filter_bytes,
                descriptors,
                Run::open_despite_read_error,
            )?,
            damage: Arc::default(),
        })
    }

    /// Returns the greatest `retain_until` of the entries that merges have dropped, or 0. It covers every merge
    /// that [`Self::advance_merges`] has installed since the last call, and is reset once none is running.
    pub fn take_lost_until(&self) -> u64 {
        let is_merging = (self.run_set.runs().iter()).any(|run| self.run_set.is_busy(run));
        let lost_until = &mut self.damage.lock().lost_until;
        match is_merging {
            true => *lost_until,
            false => std::mem::take(lost_until),
        }
    }

    /// Records whether the run in the file `name` has a read error, and returns true if that has changed.
    pub fn set_unreadable(&self, name: &str, is_unreadable: bool) -> bool {
        let names = &mut self.damage.lock().unreadable_names;
        match is_unreadable {
            true => names.insert(name.to_owned()),
            false => names.remove(name),
        }
    }

    pub fn has_unreadable_run(&self) -> bool {
        let names = &self.damage.lock().unreadable_names;
        (self.run_set.runs().iter()).any(|run| names.contains(&run.file.name))
    }

    /// Has a merge rewrite the run in the file `name` without its damaged buckets.
    pub fn mark_damaged(&self, name: &str) {
        self.damage.lock().damaged_names.insert(name.to_owned());
    }

    pub fn has_damaged_run(&self) -> bool {
        let damage = self.damage.lock();
        (self.run_set.runs().iter()).any(|run| damage.needs_rewrite(run))
    }

    /// Returns the greatest `retain_until` of the entries that a damaged or unreadable run holds or hides, or 0.
    pub fn find_max_faulty_retention(&self) -> u64 {
        let damage = self.damage.lock();
        let is_faulty = |run: &Run| {
            damage.damaged_names.contains(&run.file.name)
                || damage.unreadable_names.contains(&run.file.name)
        };
        let hidden_runs = (self.run_set.runs().iter().rev()).skip_while(|run| !is_faulty(run));
        hidden_runs
            .map(|run| run.descriptor.retain_until)
            .max()
            .unwrap_or(0)
    }

    /// A key counts once for each run or memtable that holds it.
    pub fn count_entries(&self) -> u64 {
        let memtables = [&self.active].into_iter().chain(self.frozen.as_deref());
        let run_counts = self
            .run_set
            .runs()
            .iter()
            .map(|run| run.descriptor.entry_count);
        memtables.map(Memtable::entry_count).chain(run_counts).sum()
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
    /// must have been finished or aborted.
    pub fn start_flush(&mut self, horizon: u64) -> IndexFlush {
        assert!(self.frozen.is_none(), "the previous flush is unfinished");
        let successor = self.active.create_successor();
        let memtable = Arc::new(std::mem::replace(&mut self.active, successor));
        self.frozen = Some(memtable.clone());
        IndexFlush {
            memtable,
            runs: self.run_set.start_flush(horizon),
        }
    }

    /// Takes back the entries that `flush` has not written, and the runs that it has not removed.
    pub fn abort_flush(&mut self, flush: IndexFlush) {
        if let Some(frozen) = self.frozen.take() {
            self.active.insert_older(&frozen);
        }
        (self.run_set).add_obsolete_numbers(flush.runs.obsolete_numbers);
    }

    pub fn finish_flush(&mut self, run: Option<Run>) {
        self.frozen = None;
        if let Some(run) = run {
            self.run_set.add_run(run);
        }
    }

    /// Installs the finished merges and starts those that are due.
    pub fn advance_merges(&mut self) -> Result<()> {
        let policy = self.policy;
        let result = self.run_set.advance_merges(|run_set| {
            let plan = plan_merge(run_set, policy.max_merged_span, &self.damage.lock())?;
            let format = KeyValueFormat {
                hasher: self.hasher,
                damage: policy.tolerates_loss.then(|| self.damage.clone()),
            };
            Some((plan, format))
        });
        match result {
            Err(error) if error.is_unreadable() && policy.tolerates_loss => Ok(()),
            result => result,
        }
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
