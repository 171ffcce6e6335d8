//! Variable-length integers (unsigned LEB128) for the records that are stored once per transfer.
//!
//! Seven bits per byte, least significant first; the high bit marks a continuation. Only the
//! shortest encoding of a value is accepted, so the encoding is canonical.

use std::io;

use borsh::BorshDeserialize;

const MAX_VARINT_BYTES: usize = 10;

/// For use with `#[borsh(serialize_with = ...)]` too.
pub fn write_varint<W: io::Write>(value: &u64, writer: &mut W) -> io::Result<()> {
    // Writes of one byte compile to a store, where a slice of varying length calls memcpy.
    let mut remainder = *value;
    while remainder >= 0x80 {
        writer.write_all(&[remainder as u8 | 0x80])?;
        remainder >>= 7;
    }
    writer.write_all(&[remainder as u8])
}

/// Reads an integer and refuses one that does not fit in `T`.
pub fn read_varint<T: TryFrom<u64>>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut value = 0;
    for index in 0..MAX_VARINT_BYTES {
        let byte = u8::deserialize_reader(reader)?;
        let is_padding = byte == 0 && index > 0;
        let is_overflow = index == MAX_VARINT_BYTES - 1 && byte > 1;
        if is_padding || is_overflow {
            break;
        }
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return T::try_from(value).map_err(|_| {
                build_decode_error(format!("{value} exceeds {}", std::any::type_name::<T>()))
            });
        }
    }
    Err(build_decode_error("a varint is padded or exceeds 64 bits"))
}

/// Returns `value - base`, wrapping, in a form that is small if the signed difference is.
#[inline]
pub fn encode_zigzag(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base).cast_signed();
    ((difference << 1) ^ (difference >> 63)).cast_unsigned()
}

/// The inverse of [`encode_zigzag`].
#[inline]
pub fn decode_zigzag(zigzag: u64, base: u64) -> u64 {
    base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg())
}

pub fn get_varint_len(value: u64) -> usize {
    value.max(1).ilog2() as usize / 7 + 1
}

pub(crate) fn build_decode_error(
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
