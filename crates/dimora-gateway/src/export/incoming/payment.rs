//! An incoming payment as pacs.008 or pacs.009.

use dimora_types::{EntryKind, Reference};

use super::{IncomingMessage, Source, get_child_text};
use crate::details::Element;
use crate::export::details_writer::DetailsWriter;
use crate::export::remittance::{add_remittance, is_end_to_end_id};
use crate::export::transaction_details::derive_clearing_reference;

const PREVIOUS_AGENTS: &str = "PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct \
    PrvsInstgAgt3 PrvsInstgAgt3Acct";
const INTERMEDIARY_AGENTS: &str =
    "IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct";

impl Source<'_> {
    /// Returns a pacs.008 or a pacs.009.
    pub(super) fn build_payment(&self) -> IncomingMessage {
        let (entry, is_customer_payment) = (self.entry, self.is_customer_payment());
        let (message_type, root) = match is_customer_payment {
            true => ("pacs.008", "FIToFICstmrCdtTrf"),
            false => ("pacs.009", "FICdtTrf"),
        };
        let mut writer = self.start_transfer(self.get_payment_name(), root, "CdtTrfTxInf");
        let payment_ids = writer.take_child("PmtId");
        let get_id = |name| get_child_text(payment_ids, name);
        writer.xml.add_element("PmtId", |xml| {
            xml.add_text("InstrId", get_id("InstrId").unwrap_or_default());
            xml.add_text("EndToEndId", get_id("EndToEndId").unwrap_or("NOTPROVIDED"));
            xml.add_text("TxId", get_id("TxId").unwrap_or_default());
            xml.add_uetr("UETR", entry.id);
            xml.add_text("ClrSysRef", &derive_clearing_reference(entry));
        });
        let is_instant = entry.kind == EntryKind::Reservation;
        if is_instant || writer.find_child("CtgyPurp").is_some() {
            writer.xml.open_element("PmtTpInf");
            if is_instant {
                writer.xml.add_text("LclInstrm/Cd", "INST");
            }
            writer.write_children("CtgyPurp");
            writer.xml.close_element();
        }
        self.add_settlement(&mut writer.xml, "IntrBkSttlmAmt");
        if is_customer_payment {
            writer.write_children("InstdAmt XchgRate");
            if !writer.write_children("ChrgBr") {
                writer.xml.add_text("ChrgBr", "SLEV");
            }
            writer.write_children("ChrgsInf");
        }
        writer.write_children(PREVIOUS_AGENTS);
        self.add_agents(&mut writer.xml);
        writer.write_children(INTERMEDIARY_AGENTS);
        if is_customer_payment {
            self.write_customers(&mut writer);
        } else {
            self.write_banks(&mut writer);
        }
        // pacs.009 has no structured remittance information.
        let is_structured =
            (writer.find_child("RmtInf")).is_some_and(|it| it.get_child("Strd").is_some());
        let remittance = (is_customer_payment || !is_structured)
            .then(|| writer.take_typed_child("RmtInf"))
            .flatten();
        let reference = match is_end_to_end_id(&entry.reference, payment_ids) {
            true => &Reference::EMPTY,
            false => &entry.reference,
        };
        add_remittance(&mut writer.xml, remittance, reference);
        writer.write_children("UndrlygCstmrCdtTrf");
        writer.xml.close_element();
        self.finish_message(message_type, writer)
    }

    fn write_banks(&self, writer: &mut DetailsWriter<'_>) {
        if writer.is_agent("UltmtDbtr") {
            writer.write_children("UltmtDbtr");
        }
        writer.write_agent("Dbtr", self.counterparty);
        writer.write_children("DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt CdtrAgtAcct");
        writer.write_agent("Cdtr", self.owner);
        writer.write_children("CdtrAcct");
        if writer.is_agent("UltmtCdtr") {
            writer.write_children("UltmtCdtr");
        }
        // pacs.009 lacks these two codes.
        let is_for_customer = |it| matches!(get_child_text(Some(it), "Cd"), Some("CHQB" | "HOLD"));
        let instructions = self.valid_root.get("InstrForCdtrAgt");
        if !(instructions.into_iter().flat_map(Element::list_occurrences)).any(is_for_customer) {
            writer.write_children("InstrForCdtrAgt");
        }
        writer.write_children("Purp");
    }

    fn write_customers(&self, writer: &mut DetailsWriter<'_>) {
        let write_party = |writer: &mut DetailsWriter<'_>, name| {
            if !writer.write_children(name) {
                writer.xml.add_element(name, |_| {});
            }
        };
        if !writer.is_agent("UltmtDbtr") {
            writer.write_children("UltmtDbtr");
        }
        writer.write_children("InitgPty");
        write_party(writer, "Dbtr");
        writer.write_children("DbtrAcct");
        writer.write_agent("DbtrAgt", self.counterparty);
        writer.write_children("DbtrAgtAcct");
        writer.write_agent("CdtrAgt", self.owner);
        writer.write_children("CdtrAgtAcct");
        write_party(writer, "Cdtr");
        writer.write_children("CdtrAcct");
        if !writer.is_agent("UltmtCdtr") {
            writer.write_children("UltmtCdtr");
        }
        writer.write_children("InstrForCdtrAgt");
        (writer.xml).add_text("InstrForNxtAgt/InstrInf", self.get_details_error());
        writer.write_children("Purp RgltryRptg Tax RltdRmtInf");
    }
}
