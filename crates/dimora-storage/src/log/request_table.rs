//! The table that locates and checks each request of a large batch record.
//!
//! ```text
//! table = entry count u16 | entry...
//! entry = offset in the payload u32 | length u32 | checksum u32
//! ```
//!
//! A statement needs one request from each of many batches. Without the table it reads each batch
//! whole, since the record's checksum covers all of it.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Batch;

use crate::error::Result;
use crate::record::RecordFile;

const COUNT_BYTES: usize = 2;
const ENTRY_BYTES: usize = 12;

/// A smaller batch is read about as fast as its table and one request.
const MIN_BATCH_BYTES: usize = 16 << 10;

/// A table is at most this fraction of its batch.
const MAX_OVERHEAD_DIVISOR: usize = 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TableEntry {
    start: u32,
    length: u32,
    checksum: u32,
}

/// Returns the size of the table of `batch`, or `None` if it gets none.
pub(super) fn compute_table_bytes(batch: &Batch) -> Option<usize> {
    let table_bytes = COUNT_BYTES + batch.requests().len() * ENTRY_BYTES;
    let min_batch_bytes = MIN_BATCH_BYTES.max(table_bytes * MAX_OVERHEAD_DIVISOR);
    (batch.payload_bytes() >= min_batch_bytes).then_some(table_bytes)
}

/// Removes the table from the start of `reader`.
pub(super) fn skip_table(reader: &mut &[u8]) -> std::io::Result<()> {
    (0..u16::deserialize(reader)?).try_for_each(|_| TableEntry::deserialize(reader).map(drop))
}

/// Covers `index`, so that an entry is valid only in its own slot.
fn compute_checksum(file: &RecordFile, offset: u64, index: usize, request: &[u8]) -> u32 {
    file.compute_checksum(offset, request) ^ index as u32
}

impl TableEntry {
    /// Describes request `index`, which is at `start` in the payload at `payload_offset`.
    pub fn new(
        file: &RecordFile,
        payload_offset: u64,
        index: usize,
        start: usize,
        request: &[u8],
    ) -> Self {
        Self {
            start: start as u32,
            length: request.len() as u32,
            checksum: compute_checksum(file, payload_offset + start as u64, index, request),
        }
    }
}

/// Returns the verified bytes of request `index`. The table follows the payload's first byte.
pub(super) fn read_request_bytes(
    file: &RecordFile,
    payload_offset: u64,
    index: usize,
) -> Result<Vec<u8>> {
    let entry_distance = index
        .saturating_mul(ENTRY_BYTES)
        .saturating_add(1 + COUNT_BYTES);
    let entry_offset = payload_offset.saturating_add(entry_distance as u64);
    let entry: TableEntry =
        file.decode_at(entry_offset, &file.read_bytes(entry_offset, ENTRY_BYTES)?)?;
    let offset = payload_offset.saturating_add(entry.start.into());
    let bytes = file.read_bytes(offset, entry.length as usize)?;
    if compute_checksum(file, offset, index, &bytes) != entry.checksum {
        return Err(file.report_damage(offset));
    }
    Ok(bytes)
}
