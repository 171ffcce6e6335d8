//! The files of a data directory that a backup copies, as they were at one moment.

use dimora_types::{ClusterFile, Evidence, Height};

use super::earlier::EarlierBackup;
use super::segments::SegmentPlan;
use super::state_files::StateCandidate;
use super::{BackupOptions, BackupScope};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::EVIDENCE_NAMES;
use crate::log::{ArchiveList, LogReader};

pub(super) struct Source {
    pub state: StateCandidate,
    pub evidence_views: Vec<u64>,
    /// Without the segments before a gap if one of them is damaged, since no peer may be able to repair it.
    pub log: LogReader,
    /// The last block of those segments.
    pub omitted_height: Option<Height>,
    pub plan: SegmentPlan,
}

impl Source {
    /// A running node keeps writing, so the files that refer to the log are read before it.
    pub fn open(
        directory: &DataDirectory,
        cluster: &ClusterFile,
        options: &BackupOptions,
        earlier: &EarlierBackup,
    ) -> Result<Self> {
        let evidence_views = directory.list_numbers(EVIDENCE_NAMES)?;
        let state = StateCandidate::read(directory, cluster)?;
        let log = LogReader::open(directory.clone(), options.archive.clone())?;
        if let (Some(archive), BackupScope::Full) = (&log.archive, options.scope) {
            ArchiveList::check_archive(directory, archive)?;
        }
        log.select_archived_segments()?;
        log.load_gaps()?;
        let mut omitted_height = None;
        if options.scope == BackupScope::Snapshot || !are_earlier_segments_intact(&log)? {
            omitted_height = log.split_at_gaps()?.pop().map(|(_, gap)| gap.start - 1);
        }
        let heights = log.list_segments();
        let stored = state.state.as_ref().ok().and_then(Option::as_ref);
        let checkpoint_height = stored.map_or(0, |state| state.ledger.height());
        // The node may have written another checkpoint, and pruned up to it.
        if heights.is_empty()
            || stored.is_some() && log.get_contiguous_first_height() > checkpoint_height + 1
        {
            return Err(StorageError::MissingBlock(checkpoint_height + 1));
        }
        let plan = match options.scope {
            BackupScope::Full => SegmentPlan::extend_earlier(&log, earlier)?,
            BackupScope::Snapshot => {
                // The checkpoint's own block is kept, because its certificate authenticates the state.
                let count = heights.partition_point(|first| *first <= checkpoint_height);
                SegmentPlan::new(&heights[count.saturating_sub(1)..])
            }
        };
        log.pin_segments(plan.list_copied_heights())?;
        Ok(Self {
            state,
            evidence_views,
            log,
            omitted_height,
            plan,
        })
    }
}

/// Reads the segments before the last gap.
fn are_earlier_segments_intact(log: &LogReader) -> Result<bool> {
    let end_height = log.get_contiguous_first_height();
    for first_height in log
        .list_segments()
        .into_iter()
        .filter(|it| *it < end_height)
    {
        let scan = log.scan_segment(first_height);
        if tolerate_damage(scan.and_then(|scan| scan.check_damage()))?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Copies the intact evidence of `views` that `target` lacks, one file at a time. Returns the names of
/// the intact files in `target`.
pub(super) fn copy_evidence(
    source: &DataDirectory,
    views: &[u64],
    staged: &DataDirectory,
    target: &DataDirectory,
) -> Result<Vec<String>> {
    let read_evidence = |directory: &DataDirectory, view| {
        tolerate_damage(directory.read_value::<Evidence>(&EVIDENCE_NAMES.format_name(view)))
    };
    let mut kept_views = Vec::new();
    for view in target.list_numbers(EVIDENCE_NAMES)? {
        kept_views.extend(read_evidence(target, view)?.map(|_| view));
    }
    for &view in (views.iter()).filter(|view| kept_views.binary_search(view).is_err()) {
        if let Some(evidence) = read_evidence(source, view)? {
            staged.write_value(&EVIDENCE_NAMES.format_name(view), &evidence)?;
        }
    }
    let names = kept_views
        .into_iter()
        .map(|it| EVIDENCE_NAMES.format_name(it));
    Ok(names.collect())
}
