//! A tree of text with the element names of ISO 20022.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::unicode::convert_to_nfc;

pub(crate) type Group = BTreeMap<String, Element>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub(crate) enum Element {
    /// An amount is its number, a space and its currency.
    Text(String),
    Group(Group),
    /// The occurrences of one element.
    List(Vec<Element>),
}

impl Element {
    /// A file that was saved again may have other line ends, or another Unicode form.
    pub fn from_text(text: &str) -> Self {
        let text = text.trim();
        if text.is_ascii() && !text.contains('\r') {
            return Self::Text(text.to_owned());
        }
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        Self::Text(convert_to_nfc(&text).into_owned())
    }

    fn is_empty(&self) -> bool {
        match self {
            Self::Text(text) => text.is_empty(),
            Self::Group(children) => children.is_empty(),
            Self::List(items) => items.is_empty(),
        }
    }

    pub fn list_occurrences(&self) -> &[Self] {
        match self {
            Self::List(items) => items,
            single => std::slice::from_ref(single),
        }
    }

    pub fn get_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            _ => None,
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
        if self.is_empty() {
            return;
        }
        match group.get_mut(name) {
            Some(Self::List(items)) => items.push(self),
            Some(first) => *first = Self::List(vec![first.clone(), self]),
            None => drop(group.insert(name.to_owned(), self)),
        }
    }
}

/// Returns `group` as an import would collect it: with normalised text, and without empty elements.
pub(super) fn clean_group(group: &Group) -> Group {
    let mut cleaned = Group::new();
    for (name, element) in group {
        for item in element.list_occurrences() {
            let item = match item {
                Element::Text(text) => Element::from_text(text),
                Element::Group(children) => Element::Group(clean_group(children)),
                Element::List(_) => item.clone(),
            };
            item.add_to_group(&mut cleaned, name);
        }
    }
    cleaned
}

/// A derived implementation would buffer each subtree once per level, and drop a repeated name.
impl<'de> Deserialize<'de> for Element {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ElementVisitor)
    }
}

struct ElementVisitor;

impl<'de> Visitor<'de> for ElementVisitor {
    type Value = Element;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string, an object or an array")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Element, E> {
        Ok(Element::Text(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Element, A::Error> {
        let mut occurrences = Vec::new();
        while let Some(item) = items.next_element()? {
            occurrences.push(item);
        }
        Ok(Element::List(occurrences))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Element, A::Error> {
        let mut group = Group::new();
        while let Some((name, element)) = members.next_entry::<String, _>()? {
            if group.contains_key(&name) {
                return Err(Error::custom(format!("{name:?} is repeated; use an array")));
            }
            group.insert(name, element);
        }
        Ok(Element::Group(group))
    }
}
