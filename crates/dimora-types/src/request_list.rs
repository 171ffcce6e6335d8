//! The requests of a batch: one buffer, which the links send as it is, and one row per request.
//!
//! ```text
//! list    = length of the requests u32 | request...
//! request = sender number | sender? | content length | content | signature
//! ```
//!
//! The other numbers are varints. Sender number 0 introduces a sender that the list has not had, and
//! number n repeats the n-th one. So a bank's key travels once per batch, and decoding needs no state.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};

use crate::encoding::{DecodeError, read_shared_bytes};
use crate::hash::HashMany;
use crate::keys::Signature;
use crate::limits::{MAX_BATCH_REQUEST_COUNT, MAX_PEER_MESSAGE_BYTES};
use crate::request::SignedRequest;
use crate::request_row::{RequestRow, SIGNATURE_BYTES, Sender, hash_rows};
use crate::varint::{build_decode_error, push_varints, read_varint};

/// The size of a short request with one transfer, from which the number of rows is estimated.
const SHORT_REQUEST_BYTES: usize = 112;

/// The parts of an encoded request: the two of [`SignedRequest::split_body`], and the signature.
pub type RequestParts<'a> = (&'a [u8], &'a [u8], Signature);

#[derive(Clone)]
pub struct RequestList {
    buffer: Arc<[u8]>,
    requests: Vec<SignedRequest>,
}

/// Builds the buffer of a list.
struct ListEncoder<'a> {
    buffer: Vec<u8>,
    /// The number and the offset of each sender.
    senders: HashMap<&'a [u8], (u64, usize)>,
}

impl<'a> ListEncoder<'a> {
    fn with_capacity(byte_count: usize) -> Self {
        Self {
            buffer: Vec::with_capacity(byte_count),
            senders: HashMap::new(),
        }
    }

    /// Returns the offsets of the sender and of the content.
    fn push_request(&mut self, (sender, content, signature): RequestParts<'a>) -> (usize, usize) {
        let next_number = self.senders.len() as u64 + 1;
        let sender_offset = match self.senders.entry(sender) {
            Entry::Occupied(entry) => {
                let (number, offset) = *entry.get();
                push_varints([number], &mut self.buffer);
                offset
            }
            Entry::Vacant(entry) => {
                self.buffer.push(0);
                let offset = self.buffer.len();
                entry.insert((next_number, offset));
                self.buffer.extend_from_slice(sender);
                offset
            }
        };
        push_varints([content.len() as u64], &mut self.buffer);
        let content_offset = self.buffer.len();
        self.buffer.extend_from_slice(content);
        self.buffer.extend_from_slice(&signature.0);
        (sender_offset, content_offset)
    }
}

impl RequestList {
    /// Copies `requests`, without validating or hashing them again.
    pub fn new<'a>(requests: impl Iterator<Item = &'a SignedRequest> + Clone) -> Self {
        let byte_count = requests.clone().map(|it| it.encoded_len() + 1).sum();
        let mut encoder = ListEncoder::with_capacity(byte_count);
        let copy_request = |request: &'a SignedRequest| {
            let (sender, content) = request.split_body();
            let (sender_offset, content_offset) =
                encoder.push_request((sender, content, request.signature()));
            request.row().with_offsets(sender_offset, content_offset)
        };
        let rows = requests.map(copy_request).collect();
        Self::from_rows(encoder.buffer.into(), rows)
    }

    /// Validates and hashes requests that were stored in another layout.
    pub fn from_parts(requests: &[RequestParts<'_>]) -> Result<Self, DecodeError> {
        let lengths = requests.iter().map(|it| it.0.len() + it.1.len());
        let byte_count = lengths.map(|length| length + SIGNATURE_BYTES + 4).sum();
        let mut encoder = ListEncoder::with_capacity(byte_count);
        for parts in requests {
            let (sender, ..) = parts;
            if Sender::parse(sender, 0)?.get_range().end != sender.len() {
                return Err(build_decode_error("bytes follow a request's submitter").into());
            }
            encoder.push_request(*parts);
        }
        Ok(Self::parse(encoder.buffer.into(), requests.len(), None)?)
    }

    fn from_rows(buffer: Arc<[u8]>, rows: Vec<RequestRow>) -> Self {
        let create_request = |row| SignedRequest::from_row(buffer.clone(), row);
        let requests = rows.into_iter().map(create_request).collect();
        Self { buffer, requests }
    }

    /// Decodes a list from the start of `reader`, with one copy of its bytes.
    pub(crate) fn decode_with(reader: &mut &[u8], hash_many: HashMany) -> io::Result<Self> {
        let length = read_list_length(reader)?;
        let bytes = reader
            .split_off(..length)
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        Self::parse(bytes.into(), MAX_BATCH_REQUEST_COUNT, Some(hash_many))
    }

    fn parse(buffer: Arc<[u8]>, max_count: usize, hash_many: Option<HashMany>) -> io::Result<Self> {
        let capacity = buffer.len().div_ceil(SHORT_REQUEST_BYTES).min(max_count);
        let mut rows = Vec::with_capacity(capacity);
        let mut senders = Vec::with_capacity(capacity);
        let mut distinct_senders = HashSet::with_capacity(capacity);
        let mut reader = &buffer[..];
        while !reader.is_empty() {
            if rows.len() == max_count {
                let message = format!("a batch has over {max_count} requests");
                return Err(build_decode_error(message));
            }
            let sender = match read_varint::<usize>(&mut reader)? {
                0 => {
                    let sender = Sender::parse(&buffer, buffer.len() - reader.len())?;
                    if !distinct_senders.insert(&buffer[sender.get_range()]) {
                        return Err(build_decode_error("a batch introduces a sender twice"));
                    }
                    senders.push(sender);
                    reader = &buffer[sender.get_range().end..];
                    sender
                }
                number => *senders.get(number - 1).ok_or_else(|| {
                    build_decode_error(format!("sender {number} has not been introduced"))
                })?,
            };
            let content_length: usize = read_varint(&mut reader)?;
            let content_offset = buffer.len() - reader.len();
            reader
                .split_off(..content_length.saturating_add(SIGNATURE_BYTES))
                .ok_or(io::ErrorKind::UnexpectedEof)?;
            let content_range = content_offset..content_offset + content_length;
            rows.push(RequestRow::parse(&buffer, sender, content_range)?);
        }
        drop(distinct_senders);
        hash_rows(&mut rows, &buffer, hash_many);
        Ok(Self::from_rows(buffer, rows))
    }

    pub fn as_slice(&self) -> &[SignedRequest] {
        &self.requests
    }
}

impl BorshSerialize for RequestList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.buffer.serialize(writer)
    }
}

impl BorshDeserialize for RequestList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = read_list_length(reader)?;
        Self::parse(
            read_shared_bytes(reader, length)?,
            MAX_BATCH_REQUEST_COUNT,
            None,
        )
    }
}

fn read_list_length(reader: &mut impl io::Read) -> io::Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_PEER_MESSAGE_BYTES {
        let message =
            format!("a batch has {length} bytes, and the limit is {MAX_PEER_MESSAGE_BYTES}");
        return Err(build_decode_error(message));
    }
    Ok(length)
}

impl fmt::Debug for RequestList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.requests.fmt(formatter)
    }
}
