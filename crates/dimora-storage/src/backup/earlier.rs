//! Reads the earlier backup in a target directory, so that the new one keeps only intact files and
//! loses nothing that the earlier one could restore.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use dimora_types::{ClusterFile, Height, Tip};

use super::manifest::Manifest;
use super::options::check_cancellation;
use super::segments::{SegmentSummary, find_certified_height};
use super::{BackupOptions, BackupScope};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::{MANIFEST_NAME, SEGMENT_NAMES};
use crate::log::{LogReader, SegmentScan};
use crate::staging::is_uncommitted;

/// The default stands for an empty directory.
#[derive(Default)]
pub(super) struct EarlierBackup {
    /// Those of the manifest, and of any other segment.
    pub file_names: BTreeSet<String>,
    /// By first height. `None` for a segment that is damaged or missing.
    pub segments: BTreeMap<Height, Option<SegmentSummary>>,
    pub gaps: Vec<Range<Height>>,
    pub last_height: Height,
    /// Of the last block that can be read.
    pub last_tip: Option<Tip>,
    pub certified_height: Height,
}

/// Refuses a `target` that is neither empty nor a backup of `scope`.
pub(super) fn read_earlier_manifest(
    target: &DataDirectory,
    scope: BackupScope,
) -> Result<Option<Manifest>> {
    if !target.contains_file(MANIFEST_NAME)? {
        let other_name = (target.list_files()?.into_iter()).rfind(|name| !is_uncommitted(name));
        return other_name.map_or(Ok(None), |name| Err(StorageError::NonEmptyTarget(name)));
    }
    let manifest = Manifest::read(target)?;
    if manifest.scope != scope {
        return Err(StorageError::OtherScope);
    }
    Ok(Some(manifest))
}

impl EarlierBackup {
    /// Verifies every checksum of the segments in `target`, which the device supplies.
    pub fn read(
        target: &DataDirectory,
        manifest: Manifest,
        cluster: &ClusterFile,
        options: &BackupOptions,
    ) -> Result<Self> {
        let mut earlier = Self {
            file_names: manifest.files.into_iter().map(|(name, _)| name).collect(),
            last_height: manifest.last_height,
            ..Self::default()
        };
        let heights = target.list_numbers(SEGMENT_NAMES)?;
        (earlier.file_names).extend(heights.iter().map(|it| SEGMENT_NAMES.format_name(*it)));
        for name in &earlier.file_names {
            let Some(first_height) = SEGMENT_NAMES.parse_name(name) else {
                continue;
            };
            check_cancellation(&options.is_cancelled)?;
            let file = target.open_file(name);
            let scan = file.and_then(|file| SegmentScan::scan_device(file, first_height));
            let mut summary = None;
            if let Some(scan) = tolerate_damage(scan)? {
                earlier.last_height = earlier.last_height.max(scan.last_height());
                earlier.last_tip =
                    (scan.last_proposal.as_ref().map(|it| it.tip())).or(earlier.last_tip);
                summary = tolerate_damage(SegmentSummary::check_scan(&scan))?;
            }
            earlier.segments.insert(first_height, summary);
        }
        let log = LogReader::with_segments(target.clone(), None, earlier.segments.keys().copied());
        log.load_gaps()?;
        earlier.gaps = log.list_gaps();
        let intact_segments = earlier.segments.iter().filter(|(_, it)| it.is_some());
        let intact_heights = intact_segments.map(|(height, _)| *height);
        let log = LogReader::with_segments(target.clone(), None, intact_heights);
        let last_intact = earlier.segments.values().flatten().next_back();
        let last_height = last_intact.map_or(0, |summary| summary.last.height);
        earlier.certified_height = find_certified_height(&log, cluster, last_height)?;
        Ok(earlier)
    }
}
