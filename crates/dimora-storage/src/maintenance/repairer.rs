//! Rewrites a sealed segment from its intact blocks and those that a peer supplies.
//!
//! The peer is not trusted. The new segment replaces the old one only if its hash chain ends in
//! the proposal with which the next segment starts. Beyond [`MAX_UNPROVED_SEGMENT_COUNT`] that is
//! checked before any further block is written, so that a forged chain cannot fill the disk (T4).

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{ChainError, Committee, Height, SignedProposal, Tip, admit_proposal};

use super::claims::SegmentClaims;
use super::pruner::set_pruned_marker;
use super::repair_source::{RepairError, RepairSource, fetch_block};
use super::retention::list_excess_segments;
use super::scrubber::DEFAULT_GAP_BLOCK_COUNT;
use super::segment_files::{install_segment, remove_temporary_segment};
use crate::directory::DataDirectory;
use crate::disk::check_space;
use crate::error::StorageError;
use crate::log::LogAppender;
use crate::reader::Reader;

/// A node stops fetching older blocks before less than this is free.
pub(super) const BACKFILL_RESERVE_BYTES: u64 = 4 << 30;

/// Unconfirmed certificates that are at most this far apart share a range, which keeps their list short.
const MAX_BRIDGED_BLOCK_COUNT: Height = 64;

/// What a repair writes before it has followed the proposals to the next segment, in segment sizes.
const MAX_UNPROVED_SEGMENT_COUNT: u64 = 2;

#[derive(Clone)]
pub(super) struct Repairer {
    reader: Reader,
    claims: Arc<SegmentClaims>,
    /// If set, a repair ends with [`RepairError::Oversized`] instead of writing a large segment.
    refuses_large_segments: bool,
    /// The segments that stay in the data directory, if the node archives the others.
    local_segment_count: Option<usize>,
}

impl Repairer {
    pub fn new(
        reader: Reader,
        claims: Arc<SegmentClaims>,
        local_segment_count: Option<usize>,
    ) -> Self {
        Self {
            reader,
            claims,
            refuses_large_segments: false,
            local_segment_count,
        }
    }

    /// Repairs `heights`, which no segment holds, or only their end if the blocks are larger than expected.
    pub fn fill_gap(
        &self,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let last_heights = heights.end.saturating_sub(DEFAULT_GAP_BLOCK_COUNT)..heights.end;
        let repairer = Self {
            refuses_large_segments: heights.start < last_heights.start,
            ..self.clone()
        };
        let target = self.select_directory(&heights)?;
        match repairer.repair_blocks(target, heights, committee, source) {
            Err(RepairError::Oversized(_)) => {
                let target = self.select_directory(&last_heights)?;
                self.repair_blocks(target, last_heights, committee, source)
            }
            result => result,
        }
    }

    /// Returns the archive if the older blocks `heights` would only wait in the data directory for the archiver,
    /// which may be slower than the peers. Fails if they would take the space that new blocks need.
    fn select_directory(
        &self,
        heights: &Range<Height>,
    ) -> Result<Option<&DataDirectory>, StorageError> {
        let log = &self.reader.log;
        if !self.reader.is_backfill(heights) || self.reader.get_awaited_height().is_some() {
            return Ok(None);
        }
        let segment_bytes = self.reader.settings.options.segment_bytes;
        let space = check_space(
            &*log.directory.disk,
            segment_bytes,
            Some(BACKFILL_RESERVE_BYTES),
        );
        // A file of the same name is replaced where it is, or by the archiver.
        let is_new = !log.is_unchecked_segment(heights.start)
            && !log.list_segments().contains(&heights.start);
        if let Some(count) = self.local_segment_count.filter(|_| is_new)
            && (space.is_err()
                || !list_excess_segments(&self.reader, count.saturating_sub(1))?.is_empty())
        {
            return Ok(log.archive.as_ref());
        }
        space.map(|()| None)
    }

    /// Writes the segment to `target`, or else to the directory that holds it now. On failure nothing has
    /// changed, and the caller may try another source.
    pub fn repair_blocks(
        &self,
        target: Option<&DataDirectory>,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let _claim = self.claims.claim_blocks(&heights)?;
        let log = &self.reader.log;
        let directory = target.unwrap_or_else(|| {
            let opened = log.open_segment_file(heights.start);
            opened.map_or(&log.directory, |(directory, _)| directory)
        });
        self.write_segment(directory, heights, committee, source)
    }

    /// If `directory` is the archive and is full, read-only or stalled, it writes to the data directory,
    /// from which the archiver moves the segment later.
    fn write_segment(
        &self,
        directory: &DataDirectory,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let log = &self.reader.log;
        let result = self.write_blocks(directory, heights.clone(), committee, source);
        let is_unwritable = matches!(&result, Err(RepairError::Storage(error))
            if error.is_read_only() || error.is_timeout() && !std::ptr::eq(directory, &log.directory));
        // Such a file system refuses the removal too. A later start removes the files.
        if !is_unwritable {
            remove_temporary_segment(directory, heights.start)?;
        }
        let is_full =
            matches!(&result, Err(RepairError::Storage(error)) if error.is_out_of_space());
        if (is_full || is_unwritable) && !std::ptr::eq(directory, &log.directory) {
            let reserve_bytes = self.compute_reserve_bytes(&heights);
            if check_space(&*log.directory.disk, 0, Some(reserve_bytes)).is_ok() {
                return self.write_segment(&log.directory, heights, committee, source);
            }
        }
        result
    }

    /// An archive may be far larger than the data disk. So older blocks that execution does
    /// not need get the largest reserve that [`check_space`] keeps.
    fn compute_reserve_bytes(&self, heights: &Range<Height>) -> u64 {
        match self.reader.is_backfill(heights) && self.reader.get_awaited_height().is_none() {
            true => u64::MAX,
            false => BACKFILL_RESERVE_BYTES,
        }
    }

    fn write_blocks(
        &self,
        directory: &DataDirectory,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let log = &self.reader.log;
        let expected_last = log.read_segment_start(heights.end)?;
        let mut parent = self.find_parent(heights.start, committee, source)?;
        let mut appender = LogAppender::create(directory, parent.clone())?;
        // The certificates of the previous segment's last blocks are in this one.
        if let Ok(segment) = log.get_sealed_segment(heights.start) {
            for (height, _) in segment.table.certificates.range(..heights.start) {
                (log.read_certificate(*height)?).inspect(|it| appender.add_certificate(it));
            }
        }
        let mut unconfirmed: Vec<Range<Height>> = Vec::new();
        let max_unproved_bytes =
            (self.reader.settings.options.segment_bytes).saturating_mul(MAX_UNPROVED_SEGMENT_COUNT);
        let mut proved_tips: Option<std::vec::IntoIter<Tip>> = None;
        for height in heights.clone() {
            let size_bytes = appender.commits.get_next_record_offset();
            if proved_tips.is_none() && size_bytes > max_unproved_bytes {
                if self.refuses_large_segments {
                    return Err(RepairError::Oversized(height));
                }
                let tips = self.follow_proposals(height..heights.end, parent.as_deref(), source)?;
                if tips.last().copied() != expected_last.as_ref().map(|last| last.tip()) {
                    return Err(build_fork_error(heights.end - 1));
                }
                proved_tips = Some(tips.into_iter());
            }
            let (block, fetched) = match self.reader.read_block(height)? {
                Some(block) => (block, None),
                None => fetch_block(height, parent.as_deref(), committee, source)?,
            };
            let proved_tip = proved_tips.as_mut().and_then(Iterator::next);
            if (parent.as_ref()).is_some_and(|parent| parent.tip() != block.proposal.parent)
                || proved_tip.is_some_and(|tip| tip != block.proposal.tip())
            {
                return Err(build_fork_error(height));
            }
            // The compact form stores no field of a batch that its digest does not cover.
            appender.add_compact_block(&block)?;
            let stored = log.read_certificate(height)?;
            let stored = stored.filter(|it| it.header.chain_hash == block.proposal.digest());
            if stored.is_none() && fetched.is_some() {
                match unconfirmed
                    .last_mut()
                    .filter(|range| range.end + MAX_BRIDGED_BLOCK_COUNT >= height)
                {
                    Some(range) => range.end = height + 1,
                    None => unconfirmed.push(height..height + 1),
                }
            }
            stored
                .or(fetched)
                .inspect(|certificate| appender.add_certificate(certificate));
            parent = Some(block.proposal);
            appender.sync_large_commit()?;
        }
        if parent.map(|last| last.tip()) != expected_last.map(|last| last.tip()) {
            return Err(build_fork_error(heights.end - 1));
        }
        (self.reader.headers)
            .add_unconfirmed(&unconfirmed, || install_segment(log, directory, appender))?;
        self.reader.state.damage.clear_blocks(&heights);
        log.close_gaps(heights.clone())?;
        if heights.start == 1 {
            set_pruned_marker(&self.reader, false)?;
        }
        Ok(())
    }

    /// Returns the tips of a chain of proposals for `heights` that starts at `parent`.
    fn follow_proposals(
        &self,
        heights: Range<Height>,
        parent: Option<&SignedProposal>,
        source: &mut dyn RepairSource,
    ) -> Result<Vec<Tip>, RepairError> {
        let mut tip = parent.map_or(Tip::GENESIS, |parent| parent.tip());
        let follow = |height| {
            let stored = self.reader.log.find_block(height).ok();
            let proposal = (stored.map(|block| block.record.proposal))
                .or_else(|| Some(source.fetch_proposal(height)?.0))
                .ok_or(RepairError::Unavailable(height))?;
            if std::mem::replace(&mut tip, proposal.tip()) != proposal.parent {
                return Err(build_fork_error(height));
            }
            Ok(tip)
        };
        heights.map(follow).collect()
    }

    fn find_parent(
        &self,
        first_height: Height,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<Option<Arc<SignedProposal>>, RepairError> {
        let (log, height) = (&self.reader.log, first_height.saturating_sub(1));
        if height == 0 {
            return Ok(None);
        }
        if let Ok(Some(proposal)) = log.read_segment_start(first_height) {
            return Ok(Some(proposal));
        }
        if let Ok(block) = log.find_block(height) {
            return Ok(Some(block.record.proposal));
        }
        let fetched = source.fetch_proposal(height);
        let (proposal, _) = fetched.ok_or(RepairError::Unavailable(height))?;
        admit_proposal(committee, &proposal)
            .map_err(|cause| RepairError::Chain { height, cause })?;
        if proposal.height() != height {
            return Err(build_fork_error(height));
        }
        Ok(Some(proposal))
    }
}

fn build_fork_error(height: Height) -> RepairError {
    let cause = ChainError::WrongParent;
    RepairError::Chain { height, cause }
}
