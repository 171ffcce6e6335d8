//! Encodes records into one segment. Each batch is written once, however often it is offered.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, Digest, Height, SignedBatch, SignedProposal, measure_encoded_len,
};

use super::batch_record::{BatchEncoder, BatchForm};
use super::segment::{
    BatchReference, BlockRecord, LaneTips, Segment, SegmentScan, SegmentTable, is_above_cut,
};
use crate::commit::{CommitWriter, FIRST_RECORD_OFFSET, Sequences};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::SEGMENT_NAMES;
use crate::record::RecordKind;

/// A full segment is sealed only once the pending batches, which the next segment repeats, are
/// at most this fraction of it.
const MAX_REPEATED_FRACTION_DIVISOR: u64 = 8;

const MAX_REWRITE_COMMIT_BYTES: usize = 4 << 20;

pub(crate) struct LogAppender {
    pub commits: CommitWriter,
    batch_encoder: BatchEncoder,
    first_height: Height,
    last_proposal: Option<Arc<SignedProposal>>,
    /// The written batches that a later block can include, with their offsets.
    pending_batches: HashMap<Digest, (u64, Arc<SignedBatch>)>,
    /// The offsets that the reader does not know yet.
    new_offsets: SegmentTable,
}

impl LogAppender {
    /// Starts a segment for the blocks after `last_proposal`, under a temporary name.
    pub fn create(
        directory: &DataDirectory,
        last_proposal: Option<Arc<SignedProposal>>,
    ) -> Result<Self> {
        let first_height = last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
            + 1;
        let file = directory.create_file(&SEGMENT_NAMES.format_name(first_height))?;
        let mut commits = CommitWriter::new(file);
        commits.add_record(RecordKind::SegmentStart, &last_proposal);
        let (pending_batches, new_offsets) = Default::default();
        Ok(Self {
            commits,
            batch_encoder: BatchEncoder::default(),
            first_height,
            last_proposal,
            pending_batches,
            new_offsets,
        })
    }

    /// Continues an undamaged segment, cutting its torn tail.
    pub fn resume(scan: &SegmentScan) -> Result<Self> {
        let batches = scan.read_pending_batches()?.into_iter();
        let mut appender = Self {
            commits: CommitWriter::resume(scan.segment.file.clone(), scan.valid_bytes)?,
            batch_encoder: BatchEncoder::default(),
            first_height: scan.segment.first_height,
            last_proposal: scan.last_proposal.clone(),
            pending_batches: batches.map(|entry| (entry.1.digest(), entry)).collect(),
            new_offsets: SegmentTable::default(),
        };
        appender.release_batches();
        Ok(appender)
    }

    /// Writes the open commit of a created segment, and makes the segment durable under its name.
    pub fn publish(&mut self, directory: &DataDirectory, sequences: Sequences) -> Result<Segment> {
        self.commits.write_uncached_commit(sequences)?;
        directory.publish_file(&self.commits.file)?;
        let (first_height, file) = (self.first_height, self.commits.file.clone());
        Ok(Segment {
            first_height,
            file,
            table: self.take_new_offsets(),
        })
    }

    pub fn is_full(&self, segment_bytes: u64) -> bool {
        let size = self.commits.written_bytes();
        let pending_bytes = || -> u64 {
            self.pending_batches
                .values()
                .map(|(_, batch)| batch.payload_bytes() as u64)
                .sum()
        };
        size >= segment_bytes
            && self.last_height() >= self.first_height
            && pending_bytes() <= size / MAX_REPEATED_FRACTION_DIVISOR
    }

    /// Starts the segment that follows this one.
    pub fn create_successor(&self, directory: &DataDirectory) -> Result<Self> {
        let mut successor = Self::create(directory, self.last_proposal.clone())?;
        self.list_pending_batches()
            .iter()
            .for_each(|batch| successor.add_batch(batch));
        Ok(successor)
    }

    pub fn last_proposal(&self) -> Option<&Arc<SignedProposal>> {
        self.last_proposal.as_ref()
    }

    pub fn last_height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }

    /// Makes an unpublished segment without blocks start after the last block of `previous`. Returns false,
    /// and changes nothing, if that block's proposal does not fit in the start record, which must have been written.
    pub(super) fn move_start(
        &mut self,
        directory: &DataDirectory,
        previous: &Self,
    ) -> Result<bool> {
        let proposal = &previous.last_proposal;
        if previous.last_height() == self.last_height() {
            return Ok(true);
        }
        if measure_encoded_len(proposal) != measure_encoded_len(&self.last_proposal) {
            return Ok(false);
        }
        let (file, mut record) = (&mut self.commits.file, Vec::new());
        file.encode_record(
            &mut record,
            FIRST_RECORD_OFFSET,
            RecordKind::SegmentStart,
            proposal,
        );
        file.write_at(FIRST_RECORD_OFFSET, &record)?;
        self.first_height = previous.last_height() + 1;
        directory.rename_temporary_file(file, SEGMENT_NAMES.format_name(self.first_height))?;
        self.last_proposal = proposal.clone();
        (self.pending_batches).retain(|digest, _| previous.pending_batches.contains_key(digest));
        Ok(true)
    }

    /// Returns the batches above the last cut, in the order of writing.
    pub fn list_pending_batches(&self) -> Vec<Arc<SignedBatch>> {
        let entries = self.list_pending_entries().into_iter();
        entries.map(|(_, batch)| batch.clone()).collect()
    }

    /// Like [`Self::list_pending_batches`], each with its offset.
    pub(super) fn list_pending_entries(&self) -> Vec<&(u64, Arc<SignedBatch>)> {
        let mut entries: Vec<_> = self.pending_batches.values().collect();
        entries.sort_unstable_by_key(|(offset, _)| offset);
        entries
    }

    /// Adds `batch` unless it is stored already or no future block can include it.
    pub fn add_batch(&mut self, batch: &Arc<SignedBatch>) {
        if is_above_cut(batch, self.last_proposal.as_deref()) {
            self.ensure_batch(batch, BatchForm::Whole);
        }
    }

    fn ensure_batch(&mut self, batch: &Arc<SignedBatch>, form: BatchForm) -> BatchReference {
        let entry = self.pending_batches.entry(batch.digest());
        let (offset, _) = entry.or_insert_with(|| {
            (
                self.batch_encoder.add_batch(&mut self.commits, batch, form),
                batch.clone(),
            )
        });
        BatchReference {
            offset: *offset,
            request_count: batch.requests().len() as u64,
        }
    }

    pub fn add_block(&mut self, block: &Block) -> Result<()> {
        self.add_block_as(block, |_| BatchForm::Whole)
    }

    /// For a segment that will never be the active one.
    pub fn add_compact_block(&mut self, block: &Block) -> Result<()> {
        let mut tips = LaneTips::new(self.last_proposal.as_deref());
        self.add_block_as(block, |batch| {
            let implied_parent = tips.get_tip(batch.lane());
            tips.advance_lane(batch);
            BatchForm::Compact { implied_parent }
        })
    }

    /// Bounds the memory and the dirty data of a segment that is being rewritten.
    pub fn sync_large_commit(&mut self) -> Result<()> {
        if self.commits.buffered_bytes() >= MAX_REWRITE_COMMIT_BYTES {
            self.commits.write_commit(Sequences::default())?;
            self.commits.file.sync()?;
        }
        Ok(())
    }

    fn add_block_as(
        &mut self,
        block: &Block,
        mut select_form: impl FnMut(&SignedBatch) -> BatchForm,
    ) -> Result<()> {
        let (height, last_height) = (block.height(), self.last_height());
        if height != last_height + 1 {
            return Err(StorageError::NonConsecutiveBlock {
                height,
                last_height,
            });
        }
        let batches = block
            .batches
            .iter()
            .map(|batch| self.ensure_batch(batch, select_form(batch)))
            .collect();
        let record = BlockRecord {
            proposal: block.proposal.clone(),
            batches,
        };
        self.new_offsets
            .blocks
            .insert(height, self.commits.add_record(RecordKind::Block, &record));
        self.last_proposal = Some(record.proposal);
        self.release_batches();
        Ok(())
    }

    /// Drops the batches up to the last cut, and the branches that conflict with it. The core's byte
    /// budget does not cover those branches, and a hostile owner can add one with every block.
    fn release_batches(&mut self) {
        let Some(proposal) = self.last_proposal.as_deref() else {
            return;
        };
        let mut dead_digests = HashSet::new();
        self.pending_batches.retain(|digest, (_, batch)| {
            let (tip, parent) = (proposal.cut.0.get(batch.lane().index()), batch.parent());
            if tip.is_some_and(|tip| tip.height == parent.height && *tip != parent) {
                dead_digests.insert(*digest);
                return false;
            }
            is_above_cut(batch, Some(proposal))
        });
        if dead_digests.is_empty() {
            return;
        }
        let mut batches = self.list_pending_batches();
        batches.sort_by_key(|batch| batch.height());
        for batch in batches {
            if dead_digests.contains(&batch.parent().digest) {
                dead_digests.insert(batch.digest());
                self.pending_batches.remove(&batch.digest());
            }
        }
    }

    pub fn add_certificate(&mut self, certificate: &BlockCertificate) {
        let offset = self
            .commits
            .add_record(RecordKind::Certificate, certificate);
        self.new_offsets
            .certificates
            .insert(certificate.header.height, offset);
    }

    /// Adds the intact certificates of `segment`.
    pub fn copy_certificates(&mut self, segment: &Segment) -> Result<()> {
        for offset in segment.table.certificates.values() {
            let certificate = segment.file.read_value(*offset, RecordKind::Certificate);
            if let Some(certificate) = tolerate_damage(certificate)? {
                self.add_certificate(&certificate);
            }
        }
        Ok(())
    }

    pub fn take_new_offsets(&mut self) -> SegmentTable {
        std::mem::take(&mut self.new_offsets)
    }
}
