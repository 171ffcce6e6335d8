//! Decides for each element and attribute around the messages whether it is obeyed, harmless or
//! refused. A name that is not listed here is refused.

use dimora_types::Label;

use super::application_header::is_set;
use crate::import::ImportOptions;
use crate::import::agents::{AgentCheck, Party};
use crate::import::csv::columns::{is_listed, split_words};
use crate::import::error::Problem;

/// An element whose name consists of these words only groups other elements.
const WRAPPER_WORDS: &str = "envelope envlp message messages msg biz business app application \
    document documents doc file files batch bulk blk body header hdr payload pyld request data pdu \
    xchg exchange item items root wrapper container content payment payments transfer transfers \
    credit cdt trf iso pacs xml soap swift saa sct icf network interface security transport info \
    outgoing outbound bank export env bundle package list transaction transactions tx cbpr sepa mx e";
/// A value whose name ends in one of these words identifies, counts or routes a message.
const HARMLESS_LAST_WORDS: &str = "id ident identifier idr ref reference uuid version revision \
    count seq sequence session timestamp format priority network";
const HARMLESS_NAMES: &str = "CreDt CreDtTm CreationDate CreationTime Created CreatedAt FDtTm \
    FType SrvcId NumCTBlk NumRFRBlk NumPCRBlk NumROIBlk NumSRBlk \
    FileName MessageType MsgType MessageNature MessageCreator MessageContext \
    RequestType IsNotificationRequested IsSigningRequested mustUnderstand";
/// The content of these elements is harmless too.
const HARMLESS_SUBTREES: &str = "Signature Sgntr LAU SecurityInfo Security PyldDesc";
const SENDER_NAMES: &str = "Sender SenderBIC SndgInst Payer From";
const RECEIVER_NAMES: &str = "Receiver ReceiverBIC RcvgInst Payee To";
const DUPLICATE_FLAGS: &str = "CpyDplct PssblDplct PssblDplctFlg PossibleDuplicate IsPossibleDuplicate \
    IsDuplicate PDE PDIndication";
const REVERSAL_WORDS: &str =
    "cancel cancellation cxl recall reversal reject rejection original orgnl";
const MAX_PARTY_ALIAS_COUNT: usize = 64;

/// The parties that the envelope has named. Each applies to the messages up to the next of its kind.
#[derive(Default)]
pub struct Envelope {
    senders: PartyAliases,
    receivers: PartyAliases,
}

#[derive(Default)]
struct PartyAliases {
    of_message: Vec<Label>,
    /// Named since the start of the last message.
    unused: Vec<Label>,
}

impl Envelope {
    /// `path` is that of an element or an attribute. `text` is `None` if it has child elements.
    pub fn add_value(
        &mut self,
        path: &str,
        text: Option<&str>,
        options: &ImportOptions,
    ) -> Result<(), Problem> {
        let name = path.rsplit(['/', ':']).next().unwrap_or_default();
        let is_inside = |names| path.split('/').any(|name| is_listed(names, name));
        let is_duplicate_flag = is_listed(DUPLICATE_FLAGS, name);
        let is_harmless_subtree = is_inside(HARMLESS_SUBTREES) && !is_duplicate_flag;
        if is_harmless_subtree || path.split('/').any(|name| options.is_ignored(name)) {
            return Ok(());
        }
        let words = split_words(name);
        let parties = [
            (SENDER_NAMES, &mut self.senders.unused),
            (RECEIVER_NAMES, &mut self.receivers.unused),
        ];
        if let Some((_, aliases)) = parties.into_iter().find(|(names, _)| is_inside(names)) {
            if !words
                .iter()
                .any(|word| is_listed("count session sequence seq", word))
            {
                aliases.extend(list_aliases(text.unwrap_or_default().trim()));
                aliases.truncate(MAX_PARTY_ALIAS_COUNT);
            }
            return Ok(());
        }
        let is_harmless_value = || {
            is_listed(HARMLESS_NAMES, name)
                || (words.last()).is_some_and(|word| is_listed(HARMLESS_LAST_WORDS, word))
        };
        let reason = match (name, text.map(str::trim)) {
            (_, text) if is_duplicate_flag => text
                .is_none_or(is_set)
                .then_some("it marks a copy or a possible duplicate"),
            // The file header of a SEPA clearing system has `P` for production and `T` for test.
            ("TstCode", text) => (text != Some("P")).then_some("it marks a test file"),
            ("Service", Some(text)) => is_test_service(text).then_some("it marks a test file"),
            // Swift calls a message that the bank has received an output message.
            ("SubFormat", text) => (text != Some("Input")).then_some("it marks a received message"),
            (_, Some(text)) if is_other_message_name(text) => Some("it names another message type"),
            _ if words.iter().any(|word| is_listed(REVERSAL_WORDS, word)) => {
                Some("it concerns an earlier payment")
            }
            (_, None | Some("")) if is_wrapper(name) => None,
            (_, Some(_)) if is_harmless_value() => None,
            _ => return Err(Problem::UnknownEnvelopeName(name.to_owned())),
        };
        reason.map_or(Ok(()), |reason| Err(Problem::RefusedElement(reason)))
    }

    pub fn start_message(&mut self) {
        for party in [&mut self.senders, &mut self.receivers] {
            if !party.unused.is_empty() {
                party.of_message = std::mem::take(&mut party.unused);
            }
        }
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

    pub fn list_checks(&self, payee: &Label) -> impl Iterator<Item = AgentCheck> {
        let senders =
            (self.senders.of_message.iter()).map(|it| ("the envelope's sender", Party::Payer, it));
        let receivers = (self.receivers.of_message.iter())
            .map(|it| ("the envelope's receiver", Party::Payee(payee.clone()), it));
        (senders.chain(receivers))
            .filter_map(|(field, party, it)| AgentCheck::for_free_text(field, party, it.as_str()))
    }
}

/// Swift appends `!p`, `!x` or the like to the name of a pilot or test service.
pub fn is_test_service(service: &str) -> bool {
    service.contains('!')
}

/// Recognises a name such as `camt.056`.
fn is_other_message_name(text: &str) -> bool {
    let is_message_name = text.split_once('.').is_some_and(|(area, number)| {
        is_listed("pacs pain camt", area) && number.starts_with(|it: char| it.is_ascii_digit())
    });
    is_message_name
        && super::is_other_business_message(text)
        && !is_listed("pacs.008 pacs.009", text)
}

/// Splits at capitals, so that `DataPDU` and `SCTIcfBlkCdtTrf` are wrappers.
fn is_wrapper(name: &str) -> bool {
    let letters = name.replace(|it: char| it.is_ascii_digit(), " ");
    split_words(&letters).iter().all(|word| {
        let mut prefixes = WRAPPER_WORDS.split(' ');
        is_listed(WRAPPER_WORDS, word)
            || prefixes.any(|it| {
                word.strip_prefix(it)
                    .is_some_and(|it| is_listed(WRAPPER_WORDS, it))
            })
    })
}

fn list_aliases(text: &str) -> impl Iterator<Item = Label> {
    // A distinguished name has the BIC in `o=`, and a 12-character Swift address starts with it.
    let organizations = text
        .split(',')
        .filter_map(|part| part.trim().strip_prefix(['o', 'O'])?.strip_prefix('='));
    let is_address = text.len() == 12 && text.bytes().all(|it| it.is_ascii_alphanumeric());
    let aliases = organizations
        .chain([text])
        .chain(is_address.then(|| &text[..8]));
    aliases.filter_map(|alias| alias.parse().ok())
}
