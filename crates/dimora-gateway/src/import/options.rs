//! What the caller states about a payment file, because the file does not.

use std::io::Read;

use dimora_types::Currency;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::number::DecimalSeparator;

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
    /// The encoding of a file without a byte order mark. The default is UTF-8.
    pub encoding: Option<Encoding>,
    /// The decimal separator of CSV amounts. Without it, an ambiguous amount is refused.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The currency of CSV rows that have none.
    pub currency: Option<Currency>,
}

impl ImportOptions {
    /// Transcodes `input` to UTF-8. A byte order mark overrides `encoding`.
    pub(super) fn decode_input<R: Read>(&self, input: R) -> impl Read + use<R> {
        DecodeReaderBytesBuilder::new()
            .encoding(self.encoding.and_then(|encoding| encoding.0))
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input)
    }
}
