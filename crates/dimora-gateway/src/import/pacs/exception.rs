//! Reads the transactions of a message about earlier payments: a decision, a status request, a
//! return, a recall or its answer.

use dimora_types::{ReasonCode, TransferId};

use super::application_header::ApplicationHeader;
use super::control_totals::ControlTotals;
use super::details::DetailsCollector;
use super::fields::Fields;
use super::original::{Original, find_original, read_stated_original};
use super::parties::Blocks;
use super::statuses::{find_answer_contradiction, find_decision_contradiction, read_decision};
use crate::import::dates::{DateKind, Present, TimeRange};
use crate::import::error::{ImportError, Problem, name_field};
use crate::import::instruction::OriginalIds;
use crate::import::new_ids::check_placeholder;
use crate::import::stated_original::StatedOriginal;
use crate::import::text_id::check_identifier;
use crate::import::transaction::{
    Exception, ExceptionAction, ExceptionKind, LinkedId, LinkedTransfer,
};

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
    kind: ExceptionKind,
    /// Such as `pacs.004.001.09`.
    name: String,
    application_header: &'a ApplicationHeader,
    /// `GrpHdr` or `Assgnmt`.
    header: Fields,
    /// The `Sts` of a camt.029.
    status: Fields,
    /// The `CtrlData` of a camt.056.
    control_data: Fields,
    /// The `Case` or `RslvdCase` of all transactions.
    case: DetailsCollector,
    totals: ControlTotals,
    now: Present,
}

impl<'a> ExceptionMessage<'a> {
    pub fn new(
        kind: ExceptionKind,
        name: String,
        application_header: &'a ApplicationHeader,
        now: Present,
    ) -> Self {
        Self {
            kind,
            name,
            application_header,
            header: Fields::default(),
            status: Fields::default(),
            control_data: Fields::default(),
            case: DetailsCollector::default(),
            totals: ControlTotals::default(),
            now,
        }
    }

    /// Takes the block `name`, which applies to all transactions.
    pub fn set_header_block(&mut self, name: &str, fields: Fields) -> Result<(), Problem> {
        match name {
            "Sts" => self.status = fields,
            "CtrlData" => self.control_data = fields,
            "Case" | "RslvdCase" => self
                .case
                .inherit_elements(&fields.details.into_child(name))?,
            _ if self.get_message_id().is_empty() => self.header = fields,
            _ => return Err(Problem::UnexpectedElement),
        }
        Ok(())
    }

    pub fn check_control_totals(&self) -> Result<(), ImportError> {
        let message_id = self.get_message_id();
        self.totals.check_block(&self.header, message_id)?;
        self.totals.check_block(&self.control_data, message_id)
    }

    /// `group` is the block outside the transaction that names its original message.
    pub fn add_transaction(
        &mut self,
        mut fields: Fields,
        group: &Fields,
        position: u64,
    ) -> Result<Exception, Problem> {
        if self.get_message_id().is_empty() {
            return name_field("MsgId", Err(Problem::Missing));
        }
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
        let Original {
            id: original_id,
            payer: original_payer,
            kind,
            linked_id,
        } = find_original(self.kind, &fields, &original)?;
        let blocks = Blocks {
            application_header: &self.application_header.fields,
            group_header: &self.header,
            transaction: &fields,
        };
        // The payer chose the agents of its payment, so only its own quotation can be an address.
        let fallback = (kind == ExceptionKind::Recall).then_some("OrgnlTxRef/CdtrAgt");
        let (receivers, checks) = blocks.find_receivers(fallback)?;
        let reason = self.read_reason([&fields, group])?;
        let mut stated = read_stated_original(self.kind, &fields, group, &original)?;
        let is_denial = self.kind == ExceptionKind::RecallAnswer
            && reason.is_some_and(|code| code.as_str() == "NOOR");
        // Such an answer quotes a recall that names no payment, and such a request names no payment itself.
        if is_denial || kind != self.kind {
            stated = StatedOriginal {
                uetr: stated.uetr.filter(|_| original_payer.is_some()),
                ..StatedOriginal::default()
            };
        }
        let mut problem = match self.kind {
            ExceptionKind::Decision => find_decision_contradiction(&fields, group),
            ExceptionKind::RecallAnswer => find_answer_contradiction(&fields, group, &self.status),
            _ => None,
        };
        let created_at = (self.header).parse_date("CreDtTm", DateKind::Creation, self.now);
        let (reported_ids, action) = match self.kind {
            ExceptionKind::StatusRequest => match linked_id {
                Some(id) => (original, ExceptionAction::ReadLinkedStatus(id)),
                None => (original, ExceptionAction::ReadStatus),
            },
            ExceptionKind::Decision => {
                let decision = read_decision(&fields, group, reason)?;
                (original, ExceptionAction::Resolve(decision))
            }
            // Its status must not read as that of the original, so it repeats the own identifiers.
            _ => {
                let own_ids = self.list_own_ids(&fields)?;
                problem = problem.or(self.check_own_id(&own_ids).err());
                if self.kind == ExceptionKind::Recall {
                    (fields.details).add_element(
                        "OrgnlMsgNmId",
                        Some(&original.message_name),
                        None,
                    );
                }
                let transfer = self.build_transfer(fields, group, &own_ids, original_id, reason)?;
                (own_ids, ExceptionAction::Send(transfer))
            }
        };
        Ok(Exception {
            kind,
            position,
            original_id,
            original_payer,
            receivers,
            checks,
            reported_ids,
            stated,
            problem,
            created_by: created_at.ok().flatten().map(TimeRange::get_latest_instant),
            action,
        })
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

    /// A second return of one amount under a placeholder would read as a repeat of the first.
    fn check_own_id(&self, own_ids: &OriginalIds) -> Result<(), Problem> {
        match own_ids.list_identifiers()[0] {
            "" => name_field("MsgId", check_placeholder(&own_ids.message_id)),
            id => name_field(self.kind.get_element_names().0, check_placeholder(id)),
        }
    }

    fn get_message_id(&self) -> &str {
        match self.header.get_text("MsgId") {
            "" => self.header.get_text("Id"),
            id => id,
        }
    }

    fn build_transfer(
        &mut self,
        mut fields: Fields,
        group: &Fields,
        own_ids: &OriginalIds,
        original_id: TransferId,
        reason: Option<ReasonCode>,
    ) -> Result<LinkedTransfer, Problem> {
        let money = if self.kind == ExceptionKind::Return {
            Some(self.totals.add_amount(&fields, "RtrdIntrBkSttlmAmt")?)
        } else {
            let amount = self.totals.add_amount(&fields, "OrgnlIntrBkSttlmAmt");
            (fields.get_field("OrgnlIntrBkSttlmAmt").map(|_| amount)).transpose()?
        };
        let mut details = fields.take_details(&self.header);
        details.inherit_elements(&group.details)?;
        details.inherit_elements(&self.case)?;
        let shared_status = match group.get_text("GrpCxlSts") {
            "" => self.status.get_text("Conf"),
            status => status,
        };
        // The receiver tells an answer from a recall by this element.
        match (self.kind, fields.get_text("TxCxlSts"), shared_status) {
            (ExceptionKind::RecallAnswer, "RJCR" | "PDCR" | "ACCR", _) => {}
            (ExceptionKind::RecallAnswer, "", code @ ("RJCR" | "PDCR" | "ACCR" | "CNCL")) => {
                let code = if code == "CNCL" { "ACCR" } else { code };
                details.add_element("TxCxlSts", Some(code), None);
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
            id: LinkedId(own_ids.derive_linked_id(original_id, self.totals.transaction_count)),
            money,
            reason: reason.unwrap_or(ReasonCode::UNSPECIFIED),
            dates,
            details: details.into_json()?.unwrap_or("{}".into()),
        })
    }
}
