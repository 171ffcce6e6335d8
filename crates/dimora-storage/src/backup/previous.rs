//! Carries a node's votes over a restore, together with everything that they promise.
//!
//! The journal names blocks and batches that the backup may lack, and that no other node may hold. So
//! a restore takes it only with all that the directory has of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use dimora_types::{Height, SignedProposal, Tip};

use super::RestoreOptions;
use super::options::check_cancellation;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::era::copy_era;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::headers::HeaderStore;
use crate::identity::copy_identity;
use crate::journal::{Journal, JournalContent};
use crate::layout::{DAMAGE_MARKER_NAME, JOURNAL_NAME, LOG_DAMAGE_MARKER_NAME, SEGMENT_NAMES};
use crate::log::{LogAppender, LogReader, SegmentScan};
use crate::outcomes::OutcomeLog;

/// The records of outcomes that are in memory at once.
const OUTCOME_STEP_COUNT: Height = 1024;

pub(super) struct PreviousDirectory {
    pub log: Arc<LogReader>,
    /// If set, its certificates and outcomes are not carried over, since they are those of another result.
    pub has_diverged: bool,
    /// The segments before `log`. Blocks that are archived, or that a snapshot has skipped, are in their gaps.
    earlier_log: LogReader,
    last_segment: Option<SegmentScan>,
    journal: JournalContent,
}

impl PreviousDirectory {
    pub fn open(directory: DataDirectory) -> Result<Self> {
        let log = LogReader::open(directory, None)?;
        let parts = log.split_at_gaps()?;
        let mut heights: Vec<_> = parts
            .iter()
            .flat_map(|(part, _)| part.list_segments())
            .collect();
        heights.extend(log.exclude_segments_before_archived()?);
        let earlier_log = LogReader::with_segments(log.directory.clone(), None, heights);
        let last_segment = log.activate_last_segment()?;
        let sequences = last_segment.as_ref().map(|scan| scan.sequences);
        let journal = Journal::read(&log.directory, sequences.unwrap_or_default(), false);
        match tolerate_damage(journal)? {
            Some(journal) if !log.directory.contains_file(DAMAGE_MARKER_NAME)? => Ok(Self {
                log: Arc::new(log),
                has_diverged: false,
                earlier_log,
                last_segment,
                journal,
            }),
            _ => Err(StorageError::LostVotes),
        }
    }

    /// Returns the size of the segments with blocks after `height`, and of those before a gap.
    pub fn measure_blocks(&self, height: Height) -> Result<u64> {
        let heights = self.log.list_segments();
        let count = heights.partition_point(|first_height| *first_height <= height + 1);
        let earlier_heights = self.earlier_log.list_segments();
        let measure =
            |it: &Height| (self.log.directory).measure_file(&SEGMENT_NAMES.format_name(*it));
        let later_heights = &heights[count.saturating_sub(1)..];
        earlier_heights
            .iter()
            .chain(later_heights)
            .map(measure)
            .sum()
    }

    /// Copies the intact segments before a gap that start where `target` has no block. They may be the only copies.
    fn copy_earlier_segments(
        &self,
        target: &LogReader,
        end_height: Height,
        gap_starts: &mut BTreeSet<Height>,
    ) -> Result<()> {
        let held = target.list_retained_ranges(end_height);
        for first_height in self.earlier_log.list_segments() {
            if first_height >= end_height || held.contains(first_height) {
                continue;
            }
            let scan = tolerate_damage(self.earlier_log.scan_segment(first_height))?;
            if let Some(scan) =
                scan.filter(|it| it.check_sealed().is_ok() && it.last_height() >= first_height)
            {
                target.directory.copy_file(&scan.segment.file)?;
                let heights = first_height..scan.last_height() + 1;
                HeaderStore::open(target.directory.clone())?
                    .add_unconfirmed(std::slice::from_ref(&heights), || Ok(()))?;
                gap_starts.insert(heights.end);
            }
        }
        Ok(())
    }

    /// Copies the outcomes that the restore has not derived. The node's own execution has given them, and no backup
    /// holds them.
    fn copy_outcomes(&self, target: &DataDirectory) -> Result<()> {
        let target_log = LogReader::open(target.clone(), None)?;
        let source = OutcomeLog::open(self.log.directory.clone())?;
        let outcomes = OutcomeLog::open(target.clone())?;
        let mut missing = source
            .read_stored_ranges()?
            .subtract(&outcomes.list_stored_ranges());
        missing.remove(0..target_log.get_first_height());
        for range in missing.as_slice() {
            for start in range.clone().step_by(OUTCOME_STEP_COUNT as usize) {
                for record in
                    source.read_records(start..range.end.min(start + OUTCOME_STEP_COUNT))?
                {
                    let block = tolerate_damage(target_log.find_block(record.summary.height))?;
                    if block.is_some_and(|it| {
                        record.summary.chain_tag == it.record.proposal.digest().truncate()
                    }) {
                        outcomes.insert_record(Arc::unwrap_or_clone(record));
                    }
                }
                outcomes.save_records()?;
            }
        }
        Ok(())
    }

    fn list_all_segments(&self) -> Vec<Height> {
        [self.earlier_log.list_segments(), self.log.list_segments()].concat()
    }

    /// Continues the log of `target` after `last_proposal`, and returns the number of added blocks. The
    /// node's scrub fetches those in between that the directory has pruned or archived.
    pub fn carry_over(
        self,
        target: &DataDirectory,
        last_proposal: Option<Arc<SignedProposal>>,
        options: &RestoreOptions<'_>,
    ) -> Result<u64> {
        let (mut appender, mut block_count) = (LogAppender::create(target, last_proposal)?, 0);
        let target_log = LogReader::open(target.clone(), None)?;
        target_log.load_gaps()?;
        let mut gap_starts = target_log.list_gaps().iter().map(|gap| gap.start).collect();
        self.copy_earlier_segments(&target_log, appender.last_height() + 1, &mut gap_starts)?;
        let (log, first_height) = (&self.earlier_log, self.log.get_first_height());
        for pair in self.list_all_segments().windows(2) {
            if pair[0] >= first_height || pair[1] <= appender.last_height() + 1 {
                continue;
            }
            // The end of a damaged segment is unknown, so the copy fails at its first unreadable block.
            let scan = tolerate_damage(log.scan_segment(pair[0]))?;
            let scan = scan.filter(|it| it.check_sealed().is_ok());
            let heights = pair[0]..scan.map_or(pair[1], |it| pair[1].min(it.last_height() + 1));
            block_count += append_blocks(
                log,
                heights,
                !self.has_diverged,
                &mut appender,
                &mut gap_starts,
                target,
                options,
            )?;
        }
        let heights = first_height..self.log.get_last_height() + 1;
        block_count += append_blocks(
            &self.log,
            heights,
            !self.has_diverged,
            &mut appender,
            &mut gap_starts,
            target,
            options,
        )?;
        if let Some(scan) = &self.last_segment {
            let batches = scan.read_pending_batches()?;
            (batches.iter()).for_each(|(_, batch)| appender.add_batch(batch));
        }
        // A start takes a journal that is ahead of the log for a sign of damage. The marker tells only
        // the core that the log may lack some of its batches.
        appender.publish(target, self.journal.sequences)?;
        // A start ignores the heights at which the log has a block.
        if !gap_starts.is_empty() {
            target_log.write_gaps(gap_starts)?;
        }
        target.write_value(LOG_DAMAGE_MARKER_NAME, &appender.last_height())?;
        target.copy_file_as(&self.journal.file, JOURNAL_NAME)?;
        if !self.has_diverged {
            self.copy_outcomes(target)?;
        }
        copy_identity(&self.log.directory, target)?;
        copy_era(&self.log.directory, target)?;
        Ok(block_count)
    }
}

/// Publishes those of the `heights` of `log` that follow the last block of `appender`, and returns their
/// number. `heights` starts with a segment. `appender` is empty before and after the call.
fn append_blocks(
    log: &LogReader,
    heights: Range<Height>,
    copies_certificates: bool,
    appender: &mut LogAppender,
    gap_starts: &mut BTreeSet<Height>,
    target: &DataDirectory,
    options: &RestoreOptions<'_>,
) -> Result<u64> {
    if appender.last_height() + 1 < heights.start {
        let start = tolerate_damage(log.read_segment_start(heights.start))?;
        let start = start.ok_or(StorageError::OutdatedBackup(heights.start))?;
        gap_starts.insert(appender.last_height() + 1);
        *appender = LogAppender::create(target, start)?;
    }
    let heights = appender.last_height() + 1..heights.end;
    for height in heights.clone() {
        check_cancellation(&options.is_cancelled)?;
        let parent = appender.last_proposal().map_or(Tip::GENESIS, |it| it.tip());
        let block = tolerate_damage(log.read_block(height))?;
        let block = block.filter(|block| block.proposal.parent == parent);
        appender.add_compact_block(&block.ok_or(StorageError::OutdatedBackup(height))?)?;
        if copies_certificates && let Some(certificate) = log.read_certificate(height)? {
            appender.add_certificate(&certificate);
        }
        appender.sync_large_commit()?;
        if height + 1 == heights.end || appender.is_full(options.store.segment_bytes) {
            appender.publish(target, Sequences::default())?;
            *appender = appender.create_successor(target)?;
        }
    }
    if !heights.is_empty() {
        let headers = HeaderStore::open(target.clone())?;
        headers.add_unconfirmed(std::slice::from_ref(&heights), || Ok(()))?;
    }
    Ok(heights.end.saturating_sub(heights.start))
}
