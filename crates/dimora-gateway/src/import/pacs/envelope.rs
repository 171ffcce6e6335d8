//! Decides for each element and attribute around the messages whether it is obeyed, harmless or
//! refused. A value whose name is not listed here is refused.

use dimora_types::Label;

use super::application_header::is_set;
use super::schema::{InputKind, find_message_type};
use crate::import::agent_check::{AgentCheck, Party};
use crate::import::csv::validate::stop_phrases::is_stop_phrase;
use crate::import::dates::{DateKind, Present, TimeRange};
use crate::import::error::{Problem, name_field};
use crate::import::number::normalize_xml_number;
use crate::import::options::ImportOptions;
use crate::import::units::SCALE_WORDS;
use crate::import::words::{is_listed, split_words};

/// A value whose name ends in one of these words identifies, counts or routes a message.
const HARMLESS_LAST_WORDS: &str = "id ident identifier idr ref reference uuid version revision \
    count seq sequence session timestamp format priority network";
const HARMLESS_NAMES: &str = "CreDt CreDtTm CreationDate CreationTime Created CreatedAt FDtTm \
    FType NumCTBlk NumRFRBlk NumPCRBlk NumROIBlk NumSRBlk FileName MessageType MsgType \
    MessageNature MessageCreator MessageContext RequestType RequestSubtype \
    IsNotificationRequested IsSigningRequested mustUnderstand encodingStyle schemaLocation \
    noNamespaceSchemaLocation";
/// The content of these elements is harmless too.
const HARMLESS_SUBTREES: &str = "Signature Sgntr LAU SecurityInfo Security PyldDesc";
/// An element whose name ends in one of these words may be empty.
const CONTAINER_LAST_WORDS: &str = "header hdr message messages body info trailer footer";
/// A name with one of these words concerns an earlier payment.
const REVERSAL_WORDS: &str = "cancel cancellation cxl recall reversal rejection original orgnl";
/// A longer value is no identifier, and could be an encoded message.
const MAX_VALUE_BYTES: usize = 256;
const MAX_PARTY_ALIAS_COUNT: usize = 64;
/// The number of messages in a business file header (head.002).
const MESSAGE_COUNT_NAME: &str = "TtlNbOfDocs";

/// How envelopes mark a copy or a repeat outside a business application header.
const ENVELOPE_FLAGS: [&str; 8] = [
    "CpyDplct",
    "PssblDplctFlg",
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
const RECEIVER_NAMES: &str = "Receiver ReceiverBIC RcvgInst Payee To";
const TRUE_WORDS: &str = "true t 1 yes y";
const FALSE_WORDS: &str = "false f 0 no n";
/// The last word in the name of a flag that must not be false.
const RELEASE_WORDS: &str = "approved authorised authorized released production prod live";
/// Words in the name of a number that is neither a flag nor a member id.
const COUNTER_WORDS: &str = "count session sequence seq";
const DRY_RUN_WORDS: &str = "dry dryrun sandbox";
const STATE_REASON: &str = "the envelope says that its messages are not payments to make now";

/// What an element makes of the values inside it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Scope {
    #[default]
    Plain,
    Harmless,
    Ignored,
    Sender,
    Receiver,
}

#[derive(Default)]
struct PartyAliases {
    /// They apply to the messages up to the next party of this kind.
    of_message: Vec<Label>,
    /// Named since the start of the last message.
    unused: Vec<Label>,
}

pub struct Envelope<'a> {
    options: &'a ImportOptions,
    input_kind: InputKind,
    now: Present,
    /// One for each open element.
    scopes: Vec<Scope>,
    senders: PartyAliases,
    receivers: PartyAliases,
    /// It counts the messages up to the next one.
    declared_count: Option<String>,
    /// The messages since `declared_count`.
    message_count: u64,
}

impl<'a> Envelope<'a> {
    pub fn new(options: &'a ImportOptions, input_kind: InputKind, now: Present) -> Self {
        Self {
            options,
            input_kind,
            now,
            scopes: Vec::new(),
            senders: PartyAliases::default(),
            receivers: PartyAliases::default(),
            declared_count: None,
            message_count: 0,
        }
    }

    pub fn open_element(
        &mut self,
        name: &str,
        attributes: &[(String, String)],
    ) -> Result<(), Problem> {
        self.push_scope(name);
        for (name, value) in attributes.iter().filter(|it| !it.0.starts_with("xml")) {
            let name = name.rsplit(':').next().unwrap_or_default();
            self.push_scope(name);
            self.close_element(name, Some(value))?;
        }
        Ok(())
    }

    /// `text` is `None` if the element has child elements.
    pub fn close_element(&mut self, name: &str, text: Option<&str>) -> Result<(), Problem> {
        let (scope, text) = (self.scopes.pop().unwrap_or_default(), text.map(str::trim));
        if scope == Scope::Ignored {
            return Ok(());
        }
        check_envelope_value(name, text, self.now).map_err(Problem::RefusedElement)?;
        let aliases = match (scope, text) {
            (Scope::Harmless, Some(text)) if name == MESSAGE_COUNT_NAME => {
                self.check_message_count()?;
                self.declared_count = Some(text.to_owned());
                self.message_count = 0;
                return Ok(());
            }
            (Scope::Plain, _) if has_word(name, REVERSAL_WORDS) => {
                return Err(Problem::RefusedElement("it concerns an earlier payment"));
            }
            (Scope::Plain, Some("")) if self.scopes.is_empty() => return Ok(()),
            (Scope::Plain, Some(text))
                if !is_known_value(name, text, self.input_kind, self.now) =>
            {
                return Err(Problem::UnknownEnvelopeValue(name.to_owned()));
            }
            (Scope::Sender, _) => &mut self.senders.unused,
            (Scope::Receiver, _) => &mut self.receivers.unused,
            _ => return Ok(()),
        };
        if !has_word(name, COUNTER_WORDS) {
            aliases.extend(list_aliases(text.unwrap_or_default()));
            aliases.truncate(MAX_PARTY_ALIAS_COUNT);
        }
        Ok(())
    }

    /// `path` has the elements around the message, such as `/Batch/Rejected/Document`.
    pub fn start_message(&mut self, path: &str) -> Result<(), Problem> {
        let mut names = path.split('/').filter(|it| !self.options.is_ignored(it));
        if names.any(has_state_word) {
            return Err(Problem::RefusedElement(STATE_REASON));
        }
        self.message_count += 1;
        for party in [&mut self.senders, &mut self.receivers] {
            if !party.unused.is_empty() {
                party.of_message = std::mem::take(&mut party.unused);
            }
        }
        Ok(())
    }

    pub fn list_checks(&self, payee: &Label) -> impl Iterator<Item = AgentCheck> {
        let senders =
            (self.senders.of_message.iter()).map(|it| ("the envelope's sender", Party::Payer, it));
        let receivers = (self.receivers.of_message.iter())
            .map(|it| ("the envelope's receiver", Party::Payee(payee.clone()), it));
        (senders.chain(receivers))
            .filter_map(|(field, party, it)| AgentCheck::for_free_text(field, party, it.as_str()))
    }

    /// A party that follows the last message would otherwise be dropped.
    pub fn check_party_use(&self) -> Result<(), Problem> {
        let is_new =
            |it: &PartyAliases| it.unused.iter().any(|alias| !it.of_message.contains(alias));
        if is_new(&self.senders) || is_new(&self.receivers) {
            let reason = "no message follows the envelope's last sender or receiver";
            return Err(Problem::RefusedElement(reason));
        }
        Ok(())
    }

    pub fn check_message_count(&self) -> Result<(), Problem> {
        let Some(declared) = self.declared_count.clone() else {
            return Ok(());
        };
        let actual = self.message_count;
        if normalize_xml_number(&declared).is_ok_and(|count| count == actual.to_string()) {
            return Ok(());
        }
        name_field(
            MESSAGE_COUNT_NAME,
            Err(Problem::MessageCount { declared, actual }),
        )
    }

    fn push_scope(&mut self, name: &str) {
        let scope = match self.scopes.last().copied().unwrap_or_default() {
            _ if self.options.is_ignored(name) => Scope::Ignored,
            Scope::Plain | Scope::Harmless if is_listed(SENDER_NAMES, name) => Scope::Sender,
            Scope::Plain | Scope::Harmless if is_listed(RECEIVER_NAMES, name) => Scope::Receiver,
            Scope::Plain if is_listed(HARMLESS_SUBTREES, name) => Scope::Harmless,
            parent => parent,
        };
        self.scopes.push(scope);
    }
}

/// Swift appends `!p`, `!x` or the like to the name of a pilot or test service.
pub fn is_test_service(service: &str) -> bool {
    service.contains('!')
}

fn has_state_word(name: &str) -> bool {
    split_words(name).iter().any(|word| is_stop_phrase(word))
}

fn has_word(name: &str, list: &str) -> bool {
    split_words(name).iter().any(|word| is_listed(list, word))
}

/// Returns true if the value identifies or routes a message, or says that it is to be paid now.
/// It has passed `check_envelope_value`.
fn is_known_value(name: &str, text: &str, input_kind: InputKind, now: Present) -> bool {
    let (words, value) = (split_words(name), text.to_lowercase());
    let ends_in = |list| words.last().is_some_and(|word| is_listed(list, word));
    let is_harmless_name = is_listed(HARMLESS_NAMES, name) || ends_in(HARMLESS_LAST_WORDS);
    let is_identifier = text.len() <= MAX_VALUE_BYTES
        && !text.contains(['<', '\n'])
        && !text.starts_with("{1:")
        && find_message_type(text).is_none_or(|it| input_kind.is_readable_type(it));
    match name {
        "TstCode" | "Service" => true,
        "SubFormat" => text == "Input",
        _ if ENVELOPE_FLAGS.contains(&name) => true,
        _ if is_harmless_name => is_identifier || name.ends_with("chemaLocation"),
        _ if text.is_empty() => ends_in(CONTAINER_LAST_WORDS),
        _ if has_state_word(name) || has_word(name, DRY_RUN_WORDS) => {
            is_listed(FALSE_WORDS, &value)
        }
        _ if ends_in(RELEASE_WORDS) => is_listed(TRUE_WORDS, &value),
        _ if ends_in("status environment") => is_listed(RELEASE_WORDS, &value),
        _ if ends_in("direction") => is_listed("out outgoing outbound outward", &value),
        _ => {
            has_word(name, START_TIME_WORDS)
                && TimeRange::parse(text, DateKind::Settlement, now).is_ok()
        }
    }
}

fn list_aliases(text: &str) -> impl Iterator<Item = Label> {
    // A distinguished name has the BIC in `o=`, and a 12-character Swift address starts with it.
    let organizations = text
        .split(',')
        .filter_map(|part| part.trim().strip_prefix(['o', 'O'])?.strip_prefix('='));
    let is_address = text.len() == 12 && text.bytes().all(|it| it.is_ascii_alphanumeric());
    let aliases = organizations.chain([text]);
    let aliases = aliases.chain(is_address.then(|| &text[..8]));
    aliases.filter_map(|alias| alias.parse().ok())
}

/// Returns true if a flag or a code says that the messages are not live, approved or outgoing.
fn is_stop_flag(name: &str, text: &str) -> bool {
    let (words, value) = (split_words(name), text.to_lowercase());
    let has_word = |list| has_word(name, list);
    let is_dry_run = has_word(DRY_RUN_WORDS);
    (is_listed(TRUE_WORDS, &value)
        && !has_word(COUNTER_WORDS)
        && (is_dry_run || has_state_word(name)))
        || (is_listed(FALSE_WORDS, &value)
            && words.last().is_some_and(|it| is_listed(RELEASE_WORDS, it)))
        || (has_word("direction") && is_listed("in inward", &value))
}

/// Returns the reason if a value says that the messages are not to be paid now.
fn check_envelope_value(name: &str, text: Option<&str>, now: Present) -> Result<(), &'static str> {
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
    let is_start_time = has_word(name, START_TIME_WORDS);
    if is_refused || (is_start_time && text.contains(['-', '.', '/']) && is_future()) {
        return Err(STATE_REASON);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sender_bic_is_extracted_from_swift_addresses() {
        let has_alias = |path: &str, text, expected: &str| {
            let options = ImportOptions::default();
            let mut envelope = Envelope::new(&options, InputKind::File, options.read_present());
            path.split('/').for_each(|name| envelope.push_scope(name));
            let name = path.rsplit('/').next().unwrap();
            envelope.close_element(name, Some(text)).unwrap();
            (envelope.senders.unused.iter()).any(|it| it.as_str() == expected)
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
