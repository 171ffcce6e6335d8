//! Remembers outside the data directory that this node has executed a block of its era.
//!
//! An empty directory, as after a failed mount, looks like that of a new node. With the marker the node
//! reports lost data instead of asking for a founding, which the operators might sign by mistake.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use dimora_storage::inherit_owner;
use dimora_types::{Digest, RecoveredState};

use crate::config::NodeConfig;

/// A file that holds the era id as text.
pub struct LedgerMarker {
    path: PathBuf,
    era_id: Digest,
}

impl LedgerMarker {
    pub fn new(config: &NodeConfig) -> Option<Self> {
        Some(Self {
            path: config.ledger_marker_path.clone()?,
            era_id: *config.cluster.era_id(),
        })
    }

    /// A marker that cannot be read or parsed counts as set, since only an executed block creates one.
    pub fn is_set(&self) -> bool {
        match fs::read_to_string(&self.path) {
            Ok(text) => !(text.trim().parse::<Digest>()).is_ok_and(|id| id != self.era_id),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// Returns true if `recovered` is empty although this node has executed a block.
    pub fn is_directory_lost(&self, recovered: &RecoveredState) -> bool {
        recovered.journal_records.is_empty() && recovered.last_proposal.is_none() && self.is_set()
    }

    /// A failure only warns, since the configuration may be on a read-only file system.
    pub fn write_file(self) {
        if !self.is_set()
            && let Err(error) = write_durably(&self.path, &format!("{}\n", self.era_id))
        {
            tracing::warn!(
                path = %self.path.display(),
                %error,
                "cannot note that the ledger has started; on an empty data directory this node \
                 would accept the founding of a second one"
            );
        }
    }
}

fn write_durably(path: &Path, text: &str) -> io::Result<()> {
    let directory = File::open(std::path::absolute(path)?.with_file_name(""))?;
    let mut file = File::create(path)?;
    inherit_owner(&file, &directory)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    directory.sync_all()
}
