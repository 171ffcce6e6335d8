//! The outcome log: for each executed block, what the outcome stream needs besides the block itself.
//!
//! It is derived, and no backup holds it. A record is durable before the checkpoint that covers its
//! block. A read of a missing one has the node execute its log again from block 1.

mod block_record;
mod files;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use dimora_types::Height;
use parking_lot::Mutex;

pub use self::block_record::BlockRecord;
use self::files::{OutcomeFiles, Records};
use crate::directory::DataDirectory;
use crate::error::Result;

pub(crate) struct OutcomeLog {
    /// Execution takes only this lock, which is never held during I/O.
    unsaved: Mutex<BTreeMap<Height, Arc<BlockRecord>>>,
    files: Mutex<OutcomeFiles>,
    /// Set when a record is asked for in vain, and cleared once an execution from block 1 has derived them all.
    pub has_lost_records: AtomicBool,
}

impl OutcomeLog {
    pub fn open(directory: DataDirectory) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            unsaved: Mutex::default(),
            files: Mutex::new(OutcomeFiles::open(directory)?),
            has_lost_records: AtomicBool::new(false),
        }))
    }

    pub fn insert_record(&self, record: BlockRecord) {
        let height = record.summary.height;
        self.unsaved.lock().insert(height, Arc::new(record));
    }

    /// Makes the inserted records durable.
    pub fn save_records(&self) -> Result<()> {
        let mut files = self.files.lock();
        let records: Records = self.unsaved.lock().values().cloned().collect();
        for run in records.chunk_by(|left, right| left.summary.height + 1 == right.summary.height) {
            files.write_records(run)?;
        }
        let mut unsaved = self.unsaved.lock();
        for record in &records {
            unsaved.remove(&record.summary.height);
        }
        Ok(())
    }

    /// Returns the records from the start of `heights` up to the first that is missing.
    pub fn read_records(&self, heights: Range<Height>) -> Result<Records> {
        let mut files = self.files.lock();
        let mut records = Records::new();
        for height in heights {
            let mut record = self.unsaved.lock().get(&height).cloned();
            if record.is_none() {
                record = (files.find_record(height)?).map(|(stored, index)| stored[index].clone());
            }
            let Some(record) = record else { break };
            records.push(record);
        }
        Ok(records)
    }

    pub fn scrub_files(&self) -> Result<()> {
        let first_heights = self.files.lock().list_files();
        (first_heights.into_iter()).try_for_each(|height| self.files.lock().scrub_file(height))
    }

    pub fn prune_files(&self, first_kept_height: Height) -> Result<()> {
        self.files.lock().prune_files(first_kept_height)
    }
}
