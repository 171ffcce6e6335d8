//! Finds blocks and certificates by height. It sees a block only once the block is durable.
//!
//! No lock is held during I/O, so a reader never delays a group commit.

mod archive;
mod certificates;
mod gaps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use dimora_types::{Block, BlockCertificate, BlockHeader, Height, RuleVersion, SignedProposal};
use parking_lot::Mutex;

use super::archive_list::ArchiveList;
use super::segment::{Segment, SegmentScan, SegmentTable, StoredBlock, read_start};
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::{SEGMENT_NAMES, TABLE_NAMES};
use crate::record::RecordFile;

/// The least recently used sealed segment is closed at this limit.
const MAX_OPEN_SEGMENT_COUNT: usize = 8;

/// A tool keeps this many of the oldest segments open, since a running node may prune them.
const MAX_PINNED_SEGMENT_COUNT: usize = 128;

pub(crate) struct LogReader {
    pub directory: DataDirectory,
    pub archive: Option<DataDirectory>,
    /// Set by the scrub, which can repair only a sealed segment, and cleared by the writer.
    pub is_seal_requested: AtomicBool,
    /// A block in which a read has met damage, until the scrub takes it.
    pub suspect_height: Mutex<Option<Height>>,
    state: Mutex<LogState>,
    /// Held while the list is written, which the archiver and a repair do on their own threads.
    archive_list_lock: Mutex<()>,
}

#[derive(Default)]
struct LogState {
    /// Of all segments, the active one included.
    first_heights: BTreeSet<Height>,
    /// The first missing block of each gap that a snapshot has left.
    gap_starts: BTreeSet<Height>,
    active: Option<Segment>,
    archive_list: ArchiveList,
    open_segments: VecDeque<OpenSegment>,
    /// By name.
    pinned_files: BTreeMap<String, RecordFile>,
    /// Certificates that wait for the next write to the log.
    unwritten_certificates: BTreeMap<Height, Arc<BlockCertificate>>,
    /// The latest of `GroupCommit::supplied_headers`.
    supplied_headers: BTreeMap<Height, BlockHeader>,
}

struct OpenSegment {
    segment: Arc<Segment>,
    /// Reset by each search for idle segments.
    is_used: bool,
}

impl LogState {
    fn cache_segment(&mut self, segment: Arc<Segment>) {
        self.take_open_segment(segment.first_height);
        self.open_segments.push_front(OpenSegment {
            segment,
            is_used: true,
        });
        self.open_segments.truncate(MAX_OPEN_SEGMENT_COUNT);
    }

    fn find_open_segment(&self, first_height: Height) -> Option<usize> {
        (self.open_segments.iter()).position(|open| open.segment.first_height == first_height)
    }

    fn take_open_segment(&mut self, first_height: Height) -> Option<OpenSegment> {
        self.open_segments
            .remove(self.find_open_segment(first_height)?)
    }
}

impl LogReader {
    pub fn open(directory: DataDirectory, archive: Option<Arc<dyn Disk>>) -> Result<Self> {
        let archive = archive.map(|disk| directory.with_disk(disk));
        let mut heights = directory.list_numbers(SEGMENT_NAMES)?;
        if let Some(archive) = &archive {
            // The active segment is never archived, so later ones are from another log.
            let end_height = heights.last().copied().unwrap_or(Height::MAX);
            let archived_heights = archive.list_numbers(SEGMENT_NAMES)?.into_iter();
            heights.extend(archived_heights.filter(|height| *height < end_height));
        }
        Ok(Self::with_segments(directory, archive, heights))
    }

    /// Returns a log of the segments at `first_heights`, each from `directory` or else from `archive`.
    pub fn with_segments(
        directory: DataDirectory,
        archive: Option<DataDirectory>,
        first_heights: impl IntoIterator<Item = Height>,
    ) -> Self {
        let state = LogState {
            first_heights: first_heights.into_iter().filter(|it| *it > 0).collect(),
            ..LogState::default()
        };
        Self {
            directory,
            archive,
            is_seal_requested: AtomicBool::new(false),
            suspect_height: Mutex::default(),
            state: Mutex::new(state),
            archive_list_lock: Mutex::default(),
        }
    }

    /// Keeps the first of the segments at the ascending `first_heights` readable for a tool, even if the
    /// node removes them.
    pub fn pin_segments(&self, first_heights: impl IntoIterator<Item = Height>) -> Result<()> {
        for first_height in first_heights.into_iter().take(MAX_PINNED_SEGMENT_COUNT) {
            let (_, file) = self.open_segment_file(first_height)?;
            (self.state.lock().pinned_files).insert(file.name.clone(), file);
        }
        Ok(())
    }

    /// The next read opens the segment by its name.
    pub fn close_segment(&self, first_height: Height) {
        let closed = self.state.lock().take_open_segment(first_height);
        // Closing a removed file frees its blocks, which must not happen under the lock.
        drop(closed);
    }

    /// Returns the first height of every segment, in ascending order.
    pub fn list_segments(&self) -> Vec<Height> {
        self.state.lock().first_heights.iter().copied().collect()
    }

    /// Returns the heights for which each sealed segment is responsible.
    pub fn list_sealed_ranges(&self) -> Vec<Range<Height>> {
        self.list_segments()
            .windows(2)
            .map(|pair| pair[0]..pair[1])
            .collect()
    }

    pub fn get_first_height(&self) -> Height {
        self.state
            .lock()
            .first_heights
            .first()
            .copied()
            .unwrap_or(1)
    }

    pub fn get_last_height(&self) -> Height {
        self.state.lock().active.as_ref().map_or(0, |active| {
            active
                .table
                .blocks
                .last_key_value()
                .map_or(active.first_height - 1, |last| *last.0)
        })
    }

    pub fn list_directories(&self) -> impl Iterator<Item = &DataDirectory> {
        [&self.directory].into_iter().chain(&self.archive)
    }

    /// Scans the newest segment whose position in the chain is readable, and makes it the active one.
    pub fn activate_last_segment(&self) -> Result<Option<SegmentScan>> {
        for first_height in self.list_segments().into_iter().rev() {
            let scan = tolerate_damage(self.scan_segment(first_height))?;
            if let Some(scan) = scan.filter(|scan| scan.last_height() >= first_height - 1) {
                self.activate_segment(scan.segment.clone());
                return Ok(Some(scan));
            }
        }
        Ok(None)
    }

    pub fn scan_segment(&self, first_height: Height) -> Result<SegmentScan> {
        SegmentScan::scan_file(self.open_segment_file(first_height)?.1, first_height)
    }

    /// Returns the proposal of the block before the segment at `first_height`.
    pub fn read_segment_start(&self, first_height: Height) -> Result<Option<Arc<SignedProposal>>> {
        read_start(&self.open_segment_file(first_height)?.1)
    }

    /// Makes `segment` the active one and seals the previous one.
    pub fn activate_segment(&self, segment: Segment) {
        let mut state = self.state.lock();
        state.first_heights.insert(segment.first_height);
        if let Some(sealed) = state.active.replace(segment) {
            state.cache_segment(Arc::new(sealed));
        }
    }

    /// Adds or replaces a sealed segment.
    pub fn insert_segment(&self, segment: Segment) {
        let mut state = self.state.lock();
        state.first_heights.insert(segment.first_height);
        state.cache_segment(Arc::new(segment));
    }

    /// Adds a sealed segment without opening it.
    pub fn add_segment(&self, first_height: Height) {
        self.state.lock().first_heights.insert(first_height);
    }

    pub fn forget_segment(&self, first_height: Height) {
        let mut state = self.state.lock();
        state.first_heights.remove(&first_height);
        state.take_open_segment(first_height);
        state
            .active
            .take_if(|segment| segment.first_height == first_height);
    }

    /// Adds the offsets of records that have become durable in the active segment.
    pub fn add_offsets(&self, offsets: SegmentTable) {
        let mut state = self.state.lock();
        state
            .unwritten_certificates
            .retain(|height, _| !offsets.certificates.contains_key(height));
        if let Some(active) = &mut state.active {
            active.table.blocks.extend(offsets.blocks);
            active.table.certificates.extend(offsets.certificates);
        }
    }

    pub fn read_block(&self, height: Height) -> Result<Block> {
        self.find_block(height)?.read_block(|| {
            if self.state.lock().first_heights.contains(&height) {
                return self.read_segment_start(height);
            }
            Ok(Some(self.find_block(height - 1)?.record.proposal))
        })
    }

    /// Has the scrub check block `height` next if `error` shows damage.
    pub fn report_read_error(&self, height: Height, error: &StorageError) {
        if error.is_damage() {
            self.report_suspect_block(height);
        }
    }

    pub fn report_suspect_block(&self, height: Height) {
        *self.suspect_height.lock() = Some(height);
    }

    pub fn find_block(&self, height: Height) -> Result<StoredBlock> {
        let (file, offset) = self.locate_block(height)?;
        StoredBlock::read(file, offset, height)
    }

    /// Format 2 has recorded no loss of history, and has executed no block of rule version 3.
    pub fn is_after_format_2(&self, height: Height) -> Result<bool> {
        let block = tolerate_damage(self.find_block(height))?;
        Ok(block.is_some_and(|it| it.record.proposal.rule_version >= RuleVersion::V3))
    }

    /// Like [`Self::find_block`], for a caller that reads a few requests from each of many blocks.
    /// The kernel would take that for a scan and read the whole log, so it goes through a second
    /// handle without read-ahead, which the caller keeps in `sparse_file`.
    pub fn find_block_sparsely(
        &self,
        height: Height,
        sparse_file: &mut Option<RecordFile>,
    ) -> Result<StoredBlock> {
        let (file, offset) = self.locate_block(height)?;
        // A compaction or a repair replaces a file by one with other offsets and another salt.
        let is_same_file = |other: &RecordFile| other.name == file.name && other.salt == file.salt;
        if !sparse_file.as_ref().is_some_and(is_same_file) {
            let opened = self.open_file(&file.name).ok();
            *sparse_file = (opened.map(|(_, opened)| opened))
                .filter(is_same_file)
                .inspect(RecordFile::disable_read_ahead);
        }
        StoredBlock::read(sparse_file.clone().unwrap_or(file), offset, height)
    }

    fn locate_block(&self, height: Height) -> Result<(RecordFile, Option<u64>)> {
        let first_height = self
            .state
            .lock()
            .first_heights
            .range(..=height)
            .next_back()
            .copied();
        let first_height = first_height.ok_or(StorageError::MissingBlock(height))?;
        self.find_record(first_height, |table| table.blocks.get(&height))
    }

    /// Returns the table of a sealed segment if it is in memory.
    pub fn get_cached_segment(&self, first_height: Height) -> Option<Arc<Segment>> {
        let state = self.state.lock();
        let index = state.find_open_segment(first_height)?;
        Some(state.open_segments[index].segment.clone())
    }

    pub fn get_sealed_segment(&self, first_height: Height) -> Result<Arc<Segment>> {
        let cached = self.get_cached_segment(first_height);
        let segment = cached.map_or_else(|| self.load_segment(first_height).map(Arc::new), Ok)?;
        self.state.lock().cache_segment(segment.clone());
        Ok(segment)
    }

    fn find_record(
        &self,
        first_height: Height,
        select: impl Fn(&SegmentTable) -> Option<&u64>,
    ) -> Result<(RecordFile, Option<u64>)> {
        let locate = |segment: &Segment| (segment.file.clone(), select(&segment.table).copied());
        if let Some(active) = &self.state.lock().active
            && active.first_height == first_height
        {
            return Ok(locate(active));
        }
        Ok(locate(&*self.get_sealed_segment(first_height)?))
    }

    fn load_segment(&self, first_height: Height) -> Result<Segment> {
        let (directory, file) = self.open_segment_file(first_height)?;
        match read_table(directory, &file, first_height)? {
            Some(table) => Ok(Segment {
                first_height,
                file,
                table,
            }),
            None => Ok(SegmentScan::scan_file(file, first_height)?.segment),
        }
    }

    /// Returns a segment's file and the directory that holds it.
    pub fn open_segment_file(&self, first_height: Height) -> Result<(&DataDirectory, RecordFile)> {
        self.open_file(&SEGMENT_NAMES.format_name(first_height))
    }

    fn open_file(&self, name: &str) -> Result<(&DataDirectory, RecordFile)> {
        let is_unchecked = |height| self.is_unchecked_segment(height);
        let is_excluded = || SEGMENT_NAMES.parse_name(name).is_some_and(is_unchecked);
        if let Some(file) = self.state.lock().pinned_files.get(name) {
            return Ok((&self.directory, file.clone()));
        }
        match (self.directory.open_file(name), &self.archive) {
            (Err(error), Some(archive)) if error.is_damage() && !is_excluded() => {
                Ok((archive, archive.open_file(name)?))
            }
            (result, _) => Ok((&self.directory, result?)),
        }
    }
}

/// Returns the stored table of `file`, unless it is absent, damaged or for an earlier file of
/// the same name.
pub(crate) fn read_table(
    directory: &DataDirectory,
    file: &RecordFile,
    first_height: Height,
) -> Result<Option<SegmentTable>> {
    match directory.read_value::<(u64, SegmentTable)>(&TABLE_NAMES.format_name(first_height)) {
        Ok((salt, table)) => Ok((salt == file.salt).then_some(table)),
        Err(error) if error.is_damage() => Ok(None),
        Err(error) => Err(error),
    }
}
