//! A few bytes that a payer attaches to its transfer, and reads again in the entries of its account.
//!
//! Encoding: the length (1 byte), then the bytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::varint::build_decode_error;

pub const MAX_PAYER_NOTE_BYTES: usize = 64;

/// The ledger does not interpret it. Nodes and the payee see its bytes, so a client encrypts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayerNote {
    length: u8,
    /// The bytes after `length` are zero.
    bytes: [u8; MAX_PAYER_NOTE_BYTES],
}

impl PayerNote {
    /// Returns `None` if `content` is longer than [`MAX_PAYER_NOTE_BYTES`].
    pub fn new(content: &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX_PAYER_NOTE_BYTES];
        bytes.get_mut(..content.len())?.copy_from_slice(content);
        let length = content.len() as u8;
        Some(Self { length, bytes })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.length.into()]
    }
}

impl BorshSerialize for PayerNote {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.length.serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for PayerNote {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u8::deserialize_reader(reader)?;
        let mut bytes = [0; MAX_PAYER_NOTE_BYTES];
        let content = bytes.get_mut(..length.into()).ok_or_else(|| {
            build_decode_error(format!(
                "the payer's note has {length} bytes, and the limit is {MAX_PAYER_NOTE_BYTES}"
            ))
        })?;
        reader.read_exact(content)?;
        Ok(Self { length, bytes })
    }
}
