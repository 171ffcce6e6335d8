//! Builds a backup's log from the intact segments of the earlier backup and from the source's.
//!
//! Invariant: the result holds every block of the earlier backup, and ends in the source's last block. It is one
//! hash chain, except where a snapshot has left a gap in the log of the source.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use dimora_types::{BlockCertificate, BlockCertificateError, ClusterFile, Height, Tip};

use super::BackupOptions;
use super::earlier::EarlierBackup;
use super::options::check_cancellation;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::SEGMENT_NAMES;
use crate::log::{LogAppender, LogReader, SegmentScan, read_start};

/// The ends of a segment without damage.
#[derive(Clone, Copy)]
pub(super) struct SegmentSummary {
    parent: Tip,
    pub last: Tip,
}

impl SegmentSummary {
    pub fn check_scan(scan: &SegmentScan) -> Result<Self> {
        scan.check_sealed()?;
        let parent = read_start(&scan.segment.file)?;
        scan.segment.file.release_cache();
        Ok(Self {
            parent: parent.map_or(Tip::GENESIS, |proposal| proposal.tip()),
            last: (scan.last_proposal.as_ref()).map_or(Tip::GENESIS, |proposal| proposal.tip()),
        })
    }
}

pub(super) struct SegmentPlan {
    /// The segments of the new backup by first height: with a summary if the earlier backup's file stays,
    /// and without one if the source's is copied. It is never empty.
    segments: BTreeMap<Height, Option<SegmentSummary>>,
    /// The first heights of those that follow a gap.
    gap_ends: BTreeSet<Height>,
}

impl SegmentPlan {
    /// Copies every segment of `source_heights`, which is not empty.
    pub fn new(source_heights: &[Height]) -> Self {
        Self {
            segments: source_heights.iter().map(|it| (*it, None)).collect(),
            gap_ends: BTreeSet::new(),
        }
    }

    /// Goes back from the last segment of `source`, and copies only what `earlier` lacks.
    pub fn extend_earlier(source: &LogReader, earlier: &EarlierBackup) -> Result<Self> {
        let (source_heights, source_gaps) = (source.list_segments(), source.list_gaps());
        let mut plan = Self::new(&source_heights[source_heights.len() - 1..]);
        loop {
            let end_height = plan.segments.keys().next().copied().unwrap_or(1);
            let kept = earlier.segments.range(..end_height).next_back();
            let source_count = source_heights.partition_point(|it| *it < end_height);
            let copied_height = source_heights[..source_count].last().copied();
            let find_gap_start = |gaps: &[Range<Height>]| {
                let gap = gaps.iter().find(|gap| gap.contains(&(end_height - 1)));
                gap.map(|gap| gap.start)
            };
            // The height after the last block before `end_height` that the source holds.
            let copied_end =
                copied_height.map(|_| find_gap_start(&source_gaps).unwrap_or(end_height));
            let (height, summary, segment_end) = match (kept, copied_height.zip(copied_end)) {
                (Some((&height, Some(summary))), copied)
                    if copied.is_none_or(|(_, end)| summary.last.height + 1 >= end) =>
                {
                    (height, Some(*summary), summary.last.height + 1)
                }
                (Some((&height, None)), copied) if copied.is_none_or(|(_, end)| end <= height) => {
                    return Err(StorageError::DamagedBackup(
                        SEGMENT_NAMES.format_name(height),
                    ));
                }
                (_, Some((height, end))) => (height, None, end),
                (_, None) => return Ok(plan),
            };
            if segment_end < end_height {
                // Only a block in common shows that the earlier backup is of the source's chain.
                let is_linked =
                    segment_end <= earlier.last_height || copied_end >= Some(segment_end);
                let is_skipped =
                    copied_end.is_some() || find_gap_start(&earlier.gaps) == Some(segment_end);
                if !(is_linked && is_skipped) {
                    return Err(StorageError::BackupGap(segment_end));
                }
                plan.gap_ends.insert(end_height);
            }
            plan.segments.insert(height, summary);
        }
    }

    /// Returns the oldest block after the last gap.
    pub fn get_first_height(&self) -> Height {
        let first_height = self.gap_ends.last().or(self.segments.keys().next());
        first_height.copied().unwrap_or(1)
    }

    pub fn list_copied_heights(&self) -> impl Iterator<Item = Height> {
        let copied = self
            .segments
            .iter()
            .filter(|(_, summary)| summary.is_none());
        copied.map(|(height, _)| *height)
    }

    pub fn list_kept_names(&self) -> impl Iterator<Item = String> {
        let kept = self
            .segments
            .iter()
            .filter(|(_, summary)| summary.is_some());
        kept.map(|(height, _)| SEGMENT_NAMES.format_name(*height))
    }

    /// Copies from `source` into `staged`, beside the kept files in `target`. Returns the new log and
    /// its last height.
    pub fn copy_segments(
        &self,
        source: &LogReader,
        staged: &DataDirectory,
        target: &DataDirectory,
        options: &BackupOptions,
    ) -> Result<(LogReader, Height)> {
        let (heights, kept_files) = (self.segments.keys().copied(), Some(target.clone()));
        let log = LogReader::with_segments(staged.clone(), kept_files, heights);
        let mut previous: Option<Tip> = None;
        let mut gap_starts = BTreeSet::new();
        for (&first_height, kept) in &self.segments {
            check_cancellation(&options.is_cancelled)?;
            if let Some(last) = previous.take_if(|_| self.gap_ends.contains(&first_height)) {
                gap_starts.insert(last.height + 1);
            }
            if let Some(last) = previous.filter(|last| last.height + 1 < first_height) {
                return Err(StorageError::BackupGap(last.height + 1));
            }
            let summary = kept.map_or_else(|| copy_segment(source, staged, first_height), Ok)?;
            if let Some(mut last) = previous {
                if last.height >= first_height {
                    last = log.find_block(first_height - 1)?.record.proposal.tip();
                }
                if last != summary.parent {
                    return Err(StorageError::DivergentSource(last.height));
                }
            }
            previous = Some(summary.last);
        }
        if !gap_starts.is_empty() {
            log.write_gaps(gap_starts)?;
        }
        Ok((log, previous.map_or(0, |last| last.height)))
    }
}

/// Leaves out an unfinished last commit. If that held a block of a sealed segment, a gap shows it.
fn copy_segment(
    source: &LogReader,
    staged: &DataDirectory,
    first_height: Height,
) -> Result<SegmentSummary> {
    let (_, file) = source.open_segment_file(first_height)?;
    staged.copy_file(&file)?;
    let scan = SegmentScan::scan_device(staged.open_file(&file.name)?, first_height)?;
    scan.check_damage()?;
    if scan.valid_bytes < scan.segment.file.get_size()? {
        scan.segment.file.set_size(scan.valid_bytes)?;
        scan.segment.file.sync()?;
    }
    SegmentSummary::check_scan(&scan)
}

/// Fails if `log` has another block than the one of `tip`, whose digest covers all blocks before it.
pub(super) fn check_same_chain(log: &LogReader, tip: Tip) -> Result<()> {
    let proposal = match log.list_segments().contains(&(tip.height + 1)) {
        true => log.read_segment_start(tip.height + 1)?,
        false => Some(log.find_block(tip.height)?.record.proposal),
    };
    if proposal.is_none_or(|proposal| proposal.tip() != tip) {
        return Err(StorageError::DivergentSource(tip.height));
    }
    Ok(())
}

/// The cluster file may be older than the node's keys, so a certificate counts unless the file
/// shows that no restore will accept it.
fn is_usable(
    log: &LogReader,
    cluster: &ClusterFile,
    certificate: &BlockCertificate,
) -> Result<bool> {
    let block = tolerate_damage(log.find_block(certificate.header.height))?;
    let is_refused = matches!(
        certificate.verify(cluster.committee()),
        Err(BlockCertificateError::TooFewReplies { .. } | BlockCertificateError::RevokedKey { .. })
    );
    let digest = block.map(|block| block.record.proposal.digest());
    Ok(!is_refused && digest == Some(certificate.header.chain_hash))
}

/// Returns the last height up to `last_height` at which a restore of `log` can end, or 0.
pub(super) fn find_certified_height(
    log: &LogReader,
    cluster: &ClusterFile,
    last_height: Height,
) -> Result<Height> {
    for height in (log.get_contiguous_first_height()..=last_height).rev() {
        if let Some(certificate) = log.read_certificate(height)?
            && is_usable(log, cluster, &certificate)?
        {
            return Ok(height);
        }
    }
    Ok(0)
}

/// Asks the nodes for a certificate of the last block unless `log` has one: a certificate reaches the
/// source's disk after its block, and never if the node stops in between. Returns the last certified
/// height, and fails if that is below `required_height`.
pub(super) fn ensure_certificate(
    log: &LogReader,
    cluster: &ClusterFile,
    required_height: Height,
    last_height: Height,
    options: &BackupOptions,
) -> Result<Height> {
    let certified_height = find_certified_height(log, cluster, last_height)?;
    let mut heights = vec![last_height, required_height];
    heights.dedup();
    for height in heights.into_iter().filter(|it| *it > certified_height) {
        if let Some(certificate) = (options.fetch_certificate)(height)
            && certificate.header.height == height
            && is_usable(log, cluster, &certificate)?
        {
            let scan = log.scan_segment(log.list_segments().pop().unwrap_or(1))?;
            let mut appender = LogAppender::resume(&scan)?;
            appender.add_certificate(&certificate);
            appender.commits.write_commit(scan.sequences)?;
            appender.commits.file.sync()?;
            return Ok(height);
        }
    }
    if certified_height < required_height {
        return Err(StorageError::UncertifiedBackup(required_height));
    }
    Ok(certified_height)
}
