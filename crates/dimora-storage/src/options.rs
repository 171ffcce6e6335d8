//! Limits and intervals of the store. None of them changes an outcome or the disk format.

use std::sync::Arc;
use std::time::Duration;

use crate::disk::Disk;
use crate::error::{Result, StorageError};
use crate::owner::Owner;

#[derive(Clone)]
pub struct StoreOptions {
    /// The source of checksum salts and of the indexes' hash key. It must be secret from banks,
    /// and new at every start. The default is random.
    pub seed: u128,
    /// If false, all work happens inside the calls and in a deterministic order, for simulation.
    pub uses_threads: bool,
    /// The size at which a segment is sealed. A restart reads one segment.
    pub segment_bytes: u64,
    /// A checkpoint is due after this many transfers or resolutions. Any other request counts as
    /// one. It bounds the memtables and the replay after a crash.
    pub checkpoint_transfer_count: u64,
    /// A checkpoint rewrites all pending transfers, so this many of them add an interval of
    /// `checkpoint_transfer_count`. It then writes no more bytes per operation than the log does.
    pub checkpoint_pending_count: u64,
    /// A checkpoint is also due after this many blocks.
    pub checkpoint_block_count: u64,
    /// The id index writes a run at the first checkpoint after this many records. Until then they
    /// take 13 bytes of memory each, and a restart reads them from the id log.
    pub id_memtable_record_count: u64,
    /// Memory for the filters of an id index's recent runs, at 2.7 bytes per id. Older ids move to shards,
    /// whose filters take 2.3 bytes per id besides, and about half of that beyond 268 million ids.
    pub id_filter_bytes: u64,
    /// A start verifies the newest index runs up to this size. Damage elsewhere is found on use.
    pub startup_verification_bytes: u64,
    /// How long a read error must last before it counts as damage.
    pub read_error_timeout: Duration,
    /// Once it returns true, the build of an id index and a repair of pages end with [`crate::StorageError::Cancelled`],
    /// and no call waits long for the archive.
    pub is_cancelled: Arc<dyn Fn() -> bool + Send + Sync>,
    /// How long a call to the archive may last before the archive counts as stalled. Only the archiver
    /// and the start wait longer. It needs `uses_threads`.
    pub archive_timeout: Duration,
    /// Where archived segments are.
    pub archive: Option<Arc<dyn Disk>>,
    /// The node that opens the directory. Without one, any node's directory opens.
    pub owner: Option<Owner>,
}

impl StoreOptions {
    pub(crate) fn check_cancellation(&self) -> Result<()> {
        if (self.is_cancelled)() {
            return Err(StorageError::Cancelled);
        }
        Ok(())
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            seed: rand::random(),
            uses_threads: true,
            segment_bytes: 128 << 20,
            checkpoint_transfer_count: 400_000,
            checkpoint_pending_count: 200_000,
            checkpoint_block_count: 16_384,
            // With the checkpoint interval that crosses it, this fits a table of 2^21 slots.
            id_memtable_record_count: 1_100_000,
            id_filter_bytes: 96 << 20,
            startup_verification_bytes: 512 << 20,
            read_error_timeout: Duration::from_secs(5),
            is_cancelled: Arc::new(|| false),
            archive_timeout: Duration::from_secs(10),
            archive: None,
            owner: None,
        }
    }
}
