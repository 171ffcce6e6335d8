//! The record of a batch. Numbers are varints.
//!
//! ```text
//! batch   = flags | request table? | lane | timestamp | (parent height | parent digest)?
//!           | (signer | signature)? | request...
//! request = offset of a sender record | operation length | operation | signature
//! ```
//!
//! A sender record holds the start of a request's body, which is the public key and the
//! submitter. So a segment stores a bank's key once. A compacted segment omits a parent that its
//! block implies, and the lane owner's signature, which has no use once a block holds the batch.

use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::prefetch::{PREFETCH_DISTANCE, prefetch_request, prefetch_value};
use dimora_types::varint::{read_varint, write_varint};
use dimora_types::{
    Batch, NodeId, PublicKey, RequestList, RequestParts, Signature, SignedBatch, SignedRequest,
    StoredTransfers, Submitter, Timestamp, Tip,
};
use foldhash::HashMap;

use super::request_table::{TableEntry, compute_table_bytes, read_request_bytes, skip_table};
use crate::commit::CommitWriter;
use crate::error::Result;
use crate::record::{RECORD_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

const FLAG_PARENT: u8 = 1;
const FLAG_SIGNATURE: u8 = 2;
const FLAG_TABLE: u8 = 4;

/// What compaction saves per batch.
pub(crate) const OPTIONAL_BATCH_BYTES: u64 = 3 + 32 + 1 + 64;

/// A hostile lane can use a new key in each request. Beyond this limit senders are not shared.
const MAX_SHARED_SENDER_COUNT: usize = 1 << 16;

const MAX_CACHED_SENDER_COUNT: usize = 1 << 13;

#[derive(Clone, Copy)]
pub(crate) enum BatchForm {
    Whole,
    /// With the parent that a reader derives from the block.
    Compact {
        implied_parent: Option<Tip>,
    },
}

/// Adds batch records to one segment.
#[derive(Default)]
pub(crate) struct BatchEncoder {
    /// By the two halves of the public key, and the submitter.
    sender_offsets: HashMap<([u128; 2], Submitter), u64>,
    /// A cache of `sender_offsets` by [`select_cache_slot`]. Unlike the map, it can be prefetched.
    cached_senders: Vec<Option<(Submitter, PublicKey, u64)>>,
}

struct BatchRecord<'a> {
    batch: &'a SignedBatch,
    flags: u8,
    sender_offsets: Vec<u64>,
}

#[inline]
fn select_cache_slot(request: &SignedRequest) -> usize {
    (request.submitter().as_bank()).map_or(0, |bank| bank.0 as usize % MAX_CACHED_SENDER_COUNT)
}

impl BatchEncoder {
    /// Returns the offset of the record.
    pub fn add_batch(
        &mut self,
        commits: &mut CommitWriter,
        batch: &SignedBatch,
        form: BatchForm,
    ) -> u64 {
        let mut later_requests = batch.requests().iter().skip(PREFETCH_DISTANCE);
        let sender_offsets = batch.requests().iter().map(|request| {
            if let Some(later_request) = later_requests.next() {
                prefetch_request(later_request);
                let slot = self.cached_senders.get(select_cache_slot(later_request));
                slot.inspect(|slot| prefetch_value(*slot));
            }
            self.ensure_sender(commits, request)
        });
        let record = BatchRecord {
            batch,
            flags: match form {
                BatchForm::Whole => FLAG_PARENT | FLAG_SIGNATURE,
                BatchForm::Compact { implied_parent } => {
                    FLAG_PARENT * u8::from(implied_parent != Some(batch.parent()))
                }
            },
            sender_offsets: sender_offsets.collect(),
        };
        let Some(table_bytes) = compute_table_bytes(batch) else {
            return commits.add_record(RecordKind::Batch, &record);
        };
        let payload = record.encode_with_table(commits, table_bytes);
        let payload = payload.expect("writing to a Vec cannot fail");
        commits.add_record(RecordKind::Batch, &RawBytes(&payload))
    }

    #[inline]
    fn ensure_sender(&mut self, commits: &mut CommitWriter, request: &SignedRequest) -> u64 {
        let (submitter, public_key) = (request.submitter(), request.public_key());
        let index = select_cache_slot(request);
        if let Some(Some((cached_submitter, cached_key, offset))) = self.cached_senders.get(index)
            && (*cached_submitter, *cached_key) == (submitter, public_key)
        {
            return *offset;
        }
        let offset = self.ensure_uncached_sender(commits, request);
        (self.cached_senders).resize(self.cached_senders.len().max(index + 1), None);
        self.cached_senders[index] = Some((submitter, public_key, offset));
        offset
    }

    #[cold]
    fn ensure_uncached_sender(
        &mut self,
        commits: &mut CommitWriter,
        request: &SignedRequest,
    ) -> u64 {
        let public_key = request.public_key();
        let halves =
            std::array::from_fn(|index| u128::from_ne_bytes(public_key.0.as_chunks().0[index]));
        let sender = (halves, request.submitter());
        self.sender_offsets
            .get(&sender)
            .copied()
            .unwrap_or_else(|| {
                let offset =
                    commits.add_record(RecordKind::Sender, &RawBytes(request.split_body().0));
                if self.sender_offsets.len() < MAX_SHARED_SENDER_COUNT {
                    self.sender_offsets.insert(sender, offset);
                }
                offset
            })
    }
}

impl BorshSerialize for BatchRecord<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.flags.serialize(writer)?;
        self.write_header(writer)?;
        (0..self.sender_offsets.len()).try_for_each(|index| self.write_request(index, writer))
    }
}

impl BatchRecord<'_> {
    /// Returns the payload for the next record of `commits`.
    fn encode_with_table(&self, commits: &CommitWriter, table_bytes: usize) -> io::Result<Vec<u8>> {
        let payload_offset = commits.get_next_record_offset() + RECORD_HEADER_BYTES as u64;
        let mut payload = Vec::with_capacity(table_bytes + self.batch.payload_bytes() + 256);
        payload.push(self.flags | FLAG_TABLE);
        payload.resize(1 + table_bytes, 0);
        self.write_header(&mut payload)?;
        let mut table = borsh::to_vec(&(self.sender_offsets.len() as u16))?;
        for index in 0..self.sender_offsets.len() {
            let start = payload.len();
            self.write_request(index, &mut payload)?;
            TableEntry::new(
                &commits.file,
                payload_offset,
                index,
                start,
                &payload[start..],
            )
            .serialize(&mut table)?;
        }
        payload[1..=table_bytes].copy_from_slice(&table);
        Ok(payload)
    }

    fn write_header(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let batch = self.batch;
        batch.lane().serialize(writer)?;
        write_varint(&batch.timestamp().0, writer)?;
        if self.flags & FLAG_PARENT != 0 {
            write_varint(&batch.parent().height, writer)?;
            batch.parent().digest.serialize(writer)?;
        }
        if self.flags & FLAG_SIGNATURE != 0 {
            (batch.signer(), batch.signature()).serialize(writer)?;
        }
        Ok(())
    }

    fn write_request(&self, index: usize, writer: &mut impl io::Write) -> io::Result<()> {
        let request = &self.batch.requests()[index];
        let (_, operation) = request.split_body();
        write_varint(&self.sender_offsets[index], writer)?;
        write_varint(&(operation.len() as u64), writer)?;
        writer.write_all(operation)?;
        request.signature().serialize(writer)
    }
}

/// A batch record whose requests have not been decoded.
pub(crate) struct StoredBatch {
    pub offset: u64,
    pub lane: NodeId,
    timestamp: Timestamp,
    pub parent: Option<Tip>,
    signature: Option<(NodeId, Signature)>,
    bytes: Vec<u8>,
    first_request_index: usize,
}

/// Reads the batches of one segment, and each sender record once.
pub(crate) struct BatchDecoder {
    file: RecordFile,
    senders: HashMap<u64, Vec<u8>>,
    /// The batch that `read_request` last read whole.
    cached_batch: Option<StoredBatch>,
}

/// Keeps the sender records of one segment from block to block, which saves two reads per bank and block.
#[derive(Default)]
pub struct SenderCache {
    /// The name and the salt of the segment's file. A compaction or a repair changes the salt.
    file_id: Option<(String, u64)>,
    senders: HashMap<u64, Vec<u8>>,
}

/// The offset of the sender record, the operation and the signature.
type RequestFields<'a> = (u64, &'a [u8], Signature);

fn parse_request<'a>(reader: &mut &'a [u8]) -> io::Result<RequestFields<'a>> {
    let (sender_offset, length) = (read_varint(reader)?, read_varint(reader)?);
    let operation = reader.split_off(..length);
    let operation = operation.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((sender_offset, operation, Signature::deserialize(reader)?))
}

impl StoredBatch {
    fn parse(offset: u64, bytes: Vec<u8>) -> io::Result<Self> {
        let reader = &mut &bytes[RECORD_HEADER_BYTES..];
        let flags = u8::deserialize(reader)?;
        if flags & FLAG_TABLE != 0 {
            skip_table(reader)?;
        }
        let lane = NodeId::deserialize(reader)?;
        let timestamp = Timestamp(read_varint(reader)?);
        let parent = match flags & FLAG_PARENT {
            0 => None,
            _ => Some(Tip {
                height: read_varint(reader)?,
                digest: BorshDeserialize::deserialize(reader)?,
            }),
        };
        let has_signature = flags & FLAG_SIGNATURE != 0;
        let signature = has_signature.then(|| BorshDeserialize::deserialize(reader));
        Ok(Self {
            offset,
            lane,
            timestamp,
            parent,
            signature: signature.transpose()?,
            first_request_index: bytes.len() - reader.len(),
            bytes,
        })
    }

    pub fn is_compact(&self) -> bool {
        self.signature.is_none()
    }
}

impl BatchDecoder {
    pub fn new(file: RecordFile) -> Self {
        Self {
            file,
            senders: HashMap::default(),
            cached_batch: None,
        }
    }

    pub fn read_record(&self, offset: u64) -> Result<StoredBatch> {
        let bytes = self.file.read_record(offset, RecordKind::Batch)?;
        StoredBatch::parse(offset, bytes).map_err(|_| self.file.report_damage(offset))
    }

    /// A compact batch gets a signature of zeros.
    pub fn decode_batch(
        &mut self,
        stored: &StoredBatch,
        implied_parent: Option<Tip>,
    ) -> Result<Arc<SignedBatch>> {
        let mut reader = &stored.bytes[stored.first_request_index..];
        let mut fields = Vec::new();
        while !reader.is_empty() {
            fields.push(self.read_fields(stored.offset, &mut reader)?);
        }
        let parts: Vec<_> = fields
            .into_iter()
            .map(|it| self.resolve_sender(it))
            .collect();
        let requests = RequestList::from_parts(&parts);
        let requests = requests.map_err(|_| self.file.report_damage(stored.offset))?;
        let parent = stored.parent.or(implied_parent);
        let parent = parent.ok_or_else(|| self.file.report_damage(stored.offset))?;
        let (signer, signature) = stored
            .signature
            .unwrap_or((stored.lane, Signature([0; 64])));
        let batch = Batch::from_list(stored.lane, parent, stored.timestamp, requests);
        Ok(Arc::new(SignedBatch::from_parts(signer, batch, signature)))
    }

    /// Calls `visit` with the lane, the sender and the operation of each request of the batches at `offsets`.
    pub fn visit_request_bodies(
        mut self,
        offsets: impl Iterator<Item = u64>,
        cache: &mut SenderCache,
        mut visit: impl FnMut(NodeId, &[u8], &[u8]),
    ) -> Result<()> {
        let cached = std::mem::take(cache);
        let file_id = Some((self.file.name.clone(), self.file.salt));
        if cached.file_id == file_id && cached.senders.len() <= MAX_SHARED_SENDER_COUNT {
            self.senders = cached.senders;
        }
        for offset in offsets {
            let stored = self.read_record(offset)?;
            let mut reader = &stored.bytes[stored.first_request_index..];
            while !reader.is_empty() {
                let fields = self.read_fields(offset, &mut reader)?;
                let (sender, operation, _) = self.resolve_sender(fields);
                visit(stored.lane, sender, operation);
            }
        }
        *cache = SenderCache {
            file_id,
            senders: self.senders,
        };
        Ok(())
    }

    pub fn has_request_table(&self, offset: u64) -> Result<bool> {
        let payload_offset = offset.saturating_add(RECORD_HEADER_BYTES as u64);
        Ok(self.file.read_bytes(payload_offset, 1)?[0] & FLAG_TABLE != 0)
    }

    /// Decodes request `index` of the batch at `offset`, without decoding or hashing the others.
    pub fn read_request(&mut self, offset: u64, index: usize) -> Result<SignedRequest> {
        let bytes = self.read_encoded_request(offset, index)?;
        let fields = self.read_fields(offset, &mut &bytes[..])?;
        let (sender, operation, signature) = self.resolve_sender(fields);
        SignedRequest::from_parts([sender, operation].concat().into(), signature)
            .map_err(|_| self.file.report_damage(offset))
    }

    /// Like [`Self::read_request`], for a caller that needs only some of its transfers.
    pub fn read_transfers(&mut self, offset: u64, index: usize) -> Result<StoredTransfers> {
        let bytes = self.read_encoded_request(offset, index)?;
        let mut reader = &bytes[..];
        let (sender_offset, content, _) = self.read_fields(offset, &mut reader)?;
        let content_end = bytes.len() - reader.len() - size_of::<Signature>();
        let content_range = content_end - content.len()..content_end;
        let sender = &self.senders[&sender_offset][RECORD_HEADER_BYTES..];
        StoredTransfers::new(sender, bytes, content_range)
            .ok_or_else(|| self.file.report_damage(offset))
    }

    fn read_encoded_request(&mut self, offset: u64, index: usize) -> Result<Vec<u8>> {
        let cached = self.cached_batch.take().filter(|it| it.offset == offset);
        if cached.is_none() && self.has_request_table(offset)? {
            let payload_offset = offset.saturating_add(RECORD_HEADER_BYTES as u64);
            return read_request_bytes(&self.file, payload_offset, index);
        }
        let stored = cached.map_or_else(|| self.read_record(offset), Ok)?;
        let mut reader = &stored.bytes[stored.first_request_index..];
        let mut start = reader;
        for _ in 0..=index {
            start = reader;
            parse_request(&mut reader).map_err(|_| self.file.report_damage(offset))?;
        }
        let bytes = start[..start.len() - reader.len()].to_vec();
        self.cached_batch = Some(stored);
        Ok(bytes)
    }

    /// Parses the next request of the batch at `batch_offset`, and loads its sender record.
    fn read_fields<'a>(
        &mut self,
        batch_offset: u64,
        reader: &mut &'a [u8],
    ) -> Result<RequestFields<'a>> {
        let fields = parse_request(reader).map_err(|_| self.file.report_damage(batch_offset))?;
        let (sender_offset, ..) = fields;
        if let Entry::Vacant(entry) = self.senders.entry(sender_offset) {
            entry.insert(self.file.read_record(sender_offset, RecordKind::Sender)?);
        }
        Ok(fields)
    }

    /// `fields` must come from [`Self::read_fields`].
    fn resolve_sender<'a>(&'a self, fields: RequestFields<'a>) -> RequestParts<'a> {
        let (sender_offset, operation, signature) = fields;
        let sender = &self.senders[&sender_offset][RECORD_HEADER_BYTES..];
        (sender, operation, signature)
    }
}
