//! Reads what is left of a data directory or a backup after a disaster. It writes nothing, and the
//! caller must check everything that it returns (T1).

use std::ops::RangeInclusive;
use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, BlockHeader, ClusterFile, Height, NodeId, SignedBatch, SignedProposal,
};

use crate::coverage::Coverage;
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{Result, tolerate_damage};
use crate::headers::HeaderStore;
use crate::identity::read_proven_node;
use crate::journal::Journal;
use crate::layout::{DAMAGE_MARKER_NAME, LOG_DAMAGE_MARKER_NAME, is_store_file};
use crate::log::LogReader;
use crate::outcomes::OutcomeLog;
use crate::staging::open_committed;
use crate::state::{StoredHistory, StoredState, read_checkpoint};

pub struct SurvivingCopy {
    pub disk: Arc<dyn Disk>,
    /// The node that has signed the directory's identity.
    pub node: Option<NodeId>,
    /// Set if the journal and the newest segment have no damage.
    pub is_intact: bool,
    pub journal_records: Vec<Vec<u8>>,
    pub pending_batches: Vec<Arc<SignedBatch>>,
    /// Set if the directory has no file of a ledger.
    pub is_empty: bool,
    log: LogReader,
    headers: HeaderStore,
}

impl SurvivingCopy {
    pub fn open(disk: Arc<dyn Disk>, cluster: &ClusterFile) -> Result<Self> {
        let directory =
            open_committed(&DataDirectory::new(disk.clone(), *cluster.cluster_id(), 0))?;
        let log = LogReader::open(directory.clone(), None)?;
        let scan = log.activate_last_segment()?;
        let sequences = scan.as_ref().map(|scan| scan.sequences).unwrap_or_default();
        let journal = tolerate_damage(Journal::read(&directory, sequences, false))?;
        let pending = scan
            .as_ref()
            .map(|scan| scan.read_pending_batches())
            .transpose()?;
        Ok(Self {
            disk,
            node: read_proven_node(&directory, cluster)?,
            is_intact: journal.is_some()
                && scan.is_some_and(|scan| scan.damage_offset.is_none())
                && !directory.contains_file(DAMAGE_MARKER_NAME)?
                && !directory.contains_file(LOG_DAMAGE_MARKER_NAME)?,
            journal_records: journal.map(|content| content.records).unwrap_or_default(),
            pending_batches: pending
                .into_iter()
                .flatten()
                .map(|(_, batch)| batch)
                .collect(),
            is_empty: !directory
                .list_files()?
                .iter()
                .any(|name| is_store_file(name)),
            log,
            headers: HeaderStore::open(directory)?,
        })
    }

    /// Returns the maximal ranges of stored blocks, in ascending order.
    pub fn list_block_ranges(&self) -> Result<Vec<RangeInclusive<Height>>> {
        self.log.list_block_ranges()
    }

    /// It reads every segment's table and every file of outcomes, but checks no block and no entry.
    pub fn read_coverage(&self) -> Result<Coverage> {
        let directory = &self.log.directory;
        let end_height = self.log.get_last_height() + 1;
        let checkpoint = tolerate_damage(read_checkpoint(directory))?.flatten();
        let checkpoint_height = checkpoint.map_or(0, |checkpoint| checkpoint.height());
        let history = tolerate_damage(StoredHistory::read(directory))?.flatten();
        let lost_height = history.map_or(checkpoint_height, |it| it.checkpoint.lost_height);
        let mut outcomes = OutcomeLog::open(directory.clone())?.read_stored_ranges()?;
        outcomes.insert(checkpoint_height + 1..end_height);
        let block_ranges = self.list_block_ranges()?.into_iter();
        Ok(Coverage {
            end_height,
            blocks: block_ranges.map(|it| *it.start()..it.end() + 1).collect(),
            entries: (lost_height.min(checkpoint_height) + 1..end_height).into(),
            outcomes,
        })
    }

    /// Reads all stored account entries, and fails if a checksum does not match.
    pub fn check_entry_files(&self) -> Result<()> {
        let history = StoredHistory::read(&self.log.directory)?;
        let mut runs = history.iter().flat_map(|history| history.runs.iter());
        runs.try_for_each(|run| run.verify_checksums())
    }

    /// Returns how many entries up to the checkpoint a restore would lack, because no running hash proves them.
    /// It reads the log once per account.
    pub fn count_unproved_entries(&self, cluster: &ClusterFile) -> Result<u64> {
        let directory = &self.log.directory;
        let Some(state) = StoredState::read(directory, cluster)? else {
            return Ok(0);
        };
        let history = tolerate_damage(StoredHistory::read(directory))?.flatten();
        let mut unproved_count = 0u64;
        for account in state.ledger.list_histories() {
            let proved_count = history
                .as_ref()
                .map(|it| it.count_proved_entries(&account, &self.log));
            let proved_count = proved_count.transpose()?.unwrap_or(0);
            unproved_count = unproved_count.saturating_add(account.entry_count - proved_count);
        }
        Ok(unproved_count)
    }

    /// Returns the first and the last block. Those in between may be missing.
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.log.get_first_height()..=self.log.get_last_height()
    }

    pub fn read_proposal(&self, height: Height) -> Option<Arc<SignedProposal>> {
        match self.log.find_block(height) {
            Ok(block) => Some(block.record.proposal),
            Err(_) => self.log.read_segment_start(height.checked_add(1)?).ok()?,
        }
    }

    pub fn read_block(&self, height: Height) -> Option<Block> {
        self.log.read_block(height).ok()
    }

    /// Returns the header of a block that the directory's node has executed, and has no certificate of.
    pub fn read_uncertified_header(&self, height: Height) -> Option<BlockHeader> {
        self.headers.read_header(height).ok()?
    }

    pub fn read_certificate(&self, height: Height) -> Option<Arc<BlockCertificate>> {
        self.log.read_certificate(height).ok()?
    }
}
