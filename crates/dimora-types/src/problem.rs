//! Conditions that need an operator. Each message names the cause and the way out.
//!
//! The fields are numbers only, so a hostile node cannot put text on an operator's screen.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::height::Height;
use crate::ids::{BankId, NodeId};

/// The limit on the problems in one status.
pub const MAX_PROBLEM_COUNT: usize = 256;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Problem {
    #[error(
        "the clock of node {node} differs from the other nodes' by {offset_ms:+} ms; \
         its owner must correct its time source"
    )]
    WrongClock { node: NodeId, offset_ms: i64 },
    #[error(
        "two processes run with the key of node {node}; its owner must stop one of them, \
         or have the key replaced if it was stolen"
    )]
    DuplicateProcess { node: NodeId },
    #[error(
        "no reachable node holds block {height}, so catching up cannot end; \
         restore this node from a newer backup"
    )]
    BlockUnavailable { height: Height },
    #[error(
        "the key change of node {node} is unfinished, and its former key still signs; \
         revoke that key once the node votes with the new one"
    )]
    UnfinishedKeyChange { node: NodeId },
    #[error(
        "execution waits for block {height}, which is damaged on this node's disk, until a peer \
         supplies it; if none has it, restore this node from a backup"
    )]
    AwaitingRepair { height: Height },
    #[error(
        "this node lacks some account history or evidence; it rebuilds them once it has every \
         block and free space, and otherwise banks read them from other nodes"
    )]
    IncompleteHistory,
    #[error(
        "this node has lost its votes, and regains them only while 2f+1 other nodes order blocks, \
         which they do not; start the nodes that are down, or start this node on the data \
         directory on which it last voted. If over f disks are lost, the operators must run \
         `dimora resume`; a ledger that has never run needs `dimora node init --new-ledger`"
    )]
    RecoveryStalled,
    #[error(
        "blocks between {first_height} and {last_height} are missing or damaged in this node's log, \
         until a peer supplies them; if none has them, restore this node from a backup"
    )]
    LogGap {
        first_height: Height,
        last_height: Height,
    },
    #[error(
        "node {node}, as master primary, stalls when bank {bank} has a request, more often than \
         chance explains; the operators can bar it from leading with the action `bar-node`"
    )]
    TargetedStalls { node: NodeId, bank: BankId },
}

impl Problem {
    /// The kinds whose series the `problems` metric has from the start.
    pub const KINDS: [&str; 9] = [
        "wrong_clock",
        "duplicate_process",
        "block_unavailable",
        "unfinished_key_change",
        "awaiting_repair",
        "incomplete_history",
        "recovery_stalled",
        "log_gap",
        "targeted_stalls",
    ];

    /// Returns `None` for a problem of the node that reports it.
    pub fn named_node(&self) -> Option<NodeId> {
        match self {
            Self::WrongClock { node, .. }
            | Self::TargetedStalls { node, .. }
            | Self::DuplicateProcess { node }
            | Self::UnfinishedKeyChange { node } => Some(*node),
            _ => None,
        }
    }

    /// Returns the name that JSON and the label of the `problems` metric use.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::WrongClock { .. } => "wrong_clock",
            Self::DuplicateProcess { .. } => "duplicate_process",
            Self::BlockUnavailable { .. } => "block_unavailable",
            Self::UnfinishedKeyChange { .. } => "unfinished_key_change",
            Self::AwaitingRepair { .. } => "awaiting_repair",
            Self::IncompleteHistory => "incomplete_history",
            Self::RecoveryStalled => "recovery_stalled",
            Self::LogGap { .. } => "log_gap",
            Self::TargetedStalls { .. } => "targeted_stalls",
        }
    }
}
