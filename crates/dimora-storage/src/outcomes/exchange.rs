//! The form in which the records travel between nodes. Correct nodes encode a record as the same bytes, so a node
//! can compare several peers' parts.
//!
//! Each encoded record is cut into parts of [`PART_BYTES`], and ends with a shorter one, which may be empty.

use dimora_types::{Height, RecordPosition, decode, encode};

use super::{BlockRecord, OutcomeLog};
use crate::error::Result;

const PART_BYTES: usize = 256 << 10;

/// The most parts in one response, and the size from which it takes no more.
const MAX_PART_COUNT: usize = 4096;
const MAX_RESPONSE_BYTES: usize = 512 << 10;

impl OutcomeLog {
    /// Returns the parts from `start` on, up to the first missing record.
    pub fn export_parts(&self, start: RecordPosition) -> Result<Vec<Vec<u8>>> {
        let (mut parts, mut size_bytes) = (Vec::new(), 0);
        let mut first_index = start.part_index as usize;
        for height in start.height..Height::MAX {
            let Some(record) = self.read_records(height..height + 1)?.pop() else {
                break;
            };
            let bytes = encode(&*record);
            let part_count = bytes.len() / PART_BYTES + 1;
            if first_index >= part_count {
                break;
            }
            for index in std::mem::take(&mut first_index)..part_count {
                if parts.len() == MAX_PART_COUNT || size_bytes >= MAX_RESPONSE_BYTES {
                    return Ok(parts);
                }
                let part = &bytes[index * PART_BYTES..bytes.len().min((index + 1) * PART_BYTES)];
                size_bytes += part.len();
                parts.push(part.to_vec());
            }
        }
        Ok(parts)
    }
}

/// Joins consecutive parts into records.
pub(crate) struct RecordAssembler {
    height: Height,
    /// The parts so far of the record at `height`.
    bytes: Vec<u8>,
}

impl RecordAssembler {
    pub fn new(height: Height) -> Self {
        let bytes = Vec::new();
        Self { height, bytes }
    }

    pub fn get_next_position(&self) -> RecordPosition {
        RecordPosition {
            height: self.height,
            part_index: (self.bytes.len() / PART_BYTES) as u32,
        }
    }

    /// Returns the record that `part` completes. An invalid one is skipped.
    pub fn add_part(&mut self, part: &[u8]) -> Option<BlockRecord> {
        self.bytes.extend_from_slice(part);
        if part.len() == PART_BYTES {
            return None;
        }
        let record = decode::<BlockRecord>(&std::mem::take(&mut self.bytes)).ok();
        let record = record.filter(|record| record.summary.height == self.height);
        self.height += 1;
        record
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::{BlockSummary, Digest, Timestamp};

    use super::*;
    use crate::directory::DataDirectory;
    use crate::disk::FileDisk;

    fn build_record(height: Height, result_bytes: usize) -> BlockRecord {
        let summary = BlockSummary {
            height,
            time: Timestamp(height),
            chain_tag: Digest::default().truncate(),
            content_digest: dimora_types::compute_content_digest(&Digest::default(), &[]),
            max_content_bytes: 0,
        };
        let results = vec![height as u8; result_bytes];
        BlockRecord { summary, results }
    }

    #[test]
    fn records_of_any_size_arrive_whole() {
        let header_bytes = encode(&build_record(1, 0)).len();
        let sizes = [0, PART_BYTES - header_bytes, 9, 20 * PART_BYTES, 1];
        let expected: Vec<_> = (1..)
            .zip(sizes)
            .map(|(height, size)| build_record(height, size))
            .collect();
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let log = OutcomeLog::open(DataDirectory::new(disk, Default::default(), 0)).unwrap();
        expected.iter().for_each(|it| log.insert_record(it.clone()));

        let (mut assembler, mut records) = (RecordAssembler::new(1), Vec::new());
        while let parts = log.export_parts(assembler.get_next_position()).unwrap()
            && !parts.is_empty()
        {
            assert!(parts.concat().len() < MAX_RESPONSE_BYTES + PART_BYTES);
            records.extend(parts.iter().filter_map(|part| assembler.add_part(part)));
        }
        assert!(records == expected);
    }
}
