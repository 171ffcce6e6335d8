//! The grammar of a text id.
//!
//! A payment whose id a spreadsheet or a conversion has altered would be paid again, so the grammar
//! excludes what such programs add: symbols, quotes, escapes, number formats and invisible characters.

use dimora_types::TransferId;
use encoding_rs::{WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};
use unicode_normalization::char::is_combining_mark;
use unicode_normalization::{UnicodeNormalization, is_nfkc};
use uuid::fmt::Hyphenated;

use super::csv::amount::strip_currency_unit;
use super::error::Problem;
use super::instruction::{check_formula_wrapper, derive_text_id};
use super::number::{DecimalSeparator, NumberError, normalize_cell_number};

/// Base64 and similar random ids may start or end with one of these.
const OUTER_PUNCTUATION: [char; 4] = ['-', '_', '/', '+'];
const INNER_PUNCTUATION: &str = "-_/+.,:#=@|~&'() ";
const NUMERIC_PUNCTUATION: [char; 7] = ['-', '_', '/', '.', ':', '|', ' '];

/// Trims `text`, checks it against the grammar, and derives its id.
pub fn parse_text_id(text: &str) -> Result<TransferId, Problem> {
    let text = text.trim();
    if let Ok(id) = text.parse() {
        return Ok(id);
    }
    check_formula_wrapper(text)?;
    let text: String = text.nfc().collect();
    let cause = match text.as_str() {
        "" => return Err(Problem::EmptyText),
        text if is_error_value(text) => "is a spreadsheet's error value",
        text if is_null(text) => "is a program's text for a missing value",
        text if is_misdecoded(text) => "was decoded in the wrong encoding",
        text if is_altered_uuid(text) => "resembles a UUID, but is not one; it may be truncated",
        text if is_rounded(text) => {
            "is a number that a spreadsheet has rounded; format the column as text"
        }
        text if is_formatted_integer(text) => {
            "is a number with digit grouping, added decimals or a symbol; format the column as text"
        }
        text if is_numeric_id(text) || is_alphanumeric_id(text) => return Ok(derive_text_id(text)),
        _ => {
            "is not letters and digits joined by ASCII punctuation, so a program may have altered \
             it; restore the original id, or replace it only if it has never been sent"
        }
    };
    Err(Problem::AlteredText { text, cause })
}

/// Accepts groups of digits with one punctuation mark between them, after an optional `#`.
fn is_numeric_id(text: &str) -> bool {
    let text = text.strip_prefix('#').map_or(text, str::trim_start);
    text.split(NUMERIC_PUNCTUATION).all(is_digits)
}

/// Accepts words that are joined by punctuation and single spaces, and have a letter.
fn is_alphanumeric_id(text: &str) -> bool {
    let body = text
        .strip_prefix('#')
        .unwrap_or(text)
        .trim_end_matches(['=', ')', '.']);
    let body = body.trim_matches(OUTER_PUNCTUATION);
    let is_punctuation = |character| INNER_PUNCTUATION.contains(character);
    body.contains(char::is_alphabetic)
        && body.trim_matches(is_punctuation) == body
        && !body.contains("  ")
        // Office Open XML escapes a control character as `_x000D_`.
        && !text.contains("_x000")
        && body.split(is_punctuation).all(is_word)
}

/// Accepts ASCII digits with either Latin or non-ASCII letters, without compatibility forms.
fn is_word(word: &str) -> bool {
    let is_latin =
        |it: char| it.is_alphabetic() && matches!(it, 'A'..='\u{2af}' | '\u{1e00}'..='\u{1eff}');
    let is_non_ascii = |it: char| !it.is_ascii() && (it.is_alphabetic() || is_combining_mark(it));
    let letters = word.replace(|it: char| it.is_ascii_digit(), "");
    is_nfkc(word)
        && !letters.starts_with(is_combining_mark)
        && (letters.chars().all(is_latin) || letters.chars().all(is_non_ascii))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Recognises `#REF!`, `Err:502`, and `#N/A` with its translations, such as `#NV` and `#Н/Д`.
fn is_error_value(text: &str) -> bool {
    let is_letter = |it: &str| it.parse().is_ok_and(char::is_alphabetic);
    let is_error_name = |name: &str| {
        name == "NV"
            || name.ends_with('!')
            || (name.contains('/') && name.split('/').all(is_letter))
    };
    text.strip_prefix("Err:").is_some_and(is_digits)
        || text.strip_prefix('#').is_some_and(is_error_name)
}

fn is_null(text: &str) -> bool {
    matches!(
        text.trim_matches(['(', ')', '[', ']', '<', '>']),
        "NULL" | "null" | "NaN" | "nan" | "None" | "undefined" | "N/A" | "n/a" | "NA"
    )
}

fn is_rounded(text: &str) -> bool {
    text.contains(['+', '.', ','])
        && text.contains(['e', 'E'])
        && normalize_cell_number(text, None) != Err(NumberError::Malformed)
}

/// Recognises an integer in a number format of any locale, such as `4.711` or `CHF 4,711.00`.
fn is_formatted_integer(text: &str) -> bool {
    let number = strip_currency_unit(text);
    let is_integer = |separator| {
        normalize_cell_number(number, Some(separator)).is_ok_and(|it| !it.contains('.'))
    };
    // `R100` and `EUR 17` are a prefix and a counter.
    let is_counter = is_digits(text) || (is_digits(number) && text.contains(char::is_alphabetic));
    !is_counter && (is_integer(DecimalSeparator::Point) || is_integer(DecimalSeparator::Comma))
}

/// Recognises UTF-8 that was decoded in a Windows code page, as in `Ã¼` or `ĂĽ` for `ü`.
fn is_misdecoded(text: &str) -> bool {
    let sequences = text.split(|it: char| it.is_ascii());
    sequences.filter(|it| !it.is_empty()).any(|sequence| {
        let (bytes, _, _) = WINDOWS_1252.encode(sequence);
        bytes.utf8_chunks().any(|chunk| !chunk.valid().is_ascii())
    }) || [WINDOWS_1250, WINDOWS_1251].iter().any(|encoding| {
        // Pairs of letters in these code pages are often UTF-8 by chance, so all of `text` must be.
        str::from_utf8(&encoding.encode(text).0).is_ok_and(|it| !it.is_ascii())
    })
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
    let is_uuid = |text: &str| text.parse::<TransferId>().is_ok();
    !is_uuid(text)
        && (has_first_groups || is_uuid(text.trim_matches(|it: char| !it.is_alphanumeric())))
}
