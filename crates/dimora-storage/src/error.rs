//! Operating errors of the store.

use std::io;

use dimora_ledger::SnapshotError;
use dimora_types::{Digest, Height};

use crate::record::FORMAT_VERSION;

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {file}: {cause}")]
    Io {
        operation: &'static str,
        file: String,
        cause: io::Error,
    },
    #[error("{file} is damaged at offset {offset}")]
    Damaged { file: String, offset: u64 },
    #[error("{file} has disk format version {version}; this program reads {FORMAT_VERSION}")]
    UnknownVersion { file: String, version: u32 },
    #[error("{file} belongs to cluster {found}, but the cluster file describes {expected}")]
    ForeignCluster {
        file: String,
        found: Digest,
        expected: Digest,
    },
    #[error("the checkpoint is unusable: {0}")]
    Snapshot(#[from] SnapshotError),
    #[error("block {height} does not follow block {last_height}")]
    NonConsecutiveBlock { height: Height, last_height: Height },
    #[error("block {0} is not in the log")]
    MissingBlock(Height),
    #[error(
        "an index is damaged, and rebuilding it needs block {0}, which is pruned or damaged: \
         restore a backup, or start again to fetch the blocks from peers"
    )]
    IncompleteLog(Height),
    #[error("the target directory must be empty, but it holds {0}")]
    NonEmptyTarget(String),
    #[error("archiving is configured without an archive directory")]
    MissingArchive,
    #[error("an earlier write failed, so the store accepts no writes until it is opened again")]
    Stopped,
}

impl StorageError {
    /// Returns true if stored data is wrong or absent, as opposed to a failing device or a
    /// wrong configuration.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Io { cause, .. } => {
                matches!(
                    cause.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
                )
            }
            other => matches!(other, Self::Damaged { .. } | Self::MissingBlock(_)),
        }
    }
}

/// Adds the operation and the file name to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, file: &str) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, file: &str) -> Result<T> {
        self.map_err(|cause| StorageError::Io {
            operation,
            file: file.to_owned(),
            cause,
        })
    }
}

/// Converts damage to `None` and keeps every other error.
pub(crate) fn tolerate_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "stored data is damaged");
            Ok(None)
        }
        other => other.map(Some),
    }
}
