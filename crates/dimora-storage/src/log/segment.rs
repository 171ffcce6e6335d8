//! The records of a segment, and the table of their offsets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::{read_varint, write_varint};
use dimora_types::{
    Block, BlockCertificate, Height, NodeId, SignedBatch, SignedProposal, StoredTransfers, Tip,
};

use super::batch_record::{BatchDecoder, SenderCache};
use crate::commit::{CommitScanner, FIRST_RECORD_OFFSET, Sequences};
use crate::error::{Result, StorageError, tolerate_damage};
use crate::record::{Record, RecordFile, RecordKind};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRecord {
    pub proposal: Arc<SignedProposal>,
    /// In execution order.
    pub batches: Vec<BatchReference>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchReference {
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub offset: u64,
    /// Lets a reader find one request of a block without reading the other batches.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub request_count: u64,
}

/// Record offsets by block height. A certificate may belong to a block of an earlier segment.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentTable {
    pub blocks: BTreeMap<Height, u64>,
    pub certificates: BTreeMap<Height, u64>,
}

impl SegmentTable {
    /// A compaction puts the certificates after all blocks. A repair or a restore puts each one
    /// before the next block.
    pub fn is_compacted(&self) -> bool {
        self.blocks
            .last_key_value()
            .is_some_and(|(height, offset)| {
                let mut earlier_certificates = self.certificates.range(..height);
                earlier_certificates.any(|(_, other_offset)| other_offset > offset)
            })
    }
}

/// An open segment.
#[derive(Clone)]
pub(crate) struct Segment {
    pub first_height: Height,
    pub file: RecordFile,
    pub table: SegmentTable,
}

/// Returns the proposal of the block before the segment in `file`.
pub(crate) fn read_start(file: &RecordFile) -> Result<Option<Arc<SignedProposal>>> {
    file.read_value(FIRST_RECORD_OFFSET, RecordKind::SegmentStart)
}

/// The parent that each lane's next batch has, unless the lane starts a new epoch.
pub(crate) struct LaneTips(Vec<Tip>);

impl LaneTips {
    pub fn new(previous: Option<&SignedProposal>) -> Self {
        Self(previous.map_or(Vec::new(), |proposal| proposal.cut.0.clone()))
    }

    pub fn get_tip(&self, lane: NodeId) -> Option<Tip> {
        self.0.get(lane.index()).copied()
    }

    pub fn advance_lane(&mut self, batch: &SignedBatch) {
        if let Some(tip) = self.0.get_mut(batch.lane().index()) {
            *tip = batch.tip();
        }
    }
}

/// A block whose batches have not been read.
pub(crate) struct StoredBlock {
    decoder: BatchDecoder,
    pub record: BlockRecord,
}

impl StoredBlock {
    pub fn read(file: RecordFile, offset: Option<u64>, height: Height) -> Result<Self> {
        let offset = offset.ok_or(StorageError::MissingBlock(height))?;
        let record: BlockRecord = file.read_value(offset, RecordKind::Block)?;
        if record.proposal.height() != height {
            return Err(file.report_damage(offset));
        }
        Ok(Self {
            decoder: BatchDecoder::new(file),
            record,
        })
    }

    /// Returns true if the block's first batch is compact.
    pub fn is_compact(&self) -> Result<bool> {
        let first = self.record.batches.first();
        first.map_or(Ok(false), |it| {
            Ok(self.decoder.read_record(it.offset)?.is_compact())
        })
    }

    /// Reads the transfers of the request at `request_index` among the block's requests.
    pub fn read_transfers(&mut self, request_index: u32) -> Result<StoredTransfers> {
        let mut index = u64::from(request_index);
        for reference in &self.record.batches {
            if let Some(remainder) = index.checked_sub(reference.request_count) {
                index = remainder;
                continue;
            }
            return self
                .decoder
                .read_transfers(reference.offset, index as usize);
        }
        Err(StorageError::MissingBlock(self.record.proposal.height()))
    }

    /// Returns true if [`Self::read_transfers`] finds each request of `block` at its index. No digest
    /// covers the request counts and the request tables on which it relies.
    pub fn matches_request_index(mut self, block: &Block) -> Result<bool> {
        for (reference, batch) in self.record.batches.iter().zip(&block.batches) {
            if reference.request_count != batch.requests().len() as u64 {
                return Ok(false);
            }
            if self.decoder.has_request_table(reference.offset)? {
                for (index, request) in batch.requests().iter().enumerate() {
                    let found = self.decoder.read_request(reference.offset, index)?;
                    if found.digest() != request.digest() {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Calls `visit` with the lane, the sender and the operation of each request, in order.
    pub fn visit_request_bodies(
        self,
        senders: &mut SenderCache,
        visit: impl FnMut(NodeId, &[u8], &[u8]),
    ) -> Result<()> {
        let offsets = self.record.batches.iter().map(|batch| batch.offset);
        self.decoder.visit_request_bodies(offsets, senders, visit)
    }

    /// Calls `read_previous` for the previous block's proposal only if a batch lacks its parent.
    pub fn read_block(
        mut self,
        read_previous: impl Fn() -> Result<Option<Arc<SignedProposal>>>,
    ) -> Result<Block> {
        let (mut batches, mut tips) = (Vec::<Arc<SignedBatch>>::new(), None::<LaneTips>);
        for reference in &self.record.batches {
            let stored = self.decoder.read_record(reference.offset)?;
            if stored.parent.is_none() && tips.is_none() {
                let tips = tips.insert(LaneTips::new(read_previous()?.as_deref()));
                batches.iter().for_each(|batch| tips.advance_lane(batch));
            }
            let parent = tips.as_ref().and_then(|tips| tips.get_tip(stored.lane));
            let batch = batches.push_mut(self.decoder.decode_batch(&stored, parent)?);
            tips.iter_mut().for_each(|tips| tips.advance_lane(batch));
        }
        Ok(Block {
            batches,
            proposal: self.record.proposal,
        })
    }
}

/// What the valid commits of a segment hold.
pub(crate) struct SegmentScan {
    pub segment: Segment,
    pub last_proposal: Option<Arc<SignedProposal>>,
    pub sequences: Sequences,
    pub valid_bytes: u64,
    /// The start of the last valid commit.
    pub last_commit_offset: Option<u64>,
    /// Of the first commit that had been durable and is invalid.
    pub damage_offset: Option<u64>,
    /// The offsets of the batches that no block points at.
    unreferenced_batches: BTreeSet<u64>,
}

impl SegmentScan {
    /// Verifies every checksum. Damaged records are skipped.
    pub fn scan_file(file: RecordFile, first_height: Height) -> Result<Self> {
        let mut scanner = CommitScanner::new(&file)?;
        let mut scan = Self {
            segment: Segment {
                first_height,
                file: file.clone(),
                table: SegmentTable::default(),
            },
            last_proposal: None,
            sequences: Sequences::default(),
            valid_bytes: 0,
            last_commit_offset: None,
            damage_offset: None,
            unreferenced_batches: BTreeSet::new(),
        };
        loop {
            while let Some(commit) = scanner.read_commit()? {
                scan.sequences = commit.sequences;
                commit
                    .records
                    .into_iter()
                    .try_for_each(|record| scan.add_record(record))?;
            }
            scan.valid_bytes = scanner.valid_bytes();
            scan.last_commit_offset = scanner.last_commit_offset();
            if scanner.has_stopped_at_damage()? {
                scan.damage_offset.get_or_insert(scan.valid_bytes);
            }
            let Some(records) = scanner.skip_damage()? else {
                return Ok(scan);
            };
            for record in records {
                scan.add_record(record)?;
            }
        }
    }

    /// Like [`Self::scan_file`], past the page cache, which could hide damage until the next reboot.
    pub fn scan_device(file: RecordFile, first_height: Height) -> Result<Self> {
        file.release_cache();
        Self::scan_file(file, first_height)
    }

    fn add_record(&mut self, record: Record<'_>) -> Result<()> {
        let (Segment { file, table, .. }, offset) = (&mut self.segment, record.offset);
        if record.has_kind(RecordKind::Batch) {
            self.unreferenced_batches.insert(offset);
        } else if record.has_kind(RecordKind::Block) {
            let block: BlockRecord = file.decode_at(offset, record.payload)?;
            for reference in &block.batches {
                self.unreferenced_batches.remove(&reference.offset);
            }
            table.blocks.insert(block.proposal.height(), offset);
            self.last_proposal = Some(block.proposal);
        } else if record.has_kind(RecordKind::Certificate) {
            let certificate: BlockCertificate = file.decode_at(offset, record.payload)?;
            table.certificates.insert(certificate.header.height, offset);
        } else if record.has_kind(RecordKind::SegmentStart) {
            self.last_proposal = file.decode_at(offset, record.payload)?;
        } else if !record.has_kind(RecordKind::Sender) {
            return Err(file.report_damage(offset));
        }
        Ok(())
    }

    pub fn check_damage(&self) -> Result<()> {
        let file = &self.segment.file;
        self.damage_offset
            .map_or(Ok(()), |offset| Err(file.report_damage(offset)))
    }

    /// Like [`Self::check_damage`], for a segment whose last commit cannot be a torn one.
    pub fn check_sealed(&self) -> Result<()> {
        self.check_damage()?;
        if self.valid_bytes != self.segment.file.get_size()? {
            return Err(self.segment.file.report_damage(self.valid_bytes));
        }
        Ok(())
    }

    pub fn last_height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }

    /// Returns the intact batches above the last block's cut with their offsets, in the order of writing.
    pub fn read_pending_batches(&self) -> Result<Vec<(u64, Arc<SignedBatch>)>> {
        let (mut batches, mut decoder) = (Vec::new(), BatchDecoder::new(self.segment.file.clone()));
        for &offset in &self.unreferenced_batches {
            let stored = decoder.read_record(offset);
            let batch = stored.and_then(|stored| decoder.decode_batch(&stored, None));
            if let Some(batch) = tolerate_damage(batch)?
                && is_above_cut(&batch, self.last_proposal.as_deref())
            {
                batches.push((offset, batch));
            }
        }
        Ok(batches)
    }
}

/// Returns true if a block after `proposal` can still include `batch`.
pub(crate) fn is_above_cut(batch: &SignedBatch, proposal: Option<&SignedProposal>) -> bool {
    let tip = proposal.and_then(|proposal| proposal.cut.0.get(batch.lane().index()));
    tip.is_none_or(|tip| batch.height() > tip.height)
}
