//! Refuses the value of an unset field as an id. Every payment of its sender would share that id,
//! so a second one with equal details would read `settled` without being paid.

use super::error::Problem;

/// What programming languages, databases and ISO 20022 write for a missing value.
const NULL_WORDS: [&str; 10] = [
    "null",
    "nil",
    "none",
    "nan",
    "na",
    "n/a",
    "undefined",
    "false",
    "notprovided",
    "object object",
];
/// A padded counter can start at 0, and has at most the 20 digits of a 64-bit number.
const MAX_COUNTER_LENGTH: usize = 20;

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

pub(super) fn is_unset(text: &str) -> bool {
    let value = text.trim_matches(['(', ')', '[', ']', '<', '>', '{', '}', '-', ' ']);
    let is_template = text.starts_with("${") || text.starts_with("{{");
    value.is_empty()
        || value == "\\N"
        || NULL_WORDS.iter().any(|it| it.eq_ignore_ascii_case(value))
        || (is_template && text.ends_with('}'))
        || has_uniform_bits(value.strip_prefix("urn:uuid:").unwrap_or(value))
}

/// Recognises the nil and the max UUID, and a ULID, an object id or a hash of zeros.
fn has_uniform_bits(text: &str) -> bool {
    let digits = || text.bytes().filter(|byte| *byte != b'-');
    let repeats = |digit: u8| digits().all(|byte| byte.to_ascii_lowercase() == digit);
    (repeats(b'0') || repeats(b'f')) && digits().count() > MAX_COUNTER_LENGTH
}
