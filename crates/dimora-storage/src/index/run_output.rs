//! Numbers, writes and publishes a new run.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::run::Run;
use super::run_writer::RunWriter;
use super::shard::Shard;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::record::RecordFile;

/// What the indexes of one data directory share.
#[derive(Clone)]
pub(crate) struct IndexContext {
    pub directory: DataDirectory,
    pub next_run_number: Arc<AtomicU64>,
    pub uses_threads: bool,
}

/// A run that is yet to be written.
pub(crate) struct RunOutput {
    context: IndexContext,
    number: u64,
    max_filter_bytes: u64,
}

/// Loads the filter of `run`, unless it would displace most others.
pub(super) fn load_filter(mut run: Run, max_filter_bytes: u64) -> Result<Run> {
    if run.descriptor.filter_bytes() <= max_filter_bytes / 3 {
        run.load_filter()?;
    }
    Ok(run)
}

impl RunOutput {
    pub fn allocate(context: &IndexContext, max_filter_bytes: u64) -> Self {
        Self {
            context: context.clone(),
            number: context.next_run_number.fetch_add(1, Ordering::Relaxed),
            max_filter_bytes,
        }
    }

    pub fn create_writer(&self, shard: Shard, entry_count: u64) -> Result<RunWriter> {
        Ok(RunWriter::new(
            self.create_file()?,
            self.number,
            shard,
            entry_count,
        ))
    }

    pub(super) fn create_file(&self) -> Result<RecordFile> {
        let directory = self.directory();
        directory.create_file(&directory.run_names.format_name(self.number))
    }

    pub(super) fn number(&self) -> u64 {
        self.number
    }

    pub fn directory(&self) -> &DataDirectory {
        &self.context.directory
    }

    /// Removes a run that will not be finished.
    pub fn discard_run(&self) -> Result<()> {
        let directory = self.directory();
        directory.remove_temporary_file(&directory.run_names.format_name(self.number))
    }

    /// Makes the run durable.
    pub fn finish_run(&self, writer: RunWriter, tier: u8, retain_until: u64) -> Result<Run> {
        let run = writer.finish(&self.context.directory, tier, retain_until)?;
        load_filter(run, self.max_filter_bytes)
    }
}
