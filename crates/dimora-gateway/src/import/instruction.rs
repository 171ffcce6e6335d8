//! One transfer of a payment file, and the rules that all formats share.
//!
//! The id derivations are a compatibility promise: a change would pay old files a second time.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Amount, Currency, Label, Reference, ReferenceError, TransferId};
use jiff::civil::Date;
use uuid::{Uuid, uuid};

use super::dates::{IdForm, TimeRange};
use super::error::Problem;
use super::unset_id::is_unset;
use super::words::is_digits;
use crate::unicode::convert_to_nfc;

const TEXT_ID_NAMESPACE: Uuid = uuid!("6f1d0b5e-8c47-4a39-9d52-3e7a41c0d1a0");
const MESSAGE_ID_NAMESPACE: Uuid = uuid!("6f1d0b5e-8c47-4a39-9d52-3e7a41c0d1a1");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// The CSV row, or the number of the `CdtTrfTxInf` element in the file.
    pub position: u64,
    pub id: TransferId,
    pub id_form: IdForm,
    /// A name, BIC or member id.
    pub payee: Label,
    pub amount: Amount,
    pub currency: Currency,
    pub reference: Reference,
    /// The earliest date that the file has for the transfer.
    pub dates: Option<TimeRange>,
    /// A digest of what a repeat must share besides the payment details: the settlement day, and
    /// the customers of an ISO 20022 transaction.
    pub customer_digest: Option<u32>,
    /// The customer details, as canonical JSON.
    pub details: Option<String>,
    pub original: OriginalIds,
}

/// The file's own identifiers for a transfer, which a status report repeats. Each may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OriginalIds {
    /// Such as `pacs.008.001.08`.
    pub message_name: String,
    pub message_id: String,
    /// `InstrId`, or the `id` cell of a CSV row.
    pub instruction_id: String,
    pub end_to_end_id: String,
    pub transaction_id: String,
    pub has_uetr: bool,
    /// Besides a UETR, what tells a transaction from another one with the same identifiers and
    /// amount: the message type, the day and the customers, and without identifiers the reference.
    pub content: String,
}

/// Returns `text` itself if it is a UUID, and otherwise the version 5 UUID of its NFC form.
pub fn derive_text_id(text: &str) -> TransferId {
    text.parse().unwrap_or_else(|_| {
        Uuid::new_v5(&TEXT_ID_NAMESPACE, convert_to_nfc(text).as_bytes()).into()
    })
}

/// Returns false for a counter that is padded to 32 digits, although it parses as a UUID.
pub(crate) fn is_uuid(id_text: &str) -> bool {
    !is_digits(id_text) && id_text.parse::<TransferId>().is_ok()
}

/// Returns [`Instruction::customer_digest`]. `id` salts it, so that the nodes cannot link two
/// payments of one customer.
pub(super) fn compute_repeat_digest(
    id: TransferId,
    customers: &str,
    settlement_day: Option<Date>,
) -> u32 {
    let day = settlement_day.map(|day| day.to_string());
    let text = [customers, &day.unwrap_or_default()].concat();
    let digest = Uuid::new_v5(&Uuid::from_bytes(id.0), text.as_bytes());
    digest.as_fields().0
}

/// Refuses `="0042"`, which a spreadsheet shows and saves as `0042`.
pub(super) fn check_formula_wrapper(text: &str) -> Result<(), Problem> {
    if text.starts_with("=\"") && text.ends_with('"') {
        let cause = "is a spreadsheet's formula for text; write the plain value";
        let text = text.to_owned();
        return Err(Problem::AlteredText { text, cause });
    }
    Ok(())
}

impl OriginalIds {
    /// Derives the id of a transaction without a UETR. The message version takes no part. Neither
    /// does `number_in_message` if the transaction has an identifier, so that removing one
    /// transaction from a message leaves the ids of the others unchanged.
    pub(super) fn derive_id(
        &self,
        number_in_message: u64,
        is_later_placeholder: bool,
    ) -> TransferId {
        let is_anonymous = self.instruction_id.is_empty()
            && self.transaction_id.is_empty()
            && !self.has_end_to_end_id();
        let number = if is_anonymous || is_later_placeholder {
            number_in_message
        } else {
            0
        };
        let message_type = self.get_message_type();
        let Self {
            message_id,
            instruction_id,
            end_to_end_id,
            transaction_id,
            ..
        } = self;
        let name = format!(
            "{message_type}\0{message_id}\0{instruction_id}\0{end_to_end_id}\0{transaction_id}\0{number}"
        );
        Uuid::new_v5(&MESSAGE_ID_NAMESPACE, name.as_bytes()).into()
    }

    /// Derives the id of a return, a recall or its answer, which concerns `original_id`. Its own
    /// identifier is `instruction_id`. Only without one do `MsgId` and `number_in_message` take part.
    pub(super) fn derive_linked_id(
        &self,
        original_id: TransferId,
        number_in_message: u64,
    ) -> TransferId {
        let identifier = match self.list_identifiers()[0] {
            "" => &format!("\0{}\0{number_in_message}", self.message_id),
            identifier => identifier,
        };
        let name = format!("{}\0{original_id}\0{identifier}", self.get_message_type());
        Uuid::new_v5(&MESSAGE_ID_NAMESPACE, name.as_bytes()).into()
    }

    /// Returns the type without its version, such as `pacs.008`.
    pub(super) fn get_message_type(&self) -> &str {
        (self.message_name.get(.."pacs.008".len())).unwrap_or_default()
    }

    /// Returns `InstrId`, `EndToEndId` and `TxId`. One that has no value is empty.
    pub(super) fn list_identifiers(&self) -> [&str; 3] {
        [
            &self.instruction_id,
            &self.end_to_end_id,
            &self.transaction_id,
        ]
        .map(|text| if is_unset(text) { "" } else { text.as_str() })
    }

    /// Returns true if the transfer's id depends on the file's encoding.
    pub(super) fn has_non_ascii_id(&self) -> bool {
        !self.has_uetr && !self.is_ascii()
    }

    pub(super) fn is_ascii(&self) -> bool {
        let ids = [
            &self.message_id,
            &self.instruction_id,
            &self.end_to_end_id,
            &self.transaction_id,
        ];
        ids.iter().all(|id| id.is_ascii())
    }

    /// Returns true if `InstrId` or `TxId` is `NOTPROVIDED`, and there is no real identifier.
    pub(super) fn has_only_placeholders(&self) -> bool {
        let ids = [self.instruction_id.as_str(), &self.transaction_id];
        !self.has_end_to_end_id()
            && ids.contains(&"NOTPROVIDED")
            && ids.iter().all(|id| matches!(*id, "" | "NOTPROVIDED"))
    }

    pub(super) fn has_end_to_end_id(&self) -> bool {
        !matches!(self.end_to_end_id.as_str(), "" | "NOTPROVIDED")
    }
}

/// A reference is a payment detail, so every interface normalizes it with this function: it is
/// trimmed, line breaks and tabs become one space, no-break spaces become spaces, and the form is NFC.
pub fn normalize_reference(text: &str) -> Result<Reference, ReferenceError> {
    if text.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
        return Reference::new(text.trim());
    }
    let lines = text
        .split(['\r', '\n', '\t'])
        .map(str::trim)
        .filter(|line| !line.is_empty());
    let text = lines.collect::<Vec<_>>().join(" ").replace('\u{a0}', " ");
    Reference::new(&convert_to_nfc(&text))
}
