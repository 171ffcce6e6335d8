//! Refuses the value of an unset field as an id. Every payment of its sender would share that id,
//! so a second one with equal details would read `settled` without being paid.

use super::error::Problem;

/// What programming languages, databases and ISO 20022 write for a missing value, without
/// separators.
const NULL_WORDS: [&str; 9] = [
    "null",
    "nil",
    "none",
    "nan",
    "na",
    "undefined",
    "false",
    "notprovided",
    "objectobject",
];
/// What banks write for a missing reference. Earlier releases took these for ids, so unlike
/// [`NULL_WORDS`] they take part in every derivation.
const PLACEHOLDER_WORDS: [&str; 3] = ["nonref", "noref", "noreference"];
/// A padded counter can start at 0, and has at most the 20 digits of a 64-bit number.
const MAX_COUNTER_LENGTH: usize = 20;
/// `urn:uuid:` without its separators.
const URN_PREFIX: &str = "urnuuid";

pub(super) fn check_assigned(text: &str) -> Result<(), Problem> {
    if text.is_empty() {
        return Err(Problem::EmptyText);
    }
    if is_unset(text) {
        let cause = "is a program's text for a missing value; give each payment its own id";
        let text = text.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    Ok(())
}

fn list_characters(text: &str) -> impl Iterator<Item = char> + Clone {
    let alphanumerics = text.chars().filter(|it| it.is_alphanumeric());
    alphanumerics.map(|it| it.to_ascii_lowercase())
}

pub(super) fn is_placeholder(text: &str) -> bool {
    (PLACEHOLDER_WORDS.iter()).any(|word| list_characters(text).eq(word.chars()))
}

pub(super) fn is_unset(text: &str) -> bool {
    let characters = || list_characters(text);
    let is_template = text.starts_with("${") || text.starts_with("{{");
    let is_urn = characters().take(URN_PREFIX.len()).eq(URN_PREFIX.chars());
    let prefix_length = if is_urn { URN_PREFIX.len() } else { 0 };
    characters().next().is_none()
        || text == "\\N"
        || NULL_WORDS.iter().any(|word| characters().eq(word.chars()))
        || (is_template && text.ends_with('}'))
        || has_uniform_bits(characters().skip(prefix_length))
}

/// Recognises the nil and the max UUID, and a ULID, an object id or a hash of zeros.
fn has_uniform_bits(digits: impl Iterator<Item = char> + Clone) -> bool {
    let repeats = |digit: char| digits.clone().all(|it| it == digit);
    (repeats('0') || repeats('f')) && digits.count() > MAX_COUNTER_LENGTH
}
