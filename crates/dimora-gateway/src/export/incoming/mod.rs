//! The ISO 20022 message that tells a bank of one of its entries.
//!
//! Invariant: a message is a function of its entry, so a replay of the feed repeats it exactly. Another
//! bank wrote the details, and the message is valid whatever they are.

mod exception;
mod payment;

use dimora_client::TransferOutcome;
use dimora_types::{AccountEntry, Bank, Day, Direction, EntryKind, TransferKey, hash_value};

use super::details_writer::DetailsWriter;
use super::statement::{add_account, add_entry};
use super::transaction_details::derive_clearing_reference;
use super::transaction_status::{
    STATUS_REPORT_NAME, STATUS_REPORT_ROOT, TransactionStatus, add_status_elements,
};
use super::xml::{Layout, XmlBuilder, format_compact_digest};
use crate::details::{CustomerDetails, Element, Group};
use crate::import::OriginalIds;
use crate::message_id::format_message_id;
use crate::report::TransferReport;
use crate::resolved_entry::ResolvedEntry;
use crate::time::{format_day, format_time};

const DATE_LENGTH: usize = "2027-01-31".len();

pub struct IncomingMessage {
    /// Such as `pacs.008`.
    pub message_type: &'static str,
    pub document: String,
}

/// Returns true if the bank has not caused `entry` by a request whose answer reports it.
pub fn has_incoming_message(entry: &AccountEntry) -> bool {
    entry.direction == Direction::Credit
        || entry.kind == EntryKind::Withdrawal
        || TransferOutcome::from_entry(entry).is_some()
}

/// `resolved` must have its business day.
pub fn build_incoming_message(resolved: &ResolvedEntry, owner: &Bank) -> IncomingMessage {
    let entry = &resolved.entry;
    let details = resolved.details.as_ref().and_then(|it| it.as_ref().ok());
    let valid_elements = details.map(CustomerDetails::select_valid_elements);
    let valid_root = valid_elements.unwrap_or_default();
    let Some(counterparty) = &resolved.counterparty else {
        return build_notification(resolved, owner);
    };
    let source = Source {
        resolved,
        entry,
        owner,
        counterparty,
        details,
        valid_root: &valid_root,
    };
    let is_credit = entry.direction == Direction::Credit;
    // Before rule version 4, the settlement of a reservation looks like an immediate payment. The bank
    // may have booked it on `ACSC`, which it checks only for a notification.
    let is_payment = entry.kind == EntryKind::Reservation
        || (entry.kind == EntryKind::Transfer && resolved.business_day.is_some());
    match (TransferOutcome::from_entry(entry), entry.extras.return_of) {
        (Some(_), _) if is_credit && entry.kind.is_booked() => build_notification(resolved, owner),
        (Some(outcome), _) => source.build_status_report(&outcome),
        (None, Some(return_of)) if entry.kind.is_booked() => source.build_return(return_of),
        (None, Some(return_of)) if details.is_some() => source.build_notice(return_of),
        (None, None) if is_payment => source.build_payment(),
        // A notice whose details cannot be read, or an entry from before rule version 4.
        (None, _) => build_notification(resolved, owner),
    }
}

/// Returns a camt.054.
pub fn build_notification(resolved: &ResolvedEntry, owner: &Bank) -> IncomingMessage {
    let entry = &resolved.entry;
    let message_id = derive_entry_message_id("camt.054", entry, owner);
    let mut xml = start_document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn");
    xml.add_group_header(&message_id, entry.time);
    xml.add_element("Ntfctn", |xml| {
        xml.add_text("Id", &message_id);
        add_account(xml, owner, entry.currency);
        xml.add_element("Ntry", |xml| add_entry(xml, resolved));
    });
    IncomingMessage {
        message_type: "camt.054",
        document: xml.into_document(),
    }
}

fn start_document(message_name: &str, root: &'static str) -> XmlBuilder {
    XmlBuilder::start_document(message_name, root, Layout::SingleLine)
}

fn derive_entry_message_id(message_type: &str, entry: &AccountEntry, owner: &Bank) -> String {
    let input = (
        message_type,
        owner.id,
        entry.currency,
        entry.sequence,
        entry.time,
    );
    format_compact_digest(hash_value("dimora/entry-message-id/1", &input))
}

fn get_child_text<'a>(parent: Option<&'a Element>, name: &str) -> Option<&'a str> {
    parent?.get_child(name)?.get_text()
}

/// An entry of a transfer between `owner` and `counterparty`.
struct Source<'a> {
    resolved: &'a ResolvedEntry,
    entry: &'a AccountEntry,
    owner: &'a Bank,
    counterparty: &'a Bank,
    details: Option<&'a CustomerDetails>,
    valid_root: &'a Group,
}

impl<'a> Source<'a> {
    /// Returns the `MsgId` under which the owner gets the counterparty's transfer.
    fn format_message_id(&self) -> String {
        format_message_id(TransferKey {
            payer: self.counterparty.id,
            id: self.entry.id,
        })
    }

    /// A transfer without details, or with an agent as its debtor or creditor, is one between banks.
    fn is_customer_payment(&self) -> bool {
        let has_child = |name| self.valid_root.get(name);
        let is_agent =
            |name| has_child(name).is_some_and(|it| it.get_child("FinInstnId").is_some());
        self.resolved.details.is_some()
            && has_child("UndrlygCstmrCdtTrf").is_none()
            && !is_agent("Dbtr")
            && !is_agent("Cdtr")
    }

    fn get_payment_name(&self) -> &'static str {
        match self.is_customer_payment() {
            true => "pacs.008.001.08",
            false => "pacs.009.001.08",
        }
    }

    fn get_details_error(&self) -> &'static str {
        match &self.resolved.details {
            Some(Err(error)) => error.as_str(),
            _ => "",
        }
    }

    /// Starts a pacs message, and opens its one transaction.
    fn start_transfer(
        &self,
        name: &str,
        root: &'static str,
        item: &'static str,
    ) -> DetailsWriter<'a> {
        let mut xml = start_document(name, root);
        xml.add_element("GrpHdr", |xml| {
            xml.add_text("MsgId", &self.format_message_id());
            xml.add_text("CreDtTm", &format_time(self.entry.time));
            xml.add_text("NbOfTxs", "1");
            xml.add_element("SttlmInf", |xml| {
                xml.add_text("SttlmMtd", "CLRG");
                xml.add_text("ClrSys/Prtry", "DIMORA");
            });
        });
        xml.open_element(item);
        DetailsWriter::new(xml, self.valid_root)
    }

    /// Adds the amount under `name`, and when it has settled or will expire.
    fn add_settlement(&self, xml: &mut XmlBuilder, name: &'static str) {
        let (entry, time) = (self.entry, format_time(self.entry.time));
        xml.add_amount(
            name,
            &entry.amount.format(entry.currency),
            entry.currency.as_str(),
        );
        let day = (self.resolved.business_day).unwrap_or(Day::from_time(entry.time));
        xml.add_text("IntrBkSttlmDt", &format_day(day));
        if entry.kind.is_booked() {
            xml.add_text("SttlmTmIndctn/CdtDtTm", &time);
        } else if let Some(deadline) = entry.extras.expires_at {
            xml.add_text(
                "SttlmTmReq/RjctTm",
                &format_time(deadline)[DATE_LENGTH + 1..],
            );
        }
    }

    fn add_agents(&self, xml: &mut XmlBuilder) {
        xml.add_agent("InstgAgt", self.counterparty);
        xml.add_agent("InstdAgt", self.owner);
    }

    fn finish_message(
        &self,
        message_type: &'static str,
        writer: DetailsWriter<'_>,
    ) -> IncomingMessage {
        IncomingMessage {
            message_type,
            document: writer.into_document(self.details),
        }
    }

    /// Returns the pacs.002 with the outcome of a two-phase transfer.
    fn build_status_report(&self, outcome: &TransferOutcome) -> IncomingMessage {
        let payment_ids = self.valid_root.get("PmtId");
        let get_id = |name| {
            get_child_text(payment_ids, name)
                .unwrap_or_default()
                .to_owned()
        };
        let original = OriginalIds {
            message_name: self.get_payment_name().to_owned(),
            // The ledger does not keep the `MsgId` of the bank's own message.
            message_id: match self.entry.direction {
                Direction::Credit => self.format_message_id(),
                Direction::Debit => String::new(),
            },
            instruction_id: get_id("InstrId"),
            end_to_end_id: get_id("EndToEndId"),
            transaction_id: get_id("TxId"),
            has_uetr: true,
            content: String::new(),
        };
        let mut xml = start_document(STATUS_REPORT_NAME, STATUS_REPORT_ROOT);
        let message_id = derive_entry_message_id("pacs.002", self.entry, self.owner);
        xml.add_group_header(&message_id, self.entry.time);
        let mut report = TransferReport::from_outcome(self.entry.id, outcome);
        report.settlement_day =
            (self.resolved.business_day).filter(|_| self.entry.kind.is_booked());
        let mut status = TransactionStatus::from_report(&report);
        xml.add_element("TxInfAndSts", |xml| {
            let (payer, payee) = match self.entry.direction {
                Direction::Debit => {
                    add_status_elements(xml, &original, &status);
                    (self.owner, self.counterparty)
                }
                Direction::Credit => {
                    // The payer chose the id, and it may be that of a payment of the owner.
                    status.id = None;
                    add_status_elements(xml, &original, &status);
                    xml.add_text("ClrSysRef", &derive_clearing_reference(self.entry));
                    (self.counterparty, self.owner)
                }
            };
            xml.add_element("OrgnlTxRef", |xml| {
                xml.add_agent("DbtrAgt", payer);
                xml.add_agent("CdtrAgt", payee);
            });
        });
        IncomingMessage {
            message_type: "pacs.002",
            document: xml.into_document(),
        }
    }
}
