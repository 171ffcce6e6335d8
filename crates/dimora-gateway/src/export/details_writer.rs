//! Writes the valid customer details of an entry into a message, and the rest as supplementary data.

use dimora_types::Bank;

use super::transaction_details::add_child;
use super::xml::XmlBuilder;
use crate::details::{CustomerDetails, Element, Group, TypedElement, list_root_elements};

pub struct DetailsWriter<'a> {
    pub xml: XmlBuilder,
    /// The valid children of the root that have not been written.
    children: Vec<TypedElement<'a>>,
}

impl<'a> DetailsWriter<'a> {
    /// `valid_root` is the result of [`CustomerDetails::select_valid_elements`].
    pub fn new(xml: XmlBuilder, valid_root: &'a Group) -> Self {
        Self {
            xml,
            children: list_root_elements(valid_root),
        }
    }

    pub fn find_child(&self, name: &str) -> Option<&'a Element> {
        let child = self.children.iter().find(|child| child.0 == name);
        child.map(|child| child.1)
    }

    /// Removes the child `name`, which the caller writes.
    pub fn take_typed_child(&mut self, name: &str) -> Option<TypedElement<'a>> {
        let index = self.children.iter().position(|child| child.0 == name)?;
        Some(self.children.remove(index))
    }

    pub fn take_child(&mut self, name: &str) -> Option<&'a Element> {
        self.take_typed_child(name).map(|child| child.1)
    }

    /// Writes every occurrence of each of the space-separated `names`. Returns false if there is none.
    pub fn write_children(&mut self, names: &str) -> bool {
        let child_count = self.children.len();
        for name in names.split_whitespace() {
            for child in self.children.extract_if(.., |child| child.0 == name) {
                add_child(&mut self.xml, child);
            }
        }
        self.children.len() < child_count
    }

    /// Writes the child `name` if it is an agent, and otherwise `bank` under that name.
    pub fn write_agent(&mut self, name: &'static str, bank: &Bank) {
        if self.is_agent(name) {
            self.write_children(name);
        } else {
            self.xml.add_agent(name, bank);
        }
    }

    pub fn is_agent(&self, name: &str) -> bool {
        (self.find_child(name)).is_some_and(|child| child.get_child("FinInstnId").is_some())
    }

    /// Ends the document, whose root must be the only open element. If any part of `details` is not
    /// in it, all of them follow as JSON.
    pub fn into_document(mut self, details: Option<&CustomerDetails>) -> String {
        if let Some(details) = details
            && (!self.children.is_empty() || details.find_invalid_path().is_some())
        {
            self.xml.add_supplementary_json(&details.to_json());
        }
        self.xml.into_document()
    }
}
