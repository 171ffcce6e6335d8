//! Reads for peers and banks, from any thread. Nothing that it returns can change later.

mod block_content;
mod coverage;
mod details;
mod health;
mod history;
mod pruning;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{
    AccountEntry, Block, BlockCertificate, BlockHeader, ClusterFile, Digest, Height, PageList,
    PageRange, SignedCommand, SignedProposal, Timestamp,
};
use parking_lot::Mutex;

use crate::disk::TimeoutDisk;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::headers::HeaderStore;
use crate::ids::{PageFile, PageFileId};
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::outcomes::{BlockRecord, OutcomeLog};
use crate::state::SharedState;

#[derive(Clone)]
pub struct Reader {
    pub(crate) log: Arc<LogReader>,
    pub(crate) state: Arc<SharedState>,
    pub(crate) headers: Arc<HeaderStore>,
    pub(crate) outcomes: Arc<OutcomeLog>,
    pub(crate) settings: Arc<StoreSettings>,
    pub(crate) last_backup_time: Arc<Mutex<Option<Timestamp>>>,
}

/// What the store was opened with.
pub(crate) struct StoreSettings {
    pub cluster: ClusterFile,
    pub options: StoreOptions,
    /// The archive of `options`, if its calls run on other threads.
    pub archive_disk: Option<Arc<TimeoutDisk>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryPage {
    Entries(Vec<AccountEntry>),
    /// Some of the entries do not exist, are not executed yet, or have a read error that may pass.
    NotReady,
    /// Some of the entries are pruned or damaged on this node.
    Unavailable,
}

impl Reader {
    /// The height of the oldest block that the log is meant to hold.
    pub fn get_first_height(&self) -> Height {
        self.log.get_first_height()
    }

    /// Like [`Self::get_first_height`], without the blocks before a gap that a snapshot has left. It is the
    /// height that the node announces.
    pub fn get_contiguous_first_height(&self) -> Height {
        self.log.get_contiguous_first_height()
    }

    /// Returns true if the node lacks `heights` without damage: they precede its log, or a snapshot has skipped them.
    pub fn is_backfill(&self, heights: &Range<Height>) -> bool {
        heights.end <= self.get_first_height() || self.log.is_in_gap(heights.start)
    }

    /// Returns the maximal ranges of stored blocks, in ascending order. It reads every segment's table.
    pub fn list_block_ranges(&self) -> Result<Vec<RangeInclusive<Height>>> {
        self.log.list_block_ranges()
    }

    /// The height of the newest durable block.
    pub fn get_last_height(&self) -> Height {
        self.log.get_last_height()
    }

    /// Returns `None` if the block is not durable yet, pruned or damaged.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>> {
        match self.log.read_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => {
                tolerate_damage(result.inspect_err(|it| self.log.report_read_error(height, it)))
            }
        }
    }

    /// Returns the copy of the command with `digest` in block `height` that has the most signatures.
    pub fn read_command(&self, height: Height, digest: &Digest) -> Result<Option<SignedCommand>> {
        let block = self.read_block(height)?;
        let commands = block.iter().flat_map(Block::list_commands);
        let copies = commands.filter(|command| command.compute_digest() == *digest);
        Ok(copies.max_by_key(|command| command.signatures.len()))
    }

    /// Returns `None` if a record is missing. If its block is in the log and was executed, the node then
    /// derives or fetches it again.
    pub fn read_outcomes(&self, heights: Range<Height>) -> Result<Option<Vec<Arc<BlockRecord>>>> {
        let records = self.outcomes.read_records(heights.clone())?;
        let next_height = heights.start + records.len() as Height;
        Ok((next_height == heights.end).then_some(records))
    }

    /// Returns the proposal at `height` if the contiguous log starts after it. A peer needs it to store the first block.
    pub fn read_start_proposal(&self, height: Height) -> Result<Option<Arc<SignedProposal>>> {
        let first_height = self.get_contiguous_first_height();
        if height != first_height - 1 {
            return Ok(None);
        }
        Ok(tolerate_damage(self.log.read_segment_start(first_height))?.flatten())
    }

    /// Like [`Self::read_block`], without reading the block's batches.
    pub fn read_proposal(&self, height: Height) -> Result<Option<Arc<SignedProposal>>> {
        match self.log.find_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => Ok(tolerate_damage(result)?.map(|block| block.record.proposal)),
        }
    }

    /// Returns the pages of `range` whose checksums are right, for a peer's repair. It needs no usable
    /// checkpoint, so nodes that all wait for pages still supply each other.
    pub fn read_pages(&self, range: &PageRange) -> Result<PageList> {
        let id = PageFileId {
            log: range.log,
            first_page_number: range.generation_start,
        };
        // They are listed first, since a later page may be incomplete when it is read.
        let listed_files = self.state.checkpoint.list_page_files();
        let file = match PageFile::open_unlisted(&self.log.directory, id) {
            Err(error) if error.is_damage() => return Ok(PageList::default()),
            result => result?,
        };
        let pages = file.read_intact_pages(range.list_numbers())?;
        if let Some(listed) = listed_files.iter().find(|it| it.id() == id) {
            let mut numbered_pages = range.list_numbers().zip(&pages);
            if numbered_pages
                .any(|(number, page)| page.is_empty() && listed.pages.contains(&number))
            {
                self.state.damage.insert_page_file(id);
            }
        }
        Ok(PageList(pages))
    }

    /// Has the executor write a checkpoint in its next [`crate::Executor::finish_block`], so that [`Self::read_pages`] has the newest pages.
    pub fn request_checkpoint(&self) {
        self.state.checkpoint.request();
    }

    /// A block may have no certificate. A later block's certificate covers it.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        self.log.read_certificate(height)
    }

    /// Returns the header of a block in the log if this node's execution has given it (T2). Otherwise
    /// it has the header derived, by an execution from block 1.
    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        self.look_up_header(height, || {
            (self.headers.has_lost_headers).store(true, Ordering::Relaxed)
        })
    }

    /// Like [`Self::read_header`], but a missing header starts no execution.
    pub(crate) fn find_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        self.look_up_header(height, || {})
    }

    fn look_up_header(
        &self,
        height: Height,
        report_loss: impl FnOnce(),
    ) -> Result<Option<BlockHeader>> {
        let read_confirmed = || -> Result<_> {
            // A repair lists a height before it stores the certificate.
            let mut certificate = self.read_certificate(height)?;
            if self.headers.is_unconfirmed(height) {
                certificate = self.log.read_committed_certificate(height)?;
            }
            Ok(certificate.map(|it| it.header))
        };
        if let Some(header) = read_confirmed()? {
            return Ok(Some(header));
        }
        if !(self.get_first_height()..=self.get_last_height()).contains(&height) {
            return Ok(None);
        }
        let is_executed = height <= self.state.checkpoint.get_height();
        let Some(header) = self.headers.read_header(height)? else {
            // A checkpoint drops the header once the certificate has arrived.
            let header = read_confirmed()?;
            if header.is_none() && is_executed {
                report_loss();
            }
            return Ok(header);
        };
        // Recovery may have set aside the block that gave this header.
        let block = tolerate_damage(self.log.find_block(height))?;
        let digest = block.map(|block| block.record.proposal.digest());
        Ok((digest == Some(header.chain_hash)).then_some(header))
    }
}
