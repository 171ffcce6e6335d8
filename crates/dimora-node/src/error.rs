//! The causes for which a node does not start, or stops.

use std::io;
use std::path::PathBuf;

use dimora_consensus::HaltReason;
use dimora_storage::StorageError;
use dimora_types::{DecodeError, PublicKey};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error(
        "the limit on open files is {limit}, and a node needs at least {required}; raise it with ulimit -n or LimitNOFILE="
    )]
    OpenFileLimit { limit: usize, required: usize },
    #[error("cannot open the data directory {}: {cause}", path.display())]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot start on {}: {cause}", path.display())]
    Open {
        path: PathBuf,
        cause: Box<StorageError>,
    },
    #[error("storage failed, so the node neither votes nor replies: {0}")]
    Storage(StorageError),
    #[error("cannot decode the consensus journal: {0}")]
    Journal(DecodeError),
    #[error("the core halted: {0}")]
    Halted(HaltReason),
    #[error("the operators have replaced this node's key with {0}; start it with that key")]
    KeyReplaced(PublicKey),
    #[error(
        "this node's key is from an update that has no receipt and that its ledger has not \
         executed; run `dimora cluster update` on its cluster file while the other nodes run, \
         or copy their `accept_updates` into node.toml"
    )]
    UnprovenKey,
    #[error(
        "the operators have resumed the ledger in era {0}; run `dimora resume install` with its record"
    )]
    EraEnded(u32),
    #[error("thread `{0}` panicked")]
    Panicked(&'static str),
    #[error("cannot start a thread or a signal handler: {0}")]
    Spawn(io::Error),
}

impl From<StorageError> for NodeError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}
