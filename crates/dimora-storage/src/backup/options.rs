//! The options of a backup.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BlockCertificate, Height};

use crate::disk::Disk;
use crate::error::{Result, StorageError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BackupScope {
    /// Every block, the archived ones included.
    #[default]
    Full,
    /// The checkpoint with its id window, and the log from there: enough for a node to join.
    Snapshot,
}

#[derive(Clone)]
pub struct BackupOptions {
    pub scope: BackupScope,
    /// Where the source's archived segments are.
    pub archive: Option<Arc<dyn Disk>>,
    /// Asks the nodes for a certificate of a block. It is called only if the last block has none.
    pub fetch_certificate: Arc<dyn Fn(Height) -> Option<BlockCertificate> + Send + Sync>,
    /// The source of checksum salts. The default is random.
    pub seed: u128,
    /// Setting it ends the work with [`StorageError::Cancelled`].
    pub is_cancelled: Arc<AtomicBool>,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            scope: BackupScope::default(),
            archive: None,
            fetch_certificate: Arc::new(|_| None),
            seed: rand::random(),
            is_cancelled: Arc::default(),
        }
    }
}

pub(super) fn check_cancellation(is_cancelled: &AtomicBool) -> Result<()> {
    if is_cancelled.load(Ordering::Relaxed) {
        return Err(StorageError::Cancelled);
    }
    Ok(())
}
