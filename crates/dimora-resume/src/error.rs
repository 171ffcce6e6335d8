//! The causes for which a resumption does not proceed.

use dimora_storage::StorageError;
use dimora_types::{
    AdminError, ClusterFileError, Height, MAX_ERA_RECORD_BYTES, NodeId, PublicKey, UpdateError,
};

use crate::refusal::Refusal;

pub(crate) type Result<T> = std::result::Result<T, ResumeError>;

#[derive(Debug, thiserror::Error)]
pub enum ResumeError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the record does not fit the cluster file: {0}")]
    Record(#[from] UpdateError),
    #[error(transparent)]
    Start(#[from] ClusterFileError),
    #[error(
        "it is not a report of format version 1 that a node of this cluster has signed in this era; if its owner has missed a resumption, export it again with the newest cluster file"
    )]
    InvalidReport,
    #[error("no data directory or backup among the sources holds a valid ledger{0}")]
    NoState(String),
    #[error("no source holds block {0} of the base's chain; add a backup that has it")]
    MissingBlock(Height),
    #[error("the data directory ends at block {0}, from which the sources do not lead to the base")]
    OutdatedDirectory(Height),
    #[error("the state after block {0} differs from the one that was signed")]
    WrongState(Height),
    #[error(
        "none of the ledger's blocks can be kept; add a newer source, or pass --accept-revoked-keys if the sources predate a key's revocation and are genuine"
    )]
    EmptyBase,
    #[error("{}", Vec::from_iter(.0.iter().map(Refusal::to_string)).join("\n"))]
    Refused(Vec<Refusal>),
    #[error(
        "lost command {sequence} would fail on the base; supply the files of all lost commands that succeeded, and no others: {cause}"
    )]
    FailedCommand { sequence: u64, cause: AdminError },
    #[error(
        "with its lost commands the record has {0} bytes, and the limit is {MAX_ERA_RECORD_BYTES}; list some fundings with --omit-command, and sign them anew in the new era"
    )]
    OversizedRecord(usize),
    #[error(
        "the members of the cluster file differ from the ledger's; use the newest cluster file, and supply the files of the later commands"
    )]
    DifferentMembers,
    #[error(
        "era {0} is lost as a whole, and the base cannot open the commands that it has repeated; pass that era's record with --command, or --omit-sealed-commands to go on without them"
    )]
    SealedCommands(u32),
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    #[error("the record gives no node the key {0}")]
    UnlistedKey(PublicKey),
    #[error("the data directory is that of node {found}, and the key is that of node {expected}")]
    ForeignDirectory { found: NodeId, expected: NodeId },
    #[error(
        "this node has installed another record, of era {0}; a new record must have a higher number, and must follow that era if the node has run in it"
    )]
    OtherRecord(u32),
    #[error(
        "this node holds a block or a lock at height {height}, which the record with base {base_height} omits"
    )]
    LaterData { height: Height, base_height: Height },
}

impl ResumeError {
    /// Returns true if the installation has failed for lack of data in the directory, which a restore supplies.
    pub fn is_directory_incomplete(&self) -> bool {
        match self {
            Self::Storage(
                StorageError::AwaitingRepair(_)
                | StorageError::IncompleteLog(_)
                | StorageError::NonEmptyTarget(_)
                | StorageError::RefusedCopy(_),
            ) => true,
            Self::Storage(error) => error.is_damage(),
            _ => matches!(self, Self::OutdatedDirectory(_)),
        }
    }

    /// Returns true if the directory contradicts the record. That is a reason not to start its era.
    pub fn is_contradiction(&self) -> bool {
        matches!(self, Self::LaterData { .. } | Self::WrongState(_))
    }
}
