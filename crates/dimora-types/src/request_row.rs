//! What is known about a validated request: where its parts are in a buffer, its digest and its counts.
//!
//! A body is a **sender** (the public key and the submitter) and a **content** (the optional nonce and
//! the operation). They need not be adjacent, so a batch holds each sender once. The signature follows
//! the content.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::{Digest, HashMany, hash_short_input, hash_values};
use crate::keys::PublicKey;
use crate::operation::{Submitter, TAG_CALL_NONCE, TAG_NONCE};
use crate::request::{MAX_REQUEST_BYTES, RequestNonce};
use crate::request_items::{ItemCounts, validate_operation};
use crate::varint::build_decode_error;

const REQUEST_DOMAIN: &str = "dimora/request/1";

pub(crate) const SIGNATURE_BYTES: usize = 64;
pub(crate) const MAX_BODY_BYTES: usize = MAX_REQUEST_BYTES - SIGNATURE_BYTES - 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RequestRow {
    pub digest: Digest,
    pub submitter: Submitter,
    pub counts: ItemCounts,
    sender_offset: u32,
    content_offset: u32,
    content_length: u32,
    sender_length: u8,
    /// The length of the nonce and its tag, or 0.
    pub nonce_length: u8,
}

/// The position of a validated sender in a buffer.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    submitter: Submitter,
    offset: usize,
    length: usize,
}

impl Sender {
    pub fn parse(buffer: &[u8], offset: usize) -> io::Result<Self> {
        let mut reader = &buffer[offset..];
        let (_, submitter) = <(PublicKey, Submitter)>::deserialize_reader(&mut reader)?;
        Ok(Self {
            submitter,
            offset,
            length: buffer.len() - offset - reader.len(),
        })
    }

    pub fn get_range(self) -> Range<usize> {
        self.offset..self.offset + self.length
    }
}

impl RequestRow {
    /// Validates a body whose sender and content are adjacent.
    pub fn parse_body(body: &[u8]) -> io::Result<Self> {
        let sender = Sender::parse(body, 0)?;
        let mut row = Self::parse(body, sender, sender.length..body.len())?;
        row.digest = row.compute_digest(body);
        Ok(row)
    }

    /// Validates the body that `sender` and `content_range` locate in `buffer`. The caller sets the digest.
    pub fn parse(buffer: &[u8], sender: Sender, content_range: Range<usize>) -> io::Result<Self> {
        check_body_length(sender.length + content_range.len())?;
        let content = &buffer[content_range.clone()];
        let mut operation = content;
        if matches!(content.first(), Some(&(TAG_NONCE | TAG_CALL_NONCE))) {
            <(u8, RequestNonce)>::deserialize_reader(&mut operation)?;
        }
        Ok(Self {
            counts: validate_operation(operation)?,
            digest: Digest::default(),
            submitter: sender.submitter,
            sender_offset: sender.offset as u32,
            content_offset: content_range.start as u32,
            content_length: content.len() as u32,
            sender_length: sender.length as u8,
            nonce_length: (content.len() - operation.len()) as u8,
        })
    }

    fn compute_digest(&self, buffer: &[u8]) -> Digest {
        hash_short_input(REQUEST_DOMAIN, &self.get_body(buffer).0)
    }

    fn get_body<'a>(&self, buffer: &'a [u8]) -> Body<'a> {
        Body([self.get_sender_range(), self.get_content_range()].map(|range| &buffer[range]))
    }

    /// Returns the row for a copy of the request's parts at these offsets.
    pub fn with_offsets(self, sender_offset: usize, content_offset: usize) -> Self {
        Self {
            sender_offset: sender_offset as u32,
            content_offset: content_offset as u32,
            ..self
        }
    }

    #[inline]
    pub fn get_sender_range(&self) -> Range<usize> {
        let start = self.sender_offset as usize;
        start..start + usize::from(self.sender_length)
    }

    #[inline]
    pub fn get_content_range(&self) -> Range<usize> {
        let start = self.content_offset as usize;
        start..start + self.content_length as usize
    }

    #[inline]
    pub fn get_body_length(&self) -> usize {
        usize::from(self.sender_length) + self.content_length as usize
    }
}

/// A sender and a content, which are encoded without their lengths.
struct Body<'a>([&'a [u8]; 2]);

impl BorshSerialize for Body<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|part| writer.write_all(part))
    }
}

/// Sets the digests of `rows`, which were parsed from `buffer`. `hash_many` gets the short bodies, with
/// those of equal length next to each other.
pub(crate) fn hash_rows(rows: &mut [RequestRow], buffer: &[u8], hash_many: Option<HashMany>) {
    /// Fewer rows would not fill one vector.
    const MIN_SIMD_ROW_COUNT: usize = 16;
    let hash_many = hash_many.filter(|_| rows.len() >= MIN_SIMD_ROW_COUNT);
    let mut short_rows = Vec::with_capacity(hash_many.map_or(0, |_| rows.len()));
    for (index, row) in rows.iter_mut().enumerate() {
        match (hash_many, u8::try_from(row.get_body_length())) {
            (Some(_), Ok(length)) => short_rows.push((length, index as u32)),
            _ => row.digest = row.compute_digest(buffer),
        }
    }
    let Some(hash_many) = hash_many else { return };
    short_rows.sort_unstable_by_key(|(length, _)| *length);
    let indexes = short_rows.iter().map(|(_, index)| *index as usize);
    let bodies = indexes.clone().map(|index| rows[index].get_body(buffer));
    for (index, digest) in indexes.zip(hash_values(REQUEST_DOMAIN, bodies, hash_many)) {
        rows[index].digest = digest;
    }
}

pub(crate) fn check_body_length(length: usize) -> io::Result<()> {
    if length > MAX_BODY_BYTES {
        let message = format!("the body has {length} bytes, and the limit is {MAX_BODY_BYTES}");
        return Err(build_decode_error(message));
    }
    Ok(())
}
