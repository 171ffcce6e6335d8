//! Merges adjacent runs of one tier, so that the number of runs grows with the logarithm of the
//! number of entries. Merged runs are adjacent in time too, so each expires as a whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::IndexPolicy;
use super::entry::{Entry, KeyHasher};
use super::run::{READ_BUCKET_COUNT, Run};
use super::run_writer::RunWriter;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};

/// More inputs rewrite an entry less often, and leave a lookup more runs to probe.
pub(super) const MERGE_INPUT_COUNT: usize = 8;

/// Runs of this tier hold 4,096 checkpoints. They are not merged, which bounds a merge's time.
const MAX_TIER: u8 = 4;

/// Returns the oldest group of runs that is due, among the lowest tier that has one.
pub(super) fn select_inputs<'a>(
    runs: &'a [Run],
    policy: &IndexPolicy,
    is_busy: impl Fn(&Run) -> bool,
) -> Option<&'a [Run]> {
    let is_due = |group: &&[Run]| {
        let (oldest, newest) = (group[0].descriptor, group[MERGE_INPUT_COUNT - 1].descriptor);
        oldest.tier < MAX_TIER
            && newest.retain_until.saturating_sub(oldest.retain_until) <= policy.max_merged_span
            && group
                .iter()
                .all(|run| run.descriptor.tier == oldest.tier && !is_busy(run))
    };
    runs.windows(MERGE_INPUT_COUNT)
        .filter(is_due)
        .min_by_key(|group| group[0].descriptor.tier)
}

pub(super) struct Merge {
    pub directory: DataDirectory,
    pub hasher: KeyHasher,
    pub policy: IndexPolicy,
    /// Oldest first.
    pub inputs: Vec<Run>,
    pub output_number: u64,
    pub is_cancelled: Arc<AtomicBool>,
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

impl Merge {
    pub fn write_output(&self) -> Result<Run> {
        let descriptors = || self.inputs.iter().map(|run| run.descriptor);
        let entry_count = descriptors().map(|descriptor| descriptor.entry_count).sum();
        let mut writer = RunWriter::create(&self.directory, self.output_number, entry_count)?;
        let (mut cursors, mut hashes) = (Vec::new(), Vec::new());
        for run in self.inputs.iter().rev() {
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
        let retain_until = descriptors()
            .map(|descriptor| descriptor.retain_until)
            .max();
        let tier = self.inputs[0].descriptor.tier + 1;
        let run = writer.finish(&self.directory, tier, retain_until.unwrap_or(0))?;
        self.policy.load_filter(run)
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
            if self.is_cancelled.load(Ordering::Relaxed) {
                return Err(StorageError::Stopped);
            }
            cursor.entries.clear();
            cursor.end = 0;
            let result = cursor
                .run
                .read_entries(cursor.next_bucket_index, &mut cursor.entries);
            if self.policy.tolerates_loss {
                tolerate_damage(result)?;
            } else {
                result?;
            }
            cursor.next_bucket_index += READ_BUCKET_COUNT;
        }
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
