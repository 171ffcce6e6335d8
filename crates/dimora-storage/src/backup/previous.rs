//! Carries a node's votes over a restore, together with everything that they promise.
//!
//! The journal names blocks and batches that the backup may lack, and that no other node may hold. So
//! a restore takes it only with all that the directory has of them.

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

pub(super) struct PreviousDirectory {
    log: LogReader,
    /// The segments before `log`, which a full archive has not taken. Archived blocks are in their gaps.
    unarchived_log: LogReader,
    last_segment: Option<SegmentScan>,
    journal: JournalContent,
}

impl PreviousDirectory {
    pub fn open(directory: DataDirectory) -> Result<Self> {
        let log = LogReader::open(directory, None)?;
        let heights = log.exclude_segments_before_archived()?;
        let unarchived_log = LogReader::with_segments(log.directory.clone(), None, heights);
        let last_segment = log.activate_last_segment()?;
        let sequences = last_segment.as_ref().map(|scan| scan.sequences);
        let journal = Journal::read(&log.directory, sequences.unwrap_or_default(), false);
        match tolerate_damage(journal)? {
            Some(journal) if !log.directory.contains_file(DAMAGE_MARKER_NAME)? => Ok(Self {
                log,
                unarchived_log,
                last_segment,
                journal,
            }),
            _ => Err(StorageError::LostVotes),
        }
    }

    /// Returns the first heights before `end_height` of the segments that precede archived blocks.
    pub fn list_unarchived_segments(&self, end_height: Height) -> Vec<Height> {
        let mut heights = self.unarchived_log.list_segments();
        heights.retain(|height| *height < end_height);
        heights
    }

    /// Returns the size of the segments with blocks after `height`.
    pub fn measure_blocks(&self, height: Height) -> Result<u64> {
        let heights = self.list_all_segments();
        let count = heights.partition_point(|first_height| *first_height <= height + 1);
        let measure =
            |it: &Height| (self.log.directory).measure_file(&SEGMENT_NAMES.format_name(*it));
        heights[count.saturating_sub(1)..].iter().map(measure).sum()
    }

    fn list_all_segments(&self) -> Vec<Height> {
        [
            self.unarchived_log.list_segments(),
            self.log.list_segments(),
        ]
        .concat()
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
        let (log, first_height) = (&self.unarchived_log, self.log.get_first_height());
        for pair in self.list_all_segments().windows(2) {
            if pair[0] >= first_height || pair[1] <= appender.last_height() + 1 {
                continue;
            }
            // The end of a damaged segment is unknown, so the copy fails at its first unreadable block.
            let scan = tolerate_damage(log.scan_segment(pair[0]))?;
            let scan = scan.filter(|it| it.check_sealed().is_ok());
            let heights = pair[0]..scan.map_or(pair[1], |it| pair[1].min(it.last_height() + 1));
            block_count += append_blocks(log, heights, &mut appender, target, options)?;
        }
        let heights = first_height..self.log.get_last_height() + 1;
        block_count += append_blocks(&self.log, heights, &mut appender, target, options)?;
        if let Some(scan) = &self.last_segment {
            let batches = scan.read_pending_batches()?;
            (batches.iter()).for_each(|(_, batch)| appender.add_batch(batch));
        }
        // A start takes a journal that is ahead of the log for a sign of damage. The marker tells only
        // the core that the log may lack some of its batches.
        appender.publish(target, self.journal.sequences)?;
        target.write_value(LOG_DAMAGE_MARKER_NAME, &appender.last_height())?;
        target.copy_file_as(&self.journal.file, JOURNAL_NAME)?;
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
    appender: &mut LogAppender,
    target: &DataDirectory,
    options: &RestoreOptions<'_>,
) -> Result<u64> {
    if appender.last_height() + 1 < heights.start {
        let start = tolerate_damage(log.read_segment_start(heights.start))?;
        let start = start.ok_or(StorageError::OutdatedBackup(heights.start))?;
        *appender = LogAppender::create(target, start)?;
    }
    let heights = appender.last_height() + 1..heights.end;
    for height in heights.clone() {
        check_cancellation(&options.is_cancelled)?;
        let parent = appender.last_proposal().map_or(Tip::GENESIS, |it| it.tip());
        let block = tolerate_damage(log.read_block(height))?;
        let block = block.filter(|block| block.proposal.parent == parent);
        appender.add_compact_block(&block.ok_or(StorageError::OutdatedBackup(height))?)?;
        (log.read_certificate(height)?).inspect(|it| appender.add_certificate(it));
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
