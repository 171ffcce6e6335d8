//! Decides for each element of a message whether it is obeyed, harmless or refused.
//!
//! An element that is not listed is refused, unless it is inside a harmless one. `docs/files.md`
//! has a summary.

use crate::import::error::Problem;
use crate::import::transaction::ExceptionKind;
use crate::import::words::is_listed;

/// The business areas of ISO 20022 that occur between banks and their payment systems.
const BUSINESS_AREAS: &str = "pacs pain camt head admi acmt auth reda remt trck xsys";

/// The value of `ClrSys` and `ClrSysId` that names this ledger.
pub const CLEARING_SYSTEM: &str = "DIMORA";

const SERVICE_LEVELS: &[&str] = &[
    "SEPA", "NURG", "URGP", "SDVA", "PRPT", "NPCA", "G001", "G003", "G004", "G007", "G009",
];
const LOCAL_INSTRUMENTS: &[&str] = &["TRF", "SCT", "CTRC", "BTRC", "COVC"];
const OTHER_SETTLEMENT: &str = "it says that the amount settles outside this ledger";
const OTHER_KIND: &str = "it may be an instant payment, an advice or another kind of payment that \
    does not settle at once";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Block {
    ApplicationHeader,
    GroupHeader,
    Pacs008Transaction,
    Pacs009Transaction,
    /// Any other block of a message about earlier payments.
    ExceptionHeader,
    ExceptionTransaction,
}

impl Block {
    pub fn is_payment(self) -> bool {
        matches!(self, Self::Pacs008Transaction | Self::Pacs009Transaction)
    }
}

/// The interface that has received the XML.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum InputKind {
    /// It has only payments that settle at once, and any problem refuses all of it.
    #[default]
    File,
    /// It may also have instant payments and messages about earlier payments.
    Message,
}

pub enum Rule {
    /// Has child elements, each with its own rule.
    Container,
    /// A container whose presence matters.
    Agent,
    /// Text that occurs once.
    Value,
    /// Text whose repetitions are joined with a space.
    JoinedValue,
    /// Text that must be one of these codes. Any other is refused for this reason.
    Code(&'static [&'static str], &'static str),
    Harmless,
    Refused(&'static str),
}

pub const UNKNOWN_ELEMENT: &str = "the element is not known, and could change the payment";

/// Returns the type, such as `camt.056`, of the message that a namespace or an identifier names.
pub fn find_message_type(text: &str) -> Option<&str> {
    let is_type = |text: &&str| {
        text.split_once('.').is_some_and(|(area, number)| {
            is_listed(BUSINESS_AREAS, area) && number.bytes().all(|it| it.is_ascii_digit())
        })
    };
    let parts = text.split([':', '/', '$', ' ']);
    parts
        .filter_map(|part| part.get(.."pacs.008".len()))
        .find(is_type)
}

/// Returns the party whose name, account or identifier is at `path` in a transaction.
pub fn find_customer_party(path: &str) -> Option<&'static str> {
    const PARTIES: [&str; 9] = [
        "Dbtr",
        "DbtrAcct",
        "UltmtDbtr",
        "CdtrAgt",
        "Cdtr",
        "CdtrAcct",
        "UltmtCdtr",
        "UndrlygCstmrCdtTrf",
        "UndrlygFICdtTrf",
    ];
    let ((party, _), (_, name)) = (path.split_once('/')?, path.rsplit_once('/')?);
    match name {
        "EndToEndId" => Some("EndToEndId"),
        "Nm" | "IBAN" | "Id" | "BIC" | "BICFI" | "AnyBIC" | "BICOrBEI" | "MmbId" | "LEI" => {
            PARTIES.into_iter().find(|it| *it == party)
        }
        _ => None,
    }
}

impl InputKind {
    pub fn refuse_message(self, found: String) -> Problem {
        match self {
            Self::File => Problem::UnsupportedMessage(found),
            Self::Message => Problem::UnsupportedMessageType(found),
        }
    }

    pub fn is_readable_type(self, message_type: &str) -> bool {
        let is_exception = (ExceptionKind::ALL.iter()).any(|it| it.message_type() == message_type);
        matches!(message_type, "pacs.008" | "pacs.009")
            || message_type.starts_with("head.")
            || (self == Self::Message && is_exception)
    }
}

/// `path` has the names of the elements below `block`.
pub fn get_rule(block: Block, path: &[&str]) -> Rule {
    let rule = match block {
        Block::ApplicationHeader => get_application_header_rule(path),
        Block::GroupHeader => get_group_rule(path).or_else(|| get_shared_rule(path)),
        Block::ExceptionHeader | Block::ExceptionTransaction => get_exception_rule(path)
            .or_else(|| get_group_rule(path))
            .or_else(|| get_shared_rule(path)),
        _ => get_transaction_rule(block, path).or_else(|| get_shared_rule(path)),
    };
    rule.unwrap_or(Rule::Refused(UNKNOWN_ELEMENT))
}

#[rustfmt::skip]
fn get_application_header_rule(path: &[&str]) -> Option<Rule> {
    Some(match path {
        ["Fr" | "To"] => Rule::Container,
        ["Fr" | "To", "FIId", rest @ ..] => return get_agent_rule(rest),
        ["Fr" | "To", "OrgId", ..] => Rule::Harmless,
        ["MsgDefIdr" | "BizSvc" | "CreDt" | "BizPrcgDt" | "CpyDplct" | "PssblDplct"] => Rule::Value,
        ["CharSet" | "BizMsgIdr" | "MktPrctc" | "Prty" | "Sgntr" | "Rltd", ..] => Rule::Harmless,
        _ => return None,
    })
}

#[rustfmt::skip]
fn get_group_rule(path: &[&str]) -> Option<Rule> {
    Some(match path {
        ["MsgId" | "CreDtTm" | "NbOfTxs" | "CtrlSum" | "TtlIntrBkSttlmAmt"] => Rule::Value,
        ["BtchBookg"] => Rule::Harmless,
        ["SttlmInf"] | ["SttlmInf", "ClrSys"] => Rule::Container,
        ["SttlmInf", "SttlmMtd"] => Rule::Code(&["CLRG", "INDA"], OTHER_SETTLEMENT),
        ["SttlmInf", "ClrSys", "Cd" | "Prtry"] => Rule::Code(&[CLEARING_SYSTEM], OTHER_SETTLEMENT),
        // A settlement account, or a reimbursement agent.
        ["SttlmInf", ..] => Rule::Refused(OTHER_SETTLEMENT),
        _ => return None,
    })
}

/// The elements that may be in the group header or in a transaction.
#[rustfmt::skip]
fn get_shared_rule(path: &[&str]) -> Option<Rule> {
    Some(match path {
        ["IntrBkSttlmDt"] => Rule::Value,
        ["InstgAgt" | "InstdAgt", rest @ ..] => return get_agent_rule(rest),
        ["PmtTpInf"] | ["PmtTpInf", "SvcLvl" | "LclInstrm"] => Rule::Container,
        ["PmtTpInf", "InstrPrty" | "CtgyPurp", ..] => Rule::Harmless,
        ["PmtTpInf", "ClrChanl"] => Rule::Code(&["RTGS"], OTHER_SETTLEMENT),
        ["PmtTpInf", "SvcLvl", "Cd" | "Prtry"] => Rule::Code(SERVICE_LEVELS, OTHER_KIND),
        ["PmtTpInf", "LclInstrm", "Cd" | "Prtry"] => Rule::Code(LOCAL_INSTRUMENTS, OTHER_KIND),
        ["SttlmTmReq" | "XpryDtTm", ..] => {
            Rule::Refused("a file settles now, and cannot keep a start time or a deadline")
        }
        _ => return None,
    })
}

#[rustfmt::skip]
fn get_transaction_rule(block: Block, path: &[&str]) -> Option<Rule> {
    Some(match path {
        ["PmtId" | "RmtInf" | "InstrForCdtrAgt"] => Rule::Container,
        ["PmtId", "InstrId" | "EndToEndId" | "TxId" | "UETR"] | ["IntrBkSttlmAmt"] => Rule::Value,
        ["AccptncDtTm"] => Rule::Value,
        ["RmtInf", "Ustrd"] | ["RmtInf", "Strd", "CdtrRefInf", "Ref"] => Rule::JoinedValue,
        ["PmtId", "ClrSysRef"] | ["RmtInf", "Strd", ..] => Rule::Harmless,
        [
            "PrvsInstgAgt" | "PrvsInstgAgt1" | "IntrmyAgt1" | "IntrmyAgt2" | "IntrmyAgt3"
            | "DbtrAgt" | "CdtrAgt",
            rest @ ..,
        ] => return get_agent_rule(rest),
        ["Dbtr" | "Cdtr", rest @ ..] if block == Block::Pacs009Transaction => {
            return get_agent_rule(rest);
        }
        ["InstrForCdtrAgt", "InstrInf"] => Rule::Harmless,
        ["InstrForCdtrAgt", "Cd"] => {
            Rule::Code(&["PHOB", "TELB"], "the payee would not learn how to pay the creditor")
        }
        ["InstrForNxtAgt", ..] => Rule::Refused("no agent would read the instruction"),
        ["SttlmTmIndctn", ..] => Rule::Refused("it says that the amount has already settled"),
        [
            "SttlmPrty" | "PoolgAdjstmntDt" | "InstdAmt" | "XchgRate" | "AgrdRate"
            | "ChrgBr" | "ChrgsInf" | "MndtRltdInf" | "PmtSgntr" | "PrvsInstgAgt2" | "PrvsInstgAgt3"
            | "PrvsInstgAgtAcct" | "PrvsInstgAgt1Acct" | "PrvsInstgAgt2Acct" | "PrvsInstgAgt3Acct"
            | "IntrmyAgt1Acct" | "IntrmyAgt2Acct" | "IntrmyAgt3Acct" | "UltmtDbtr" | "InitgPty"
            | "Dbtr" | "DbtrAcct" | "DbtrAgtAcct" | "CdtrAgtAcct" | "Cdtr" | "CdtrAcct"
            | "UltmtCdtr" | "Purp" | "RgltryRptg" | "Tax" | "TaxRmt" | "RltdRmtInf"
            | "UndrlygCstmrCdtTrf" | "UndrlygFICdtTrf" | "UndrlygAllcn",
            ..,
        ] => Rule::Harmless,
        _ => return None,
    })
}

/// The elements of pacs.002, pacs.004, pacs.028, camt.029 and camt.056, in any of their blocks.
#[rustfmt::skip]
fn get_exception_rule(path: &[&str]) -> Option<Rule> {
    Some(match path {
        [
            "Id" | "RtrId" | "StsId" | "StsReqId" | "CxlId" | "CxlStsId" | "OrgnlMsgId" | "OrgnlMsgNmId"
            | "OrgnlInstrId" | "OrgnlEndToEndId" | "OrgnlTxId" | "OrgnlUETR" | "OrgnlClrSysRef"
            | "ClrSysRef" | "RtrdIntrBkSttlmAmt" | "TtlRtrdIntrBkSttlmAmt" | "GrpSts" | "TxSts"
            | "TxCxlSts" | "GrpCxlSts" | "Conf" | "OrgnlIntrBkSttlmAmt" | "OrgnlNbOfTxs" | "OrgnlCtrlSum",
        ]
        | ["OrgnlTxRef", "IntrBkSttlmAmt"]
        | ["OrgnlGrpInf", "OrgnlMsgId" | "OrgnlMsgNmId"] => Rule::Value,
        ["RtrRsnInf" | "StsRsnInf" | "CxlRsnInf" | "CxlStsRsnInf", "Rsn", "Cd" | "Prtry"] => {
            Rule::JoinedValue
        }
        ["NbOfTxsPerSts", "DtldNbOfTxs" | "DtldSts"] => Rule::JoinedValue,
        // In a transaction of camt.056 they are agents, and elsewhere a choice.
        ["Assgnr" | "Assgne", "FinInstnId"] => Rule::Agent,
        ["Assgnr" | "Assgne", "FinInstnId", ..] => return get_agent_rule(&path[1..]),
        ["Assgnr" | "Assgne", "Agt", rest @ ..] | ["OrgnlTxRef", "CdtrAgt", rest @ ..] => {
            return get_agent_rule(rest);
        }
        ["GrpRtr" | "GrpCxl"] => Rule::Code(&["false", "0"], "each transaction must be listed"),
        ["SttlmTmIndctn", ..] => Rule::Refused("it says that the amount has already settled"),
        [
            "Assgnr" | "Assgne" | "OrgnlGrpInf" | "OrgnlTxRef" | "RtrRsnInf" | "StsRsnInf" | "CxlRsnInf"
            | "CxlStsRsnInf" | "Authstn" | "OrgnlCreDtTm"
            | "NbOfTxsPerSts" | "NbOfTxsPerCxlSts" | "GrpCxlId" | "OrgnlGrpCxlId"
            | "OrgnlIntrBkSttlmDt" | "SttlmPrty" | "RtrdInstdAmt" | "XchgRate"
            | "CompstnAmt" | "ChrgBr" | "ChrgsInf" | "RtrChain" | "AccptncDtTm" | "FctvIntrBkSttlmDt"
            | "AcctSvcrRef" | "Case" | "RslvdCase" | "RsltnRltdInf" | "Cretr" | "ReopCaseIndctn"
            | "PmtTpInf" | "OrgnlBizQry",
            ..,
        ] => Rule::Harmless,
        _ => return None,
    })
}

#[rustfmt::skip]
fn get_agent_rule(path: &[&str]) -> Option<Rule> {
    Some(match path {
        [] => Rule::Agent,
        ["FinInstnId"]
        | ["FinInstnId", "ClrSysMmbId" | "Othr"]
        | ["FinInstnId", "ClrSysMmbId", "ClrSysId"]
        | ["FinInstnId", "Othr", "SchmeNm"] => Rule::Container,
        // `BIC` is the name in versions before 03.
        ["FinInstnId", "BICFI" | "BIC" | "Nm"]
        | ["FinInstnId", "ClrSysMmbId", "MmbId"]
        | ["FinInstnId", "ClrSysMmbId", "ClrSysId", "Cd" | "Prtry"]
        | ["FinInstnId", "Othr", "Id" | "Issr"]
        | ["FinInstnId", "Othr", "SchmeNm", "Cd" | "Prtry"] => Rule::Value,
        ["FinInstnId", "LEI" | "PstlAdr", ..] | ["BrnchId", ..] => Rule::Harmless,
        _ => return None,
    })
}
