//! A tree of text with the element names of ISO 20022.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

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
