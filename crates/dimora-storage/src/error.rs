//! Operating errors of the store.

use std::io;
use std::sync::Arc;

use dimora_ledger::SnapshotError;
use dimora_types::{Digest, Directory, Height, NodeId, PublicKey};
use rustix::io::Errno;

use crate::layout::{CHECKPOINT_NAME, FileKind};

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
    /// Damage that may pass, since no probe tells every outage from a bad sector.
    #[error("{file} is damaged at offset {offset}, which the device cannot read")]
    Unreadable { file: String, offset: u64 },
    #[error("{file} has disk format version {version}; this program reads up to {newest_version}")]
    UnknownVersion {
        file: String,
        version: u32,
        newest_version: u32,
    },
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
        "the data directory has installed era {directory_era}, and the cluster file is in era {cluster_era}; start the node with the cluster file that `dimora resume start` has written"
    )]
    LaterEra {
        directory_era: u32,
        cluster_era: u32,
    },
    #[error(
        "the data directory is from era {directory_era}, and the ledger has been resumed in era {cluster_era}; run `dimora resume install` with the record of that era"
    )]
    EarlierEra {
        directory_era: u32,
        cluster_era: u32,
    },
    #[error("the permanent log lacks a record of a day's close")]
    MissingClose,
    #[error(
        "the id log is damaged, and rebuilding it needs block {0}, which is pruned: restore a \
         snapshot, or start again to fetch every block from a peer that does not prune"
    )]
    IncompleteLog(Height),
    /// Nothing has changed, and the same call succeeds after the repair.
    #[error("execution waits for block {0}, which is damaged or missing until a peer supplies it")]
    AwaitingRepair(Height),
    #[error(
        "cannot read the journal, which holds this node's votes: {0}; start again once the device works. \
         If the error lasts and 2f+1 other nodes vote, rename journal to journal.damaged"
    )]
    UnreadableJournal(io::Error),
    #[error(
        "cannot read history or history.copy, and this node lacks the blocks that rebuild them; start \
         again once the device works. If the error lasts, rename both with the suffix .damaged"
    )]
    UnreadableHistory,
    #[error(
        "neither current-era nor its copy can be read ({0}), so the node cannot tell the era of its votes. If \
         that lasts, run `dimora backup restore` with this data directory as the backup and without --previous, \
         and start the node on the result; it keeps its blocks, and votes once 2f+1 other nodes do"
    )]
    DamagedEra(Box<Self>),
    #[error("the target directory must be empty, but it holds {0}")]
    NonEmptyTarget(String),
    #[error(
        "the {directory} directory belongs to node {found}, and this is the key of node {expected}: \
         correct the path or the key, or use `dimora backup` to take over another node's ledger"
    )]
    ForeignNode {
        directory: &'static str,
        found: NodeId,
        expected: NodeId,
    },
    #[error(
        "the data directory was last used with the key {0}, which the cluster file does not list \
         for this node: install the current cluster file and key"
    )]
    UnknownOwnerKey(PublicKey),
    #[error("the data directory holds no ledger but the file {0}: correct the path")]
    ForeignFile(String),
    #[error(
        "the checkpoint at block {0} contradicts the log, so the data directory holds files of \
         another one: move it away and run `dimora backup restore`"
    )]
    ForeignCheckpoint(Height),
    #[error("the data directory is an archive directory: correct the path")]
    ArchiveAsDataDirectory,
    #[error(
        "the data directory is a backup: correct the path, or run `dimora backup restore` from it \
         into an empty directory"
    )]
    BackupAsDataDirectory,
    #[error("the archive directory is a data directory or a backup: correct the path")]
    NotAnArchive,
    #[error(
        "the archive directory has none of the segments that this node has archived: correct \
         archive_directory or mount its disk; if the archive is lost, delete archive-list and \
         archive-list.copy in the data directory"
    )]
    AbsentArchive,
    /// Holds the members as the directory's ledger lists them.
    #[error("the ledger or the cluster file lists another key for this node")]
    UnlistedKey(Arc<Directory>),
    #[error("a restore into the data directory was interrupted: run `dimora backup restore` again")]
    InterruptedRestore,
    #[error(
        "the data directory is an unchecked copy, and it cannot be used: {0}; move it away and run \
         `dimora backup restore`"
    )]
    RefusedCopy(Box<crate::verify::VerifyError>),
    #[error("the backup is incomplete: {0}")]
    IncompleteBackup(String),
    #[error(
        "the backup would lack block {0}: pass the node's archive, wait until the node has fetched \
         the block, or use a new directory if the node has pruned it. If its peers have pruned it, \
         only --snapshot works"
    )]
    BackupGap(Height),
    #[error(
        "the source ends at block {last_height}, before the backup's block {earlier_last_height}: \
         check the order of the directories"
    )]
    OlderSource {
        last_height: Height,
        earlier_last_height: Height,
    },
    #[error(
        "the node's account history is damaged, and that of the earlier snapshot cannot be rebuilt \
         without block 1: keep it, and use a new directory"
    )]
    DamagedHistory,
    #[error(
        "block {0} differs between the source, its archive and the earlier backup: check the \
         directories, or keep that backup and use a new directory"
    )]
    DivergentSource(Height),
    #[error(
        "{0} of the earlier backup is damaged, unreadable or missing, and the source lacks its \
         content: pass the node's archive, or keep that backup and use a new directory"
    )]
    DamagedBackup(String),
    #[error(
        "the source has no certificate for block {0} or a later one, and no f+1 nodes have supplied \
         one, so the backup could not be restored: repeat the command while the nodes run"
    )]
    UncertifiedBackup(Height),
    #[error(
        "the previous data directory has lost its votes, or is no data directory: there is no \
         journal to carry over"
    )]
    LostVotes,
    #[error(
        "the backup ends before block {0}, which is damaged or of another chain in the \
         previous data directory: use a newer backup"
    )]
    OutdatedBackup(Height),
    #[error(
        "the restore would drop the data directory's segments with the first heights {0:?}, which \
         precede archived blocks and may be the only intact copies: move those `segment-*.log` \
         files to a new directory and keep it, then copy them into the archive with `cp -n`. Replace \
         no archived file, since it can hold more blocks"
    )]
    UnarchivedSegments(Vec<Height>),
    #[error("a snapshot and a full backup cannot replace each other: use a new directory")]
    OtherScope,
    #[error(
        "the copy needs {required_bytes} bytes, and the node's disk must keep {reserve_bytes} free, \
         but the target has {available_bytes}: choose another disk"
    )]
    NoSpace {
        required_bytes: u64,
        reserve_bytes: u64,
        available_bytes: u64,
    },
    #[error("interrupted before the end, so nothing has changed")]
    Cancelled,
    #[error("archiving is configured without an archive directory")]
    MissingArchive,
    #[error("the segment of block {0} is being moved to the archive, so its repair follows later")]
    BusySegment(Height),
    #[error("an earlier write failed, so the store accepts no writes until it is opened again")]
    Stopped,
}

impl StorageError {
    pub(crate) fn is_missing_file(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Returns the kind of the file that the error names.
    pub(crate) fn get_file_kind(&self) -> Option<FileKind> {
        match self {
            Self::Io { file, .. } | Self::Damaged { file, .. } | Self::Unreadable { file, .. } => {
                FileKind::parse_name(file)
            }
            _ => None,
        }
    }

    pub(crate) fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }

    /// Returns true if the archive has not responded in time. That is no damage.
    pub(crate) fn is_timeout(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::TimedOut)
    }

    pub(crate) fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_space_error(cause))
    }

    pub(crate) fn is_read_only(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == std::io::ErrorKind::ReadOnlyFilesystem)
    }

    /// Adds to an I/O error that its file is in the archive.
    pub(crate) fn blame_archive(mut self) -> Self {
        if let Self::Io { file, .. } = &mut self {
            file.push_str(" in the archive directory");
        }
        self
    }

    /// Converts damage to [`Self::DamagedBackup`].
    pub(crate) fn blame_earlier_backup(self) -> Self {
        match self {
            error if !error.is_damage() => error,
            Self::Io { file, .. } | Self::Damaged { file, .. } | Self::Unreadable { file, .. } => {
                Self::DamagedBackup(file)
            }
            _ => Self::DamagedBackup(CHECKPOINT_NAME.to_owned()),
        }
    }

    /// Returns true if stored data is wrong, unreadable or absent, as opposed to a failed write or a
    /// wrong configuration.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Io { cause, .. } => {
                matches!(
                    cause.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
                )
            }
            other => matches!(
                other,
                Self::Damaged { .. } | Self::Unreadable { .. } | Self::MissingBlock(_)
            ),
        }
    }
}

/// Returns true for the errors with which a read reports a bad sector or a file system's checksum
/// mismatch.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        Some(Errno::IO | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

pub(crate) fn is_space_error(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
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
    catch_damage(result).map(Result::ok)
}

/// Returns damage as the inner error, and every other error as the outer one.
pub(crate) fn catch_damage<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if error.is_damage() => {
            // A block is also missing if it is pruned, skipped or not ordered yet. The scrub reports a lost one.
            if !matches!(error, StorageError::MissingBlock(_)) {
                tracing::warn!(%error, "stored data is damaged");
            }
            Ok(Err(error))
        }
        other => other.map(Ok),
    }
}
