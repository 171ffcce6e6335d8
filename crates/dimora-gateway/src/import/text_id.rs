//! Refuses an id that a spreadsheet or a conversion has visibly altered, because the same payment
//! would be paid again under its unaltered id.

use dimora_types::{TransferId, is_blank};
use encoding_rs::{MACINTOSH, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};
use jiff::fmt::strtime;
use unicode_normalization::is_nfc;
use uuid::fmt::Hyphenated;

use super::error::Problem;
use super::instruction::{check_formula_wrapper, derive_text_id};
use super::number::{DecimalSeparator, NumberError, normalize_cell_number};
use super::units::strip_currency_unit;
use super::unset_id::check_assigned;
use super::words::is_digits;

const QUOTES: [char; 7] = ['\'', '"', '‘', '’', '“', '”', '„'];

/// Trims `text`, checks it, and derives its id.
pub fn parse_text_id(text: &str) -> Result<TransferId, Problem> {
    let text = text.trim();
    check_assigned(text)?;
    if let Ok(id) = text.parse() {
        return Ok(id);
    }
    check_formula_wrapper(text)?;
    let is_formula = (text.strip_prefix('=')).is_some_and(|it| it.contains('"') || is_digits(it));
    let has_typographic_dash =
        text.contains(|it| matches!(it, '\u{2010}'..='\u{2015}' | '\u{2212}'));
    check_characters(text)?;
    let cause = match text {
        _ if is_rounded(text) => {
            "is a number that a spreadsheet has rounded; format the column as text"
        }
        _ if is_formatted_integer(text) => {
            "is a number with digit grouping, added decimals or a symbol; format the column as text"
        }
        _ if is_formatted_date(text) => {
            "is a date as a spreadsheet writes it; format the column as text"
        }
        _ if is_error_value(text) => "is a spreadsheet's error value",
        _ if is_altered_uuid(text) => "resembles a UUID, but is not one; it may be truncated",
        _ if has_typographic_dash => "has a typographic dash, which may have been a hyphen",
        _ if is_formula || text.starts_with(QUOTES) || text.ends_with(QUOTES) => {
            "starts like a formula, or starts or ends like quoted text; write the plain value"
        }
        _ if has_escape(text) => "has an escape sequence, or a `?` that may replace a letter",
        _ => return Ok(derive_text_id(text)),
    };
    let text = text.to_owned();
    Err(Problem::AlteredText { text, cause })
}

/// Checks an ISO 20022 identifier that derives an id. Unlike a text id, it is not normalized.
pub(super) fn check_identifier(text: &str) -> Result<(), Problem> {
    check_characters(text)?;
    if !is_nfc(text) {
        let cause = "has a decomposed letter, so its id differs from that of the same text in NFC";
        let text = text.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    Ok(())
}

fn check_characters(text: &str) -> Result<(), Problem> {
    let is_invisible = |it: char| {
        it != ' ' && (it.is_control() || it.is_whitespace() || is_blank(it) || it == '\u{fffd}')
    };
    let cause = match text {
        _ if is_misdecoded(text) => "was decoded in the wrong encoding",
        _ if text.contains(is_invisible) => "has an invisible or replaced character",
        _ => return Ok(()),
    };
    let text = text.to_owned();
    Err(Problem::AlteredText { text, cause })
}

fn is_rounded(text: &str) -> bool {
    text.contains(['+', '.', ','])
        && text.contains(['e', 'E'])
        && normalize_cell_number(text, None) != Err(NumberError::Malformed)
}

/// Recognises an integer in a number format of any locale, such as `4.711` or `CHF 4,711.00`.
fn is_formatted_integer(text: &str) -> bool {
    let number = strip_currency_unit(text.trim_end_matches('%').trim_end());
    // `R100` and `EUR 17` are a prefix and a counter.
    let is_counter = is_digits(text) || (is_digits(number) && text.contains(char::is_alphabetic));
    let is_integer = |(number, separator)| {
        normalize_cell_number(number, Some(separator)).is_ok_and(|it| !it.contains('.'))
    };
    // The number format `00,000` pads the first group.
    let is_padded = number.split_once(',').is_some_and(|(first, rest)| {
        let is_group = |group: &str| group.len() == 3 && is_digits(group);
        first.len() <= 3 && is_digits(first) && rest.split(',').all(is_group)
    });
    // `12e3` and `+49123` are not the output of a number format.
    let is_number = !number.contains(['e', 'E', '+']);
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
    !is_counter
        && is_number
        && (is_padded
            || separators
                .map(|it| (number, it))
                .into_iter()
                .any(is_integer))
}

/// Recognises `01-Feb` and `Jan 27`, which a spreadsheet makes of `1-2` and `2027-01`.
fn is_formatted_date(text: &str) -> bool {
    let is_month = |name: &str| {
        name.len() == 3
            && name.starts_with(char::is_uppercase)
            && name.ends_with(char::is_lowercase)
            && strtime::parse("%b", name).is_ok()
    };
    let is_number = |text: &str| text.len() <= 2 && is_digits(text);
    let [first, second] = split_date_parts(text)[..] else {
        return false;
    };
    (is_number(first) && is_month(second)) || (is_month(first) && is_number(second))
}

pub(super) fn split_date_parts(text: &str) -> Vec<&str> {
    let parts = text.split(['-', '.', ' ', '/']);
    parts.filter(|part| !part.is_empty()).collect()
}

/// Recognises `#REF!`, `Err:502`, and `#N/A` with its translations, such as `#NV` and `#Н/Д`.
fn is_error_value(text: &str) -> bool {
    let is_letter = |it: &str| it.parse().is_ok_and(char::is_alphabetic);
    let is_error_name = |name: &str| {
        name == "NV"
            || name.starts_with('#')
            || name.ends_with(['!', '?'])
            || (name.contains('/') && name.split('/').all(is_letter))
    };
    text.strip_prefix("Err:").is_some_and(is_digits)
        || text.strip_prefix('#').is_some_and(is_error_name)
}

/// Recognises the escapes of HTML and Office Open XML, and the `?` of a lossy encoding.
fn has_escape(text: &str) -> bool {
    let is_entity = |rest: &str| {
        (rest.trim_start_matches('#').split_once(';'))
            .is_some_and(|(name, _)| !name.is_empty() && name.chars().all(char::is_alphanumeric))
    };
    text.contains('?') || text.contains("_x000") || text.split('&').skip(1).any(is_entity)
}

/// Recognises UTF-8 that was decoded in a single-byte encoding, as in `Ã¼` or `ĂĽ` for `ü`.
fn is_misdecoded(text: &str) -> bool {
    if text.is_ascii() {
        return false;
    }
    // Two letters such as `ÓŁ` are UTF-8 by chance, but of a character that is rarely used.
    let is_common = |it: char| matches!(it, '\u{a0}'..='\u{24f}' | '\u{391}'..='\u{3c9}' | '\u{400}'..='\u{45f}' | '\u{800}'..);
    let (bytes, _, _) = WINDOWS_1252.encode(text);
    let has_utf8_sequence = (bytes.utf8_chunks()).any(|chunk| chunk.valid().contains(is_common));
    // Such chances are higher in these encodings, so all of `text` must be UTF-8.
    let is_utf8 = |encoding: &'static encoding_rs::Encoding| {
        let (bytes, _, has_errors) = encoding.encode(text);
        !has_errors && str::from_utf8(&bytes).is_ok_and(|it| it.contains(is_common))
    };
    has_utf8_sequence
        || [WINDOWS_1250, WINDOWS_1251, MACINTOSH]
            .into_iter()
            .any(is_utf8)
}

/// Recognises a UUID that has been copied in part, cut to a field's length or put in brackets.
fn is_altered_uuid(text: &str) -> bool {
    const FIRST_GROUP_LENGTHS: [usize; 3] = [8, 4, 4];
    let groups: Vec<_> = text.split('-').collect();
    let has_first_groups = groups.len() > FIRST_GROUP_LENGTHS.len()
        && (groups.iter().zip(FIRST_GROUP_LENGTHS)).all(|(group, length)| {
            group.len() == length && group.bytes().all(|byte| byte.is_ascii_hexdigit())
        })
        // `20270109-1030-0001-01` is a date and a counter.
        && groups[..3].concat().contains(char::is_alphabetic)
        && text.len() <= Hyphenated::LENGTH + 1;
    let inner_text = text.trim_matches(|it: char| !it.is_alphanumeric());
    has_first_groups || inner_text.parse::<TransferId>().is_ok()
}
