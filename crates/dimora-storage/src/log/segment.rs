//! The records of a segment, and the table of their offsets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Block, BlockCertificate, Height, SignedBatch, SignedProposal, SignedRequest};

use crate::commit::{CommitScanner, Sequences};
use crate::directory::NamePattern;
use crate::error::{Result, StorageError};
use crate::record::{RECORD_HEADER_BYTES, Record, RecordFile, RecordKind};

pub(crate) const SEGMENT_NAMES: NamePattern = NamePattern {
    prefix: "segment",
    extension: "log",
};

/// A sealed segment's [`SegmentTable`]. It only saves a scan, so it may be absent.
pub(crate) const TABLE_NAMES: NamePattern = NamePattern {
    prefix: "segment",
    extension: "table",
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRecord {
    pub proposal: Arc<SignedProposal>,
    /// In execution order.
    pub batches: Vec<BatchReference>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchReference {
    pub offset: u64,
    /// Lets a reader find one request of a block without reading the other batches.
    pub request_count: u16,
}

/// Record offsets by block height. A certificate may belong to a block of an earlier segment.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentTable {
    pub blocks: BTreeMap<Height, u64>,
    pub certificates: BTreeMap<Height, u64>,
}

/// An open segment.
#[derive(Clone)]
pub(crate) struct Segment {
    pub first_height: Height,
    pub file: RecordFile,
    pub table: SegmentTable,
}

/// A block whose batches have not been read.
pub(crate) struct StoredBlock {
    pub file: RecordFile,
    pub record: BlockRecord,
    /// The offset and the record of the batch that `read_request` read last.
    cached_batch: Option<(u64, Vec<u8>)>,
}

impl StoredBlock {
    pub fn read(file: RecordFile, offset: Option<u64>, height: Height) -> Result<Self> {
        let offset = offset.ok_or(StorageError::MissingBlock(height))?;
        let record: BlockRecord = file.read_value(offset, RecordKind::Block)?;
        if record.proposal.height() != height {
            return Err(file.report_damage(offset));
        }
        Ok(Self {
            file,
            record,
            cached_batch: None,
        })
    }

    /// Reads the request at `request_index` among the block's requests.
    pub fn read_request(&mut self, request_index: u32) -> Result<SignedRequest> {
        let mut index = request_index as usize;
        for BatchReference {
            offset,
            request_count,
        } in self.record.batches.iter().copied()
        {
            if let Some(remainder) = index.checked_sub(request_count.into()) {
                index = remainder;
                continue;
            }
            let (_, bytes) = match &mut self.cached_batch {
                Some(cached) if cached.0 == offset => cached,
                slot => slot.insert((offset, self.file.read_record(offset, RecordKind::Batch)?)),
            };
            let request = SignedBatch::decode_request(&bytes[RECORD_HEADER_BYTES..], index);
            return request.map_err(|_| self.file.report_damage(offset));
        }
        Err(StorageError::MissingBlock(self.record.proposal.height()))
    }

    fn read_batch(&self, reference: &BatchReference) -> Result<Arc<SignedBatch>> {
        self.file.read_value(reference.offset, RecordKind::Batch)
    }

    pub fn read_block(self) -> Result<Block> {
        let batches = self
            .record
            .batches
            .iter()
            .map(|reference| self.read_batch(reference));
        Ok(Block {
            batches: batches.collect::<Result<_>>()?,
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
    /// Of the first commit that had been durable and is invalid.
    pub damage_offset: Option<u64>,
    /// The offsets of the batches that no block points at.
    unreferenced_batches: BTreeSet<u64>,
}

impl SegmentScan {
    /// Verifies every checksum. Damaged commits are skipped.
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
            if scanner.has_stopped_at_damage()? {
                scan.damage_offset.get_or_insert(scan.valid_bytes);
            }
            if !scanner.skip_damage()? {
                return Ok(scan);
            }
        }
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
        } else {
            return Err(file.report_damage(offset));
        }
        Ok(())
    }

    pub fn last_height(&self) -> Height {
        self.last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height())
    }

    /// Returns the batches above the last block's cut with their offsets, in the order of writing.
    pub fn read_pending_batches(&self) -> Result<Vec<(u64, Arc<SignedBatch>)>> {
        let mut batches = Vec::new();
        for &offset in &self.unreferenced_batches {
            let batch: Arc<SignedBatch> =
                self.segment.file.read_value(offset, RecordKind::Batch)?;
            if is_above_cut(&batch, self.last_proposal.as_deref()) {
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
