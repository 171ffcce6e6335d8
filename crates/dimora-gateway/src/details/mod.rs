//! Customer details as a tree with the element names of ISO 20022, and its canonical JSON.
//!
//! The JSON decides whether a resend is the same payment, so its form must never change: keys are
//! sorted, text is trimmed, empty elements are absent, and what may repeat is always an array.

mod input;
mod schema;

use std::collections::BTreeMap;

use dimora_types::MAX_DETAILS_BYTES;
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use self::input::DetailsInput;
pub(crate) use self::schema::list_child_elements;
use self::schema::{ROOT_TYPE, check_element, normalize_element};

pub(crate) type Group = BTreeMap<String, Element>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Element {
    /// An amount is its number, a space and its currency.
    Text(String),
    Group(Group),
    /// The occurrences of one element.
    List(Vec<Element>),
}

/// The parties, accounts, identifiers and remittance information of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CustomerDetails(Group);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidDetails {
    #[error("the customer details exceed {MAX_DETAILS_BYTES} bytes as JSON")]
    TooLarge,
    #[error("{path}: {cause}")]
    Element { path: String, cause: String },
}

impl Element {
    pub fn list_occurrences(&self) -> &[Self] {
        match self {
            Self::List(items) => items,
            single => std::slice::from_ref(single),
        }
    }

    pub fn get_child(&self, name: &str) -> Option<&Self> {
        match self {
            Self::Group(children) => children.get(name),
            _ => None,
        }
    }

    /// Adds one occurrence of `name`, unless it is empty.
    pub fn add_to_group(self, group: &mut Group, name: &str) {
        if matches!(&self, Self::Text(text) if text.is_empty()) || self == Self::Group(Group::new())
        {
            return;
        }
        match group.get_mut(name) {
            Some(Self::List(items)) => items.push(self),
            Some(first) => *first = Self::List(vec![first.clone(), self]),
            None => drop(group.insert(name.to_owned(), self)),
        }
    }
}

impl CustomerDetails {
    /// Refuses whatever pacs.008.001.08 would not allow, so that a misspelt name is not sent.
    pub fn from_json<'de>(json: impl Deserializer<'de>) -> Result<Self, InvalidDetails> {
        let input =
            serde_path_to_error::deserialize(json).map_err(|error| InvalidDetails::Element {
                path: format!("details.{}", error.path())
                    .trim_end_matches('.')
                    .to_owned(),
                cause: error.inner().to_string(),
            });
        Self::from_input(&input?)
    }

    pub(crate) fn from_input(DetailsInput(root): &DetailsInput) -> Result<Self, InvalidDetails> {
        let mut errors = Vec::new();
        check_element(root, ROOT_TYPE, "details", &mut errors);
        match (errors.into_iter().next(), root) {
            (Some(error), _) => Err(error),
            (None, Element::Group(group)) => Self::from_group(group.clone()),
            (None, _) => unreachable!("the root's type has children"),
        }
    }

    /// Keeps every element, since a file may be of any version.
    pub(crate) fn from_group(mut group: Group) -> Result<Self, InvalidDetails> {
        normalize_element(&mut group, ROOT_TYPE);
        let details = Self(group);
        if details.to_bytes().len() > MAX_DETAILS_BYTES {
            return Err(InvalidDetails::TooLarge);
        }
        Ok(details)
    }

    /// Reads what a payer has sent.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a tree of strings is serializable")
    }

    /// Returns the elements that are valid in ISO 20022 XML. The payer may have sent others.
    pub(crate) fn select_valid_elements(&self) -> Element {
        let root = Element::Group(self.0.clone());
        check_element(&root, ROOT_TYPE, "", &mut Vec::new()).unwrap_or(Element::Group(Group::new()))
    }
}
