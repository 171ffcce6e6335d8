//! The files of a data directory that a backup copies, as they were at one moment.

use dimora_types::{ClusterFile, Evidence, Height};

use super::create::check_cancellation;
use super::{BackupOptions, BackupScope};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::ids::PageFile;
use crate::index::Run;
use crate::log::{LogReader, SegmentScan};
use crate::record::RecordFile;
use crate::state::{
    CHECKPOINT_NAME, Checkpoint, EVIDENCE_NAMES, HISTORY_NAME, HISTORY_RUN_NAMES, StoredHistory,
    StoredState,
};

/// This many of the oldest segments are opened at once, since a running node may prune them.
const MAX_OPEN_SEGMENT_COUNT: usize = 128;

pub(super) struct Source {
    pub state: Option<StoredState>,
    history: Option<StoredHistory>,
    log: LogReader,
    /// The first heights of the segments to copy, with the files that are open already.
    pub segments: Vec<(Height, Option<RecordFile>)>,
    /// The first heights of the earlier backup's segments that stay.
    pub kept_heights: Vec<Height>,
}

impl Source {
    pub fn open(
        directory: &DataDirectory,
        cluster: &ClusterFile,
        options: &BackupOptions,
        earlier_heights: &[Height],
    ) -> Result<Self> {
        let state = StoredState::read(directory, cluster)?;
        // Damage to the history must not prevent a backup of the ledger.
        let history = tolerate_damage(StoredHistory::read(directory))?.flatten();
        let log = LogReader::open(directory.clone(), options.archive.clone())?;
        let mut heights = log.list_segments();
        let checkpoint_height = state.as_ref().map_or(0, |state| state.ledger.height());
        if heights
            .first()
            .is_none_or(|first| *first > checkpoint_height + 1)
        {
            return Err(StorageError::MissingBlock(checkpoint_height + 1));
        }
        let find_segment = |heights: &[Height], height| {
            (heights.partition_point(|first| *first <= height)).saturating_sub(1)
        };
        let mut kept_heights = Vec::new();
        if options.scope == BackupScope::Snapshot {
            // The checkpoint's own block is kept, because its certificate authenticates the state.
            heights.drain(..find_segment(&heights, checkpoint_height));
        } else if let [earlier_first, .., earlier_last] | [earlier_first @ earlier_last] =
            earlier_heights
        {
            // The earlier backup's last segment was still growing. It keeps what the source has pruned.
            let new_heights = heights.split_off(find_segment(&heights, *earlier_last));
            kept_heights.extend(earlier_heights.iter().filter(|it| **it < new_heights[0]));
            heights.retain(|height| height < earlier_first);
            heights.extend(new_heights);
        }
        let mut segments = Vec::new();
        for (index, height) in heights.into_iter().enumerate() {
            let opened = (index < MAX_OPEN_SEGMENT_COUNT).then(|| log.open_segment_file(height));
            segments.push((height, opened.transpose()?.map(|(_, file)| file)));
        }
        Ok(Self {
            state,
            history,
            log,
            segments,
            kept_heights,
        })
    }

    pub fn open_segment(&self, index: usize) -> Result<RecordFile> {
        match &self.segments[index] {
            (_, Some(file)) => Ok(file.clone()),
            (height, None) => Ok(self.log.open_segment_file(*height)?.1),
        }
    }

    /// Returns the files that never change or only grow, with their names in the backup.
    pub fn list_state_files(&self, directory: &DataDirectory) -> Result<Vec<(String, RecordFile)>> {
        let mut files = Vec::new();
        for pages in self.state.iter().flat_map(|state| &state.page_files) {
            files.push((pages.file.name.clone(), pages.file.clone()));
        }
        for run in self.history.iter().flat_map(|history| history.runs.iter()) {
            let name = HISTORY_RUN_NAMES.format_name(run.descriptor.number);
            files.push((name, run.file.clone()));
        }
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let name = EVIDENCE_NAMES.format_name(view);
            if tolerate_damage(directory.read_value::<Evidence>(&name))?.is_some() {
                files.push((name.clone(), directory.open_file(&name)?));
            }
        }
        Ok(files)
    }

    /// Checks the checksums of each copy, and that no block is missing. Returns the last height.
    pub fn copy_segments(
        &self,
        target: &DataDirectory,
        earlier_last_height: Height,
        options: &BackupOptions,
    ) -> Result<Height> {
        let mut last_height = None;
        for (index, (first_height, _)) in self.segments.iter().enumerate() {
            check_cancellation(&options.is_cancelled)?;
            if self
                .kept_heights
                .first()
                .is_some_and(|kept| kept < first_height)
            {
                last_height = last_height.max(Some(earlier_last_height));
            }
            if let Some(height) = last_height.filter(|height| height + 1 < *first_height) {
                return Err(StorageError::BackupGap(height + 1));
            }
            let file = self.open_segment(index)?;
            target.copy_file(&file)?;
            let scan = SegmentScan::scan_file(target.open_file(&file.name)?, *first_height)?;
            scan.check_damage()?;
            scan.segment.file.release_cache();
            last_height = Some(scan.last_height());
        }
        let last_height = last_height.unwrap_or(0);
        if last_height < earlier_last_height {
            return Err(StorageError::OlderSource {
                last_height,
                earlier_last_height,
            });
        }
        match &self.state {
            Some(state) if state.ledger.height() > last_height => {
                Err(StorageError::BackupGap(last_height + 1))
            }
            _ => Ok(last_height),
        }
    }

    /// The first block of the backup.
    fn get_first_height(&self) -> Height {
        let heights = self.segments.iter().map(|(height, _)| height);
        heights.chain(&self.kept_heights).min().map_or(1, |it| *it)
    }

    /// Checks the history's runs that `earlier` lacks. From block 1 a restore derives the history, so
    /// a damaged one is left out. Otherwise it may not replace the intact one of an earlier backup.
    pub fn check_history(&mut self, earlier: &DataDirectory) -> Result<()> {
        let first_height = self.get_first_height();
        let earlier = tolerate_damage(StoredHistory::read(earlier))?.flatten();
        let earlier_runs = earlier.as_ref().map_or(&[][..], |history| &history.runs);
        let is_new = |run: &&Run| earlier_runs.iter().all(|it| it.file.salt != run.file.salt);
        let runs = self.history.iter().flat_map(|history| history.runs.iter());
        let checked = runs.filter(is_new).try_for_each(Run::verify_checksums);
        let has_damaged_run = tolerate_damage(checked)?.is_none();
        if first_height == 1 {
            self.history.take_if(|_| has_damaged_run);
            return Ok(());
        }
        let is_complete = |history: &StoredHistory| history.checkpoint.lost_height < first_height;
        let is_intact = !has_damaged_run && self.history.as_ref().is_some_and(is_complete);
        if !is_intact && earlier.as_ref().is_some_and(is_complete) {
            return Err(StorageError::DamagedHistory);
        }
        Ok(())
    }

    /// Checks the files of the id log that `earlier` lacks. From block 1 a restore derives the state, so
    /// a checkpoint with a damaged id log is left out.
    pub fn check_id_log(&mut self, earlier: &DataDirectory) -> Result<()> {
        let page_files = self.state.iter().flat_map(|state| &state.page_files);
        let checked = page_files
            .filter(|pages| !has_copy(earlier, &pages.file.name, &pages.file))
            .try_for_each(PageFile::verify_digest);
        if self.get_first_height() > 1 {
            return checked;
        }
        if tolerate_damage(checked)?.is_none() {
            self.state = None;
        }
        Ok(())
    }

    pub fn write_checkpoints(&self, target: &DataDirectory) -> Result<()> {
        if let Some(history) = &self.history {
            target.write_value(HISTORY_NAME, &history.checkpoint)?;
        }
        if let Some(state) = &self.state {
            let checkpoint = Checkpoint::new(state.checkpoint.last_proposal.clone(), &state.ledger);
            target.write_value(CHECKPOINT_NAME, &checkpoint)?;
        }
        Ok(())
    }
}

/// Returns true if the file `name` in `backup` is a whole copy of `file`.
pub(super) fn has_copy(backup: &DataDirectory, name: &str, file: &RecordFile) -> bool {
    let copy = backup.open_file(name);
    copy.is_ok_and(|it| it.salt == file.salt && it.get_size().ok() == file.get_size().ok())
}
