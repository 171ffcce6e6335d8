//! Recognises an envelope that says that its messages are not payments to make now.
//!
//! An error is the reason for the refusal.

use dimora_types::Timestamp;

use super::application_header::is_set;
use crate::import::agents::{AgentCheck, Party};
use crate::import::csv::columns::{is_listed, split_words};
use crate::import::csv::stop_phrases::is_stop_phrase;
use crate::import::csv::title::SCALE_WORDS;
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::Problem;

/// How envelopes mark a copy or a repeat outside a business application header.
const ENVELOPE_FLAGS: [&str; 7] = [
    "CpyDplct",
    "PssblDplct",
    "PossibleDuplicate",
    "IsPossibleDuplicate",
    "IsDuplicate",
    "PDE",
    "PDIndication",
];

/// Words in the name of a value that says when to pay, unlike an expiry.
const START_TIME_WORDS: &str = "before execute execution value settlement sttlm scheduled release";
const SENDER_NAMES: &str = "Sender SenderBIC SndgInst Payer From";
const TRUE_WORDS: &str = "true 1 yes y";
const STATE_REASON: &str = "the envelope says that its messages are not payments to make now";

/// Swift appends `!p`, `!x` or the like to the name of a pilot or test service.
pub fn is_test_service(service: &str) -> bool {
    service.contains('!')
}

fn has_state_word(name: &str) -> bool {
    split_words(name).iter().any(|word| is_stop_phrase(word))
}

/// `path` has the elements around a message, such as `/Batch/Rejected/Document`.
pub fn check_envelope_path(path: &str) -> Result<(), &'static str> {
    if has_state_word(path) {
        return Err(STATE_REASON);
    }
    Ok(())
}

/// Returns a check of `text` if the element at `path` is, or is inside, the envelope's sender.
pub fn build_sender_check(path: &str, text: &str) -> Option<AgentCheck> {
    let check = || AgentCheck::for_free_text("the envelope's sender", Party::Payer, text.trim());
    let is_sender = path.split('/').any(|name| is_listed(SENDER_NAMES, name));
    is_sender.then(check).flatten()
}

/// Checks an element or an attribute. `text` is `None` if the element has child elements.
pub fn check_envelope_value(
    name: &str,
    text: Option<&str>,
    now: Timestamp,
) -> Result<(), &'static str> {
    if ENVELOPE_FLAGS.contains(&name) && text.is_none_or(is_set) {
        return Err("it marks a copy or a possible duplicate");
    }
    let text = text.unwrap_or_default().trim();
    let is_refused = match name {
        // The file header of a SEPA clearing system has `P` for production and `T` for test.
        "TstCode" if text != "P" => return Err("it marks a test file"),
        "Service" if is_test_service(text) => return Err("it marks a test file"),
        _ if name.contains("Unit") && is_listed(SCALE_WORDS, &text.to_lowercase()) => {
            return Err("it states a scale for the amounts");
        }
        // Swift calls a message that the bank has received an output message.
        "SubFormat" => text == "Output",
        _ => {
            is_stop_phrase(text)
                || (has_state_word(name) && is_listed(TRUE_WORDS, &text.to_lowercase()))
        }
    };
    let is_future = || {
        let result = TimeRange::parse(text, DateKind::Settlement, now);
        matches!(result, Err(Problem::FutureSettlement(_)))
    };
    let is_start_time = (split_words(name).iter()).any(|word| is_listed(START_TIME_WORDS, word));
    if is_refused || (is_start_time && text.contains(['-', '.', '/']) && is_future()) {
        return Err(STATE_REASON);
    }
    Ok(())
}
