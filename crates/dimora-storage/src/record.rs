//! The file format that everything in a data directory shares. Integers are little-endian.
//!
//! ```text
//! file   = "DIMORA\0\0" | version u32 | cluster id [32] | salt u64 | CRC-32 | record...
//! record = CRC-32 | payload length u32 | kind u8 | payload
//! ```
//!
//! The header's layout is the same in all versions, and `layout.rs` lists those of each kind.
//! A record's checksum covers the salt and the record's offset. So a misdirected write fails it,
//! and a bank cannot craft a payment reference that recovery mistakes for a record.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, decode, encode};

use crate::disk::DiskFile;
use crate::error::{IoContext, Result, StorageError, is_media_error};
use crate::layout::{get_format_version, is_derived};

pub(crate) const FILE_HEADER_BYTES: u64 = 56;
pub(crate) const RECORD_HEADER_BYTES: usize = 9;
const MAGIC: [u8; 8] = *b"DIMORA\0\0";

/// The unit in which the page cache reads, and so fails.
const PAGE_BYTES: usize = 4096;

/// A record above this length is checked against the file size before it is allocated.
const LARGE_RECORD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum RecordKind {
    CommitHeader = 1,
    SegmentStart = 2,
    Batch = 3,
    Block = 4,
    Certificate = 5,
    Journal = 6,
    /// The only record of a file that holds one value.
    Value = 7,
    IndexEntries = 8,
    IdPage = 9,
    Sender = 10,
}

/// A payload that is written without a length prefix.
pub(crate) struct RawBytes<'a>(pub &'a [u8]);

impl BorshSerialize for RawBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

/// A record whose checksum is valid.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub offset: u64,
    kind: u8,
    pub payload: &'a [u8],
}

impl Record<'_> {
    pub fn has_kind(&self, kind: RecordKind) -> bool {
        self.kind == kind as u8
    }

    pub fn encoded_len(&self) -> usize {
        RECORD_HEADER_BYTES + self.payload.len()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct FileHeader {
    magic: [u8; 8],
    version: u32,
    cluster_id: Digest,
    salt: u64,
}

/// An open file with a valid header.
#[derive(Clone)]
pub(crate) struct RecordFile {
    pub name: String,
    pub salt: u64,
    pub version: u32,
    file: Arc<dyn DiskFile>,
}

impl RecordFile {
    /// Writes the header of an empty file.
    pub fn initialize(
        name: &str,
        file: Arc<dyn DiskFile>,
        cluster_id: Digest,
        salt: u64,
    ) -> Result<Self> {
        let file = Self::with_salt(name, file, salt);
        let mut header = encode(&FileHeader {
            magic: MAGIC,
            version: file.version,
            cluster_id,
            salt,
        });
        header.extend(crc32fast::hash(&header).to_le_bytes());
        file.write_at(0, &header)?;
        Ok(file)
    }

    /// Reads no header. Under a wrong `salt` every record fails its checksum.
    pub fn with_salt(name: &str, file: Arc<dyn DiskFile>, salt: u64) -> Self {
        Self {
            name: name.to_owned(),
            salt,
            version: get_format_version(name),
            file,
        }
    }

    pub fn open(name: &str, file: Arc<dyn DiskFile>, cluster_id: Digest) -> Result<Self> {
        let mut file = Self {
            name: name.to_owned(),
            salt: 0,
            version: 0,
            file,
        };
        let bytes = file.read_bytes(0, FILE_HEADER_BYTES as usize)?;
        let (header, checksum): (FileHeader, u32) = file.decode_at(0, &bytes)?;
        if header.magic != MAGIC || checksum != crc32fast::hash(&encode(&header)) {
            return Err(file.report_damage(0));
        }
        let newest_version = get_format_version(name);
        if header.version != newest_version && is_derived(name) {
            return Err(file.report_damage(0));
        }
        if !(1..=newest_version).contains(&header.version) {
            return Err(StorageError::UnknownVersion {
                file: file.name,
                version: header.version,
                newest_version,
            });
        }
        if header.cluster_id != cluster_id {
            let (found, expected) = (header.cluster_id, cluster_id);
            return Err(StorageError::ForeignCluster {
                file: file.name,
                found,
                expected,
            });
        }
        file.salt = header.salt;
        file.version = header.version;
        Ok(file)
    }

    pub fn report_damage(&self, offset: u64) -> StorageError {
        StorageError::Damaged {
            file: self.name.clone(),
            offset,
        }
    }

    pub fn get_size(&self) -> Result<u64> {
        self.file
            .get_size()
            .add_context("read the size of", &self.name)
    }

    pub fn set_size(&self, size: u64) -> Result<()> {
        self.file.set_size(size).add_context("truncate", &self.name)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync().add_context("sync", &self.name)
    }

    pub fn get_file_id(&self) -> Result<u128> {
        let id = self.file.get_file_id();
        id.add_context("read the metadata of", &self.name)
    }

    pub fn get_creation_id(&self) -> Result<Option<u128>> {
        let id = self.file.get_creation_id();
        id.add_context("read the metadata of", &self.name)
    }

    pub fn release_cache(&self) {
        self.file.release_cache();
    }

    pub fn prefetch(&self, offsets: Range<u64>) {
        self.file.prefetch(offsets);
    }

    pub fn disable_read_ahead(&self) {
        self.file.disable_read_ahead();
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file
            .write_at(offset, bytes)
            .add_context("write", &self.name)
    }

    pub fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        (self.file.write_uncached_at(offset, bytes)).add_context("write", &self.name)
    }

    /// An unreadable sector is damage.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        match self.read_available(offset, buffer)? {
            true => Ok(()),
            false => Err(StorageError::Unreadable {
                file: self.name.clone(),
                offset,
            }),
        }
    }

    /// Fills the unreadable pages with zeros, which fail every checksum, and returns false if there
    /// is one. Each page gets a second attempt.
    pub fn read_available(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let try_read = |offset, buffer: &mut [u8]| match self.file.read_at(offset, buffer) {
            Err(error) if is_media_error(&error) => Ok(false),
            result => result.map(|()| true).add_context("read", &self.name),
        };
        if try_read(offset, buffer)? {
            return Ok(true);
        }
        let first_length = (PAGE_BYTES - offset as usize % PAGE_BYTES).min(buffer.len());
        let (first_page, rest) = buffer.split_at_mut(first_length);
        let (mut page_offset, mut is_complete) = (offset, true);
        for page in [first_page].into_iter().chain(rest.chunks_mut(PAGE_BYTES)) {
            if !try_read(page_offset, page)? {
                page.fill(0);
                is_complete = false;
            }
            page_offset += page.len() as u64;
        }
        Ok(is_complete)
    }

    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        if length > LARGE_RECORD_BYTES && offset.saturating_add(length as u64) > self.get_size()? {
            return Err(self.report_damage(offset));
        }
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Reads and decodes the record at `offset`, which must be of `kind`.
    pub fn read_value<T: BorshDeserialize>(&self, offset: u64, kind: RecordKind) -> Result<T> {
        self.decode_at(
            offset,
            &self.read_record(offset, kind)?[RECORD_HEADER_BYTES..],
        )
    }

    /// Returns the verified record at `offset`, with its header.
    pub fn read_record(&self, offset: u64, kind: RecordKind) -> Result<Vec<u8>> {
        let mut length = [0; 4];
        self.read_at(offset.saturating_add(4), &mut length)?;
        let length = RECORD_HEADER_BYTES + u32::from_le_bytes(length) as usize;
        let bytes = self.read_bytes(offset, length)?;
        match self.parse_record(offset, &bytes) {
            Some(record) if record.has_kind(kind) => Ok(bytes),
            _ => Err(self.report_damage(offset)),
        }
    }

    /// Decodes `payload`, and reports a failure as damage at `offset`.
    pub fn decode_at<T: BorshDeserialize>(&self, offset: u64, payload: &[u8]) -> Result<T> {
        decode(payload).map_err(|_| self.report_damage(offset))
    }

    /// Returns the record at the start of `bytes`, which were read from `offset`, if it is valid.
    pub fn parse_record<'a>(&self, offset: u64, bytes: &'a [u8]) -> Option<Record<'a>> {
        let (checksum, covered) = bytes.split_first_chunk()?;
        let (length, rest) = covered.split_first_chunk()?;
        let (&kind, rest) = rest.split_first()?;
        let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let expected = self.compute_checksum(offset, &covered[..5 + payload.len()]);
        (expected == u32::from_le_bytes(*checksum)).then_some(Record {
            offset,
            kind,
            payload,
        })
    }

    /// Appends a record to `buffer`, which will be written at `buffer_offset`. Returns the offset
    /// of the record.
    pub fn encode_record<T: BorshSerialize + ?Sized>(
        &self,
        buffer: &mut Vec<u8>,
        buffer_offset: u64,
        kind: RecordKind,
        value: &T,
    ) -> u64 {
        let start = buffer.len();
        buffer.extend([0, 0, 0, 0, 0, 0, 0, 0, kind as u8]);
        value
            .serialize(buffer)
            .expect("writing to a Vec cannot fail");
        let record = &mut buffer[start..];
        let length = u32::try_from(record.len() - RECORD_HEADER_BYTES);
        record[4..8].copy_from_slice(&length.expect("a record is under 4 GiB").to_le_bytes());
        let offset = buffer_offset + start as u64;
        let checksum = self.compute_checksum(offset, &record[4..]);
        record[..4].copy_from_slice(&checksum.to_le_bytes());
        offset
    }

    pub fn compute_checksum(&self, offset: u64, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&(self.salt ^ offset).to_le_bytes());
        hasher.update(bytes);
        hasher.finalize()
    }
}
