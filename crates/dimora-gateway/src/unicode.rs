//! The Unicode form in which ids, references and details are compared.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization as _;

pub fn convert_to_nfc(text: &str) -> Cow<'_, str> {
    match text.is_ascii() {
        true => Cow::Borrowed(text),
        false => Cow::Owned(text.nfc().collect()),
    }
}
