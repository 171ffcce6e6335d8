//! Rebuilds the account history, the evidence, the headers and damaged pages of the id log by a second
//! execution of the log from block 1.
//!
//! The running history keeps serving what it has, and is replaced once the second execution has
//! reached the end of the log. A restart begins again.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{Height, View};
use parking_lot::Mutex;

use super::Maintenance;
use crate::backup::check_space;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::executor::Executor;
use crate::reader::Reader;
use crate::state::{ReadableState, StateSource, load_evidence, write_history_checkpoint};

/// Starts the names of the second execution's checkpoint, id log and id index.
pub(crate) const REBUILD_PREFIX: &str = "rebuild-";

const STEP_BLOCK_COUNT: Height = 64;
const SPACE_CHECK_BLOCK_COUNT: Height = 1024;

pub(super) struct HistoryRebuild {
    executor: Executor,
    directory: DataDirectory,
}

impl Maintenance {
    /// Does one step of a rebuild if any of those is incomplete and the log starts at block 1.
    /// Returns true if the next step can follow at once.
    pub fn rebuild_history(&mut self) -> Result<bool> {
        let reader = &self.reader;
        let is_incomplete = reader.is_history_incomplete()
            || reader.is_id_log_damaged() && !self.has_id_log_repair_failed
            || reader.headers.has_lost_headers.load(Ordering::Relaxed);
        // After an error the rebuild is dropped, and the next call starts another.
        let mut rebuild = match self.history_rebuild.take() {
            Some(rebuild) => rebuild,
            None if is_incomplete && reader.get_first_height() == 1 => {
                HistoryRebuild::start(reader)?
            }
            None => return Ok(false),
        };
        let height = rebuild.executor.ledger().height();
        if height + 1 < reader.get_first_height() {
            rebuild.remove_files()?;
            return Ok(false);
        }
        if height % SPACE_CHECK_BLOCK_COUNT < STEP_BLOCK_COUNT && !rebuild.has_space()? {
            self.history_rebuild = Some(rebuild);
            return Ok(false);
        }
        let last_height = reader.get_last_height();
        let step_height = last_height.min(height + STEP_BLOCK_COUNT);
        let has_advanced = rebuild.executor.execute_log(step_height)?;
        let is_at_end = has_advanced && step_height == last_height;
        if is_at_end {
            // It writes a checkpoint, which must not flush the history that is replaced below.
            rebuild.repair_id_log(reader)?;
        }
        if is_at_end && rebuild.replace_history(reader)? {
            self.has_id_log_repair_failed = reader.is_id_log_damaged();
            rebuild.remove_files()?;
            tracing::info!("the account history and the evidence are rebuilt");
            return Ok(false);
        }
        self.history_rebuild = Some(rebuild);
        Ok(has_advanced)
    }
}

impl HistoryRebuild {
    fn start(reader: &Reader) -> Result<Self> {
        tracing::info!(
            "the account history, the headers or the id log are incomplete; rebuilding them from block 1"
        );
        let directory = reader.log.directory.with_prefix(REBUILD_PREFIX);
        directory.remove_all_files()?;
        let history = reader.state.lock().history.create_replacement()?;
        let source = StateSource {
            readable: Arc::new(Mutex::new(ReadableState::new(&directory, history))),
            directory: directory.clone(),
            cluster: reader.settings.cluster.clone(),
            options: reader.settings.options.clone(),
        };
        let mut executor = Executor::open(reader.log.clone(), source)?;
        executor.headers = Some(reader.headers.clone());
        Ok(Self {
            executor,
            directory,
        })
    }

    /// The rebuild pauses before it takes the space that the node needs.
    fn has_space(&self) -> Result<bool> {
        // A merge may remove a file meanwhile.
        let used_bytes = self.directory.measure_files(|_| true).unwrap_or(0);
        match check_space(&self.directory, 0, Some(used_bytes)) {
            Err(StorageError::NoSpace { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns false if a damaged block keeps the rebuild from the end of the log.
    fn replace_history(&mut self, reader: &Reader) -> Result<bool> {
        let flush_lock = reader.state.lock().flush_lock.clone();
        let flush_guard = flush_lock.lock();
        let mut state = reader.state.lock();
        // Under the lock the running history takes no entry, and it has none beyond the log.
        if !self.executor.execute_log(reader.get_last_height())? {
            return Ok(false);
        }
        self.executor.wait_for_background_work()?;
        let rebuilt = &mut *self.executor.readable_state().lock();
        state.history.replace_content(&mut rebuilt.history);
        let evidence = rebuilt.evidence.list_views(View(0), usize::MAX);
        for (view, unsaved) in evidence {
            let evidence = load_evidence(&self.directory, view, unsaved)?;
            state.evidence.insert(view, evidence);
        }
        drop((state, flush_guard));
        reader.headers.save(Some(&reader.log))?;
        reader
            .headers
            .has_lost_headers
            .store(false, Ordering::Relaxed);
        write_history_checkpoint(&reader.state)?;
        Ok(true)
    }

    /// The pages are overwritten in place, since the executor keeps their files open.
    fn repair_id_log(&mut self, reader: &Reader) -> Result<()> {
        if !reader.is_id_log_damaged() {
            return Ok(());
        }
        self.executor.write_checkpoint()?;
        let rebuilt_files = self.executor.readable_state().lock().page_files.clone();
        let files = reader.state.lock().page_files.clone();
        for (file, number) in files.iter().map(|file| (file, file.first_page_number())) {
            let source = (rebuilt_files.iter()).find(|it| it.first_page_number() == number);
            let is_damaged = reader.state.lock().damaged_page_numbers.contains(&number);
            if let Some(source) = source.filter(|_| is_damaged) {
                // A sync through the executor's handle could take an error that is meant for it.
                let result = file.open_copy(&reader.log.directory).and_then(|file| {
                    file.repair_pages(source)?;
                    file.verify_digest()
                });
                if tolerate_damage(result)?.is_some() {
                    reader.state.lock().damaged_page_numbers.remove(&number);
                }
            }
        }
        Ok(())
    }

    fn remove_files(self) -> Result<()> {
        drop(self.executor);
        self.directory.remove_all_files()
    }
}
