//! Builds an ISO 20022 document in chunks. All text is escaped.

use dimora_types::{Bank, Digest, Timestamp, TransferId};
use quick_xml::escape::{escape, partial_escape};
use uuid::{Uuid, Variant, Version};

use crate::time::format_time;

/// The length of the schema type `Max35Text`.
const MAX_ID_CHARACTERS: usize = 35;

#[derive(Default)]
pub struct XmlBuilder {
    output: String,
    open_names: Vec<&'static str>,
}

impl XmlBuilder {
    /// Starts a document, and opens its `root` and a `GrpHdr` with a new `MsgId`.
    pub fn start_message(message_name: &str, root: &'static str, created_at: Timestamp) -> Self {
        let output = format!(
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
             <Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:{message_name}\">\n"
        );
        let mut builder = Self {
            output,
            open_names: vec!["Document"],
        };
        builder.open_element(root);
        builder.add_element("GrpHdr", |header| {
            header.add_text("MsgId", &format_compact_id(TransferId::generate()));
            header.add_text("CreDtTm", &format_time(created_at));
        });
        builder
    }

    pub fn open_element(&mut self, name: &'static str) {
        self.add_line(&["<", name, ">"]);
        self.open_names.push(name);
    }

    /// Adds the nested elements of `path`, such as `Acct/Id`, around what `fill` adds.
    pub fn add_element(&mut self, path: &'static str, fill: impl FnOnce(&mut Self)) {
        let depth = self.open_names.len();
        path.split('/').for_each(|name| self.open_element(name));
        fill(self);
        self.close_to_depth(depth);
    }

    /// Adds nothing if `text` is empty, because the schemas allow no empty text.
    pub fn add_text(&mut self, path: &'static str, text: &str) {
        match path.rsplit_once('/') {
            _ if text.is_empty() => {}
            Some((parents, name)) => self.add_element(parents, |xml| xml.add_text(name, text)),
            None => self.add_line(&["<", path, ">", &escape(text), "</", path, ">"]),
        }
    }

    /// Adds the first `max_length` characters that XML can carry.
    pub fn add_limited_text(&mut self, path: &'static str, text: &str, max_length: usize) {
        let is_allowed = |c: &char| !c.is_control() && !matches!(c, '\u{fffe}' | '\u{ffff}');
        self.add_text(
            path,
            &text
                .chars()
                .filter(is_allowed)
                .take(max_length)
                .collect::<String>(),
        );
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
        let json = json
            .replace('\u{fffe}', "\\ufffe")
            .replace('\u{ffff}', "\\uffff");
        self.add_element("SplmtryData/Envlp", |xml| {
            let start_tag = "<Details xmlns=\"urn:dimora:details:1\">";
            xml.add_line(&[start_tag, &partial_escape(&json), "</Details>"]);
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

    fn add_line(&mut self, parts: &[&str]) {
        self.output
            .extend(std::iter::repeat_n("  ", self.open_names.len()));
        self.output.extend(parts.iter().copied());
        self.output.push('\n');
    }
}

pub fn format_compact_digest(digest: Digest) -> String {
    hex::encode(&digest.0[..16])
}

/// Returns the 32 hexadecimal digits of `id`, which fit a `Max35Text` and still parse as a UUID.
pub fn format_compact_id(id: TransferId) -> String {
    Uuid::from_bytes(id.0).simple().to_string()
}
