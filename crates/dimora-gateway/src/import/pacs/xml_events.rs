//! A guarded stream of XML events.
//!
//! Memory is bounded by the limits below. A DOCTYPE is refused, so no entity is ever declared
//! or expanded; only character references and the five predefined entities are resolved.

use std::io::{BufRead, Take};

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::import::error::{ImportError, Location, Problem};
use crate::import::options::Encoding;

const MAX_DEPTH: usize = 64;
/// Limits one tag or comment, and the text of one element.
const MAX_TOKEN_BYTES: u64 = 256 * 1024;
/// These two bound the work for one element.
const MAX_NAME_BYTES: usize = 1024;
const MAX_ATTRIBUTE_COUNT: usize = 64;
/// An error quotes this many characters of a text.
const MAX_EXCERPT_LENGTH: usize = 32;
const ISO_NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

pub enum XmlEvent {
    Start,
    /// The end of the current element. `text` is `None` if it has child elements.
    End {
        text: Option<String>,
        currency: Option<String>,
    },
}

pub struct XmlEventReader<R> {
    reader: NsReader<Take<R>>,
    buffer: Vec<u8>,
    /// Local names from the root to the current element, each after a slash.
    path: String,
    parent_path_lengths: Vec<usize>,
    is_closing: bool,
    text: Option<String>,
    currency: Option<String>,
    /// Of the element that was last started, as is `attributes`.
    namespace: String,
    attributes: Vec<(String, String)>,
    /// As the start of the file declares it.
    encoding: Option<Encoding>,
}

impl<R: BufRead> XmlEventReader<R> {
    pub fn new(input: R) -> Self {
        let mut reader = NsReader::from_reader(input.take(MAX_TOKEN_BYTES));
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            buffer: Vec::new(),
            path: String::new(),
            parent_path_lengths: Vec::new(),
            is_closing: false,
            text: None,
            currency: None,
            namespace: String::new(),
            attributes: Vec::new(),
            encoding: None,
        }
    }

    /// Returns the path of the element of the last event, such as `/Document/FICdtTrf`.
    pub fn get_path(&self) -> &str {
        &self.path
    }

    /// Returns the message name, such as `pacs.008.001.08`, if the element that was last
    /// started is in an ISO 20022 namespace.
    pub fn get_message_name(&self) -> Option<&str> {
        self.namespace.strip_prefix(ISO_NAMESPACE_PREFIX)
    }

    /// Returns the namespace of the element that was last started, or the empty string.
    pub fn get_namespace(&self) -> &str {
        &self.namespace
    }

    /// Returns the names and values of that element's attributes, without `Ccy`.
    pub fn get_attributes(&self) -> &[(String, String)] {
        &self.attributes
    }

    pub fn read_event(&mut self) -> Result<Option<XmlEvent>, ImportError> {
        if std::mem::take(&mut self.is_closing) {
            self.path
                .truncate(self.parent_path_lengths.pop().unwrap_or_default());
        }
        let mut buffer = std::mem::take(&mut self.buffer);
        let result = self.parse_event(&mut buffer);
        self.buffer = buffer;
        result.map_err(|problem| problem.at(self.get_location()))
    }

    pub fn get_location(&self) -> Location {
        Location::Element {
            path: self.path.clone(),
            offset: self.reader.buffer_position(),
        }
    }

    fn parse_event(&mut self, buffer: &mut Vec<u8>) -> Result<Option<XmlEvent>, Problem> {
        loop {
            buffer.clear();
            self.reader.get_mut().set_limit(MAX_TOKEN_BYTES);
            let event = self.reader.read_event_into(buffer);
            if self.reader.get_ref().limit() == 0 {
                return Err(Problem::TokenTooLong {
                    max_bytes: MAX_TOKEN_BYTES,
                });
            }
            match event? {
                Event::Start(tag) => {
                    self.open_element(&tag)?;
                    return Ok(Some(XmlEvent::Start));
                }
                Event::End(_) => {
                    self.is_closing = true;
                    let (text, currency) = (self.text.take(), self.currency.take());
                    return Ok(Some(XmlEvent::End { text, currency }));
                }
                Event::Text(text) => self.append_text(&text.xml10_content())?,
                Event::CData(text) => self.append_text(&text.xml10_content())?,
                Event::GeneralRef(reference) => self.append_reference(&reference)?,
                Event::DocType(_) => return Err(Problem::DocumentType),
                Event::Eof if self.path.is_empty() => return Ok(None),
                Event::Eof => return Err(Problem::Truncated),
                Event::Decl(declaration) => {
                    // An unknown label can only be here if an option or a mark overrides it.
                    let encoding = Encoding::from_declaration(&declaration).unwrap_or_default();
                    if *self.encoding.get_or_insert(encoding) != encoding {
                        return Err(Problem::SecondEncoding);
                    }
                }
                Event::Empty(_) | Event::Comment(_) | Event::PI(_) => {}
            }
        }
    }

    fn open_element(&mut self, tag: &BytesStart<'_>) -> Result<(), Problem> {
        if self.parent_path_lengths.len() == MAX_DEPTH {
            return Err(Problem::TooDeep {
                max_depth: MAX_DEPTH,
            });
        }
        self.encoding.get_or_insert_default();
        let (namespace, name) = self.reader.resolver().resolve_element(tag.name());
        self.parent_path_lengths.push(self.path.len());
        self.path.push('/');
        self.path.push_str(name.as_ref());
        self.namespace.clear();
        self.attributes.clear();
        if let ResolveResult::Bound(namespace) = namespace {
            self.namespace.push_str(namespace.0);
        }
        if self.path.len().max(self.namespace.len()) > MAX_NAME_BYTES {
            self.path
                .truncate(self.parent_path_lengths.pop().unwrap_or_default());
            return Err(Problem::NameTooLong {
                max_bytes: MAX_NAME_BYTES,
            });
        }
        check_blank(&self.text.replace(String::new()).unwrap_or_default())?;
        self.currency = None;
        for attribute in tag.attributes() {
            if self.attributes.len() == MAX_ATTRIBUTE_COUNT {
                return Err(Problem::TooManyAttributes {
                    max_count: MAX_ATTRIBUTE_COUNT,
                });
            }
            let attribute = attribute.map_err(quick_xml::Error::from)?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?.into();
            match attribute.key.0 {
                "Ccy" => self.currency = Some(value),
                name => self.attributes.push((name.to_owned(), value)),
            }
        }
        Ok(())
    }

    fn append_reference(&mut self, reference: &BytesRef<'_>) -> Result<(), Problem> {
        if let Some(character) = reference.resolve_char_ref()? {
            return self.append_text(character.encode_utf8(&mut [0; 4]));
        }
        let text = resolve_xml_entity(reference);
        self.append_text(text.ok_or_else(|| Problem::Entity {
            name: reference.to_string(),
        })?)
    }

    fn append_text(&mut self, addition: &str) -> Result<(), Problem> {
        let Some(text) = &mut self.text else {
            return check_blank(addition);
        };
        if (text.len() + addition.len()) as u64 > MAX_TOKEN_BYTES {
            return Err(Problem::TokenTooLong {
                max_bytes: MAX_TOKEN_BYTES,
            });
        }
        text.push_str(addition);
        Ok(())
    }
}

/// Checks text between elements. Concatenated files may have a byte order mark or Ctrl-Z there.
fn check_blank(text: &str) -> Result<(), Problem> {
    let is_blank = |it: char| it.is_whitespace() || matches!(it, '\u{feff}' | '\u{1a}');
    match text.trim_start_matches(is_blank) {
        "" => Ok(()),
        rest => Err(Problem::StrayText(
            rest.chars().take(MAX_EXCERPT_LENGTH).collect(),
        )),
    }
}
