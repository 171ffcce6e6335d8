//! Rebuilds the account history, the evidence, the headers and damaged pages of the id log by a second
//! execution of the log from block 1.
//!
//! The running history keeps serving what it has, and is replaced once the second execution has
//! reached the end of the log. A restart begins again.
//!
//! A node that prunes executes the older blocks as a peer supplies them, and stores none. They prove
//! nothing until their hash chain has reached the log, so the execution gives no header before that.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{ChainError, Committee, Height, Tip, View};
use parking_lot::Mutex;

use super::repair::fetch_block;
use super::{Maintenance, RepairError, RepairSource, Retention};
use crate::directory::DataDirectory;
use crate::disk::check_space;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::executor::Executor;
use crate::layout::REBUILD_PREFIX;
use crate::reader::Reader;
use crate::state::{ReadableState, StateSource, load_evidence, write_history_checkpoint};

const STEP_BLOCK_COUNT: Height = 64;
const SPACE_CHECK_BLOCK_COUNT: Height = 1024;

pub(super) struct HistoryRebuild {
    executor: Executor,
    directory: DataDirectory,
    /// The files of headers that were damaged or unreadable before the first block was executed.
    damaged_header_numbers: Vec<u64>,
}

impl Maintenance {
    /// Does one step of a rebuild if any of those is incomplete and block 1 is available.
    /// Returns true if the next step can follow at once.
    pub fn rebuild_history(&mut self) -> Result<bool> {
        let reader = &self.reader;
        let is_incomplete = reader.is_history_incomplete()
            || reader.state.lock().evidence.is_incomplete()
            || reader.is_id_log_damaged() && !self.has_id_log_repair_failed
            || reader.headers.has_lost_headers.load(Ordering::Relaxed);
        // After an error the rebuild is dropped, and the next call starts another.
        let mut rebuild = match self.history_rebuild.take() {
            Some(rebuild) => rebuild,
            None if is_incomplete && self.is_block_available(1) => HistoryRebuild::start(reader)?,
            None => return Ok(false),
        };
        let height = rebuild.executor.ledger().height();
        if !self.is_block_available(height + 1) {
            rebuild.remove_files()?;
            return Ok(false);
        }
        let is_linked = match height + 1 < reader.get_first_height() {
            true => None,
            false => rebuild.link_to_log(reader)?,
        };
        if is_linked == Some(false) {
            tracing::warn!("a peer has supplied forged blocks, so the rebuild starts again");
            rebuild.remove_files()?;
            return Ok(false);
        }
        if is_linked.is_none()
            || height % SPACE_CHECK_BLOCK_COUNT < STEP_BLOCK_COUNT && !rebuild.has_space()?
        {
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

    /// A node that keeps its history waits until its scrub has fetched the block.
    fn is_block_available(&self, height: Height) -> bool {
        let oldest_peer_height = self.reader.state.lock().oldest_peer_height;
        height >= self.reader.get_first_height()
            || matches!(self.retention, Retention::Prune { .. })
                && oldest_peer_height.is_some_and(|oldest_height| oldest_height <= height)
    }

    /// Returns the pruned blocks for which the rebuild needs [`Self::execute_pruned_block`] next.
    pub fn list_pruned_blocks(&self) -> Result<Range<Height>> {
        let Some(rebuild) = &self.history_rebuild else {
            return Ok(0..0);
        };
        let start = rebuild.executor.ledger().height() + 1;
        let end = (self.reader.get_first_height()).min(start + SPACE_CHECK_BLOCK_COUNT);
        Ok(if start < end && rebuild.has_space()? {
            start..end
        } else {
            0..0
        })
    }

    /// Executes the rebuild's next block from `source`. The rebuild ends if that contradicts the
    /// previous one, since either may be forged.
    pub fn execute_pruned_block(
        &mut self,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let Some(mut rebuild) = self.history_rebuild.take() else {
            return Ok(());
        };
        let executor = &mut rebuild.executor;
        executor.headers = None;
        executor.readable_state().lock().pruned_below = self.reader.get_first_height();
        let (height, parent) = (executor.ledger().height() + 1, executor.last_proposal());
        let result = fetch_block(height, parent.map(Arc::as_ref), committee, source);
        match &result {
            Ok((block, _)) => drop(executor.execute(block)?),
            Err(RepairError::Chain { cause, .. }) if *cause == ChainError::WrongParent => {
                rebuild.remove_files()?;
                return result.map(drop);
            }
            Err(_) => {}
        }
        self.history_rebuild = Some(rebuild);
        result.map(drop)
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
        Ok(Self {
            executor: Executor::open(reader.log.clone(), source)?,
            directory,
            damaged_header_numbers: reader.headers.scrub_files()?,
        })
    }

    /// Returns whether the log's next block follows the executed ones, or `None` while it is damaged.
    fn link_to_log(&mut self, reader: &Reader) -> Result<Option<bool>> {
        let executor = &mut self.executor;
        if executor.headers.is_none() {
            let tip = executor.last_proposal().map_or(Tip::GENESIS, |it| it.tip());
            match reader.log.find_block(tip.height + 1) {
                Ok(block) if block.record.proposal.parent != tip => return Ok(Some(false)),
                Ok(_) => executor.headers = Some(reader.headers.clone()),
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
    fn has_space(&self) -> Result<bool> {
        // A merge may remove a file meanwhile.
        let used_bytes = self.directory.measure_files(|_| true).unwrap_or(0);
        match check_space(&*self.directory.disk, 0, Some(used_bytes)) {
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
        state.evidence.missing_views.clear();
        drop((state, flush_guard));
        reader.headers.save(Some(&reader.log))?;
        (reader.headers).clear_damaged_files(&self.damaged_header_numbers)?;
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
        for file in &files {
            let source = (rebuilt_files.iter()).find(|it| it.id() == file.id());
            let is_damaged = reader.state.lock().damaged_page_files.contains(&file.id());
            if let Some(source) = source.filter(|_| is_damaged) {
                let result = file.repair_file(&reader.log.directory, source);
                if tolerate_damage(result)?.is_some() {
                    reader.state.lock().damaged_page_files.remove(&file.id());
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
