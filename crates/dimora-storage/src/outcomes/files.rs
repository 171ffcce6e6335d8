//! The files of the outcome log. `outcomes-<first height>.dat` is a list of consecutive block records.
//!
//! Invariant: no two files hold the same height. A write replaces the files that it overlaps or extends.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use dimora_types::Height;
use parking_lot::Mutex;

use super::block_record::BlockRecord;
use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::height_ranges::HeightRanges;
use crate::layout::OUTCOME_NAMES;

/// A file takes no further record at this size, which bounds what a checkpoint writes again.
const TARGET_FILE_BYTES: usize = 1 << 20;
const MAX_CACHED_FILE_COUNT: usize = 4;

pub(super) type Records = Vec<Arc<BlockRecord>>;

pub(super) struct OutcomeFiles {
    directory: DataDirectory,
    first_heights: BTreeSet<Height>,
    /// A file that has not been read since the start counts as reaching the next one. The lock is never held
    /// during I/O.
    pub stored_heights: Arc<Mutex<HeightRanges>>,
    /// The most recently loaded first.
    cache: VecDeque<(Height, Arc<Records>)>,
}

impl OutcomeFiles {
    pub fn open(directory: DataDirectory) -> Result<Self> {
        let first_heights: BTreeSet<_> =
            directory.list_numbers(OUTCOME_NAMES)?.into_iter().collect();
        let first_height = first_heights.first().copied().unwrap_or(Height::MAX);
        let mut files = Self {
            stored_heights: Arc::new(Mutex::new((first_height..Height::MAX).into())),
            first_heights,
            cache: VecDeque::new(),
            directory,
        };
        if let Some(&last_first_height) = files.first_heights.last() {
            files.load_file(last_first_height)?;
        }
        Ok(files)
    }

    /// Notes that the file at `first_height` holds `record_count` records, and no other up to the next file.
    fn record_file_length(&self, first_height: Height, record_count: usize) {
        let mut later_heights = self.first_heights.range(first_height.saturating_add(1)..);
        let next_height = later_heights.next().copied().unwrap_or(Height::MAX);
        let mut stored_heights = self.stored_heights.lock();
        stored_heights.remove(first_height..next_height);
        stored_heights.insert(first_height..first_height.saturating_add(record_count as Height));
    }

    pub fn read_file(&self, first_height: Height) -> Result<Option<Records>> {
        let name = OUTCOME_NAMES.format_name(first_height);
        let records = tolerate_damage(self.directory.read_value::<Records>(&name))?;
        self.record_file_length(first_height, records.as_ref().map_or(0, Vec::len));
        Ok(records)
    }

    /// Returns the records of the intact file that holds `height`, and the index of that height's.
    pub fn find_record(&mut self, height: Height) -> Result<Option<(Arc<Records>, usize)>> {
        let Some(&first_height) = self.first_heights.range(..=height).next_back() else {
            return Ok(None);
        };
        let index = (height - first_height) as usize;
        let records = self.load_file(first_height)?;
        Ok((records.filter(|it| index < it.len())).map(|records| (records, index)))
    }

    fn load_file(&mut self, first_height: Height) -> Result<Option<Arc<Records>>> {
        if let Some((_, records)) = self.cache.iter().find(|(it, _)| *it == first_height) {
            return Ok(Some(records.clone()));
        }
        let records = self.read_file(first_height)?;
        Ok(records.map(|records| self.cache_file(first_height, records)))
    }

    fn cache_file(&mut self, first_height: Height, records: Records) -> Arc<Records> {
        let records = Arc::new(records);
        self.cache.retain(|(other, _)| *other != first_height);
        self.cache.push_front((first_height, records.clone()));
        self.cache.truncate(MAX_CACHED_FILE_COUNT);
        records
    }

    /// Stores `run`, which is not empty and has consecutive heights.
    pub fn write_records(&mut self, run: &[Arc<BlockRecord>]) -> Result<()> {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let mut records = Records::new();
        if let Some((stored, index)) = self.find_record(first.summary.height - 1)?
            && (index + 1 < stored.len() || count_file_records(&stored).is_none())
        {
            records.extend_from_slice(&stored[..=index]);
        }
        records.extend_from_slice(run);
        // The later records of a file stay, unless they follow a block that the log no longer has.
        if let Some((stored, index)) = self.find_record(last.summary.height)?
            && stored[index] == *last
        {
            records.extend_from_slice(&stored[index + 1..]);
        }
        let first_height = records[0].summary.height;
        let heights = first_height..first_height + records.len() as Height;
        let mut replaced: BTreeSet<_> =
            self.first_heights.range(heights.clone()).copied().collect();
        // The last file comes first, so that a crash loses none of the later records.
        for file_records in split_into_files(&records).into_iter().rev() {
            let first_height = file_records[0].summary.height;
            (self.directory).write_value(&OUTCOME_NAMES.format_name(first_height), file_records)?;
            self.first_heights.insert(first_height);
            self.cache_file(first_height, file_records.to_vec());
            replaced.remove(&first_height);
        }
        (replaced.into_iter()).try_for_each(|it| self.remove_file(it))?;
        // The last file may have replaced a longer one.
        if let Some(&last_first_height) = self.first_heights.range(heights.clone()).next_back() {
            self.record_file_length(
                last_first_height,
                (heights.end - last_first_height) as usize,
            );
        }
        self.stored_heights.lock().insert(heights);
        Ok(())
    }

    pub fn list_files(&self) -> Vec<Height> {
        self.first_heights.iter().copied().collect()
    }

    /// Removes the file if it is damaged.
    pub fn scrub_file(&mut self, first_height: Height) -> Result<()> {
        if self.first_heights.contains(&first_height) && self.read_file(first_height)?.is_none() {
            self.remove_file(first_height)?;
        }
        Ok(())
    }

    /// Removes the files whose blocks are all below `first_kept_height`.
    pub fn prune_files(&mut self, first_kept_height: Height) -> Result<()> {
        let mut pruned: Vec<_> =
            (self.first_heights.range(..=first_kept_height).copied()).collect();
        if let Some(kept_height) = pruned.pop() {
            self.stored_heights.lock().remove(0..kept_height);
        }
        pruned.into_iter().try_for_each(|it| self.remove_file(it))
    }

    fn remove_file(&mut self, first_height: Height) -> Result<()> {
        self.first_heights.remove(&first_height);
        self.cache.retain(|(other, _)| *other != first_height);
        (self.directory).remove_file(&OUTCOME_NAMES.format_name(first_height))
    }
}

/// Returns how many of the first `records` fill a file, or `None` if all of them do not.
fn count_file_records(records: &[Arc<BlockRecord>]) -> Option<usize> {
    let mut byte_count = 0;
    let last_index = records.iter().position(|record| {
        byte_count += record.count_bytes();
        byte_count >= TARGET_FILE_BYTES
    });
    last_index.map(|index| index + 1)
}

fn split_into_files(mut records: &[Arc<BlockRecord>]) -> Vec<&[Arc<BlockRecord>]> {
    let mut files = Vec::new();
    while !records.is_empty() {
        let (file, rest) = records.split_at(count_file_records(records).unwrap_or(records.len()));
        files.push(file);
        records = rest;
    }
    files
}
