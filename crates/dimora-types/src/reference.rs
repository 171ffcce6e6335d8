//! The free text of a transfer. It is stored inline, so decoding a transfer allocates nothing.
//!
//! Encoding: the length in one byte, then that many bytes of UTF-8.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::text::implement_text_serde;
use crate::varint::build_decode_error;

pub const MAX_REFERENCE_BYTES: usize = 140;

/// Up to 140 bytes of UTF-8 that are safe to print on a terminal and to embed in XML.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reference {
    length: u8,
    /// Zero beyond `length`, so that the derived comparisons are correct.
    buffer: [u8; MAX_REFERENCE_BYTES],
}
implement_text_serde!(Reference);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceError {
    #[error("the reference has {0} bytes, and the limit is {MAX_REFERENCE_BYTES}")]
    TooLong(usize),
    #[error("the reference contains the control character {0:?}")]
    ControlCharacter(char),
    #[error("the reference is not valid UTF-8")]
    NotUtf8,
}

impl Reference {
    pub const EMPTY: Self = Self {
        length: 0,
        buffer: [0; MAX_REFERENCE_BYTES],
    };

    pub fn new(text: &str) -> Result<Self, ReferenceError> {
        Self::validate_bytes(text.as_bytes())?;
        Ok(Self::from_validated_bytes(text.as_bytes()))
    }

    /// `bytes` must have passed [`Self::validate_bytes`].
    #[inline]
    fn from_validated_bytes(bytes: &[u8]) -> Self {
        let mut reference = Self::EMPTY;
        reference.assign_validated_bytes(bytes);
        reference
    }

    /// `bytes` must have passed [`Self::validate_bytes`].
    #[inline]
    pub(crate) fn assign_validated_bytes(&mut self, bytes: &[u8]) {
        if bytes.len() < self.length.into() {
            self.buffer = [0; MAX_REFERENCE_BYTES];
        }
        self.buffer[..bytes.len()].copy_from_slice(bytes);
        self.length = bytes.len() as u8;
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.buffer[..usize::from(self.length)]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a reference is validated on construction")
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub(crate) fn validate_bytes(bytes: &[u8]) -> Result<(), ReferenceError> {
        if bytes.len() > MAX_REFERENCE_BYTES {
            return Err(ReferenceError::TooLong(bytes.len()));
        }
        // The common case, in chunks without an early exit so that it is vectorised.
        let is_printable = |bytes: &[u8]| {
            let results = bytes.iter().map(|byte| (b' '..=b'~').contains(byte));
            results.fold(true, |all, result| all & result)
        };
        let (chunks, rest) = bytes.as_chunks::<16>();
        if chunks.iter().all(|chunk| is_printable(chunk)) && is_printable(rest) {
            return Ok(());
        }
        let text = str::from_utf8(bytes).map_err(|_| ReferenceError::NotUtf8)?;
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
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.length])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut buffer = [0; u8::MAX as usize];
        let bytes = &mut buffer[..u8::deserialize_reader(reader)?.into()];
        reader.read_exact(bytes)?;
        Self::validate_bytes(bytes).map_err(build_decode_error)?;
        Ok(Self::from_validated_bytes(bytes))
    }
}
