//! Opens a data directory or a backup at its last certified block, for reading only.
//!
//! The copy is untrusted (T1). Its state counts only if it hashes to that block's certificate, and
//! its history only if execution has derived it or a running hash covers it.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{BlockCertificate, ClusterFile, Height, TransferKey, TransferRecord};

use crate::backup::{CheckedExecution, check_completeness};
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{StorageError, tolerate_damage};
use crate::headers::HeaderStore;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::reader::{Reader, StoreSettings};
use crate::staging::open_committed;
use crate::state::{StoredHistory, StoredState};
use crate::unconfirmed::UnconfirmedHeights;
use crate::verify::{BlockGroups, Replay, VerifyError, VerifyOptions, find_certificate, open_log};

/// What the caller will read. Each scope includes the earlier ones, and takes longer to open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopyScope {
    /// The ledger's state and the blocks.
    State,
    /// The records of the id window and the accounts' entries.
    History,
}

pub struct LedgerCopy {
    pub certificate: Arc<BlockCertificate>,
    /// The blocks after the certificate, which are not read.
    pub uncertified_block_count: u64,
    pub reader: Reader,
    /// A checkpoint at the certified block, which makes a replay unnecessary.
    snapshot: Option<Ledger>,
    replay: Replay,
}

impl LedgerCopy {
    /// Calls `report_height` with each block that it executes.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster: &ClusterFile,
        options: &VerifyOptions,
        scope: CopyScope,
        report_height: impl Fn(Height),
    ) -> Result<Self, VerifyError> {
        // A running node keeps writing, so the files that refer to the log are read before it.
        let directory = open_committed(&DataDirectory::new(disk, *cluster.cluster_id(), 0))?;
        let (_, manifest_height) = check_completeness(&directory)?;
        let mut base = tolerate_damage(StoredState::read(&directory, cluster))?.flatten();
        let history = match scope {
            CopyScope::State => None,
            CopyScope::History => tolerate_damage(StoredHistory::read(&directory))?.flatten(),
        };
        let log = Arc::new(LogReader::open(directory, options.archive.clone())?);
        open_log(&log, 0, manifest_height)?;
        let certificate = (find_certificate(&log, cluster)?.0).ok_or(VerifyError::NoCertificate)?;
        let header = certificate.header;

        let base_height = base.as_ref().map_or(Height(0), |base| base.ledger.height());
        let is_whole = log.get_first_height() == Height(1);
        if !is_whole && base_height > header.height {
            return Err(VerifyError::UncertifiedCheckpoint(base_height));
        }
        // No hash covers the entries of rule version 1, so only a replay can supply them.
        base.take_if(|_| is_whole && (scope == CopyScope::History || base_height > header.height));
        if !is_whole && base.is_none() {
            return Err(StorageError::MissingBlock(Height(1)).into());
        }
        let snapshot = base.take_if(|_| scope == CopyScope::State && base_height == header.height);
        let mut replay =
            Replay::start_with_history(&log, base.as_ref(), history.as_ref(), cluster, options)?;
        let headers = Arc::new(HeaderStore::new(replay.directory.clone()));
        if snapshot.is_none() {
            let mut groups = BlockGroups::new(&log, cluster, header.height, false)?;
            // The certificate of the checkpoint's own block can prove its state.
            groups.skip_to(replay.executor.ledger().height())?;
            let mut execution =
                CheckedExecution::new(&mut replay.executor, cluster.committee(), &headers);
            while let Some(blocks) = groups.read_group()? {
                for block in &blocks {
                    execution.derive_entries(block, &log)?;
                    report_height(block.height());
                }
            }
        }

        let reader = Reader {
            id_view: Arc::default(),
            state: replay.executor.readable_state().clone(),
            headers,
            unconfirmed: Arc::new(UnconfirmedHeights::open(
                replay.directory.clone(),
                Height(0),
            )?),
            damaged_ranges: Arc::default(),
            last_backup_time: Arc::default(),
            settings: Arc::new(StoreSettings {
                cluster: cluster.clone(),
                options: StoreOptions::default(),
            }),
            log,
        };
        let copy = Self {
            certificate,
            uncertified_block_count: reader.get_last_height() - header.height,
            reader,
            snapshot: snapshot.map(|state| state.ledger),
            replay,
        };
        if copy.ledger().state_hash() != header.state_hash {
            return Err(VerifyError::WrongResult(header.height));
        }
        Ok(copy)
    }

    /// The state after the certified block.
    pub fn ledger(&self) -> &Ledger {
        (self.snapshot.as_ref()).unwrap_or(self.replay.executor.ledger())
    }

    /// Needs [`CopyScope::History`].
    pub fn find_record(
        &mut self,
        key: &TransferKey,
    ) -> Result<Option<TransferRecord>, StorageError> {
        self.replay.executor.find_record(key)
    }
}
