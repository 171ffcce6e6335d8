//! Background work on the files: tables, compaction, scrub, repair, rebuild, archiving and pruning.
//!
//! Each has a part that owns its state. None has a clock or a thread: the caller runs one step at a time
//! and sets the pace. [`Maintenance`] holds the parts that share one thread.

mod adopter;
mod archiver;
mod claims;
mod compactor;
mod history_rebuilder;
mod page_fetch;
mod page_repairer;
mod pruner;
mod repair_source;
mod repairer;
mod result_checker;
mod retention;
mod scrubber;
mod second_execution;
mod segment_files;
mod state_scrubber;

use std::ops::Range;
use std::sync::Arc;

use adopter::Adopter;
pub use archiver::Archiver;
use claims::SegmentClaims;
use compactor::Compactor;
use dimora_types::{Committee, Height, PruningPermission, Timestamp};
use history_rebuilder::HistoryRebuilder;
pub use page_fetch::PageRepair;
pub use page_repairer::DamagedPages;
use page_repairer::PageRepairer;
use pruner::Pruner;
pub use repair_source::{PageSource, RepairError, RepairSource};
use repairer::Repairer;
pub use retention::Retention;
pub use scrubber::ScrubStep;
use scrubber::Scrubber;
pub(crate) use segment_files::remove_segment;

use crate::disk::DiskSpace;
use crate::error::{IoContext, Result, StorageError};
use crate::layout::BACKUP_TIME_NAMES;
use crate::reader::Reader;

pub struct Maintenance {
    reader: Reader,
    compactor: Compactor,
    pruner: Option<Pruner>,
    archiver: Option<Archiver>,
    scrubber: Scrubber,
    repairer: Repairer,
    page_repairer: PageRepairer,
    rebuilder: HistoryRebuilder,
}

impl Maintenance {
    /// A store must have at most one.
    pub fn new(reader: Reader, retention: Retention) -> Result<Self> {
        let log = &reader.log;
        let mut pruner = None;
        let mut unarchived_count = None;
        match retention {
            Retention::KeepAll => {}
            Retention::Archive { .. } if log.archive.is_none() => {
                return Err(StorageError::MissingArchive);
            }
            Retention::Archive {
                local_segment_count,
            } => unarchived_count = Some(local_segment_count),
            Retention::Prune {
                local_segment_count,
            } => pruner = Some(Pruner::new(reader.clone(), local_segment_count)?),
        }
        reader.state.retention.set_keeps_history(pruner.is_none());
        let claims = Arc::new(SegmentClaims::new(log.list_segments().pop().unwrap_or(0)));
        let repairer = Repairer::new(reader.clone(), claims.clone(), unarchived_count);
        let committee = reader.settings.cluster.committee().clone();
        let adopter = Adopter::new(log.clone(), repairer.clone(), committee);
        Ok(Self {
            compactor: Compactor::new(log.clone(), claims.clone()),
            pruner,
            archiver: Archiver::new(&reader, &claims, unarchived_count),
            scrubber: Scrubber::new(reader.clone(), claims, adopter),
            repairer,
            page_repairer: PageRepairer::new(reader.clone()),
            rebuilder: HistoryRebuilder::new(reader.clone()),
            reader,
        })
    }

    /// Hands the archiver to another thread, after which [`Self::process_sealed_segments`] moves no
    /// segment. Returns `None` without an archive.
    pub fn take_archiver(&mut self) -> Option<Archiver> {
        self.archiver.take()
    }

    /// Sets the keys for the archive's unchecked segments. The default is the cluster file of the start.
    pub fn set_committee(&mut self, committee: Committee) {
        self.scrubber.set_committee(committee);
    }

    /// Limits [`Retention::Prune`] to what the ledger's retention rule lets this node delete. The scrub
    /// reports any other old blocks that the node lacks.
    pub fn set_pruning_permission(&mut self, permission: PruningPermission) {
        if let Some(pruner) = &mut self.pruner {
            pruner.set_permission(permission);
        }
    }

    /// Takes the oldest block from which 2f+1 peers claim all history. While it has space, a node that the rule
    /// names keeps the older ones, unless the rule releases them for all nodes.
    pub fn set_replicated_height(&mut self, height: Height) {
        if let Some(pruner) = &mut self.pruner {
            pruner.set_replicated_height(height);
        }
    }

    /// Takes the lowest next block of the peers that may still fetch blocks, or `Height::MAX`. While it has space,
    /// the node keeps a bounded number of further segments for them.
    pub fn set_peer_next_height(&mut self, height: Height) {
        if let Some(pruner) = &mut self.pruner {
            pruner.set_peer_next_height(height);
        }
    }

    pub fn get_disk_space(&self) -> Result<Option<DiskSpace>> {
        self.reader
            .log
            .directory
            .disk
            .get_space()
            .add_context("measure", "the data directory")
    }

    /// Updates [`Reader::get_last_backup_time`], which another process sets.
    pub fn read_backup_time(&self) -> Result<()> {
        let mut times = self.reader.log.directory.list_numbers(BACKUP_TIME_NAMES)?;
        *self.reader.last_backup_time.lock() = times.pop().map(Timestamp);
        Ok(())
    }

    /// Reads the files of the missing evidence again, since a read error may have passed.
    pub fn reread_evidence(&self) {
        self.reader.state.history.evidence().reread_missing_views();
    }

    /// Compacts newly sealed segments, saves their tables, and applies the retention to at most
    /// one segment. Returns true if it moved or deleted one.
    pub fn process_sealed_segments(&mut self) -> Result<bool> {
        self.compactor.compact_new_segments()?;
        match (&self.pruner, &mut self.archiver) {
            (Some(pruner), _) => pruner.prune_next_segment(),
            (None, Some(archiver)) => archiver.archive_next_segment(),
            (None, None) => Ok(false),
        }
    }

    /// Verifies the next segment or state file.
    pub fn scrub_next_segment(&mut self) -> Result<ScrubStep> {
        self.scrubber.scrub_next_segment()
    }

    /// If execution waits for a block, or a read has met new damage in one, makes its segment the next
    /// to be scrubbed, and returns true. [`Self::resume_pass`] must follow that step and its repair.
    pub fn prioritize_awaited_block(&mut self) -> bool {
        self.scrubber.prioritize_awaited_block()
    }

    /// Returns to where the pass was before [`Self::prioritize_awaited_block`], so that it skips no segment.
    pub fn resume_pass(&mut self) {
        self.scrubber.resume_pass();
    }

    /// Makes the next scrub step report the blocks before the log again, if the pass has gone beyond them.
    pub fn return_to_backfill(&mut self) {
        self.scrubber.return_to_backfill();
    }

    /// Repairs the `heights` that the scrub has reported, or the end of a long gap. On failure nothing has changed, and the
    /// caller may try another source.
    pub fn repair_blocks(
        &mut self,
        heights: Range<Height>,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        if self.scrubber.is_gap(&heights) {
            (self.repairer).fill_gap(heights.clone(), committee, source)?;
        } else {
            (self.repairer).repair_blocks(None, heights.clone(), committee, source)?;
        }
        self.scrubber.return_to_repair(heights.end);
        if let Some(pruner) = &self.pruner {
            pruner.check_first_height();
        }
        Ok(())
    }

    /// Returns a file of the id log or of the permanent log for [`Self::repair_pages`]. If the executor cannot
    /// open its checkpoint, the first call reads all of them.
    pub fn find_damaged_pages(&mut self) -> Result<Option<DamagedPages>> {
        self.page_repairer.find_damaged_pages()
    }

    /// It changes nothing unless the result is complete.
    pub fn repair_pages(
        &mut self,
        pages: &DamagedPages,
        source: &mut dyn PageSource,
    ) -> Result<PageRepair> {
        self.page_repairer.repair_pages(pages, source)
    }

    /// Does one step of a rebuild if the history, the evidence, the headers or a page file need one, and
    /// block 1 is available. Returns true if the next step can follow at once.
    pub fn rebuild_history(&mut self) -> Result<bool> {
        self.rebuilder.rebuild_history()
    }

    /// Returns the pruned blocks for which the rebuild needs [`Self::execute_pruned_block`] next.
    pub fn list_pruned_blocks(&self) -> Result<Range<Height>> {
        self.rebuilder.list_pruned_blocks()
    }

    /// Executes the rebuild's next block from `source`.
    pub fn execute_pruned_block(
        &mut self,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        self.rebuilder.execute_pruned_block(committee, source)
    }
}
