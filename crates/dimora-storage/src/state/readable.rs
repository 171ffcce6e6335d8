//! The part of the state that readers on other threads see. Execution never reads it, so damage
//! here stops no payment: the missing parts are refused until they are rebuilt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dimora_types::{Height, TimeFalls, hash_value};
use parking_lot::Mutex;

use super::history_checkpoint::HistoryCheckpoint;
use super::{EvidenceSet, History};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, catch_damage, tolerate_damage};
use crate::ids::{PageFile, PageFileId};
use crate::index::Run;
use crate::layout::{HISTORY_NAME, HISTORY_RUN_NAMES, PRUNED_MARKER_NAME, SEGMENT_NAMES};
use crate::options::StoreOptions;

/// Set in `lost_height` until the log is open, and the loss can be extended to its end.
const UNBOUNDED_LOSS_FLAG: Height = 1 << 63;

/// Returns `lost_height` without the flag. An earlier release set all bits, and so recorded no height.
fn get_known_height(lost_height: Height) -> Height {
    match lost_height {
        Height::MAX => 0,
        _ => lost_height & !UNBOUNDED_LOSS_FLAG,
    }
}

pub(crate) struct ReadableState {
    /// Holds the history's checkpoint and the evidence.
    pub directory: DataDirectory,
    pub history: History,
    pub evidence: EvidenceSet,
    /// As of the last executed block.
    pub time_falls: TimeFalls,
    /// The height of the durable checkpoint. A restart needs no block up to it.
    pub checkpoint_height: Height,
    /// The blocks below this height are pruned, so history that points at them can go too.
    pub pruned_below: Height,
    /// Whether the marker of pruning exists.
    pub has_pruned: bool,
    /// True if the retention deletes no block.
    pub keeps_history: bool,
    /// The oldest block that any peer claims to hold.
    pub oldest_peer_height: Option<Height>,
    /// The id log and the permanent log of the durable checkpoint, by ascending id.
    pub page_files: Vec<PageFile>,
    /// The page files in which the scrub has found damage.
    pub damaged_page_files: BTreeSet<PageFileId>,
    /// How often the start and the scrub have found damage.
    pub damage_count: u64,
    /// The damaged or missing block for which execution waits.
    pub awaited_height: Option<Height>,
    /// The first unreadable block of each range that the scrub has reported and no repair has
    /// supplied, by the range's end.
    pub damaged_ranges: BTreeMap<Height, Height>,
    /// True once a scrub pass has ended without a failed step.
    pub has_scrubbed_all: bool,
    /// Held while the history's checkpoint is written or the history is replaced.
    pub flush_lock: Arc<Mutex<()>>,
}

impl ReadableState {
    pub fn new(directory: &DataDirectory, history: History) -> Self {
        Self {
            directory: directory.clone(),
            history,
            evidence: EvidenceSet::default(),
            time_falls: TimeFalls::default(),
            checkpoint_height: 0,
            pruned_below: 0,
            has_pruned: false,
            keeps_history: false,
            oldest_peer_height: None,
            page_files: Vec::new(),
            damaged_page_files: BTreeSet::new(),
            damage_count: 0,
            awaited_height: None,
            damaged_ranges: BTreeMap::new(),
            has_scrubbed_all: false,
            flush_lock: Arc::default(),
        }
    }

    /// Records the losses that the start has found, given the blocks of the log. Returns true if one
    /// must be made durable, because no later start would find it.
    pub fn bound_loss(&mut self, first_height: Height, last_height: Height) -> Result<bool> {
        if self.history.lost_height & UNBOUNDED_LOSS_FLAG != 0 {
            self.history.lost_height = get_known_height(self.history.lost_height).max(last_height);
        }
        // Format 2 recorded neither pruning nor the entries that a merge had dropped.
        if self.history.lost_height == 0 && self.history.lacks_chunks() {
            self.history.record_loss(match first_height {
                1 => last_height,
                _ => first_height - 1,
            });
        }
        // Only the first start after an upgrade, or a node that fetches older blocks, lacks the marker.
        if self.has_pruned || !(1..first_height).contains(&self.history.lost_height) {
            return Ok(false);
        }
        self.history.unchecked_height = last_height;
        self.history.check_absent_entries(first_height)
    }

    /// Keeps whatever is intact or may become readable. The other files get the suffix `.damaged`.
    pub fn open(directory: &DataDirectory, options: &StoreOptions) -> Result<Self> {
        let run_directory = directory.with_run_names(HISTORY_RUN_NAMES);
        let mut unlisted_numbers = directory.list_numbers(HISTORY_RUN_NAMES)?;
        // Every backup holds this secret, so it must not reveal the seed.
        let digest = hash_value("dimora/history-secret/1", &options.seed);
        let mut checkpoint = HistoryCheckpoint {
            hash_secret: u128::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
            ..HistoryCheckpoint::default()
        };
        let (mut damage_count, has_pruned) = (0, directory.contains_file(PRUNED_MARKER_NAME)?);
        if directory.contains_value(HISTORY_NAME)? {
            let result = directory.repair_value(HISTORY_NAME);
            let has_read_error = result.as_ref().is_err_and(StorageError::is_unreadable);
            match tolerate_damage(result)? {
                Some(stored) => checkpoint = stored,
                None if has_read_error
                    && (has_pruned || lacks_first_block(directory, options)?) =>
                {
                    return Err(StorageError::UnreadableHistory);
                }
                None => {
                    damage_count += 1;
                    for number in unlisted_numbers.drain(..) {
                        directory.quarantine_file(&HISTORY_RUN_NAMES.format_name(number))?;
                    }
                }
            }
        }
        unlisted_numbers.retain(|number| checkpoint.runs.iter().all(|run| run.number != *number));
        crate::index::remove_runs(&run_directory, &unlisted_numbers)?;

        let (evidence, has_lost_evidence) = EvidenceSet::open(directory)?;
        damage_count += u64::from(evidence.is_incomplete());
        // The runs and an earlier loss are ahead of a log that has lost its newest blocks.
        let known_height = (checkpoint.runs.iter().map(|run| run.retain_until))
            .fold(get_known_height(checkpoint.lost_height), Height::max);
        let (has_damaged_run, read_errors) = check_runs(&run_directory, &mut checkpoint, options)?;
        if has_lost_evidence
            || evidence.count_files() < checkpoint.evidence_count
            || has_damaged_run
        {
            damage_count += 1;
            checkpoint.lost_height = known_height | UNBOUNDED_LOSS_FLAG;
            directory.write_value_with_copy(HISTORY_NAME, &checkpoint)?;
        }
        let mut history = History::open(run_directory, checkpoint, options.uses_threads)?;
        for error in &read_errors {
            history.record_damage(error, 0);
        }
        damage_count += u64::from(!read_errors.is_empty());
        Ok(Self {
            evidence,
            damage_count,
            has_pruned,
            ..Self::new(directory, history)
        })
    }
}

/// Format 2 has no marker of pruning, and neither has a restored snapshot.
fn lacks_first_block(directory: &DataDirectory, options: &StoreOptions) -> Result<bool> {
    let first_heights = directory.list_numbers(SEGMENT_NAMES)?;
    Ok(options.archive.is_none() && first_heights.first().is_some_and(|height| *height > 1))
}

/// Drops the runs that do not open, and verifies the newest ones. Returns true if entries are lost,
/// and the read errors, which may pass.
fn check_runs(
    directory: &DataDirectory,
    checkpoint: &mut HistoryCheckpoint,
    options: &StoreOptions,
) -> Result<(bool, Vec<StorageError>)> {
    let (mut budget_bytes, mut is_damaged) = (options.startup_verification_bytes, false);
    let mut read_errors = Vec::new();
    for index in (0..checkpoint.runs.len()).rev() {
        let descriptor = checkpoint.runs[index];
        let Some(run) = tolerate_damage(Run::open_despite_read_error(directory, descriptor))?
        else {
            directory.quarantine_file(&HISTORY_RUN_NAMES.format_name(descriptor.number))?;
            checkpoint.runs.remove(index);
            is_damaged = true;
            continue;
        };
        if let Some(remaining_bytes) = budget_bytes.checked_sub(descriptor.size_bytes) {
            budget_bytes = remaining_bytes;
            match catch_damage(run.verify_checksums())? {
                Err(error) if error.is_unreadable() => read_errors.push(error),
                result => is_damaged |= result.is_err(),
            }
        }
    }
    Ok((is_damaged, read_errors))
}
