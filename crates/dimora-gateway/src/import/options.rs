//! What the caller states about a payment file, because the file does not.

use std::io::{self, Read};

use dimora_types::{Currency, Timestamp};
use encoding_rs_io::DecodeReaderBytesBuilder;
use quick_xml::events::Event;

use super::error::{ImportError, Location, Problem};
use super::number::DecimalSeparator;

/// An XML declaration ends within this many bytes.
const MAX_DECLARATION_BYTES: u64 = 1024;

/// A character encoding. Its text is a WHATWG label, such as `windows-1252`.
#[derive(Clone, Copy, Debug)]
pub struct Encoding(
    /// `None` for UTF-8, so that an invalid byte is reported instead of replaced.
    Option<&'static encoding_rs::Encoding>,
);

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
    /// CSV columns that cannot change a payment, whatever their names suggest.
    pub ignored_columns: Vec<String>,
    /// When the file was first sent. An earlier date in the file takes precedence.
    pub created_at: Option<Timestamp>,
    /// Ignores the dates in the file, so that a transfer from before the id window is paid.
    pub allow_old_file: bool,
}

impl ImportOptions {
    /// Transcodes `input` to UTF-8. A byte order mark overrides `encoding`.
    pub(super) fn decode_input<R: Read>(
        &self,
        mut input: R,
    ) -> Result<impl Read + use<R>, ImportError> {
        let mut prefix = Vec::new();
        (input.by_ref().take(MAX_DECLARATION_BYTES)).read_to_end(&mut prefix)?;
        let encoding = match self.encoding {
            Some(encoding) => encoding,
            None => read_declared_encoding(&prefix)
                .map_err(|cause| Problem::UnknownEncoding(cause).at(Location::File))?,
        };
        Ok(DecodeReaderBytesBuilder::new()
            .encoding(encoding.0)
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(io::Cursor::new(prefix).chain(input)))
    }
}

fn read_declared_encoding(prefix: &[u8]) -> Result<Encoding, String> {
    let mut reader = quick_xml::Reader::from_reader(prefix.trim_ascii_start());
    if let Ok(Event::Decl(declaration)) = reader.read_event()
        && let Some(Ok(label)) = declaration.encoding()
    {
        let Encoding(encoding) = label.parse()?;
        // A declaration that is legible as ASCII is not in UTF-16, whatever it says.
        return Ok(Encoding(encoding.filter(|it| it.is_ascii_compatible())));
    }
    Ok(Encoding(None))
}
