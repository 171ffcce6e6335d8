//! The status of one transaction in pacs.002, and the refusal of a whole message in admi.002.

use dimora_types::{Day, Timestamp, TransferId};

use super::xml::{Layout, MAX_ID_CHARACTERS, XmlBuilder, format_compact_id};
use crate::import::{OriginalIds, Rejection};
use crate::report::{Status, TransferReport};
use crate::time::{format_day, format_time};

pub(super) const STATUS_REPORT_NAME: &str = "pacs.002.001.10";
pub(super) const STATUS_REPORT_ROOT: &str = "FIToFIPmtStsRpt";
/// The lengths of the schema types `Max105Text`, `Max350Text` and `Max20000Text`.
pub(super) const MAX_INFORMATION_CHARACTERS: usize = 105;
const MAX_DESCRIPTION_CHARACTERS: usize = 350;
const MAX_DATA_CHARACTERS: usize = 20_000;
/// A longer explanation is cut.
const MAX_INFORMATION_LINE_COUNT: usize = 4;
const DUPLICATE_MESSAGE: &str = "this id was submitted before, and this submission moved no money";

pub struct TransactionStatus {
    /// `None` if the transaction has no valid id.
    pub(super) id: Option<TransferId>,
    code: &'static str,
    settlement_day: Option<Day>,
    /// Each is an ISO 20022 reason code, and its lines of additional information.
    reasons: Vec<(String, Vec<String>)>,
}

impl TransactionStatus {
    pub fn from_report(report: &TransferReport) -> Self {
        let code = match (report.status, report.first_status) {
            (Status::Settled, _) => "ACSC",
            (Status::Pending, _) => "ACSP",
            (Status::Rejected, _) | (_, Some(Status::Rejected)) => "RJCT",
            // For a conflict a reader would book these details after ACSC, pay again after RJCT, and
            // book the amount as frozen after BLCK. A resend after PDNG pays nothing.
            (Status::Unknown | Status::Conflict, _) => "PDNG",
        };
        let mut reasons = Vec::new();
        if let (Some(reason), Some(message)) = (report.reason, &report.message) {
            let mut lines = vec![reason.to_owned(), message.to_string()];
            lines.extend((report.first_status).map(|it| format!("first_status={}", it.as_str())));
            reasons.push((report.iso_reason.as_deref().unwrap_or("NARR").into(), lines));
        }
        if report.is_duplicate && report.status != Status::Conflict {
            let lines = vec!["duplicate".into(), DUPLICATE_MESSAGE.into()];
            reasons.push(("DUPL".into(), lines));
        }
        Self {
            id: Some(report.id),
            code,
            settlement_day: report.settlement_day,
            reasons,
        }
    }

    /// A notice settles nothing, so its delivery is reported as a technical acceptance.
    pub fn from_notice_report(report: &TransferReport) -> Self {
        let mut status = Self::from_report(report);
        if report.status == Status::Settled {
            status.code = "ACTC";
            status.settlement_day = None;
        }
        status
    }

    /// `report` is the ledger's answer to the transfer that stands for an invalid transaction. Only a
    /// receipt makes a rejection final.
    pub fn from_rejection(report: &TransferReport, rejection: &Rejection) -> Self {
        match report.status {
            Status::Rejected => Self {
                code: "RJCT",
                ..Self::from_refusal(Some(report.id), rejection)
            },
            _ => Self::from_report(report),
        }
    }

    /// Reports a transaction that was not sent. Another copy of it may have been.
    pub fn from_refusal(id: Option<TransferId>, rejection: &Rejection) -> Self {
        let characters: Vec<_> = rejection.message.chars().collect();
        let parts = characters.chunks(MAX_INFORMATION_CHARACTERS);
        let mut lines = vec![rejection.reason.to_owned()];
        lines.extend((parts.take(MAX_INFORMATION_LINE_COUNT)).map(String::from_iter));
        Self {
            id,
            code: "PDNG",
            settlement_day: None,
            reasons: vec![(rejection.iso_reason.into(), lines)],
        }
    }
}

pub(super) fn start_status_report(created_at: Timestamp) -> XmlBuilder {
    XmlBuilder::start_message(STATUS_REPORT_NAME, STATUS_REPORT_ROOT, created_at)
}

pub(super) fn add_transaction_status(
    xml: &mut XmlBuilder,
    original: &OriginalIds,
    status: &TransactionStatus,
) {
    xml.add_element("TxInfAndSts", |xml| {
        add_status_elements(xml, original, status)
    });
}

/// Adds the children of `TxInfAndSts` up to `ClrSysRef`.
pub(super) fn add_status_elements(
    xml: &mut XmlBuilder,
    original: &OriginalIds,
    status: &TransactionStatus,
) {
    if !original.message_id.is_empty() && !original.message_name.is_empty() {
        xml.add_element("OrgnlGrpInf", |xml| {
            xml.add_original_id("OrgnlMsgId", &original.message_id);
            xml.add_original_id("OrgnlMsgNmId", &original.message_name);
        });
    }
    xml.add_original_id("OrgnlInstrId", &original.instruction_id);
    xml.add_original_id("OrgnlEndToEndId", &original.end_to_end_id);
    xml.add_original_id("OrgnlTxId", &original.transaction_id);
    if let Some(id) = status.id.filter(|_| original.has_uetr) {
        xml.add_uetr("OrgnlUETR", id);
    }
    xml.add_text("TxSts", status.code);
    for (code, lines) in &status.reasons {
        xml.add_element("StsRsnInf", |xml| {
            xml.add_text("Rsn/Cd", code);
            for line in lines {
                xml.add_limited_text("AddtlInf", line, MAX_INFORMATION_CHARACTERS);
            }
        });
    }
    if let Some(day) = status.settlement_day {
        xml.add_text("FctvIntrBkSttlmDt/Dt", &format_day(day));
    }
    if let Some(id) = status.id {
        xml.add_text("ClrSysRef", &format_compact_id(id));
    }
}

/// Returns the pacs.002 that answers a message. It omits an identifier that the schema forbids,
/// since the first characters of one could be those of another transaction.
pub fn format_status_report(
    statuses: impl IntoIterator<Item = (OriginalIds, TransactionStatus)>,
    created_at: Timestamp,
) -> String {
    let mut xml = start_status_report(created_at);
    for (mut original, status) in statuses {
        for text in [
            &mut original.message_name,
            &mut original.message_id,
            &mut original.instruction_id,
            &mut original.end_to_end_id,
            &mut original.transaction_id,
        ] {
            if text.chars().count() > MAX_ID_CHARACTERS || text.contains(char::is_control) {
                text.clear();
            }
        }
        add_transaction_status(&mut xml, &original, &status);
    }
    xml.into_document()
}

/// Returns an admi.002, which says that a message was not carried out.
pub fn format_message_refusal(code: &str, description: &str, created_at: Timestamp) -> String {
    let name = "admi.002.001.01";
    let mut xml = XmlBuilder::start_document(name, name, Layout::Indented);
    // The message may be unreadable, and the HTTP exchange identifies it.
    xml.add_text("RltdRef/Ref", "NONREF");
    xml.add_element("Rsn", |xml| {
        xml.add_id("RjctgPtyRsn", code);
        xml.add_text("RjctnDtTm", &format_time(created_at));
        xml.add_limited_text("RsnDesc", description, MAX_DESCRIPTION_CHARACTERS);
        if description.chars().count() > MAX_DESCRIPTION_CHARACTERS {
            xml.add_limited_text("AddtlData", description, MAX_DATA_CHARACTERS);
        }
    });
    xml.into_document()
}
