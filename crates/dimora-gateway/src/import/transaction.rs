//! The transactions that a reader finds in ISO 20022 XML, before any bank is looked up.

use dimora_types::{BankId, Decision, Label, Money, ReasonCode, Timestamp, TransferId};
use uuid::Uuid;

use super::agent_check::AgentCheck;
use super::dates::TimeRange;
use super::error::{ImportError, Problem};
use super::instruction::{Instruction, OriginalIds};
use super::stated_original::StatedOriginal;

pub enum Transaction {
    Payment(Payment),
    /// A payment of a message that cannot be made as it is written.
    Invalid(InvalidPayment),
    Exception(Box<Exception>),
}

pub struct Payment {
    pub instruction: Instruction,
    pub checks: Vec<AgentCheck>,
    /// For an instant payment, the time from which its timeout runs.
    pub accepted_at: Option<Timestamp>,
    /// It has no UETR, and its header says that it may have been sent before, under any `MsgId`.
    pub is_possible_duplicate: bool,
    pub has_settlement_date: bool,
}

pub struct InvalidPayment {
    /// `None` if a copy may have been sent under another id than its identifiers give.
    pub id: Option<TransferId>,
    pub original: OriginalIds,
    pub dates: Option<TimeRange>,
    pub error: ImportError,
}

/// A message about earlier payments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExceptionKind {
    Decision,
    StatusRequest,
    Return,
    Recall,
    RecallAnswer,
}

impl ExceptionKind {
    pub const ALL: [Self; 5] = [
        Self::Decision,
        Self::StatusRequest,
        Self::Return,
        Self::Recall,
        Self::RecallAnswer,
    ];

    /// Returns true for a message that the ledger carries as a transfer of zero.
    pub fn is_notice(self) -> bool {
        matches!(self, Self::Recall | Self::RecallAnswer)
    }

    pub fn message_type(self) -> &'static str {
        match self {
            Self::Decision => "pacs.002",
            Self::StatusRequest => "pacs.028",
            Self::Return => "pacs.004",
            Self::Recall => "camt.056",
            Self::RecallAnswer => "camt.029",
        }
    }
}

/// One transaction of a message about earlier payments.
pub struct Exception {
    /// For a status request about a return, a recall or an answer, the kind of that message.
    pub kind: ExceptionKind,
    /// Its number in the input, from 1.
    pub position: u64,
    /// The earlier payment, or the transfer that a status request names by its `ClrSysRef`.
    pub original_id: TransferId,
    /// Its payer, if `OrgnlMsgId` is one that a gateway has delivered.
    pub original_payer: Option<BankId>,
    /// The first is the bank to which the message is addressed. No other may name another member.
    pub receivers: Vec<Receiver>,
    /// The checks that the sender is this bank.
    pub checks: Vec<AgentCheck>,
    /// The identifiers that its status repeats.
    pub reported_ids: OriginalIds,
    pub stated: StatedOriginal,
    /// Why the transaction, read by itself, must have no effect.
    pub problem: Option<Problem>,
    /// The latest time at which its message can have been created.
    pub created_by: Option<Timestamp>,
    pub action: ExceptionAction,
}

/// One identifier in an address of a message.
pub struct Receiver {
    /// The agent's element.
    pub field: &'static str,
    pub alias: Label,
}

pub enum ExceptionAction {
    ReadStatus,
    /// Reads the status of this bank's return, recall or answer.
    ReadLinkedStatus(LinkedId),
    Resolve(Decision),
    Send(LinkedTransfer),
}

/// A return, or the notice that carries a recall or its answer.
pub struct LinkedTransfer {
    pub id: LinkedId,
    /// The returned amount. For a notice, the original's amount if the message has it.
    pub money: Option<Money>,
    pub reason: ReasonCode,
    pub dates: Option<TimeRange>,
    pub details: String,
}

/// Derives from the original's id and the own identifier of a return, a recall or an answer.
#[derive(Clone, Copy)]
pub struct LinkedId(pub TransferId);

impl LinkedId {
    /// Two banks can pay under one id, so the id that is sent depends on the receiver too.
    pub fn derive_transfer_id(self, receiver: BankId) -> TransferId {
        let namespace = Uuid::from_bytes(self.0.0);
        Uuid::new_v5(&namespace, receiver.0.to_string().as_bytes()).into()
    }
}
