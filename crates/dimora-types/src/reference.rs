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
        let mut reference = Self::EMPTY;
        reference
            .resize(text.len())?
            .copy_from_slice(text.as_bytes());
        reference.validate()?;
        Ok(reference)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.buffer[..usize::from(self.length)]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a reference is validated on construction")
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    fn resize(&mut self, length: usize) -> Result<&mut [u8], ReferenceError> {
        let bytes = self
            .buffer
            .get_mut(..length)
            .ok_or(ReferenceError::TooLong(length))?;
        self.length = length as u8;
        Ok(bytes)
    }

    fn validate(&self) -> Result<(), ReferenceError> {
        // The common case, without an early exit so that it is vectorised.
        if self
            .as_bytes()
            .iter()
            .fold(true, |all, byte| all & (b' '..=b'~').contains(byte))
        {
            return Ok(());
        }
        let text = str::from_utf8(self.as_bytes()).map_err(|_| ReferenceError::NotUtf8)?;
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
        let mut reference = Self::EMPTY;
        let length = u8::deserialize_reader(reader)?;
        reader.read_exact(
            reference
                .resize(length.into())
                .map_err(build_decode_error)?,
        )?;
        reference.validate().map_err(build_decode_error)?;
        Ok(reference)
    }
}
