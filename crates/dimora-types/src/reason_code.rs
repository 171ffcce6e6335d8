//! The reason that a payee gives for a rejection or a return. The ledger does not interpret it.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::text::implement_text_serde;
use crate::varint::build_decode_error;

/// An ISO 20022 external reason code, such as `AC04`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ReasonCode([u8; 4]);
implement_text_serde!(ReasonCode);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an ISO 20022 reason code of four capitals or digits, such as AC04")]
pub struct InvalidReasonCode(String);

impl ReasonCode {
    /// The agent has not specified a reason.
    pub const UNSPECIFIED: Self = Self(*b"MS03");

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a code is validated on construction")
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidReasonCode> {
        let is_valid = |byte: &u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        match bytes.try_into() {
            Ok(code) if bytes.iter().all(is_valid) => Ok(Self(code)),
            _ => Err(InvalidReasonCode(String::from_utf8_lossy(bytes).into())),
        }
    }
}

impl FromStr for ReasonCode {
    type Err = InvalidReasonCode;

    fn from_str(text: &str) -> Result<Self, InvalidReasonCode> {
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Display for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl BorshDeserialize for ReasonCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&<[u8; 4]>::deserialize_reader(reader)?).map_err(build_decode_error)
    }
}
