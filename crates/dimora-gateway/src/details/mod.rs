//! Customer details as a tree with the element names of ISO 20022, and its canonical JSON.
//!
//! The JSON decides whether a resend is the same payment, so its form must never change: keys are
//! sorted, text is trimmed and in NFC, empty elements are absent, and what may repeat is always an array.

mod element;
mod schema;

use std::borrow::Cow;

use dimora_types::MAX_DETAILS_BYTES;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use self::element::clean_group;
pub(crate) use self::element::{Element, Group};
use self::schema::{ROOT_TYPE, find_invalid_path, normalize_element, select_valid_children};
pub(crate) use self::schema::{TypedElement, list_child_elements, list_root_elements};

/// A tree takes over 100 times the bytes of its text. This leaves room for escapes and indentation.
const MAX_TEXT_BYTES: usize = 16 * MAX_DETAILS_BYTES;

/// The parties, accounts, identifiers and remittance information of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Element")]
pub struct CustomerDetails(Group);

#[derive(Debug, thiserror::Error)]
pub enum DetailsError {
    #[error("expected a JSON object")]
    NoObject,
    #[error("{0} is not an element of pacs.008.001.08, has an invalid value, or is missing")]
    InvalidElement(String),
    #[error("they have {0} bytes as JSON, and the limit is {MAX_DETAILS_BYTES}")]
    TooLarge(usize),
    #[error(transparent)]
    Syntax(#[from] serde_json::Error),
    /// The message starts with the path of the value.
    #[error(transparent)]
    InvalidValue(serde_path_to_error::Error<serde_json::Error>),
}

impl TryFrom<Element> for CustomerDetails {
    type Error = DetailsError;

    fn try_from(element: Element) -> Result<Self, DetailsError> {
        match element {
            Element::Group(group) => Ok(Self(group)),
            _ => Err(DetailsError::NoObject),
        }
    }
}

impl CustomerDetails {
    /// Keeps every element, since a file may be of any version.
    pub(crate) fn from_group(mut group: Group) -> Self {
        normalize_element(&mut group, ROOT_TYPE);
        Self(group)
    }

    /// Reads what a payer has sent. Returns `None` unless `bytes` are a JSON tree of strings.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a tree of strings is serializable")
    }

    pub(crate) fn to_raw_json(&self) -> Box<RawValue> {
        to_raw_value(self).expect("a tree of strings is serializable")
    }

    /// Parses `text`, and returns [`Self::to_checked_json`].
    pub fn check_json(text: &str) -> Result<String, DetailsError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(DetailsError::TooLarge(text.len()));
        }
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let details: Self =
            serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
                match error.path().iter().len() {
                    0 => DetailsError::Syntax(error.into_inner()),
                    _ => DetailsError::InvalidValue(error),
                }
            })?;
        deserializer.end()?;
        details.to_checked_json()
    }

    /// Checks details that a caller has written, and returns their canonical JSON.
    pub fn to_checked_json(&self) -> Result<String, DetailsError> {
        let details = Self::from_group(clean_group(&self.0));
        if let Some(path) = details.find_invalid_path() {
            return Err(DetailsError::InvalidElement(path));
        }
        let json = details.to_json();
        match json.len() {
            ..=MAX_DETAILS_BYTES => Ok(json),
            byte_count => Err(DetailsError::TooLarge(byte_count)),
        }
    }

    /// Returns the elements that are valid in ISO 20022 XML. The payer may have sent others.
    pub(crate) fn select_valid_elements(&self) -> Cow<'_, Group> {
        match self.find_invalid_path() {
            None => Cow::Borrowed(&self.0),
            Some(_) => Cow::Owned(select_valid_children(&self.0, ROOT_TYPE).unwrap_or_default()),
        }
    }

    /// Returns `InstrId`, `EndToEndId` and `TxId`, valid or not. An absent one is empty.
    pub(crate) fn list_identifiers(&self) -> [String; 3] {
        ["InstrId", "EndToEndId", "TxId"].map(|name| {
            let find_text = || {
                let ids = self.0.get("PmtId")?.list_occurrences().first()?;
                ids.get_child(name)?.list_occurrences().first()?.get_text()
            };
            find_text().unwrap_or_default().to_owned()
        })
    }

    /// Like [`Self::list_identifiers`], for those that a recall states for its payment.
    pub(crate) fn list_original_identifiers(&self) -> [String; 3] {
        ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"].map(|name| {
            let find_text = || self.0.get(name)?.list_occurrences().first()?.get_text();
            find_text().unwrap_or_default().to_owned()
        })
    }

    /// Returns the path of the first element that [`Self::select_valid_elements`] leaves out.
    pub(crate) fn find_invalid_path(&self) -> Option<String> {
        find_invalid_path(&self.0, ROOT_TYPE)
    }
}
