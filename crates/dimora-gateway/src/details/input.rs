//! Reads the JSON of customer details that a caller has written.
//!
//! Invariant: no value is dropped. A repeated name is a further occurrence of its element, which
//! the schema then allows or refuses.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use super::{Element, Group};

/// An element that has not been checked against the schema.
pub(crate) struct DetailsInput(pub(super) Element);

impl<'de> Deserialize<'de> for DetailsInput {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ElementVisitor).map(Self)
    }
}

struct ElementVisitor;

impl<'de> Visitor<'de> for ElementVisitor {
    type Value = Element;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an object")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Element, E> {
        Ok(Element::Text(text.trim().to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Element, A::Error> {
        let mut occurrences = Vec::new();
        while let Some(DetailsInput(item)) = items.next_element()? {
            if matches!(item, Element::List(_)) {
                return Err(Error::custom("expected a string or an object"));
            }
            occurrences.push(item);
        }
        Ok(Element::List(occurrences))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Element, A::Error> {
        let mut group = Group::new();
        while let Some((name, DetailsInput(element))) = members.next_entry::<String, _>()? {
            match element {
                Element::List(items) => {
                    (items.into_iter()).for_each(|it| it.add_to_group(&mut group, &name))
                }
                single => single.add_to_group(&mut group, &name),
            }
        }
        Ok(Element::Group(group))
    }
}
