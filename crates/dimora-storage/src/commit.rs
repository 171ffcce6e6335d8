//! Atomic appends to the log and the journal, and the scan that tells a torn tail from damage.
//!
//! A commit is a header record followed by `body_bytes` of records. A commit is written only
//! after the previous one in the file is durable. So an invalid commit with a valid commit header
//! anywhere behind it is damage, and an invalid commit with none is a torn tail.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::Result;
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, Record, RecordFile, RecordKind};

const HEADER_PAYLOAD_BYTES: usize = 24;
const COMMIT_HEADER_BYTES: usize = RECORD_HEADER_BYTES + HEADER_PAYLOAD_BYTES;
pub(crate) const FIRST_RECORD_OFFSET: u64 = FILE_HEADER_BYTES + COMMIT_HEADER_BYTES as u64;
const SEARCH_CHUNK_BYTES: u64 = 1 << 20;

/// The numbers of the last group commits that wrote to the log and to the journal.
///
/// Each commit stores both, so recovery notices when one file lacks a commit that the other
/// file proves to have been durable.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sequences {
    pub log: u64,
    pub journal: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CommitHeader {
    sequences: Sequences,
    body_bytes: u64,
}

/// Appends commits to one file.
pub(crate) struct CommitWriter {
    pub file: RecordFile,
    /// The end of the last written commit.
    end: u64,
    /// The size of the open commit's records that [`Self::write_records`] has written.
    written_record_bytes: u64,
    /// Space for the open commit's header, and its other records.
    buffer: Vec<u8>,
}

impl CommitWriter {
    /// Starts at the beginning of a new file.
    pub fn new(file: RecordFile) -> Self {
        Self {
            file,
            end: FILE_HEADER_BYTES,
            written_record_bytes: 0,
            buffer: vec![0; COMMIT_HEADER_BYTES],
        }
    }

    /// Cuts an existing file at `end`, up to which it is durable.
    pub fn resume(file: RecordFile, end: u64) -> Result<Self> {
        file.set_size(end)?;
        file.sync()?;
        Ok(Self {
            end,
            ..Self::new(file)
        })
    }

    pub fn written_bytes(&self) -> u64 {
        self.end
    }

    /// Returns the offset that [`Self::add_record`] gives to the next record.
    pub fn get_next_record_offset(&self) -> u64 {
        self.end + self.written_record_bytes + self.buffer.len() as u64
    }

    /// The memory that the open commit takes. No file offset follows from it.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub fn has_records(&self) -> bool {
        self.buffer.len() > COMMIT_HEADER_BYTES
    }

    /// Adds a record to the open commit and returns its offset.
    pub fn add_record<T: BorshSerialize + ?Sized>(&mut self, kind: RecordKind, value: &T) -> u64 {
        let buffer_offset = self.end + self.written_record_bytes;
        (self.file).encode_record(&mut self.buffer, buffer_offset, kind, value)
    }

    /// Writes the buffered records past the page cache, and leaves the commit open.
    pub fn write_records(&mut self) -> Result<()> {
        let offset = self.end + COMMIT_HEADER_BYTES as u64 + self.written_record_bytes;
        let records = &self.buffer[COMMIT_HEADER_BYTES..];
        self.file.write_uncached_at(offset, records)?;
        self.written_record_bytes += records.len() as u64;
        self.buffer.truncate(COMMIT_HEADER_BYTES);
        Ok(())
    }

    /// Writes the open commit. The caller syncs the file before the next call.
    pub fn write_commit(&mut self, sequences: Sequences) -> Result<()> {
        self.write_commit_with(sequences, RecordFile::write_at)
    }

    /// Like [`Self::write_commit`], but a large commit allocates no page cache, which votes would wait for.
    pub fn write_uncached_commit(&mut self, sequences: Sequences) -> Result<()> {
        self.write_commit_with(sequences, RecordFile::write_uncached_at)
    }

    fn write_commit_with(
        &mut self,
        sequences: Sequences,
        write: fn(&RecordFile, u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        if self.written_record_bytes > 0 {
            // They are not adjacent to the header.
            self.write_records()?;
        }
        let body_bytes =
            self.written_record_bytes + (self.buffer.len() - COMMIT_HEADER_BYTES) as u64;
        let (header, mut bytes) = (
            CommitHeader {
                sequences,
                body_bytes,
            },
            Vec::new(),
        );
        self.file
            .encode_record(&mut bytes, self.end, RecordKind::CommitHeader, &header);
        self.buffer[..COMMIT_HEADER_BYTES].copy_from_slice(&bytes);
        write(&self.file, self.end, &self.buffer)?;
        self.end += COMMIT_HEADER_BYTES as u64 + body_bytes;
        self.written_record_bytes = 0;
        self.buffer.truncate(COMMIT_HEADER_BYTES);
        Ok(())
    }
}

/// Makes the commit at `offset` durable, which a scan has found as the last one in `file`.
///
/// It may exist only in the page cache. A sync alone does not suffice: after a failed one, Linux
/// keeps the unwritten pages and marks them as clean.
pub(crate) fn rewrite_commit(file: &RecordFile, offset: u64) -> Result<()> {
    let mut scanner = CommitScanner {
        end: offset,
        ..CommitScanner::new(file)?
    };
    // The pages may have been evicted since the scan, so the bytes are checked again.
    if scanner.read_commit()?.is_none() {
        return Err(file.report_damage(offset));
    }
    file.write_at(offset, &[&scanner.header[..], &scanner.body].concat())?;
    file.sync()
}

/// Returns true if a group commit has appended to the segment in `file`. A rewritten segment has no
/// sequence numbers, and one that a start has created may have none in its first commit.
pub(crate) fn has_group_commit(file: &RecordFile) -> Result<bool> {
    let read_header = |offset| file.read_value::<CommitHeader>(offset, RecordKind::CommitHeader);
    let first = read_header(FILE_HEADER_BYTES)?;
    let second_offset = FIRST_RECORD_OFFSET.saturating_add(first.body_bytes);
    Ok(first.sequences.log > 0
        || second_offset < file.get_size()? && read_header(second_offset)?.sequences.log > 0)
}

/// A commit whose records are all valid.
pub(crate) struct Commit<'a> {
    pub offset: u64,
    pub sequences: Sequences,
    pub records: Vec<Record<'a>>,
}

/// Reads the commits of one file in order.
pub(crate) struct CommitScanner<'a> {
    file: &'a RecordFile,
    size: u64,
    /// The end of the last valid commit.
    end: u64,
    last_commit_offset: Option<u64>,
    header: [u8; COMMIT_HEADER_BYTES],
    body: Vec<u8>,
    /// False if the device cannot read a part of the commit at `end`. No torn write causes that.
    is_readable: bool,
}

impl<'a> CommitScanner<'a> {
    pub fn new(file: &'a RecordFile) -> Result<Self> {
        Ok(Self {
            file,
            size: file.get_size()?,
            end: FILE_HEADER_BYTES,
            last_commit_offset: None,
            header: [0; COMMIT_HEADER_BYTES],
            body: Vec::new(),
            is_readable: true,
        })
    }

    /// The start of the last valid commit.
    pub fn last_commit_offset(&self) -> Option<u64> {
        self.last_commit_offset
    }

    pub fn valid_bytes(&self) -> u64 {
        self.end
    }

    /// Returns the next commit, or `None` at the end of the file or at an invalid commit.
    pub fn read_commit(&mut self) -> Result<Option<Commit<'_>>> {
        let (offset, body_offset) = (self.end, self.end + COMMIT_HEADER_BYTES as u64);
        if body_offset > self.size {
            return Ok(None);
        }
        self.is_readable = self.file.read_available(offset, &mut self.header)?;
        let header = self.parse_header(offset, &self.header);
        let Some(header) = header.filter(|header| header.body_bytes <= self.size - body_offset)
        else {
            return Ok(None);
        };
        self.body.resize(header.body_bytes as usize, 0);
        self.is_readable &= self.file.read_available(body_offset, &mut self.body)?;
        let (mut records, mut start) = (Vec::new(), 0);
        while start < self.body.len() {
            let record = self
                .file
                .parse_record(body_offset + start as u64, &self.body[start..]);
            let Some(record) = record else {
                return Ok(None);
            };
            start += record.encoded_len();
            records.push(record);
        }
        (self.last_commit_offset, self.end) = (Some(offset), body_offset + header.body_bytes);
        Ok(Some(Commit {
            offset,
            sequences: header.sequences,
            records,
        }))
    }

    /// After the scan has stopped, returns true if it stopped at a commit that had been durable.
    pub fn has_stopped_at_damage(&self) -> Result<bool> {
        // The first commit is durable before the file gets its name.
        Ok(self.end == FILE_HEADER_BYTES
            || !self.is_readable
            || self.find_header(self.end + 1)?.is_some())
    }

    /// After the scan has stopped, moves to the next valid commit header, and returns the intact
    /// records of the commit on the way. Returns `None` if there is no such header.
    pub fn skip_damage(&mut self) -> Result<Option<Vec<Record<'_>>>> {
        let Some(end) = self.find_header(self.end + 1)? else {
            return Ok(None);
        };
        let body_offset = end.min(self.end + COMMIT_HEADER_BYTES as u64);
        self.body.resize((end - body_offset) as usize, 0);
        self.file.read_available(body_offset, &mut self.body)?;
        self.end = end;
        let (mut records, mut start) = (Vec::new(), 0);
        // The length of a damaged record is most likely intact.
        while let Some(length) = self.body.get(start + 4..).and_then(<[u8]>::first_chunk) {
            let offset = body_offset + start as u64;
            records.extend(self.file.parse_record(offset, &self.body[start..]));
            start += RECORD_HEADER_BYTES + u32::from_le_bytes(*length) as usize;
        }
        records.retain(|record| !record.has_kind(RecordKind::CommitHeader));
        Ok(Some(records))
    }

    /// Returns true if a commit was begun after the last one that the scan has returned.
    pub fn has_next_header(&self) -> Result<bool> {
        Ok(self.find_header(self.end)?.is_some())
    }

    fn find_header(&self, first_offset: u64) -> Result<Option<u64>> {
        const PATTERN: [u8; 5] = [
            HEADER_PAYLOAD_BYTES as u8,
            0,
            0,
            0,
            RecordKind::CommitHeader as u8,
        ];
        for chunk_offset in (first_offset..self.size).step_by(SEARCH_CHUNK_BYTES as usize) {
            let length = SEARCH_CHUNK_BYTES + COMMIT_HEADER_BYTES as u64;
            let length = length.min(self.size - chunk_offset);
            let mut chunk = vec![0; length as usize];
            self.file.read_available(chunk_offset, &mut chunk)?;
            for (offset, bytes) in (chunk_offset..).zip(chunk.windows(COMMIT_HEADER_BYTES)) {
                if bytes[4..9] == PATTERN && self.parse_header(offset, bytes).is_some() {
                    return Ok(Some(offset));
                }
            }
        }
        Ok(None)
    }

    fn parse_header(&self, offset: u64, bytes: &[u8]) -> Option<CommitHeader> {
        let record = self.file.parse_record(offset, bytes)?;
        let record = record
            .has_kind(RecordKind::CommitHeader)
            .then_some(record)?;
        self.file.decode_at(offset, record.payload).ok()
    }
}
