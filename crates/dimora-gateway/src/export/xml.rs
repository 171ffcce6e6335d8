//! Builds an ISO 20022 document in chunks. All text is escaped.

use dimora_types::{Bank, Digest, Timestamp, TransferId};
use quick_xml::escape::{escape, partial_escape};
use uuid::{Uuid, Variant, Version};

use crate::time::format_time;

/// The length of the schema type `Max35Text`.
pub const MAX_ID_CHARACTERS: usize = 35;
/// The indentation of the deepest level. No schema nests further.
const MAX_INDENTATION: &str = "                                                ";
const ISO_NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    Indented,
    /// Without any line break, as the data of a server-sent event.
    SingleLine,
}

#[derive(Clone)]
pub struct XmlBuilder {
    output: String,
    open_names: Vec<&'static str>,
    layout: Layout,
}

impl XmlBuilder {
    /// Starts a document, and opens its `root`.
    pub fn start_document(message_name: &str, root: &'static str, layout: Layout) -> Self {
        let mut builder = Self {
            output: String::new(),
            open_names: Vec::new(),
            layout,
        };
        builder.reserve_entry();
        builder.add_line(&["<?xml version=\"1.0\" encoding=\"UTF-8\"?>"]);
        builder.add_line(&[
            "<Document xmlns=\"",
            ISO_NAMESPACE_PREFIX,
            message_name,
            "\">",
        ]);
        builder.open_names.push("Document");
        builder.open_element(root);
        builder
    }

    /// Starts an indented document, with a `GrpHdr` that has a new `MsgId`.
    pub fn start_message(message_name: &str, root: &'static str, created_at: Timestamp) -> Self {
        let mut builder = Self::start_document(message_name, root, Layout::Indented);
        builder.add_group_header(&format_compact_id(TransferId::generate()), created_at);
        builder
    }

    /// Makes room for a usual entry with customer details, so that the output is not copied as it grows.
    pub fn reserve_entry(&mut self) {
        self.output.reserve(match self.layout {
            Layout::Indented => 5 << 10,
            Layout::SingleLine => 2 << 10,
        });
    }

    pub fn add_group_header(&mut self, message_id: &str, created_at: Timestamp) {
        self.add_element("GrpHdr", |header| {
            header.add_text("MsgId", message_id);
            header.add_text("CreDtTm", &format_time(created_at));
        });
    }

    pub fn open_element(&mut self, name: &'static str) {
        self.add_line(&["<", name, ">"]);
        self.open_names.push(name);
    }

    pub fn close_element(&mut self) {
        self.close_to_depth(self.open_names.len().saturating_sub(1));
    }

    /// Adds the nested elements of `path`, such as `Acct/Id`, around what `fill` adds.
    pub fn add_element(&mut self, path: &'static str, fill: impl FnOnce(&mut Self)) {
        let depth = self.open_names.len();
        let mut rest = path;
        while let Some(length) = find_separator(rest) {
            self.open_element(&rest[..length]);
            rest = &rest[length + 1..];
        }
        self.open_element(rest);
        fill(self);
        self.close_to_depth(depth);
    }

    /// Adds nothing if `text` is empty, because the schemas allow no empty text.
    pub fn add_text(&mut self, path: &'static str, text: &str) {
        let needs_escape = |byte| matches!(byte, b'<' | b'>' | b'&' | b'\'' | b'"' | b'\n' | b'\r');
        match find_separator(path) {
            _ if text.is_empty() => {}
            Some(length) => self.add_element(&path[..length], |xml| {
                xml.add_text(&path[length + 1..], text)
            }),
            None if text.bytes().any(needs_escape) => {
                let text = escape(text).replace('\n', "&#10;");
                self.add_line(&["<", path, ">", &text, "</", path, ">"]);
            }
            None => self.add_line(&["<", path, ">", text, "</", path, ">"]),
        }
    }

    /// Adds the first `max_length` characters that XML can carry.
    pub fn add_limited_text(&mut self, path: &'static str, text: &str, max_length: usize) {
        let is_allowed = |c: &char| !c.is_control() && !matches!(c, '\u{fffe}' | '\u{ffff}');
        if text.len() <= max_length && text.chars().all(|it| is_allowed(&it)) {
            return self.add_text(path, text);
        }
        let characters = text.chars().filter(is_allowed).take(max_length);
        self.add_text(path, &characters.collect::<String>());
    }

    pub fn add_id(&mut self, path: &'static str, text: &str) {
        self.add_limited_text(path, text, MAX_ID_CHARACTERS);
    }

    /// Repeats an identifier of the input in full. If it exceeds the schema's length, its first
    /// characters could be those of another transaction.
    pub fn add_original_id(&mut self, path: &'static str, text: &str) {
        self.add_limited_text(path, text, usize::MAX);
    }

    /// Adds nothing unless `id` is a version 4 UUID, as the schemas require of a UETR.
    pub fn add_uetr(&mut self, name: &'static str, id: TransferId) {
        let uuid = Uuid::from_bytes(id.0);
        if uuid.get_version() == Some(Version::Random) && uuid.get_variant() == Variant::RFC4122 {
            self.add_text(name, &id.to_string());
        }
    }

    pub fn add_amount(&mut self, name: &'static str, amount: &str, currency: &str) {
        self.add_line(&[
            "<", name, " Ccy=\"", currency, "\">", amount, "</", name, ">",
        ]);
    }

    /// Adds `json` as supplementary data, which may be in any namespace.
    pub fn add_supplementary_json(&mut self, json: &str) {
        // JSON escapes every other character that XML cannot carry.
        let json = match json.is_ascii() {
            true => json,
            false => &(json.replace('\u{fffe}', "\\ufffe")).replace('\u{ffff}', "\\uffff"),
        };
        self.add_element("SplmtryData/Envlp", |xml| {
            let start_tag = "<Details xmlns=\"urn:dimora:details:1\">";
            xml.add_line(&[start_tag, &partial_escape(json), "</Details>"]);
        });
    }

    pub fn add_agent(&mut self, path: &'static str, bank: &Bank) {
        self.add_element(path, |xml| {
            xml.add_element("FinInstnId", |xml| {
                xml.add_text("BICFI", bank.bic.as_ref().map_or("", |bic| bic.as_str()));
                xml.add_id(
                    "ClrSysMmbId/MmbId",
                    bank.member_id.as_ref().map_or("", |id| id.as_str()),
                );
                xml.add_limited_text("Nm", bank.name.as_str(), usize::MAX);
            });
        });
    }

    pub fn close_document(&mut self) {
        self.close_to_depth(0);
    }

    pub fn into_document(mut self) -> String {
        self.close_document();
        self.output
    }

    /// Removes and returns what has been built so far.
    pub fn take_output(&mut self) -> String {
        std::mem::take(&mut self.output)
    }

    fn close_to_depth(&mut self, depth: usize) {
        while self.open_names.len() > depth {
            let name = self.open_names.pop().unwrap_or_default();
            self.add_line(&["</", name, ">"]);
        }
    }

    #[inline(always)]
    fn add_line(&mut self, parts: &[&str]) {
        let is_indented = self.layout == Layout::Indented;
        if is_indented {
            let width = (2 * self.open_names.len()).min(MAX_INDENTATION.len());
            self.output.push_str(&MAX_INDENTATION[..width]);
        }
        for part in parts {
            self.output.push_str(part);
        }
        if is_indented {
            self.output.push('\n');
        }
    }
}

/// A path is so short that a search with `str::find` costs more.
fn find_separator(path: &str) -> Option<usize> {
    path.bytes().position(|byte| byte == b'/')
}

pub fn format_compact_digest(digest: Digest) -> String {
    hex::encode(&digest.0[..16])
}

/// Returns the 32 hexadecimal digits of `id`, which fit a `Max35Text` and still parse as a UUID.
pub fn format_compact_id(id: TransferId) -> String {
    Uuid::from_bytes(id.0).simple().to_string()
}
