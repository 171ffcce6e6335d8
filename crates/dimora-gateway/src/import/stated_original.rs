//! Compares what a message says about an earlier payment with the payment that it names.

use dimora_client::UnreadableDetails;
use dimora_types::{Direction, Money, TransferId, TransferKey};

use super::error::{Problem, name_field};
use super::instruction::derive_text_id;
use super::number::normalize_xml_number;
use crate::export::derive_credit_reference;
use crate::resolved_entry::ResolvedEntry;
use crate::unicode::convert_to_nfc;

const IDENTIFIER_NAMES: [&str; 3] = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"];

#[derive(Default)]
pub struct StatedOriginal {
    pub uetr: Option<TransferId>,
    /// Its element and its value, if that has the form of this ledger's references.
    pub clearing_reference: Option<(&'static str, TransferId)>,
    /// In the order of [`IDENTIFIER_NAMES`]. One that is not stated is empty.
    pub identifiers: [String; 3],
    /// The element, the text and the value of each amount. An invalid one has no value.
    pub amounts: Vec<(&'static str, String, Option<Money>)>,
    /// The totals of the original message, if that has only this payment.
    pub control_sum: Option<String>,
    pub transaction_count: Option<String>,
}

/// What a bank knows of a payment.
#[derive(Clone)]
pub struct OriginalPayment {
    pub money: Money,
    /// `None` if they cannot be read, or if the bank has paid without any.
    pub identifiers: Option<[String; 3]>,
}

impl OriginalPayment {
    pub fn from_entry(resolved: &ResolvedEntry) -> Self {
        let entry = &resolved.entry;
        let identifiers = match &resolved.details {
            Some(Ok(details)) => Some(details.list_identifiers()),
            None | Some(Err(UnreadableDetails::Invalid)) => Some(Default::default()),
            Some(Err(_)) => None,
        };
        let is_known = |it: &[String; 3]| entry.direction == Direction::Credit || *it != [""; 3];
        Self {
            money: Money {
                amount: entry.amount,
                currency: entry.currency,
            },
            identifiers: identifiers.filter(is_known),
        }
    }
}

pub(super) fn report_difference(
    field: &str,
    stated: impl ToString,
    actual: impl ToString,
) -> Result<(), Problem> {
    let (stated, actual) = (stated.to_string(), actual.to_string());
    name_field(field, Err(Problem::OtherOriginal { stated, actual }))
}

impl StatedOriginal {
    pub fn has_identifiers(&self) -> bool {
        self.identifiers != [""; 3]
    }

    /// Returns true if [`Self::check_payment`] can fail.
    pub fn describes_payment(&self) -> bool {
        self.has_identifiers() || self.has_amount()
    }

    pub fn has_amount(&self) -> bool {
        !self.amounts.is_empty() || self.control_sum.is_some()
    }

    /// Makes the comparisons that need no read.
    pub fn check_key(&self, key: TransferKey) -> Result<(), Problem> {
        if let Some(uetr) = self.uetr.filter(|uetr| *uetr != key.id) {
            return report_difference("OrgnlUETR", uetr, key.id);
        }
        if let Some((path, reference)) = self.clearing_reference
            && reference != key.id
            && let credit_reference = derive_credit_reference(Some(key.payer), key.id)
            && credit_reference.parse() != Ok(reference)
        {
            return report_difference(path, reference, "another reference");
        }
        match &self.transaction_count {
            Some(count) if count.parse() != Ok(1) => report_difference("OrgnlNbOfTxs", count, 1),
            _ => Ok(()),
        }
    }

    /// Compares the amounts, and the identifiers if `payment` has them. `id` is that of `payment`.
    pub fn check_payment(&self, id: TransferId, payment: &OriginalPayment) -> Result<(), Problem> {
        let money = payment.money;
        if let Some((path, text, _)) = self.amounts.iter().find(|it| it.2 != Some(money)) {
            return report_difference(path, text, money);
        }
        if let Some(sum) = &self.control_sum
            && normalize_xml_number(sum)
                != normalize_xml_number(&money.amount.format(money.currency))
        {
            return report_difference("OrgnlCtrlSum", sum, money);
        }
        (payment.identifiers.iter()).try_for_each(|it| self.check_identifiers(id, it))
    }

    /// `identifiers` are those of the payment `id`, or those that its recall states.
    pub fn check_identifiers(
        &self,
        id: TransferId,
        identifiers: &[String; 3],
    ) -> Result<(), Problem> {
        let pairs = self.identifiers.iter().zip(identifiers);
        for (name, (stated, actual)) in IDENTIFIER_NAMES.into_iter().zip(pairs) {
            // A payment from CSV or JSON has a text id in place of identifiers.
            let is_match = stated.is_empty()
                || is_same_text(stated, actual)
                || (actual.is_empty() && derive_text_id(stated) == id);
            match actual.as_str() {
                _ if is_match => {}
                "" => return report_difference(name, stated, "none"),
                _ => return report_difference(name, stated, format!("{actual:?}")),
            }
        }
        Ok(())
    }
}

/// An XML parser may change the white space that the payer has written.
fn is_same_text(first: &str, second: &str) -> bool {
    let [first, second] = [first, second].map(convert_to_nfc);
    first.split_whitespace().eq(second.split_whitespace())
}
