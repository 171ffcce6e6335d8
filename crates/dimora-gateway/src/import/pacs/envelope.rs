//! Recognises an envelope that says that its messages are not payments to make now.
//!
//! An error is the reason for the refusal.

use dimora_types::{Label, Timestamp};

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
const RECEIVER_NAMES: &str = "Receiver ReceiverBIC RcvgInst Payee";
const TRUE_WORDS: &str = "true t 1 yes y";
const FALSE_WORDS: &str = "false f 0 no n";
/// The last word in the name of a flag that must not be false.
const RELEASE_WORDS: &str = "approved authorised authorized released production prod live";
/// Words in the name of a number that is neither a flag nor a member id.
const COUNTER_WORDS: &str = "count session sequence seq";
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

/// Returns the checks of `text` if the value at `path` is, or is inside, the envelope's sender.
pub fn build_sender_checks(path: &str, text: &str) -> Vec<AgentCheck> {
    (list_party_aliases(SENDER_NAMES, path, text).into_iter())
        .filter_map(|alias| AgentCheck::for_free_text("the envelope's sender", Party::Payer, alias))
        .collect()
}

/// Returns the aliases in `text` if the value at `path` is, or is inside, the envelope's receiver.
pub fn list_receiver_aliases(path: &str, text: &str) -> Vec<Label> {
    (list_party_aliases(RECEIVER_NAMES, path, text).into_iter())
        .filter_map(|alias| alias.parse().ok())
        .collect()
}

fn list_party_aliases<'a>(party_names: &str, path: &str, text: &'a str) -> Vec<&'a str> {
    let (name, text) = (path.rsplit('/').next().unwrap_or_default(), text.trim());
    let is_counter = split_words(name)
        .iter()
        .any(|word| is_listed(COUNTER_WORDS, word));
    if is_counter || !path.split('/').any(|name| is_listed(party_names, name)) {
        return Vec::new();
    }
    // A distinguished name has the BIC in `o=`, and a 12-character Swift address starts with it.
    let organizations = text
        .split(',')
        .filter_map(|part| part.trim().strip_prefix(['o', 'O'])?.strip_prefix('='));
    let is_address = text.len() == 12 && text.bytes().all(|it| it.is_ascii_alphanumeric());
    let aliases = organizations.chain([text]);
    aliases.chain(is_address.then(|| &text[..8])).collect()
}

/// Returns true if a flag or a code says that the messages are not live, approved or outgoing.
fn is_stop_flag(name: &str, text: &str) -> bool {
    let (words, value) = (split_words(name), text.to_lowercase());
    let has_word = |list| words.iter().any(|word| is_listed(list, word));
    let is_dry_run = has_word("dry dryrun sandbox");
    (is_listed(TRUE_WORDS, &value)
        && !has_word(COUNTER_WORDS)
        && (is_dry_run || has_state_word(name)))
        || (is_listed(FALSE_WORDS, &value)
            && words.last().is_some_and(|it| is_listed(RELEASE_WORDS, it)))
        || (has_word("direction") && is_listed("in inward", &value))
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
        _ => is_stop_phrase(text) || is_stop_flag(name, text),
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

#[cfg(test)]
mod tests {
    use super::build_sender_checks;

    #[test]
    fn sender_bic_is_extracted_from_swift_addresses() {
        let has_alias = |path, text, expected: &str| {
            (build_sender_checks(path, text).iter()).any(|it| it.alias.as_str() == expected)
        };
        assert!(has_alias(
            "/A/Sender/DN",
            "ou=xxx,o=dimozz03,o=swift",
            "dimozz03"
        ));
        assert!(has_alias("/A/Sender/BIC12", "DIMOZZ03AXXX", "DIMOZZ03"));
        assert!(!has_alias("/A/Sender/Session", "3", "3"));
        assert!(!has_alias("/A/Receiver/BIC12", "DIMOZZ03AXXX", "DIMOZZ03"));
    }
}
