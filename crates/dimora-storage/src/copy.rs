//! Opens a data directory or a backup at its last certified block, for reading only.
//!
//! The copy is untrusted (T1). Its state counts only if it hashes to that block's certificate, and
//! its history only if execution has derived it or a running hash covers it.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{BankId, BlockCertificate, ClusterFile, Height};

use crate::backup::{CheckedExecution, check_completeness};
use crate::directory::DataDirectory;
use crate::disk::Disk;
use crate::error::{StorageError, tolerate_damage};
use crate::executor::Executor;
use crate::headers::HeaderStore;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::outcomes::OutcomeLog;
use crate::reader::{Reader, StoreSettings};
use crate::staging::open_committed;
use crate::state::{StoredHistory, StoredState, retry_read};
use crate::verify::{BlockGroups, Replay, VerifyError, VerifyOptions, find_certificate, open_log};

/// Proving an entry by its running hash takes about as long as deriving this many by a replay.
const PROOF_COST_FACTOR: u64 = 16;

/// What the caller will read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopyScope<'a> {
    /// The ledger's state, its records and the blocks.
    State,
    /// The accounts' entries too, which takes longer to open.
    History,
    /// The same, for the bank with this name, BIC or id alone.
    BankHistory(&'a str),
}

pub struct LedgerCopy {
    pub certificate: Arc<BlockCertificate>,
    /// The blocks after the certificate, which are not read.
    pub uncertified_block_count: u64,
    pub reader: Reader,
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
        let directory =
            open_committed(&DataDirectory::new(disk.clone(), *cluster.cluster_id(), 0))?;
        let (_, manifest) = check_completeness(&directory)?;
        let (mut base, history, log) = retry_read(|| {
            let base = tolerate_damage(StoredState::read(&directory, cluster))?.flatten();
            let history = match scope {
                CopyScope::State => None,
                _ => tolerate_damage(StoredHistory::read(&directory))?.flatten(),
            };
            let log = Arc::new(LogReader::open(directory.clone(), options.archive.clone())?);
            log.select_archived_segments()?;
            log.split_at_gaps()?;
            // The node may prune while the caller reads.
            log.pin_segments(log.list_segments())?;
            match &base {
                Some(base) if base.ledger.height() + 1 < log.get_first_height() => {
                    Err(StorageError::MissingBlock(base.ledger.height() + 1))
                }
                _ => Ok((base, history, log)),
            }
        })?;
        open_log(&log, 0, &manifest)?;
        let certificate = (find_certificate(&log, cluster)?.0).ok_or(VerifyError::NoCertificate)?;
        let last_height = certificate.header.height;

        let base_height = base.as_ref().map_or(0, |base| base.ledger.height());
        let bank = match (scope, &base) {
            (CopyScope::BankHistory(alias), Some(base)) => find_bank(&base.ledger, alias),
            _ => None,
        };
        if log.is_replayable() {
            let is_base_sufficient = match (&base, &history, bank) {
                (Some(base), Some(history), Some(bank)) => {
                    can_skip_replay(&base.ledger, history, bank, &log)?
                }
                _ => scope == CopyScope::State,
            };
            base.take_if(|_| !is_base_sufficient || base_height > last_height);
        } else if base_height > last_height {
            return Err(VerifyError::UncertifiedCheckpoint(base_height));
        } else if base.is_none() {
            return Err(StorageError::MissingBlock(1).into());
        }
        let mut replay = Replay::start_with_history(
            &log,
            base.as_ref(),
            history.as_ref(),
            bank,
            cluster,
            options,
        )?;
        let headers = HeaderStore::open(replay.directory.clone())?;
        let mut groups = BlockGroups::new(&log, cluster, last_height, false)?;
        groups.skip_to(replay.executor.ledger().height() + 1)?;
        let mut execution =
            CheckedExecution::new(&mut replay.executor, cluster.committee(), &headers);
        while let Some(blocks) = groups.read_group()? {
            for block in &blocks {
                execution.execute_block(block, None)?;
                report_height(block.height());
            }
        }
        if replay.executor.ledger().state_hash() != certificate.header.state_hash {
            return Err(VerifyError::WrongResult(last_height));
        }
        if let (CopyScope::BankHistory(alias), Some(_)) = (scope, bank)
            && find_bank(replay.executor.ledger(), alias) != bank
        {
            // The alias has passed to another bank since the checkpoint.
            return Self::open(disk, cluster, options, CopyScope::History, report_height);
        }
        Ok(Self {
            certificate,
            uncertified_block_count: log.get_last_height() - last_height,
            reader: Reader {
                log,
                state: replay.executor.shared_state().clone(),
                headers: Arc::new(headers),
                outcomes: OutcomeLog::open(replay.directory.clone())?,
                last_backup_time: Arc::default(),
                settings: Arc::new(StoreSettings {
                    cluster: cluster.clone(),
                    options: StoreOptions::default(),
                    archive_disk: None,
                }),
            },
            replay,
        })
    }

    /// The state after the certified block.
    pub fn executor(&mut self) -> &mut Executor {
        &mut self.replay.executor
    }
}

fn find_bank(ledger: &Ledger, alias: &str) -> Option<BankId> {
    ledger.directory().find_bank(alias).map(|bank| bank.id)
}

/// Returns true if the running hashes prove all entries of `bank`, and in less time than a replay would take. They do
/// not cover the entries of rule version 1.
fn can_skip_replay(
    ledger: &Ledger,
    history: &StoredHistory,
    bank: BankId,
    log: &LogReader,
) -> Result<bool, StorageError> {
    let mut accounts: Vec<_> = ledger.list_histories().collect();
    let total_count = (accounts.iter()).fold(0, |sum, it| it.entry_count.saturating_add(sum));
    accounts.retain(|account| account.bank == bank);
    for account in &accounts {
        if account.entry_count > total_count / PROOF_COST_FACTOR
            || !history.is_account_proved(account, log)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}
