//! Opens the account history and the evidence after any stop, and records what they have lost.

use dimora_types::{Height, hash_value};

use super::evidence::EvidenceStore;
use super::history::History;
use super::history_checkpoint::HistoryCheckpoint;
use super::history_store::HistoryStore;
use super::shared::SharedState;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, catch_damage, tolerate_damage};
use crate::index::{Run, remove_runs};
use crate::layout::{HISTORY_NAME, HISTORY_RUN_NAMES, PRUNED_MARKER_NAME, SEGMENT_NAMES};
use crate::log::LogReader;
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

/// Records the losses that the start has found, given the blocks of the log.
pub(crate) fn bound_history_loss(state: &SharedState, log: &LogReader) -> Result<()> {
    let (first_height, last_height) = (log.get_first_height(), log.get_last_height());
    let mut history = state.history.lock_entries();
    if history.lost_height & UNBOUNDED_LOSS_FLAG != 0 {
        history.lost_height = get_known_height(history.lost_height).max(last_height);
    }
    // Format 2 recorded neither pruning nor the entries that a merge had dropped.
    if history.lost_height == 0 && history.lacks_chunks() {
        history.record_loss(match first_height {
            1 => last_height,
            _ => first_height - 1,
        });
    }
    // Only the first start after an upgrade, or a node that fetches older blocks, lacks the marker.
    if state.retention.has_pruned() || !(1..first_height).contains(&history.lost_height) {
        return Ok(());
    }
    // The search takes a chunk that a fetch has replaced for a hole.
    if log.is_after_format_2(first_height)? {
        return Ok(());
    }
    history.unchecked_height = last_height;
    drop(history);
    check_absent_entries(state, first_height)
}

/// Searches the unchecked entries for holes, and makes a loss durable, since no later start would find it.
pub(crate) fn check_absent_entries(state: &SharedState, first_height: Height) -> Result<()> {
    let has_new_loss = (state.history.lock_entries()).check_absent_entries(first_height)?;
    if has_new_loss {
        state.write_history_checkpoint()?;
    }
    Ok(())
}

/// Keeps whatever is intact or may become readable. The other files get the suffix `.damaged`.
pub(super) fn open_shared_state(
    directory: &DataDirectory,
    options: &StoreOptions,
) -> Result<SharedState> {
    let run_directory = directory.with_run_names(HISTORY_RUN_NAMES);
    let mut unlisted_numbers = directory.list_numbers(HISTORY_RUN_NAMES)?;
    // Every backup holds this secret, so it must not reveal the seed.
    let digest = hash_value("dimora/history-secret/1", &options.seed);
    let mut checkpoint = HistoryCheckpoint {
        hash_secret: u128::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
        ..HistoryCheckpoint::default()
    };
    let has_pruned = directory.contains_file(PRUNED_MARKER_NAME)?;
    let mut damage_count = 0;
    if directory.contains_value(HISTORY_NAME)? {
        let result = directory.repair_value(HISTORY_NAME);
        let has_read_error = result.as_ref().is_err_and(StorageError::is_unreadable);
        match tolerate_damage(result)? {
            Some(stored) => checkpoint = stored,
            None if has_read_error && (has_pruned || lacks_first_block(directory, options)?) => {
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
    remove_runs(&run_directory, &unlisted_numbers)?;

    let (evidence, has_lost_evidence) = EvidenceStore::open(directory)?;
    damage_count += u64::from(evidence.is_incomplete());
    // The runs and an earlier loss are ahead of a log that has lost its newest blocks.
    let known_height = (checkpoint.runs.iter().map(|run| run.retain_until))
        .fold(get_known_height(checkpoint.lost_height), Height::max);
    let (has_damaged_run, errors) = check_runs(&run_directory, &mut checkpoint, options)?;
    if has_lost_evidence || evidence.count_files() < checkpoint.evidence_count || has_damaged_run {
        damage_count += 1;
        checkpoint.lost_height = known_height | UNBOUNDED_LOSS_FLAG;
        directory.write_value_with_copy(HISTORY_NAME, &checkpoint)?;
    }
    let mut history = History::open(run_directory, checkpoint, options.uses_threads)?;
    for error in &errors {
        history.record_damage(error, 0);
    }
    damage_count += u64::from(errors.iter().any(StorageError::is_unreadable));
    let state = SharedState::new(HistoryStore::new(directory, history, evidence));
    state.retention.set_pruned(has_pruned);
    (0..damage_count).for_each(|_| state.damage.count_finding());
    Ok(state)
}

/// Format 2 has no marker of pruning, and neither has a restored snapshot.
fn lacks_first_block(directory: &DataDirectory, options: &StoreOptions) -> Result<bool> {
    let first_heights = directory.list_numbers(SEGMENT_NAMES)?;
    Ok(options.archive.is_none() && first_heights.first().is_some_and(|height| *height > 1))
}

/// Drops the runs that do not open, and verifies the newest ones. Returns true if entries are lost,
/// and the errors of the runs that stay.
fn check_runs(
    directory: &DataDirectory,
    checkpoint: &mut HistoryCheckpoint,
    options: &StoreOptions,
) -> Result<(bool, Vec<StorageError>)> {
    let (mut budget_bytes, mut is_damaged) = (options.startup_verification_bytes, false);
    let mut errors = Vec::new();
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
                Err(error) if error.is_unreadable() => errors.push(error),
                Err(error) => {
                    is_damaged = true;
                    errors.push(error);
                }
                Ok(()) => {}
            }
        }
    }
    Ok((is_damaged, errors))
}
