//! An index's part of a checkpoint: the frozen memtable becomes a run.

use std::sync::Arc;

use super::IndexPolicy;
use super::memtable::Memtable;
use super::run::{Run, RunDescriptor};
use super::run_writer::RunWriter;
use crate::directory::DataDirectory;
use crate::error::Result;

pub(crate) struct IndexFlush {
    pub(super) directory: DataDirectory,
    pub(super) policy: IndexPolicy,
    pub(super) memtable: Arc<Memtable>,
    pub(super) output_number: u64,
    pub descriptors: Vec<RunDescriptor>,
    /// To remove once the checkpoint is durable.
    pub obsolete_numbers: Vec<u64>,
}

impl IndexFlush {
    /// Writes the memtable as a run, unless it is empty, and adds the run to `descriptors`.
    pub fn write_run(&mut self) -> Result<Option<Run>> {
        let entry_count = self.memtable.entry_count();
        if entry_count == 0 {
            return Ok(None);
        }
        let mut writer = RunWriter::create(&self.directory, self.output_number, entry_count)?;
        let mut entries = self.memtable.sort_entries();
        entries.try_for_each(|(hash, entry)| writer.add_entry(hash, entry.bytes))?;
        let run = writer.finish(&self.directory, 0, self.memtable.retain_until)?;
        self.descriptors.push(run.descriptor);
        self.policy.load_filter(run).map(Some)
    }
}
