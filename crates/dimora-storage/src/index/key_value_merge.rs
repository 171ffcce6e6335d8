//! The merges of a key-value index, and what they do with damage.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use super::entry::{Entry, Key, KeyHasher};
use super::merge::{EntryFormat, MergePlan};
use super::run::Run;
use super::run_set::RunSet;
use crate::error::{Result, StorageError};

/// More inputs rewrite an entry less often, and leave a lookup more runs to probe.
const MERGE_INPUT_COUNT: usize = 8;

/// Runs of this tier hold 4,096 checkpoints. They are not merged, which bounds a merge's time.
const MAX_TIER: u8 = 4;

/// What the reads of one index have met.
#[derive(Default)]
pub(super) struct MergeDamage {
    /// The greatest `retain_until` of the damaged runs, or 0.
    pub lost_until: u64,
    /// The files of the runs that the device could not read, which no merge takes. They are no loss.
    pub unreadable_names: BTreeSet<String>,
    /// The files of the runs with a wrong checksum, each of which a merge rewrites.
    pub damaged_names: BTreeSet<String>,
}

impl MergeDamage {
    pub fn needs_rewrite(&self, run: &Run) -> bool {
        self.damaged_names.contains(&run.file.name)
            && !self.unreadable_names.contains(&run.file.name)
    }
}

pub(super) struct KeyValueFormat {
    pub hasher: KeyHasher,
    /// `None` if any damage fails the merge.
    pub damage: Option<Arc<Mutex<MergeDamage>>>,
}

/// Runs whose `retain_until` differ by more than `max_span` are not merged.
pub(super) fn plan_merge(
    run_set: &RunSet,
    max_span: u64,
    damage: &MergeDamage,
) -> Option<MergePlan> {
    let is_unreadable = |run: &Run| damage.unreadable_names.contains(&run.file.name);
    let damaged_run = run_set
        .runs()
        .iter()
        .find(|run| damage.needs_rewrite(run) && !run_set.is_busy(run));
    if let Some(run) = damaged_run {
        return Some(MergePlan {
            inputs: vec![run.clone()],
            shard: run.descriptor.shard,
            tier: run.descriptor.tier,
            retain_until: run.descriptor.retain_until,
        });
    }
    MergePlan::select_tier(run_set, MERGE_INPUT_COUNT, |group| {
        let oldest = group[0].descriptor;
        let newest = group[MERGE_INPUT_COUNT - 1].descriptor;
        oldest.tier < MAX_TIER
            && !group.iter().any(is_unreadable)
            && newest.retain_until.saturating_sub(oldest.retain_until) <= max_span
    })
}

impl EntryFormat for KeyValueFormat {
    const KEY_BYTES: usize = size_of::<Key>();

    fn parse_entry(&self, bytes: &[u8]) -> Option<(u64, usize)> {
        let entry = Entry::parse(bytes)?;
        Some((self.hasher.hash_key(entry.key), entry.bytes.len()))
    }

    fn handle_read_error(&self, run: &Run, error: StorageError) -> Result<()> {
        let Some(damage) = self.damage.as_ref().filter(|_| error.is_damage()) else {
            return Err(error);
        };
        tracing::warn!(%error, "stored data is damaged");
        let mut damage = damage.lock();
        if error.is_unreadable() {
            damage.unreadable_names.insert(run.file.name.clone());
            return Err(error);
        }
        damage.lost_until = damage.lost_until.max(run.descriptor.retain_until);
        Ok(())
    }
}
