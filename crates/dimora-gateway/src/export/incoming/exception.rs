//! An incoming return as pacs.004, and a recall or its answer as camt.056 or camt.029.

use dimora_types::{ReasonCode, Return, TransferKey};

use super::{IncomingMessage, Source, derive_entry_message_id, get_child_text, start_document};
use crate::details::Element;
use crate::export::details_writer::DetailsWriter;
use crate::export::transaction_details::derive_clearing_reference;
use crate::export::transaction_status::MAX_INFORMATION_CHARACTERS;
use crate::export::xml::format_compact_id;
use crate::message_id::format_message_id;
use crate::time::format_time;

const ORIGINAL_IDS: &str = "OrgnlInstrId OrgnlEndToEndId OrgnlTxId";

impl Source<'_> {
    /// Returns a pacs.004.
    pub(super) fn build_return(&self, return_of: Return) -> IncomingMessage {
        let mut writer = self.start_transfer("pacs.004.001.09", "PmtRtr", "TxInf");
        writer.write_children("RtrId");
        writer.write_children(ORIGINAL_IDS);
        writer.xml.add_uetr("OrgnlUETR", return_of.original_id);
        (writer.xml).add_text("OrgnlClrSysRef", &format_compact_id(return_of.original_id));
        writer.write_children("OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt");
        self.add_settlement(&mut writer.xml, "RtrdIntrBkSttlmAmt");
        writer.write_children("RtrdInstdAmt XchgRate CompstnAmt ChrgBr ChrgsInf");
        (writer.xml).add_text("ClrSysRef", &derive_clearing_reference(self.entry));
        self.add_agents(&mut writer.xml);
        writer.write_children("RtrChain");
        self.write_reason(&mut writer, "RtrRsnInf", return_of);
        writer.write_children("OrgnlTxRef");
        writer.xml.close_element();
        self.finish_message("pacs.004", writer)
    }

    /// Writes the reasons in the details. One more precedes them with the code that the ledger has
    /// and the transfer's reference, unless that would add nothing.
    fn write_reason(&self, writer: &mut DetailsWriter<'_>, name: &'static str, return_of: Return) {
        let code = return_of.reason.as_str();
        let has_code = |reason: &Element| {
            let get_code = |kind| get_child_text(reason.get_child("Rsn"), kind);
            return_of.reason == ReasonCode::UNSPECIFIED
                || get_code("Cd").or(get_code("Prtry")) == Some(code)
        };
        let reasons = (self.valid_root.get(name)).map_or(&[][..], Element::list_occurrences);
        let reference: Vec<_> = self.entry.reference.as_str().chars().collect();
        if !reference.is_empty() || !reasons.iter().any(has_code) {
            writer.xml.add_element(name, |xml| {
                xml.add_text("Rsn/Cd", code);
                xml.add_text("AddtlInf", self.get_details_error());
                for line in reference.chunks(MAX_INFORMATION_CHARACTERS) {
                    xml.add_text("AddtlInf", &String::from_iter(line));
                }
            });
        }
        writer.write_children(name);
    }

    /// Returns a camt.056, or a camt.029 if the details have a cancellation status.
    pub(super) fn build_notice(&self, return_of: Return) -> IncomingMessage {
        let original_id = return_of.original_id;
        let status = self.valid_root.get("TxCxlSts").and_then(Element::get_text);
        let (message_type, mut xml) = match status {
            Some(_) => (
                "camt.029",
                start_document("camt.029.001.10", "RsltnOfInvstgtn"),
            ),
            None => (
                "camt.056",
                start_document("camt.056.001.09", "FIToFIPmtCxlReq"),
            ),
        };
        // A notice has a settled record too, so its id must not parse as a payment's `MsgId`.
        let assignment_id = derive_entry_message_id(message_type, self.entry, self.owner);
        xml.add_element("Assgnmt", |xml| {
            xml.add_text("Id", &assignment_id);
            xml.add_agent("Assgnr/Agt", self.counterparty);
            xml.add_agent("Assgne/Agt", self.owner);
            xml.add_text("CreDtTm", &format_time(self.entry.time));
        });
        let mut writer = DetailsWriter::new(xml, self.valid_root);
        if let Some(status) = status {
            let confirmation = if status == "ACCR" { "CNCL" } else { status };
            writer.xml.add_text("Sts/Conf", confirmation);
            writer.xml.open_element("CxlDtls");
            writer.xml.open_element("TxInfAndSts");
            writer.write_children("CxlStsId RslvdCase");
            writer.write_children(ORIGINAL_IDS);
            (writer.xml).add_text("OrgnlClrSysRef", &format_compact_id(original_id));
            writer.xml.add_uetr("OrgnlUETR", original_id);
            writer.write_children("TxCxlSts CxlStsRsnInf RsltnRltdInf");
            writer.write_children("OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt");
        } else {
            writer.xml.open_element("Undrlyg");
            writer.xml.open_element("TxInf");
            writer.write_children("CxlId Case");
            let key = TransferKey {
                payer: self.counterparty.id,
                id: original_id,
            };
            let original_name = writer
                .take_child("OrgnlMsgNmId")
                .and_then(Element::get_text);
            writer.xml.add_element("OrgnlGrpInf", |xml| {
                xml.add_text("OrgnlMsgId", &format_message_id(key));
                xml.add_text("OrgnlMsgNmId", original_name.unwrap_or("NOTPROVIDED"));
            });
            writer.write_children(ORIGINAL_IDS);
            writer.xml.add_uetr("OrgnlUETR", original_id);
            writer.write_children("OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt");
            self.write_reason(&mut writer, "CxlRsnInf", return_of);
        }
        writer.write_children("OrgnlTxRef");
        writer.xml.close_element();
        writer.xml.close_element();
        self.finish_message(message_type, writer)
    }
}
