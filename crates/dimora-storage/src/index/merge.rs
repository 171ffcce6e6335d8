//! Merges adjacent runs of one tier, so that the number of runs grows with the logarithm of the
//! number of entries. Merged runs are adjacent in time too, so each expires as a whole.

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;

use super::IndexPolicy;
use super::entry::{Entry, KeyHasher};
use super::run::Run;
use super::run_set::{MergeJob, RunSet};
use crate::error::{Result, StorageError};

/// More inputs rewrite an entry less often, and leave a lookup more runs to probe.
const MERGE_INPUT_COUNT: usize = 8;

/// Runs of this tier hold 4,096 checkpoints. They are not merged, which bounds a merge's time.
const MAX_TIER: u8 = 4;

/// Returns the indexes of the oldest `input_count` adjacent idle runs of one tier that pass
/// `is_allowed`, in the lowest tier that has any.
pub(crate) fn select_tier_inputs(
    run_set: &RunSet,
    input_count: usize,
    is_allowed: impl Fn(&[Run]) -> bool,
) -> Option<Range<usize>> {
    let is_due = |group: &[Run]| {
        let is_input =
            |run: &Run| run.descriptor.tier == group[0].descriptor.tier && !run_set.is_busy(run);
        group.iter().all(is_input) && is_allowed(group)
    };
    let groups = run_set.runs().windows(input_count).enumerate();
    let (start, _) = groups
        .filter(|(_, group)| is_due(group))
        .min_by_key(|(_, group)| group[0].descriptor.tier)?;
    Some(start..start + input_count)
}

/// What the reads of one index have met.
#[derive(Default)]
pub(super) struct MergeDamage {
    /// The greatest `retain_until` of the damaged runs, or 0.
    pub lost_until: u64,
    /// The files of the runs that the device could not read, which no merge takes. They are no loss.
    pub unreadable_names: BTreeSet<String>,
}

pub(super) fn select_inputs(
    run_set: &RunSet,
    policy: &IndexPolicy,
    damage: &MergeDamage,
) -> Option<Range<usize>> {
    select_tier_inputs(run_set, MERGE_INPUT_COUNT, |group| {
        let (oldest, newest) = (group[0].descriptor, group[MERGE_INPUT_COUNT - 1].descriptor);
        let is_unreadable = |run: &Run| damage.unreadable_names.contains(&run.file.name);
        oldest.tier < MAX_TIER
            && !group.iter().any(is_unreadable)
            && newest.retain_until.saturating_sub(oldest.retain_until) <= policy.max_merged_span
    })
}

pub(super) struct Merge<'a> {
    pub job: &'a MergeJob,
    pub hasher: KeyHasher,
    pub policy: IndexPolicy,
    pub damage: &'a Mutex<MergeDamage>,
}

/// Reads one run in order.
struct Cursor<'a> {
    run: &'a Run,
    next_bucket_index: u64,
    entries: Vec<u8>,
    /// The current entry is `entries[start..end]`.
    start: usize,
    end: usize,
}

impl Merge<'_> {
    pub fn write_output(&self) -> Result<Run> {
        let mut writer = self.job.create_writer()?;
        let (mut cursors, mut hashes) = (Vec::new(), Vec::new());
        for run in self.job.inputs.iter().rev() {
            let mut cursor = Cursor {
                run,
                next_bucket_index: 0,
                entries: Vec::new(),
                start: 0,
                end: 0,
            };
            if let Some(hash) = self.advance_cursor(&mut cursor)? {
                cursors.push(cursor);
                hashes.push(hash);
            }
        }
        let mut previous = None;
        while let Some(index) = select_cursor(&cursors, &hashes) {
            let entry = cursors[index].get_entry();
            let key = entry.first_chunk::<20>().copied();
            if std::mem::replace(&mut previous, key) != key {
                writer.add_entry(hashes[index], entry)?;
            }
            match self.advance_cursor(&mut cursors[index])? {
                Some(hash) => hashes[index] = hash,
                None => drop((cursors.remove(index), hashes.remove(index))),
            }
        }
        let tier = self.job.inputs[0].descriptor.tier + 1;
        self.job.finish_run(writer, tier)
    }

    /// Moves to the next entry and returns its hash.
    fn advance_cursor(&self, cursor: &mut Cursor<'_>) -> Result<Option<u64>> {
        loop {
            if let Some(entry) = Entry::parse(&cursor.entries[cursor.end..]) {
                (cursor.start, cursor.end) = (cursor.end, cursor.end + entry.bytes.len());
                return Ok(Some(self.hasher.hash_key(entry.key)));
            }
            if cursor.next_bucket_index >= cursor.run.descriptor.bucket_count {
                return Ok(None);
            }
            cursor.entries.clear();
            cursor.end = 0;
            let (index, entries) = (&mut cursor.next_bucket_index, &mut cursor.entries);
            let result = self.job.read_entries(cursor.run, index, entries);
            result.or_else(|error| self.handle_read_error(cursor.run, error))?;
        }
    }

    /// Returns the error unless the merge goes on without the damaged entries of `run`.
    fn handle_read_error(&self, run: &Run, error: StorageError) -> Result<()> {
        if !self.policy.tolerates_loss || !error.is_damage() {
            return Err(error);
        }
        tracing::warn!(%error, "stored data is damaged");
        let mut damage = self.damage.lock();
        if !error.is_unreadable() {
            damage.lost_until = damage.lost_until.max(run.descriptor.retain_until);
            return Ok(());
        }
        damage.unreadable_names.insert(run.file.name.clone());
        drop(damage);
        self.job.output.discard_run().and(Err(error))
    }
}

impl Cursor<'_> {
    fn get_entry(&self) -> &[u8] {
        &self.entries[self.start..self.end]
    }
}

/// Returns the cursor with the least hash and key. Of equal keys the newest run's comes first.
fn select_cursor(cursors: &[Cursor<'_>], hashes: &[u64]) -> Option<usize> {
    let least = hashes.iter().min()?;
    let matches = hashes.iter().enumerate();
    let mask = matches.fold(0u32, |mask, (index, hash)| {
        mask | (u32::from(hash == least) << index)
    });
    if mask.is_power_of_two() {
        return Some(mask.trailing_zeros() as usize);
    }
    let ties = (0..hashes.len()).filter(|&index| hashes[index] == *least);
    ties.min_by_key(|&index| cursors[index].get_entry().first_chunk::<20>())
}
