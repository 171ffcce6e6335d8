//! Moves the oldest segments to the archive, and measures its space.
//!
//! Its calls to the archive have no timeout while the store runs, since a slow archive must still take
//! every segment. So a node gives it a thread of its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use dimora_types::Height;

use super::claims::SegmentClaims;
use super::retention::list_excess_segments;
use super::segment_files::{
    record_damaged_blocks, remove_segment, remove_temporary_segment, save_table,
};
use crate::directory::DataDirectory;
use crate::disk::DiskSpace;
use crate::error::{IoContext, Result, tolerate_damage};
use crate::identity::{Purpose, write_identity};
use crate::layout::{IDENTITY_NAME, SEGMENT_NAMES};
use crate::log::SegmentScan;
use crate::reader::Reader;

pub struct Archiver {
    reader: Reader,
    claims: Arc<SegmentClaims>,
    archive: DataDirectory,
    /// `None` if the archive is only read.
    local_segment_count: Option<usize>,
    /// The segments that could not be read. They wait for the scrub, and the others go on.
    unreadable_heights: BTreeSet<Height>,
    /// The last move of a segment has ended with an error.
    has_move_failed: bool,
    /// The last measurement that has succeeded.
    space: Option<DiskSpace>,
}

impl Archiver {
    /// Returns `None` if the store has no archive.
    pub(super) fn new(
        reader: &Reader,
        claims: &Arc<SegmentClaims>,
        local_segment_count: Option<usize>,
    ) -> Option<Self> {
        let mut archive = reader.log.archive.clone()?;
        if let Some(disk) = &reader.settings.archive_disk {
            archive = archive.with_disk(disk.without_timeout());
        }
        Some(Self {
            reader: reader.clone(),
            claims: claims.clone(),
            archive,
            local_segment_count,
            unreadable_heights: BTreeSet::new(),
            has_move_failed: false,
            space: None,
        })
    }

    /// No space is available while moves fail, as on a read-only disk, or while the measurement does, as
    /// on a disconnected one.
    pub fn measure_space(&mut self) -> Result<Option<DiskSpace>> {
        let result = self.archive.disk.get_space();
        let has_failed = self.has_move_failed || result.is_err();
        match result.add_context("measure", "the archive") {
            Ok(space) => self.space = space,
            Err(error) if self.space.is_none() => return Err(error),
            Err(error) => tracing::warn!(%error, "the archive counts as full"),
        }
        let mut space = self.space;
        if let Some(space) = space.as_mut().filter(|_| has_failed) {
            space.available_bytes = 0;
        }
        Ok(space)
    }

    /// Returns true if it has moved a segment.
    pub fn archive_next_segment(&mut self) -> Result<bool> {
        // A process cannot exit while it has a file open on a FUSE mount that hangs.
        self.reader.log.close_idle_archived_segments();
        let Some(local_segment_count) = self.local_segment_count else {
            return Ok(false);
        };
        for heights in list_excess_segments(&self.reader, local_segment_count)? {
            if heights.end > self.claims.get_compacted_below() {
                break;
            }
            let is_damaged = self.reader.state.damage.contains_blocks(&heights);
            if is_damaged && self.unreadable_heights.contains(&heights.start) {
                continue;
            }
            let Ok(_claim) = self.claims.claim_blocks(&heights) else {
                break;
            };
            let result = self.move_segment(&heights);
            self.has_move_failed = result.is_err();
            if !matches!(result, Ok(true)) {
                remove_temporary_segment(&self.archive, heights.start)?;
            }
            if result? {
                return Ok(true);
            }
            self.unreadable_heights.insert(heights.start);
        }
        Ok(false)
    }

    /// A segment that the device cannot read whole stays until it can, or until the scrub has repaired it.
    fn move_segment(&self, heights: &Range<Height>) -> Result<bool> {
        let log = &self.reader.log;
        let archive = &self.archive;
        let first_height = heights.start;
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
            record_damaged_blocks(&self.reader, heights);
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
            self.reader.state.damage.clear_blocks(heights);
        }
        let segment = copy.segment;
        save_table(archive, &segment)?;
        log.add_archived_segment(&segment)?;
        remove_segment(&log.directory, first_height)?;
        log.close_segment(first_height);
        Ok(true)
    }
}
