//! Background work on sealed segments: tables, compaction, scrub, repair, archiving and pruning.
//!
//! It has no clock or thread of its own. The caller runs one step at a time and sets the pace.

mod adoption;
mod compaction;
mod history_rebuild;
mod repair;
mod scrub;
mod state_scrub;

use std::collections::BTreeSet;
use std::ops::Range;

use dimora_types::{Committee, Height, PruningPermission, Timestamp};
use history_rebuild::HistoryRebuild;
pub use repair::{RepairError, RepairSource};
pub use scrub::ScrubStep;
use state_scrub::StateCursor;

use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::disk::DiskSpace;
use crate::error::{IoContext, Result, StorageError, tolerate_damage};
use crate::identity::{Purpose, write_identity};
use crate::layout::{
    BACKUP_TIME_NAMES, IDENTITY_NAME, PRUNED_MARKER_NAME, SEGMENT_NAMES, TABLE_NAMES,
};
use crate::log::{ArchiveList, LogAppender, LogReader, Segment, SegmentScan, UncheckedSegments};
use crate::reader::Reader;
use crate::state::reread_evidence;

/// A segment with fewer blocks has filled within seconds. At that rate the log would displace the
/// id index from the page cache, so its pages are released for reuse.
const MIN_CACHED_SEGMENT_BLOCK_COUNT: u64 = 1024;

/// What happens to sealed segments, oldest first, once more than `local_segment_count` are in
/// the data directory. One that is smaller than the segment size counts as that fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    #[default]
    KeepAll,
    /// They move to the archive, and stay readable.
    Archive { local_segment_count: usize },
    /// They are deleted, with the account history that points into them, as far as
    /// [`Maintenance::set_pruning_permission`] allows.
    Prune { local_segment_count: usize },
}

pub struct Maintenance {
    reader: Reader,
    retention: Retention,
    pruning_permission: PruningPermission,
    /// The pass goes from new to old, and has visited the blocks from this height on.
    scrubbed_from: Height,
    /// The value of `scrubbed_from` before a step out of turn.
    interrupted_from: Option<Height>,
    /// True if a step of this pass has failed, and so may have skipped a file.
    has_step_failed: bool,
    /// The pass ends with the id log and the history.
    state_cursor: StateCursor,
    /// The segments below this height need no table from memory and no compaction.
    processed_below: Height,
    history_rebuild: Option<HistoryRebuild>,
    /// A rebuild has left the id log damaged, so another waits until the scrub finds damage again.
    has_id_log_repair_failed: bool,
    unchecked_segments: Option<UncheckedSegments>,
    /// The keys against which an unchecked segment is verified.
    committee: Committee,
    /// The segments that could not be read for the archive. They wait for the scrub, and the others go on.
    unreadable_heights: BTreeSet<Height>,
    /// The last move of a segment to the archive has ended with an error.
    has_move_failed: bool,
    /// The last measurement that has succeeded.
    archive_space: Option<DiskSpace>,
}

impl Maintenance {
    /// A store must have at most one.
    pub fn new(reader: Reader, retention: Retention) -> Result<Self> {
        if matches!(retention, Retention::Archive { .. }) && reader.log.archive.is_none() {
            return Err(StorageError::MissingArchive);
        }
        let keeps_history = !matches!(retention, Retention::Prune { .. });
        reader.state.lock().keeps_history = keeps_history;
        if !keeps_history && reader.get_first_height() > 1 {
            // A restored snapshot, or a directory of format 2, has no marker yet.
            set_pruned_marker(&reader, true)?;
            if reader.log.archive.is_none() {
                ArchiveList::remove_list(&reader.log.directory)?;
            }
        }
        let processed_below = reader.log.list_segments().pop().unwrap_or(0);
        Ok(Self {
            unchecked_segments: reader.log.archive.clone().map(UncheckedSegments::new),
            committee: reader.settings.cluster.committee().clone(),
            reader,
            retention,
            pruning_permission: PruningPermission::UNLIMITED,
            scrubbed_from: Height::MAX,
            interrupted_from: None,
            has_step_failed: false,
            state_cursor: StateCursor::default(),
            processed_below,
            history_rebuild: None,
            unreadable_heights: BTreeSet::new(),
            has_move_failed: false,
            archive_space: None,
            has_id_log_repair_failed: false,
        })
    }

    /// Sets the keys for the archive's unchecked segments. The default is the cluster file of the start.
    pub fn set_committee(&mut self, committee: Committee) {
        self.committee = committee;
    }

    /// Limits [`Retention::Prune`] to what the ledger's retention rule lets this node delete.
    pub fn set_pruning_permission(&mut self, permission: PruningPermission) {
        self.pruning_permission = permission;
    }

    pub fn get_disk_space(&self) -> Result<Option<DiskSpace>> {
        self.reader
            .log
            .directory
            .disk
            .get_space()
            .add_context("measure", "the data directory")
    }

    /// Returns `None` without an archive too. No space is available while moves fail, as on a read-only
    /// disk, or while the measurement does, as on a disconnected one.
    pub fn get_archive_space(&mut self) -> Result<Option<DiskSpace>> {
        let archive = self.reader.log.archive.as_ref();
        let result = archive.map_or(Ok(None), |it| it.disk.get_space());
        let has_failed = self.has_move_failed || result.is_err();
        match result.add_context("measure", "the archive") {
            Ok(space) => self.archive_space = space,
            Err(error) if self.archive_space.is_none() => return Err(error),
            Err(error) => tracing::warn!(%error, "the archive counts as full"),
        }
        let mut space = self.archive_space;
        if let Some(space) = space.as_mut().filter(|_| has_failed) {
            space.available_bytes = 0;
        }
        Ok(space)
    }

    /// Updates [`Reader::get_last_backup_time`], which another process sets.
    pub fn read_backup_time(&self) -> Result<()> {
        let mut times = self.reader.log.directory.list_numbers(BACKUP_TIME_NAMES)?;
        *self.reader.last_backup_time.lock() = times.pop().map(Timestamp);
        Ok(())
    }

    /// Reads the files of the missing evidence again, since a read error may have passed.
    pub fn reread_evidence(&self) {
        reread_evidence(&self.reader.state);
    }

    /// Compacts newly sealed segments, saves their tables, and applies the retention to at most
    /// one segment. Returns true if it moved or deleted one.
    pub fn process_sealed_segments(&mut self) -> Result<bool> {
        let log = &self.reader.log;
        let ranges = log.list_sealed_ranges();
        for heights in ranges
            .iter()
            .filter(|heights| heights.start >= self.processed_below)
        {
            // Both are optional, and a full disk must not keep the retention from freeing space. The
            // scrub repairs any damage.
            if let Err(error) = self.optimize_segment(heights) {
                tracing::warn!(?heights, %error, "a sealed segment is not compacted");
                let name = SEGMENT_NAMES.format_name(heights.start);
                log.directory.remove_temporary_file(&name)?;
            }
        }
        self.processed_below = ranges.last().map_or(self.processed_below, |last| last.end);
        let (Retention::Archive {
            local_segment_count,
        }
        | Retention::Prune {
            local_segment_count,
        }) = self.retention
        else {
            return Ok(false);
        };
        let local_heights = log.directory.list_numbers(SEGMENT_NAMES)?;
        let is_local =
            |heights: &&Range<Height>| local_heights.binary_search(&heights.start).is_ok();
        let local_ranges: Vec<_> = ranges.iter().filter(is_local).collect();
        let segment_bytes = self.reader.settings.options.segment_bytes;
        let mut remaining_bytes = segment_bytes.saturating_mul(local_segment_count as u64);
        let mut excess_count = local_ranges.len();
        while excess_count > 0 && remaining_bytes > 0 {
            excess_count -= 1;
            let name = SEGMENT_NAMES.format_name(local_ranges[excess_count].start);
            // An error here must not keep the retention from freeing space.
            let size_bytes = log.directory.measure_file(&name).unwrap_or(0);
            remaining_bytes = remaining_bytes.saturating_sub(size_bytes.min(segment_bytes));
        }
        for &heights in &local_ranges[..excess_count] {
            // A start replays the blocks after the checkpoint, and the archive may not be usable then.
            if heights.end > self.reader.state.lock().checkpoint_height {
                break;
            }
            let (Retention::Archive { .. }, Some(archive)) = (self.retention, &log.archive) else {
                return Ok(self.can_delete_segment(heights) && self.prune_segment(heights)?);
            };
            let is_damaged = (self.reader.state.lock().damaged_ranges).contains_key(&heights.end);
            if is_damaged && self.unreadable_heights.contains(&heights.start) {
                continue;
            }
            let result = self.archive_segment(heights, archive);
            self.has_move_failed = result.is_err();
            if !matches!(result, Ok(true)) {
                remove_temporary_segment(archive, heights.start)?;
            }
            if result? {
                return Ok(true);
            }
            self.unreadable_heights.insert(heights.start);
        }
        Ok(false)
    }

    fn optimize_segment(&self, heights: &Range<Height>) -> Result<()> {
        let log = &self.reader.log;
        self.compact_segment(heights.clone())?;
        if let Some(segment) = log.get_cached_segment(heights.start) {
            save_table(&log.directory, &segment)?;
            if heights.end - heights.start < MIN_CACHED_SEGMENT_BLOCK_COUNT {
                segment.file.release_cache();
            }
        }
        Ok(())
    }

    /// A segment that the device cannot read whole stays until it can, or until the scrub has repaired it.
    fn archive_segment(&self, heights: &Range<Height>, archive: &DataDirectory) -> Result<bool> {
        let (log, first_height) = (&self.reader.log, heights.start);
        let name = SEGMENT_NAMES.format_name(first_height);
        if !archive.contains_value(IDENTITY_NAME)? {
            let settings = &self.reader.settings;
            let owner = settings.options.owner.as_ref();
            write_identity(archive, Purpose::Archive, &settings.cluster, owner)?;
        }
        let copy_segment = || {
            let file = log.directory.open_file(&name)?;
            // The file that it displaces may be the only intact one.
            if log.is_unchecked_segment(first_height) {
                SegmentScan::scan_device(file.clone(), first_height)?.check_sealed()?;
            }
            // A full archive keeps its file until the replacement is written.
            let copy = archive.create_copy(&file, &name)?;
            log.quarantine_unchecked_segment(first_height)?;
            archive.publish_file(&copy).map(|()| file)
        };
        let Some(file) = tolerate_damage(copy_segment())? else {
            self.record_damage(heights);
            return Ok(false);
        };
        let copy = SegmentScan::scan_device(archive.open_file(&name)?, first_height)?;
        if let Err(error) = copy.check_sealed()
            && SegmentScan::scan_file(file, first_height)?
                .check_sealed()
                .is_ok()
        {
            return Err(error);
        }
        if copy.check_sealed().is_ok() && copy.last_height() + 1 >= heights.end {
            self.clear_damage(heights);
        }
        let segment = copy.segment;
        save_table(archive, &segment)?;
        log.add_archived_segment(&segment)?;
        // This closes the local file, so that removing it frees its space.
        log.insert_segment(segment);
        remove_segment(&log.directory, first_height)?;
        Ok(true)
    }

    fn can_delete_segment(&self, heights: &Range<Height>) -> bool {
        let log = &self.reader.log;
        let later_heights = (log.list_segments().into_iter()).filter(|it| *it >= heights.end);
        // A segment that cannot be measured counts as empty, which only keeps more of the log.
        let mut later_sizes = later_heights.map(|height| {
            let name = SEGMENT_NAMES.format_name(height);
            log.directory.measure_file(&name).unwrap_or(0)
        });
        let mut later_bytes = 0;
        while !self.pruning_permission.can_delete(heights.end, later_bytes) {
            let Some(size_bytes) = later_sizes.next() else {
                return false;
            };
            later_bytes += size_bytes;
        }
        true
    }

    fn prune_segment(&self, heights: &Range<Height>) -> Result<bool> {
        if let Err(error) = set_pruned_marker(&self.reader, true) {
            tracing::warn!(%error, "the node prunes although it cannot record that yet");
        }
        self.reader.log.forget_segment(heights.start);
        self.clear_damage(&(0..heights.end));
        self.reader.state.lock().pruned_below = self.reader.log.get_first_height();
        self.reader.headers.prune_files(heights.end)?;
        remove_segment(&self.reader.log.directory, heights.start)?;
        Ok(true)
    }
}

fn set_pruned_marker(reader: &Reader, has_pruned: bool) -> Result<()> {
    if reader.state.lock().has_pruned != has_pruned {
        let directory = &reader.log.directory;
        let is_history_unchecked = reader.state.lock().history.unchecked_height > 0;
        match has_pruned {
            // Without the file, the next start checks the history again.
            true if is_history_unchecked => {}
            true => directory.write_value(PRUNED_MARKER_NAME, &())?,
            false => directory.remove_file(PRUNED_MARKER_NAME)?,
        }
        reader.state.lock().has_pruned = has_pruned;
        directory.sync()?;
    }
    Ok(())
}

/// Replaces a sealed segment with the one that `appender` has written.
fn install_segment(
    log: &LogReader,
    directory: &DataDirectory,
    mut appender: LogAppender,
) -> Result<()> {
    let segment = appender.publish(directory, Sequences::default())?;
    save_table(directory, &segment)?;
    if !std::ptr::eq(directory, &log.directory) {
        log.add_archived_segment(&segment)?;
    }
    log.insert_segment(segment);
    Ok(())
}

fn save_table(directory: &DataDirectory, segment: &Segment) -> Result<()> {
    let name = TABLE_NAMES.format_name(segment.first_height);
    directory.write_value(&name, &(segment.file.salt, &segment.table))
}

fn remove_temporary_segment(directory: &DataDirectory, first_height: Height) -> Result<()> {
    directory.remove_temporary_file(&SEGMENT_NAMES.format_name(first_height))?;
    directory.remove_temporary_file(&TABLE_NAMES.format_name(first_height))
}

fn remove_segment(directory: &DataDirectory, first_height: Height) -> Result<()> {
    directory.remove_file(&TABLE_NAMES.format_name(first_height))?;
    directory.remove_file(&SEGMENT_NAMES.format_name(first_height))?;
    directory.sync()
}
