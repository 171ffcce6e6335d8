//! The outcome log: for each executed block, what the outcome stream needs besides the block itself.
//!
//! It is derived, and no backup holds it. A record is durable before the checkpoint that covers its
//! block. A missing one is derived by an execution from block 1, or else fetched from the peers.

mod block_record;
mod exchange;
mod files;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dimora_types::Height;
use parking_lot::Mutex;

pub use self::block_record::BlockRecord;
pub(crate) use self::exchange::RecordAssembler;
use self::files::{OutcomeFiles, Records};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::height_ranges::HeightRanges;

pub(crate) struct OutcomeLog {
    /// Execution takes only this lock, which is never held during I/O.
    unsaved: Mutex<BTreeMap<Height, Arc<BlockRecord>>>,
    files: Mutex<OutcomeFiles>,
    stored_heights: Arc<Mutex<HeightRanges>>,
}

impl OutcomeLog {
    pub fn open(directory: DataDirectory) -> Result<Arc<Self>> {
        let files = OutcomeFiles::open(directory)?;
        Ok(Arc::new(Self {
            unsaved: Mutex::default(),
            stored_heights: files.stored_heights.clone(),
            files: Mutex::new(files),
        }))
    }

    /// Returns the heights of the durable records, without those that a read or the scrub has found missing. It
    /// waits for no I/O.
    pub fn list_stored_ranges(&self) -> HeightRanges {
        self.stored_heights.lock().clone()
    }

    /// Like [`Self::list_stored_ranges`], after a read of every file. It changes none.
    pub fn read_stored_ranges(&self) -> Result<HeightRanges> {
        let files = self.files.lock();
        for first_height in files.list_files() {
            files.read_file(first_height)?;
        }
        Ok(self.list_stored_ranges())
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
