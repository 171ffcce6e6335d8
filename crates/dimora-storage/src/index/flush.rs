//! An index's part of a checkpoint: the frozen memtable becomes a run.

use std::sync::Arc;

use super::memtable::Memtable;
use super::run::Run;
use super::run_set::RunFlush;
use super::shard::Shard;
use crate::error::Result;

pub(crate) struct IndexFlush {
    pub(super) memtable: Arc<Memtable>,
    pub runs: RunFlush,
}

impl IndexFlush {
    /// Writes the memtable as a run, unless it is empty, and adds the run to the descriptors.
    pub fn write_run(&mut self) -> Result<Option<Run>> {
        let (entry_count, output) = (self.memtable.entry_count(), &self.runs.output);
        if entry_count == 0 {
            return Ok(None);
        }
        let mut writer = output.create_writer(Shard::default(), entry_count)?;
        let mut entries = self.memtable.sort_entries();
        entries.try_for_each(|(hash, entry)| writer.add_entry(hash, entry.bytes))?;
        let run = output.finish_run(writer, 0, self.memtable.retain_until)?;
        self.runs.descriptors.push(run.descriptor);
        Ok(Some(run))
    }
}
