//! Rebuilds the account history, the evidence, the headers, the outcomes and damaged pages of the id log by a second
//! execution of the log from block 1.
//!
//! The running history keeps serving what it has, and is replaced once the second execution has
//! reached the end of the log. A restart begins again. After a result that the ledger contradicts, the node
//! takes what it lacks from the peers instead.
//!
//! A node that prunes executes the older blocks as a peer supplies them, and stores none. They prove
//! nothing until their hash chain has reached the log, so the execution gives no header before that.

use std::ops::Range;
use std::sync::atomic::Ordering;

use dimora_types::{ChainError, Committee, Height};

use super::repair_source::{RepairError, RepairSource};
use super::result_checker::Agreement;
use super::second_execution::SecondExecution;
use crate::error::Result;
use crate::reader::Reader;

const STEP_BLOCK_COUNT: Height = 64;
const SPACE_CHECK_BLOCK_COUNT: Height = 1024;

pub(super) struct HistoryRebuilder {
    reader: Reader,
    rebuild: Option<SecondExecution>,
}

impl HistoryRebuilder {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader,
            rebuild: None,
        }
    }

    pub fn rebuild_history(&mut self) -> Result<bool> {
        let reader = &self.reader;
        let is_incomplete = reader.lacks_derived_history()
            || self.has_damaged_pages()
            || reader.headers.has_lost_headers.load(Ordering::Relaxed);
        let can_start = self.is_block_available(1)
            && reader.log.list_gaps().is_empty()
            && !reader.state.damage.has_rebuild_diverged();
        // After an error the rebuild is dropped, and the next call starts another.
        let mut rebuild = match self.rebuild.take() {
            Some(rebuild) => rebuild,
            None if is_incomplete && can_start => SecondExecution::start(reader)?,
            None => return Ok(false),
        };
        let height = rebuild.height();
        // A peer may have supplied the damaged pages, or a read error may have passed.
        if !is_incomplete || !self.is_block_available(height + 1) {
            rebuild.abandon()?;
            return Ok(false);
        }
        let is_linked = match height + 1 < reader.get_first_height() {
            true => None,
            false => rebuild.link_to_log(reader)?,
        };
        if is_linked == Some(false) {
            tracing::warn!("a peer has supplied forged blocks, so the rebuild starts again");
            rebuild.abandon()?;
            return Ok(false);
        }
        if is_linked.is_none()
            || height % SPACE_CHECK_BLOCK_COUNT < STEP_BLOCK_COUNT && !rebuild.has_space()?
        {
            self.rebuild = Some(rebuild);
            return Ok(false);
        }
        let last_height = reader.get_last_height();
        let step_height = last_height.min(height + STEP_BLOCK_COUNT);
        let has_advanced = rebuild.execute_log(reader, step_height, step_height == last_height)?;
        let is_at_end = has_advanced && step_height == last_height;
        match rebuild.get_agreement() {
            Agreement::Diverged(height) => {
                tracing::warn!(
                    height,
                    "the rebuild's result of this block differs from the ledger's, so the node fetches what it lacks from the peers"
                );
                reader.state.damage.record_diverged_rebuild();
                rebuild.abandon()?;
                return Ok(false);
            }
            // The next block that the node executes decides it.
            Agreement::Disputed if is_at_end => {
                self.rebuild = Some(rebuild);
                return Ok(false);
            }
            _ => {}
        }
        if is_at_end {
            // It writes a checkpoint, which must not flush the history that is replaced below.
            rebuild.repair_id_log(reader)?;
        }
        if is_at_end && rebuild.replace_history(reader)? {
            reader.state.damage.postpone_rebuilds();
            rebuild.remove_files()?;
            tracing::info!("the account history and the evidence are rebuilt");
            return Ok(false);
        }
        self.rebuild = Some(rebuild);
        Ok(has_advanced)
    }

    fn has_damaged_pages(&self) -> bool {
        let files = self.reader.state.checkpoint.list_page_files();
        (files.iter()).any(|file| self.reader.state.damage.is_rebuild_due(file.id()))
    }

    /// A node that keeps its history waits until its scrub has fetched the block.
    fn is_block_available(&self, height: Height) -> bool {
        let oldest_peer_height = self.reader.state.retention.get_oldest_peer_height();
        height >= self.reader.get_first_height()
            || !self.reader.state.retention.keeps_history()
                && oldest_peer_height.is_some_and(|oldest_height| oldest_height <= height)
    }

    pub fn list_pruned_blocks(&self) -> Result<Range<Height>> {
        let Some(rebuild) = &self.rebuild else {
            return Ok(0..0);
        };
        let start = rebuild.height() + 1;
        let end = (self.reader.get_first_height()).min(start + SPACE_CHECK_BLOCK_COUNT);
        Ok(if start < end && rebuild.has_space()? {
            start..end
        } else {
            0..0
        })
    }

    /// The rebuild ends if the block contradicts the previous one, since either may be forged.
    pub fn execute_pruned_block(
        &mut self,
        committee: &Committee,
        source: &mut dyn RepairSource,
    ) -> Result<(), RepairError> {
        let Some(mut rebuild) = self.rebuild.take() else {
            return Ok(());
        };
        let result =
            rebuild.execute_fetched_block(self.reader.get_first_height(), committee, source);
        match &result {
            Err(RepairError::Storage(_)) => {}
            Err(RepairError::Chain { cause, .. }) if *cause == ChainError::WrongParent => {
                rebuild.abandon()?
            }
            _ => self.rebuild = Some(rebuild),
        }
        result
    }
}
