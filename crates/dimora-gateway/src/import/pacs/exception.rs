//! Reads the transactions of a message about earlier payments: a decision, a status request, a
//! return, a recall or its answer.

use dimora_types::{BankId, Decision, ReasonCode, Timestamp, TransferId};

use super::application_header::ApplicationHeader;
use super::control_totals::{ControlTotals, parse_amount};
use super::fields::Fields;
use super::parties::Blocks;
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::{Problem, name_field};
use crate::import::instruction::OriginalIds;
use crate::import::text_id::check_identifier;
use crate::import::transaction::{Exception, ExceptionAction, ExceptionKind, LinkedTransfer};
use crate::message_id::parse_message_id;

/// The statuses by which a payee says that it will credit its customer.
const ACCEPTING_STATUSES: [&str; 5] = ["ACCP", "ACSC", "ACSP", "ACCC", "ACWP"];

impl ExceptionKind {
    pub(super) fn from_root_name(name: &str) -> Option<Self> {
        Some(match name {
            "FIToFIPmtStsRpt" => Self::Decision,
            "FIToFIPmtStsReq" => Self::StatusRequest,
            "PmtRtr" => Self::Return,
            "FIToFIPmtCxlReq" => Self::Recall,
            "RsltnOfInvstgtn" => Self::RecallAnswer,
            _ => return None,
        })
    }

    /// Returns the elements that have a transaction's own identifier and its reason.
    fn get_element_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Decision => ("StsId", "StsRsnInf"),
            Self::StatusRequest => ("StsReqId", "StsRsnInf"),
            Self::Return => ("RtrId", "RtrRsnInf"),
            Self::Recall => ("CxlId", "CxlRsnInf"),
            Self::RecallAnswer => ("CxlStsId", "CxlStsRsnInf"),
        }
    }
}

pub struct ExceptionMessage<'a> {
    pub kind: ExceptionKind,
    /// Such as `pacs.004.001.09`.
    pub name: String,
    pub application_header: &'a ApplicationHeader,
    /// `GrpHdr` or `Assgnmt`.
    pub header: Fields,
    /// The `Sts` of a camt.029.
    pub status: Fields,
    /// The original messages that are named outside the transactions.
    pub groups: Vec<Fields>,
    pub totals: ControlTotals,
    pub now: Timestamp,
}

impl ExceptionMessage<'_> {
    pub fn add_transaction(
        &mut self,
        mut fields: Fields,
        position: u64,
    ) -> Result<Exception, Problem> {
        let no_group = Fields::default();
        let group = match (fields.get_text("OrgnlGrpInf/OrgnlMsgId"), &self.groups[..]) {
            ("", [group]) => group,
            ("", [_, _, ..]) => return name_field("OrgnlGrpInf", Err(Problem::Missing)),
            (id, groups) => {
                (groups.iter().find(|it| it.get_text("OrgnlMsgId") == id)).unwrap_or(&no_group)
            }
        };
        let get_group_text = |name| match fields.get_child_text("OrgnlGrpInf/", name) {
            "" => group.get_text(name).to_owned(),
            text => text.to_owned(),
        };
        let original = OriginalIds {
            message_name: get_group_text("OrgnlMsgNmId"),
            message_id: get_group_text("OrgnlMsgId"),
            instruction_id: fields.get_text("OrgnlInstrId").to_owned(),
            end_to_end_id: fields.get_text("OrgnlEndToEndId").to_owned(),
            transaction_id: fields.get_text("OrgnlTxId").to_owned(),
            has_uetr: true,
            content: String::new(),
        };
        let (original_id, original_payer) = self.find_original(&fields, &original)?;
        let blocks = Blocks {
            application_header: &self.application_header.fields,
            group_header: &self.header,
            transaction: &fields,
        };
        let (receiver, checks) = blocks.find_receiver(match self.kind {
            ExceptionKind::Recall => "OrgnlTxRef/CdtrAgt",
            _ => "OrgnlTxRef/DbtrAgt",
        })?;
        let reason = self.read_reason([&fields, group])?;
        let (reported_ids, action) = match self.kind {
            ExceptionKind::StatusRequest => (original, ExceptionAction::ReadStatus),
            ExceptionKind::Decision => {
                let decision = read_decision(&fields, group, reason)?;
                (original, ExceptionAction::Resolve(decision))
            }
            // Its status must not read as that of the original, so it repeats the own identifiers.
            _ => {
                let own_ids = self.list_own_ids(&fields)?;
                if self.kind == ExceptionKind::Recall {
                    (fields.details).add_element(
                        "OrgnlMsgNmId",
                        Some(&original.message_name),
                        None,
                    );
                }
                let transfer = self.build_transfer(fields, &own_ids, original_id, reason)?;
                (own_ids, ExceptionAction::Send(transfer))
            }
        };
        Ok(Exception {
            kind: self.kind,
            position,
            original_id,
            original_payer,
            receiver,
            checks,
            reported_ids,
            action,
        })
    }

    fn find_original(
        &self,
        fields: &Fields,
        original: &OriginalIds,
    ) -> Result<(TransferId, Option<BankId>), Problem> {
        // Such a message has the UETR of a payment, whose status and decision are not its own.
        let is_named = |kind: &ExceptionKind| {
            (kind.message_type()).eq_ignore_ascii_case(original.get_message_type())
        };
        if ExceptionKind::ALL.iter().any(is_named) {
            let code = original.message_name.clone();
            let reason = "the original must be a payment. A return, a recall or an answer needs no \
                          acknowledgement, and sending it again gives its status";
            return name_field("OrgnlMsgNmId", Err(Problem::RefusedCode { code, reason }));
        }
        let uetr = match fields.get_text("OrgnlUETR") {
            "" => None,
            text => {
                let id = text.parse().map_err(|_| Problem::InvalidUuid(text.into()));
                Some(name_field("OrgnlUETR", id)?)
            }
        };
        // In a return, `ClrSysRef` is the return's own reference.
        let reference_path = match self.kind {
            ExceptionKind::Decision | ExceptionKind::StatusRequest => "ClrSysRef",
            _ => "OrgnlClrSysRef",
        };
        let stated_id = uetr.or(fields.get_text(reference_path).parse().ok());
        let can_derive = !original.message_id.is_empty()
            && !original.message_name.is_empty()
            && original.list_identifiers() != [""; 3];
        match (parse_message_id(&original.message_id), stated_id) {
            (Some(key), _) if uetr.is_some_and(|id| id != key.id) => {
                Err(Problem::TwoOriginals(original.message_id.clone()))
            }
            (Some(key), _) => Ok((key.id, Some(key.payer))),
            (None, Some(id)) => Ok((id, None)),
            (None, None) if can_derive => Ok((original.derive_id(0, false), None)),
            (None, None) => Err(Problem::UnidentifiedOriginal),
        }
    }

    /// Returns the first reason of the first of `blocks` that has one.
    fn read_reason(&self, blocks: [&Fields; 2]) -> Result<Option<ReasonCode>, Problem> {
        let name = self.kind.get_element_names().1;
        for block in blocks {
            let get_word = |child| block.get_child_text(name, child).split(' ').next();
            match (get_word("/Rsn/Cd"), get_word("/Rsn/Prtry")) {
                (Some(""), Some("")) => {}
                // Schemes write codes such as `FRAD` as proprietary in versions that lack them.
                (Some(""), text) => return Ok(text.and_then(|it| it.parse().ok())),
                (code, _) => return name_field(name, code.map(str::parse).transpose()),
            }
        }
        Ok(None)
    }

    fn list_own_ids(&self, fields: &Fields) -> Result<OriginalIds, Problem> {
        let id_name = self.kind.get_element_names().0;
        let own_ids = OriginalIds {
            message_name: self.name.clone(),
            message_id: self.get_message_id().to_owned(),
            instruction_id: fields.get_text(id_name).to_owned(),
            ..OriginalIds::default()
        };
        name_field(id_name, check_identifier(&own_ids.instruction_id))?;
        if own_ids.list_identifiers()[0].is_empty() {
            name_field("MsgId", check_identifier(&own_ids.message_id))?;
            if self.application_header.is_possible_duplicate {
                return name_field(id_name, Err(Problem::Missing));
            }
        }
        Ok(own_ids)
    }

    pub fn get_message_id(&self) -> &str {
        match self.header.get_text("MsgId") {
            "" => self.header.get_text("Id"),
            id => id,
        }
    }

    fn build_transfer(
        &mut self,
        mut fields: Fields,
        own_ids: &OriginalIds,
        original_id: TransferId,
        reason: Option<ReasonCode>,
    ) -> Result<LinkedTransfer, Problem> {
        let money = if self.kind == ExceptionKind::Return {
            Some(self.totals.add_amount(&fields, "RtrdIntrBkSttlmAmt")?)
        } else {
            self.totals.transaction_count += 1;
            let amount = fields.get_field("OrgnlIntrBkSttlmAmt").map(parse_amount);
            name_field("OrgnlIntrBkSttlmAmt", amount.transpose())?
        };
        // The receiver tells an answer from a recall by this element.
        match (
            self.kind,
            fields.get_text("TxCxlSts"),
            self.status.get_text("Conf"),
        ) {
            (ExceptionKind::RecallAnswer, "RJCR" | "PDCR" | "ACCR", _) => {}
            (ExceptionKind::RecallAnswer, "", code @ ("RJCR" | "PDCR" | "CNCL")) => {
                let code = if code == "CNCL" { "ACCR" } else { code };
                fields.details.add_element("TxCxlSts", Some(code), None);
            }
            (ExceptionKind::Return | ExceptionKind::Recall, "", _) => {}
            (_, code, _) => {
                let reason = "only a camt.029 has it, and must have RJCR, PDCR or ACCR";
                let code = code.to_owned();
                return name_field("TxCxlSts", Err(Problem::RefusedCode { code, reason }));
            }
        }
        let dates = TimeRange::find_earliest([
            self.application_header.dates,
            (self.header).parse_date("CreDtTm", DateKind::Creation, self.now)?,
            (self.header).parse_settlement_date(&self.header, false, self.now)?,
            fields.parse_settlement_date(&self.header, false, self.now)?,
        ]);
        Ok(LinkedTransfer {
            id: own_ids.derive_linked_id(original_id, self.totals.transaction_count),
            money,
            reason: reason.unwrap_or(ReasonCode::UNSPECIFIED),
            dates,
            details: fields.details.into_json()?.unwrap_or("{}".into()),
        })
    }
}

fn read_decision(
    transaction: &Fields,
    group: &Fields,
    reason: Option<ReasonCode>,
) -> Result<Decision, Problem> {
    let status = match transaction.get_text("TxSts") {
        "" => group.get_text("GrpSts"),
        status => status,
    };
    let problem = match status {
        "RJCT" => return Ok(reason.map_or(Decision::Reject, Decision::RejectFor)),
        _ if ACCEPTING_STATUSES.contains(&status) => return Ok(Decision::Accept),
        "" => Problem::Missing,
        _ => Problem::RefusedCode {
            code: status.to_owned(),
            reason: "it is no decision; accept with ACCP, or reject with RJCT",
        },
    };
    name_field("TxSts", Err(problem))
}
