//! Offline verification of a data directory or a backup. It writes nothing to either.

mod blocks;
mod error;
mod files;
mod records;
mod replay;
mod unique_ids;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blocks::count_rolled_back_blocks;
pub(crate) use blocks::{BlockGroups, find_certificate};
use dimora_ledger::Ledger;
use dimora_types::{Block, BlockHeader, ClusterFile, Digest, Height, admit_certificate};
pub use error::VerifyError;
use files::OpenFiles;
pub(crate) use files::open_log;
use records::{check_running_hashes, compare_records};
pub(crate) use replay::{Replay, install_checkpoint};

use crate::backup::{Completeness, check_completeness};
use crate::directory::DataDirectory;
use crate::disk::{Disk, FileDisk};
use crate::error::{IoContext, StorageError};
use crate::executed_block::ExecutedBlock;
use crate::log::LogReader;
use crate::staging::open_committed;
use crate::state::retry_read;

#[derive(Clone)]
pub struct VerifyOptions {
    /// Where archived segments are.
    pub archive: Option<Arc<dyn Disk>>,
    /// Where the replay keeps its indexes: about 100 bytes per transfer in the id window. The
    /// default is the system's temporary directory.
    pub scratch_directory: Option<PathBuf>,
    /// An empty disk to use instead of `scratch_directory`, without threads, as in a simulation.
    pub scratch_disk: Option<Arc<dyn Disk>>,
    /// Checks every request's signature and every certificate. It takes most of the time.
    pub checks_signatures: bool,
    /// Checks every checksum of every file, also where replay does not read.
    pub checks_files: bool,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        Self {
            archive: None,
            scratch_directory: None,
            scratch_disk: None,
            checks_signatures: true,
            checks_files: true,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LedgerReport {
    pub first_height: Height,
    pub last_height: Height,
    /// The blocks before the gaps that snapshots have left. Each range has valid checksums and signatures,
    /// and is one hash chain. No other field counts them.
    pub earlier_ranges: Vec<RangeInclusive<Height>>,
    /// The last block with a certificate under unrevoked keys, which covers all earlier ones.
    pub certified_height: Height,
    /// The blocks after it. Their signatures are valid, but nothing shows that they were committed.
    /// They count in every field whose name does not start with `certified`.
    pub uncertified_block_count: u64,
    /// The blocks after `last_height`, which an earlier era has ordered and a resumption has rolled back. No other
    /// field counts them. If there are any, the history and a checkpoint among them are not checked.
    pub rolled_back_block_count: u64,
    pub certified_request_count: u64,
    pub certified_transfer_count: u64,
    /// The result of the block at `certified_height`.
    pub certified_header: Option<BlockHeader>,
    pub completeness: Completeness,
    pub request_count: u64,
    /// As ordered, so a resent transfer counts again.
    pub transfer_count: u64,
    pub chain_hash: Digest,
    /// The state after the last block. `None` if the log does not start at block 1: such a log
    /// cannot be replayed, so outcomes and the uniqueness of ids are not checked.
    pub state_hash: Option<Digest>,
    /// True if the log does not start at block 1 and no certificate covers the checkpoint. A restore
    /// then needs one from the nodes.
    pub is_checkpoint_unconfirmed: bool,
    /// An unfinished write at the end of the log, which the next start cuts.
    pub torn_tail_bytes: u64,
}

/// Like [`verify_ledger`], for the directory at `path`.
pub fn verify_ledger_directory(
    path: &Path,
    cluster: &ClusterFile,
    options: VerifyOptions,
    visit: impl FnMut(&Block, &ExecutedBlock),
) -> Result<LedgerReport, VerifyError> {
    let disk = FileDisk::open_read_only(path).add_context("open", &path.display().to_string())?;
    verify_ledger(Arc::new(disk), cluster, options, visit)
}

/// Replays the log and checks the hash chain, signatures, certificates, the checkpoint,
/// conservation of money and unique ids. Calls `visit` with each replayed block, in order.
pub fn verify_ledger(
    disk: Arc<dyn Disk>,
    cluster: &ClusterFile,
    options: VerifyOptions,
    mut visit: impl FnMut(&Block, &ExecutedBlock),
) -> Result<LedgerReport, VerifyError> {
    let directory = open_committed(&DataDirectory::new(disk, *cluster.cluster_id(), 0))?;
    let (completeness, manifest) = check_completeness(&directory)?;
    let OpenFiles {
        durable_sequence,
        evidence_views,
        state,
        history,
        log,
        earlier_parts,
    } = retry_read(|| OpenFiles::open(&directory, cluster, &options))?;
    if options.checks_files {
        files::check_derived_files(&directory, state.as_ref(), history.as_ref())?;
    }
    let torn_tail_bytes = open_log(&log, durable_sequence, &manifest)?;
    if options.checks_files {
        for heights in log.list_sealed_ranges() {
            log.scan_segment(heights.start)?.check_sealed()?;
        }
    }
    for (part, gap) in &earlier_parts {
        check_earlier_part(part, gap.start - 1, cluster, &options)?;
    }
    let certified_header = find_certificate(&log, cluster)?.0.map(|it| it.header);
    let certified_height = certified_header.map_or(0, |header| header.height);
    let first_height = log.get_first_height();
    let rolled_back_block_count = count_rolled_back_blocks(&log, cluster.committee())?;
    let last_height = log.get_last_height() - rolled_back_block_count;
    let history = history.filter(|_| rolled_back_block_count == 0);
    // A node's own first blocks may still wait for their certificate.
    if certified_header.is_none() && last_height > 0 && completeness != Completeness::NotABackup {
        return Err(VerifyError::NoCertificate);
    }
    let snapshot = state.as_ref().map(|state| &state.ledger);
    let checkpoint_height = snapshot.map_or(0, Ledger::height);
    if checkpoint_height > log.get_last_height() {
        return Err(StorageError::MissingBlock(log.get_last_height() + 1).into());
    }
    let is_whole = first_height == 1;
    let mut report = LedgerReport {
        first_height,
        last_height,
        earlier_ranges: (earlier_parts.iter())
            .map(|(part, gap)| part.get_first_height()..=gap.start - 1)
            .filter(|range| !range.is_empty())
            .collect(),
        certified_height,
        certified_header,
        uncertified_block_count: last_height - certified_height.max(first_height - 1),
        rolled_back_block_count,
        completeness,
        is_checkpoint_unconfirmed: !is_whole
            && checkpoint_height.max(first_height) > certified_height,
        torn_tail_bytes,
        ..LedgerReport::default()
    };
    let mut replay = if is_whole {
        Some(Replay::start(&log, None, cluster, &options)?)
    } else if report.is_checkpoint_unconfirmed || is_certified(&log, cluster, checkpoint_height)? {
        None
    } else {
        // Only a later block's certificate can confirm the checkpoint.
        Some(Replay::start(&log, state.as_ref(), cluster, &options)?)
    };
    let mut groups = BlockGroups::new(&log, cluster, last_height, options.checks_signatures)?;
    while let Some(blocks) = groups.read_group()? {
        for block in &blocks {
            let is_due = is_whole || block.height() > checkpoint_height;
            let executed = replay
                .as_mut()
                .filter(|_| is_due)
                .map(|it| it.execute(block));
            let executed = executed.transpose()?;
            let header = executed.as_ref().map(|executed| executed.header);
            check_result(&log, cluster, block, header, snapshot, &options)?;
            report.add_block(block, header.filter(|_| is_whole));
            executed.inspect(|executed| visit(block, executed));
        }
        if let Some(ledger) = replay.as_ref().map(|replay| replay.executor.ledger()) {
            let height = ledger.height();
            ledger
                .check_invariants()
                .map_err(|cause| VerifyError::Invariant { height, cause })?;
        }
    }
    match (&mut replay, snapshot, &history) {
        (Some(replay), ..) if is_whole && rolled_back_block_count == 0 => {
            compare_records(
                replay,
                &directory,
                history.as_ref(),
                &evidence_views,
                completeness,
                cluster.committee(),
            )?;
        }
        (_, Some(ledger), Some(history)) => check_running_hashes(history, ledger, &log)?,
        _ => {}
    }
    Ok(report)
}

impl LedgerReport {
    fn add_block(&mut self, block: &Block, header: Option<BlockHeader>) {
        self.request_count += block.request_count() as u64;
        self.transfer_count += block.transfer_count() as u64;
        self.chain_hash = block.proposal.digest();
        self.state_hash = header.map(|header| header.state_hash);
        if block.height() == self.certified_height {
            self.certified_request_count = self.request_count;
            self.certified_transfer_count = self.transfer_count;
        }
    }
}

/// Checks the blocks of `log` up to `last_height`, which a gap separates from the checkpoint.
fn check_earlier_part(
    log: &LogReader,
    last_height: Height,
    cluster: &ClusterFile,
    options: &VerifyOptions,
) -> Result<(), VerifyError> {
    if options.checks_files {
        for first_height in log.list_segments() {
            log.scan_segment(first_height)?.check_sealed()?;
        }
    }
    let mut groups = BlockGroups::new(log, cluster, last_height, options.checks_signatures)?;
    while let Some(blocks) = groups.read_group()? {
        for block in &blocks {
            check_result(log, cluster, block, None, None, options)?;
        }
    }
    Ok(())
}

/// Returns true if block `height` has a certificate of its own under unrevoked keys.
fn is_certified(
    log: &LogReader,
    cluster: &ClusterFile,
    height: Height,
) -> Result<bool, VerifyError> {
    let is_held = height >= log.get_first_height();
    let Some(certificate) = log.read_certificate(height)?.filter(|_| is_held) else {
        return Ok(false);
    };
    let proposal = log.find_block(height)?.record.proposal;
    Ok(admit_certificate(cluster.committee(), &proposal, certificate).is_some())
}

/// Compares the block's certificate, its replayed header and the checkpoint, as far as each exists.
/// A certificate under a revoked key must fit too, though it proves nothing.
fn check_result(
    log: &LogReader,
    cluster: &ClusterFile,
    block: &Block,
    replayed: Option<BlockHeader>,
    snapshot: Option<&Ledger>,
    options: &VerifyOptions,
) -> Result<(), VerifyError> {
    let height = block.height();
    let certificate = log.read_certificate(height)?;
    if let Some(certificate) = &certificate {
        if options.checks_signatures {
            certificate.verify(&cluster.committee().with_all_keys())?;
        }
        if certificate.header.chain_hash != block.proposal.digest()
            || replayed.is_some_and(|header| header != certificate.header)
        {
            return Err(VerifyError::WrongResult(height));
        }
    }
    let header = replayed.or(certificate.as_ref().map(|certificate| certificate.header));
    if let (Some(header), Some(ledger)) = (header, snapshot)
        && ledger.height() == height
        && ledger.state_hash() != header.state_hash
    {
        return Err(VerifyError::WrongCheckpoint(height));
    }
    Ok(())
}
