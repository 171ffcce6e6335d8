//! The free text of a transfer. A short one is stored inline, so decoding it allocates nothing.
//!
//! Encoding: the length, then that many bytes of UTF-8. A length up to 140 is one byte. A greater
//! one is the byte 255 and a little-endian `u16`.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::text::implement_text_serde;
use crate::varint::build_decode_error;

/// The length of ISO 20022 unstructured remittance information, in Unicode code points.
pub const MAX_REFERENCE_CHARACTERS: usize = 140;
pub const MAX_REFERENCE_BYTES: usize = MAX_REFERENCE_CHARACTERS * char::MAX.len_utf8();

const MAX_SHORT_LENGTH: u8 = 140;
const LONG_LENGTH_MARKER: u8 = 255;
const INLINE_BYTES: usize = 64;

/// Up to 140 characters that are safe to print on a terminal and to embed in XML.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Reference(SmallVec<[u8; INLINE_BYTES]>);
implement_text_serde!(Reference);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceError {
    #[error("the reference has {0} characters, and the limit is {MAX_REFERENCE_CHARACTERS}")]
    TooLong(usize),
    #[error("the reference contains the control character {0:?}")]
    ControlCharacter(char),
    #[error("the reference is not valid UTF-8")]
    NotUtf8,
}

impl Reference {
    pub const EMPTY: Self = Self(SmallVec::new_const());

    pub fn new(text: &str) -> Result<Self, ReferenceError> {
        Self::validate_bytes(text.as_bytes())?;
        Ok(Self(SmallVec::from_slice(text.as_bytes())))
    }

    /// `bytes` must have passed [`Self::validate_bytes`].
    #[inline]
    pub(crate) fn assign_validated_bytes(&mut self, bytes: &[u8]) {
        self.0.clear();
        self.0.extend_from_slice(bytes);
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a reference is validated on construction")
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(crate) fn validate_bytes(bytes: &[u8]) -> Result<(), ReferenceError> {
        // The common case, in chunks without an early exit so that it is vectorised.
        let is_printable = |bytes: &[u8]| {
            let results = bytes.iter().map(|byte| (b' '..=b'~').contains(byte));
            results.fold(true, |all, result| all & result)
        };
        let (chunks, rest) = bytes.as_chunks::<16>();
        if bytes.len() <= MAX_REFERENCE_CHARACTERS
            && chunks.iter().all(|chunk| is_printable(chunk))
            && is_printable(rest)
        {
            return Ok(());
        }
        let text = str::from_utf8(bytes).map_err(|_| ReferenceError::NotUtf8)?;
        let character_count = text.chars().count();
        if character_count > MAX_REFERENCE_CHARACTERS {
            return Err(ReferenceError::TooLong(character_count));
        }
        match text
            .chars()
            .find(|&c| c.is_control() || matches!(c, '\u{fffe}' | '\u{ffff}'))
        {
            Some(character) => Err(ReferenceError::ControlCharacter(character)),
            None => Ok(()),
        }
    }
}

impl Default for Reference {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl FromStr for Reference {
    type Err = ReferenceError;

    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        Self::new(text)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl BorshSerialize for Reference {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match u8::try_from(self.0.len()) {
            Ok(length @ ..=MAX_SHORT_LENGTH) => length.serialize(writer)?,
            _ => (LONG_LENGTH_MARKER, self.0.len() as u16).serialize(writer)?,
        }
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = SmallVec::from_elem(0, read_reference_length(reader)?);
        reader.read_exact(&mut bytes)?;
        Self::validate_bytes(&bytes).map_err(build_decode_error)?;
        Ok(Self(bytes))
    }
}

#[inline(always)]
pub(crate) fn read_reference_length(reader: &mut impl io::Read) -> io::Result<usize> {
    let first_byte = u8::deserialize_reader(reader)?;
    if first_byte <= MAX_SHORT_LENGTH {
        return Ok(first_byte.into());
    }
    let length = usize::from(u16::deserialize_reader(reader)?);
    let long_lengths = usize::from(MAX_SHORT_LENGTH) + 1..=MAX_REFERENCE_BYTES;
    if first_byte != LONG_LENGTH_MARKER || !long_lengths.contains(&length) {
        return Err(build_decode_error("the reference has an invalid length"));
    }
    Ok(length)
}
