//! Customer details as a tree with the element names of ISO 20022, and its canonical JSON.
//!
//! The JSON decides whether a resend is the same payment, so its form must never change: keys are
//! sorted, text is trimmed and in NFC, empty elements are absent, and what may repeat is always an array.

mod element;
mod schema;

use serde::{Deserialize, Serialize};

pub(crate) use self::element::{Element, Group};
pub(crate) use self::schema::list_child_elements;
use self::schema::{ROOT_TYPE, normalize_element, select_valid_parts};

/// The parties, accounts, identifiers and remittance information of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CustomerDetails(Group);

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

    /// Returns the elements that are valid in ISO 20022 XML. The payer may have sent others.
    pub(crate) fn select_valid_elements(&self) -> Option<Element> {
        select_valid_parts(&Element::Group(self.0.clone()), ROOT_TYPE)
    }
}
