//! The positions of a closed day, as records of the permanent log.
//!
//! Snapshots, backups and repairs carry that log, and no checkpoint writes it again. Each record holds
//! the next [`CHUNK_BYTES`] of the encoded positions as its fingerprint.

use dimora_types::{Day, Fingerprint, Height, TransferKey, TransferRecord};

use crate::store::{build_internal_record, derive_internal_key};

const CHUNK_BYTES: usize = 20;

/// Returns the key of the record that holds byte `offset` of the close of `day`.
pub(crate) fn derive_close_key(day: Day, offset: usize) -> TransferKey {
    derive_internal_key("dimora/close/1", &(day, (offset / CHUNK_BYTES) as u64))
}

/// The last record is padded with zeros.
pub(crate) fn split_close(
    day: Day,
    bytes: &[u8],
    height: Height,
) -> impl Iterator<Item = (TransferKey, TransferRecord)> {
    let offsets = (0..).step_by(CHUNK_BYTES);
    (offsets.zip(bytes.chunks(CHUNK_BYTES))).map(move |(offset, chunk)| {
        let mut padded = [0; CHUNK_BYTES];
        padded[..chunk.len()].copy_from_slice(chunk);
        let mut record = build_internal_record([0; 8], height);
        record.details.fingerprint = Fingerprint::Long(padded);
        (derive_close_key(day, offset), record)
    })
}
