//! What the caller states about a payment file, because the file does not.

use std::io::{self, Read};

use dimora_client::read_wall_clock;
use dimora_types::{Currency, Day, Timestamp};
use encoding_rs_io::DecodeReaderBytesBuilder;
use quick_xml::events::{BytesDecl, Event};

use super::dates::Present;
use super::error::{ImportError, Location, Problem};
use super::instruction::OriginalIds;
use super::number::DecimalSeparator;
use super::words::split_words;

/// This many bytes decide the encoding.
const PREFIX_BYTES: u64 = 32 * 1024;

/// A character encoding. Its text is a WHATWG label, such as `windows-1252`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Encoding(
    /// `None` for UTF-8, so that an invalid byte is reported instead of replaced.
    pub(super) Option<&'static encoding_rs::Encoding>,
);

impl Encoding {
    pub(super) fn from_declaration(declaration: &BytesDecl<'_>) -> Result<Self, Problem> {
        let Some(Ok(label)) = declaration.encoding() else {
            return Ok(Self::default());
        };
        let Self(encoding) = label.parse().map_err(Problem::UnknownEncoding)?;
        // A declaration that is legible as ASCII is not in UTF-16, whatever it says.
        Ok(Self(encoding.filter(|it| it.is_ascii_compatible())))
    }
}

impl std::str::FromStr for Encoding {
    type Err = String;

    fn from_str(label: &str) -> Result<Self, String> {
        let encoding = encoding_rs::Encoding::for_label_no_replacement(label.as_bytes());
        encoding
            .map(|encoding| Self((encoding != encoding_rs::UTF_8).then_some(encoding)))
            .ok_or_else(|| format!("{label:?} is not an encoding, such as windows-1252"))
    }
}

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The encoding of a file without a byte order mark. The default is the one in an XML
    /// declaration, or UTF-8.
    pub encoding: Option<Encoding>,
    /// The decimal separator of CSV amounts. Without it, an ambiguous amount is refused.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The currency of CSV rows that have none.
    pub currency: Option<Currency>,
    /// CSV columns and elements of an XML envelope that cannot change a payment, whatever their names suggest.
    pub ignored_columns: Vec<String>,
    /// When the file was first sent. An earlier date in the file takes precedence.
    pub created_at: Option<Timestamp>,
    /// Ignores the dates in the file, so that a transfer from before the id window is paid.
    pub allow_old_file: bool,
    /// Pays new CSV ids that a spreadsheet would convert, such as `1/8/2027`.
    pub allow_ambiguous_ids: bool,
    /// The ledger's open business day. After a cut-off it is a later date than today's in UTC.
    pub open_day: Option<Day>,
}

/// How a file is decoded.
pub(super) struct Decoding {
    pub encoding: Encoding,
    /// The name of a stated encoding that a UTF-8 byte order mark has overridden.
    overridden_name: Option<&'static str>,
}

impl Decoding {
    /// Earlier releases derived an id that is not ASCII in the overridden encoding.
    pub fn check_id(&self, original: &OriginalIds) -> Result<(), Problem> {
        match self.overridden_name {
            Some(name) if original.has_non_ascii_id() => Err(Problem::UnexpectedUtf8(name)),
            _ => Ok(()),
        }
    }
}

impl ImportOptions {
    pub(super) fn read_present(&self) -> Present {
        Present {
            time: read_wall_clock(),
            open_day: self.open_day,
        }
    }

    /// Transcodes `input` to UTF-8. A byte order mark overrides `encoding`.
    pub(super) fn decode_input<R: Read>(
        &self,
        mut input: R,
    ) -> Result<(impl Read + use<R>, Decoding), ImportError> {
        let mut prefix = Vec::new();
        (input.by_ref().take(PREFIX_BYTES)).read_to_end(&mut prefix)?;
        let encoding = (self.choose_encoding(&prefix)).map_err(|it| it.at(Location::File))?;
        let overridden = (prefix.strip_prefix("\u{feff}".as_bytes()))
            .and_then(|text| self.find_stated_encoding(text).ok()?.0);
        let reader = DecodeReaderBytesBuilder::new()
            .encoding(encoding.0)
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(io::Cursor::new(prefix).chain(input));
        let overridden_name = overridden.map(|it| it.name());
        Ok((
            reader,
            Decoding {
                encoding,
                overridden_name,
            },
        ))
    }

    fn find_stated_encoding(&self, prefix: &[u8]) -> Result<Encoding, Problem> {
        let mut reader = quick_xml::Reader::from_reader(prefix.trim_ascii_start());
        match (self.encoding, reader.read_event()) {
            (Some(encoding), _) => Ok(encoding),
            (None, Ok(Event::Decl(declaration))) => Encoding::from_declaration(&declaration),
            (None, _) => Ok(Encoding::default()),
        }
    }

    fn choose_encoding(&self, prefix: &[u8]) -> Result<Encoding, Problem> {
        // The decoder follows a UTF-16 mark by itself, but keeps a stated encoding at a UTF-8 mark.
        if encoding_rs::Encoding::for_bom(prefix).is_some() {
            return Ok(Encoding::default());
        }
        let encoding = self.find_stated_encoding(prefix)?;
        match encoding.0 {
            Some(other) if other.is_ascii_compatible() && is_multibyte_utf8(prefix) => {
                Err(Problem::UnexpectedUtf8(other.name()))
            }
            _ => Ok(encoding),
        }
    }

    pub(super) fn is_ignored(&self, name: &str) -> bool {
        let is_same = |ignored: &String| split_words(ignored) == split_words(name);
        !name.is_empty() && self.ignored_columns.iter().any(is_same)
    }
}

/// Returns true if `prefix`, which may end inside a character, is UTF-8 and is not ASCII.
fn is_multibyte_utf8(prefix: &[u8]) -> bool {
    let length = match str::from_utf8(prefix) {
        Ok(_) => prefix.len(),
        Err(error) if error.error_len().is_none() => error.valid_up_to(),
        Err(_) => return false,
    };
    !prefix[..length].is_ascii()
}
