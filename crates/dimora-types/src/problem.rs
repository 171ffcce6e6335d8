//! Conditions that need an operator. Each message names the cause and the way out.
//!
//! The fields are numbers only, so a hostile node cannot put text on an operator's screen.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::Digest;
use crate::ids::{Height, NodeId};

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
        "no reachable node holds block {height}, so this node asks its peers for a snapshot; \
         only if this lasts, restore this node from a newer backup, or go back to a data directory that holds the block"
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
        "this node lacks some old blocks, account entries, outcomes or evidence; it regains them from \
         its peers if they have them and it has free space, and otherwise an old data directory or a \
         backup may hold the last copy, so delete none"
    )]
    IncompleteHistory,
    #[error(
        "block {height} is damaged or missing in this node's log or archive, until a peer supplies \
         it; if none has it, restore this node from a backup"
    )]
    DamagedLog { height: Height },
    #[error(
        "this node's id log or permanent log is damaged, until the peers supply the pages or the node has \
         rebuilt them; if that lasts while 2f+1 other nodes vote, restore this node from a newer backup"
    )]
    DamagedIdLog,
    #[error(
        "this node's cluster file has update {sequence}, which the ledger has not executed; \
         after a return to older data, every node needs the cluster file and the file \
         cluster-updates of that time"
    )]
    UnexecutedUpdate { sequence: u64 },
    /// Every start has it, so only [`crate::NodeQuery::HistoryStatus`] reports it.
    #[error(
        "this node has not read all of its log and history since its start, so it may not know of \
         damage yet; wait for the scrub, whose rate is storage.scrub_mib_per_s"
    )]
    UncheckedHistory,
    #[error(
        "this node has never voted, and waits for f+1 nodes that have the ledger or for a founding; \
         for a new cluster the operators run `dimora cluster found`, but never for one that has run"
    )]
    AwaitingFounding { nonce: Digest },
    #[error(
        "this node has never voted and knows that the ledger exists, so it waits for f+1 nodes that \
         run on their own data"
    )]
    AwaitingLedger,
    #[error(
        "this node has prune = true, but the operators' retention rule lets it delete nothing, so its \
         log grows; the operators can sign `admin create set-retention`, or its owner can remove the setting"
    )]
    PruningNotPermitted,
    #[error(
        "a file of this node's data directory has been deleted or replaced, and the node cannot write \
         it again; its log names the cause, such as a full disk. Do not stop the node before that"
    )]
    MissingFile,
    #[error(
        "this node's archive does not respond, so sealed segments stay on the data disk, and archived \
         blocks are not served; check the archive's mount"
    )]
    StalledArchive,
    #[error(
        "node {node} still fetches or rebuilds history that it must hold, so it counts as failed even \
         if it votes; until that ends, empty no other disk and keep every old data directory"
    )]
    RefillingHistory { node: NodeId },
}

impl Problem {
    /// The kinds whose series the `problems` metric has from the start.
    pub const KINDS: [&str; 15] = [
        "wrong_clock",
        "duplicate_process",
        "block_unavailable",
        "unfinished_key_change",
        "awaiting_repair",
        "incomplete_history",
        "damaged_log",
        "damaged_id_log",
        "unexecuted_update",
        "awaiting_founding",
        "awaiting_ledger",
        "pruning_not_permitted",
        "missing_file",
        "stalled_archive",
        "refilling_history",
    ];

    /// Returns the oldest supported client wire version that can decode this problem.
    pub fn get_first_wire_version(&self) -> u16 {
        match self {
            Self::WrongClock { .. }
            | Self::DuplicateProcess { .. }
            | Self::BlockUnavailable { .. }
            | Self::UnfinishedKeyChange { .. }
            | Self::AwaitingRepair { .. }
            | Self::IncompleteHistory
            | Self::DamagedLog { .. }
            | Self::DamagedIdLog
            | Self::UnexecutedUpdate { .. }
            | Self::UncheckedHistory => 2,
            Self::AwaitingFounding { .. }
            | Self::AwaitingLedger
            | Self::PruningNotPermitted
            | Self::MissingFile
            | Self::StalledArchive => 3,
            Self::RefillingHistory { .. } => 4,
        }
    }

    /// Returns `None` for a problem of the node that reports it.
    pub fn named_node(&self) -> Option<NodeId> {
        match self {
            Self::WrongClock { node, .. }
            | Self::DuplicateProcess { node }
            | Self::RefillingHistory { node }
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
            Self::DamagedLog { .. } => "damaged_log",
            Self::DamagedIdLog => "damaged_id_log",
            Self::UnexecutedUpdate { .. } => "unexecuted_update",
            Self::UncheckedHistory => "unchecked_history",
            Self::AwaitingFounding { .. } => "awaiting_founding",
            Self::AwaitingLedger => "awaiting_ledger",
            Self::PruningNotPermitted => "pruning_not_permitted",
            Self::MissingFile => "missing_file",
            Self::StalledArchive => "stalled_archive",
            Self::RefillingHistory { .. } => "refilling_history",
        }
    }
}
