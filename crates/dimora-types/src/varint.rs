//! Variable-length integers (unsigned LEB128) for the records that are stored once per transfer.
//!
//! Seven bits per byte, least significant first; the high bit marks a continuation. Only the
//! shortest encoding of a value is accepted, so the encoding is canonical.

use std::io;

use borsh::BorshDeserialize;

const MAX_VARINT_BYTES: usize = 10;
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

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

/// Like [`write_varint`] for each value, but without a branch on its length, which is hard to
/// predict.
#[inline(always)]
pub fn push_varints<const N: usize>(values: [u64; N], bytes: &mut Vec<u8>) {
    if values.iter().fold(0, |bits, value| bits | value) >> 56 != 0 {
        let result = values.iter().try_for_each(|it| write_varint(it, bytes));
        return result.expect("writing to a Vec cannot fail");
    }
    let (start, mut length) = (bytes.len(), 0);
    bytes.extend_from_slice([[0; 8]; N].as_flattened());
    let output = &mut bytes[start..];
    for value in values {
        let (word, word_length) = encode_short_varint(value);
        output[length..length + 8].copy_from_slice(&word.to_le_bytes());
        length += word_length;
    }
    bytes.truncate(start + length);
}

/// Returns the encoding of a value below 2^56, and its length.
#[inline(always)]
fn encode_short_varint(value: u64) -> (u64, usize) {
    let mut word = (value & 0x0fff_ffff) | ((value & 0x00ff_ffff_f000_0000) << 4);
    word = (word & 0x0000_3fff_0000_3fff) | ((word & 0x0fff_c000_0fff_c000) << 2);
    word = (word & 0x007f_007f_007f_007f) | ((word & 0x3f80_3f80_3f80_3f80) << 1);
    let last_index = (word | 1).ilog2() as usize / 8;
    word |= CONTINUATION_BITS & ((1 << (8 * last_index)) - 1);
    (word, last_index + 1)
}

/// Like [`read_varint`] for a slice, but without a branch on the length.
#[inline(always)]
pub fn take_varint(reader: &mut &[u8]) -> Option<u64> {
    let word = reader.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
    let Some(word) = word.filter(|word| !word & CONTINUATION_BITS != 0) else {
        return take_long_varint(reader).map(|(value, rest)| {
            *reader = rest;
            value
        });
    };
    let last_index = (!word & CONTINUATION_BITS).trailing_zeros() as usize / 8;
    let mut value = word & !CONTINUATION_BITS & (u64::MAX >> (56 - 8 * last_index));
    if (value | 1) >> (8 * last_index) == 0 {
        return None;
    }
    value = (value & 0x007f_007f_007f_007f) | ((value & 0x7f00_7f00_7f00_7f00) >> 1);
    value = (value & 0x0000_3fff_0000_3fff) | ((value & 0x3fff_0000_3fff_0000) >> 2);
    *reader = &reader[last_index + 1..];
    Some((value & 0x0fff_ffff) | ((value & 0x0fff_ffff_0000_0000) >> 4))
}

#[cold]
fn take_long_varint(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
    Some((read_varint(&mut bytes).ok()?, bytes))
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

#[inline]
pub fn get_varint_len(value: u64) -> usize {
    value.max(1).ilog2() as usize / 7 + 1
}

pub(crate) fn build_decode_error(
    cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_branchless_functions_match_the_plain_ones() {
        let powers = (0..64).map(|shift| 1u64 << shift);
        for value in powers.flat_map(|it| [it - 1, it, it | (0x5a5a_c3c3_9696_e1e1 & (it - 1))]) {
            let (mut expected, mut bytes) = (Vec::new(), Vec::new());
            write_varint(&value, &mut expected).unwrap();
            push_varints([value], &mut bytes);
            assert_eq!(bytes, expected);
            bytes.extend([0xff; 8]);
            let mut reader = &bytes[..];
            assert_eq!((take_varint(&mut reader), reader.len()), (Some(value), 8));
        }
    }
}
