//! Offline verification of a data directory or a backup. It writes nothing to either.

mod files;
mod replay;
mod unique_ids;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use dimora_ledger::{InvariantError, Ledger};
use dimora_types::{
    Block, BlockCertificateError, BlockHeader, ClusterFile, Digest, Height, SignedProposal,
    TransferKey,
};
use rayon::prelude::*;
use replay::Replay;

use crate::chain::{ChainError, check_block};
use crate::directory::DataDirectory;
use crate::disk::{Disk, FileDisk};
use crate::error::{IoContext, StorageError};
use crate::executed_block::ExecutedBlock;
use crate::log::LogReader;
use crate::state::Checkpoint;

/// Signatures are checked on all cores, for about this many bytes of blocks at a time.
const GROUP_BYTES: usize = 8 << 20;
const MAX_GROUP_BLOCK_COUNT: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the directory holds no log segment")]
    NoLog,
    #[error("block {height} is invalid: {cause}")]
    Chain { height: Height, cause: ChainError },
    #[error("block {0} holds a request with an invalid signature")]
    ForgedRequest(Height),
    #[error(transparent)]
    Certificate(#[from] BlockCertificateError),
    #[error("the result of block {0} differs from its certificate")]
    WrongResult(Height),
    #[error("the checkpoint differs from the ledger at block {0}")]
    WrongCheckpoint(Height),
    #[error("after block {height}, {cause}")]
    Invariant {
        height: Height,
        cause: InvariantError,
    },
    #[error("block {height} executes transfer {} of bank {} a second time", key.id, key.payer)]
    DuplicateId { height: Height, key: TransferKey },
}

#[derive(Clone)]
pub struct VerifyOptions {
    /// Where archived segments are.
    pub archive: Option<Arc<dyn Disk>>,
    /// Where the replay keeps its indexes: about 100 bytes per transfer in the id window. The
    /// default is the system's temporary directory.
    pub scratch_directory: Option<PathBuf>,
    /// Checks the hash chain's signatures and every request's. It takes most of the time.
    pub checks_signatures: bool,
    /// Checks every checksum of every file, also where replay does not read.
    pub checks_files: bool,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        Self {
            archive: None,
            scratch_directory: None,
            checks_signatures: true,
            checks_files: true,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct LedgerReport {
    pub first_height: Height,
    pub last_height: Height,
    /// The last block with a certificate, which covers all earlier ones.
    pub certified_height: Height,
    pub request_count: u64,
    /// As ordered, so a resent transfer counts again.
    pub transfer_count: u64,
    pub chain_hash: Digest,
    /// The state after the last block. `None` if the log does not start at block 1: such a log
    /// cannot be replayed, so outcomes and the uniqueness of ids are not checked.
    pub state_hash: Option<Digest>,
    /// True if no replay and no certificate confirms the checkpoint's state and id window. A node
    /// that starts on a forged one halts at its first block.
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
    // A running node keeps writing, so the files that refer to the log are read before it.
    let directory = DataDirectory::new(disk.clone(), *cluster.cluster_id(), 0);
    let checkpoint = files::read_checkpoint(&directory, cluster, options.checks_files)?;
    let durable_sequence = if options.checks_files {
        files::check_journal(&directory)?
    } else {
        0
    };
    let log = Arc::new(LogReader::open_disks(
        disk,
        options.archive.clone(),
        cluster,
        0,
    )?);
    let mut report = LedgerReport {
        torn_tail_bytes: files::open_log(&log, durable_sequence, options.checks_files)?,
        first_height: log.get_first_height(),
        last_height: log.get_last_height(),
        ..LedgerReport::default()
    };
    let snapshot = checkpoint
        .as_ref()
        .map(|checkpoint| decode_ledger(checkpoint, cluster))
        .transpose()?;
    let checkpoint_height = snapshot.as_ref().map_or(0, Ledger::height);
    if !(report.first_height - 1..=report.last_height).contains(&checkpoint_height) {
        let missing_height = checkpoint_height.min(report.last_height) + 1;
        return Err(StorageError::MissingBlock(missing_height).into());
    }
    let mut replay = (report.first_height == 1)
        .then(|| Replay::start(&log, cluster, &options))
        .transpose()?;
    report.is_checkpoint_unconfirmed = replay.is_none();
    let mut parent = log.read_segment_start(report.first_height)?;
    let mut next_height = report.first_height;
    while next_height <= report.last_height {
        let blocks = read_group(&log, next_height, report.last_height)?;
        if options.checks_signatures {
            check_signatures(cluster, parent.as_deref(), &blocks)?;
        }
        for block in &blocks {
            let executed = replay
                .as_mut()
                .map(|replay| replay.execute(block))
                .transpose()?;
            let header = executed.as_ref().map(|executed| executed.header);
            let is_certified =
                check_result(&log, cluster, block, header, snapshot.as_ref(), &options)?;
            report.is_checkpoint_unconfirmed &=
                !is_certified || block.height() != checkpoint_height;
            report.add_block(block, header, is_certified);
            executed.inspect(|executed| visit(block, executed));
        }
        if let Some(ledger) = replay.as_ref().map(|replay| replay.executor.ledger()) {
            let height = ledger.height();
            ledger
                .check_invariants()
                .map_err(|cause| VerifyError::Invariant { height, cause })?;
        }
        next_height += blocks.len() as u64;
        parent = blocks.last().map(|block| block.proposal.clone());
    }
    Ok(report)
}

impl LedgerReport {
    fn add_block(&mut self, block: &Block, header: Option<BlockHeader>, is_certified: bool) {
        self.request_count += block.request_count() as u64;
        self.transfer_count += block.transfer_count() as u64;
        self.chain_hash = block.proposal.digest();
        self.state_hash = header.map(|header| header.state_hash);
        if is_certified {
            self.certified_height = block.height();
        }
    }
}

fn decode_ledger(checkpoint: &Checkpoint, cluster: &ClusterFile) -> Result<Ledger, StorageError> {
    Ok(Ledger::decode_snapshot(cluster, &checkpoint.ledger)?)
}

fn read_group(log: &LogReader, first: Height, last: Height) -> Result<Vec<Block>, StorageError> {
    let (mut blocks, mut bytes) = (Vec::new(), 0);
    for height in (first..=last).take(MAX_GROUP_BLOCK_COUNT) {
        let block = log.read_block(height)?;
        bytes += block
            .batches
            .iter()
            .map(|batch| batch.payload_bytes())
            .sum::<usize>();
        blocks.push(block);
        if bytes >= GROUP_BYTES {
            break;
        }
    }
    Ok(blocks)
}

fn check_signatures(
    cluster: &ClusterFile,
    parent: Option<&SignedProposal>,
    blocks: &[Block],
) -> Result<(), VerifyError> {
    let check = |(index, block): (usize, &Block)| {
        let parent = index
            .checked_sub(1)
            .map_or(parent, |index| Some(&blocks[index].proposal));
        let height = block.height();
        check_block(cluster.committee(), parent, block)
            .map_err(|cause| VerifyError::Chain { height, cause })?;
        let is_valid = block
            .batches
            .par_iter()
            .all(|b| b.verify_requests(cluster.cluster_id()));
        if is_valid {
            Ok(())
        } else {
            Err(VerifyError::ForgedRequest(height))
        }
    };
    let first_error = blocks
        .par_iter()
        .enumerate()
        .find_map_first(|item| check(item).err());
    first_error.map_or(Ok(()), Err)
}

/// Compares the block's certificate, its replayed header and the checkpoint, as far as each
/// exists. Returns true if the block has a certificate.
fn check_result(
    log: &LogReader,
    cluster: &ClusterFile,
    block: &Block,
    replayed: Option<BlockHeader>,
    snapshot: Option<&Ledger>,
    options: &VerifyOptions,
) -> Result<bool, VerifyError> {
    let height = block.height();
    let certificate = log.read_certificate(height)?;
    if let Some(certificate) = &certificate {
        if options.checks_signatures {
            certificate.verify(&cluster.committee().at_height(certificate.header.height))?;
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
    Ok(certificate.is_some())
}
