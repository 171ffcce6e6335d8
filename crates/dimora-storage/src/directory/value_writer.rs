//! Writes the only record of a file in pieces, so that a large value needs no buffer of its size.

use std::io;

use borsh::BorshSerialize;

use crate::error::{Result, StorageError};
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, RecordFile, RecordKind};

const PIECE_BYTES: usize = 1 << 20;

struct ValueWriter<'a> {
    file: &'a RecordFile,
    /// The start of the payload. It is written last, with the record's header.
    first_piece: Vec<u8>,
    piece: Vec<u8>,
    /// The length and the checksum of the payload before `piece`.
    length: usize,
    checksum: crc32fast::Hasher,
    error: Option<StorageError>,
}

pub(super) fn write_value_record<T: BorshSerialize + ?Sized>(
    file: &RecordFile,
    value: &T,
) -> Result<()> {
    let mut writer = ValueWriter {
        file,
        first_piece: Vec::new(),
        piece: Vec::new(),
        length: 0,
        checksum: crc32fast::Hasher::new(),
        error: None,
    };
    if value.serialize(&mut writer).is_err() {
        return Err(writer.error.expect("only a write to the file can fail"));
    }
    writer.write_piece()?;
    let length = u32::try_from(writer.length).expect("a record is under 4 GiB");
    let covered = [&length.to_le_bytes()[..], &[RecordKind::Value as u8]].concat();
    let header_checksum = file.compute_checksum(FILE_HEADER_BYTES, &covered);
    let mut checksum = crc32fast::Hasher::new_with_initial(header_checksum);
    checksum.combine(&writer.checksum);
    let checksum = checksum.finalize().to_le_bytes();
    file.write_at(
        FILE_HEADER_BYTES,
        &[&checksum[..], &covered, &writer.first_piece].concat(),
    )
}

impl ValueWriter<'_> {
    fn write_piece(&mut self) -> Result<()> {
        let offset = FILE_HEADER_BYTES + (RECORD_HEADER_BYTES + self.length) as u64;
        self.length += self.piece.len();
        self.checksum.update(&self.piece);
        if self.first_piece.is_empty() {
            self.first_piece = std::mem::take(&mut self.piece);
        } else {
            self.file.write_at(offset, &self.piece)?;
            self.piece.clear();
        }
        Ok(())
    }
}

impl io::Write for ValueWriter<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES
            && let Err(error) = self.write_piece()
        {
            self.error = Some(error);
            return Err(io::ErrorKind::Other.into());
        }
        let length = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
