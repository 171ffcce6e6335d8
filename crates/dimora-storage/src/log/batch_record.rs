//! The record of a batch. Numbers are varints.
//!
//! ```text
//! batch   = flags | lane | timestamp | (parent height | parent digest)? | (signer | signature)?
//!           | request...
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
use dimora_types::varint::{read_varint, write_varint};
use dimora_types::{Batch, NodeId, Signature, SignedBatch, SignedRequest, Timestamp, Tip};
use foldhash::HashMap;

use crate::commit::CommitWriter;
use crate::error::Result;
use crate::record::{RECORD_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

const FLAG_PARENT: u8 = 1;
const FLAG_SIGNATURE: u8 = 2;

/// What compaction saves per batch.
pub(crate) const OPTIONAL_BATCH_BYTES: u64 = 3 + 32 + 1 + 64;

/// A hostile lane can use a new key in each request. Beyond this limit senders are not shared.
const MAX_SHARED_SENDER_COUNT: usize = 1 << 16;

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
    sender_offsets: HashMap<Box<[u8]>, u64>,
}

struct BatchRecord<'a> {
    batch: &'a SignedBatch,
    flags: u8,
    sender_offsets: Vec<u64>,
}

impl BatchEncoder {
    /// Returns the offset of the record.
    pub fn add_batch(
        &mut self,
        commits: &mut CommitWriter,
        batch: &SignedBatch,
        form: BatchForm,
    ) -> u64 {
        let senders = batch.requests().iter().map(|it| it.split_body().0);
        let record = BatchRecord {
            batch,
            flags: match form {
                BatchForm::Whole => FLAG_PARENT | FLAG_SIGNATURE,
                BatchForm::Compact { implied_parent } => {
                    FLAG_PARENT * u8::from(implied_parent != Some(batch.parent()))
                }
            },
            sender_offsets: senders.map(|it| self.ensure_sender(commits, it)).collect(),
        };
        commits.add_record(RecordKind::Batch, &record)
    }

    fn ensure_sender(&mut self, commits: &mut CommitWriter, sender: &[u8]) -> u64 {
        self.sender_offsets.get(sender).copied().unwrap_or_else(|| {
            let offset = commits.add_record(RecordKind::Sender, &RawBytes(sender));
            if self.sender_offsets.len() < MAX_SHARED_SENDER_COUNT {
                self.sender_offsets.insert(sender.into(), offset);
            }
            offset
        })
    }
}

impl BorshSerialize for BatchRecord<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let batch = self.batch;
        (self.flags, batch.lane()).serialize(writer)?;
        write_varint(&batch.timestamp().0, writer)?;
        if self.flags & FLAG_PARENT != 0 {
            write_varint(&batch.parent().height, writer)?;
            batch.parent().digest.serialize(writer)?;
        }
        if self.flags & FLAG_SIGNATURE != 0 {
            (batch.signer(), batch.signature()).serialize(writer)?;
        }
        for (request, sender_offset) in batch.requests().iter().zip(&self.sender_offsets) {
            let (_, operation) = request.split_body();
            write_varint(sender_offset, writer)?;
            write_varint(&(operation.len() as u64), writer)?;
            writer.write_all(operation)?;
            request.signature().serialize(writer)?;
        }
        Ok(())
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
        let (flags, lane) = <(u8, NodeId)>::deserialize(reader)?;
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
        let (mut reader, mut requests) = (&stored.bytes[stored.first_request_index..], Vec::new());
        while !reader.is_empty() {
            requests.push(Arc::new(self.decode_next_request(stored, &mut reader)?));
        }
        let parent = stored.parent.or(implied_parent);
        let parent = parent.ok_or_else(|| self.file.report_damage(stored.offset))?;
        let (signer, signature) = stored
            .signature
            .unwrap_or((stored.lane, Signature([0; 64])));
        let batch = Batch::new(stored.lane, parent, stored.timestamp, requests);
        Ok(Arc::new(SignedBatch::from_parts(signer, batch, signature)))
    }

    /// Decodes request `index`, without decoding or hashing the others.
    pub fn decode_request(&mut self, stored: &StoredBatch, index: usize) -> Result<SignedRequest> {
        let mut reader = &stored.bytes[stored.first_request_index..];
        (0..index)
            .try_for_each(|_| parse_request(&mut reader).map(drop))
            .map_err(|_| self.file.report_damage(stored.offset))?;
        self.decode_next_request(stored, &mut reader)
    }

    fn decode_next_request(
        &mut self,
        stored: &StoredBatch,
        reader: &mut &[u8],
    ) -> Result<SignedRequest> {
        let report_damage = || self.file.report_damage(stored.offset);
        let (offset, operation, signature) = parse_request(reader).map_err(|_| report_damage())?;
        let sender = match self.senders.entry(offset) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.file.read_record(offset, RecordKind::Sender)?)
            }
        };
        let body = [&sender[RECORD_HEADER_BYTES..], operation].concat();
        SignedRequest::from_parts(body.into(), signature).map_err(|_| report_damage())
    }
}
