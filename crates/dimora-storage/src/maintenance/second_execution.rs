//! An execution of the log from block 1 beside the running one, with state files of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{Committee, Height, Tip};

use super::repair_source::{RepairError, RepairSource, fetch_block};
use super::result_checker::{Agreement, ResultChecker};
use crate::directory::DataDirectory;
use crate::disk::check_space;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::executor::Executor;
use crate::layout::REBUILD_PREFIX;
use crate::reader::Reader;
use crate::state::{SharedState, StateSource};

pub(super) struct SecondExecution {
    executor: Executor,
    checker: ResultChecker,
    directory: DataDirectory,
    /// The files of headers that were damaged or unreadable before the first block was executed.
    damaged_header_numbers: Vec<u64>,
}

impl SecondExecution {
    pub fn start(reader: &Reader) -> Result<Self> {
        tracing::info!(
            "the account history, the headers, the outcomes or the id log are incomplete; rebuilding them from block 1"
        );
        let directory = reader.log.directory.with_prefix(REBUILD_PREFIX);
        directory.remove_all_files()?;
        let history = reader.state.history.create_replacement(&directory)?;
        let source = StateSource {
            checked_ledger: Default::default(),
            shared: Arc::new(SharedState::new(history)),
            directory: directory.clone(),
            cluster: reader.settings.cluster.clone(),
            options: reader.settings.options.clone(),
        };
        Ok(Self {
            executor: Executor::open(reader.log.clone(), source)?,
            checker: ResultChecker::default(),
            directory,
            damaged_header_numbers: reader.headers.scrub_files()?,
        })
    }

    pub fn height(&self) -> Height {
        self.executor.ledger().height()
    }

    /// Returns false if it has stopped at a damaged block.
    pub fn execute_log(
        &mut self,
        reader: &Reader,
        last_height: Height,
        is_final: bool,
    ) -> Result<bool> {
        let is_complete = self.executor.execute_log(last_height)?;
        let log = &self.executor.certified_log;
        (self.checker).check_results(reader, log, is_final && is_complete)?;
        Ok(is_complete)
    }

    pub fn get_agreement(&self) -> Agreement {
        self.checker.agreement
    }

    /// Executes the next block from `source`. The log has pruned it, and starts at `first_height`.
    pub fn execute_fetched_block(
        &mut self,
        first_height: Height,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        (self.executor.headers, self.executor.outcomes) = (None, None);
        self.executor.result_queue = None;
        (self.executor.shared_state().retention).set_pruned_below(first_height);
        let parent = self.executor.last_proposal().map(Arc::as_ref);
        let (block, certificate) = fetch_block(self.height() + 1, parent, committee, source)?;
        self.executor.certified_log.fetched_header = certificate.map(|it| it.header);
        self.executor.execute(&block)?;
        Ok(())
    }

    /// Returns whether the log's next block follows the executed ones, or `None` while it is damaged.
    pub fn link_to_log(&mut self, reader: &Reader) -> Result<Option<bool>> {
        let executor = &mut self.executor;
        if executor.headers.is_none() {
            let tip = executor.last_proposal().map_or(Tip::GENESIS, |it| it.tip());
            match reader.log.find_block(tip.height + 1) {
                Ok(block) if block.record.proposal.parent != tip => return Ok(Some(false)),
                Ok(_) => {
                    executor.headers = Some(reader.headers.clone());
                    executor.outcomes = Some(reader.outcomes.clone());
                    executor.result_queue = Some(self.checker.queue.clone());
                }
                Err(error) if error.is_damage() => {
                    reader.log.report_read_error(tip.height + 1, &error);
                    return Ok(None);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Some(true))
    }

    /// The rebuild pauses before it takes the space that the node needs.
    pub fn has_space(&self) -> Result<bool> {
        // A merge may remove a file meanwhile.
        let used_bytes = self.directory.measure_files(|_| true).unwrap_or(0);
        match check_space(&*self.directory.disk, 0, Some(used_bytes)) {
            Err(StorageError::NoSpace { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns false if a damaged block keeps the rebuild from the end of the log, or a header contradicts it.
    pub fn replace_history(&mut self, reader: &Reader) -> Result<bool> {
        let rebuilt = self.executor.shared_state().clone();
        // The running history has no entry beyond the log.
        let catch_up = || {
            let is_at_end = self.execute_log(reader, reader.get_last_height(), true)?;
            self.executor.wait_for_background_work()?;
            Ok(is_at_end && self.get_agreement() == Agreement::Consistent)
        };
        if !(reader.state.history).replace_content(&rebuilt.history, catch_up)? {
            return Ok(false);
        }
        reader.headers.save(Some(&reader.log))?;
        (reader.headers).clear_damaged_files(&self.damaged_header_numbers)?;
        reader
            .headers
            .has_lost_headers
            .store(false, Ordering::Relaxed);
        reader.outcomes.save_records()?;
        reader.state.write_history_checkpoint()?;
        Ok(true)
    }

    /// The pages are overwritten in place, since the executor keeps their files open.
    pub fn repair_id_log(&mut self, reader: &Reader) -> Result<()> {
        if !reader.is_id_log_damaged() {
            return Ok(());
        }
        self.executor.write_checkpoint()?;
        let rebuilt_files = self.executor.shared_state().checkpoint.list_page_files();
        for file in reader.state.checkpoint.list_page_files().iter() {
            let source = (rebuilt_files.iter()).find(|it| it.id() == file.id());
            let is_damaged = reader.state.damage.contains_page_file(file.id());
            if let Some(source) = source.filter(|_| is_damaged) {
                let result = file.repair_file(&reader.log.directory, source);
                if tolerate_damage(result)?.is_some() {
                    reader.state.damage.clear_page_file(file.id());
                }
            }
        }
        Ok(())
    }

    /// Ends an execution whose history has replaced no other.
    pub fn abandon(mut self) -> Result<()> {
        self.executor.wait_for_background_work()?;
        (self.executor.shared_state().history.lock_entries()).remove_runs()?;
        self.remove_files()
    }

    pub fn remove_files(self) -> Result<()> {
        drop(self.executor);
        self.directory.remove_all_files()
    }
}
