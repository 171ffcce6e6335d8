//! A member bank and the identifiers by which others address it.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::ids::BankId;
use crate::keys::PublicKey;
use crate::text::implement_text_serde;
use crate::varint::build_decode_error;

pub const MAX_LABEL_BYTES: usize = 140;

/// A name or an identifier: 1 to 140 bytes without control characters or outer whitespace.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Label(String);
implement_text_serde!(Label);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} must have 1 to {MAX_LABEL_BYTES} bytes, no control character and no outer space")]
pub struct InvalidLabel(pub String);

impl Label {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Label {
    type Err = InvalidLabel;

    fn from_str(text: &str) -> Result<Self, InvalidLabel> {
        let is_valid = (1..=MAX_LABEL_BYTES).contains(&text.len())
            && text.trim_ascii() == text
            && !text.chars().any(char::is_control);
        if is_valid {
            Ok(Self(text.to_owned()))
        } else {
            Err(InvalidLabel(text.to_owned()))
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl BorshDeserialize for Label {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = decode_list::<MAX_LABEL_BYTES, u8>(reader)?;
        str::from_utf8(&bytes)
            .map_err(build_decode_error)?
            .parse()
            .map_err(build_decode_error)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    /// Ids are consecutive from 1, in the order of registration.
    pub id: BankId,
    pub name: Label,
    /// An ISO 9362 business identifier code of 8 or 11 characters.
    pub bic: Option<Label>,
    /// The clearing system member id.
    pub member_id: Option<Label>,
    pub public_key: PublicKey,
    /// A suspended bank can read, but can neither pay nor be paid.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspended: bool,
}

impl Bank {
    /// The name, then the BIC and the member id if the bank has them.
    pub fn aliases(&self) -> impl Iterator<Item = &Label> {
        std::iter::once(&self.name)
            .chain(&self.bic)
            .chain(&self.member_id)
    }
}

/// Returns true if `text` has the syntax of a BIC.
pub fn is_bic(text: &str) -> bool {
    matches!(text.len(), 8 | 11)
        && text.bytes().enumerate().all(|(index, byte)| {
            byte.is_ascii_uppercase() || (byte.is_ascii_digit() && !matches!(index, 4 | 5))
        })
}

/// Returns the form in which aliases are compared: capitals, and a BIC without the branch `XXX`.
pub(crate) fn normalize_alias(text: &str) -> String {
    let mut alias = text.to_ascii_uppercase();
    if alias.len() == 11 && alias.ends_with("XXX") && is_bic(&alias) {
        alias.truncate(8);
    }
    alias
}
