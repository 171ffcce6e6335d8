//! The account history and the evidence, with a checkpoint of their own, so that damage to them costs no balance.
//!
//! That checkpoint is written before the ledger's and may be ahead of it, since the history ignores
//! entries that it has.

use dimora_types::{Height, TimeFalls, Timestamp, View};
use parking_lot::{Mutex, MutexGuard};

use super::evidence::EvidenceStore;
use super::history::History;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::index::remove_runs;
use crate::layout::HISTORY_NAME;

pub(crate) struct HistoryStore {
    directory: DataDirectory,
    entries: Mutex<History>,
    evidence: EvidenceStore,
    /// As of the last executed block.
    time_falls: Mutex<TimeFalls>,
    /// Held while the checkpoint is written or the history is replaced.
    flush_lock: Mutex<()>,
}

impl HistoryStore {
    pub(super) fn new(
        directory: &DataDirectory,
        entries: History,
        evidence: EvidenceStore,
    ) -> Self {
        Self {
            directory: directory.clone(),
            entries: Mutex::new(entries),
            evidence,
            time_falls: Mutex::default(),
            flush_lock: Mutex::default(),
        }
    }

    /// Returns an empty store for [`Self::replace_content`], with its checkpoint and evidence in `directory`.
    pub fn create_replacement(&self, directory: &DataDirectory) -> Result<Self> {
        let entries = self.lock_entries().create_replacement()?;
        Ok(Self::new(directory, entries, EvidenceStore::new(directory)))
    }

    /// Takes over the content of `replacement` if `catch_up` returns true. That must give it every entry
    /// of the log, and meanwhile this store takes none.
    pub fn replace_content(
        &self,
        replacement: &Self,
        catch_up: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let _flush_guard = self.flush_lock.lock();
        let mut entries = self.lock_entries();
        if !catch_up()? {
            return Ok(false);
        }
        entries.replace_content(&mut replacement.lock_entries());
        for view in replacement.evidence.list_views(View(0), usize::MAX) {
            (self.evidence).insert(view, replacement.evidence.load_evidence(view)?);
        }
        self.evidence.clear_missing_views();
        Ok(true)
    }

    pub fn lock_entries(&self) -> MutexGuard<'_, History> {
        self.entries.lock()
    }

    pub fn evidence(&self) -> &EvidenceStore {
        &self.evidence
    }

    pub(super) fn set_time_falls(&self, time_falls: TimeFalls) {
        *self.time_falls.lock() = time_falls;
    }

    /// Returns the time by which a search orders block `height`, whose header has `time`.
    pub fn correct_time(&self, height: Height, time: Timestamp) -> Timestamp {
        self.time_falls.lock().correct_time(height, time)
    }

    /// It locks the entries only while it captures them. After an error the next call writes them.
    pub(super) fn write_checkpoint(&self, pruned_below: Height) -> Result<()> {
        let _flush_guard = self.flush_lock.lock();
        self.evidence.save_evidence()?;
        let evidence_count = self.evidence.count_files();
        let (mut flush, mut checkpoint) = self
            .lock_entries()
            .start_flush(pruned_below, evidence_count);
        let result = flush.write_run().and_then(|run| {
            self.lock_entries().finish_flush(run);
            checkpoint.runs = std::mem::take(&mut flush.runs.descriptors);
            (self.directory).write_value_with_copy(HISTORY_NAME, &checkpoint)?;
            remove_runs(flush.runs.output.directory(), &flush.runs.obsolete_numbers)
        });
        if result.is_err() {
            // The first error matters more, and a start removes the file too.
            let _ = flush.runs.output.discard_run();
            self.lock_entries().index.abort_flush(flush);
        }
        result
    }
}
