//! Builds a data directory from a copy that anyone may have written (T1).
//!
//! It keeps the blocks up to the last one that is certified under unrevoked keys, writes them anew,
//! and derives the state by executing them: from block 1, or from the copy's checkpoint, which counts
//! only if the result has the certified state hash. Nothing is visible before that comparison.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use dimora_types::{
    BlockCertificate, BlockCertificateError, ClusterFile, Digest, Height, Tip, admit_certificate,
};

use super::divergence::{Divergence, find_divergence};
use super::earlier_blocks::restore_earlier_blocks;
use super::execution::CheckedExecution;
use super::manifest::{Completeness, check_completeness};
use super::options::check_cancellation;
use super::previous::PreviousDirectory;
use crate::commit::Sequences;
use crate::directory::DataDirectory;
use crate::disk::{Disk, RetryingDisk, check_space};
use crate::error::{StorageError, tolerate_damage};
use crate::executor::Executor;
use crate::headers::HeaderStore;
use crate::identity::{Purpose, write_identity};
use crate::layout::{
    DAMAGE_MARKER_NAME, IDENTITY_NAME, JOURNAL_NAME, MANIFEST_NAME, SEGMENT_NAMES,
    is_kept_by_restore, is_store_file,
};
use crate::log::{LogAppender, LogReader};
use crate::options::StoreOptions;
use crate::outcomes::OutcomeLog;
use crate::staging::{RetiredFiles, Staging, finish_commit, is_uncommitted, open_committed};
use crate::state::{StateSource, StoredHistory, StoredState, import_history};
use crate::verify::{BlockGroups, VerifyError, find_certificate, install_checkpoint, open_log};

/// The node serves no earlier entry until it has caught up on these steps. So only a resumption uses
/// them (`journal/resumption.md`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeferredWork {
    None,
    /// The account history, if the copy starts at block 1. Checking it reads the log once per account.
    History,
    /// That and the blocks of lost or damaged segments before the checkpoint, which become gaps.
    DamagedBlocks,
}

#[derive(Clone)]
pub struct RestoreOptions<'a> {
    pub store: StoreOptions,
    /// Executes from block 1 if the copy starts there, and checks the banks' signatures. Otherwise
    /// the restore relies on the certificate for both.
    pub checks_every_block: bool,
    /// What a restore from the copy's checkpoint leaves to the node's background work.
    pub deferred: DeferredWork,
    /// Asks the nodes for a certificate of a block. It is called only if the copy's do not suffice.
    pub fetch_certificate: &'a dyn Fn(Height) -> Option<BlockCertificate>,
    /// Tells whether the state with this hash follows this block. It is called for the checkpoint of a copy
    /// without block 1, if no certificate covers that.
    pub is_trusted_state: &'a dyn Fn(Tip, &Digest) -> bool,
    pub report_height: &'a dyn Fn(Height),
    /// The data directory on which the node last voted. Its journal, its later blocks and its pending
    /// batches are carried over, so that the node votes at once.
    pub previous: Option<Arc<dyn Disk>>,
    /// Setting it ends the work with [`StorageError::Cancelled`].
    pub is_cancelled: Arc<AtomicBool>,
}

impl Default for RestoreOptions<'_> {
    fn default() -> Self {
        Self {
            store: StoreOptions::default(),
            checks_every_block: true,
            deferred: DeferredWork::None,
            fetch_certificate: &|_| None,
            is_trusted_state: &|_, _| false,
            report_height: &|_| {},
            previous: None,
            is_cancelled: Arc::default(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct RestoreReport {
    pub first_height: Height,
    /// The last restored block, which a certificate covers.
    pub last_height: Height,
    /// The later blocks of the copy, which no certificate under unrevoked keys covers.
    pub cut_block_count: u64,
    /// The restored blocks before a gap from a snapshot, which `first_height` follows.
    pub earlier_block_count: u64,
    /// The other blocks before that gap, which are damaged or which no certificate covers.
    pub omitted_block_count: u64,
    /// The blocks after `last_height` from the previous data directory, or `None` without one.
    pub carried_block_count: Option<u64>,
    /// Present if the previous data directory has executed a block with another result.
    pub divergence: Option<Divergence>,
    /// The height of the copy's checkpoint if execution started there, and otherwise 0.
    pub checkpoint_height: Height,
    pub is_certificate_from_peers: bool,
    /// The accounts whose history in the copy contradicts the state hash.
    pub forged_history_count: u64,
    pub completeness: Completeness,
    pub segment_count: u64,
    pub copied_bytes: u64,
}

/// Restores `source` into the empty `target`, which stays empty on any failure.
pub fn restore_backup(
    source: Arc<dyn Disk>,
    target: Arc<dyn Disk>,
    cluster: &ClusterFile,
    options: &RestoreOptions<'_>,
) -> Result<RestoreReport, VerifyError> {
    let target = DataDirectory::new(target, *cluster.cluster_id(), options.store.seed);
    // The refusal below must mean that an earlier run has finished.
    finish_commit(&target)?;
    let mut names = target.list_files()?;
    names.retain(|name| !is_uncommitted(name) && !is_kept_by_restore(name));
    if let Some(name) = names.pop() {
        return Err(StorageError::NonEmptyTarget(name).into());
    }
    let source = open_committed(&target.with_disk(RetryingDisk::wrap_backup(source)))?;
    let staging = Staging::begin(&target)?;
    let report = build_directory(&source, &staging.files, cluster, options)?;
    staging.commit(&RetiredFiles::default())?;
    Ok(report)
}

/// Restores a copy that was put in the place of a data directory. Those of its files that hold
/// something which the result lacks get the suffix `.damaged`.
pub(crate) fn restore_in_place(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    options: &StoreOptions,
) -> Result<RestoreReport, VerifyError> {
    let staging = Staging::begin(directory)?;
    let options = RestoreOptions {
        store: options.clone(),
        ..RestoreOptions::default()
    };
    let report = build_directory(directory, &staging.files, cluster, &options)?;
    let first_heights = directory.list_numbers(SEGMENT_NAMES)?;
    let last_kept = first_heights
        .iter()
        .rfind(|it| **it <= report.last_height + 1);
    let is_superseded = |name: &String| match SEGMENT_NAMES.parse_name(name) {
        Some(height) if height < report.first_height => report.omitted_block_count == 0,
        Some(height) => report.cut_block_count == 0 || Some(&height) < last_kept,
        None if name == MANIFEST_NAME || name.starts_with(IDENTITY_NAME) => true,
        None => report.checkpoint_height == 0 && !name.starts_with(JOURNAL_NAME),
    };
    let mut names = directory.list_files()?;
    names.retain(|name| is_store_file(name) || name.starts_with(IDENTITY_NAME));
    let (removed_names, quarantined_names) = names.into_iter().partition(is_superseded);
    staging.commit(&RetiredFiles {
        removed_names,
        quarantined_names,
    })?;
    Ok(report)
}

fn build_directory(
    source: &DataDirectory,
    target: &DataDirectory,
    cluster: &ClusterFile,
    options: &RestoreOptions<'_>,
) -> Result<RestoreReport, VerifyError> {
    let (completeness, manifest) = check_completeness(source)?;
    let add_retries = |disk| RetryingDisk::wrap_disk(disk, options.store.read_error_timeout);
    let previous = options.previous.clone().map(add_retries);
    let previous = previous.map(|disk| PreviousDirectory::open(target.with_disk(disk)));
    let previous = previous.transpose()?;
    let log = Arc::new(LogReader::open(source.clone(), None)?);
    let earlier_parts = match options.deferred {
        DeferredWork::DamagedBlocks => log.split_at_damage()?,
        _ => log.split_at_gaps()?,
    };
    // No hash chain ties the source's segments before a gap to a certificate.
    let dropped_heights = log.exclude_segments_before_archived()?;
    let first_height = log.get_first_height();
    if !dropped_heights.is_empty() {
        return Err(StorageError::UnarchivedSegments(dropped_heights).into());
    }
    let has_first_block = first_height == 1;
    let mut state = match StoredState::read(source, cluster) {
        _ if first_height == 1 && options.checks_every_block => None,
        result => result?,
    };
    open_log(&log, 0, &manifest)?;
    for heights in log.list_sealed_ranges() {
        log.scan_segment(heights.start)?.check_damage()?;
    }

    let required_height = match &state {
        _ if first_height == 1 => 0,
        Some(state) => state.ledger.height().max(first_height),
        None => return Err(StorageError::MissingBlock(1).into()),
    };
    // Without a certificate that covers the checkpoint, the restore has to execute from block 1.
    let desired_height = match (&state, options.deferred) {
        (Some(state), DeferredWork::History) => state.ledger.height().max(required_height),
        _ => required_height,
    };
    let (certificate, is_certificate_from_peers) =
        find_anchor(&log, cluster, desired_height, options)?;
    let mut anchor = certificate.map(Anchor::from);
    if anchor.as_ref().map_or(0, |anchor| anchor.tip.height) < required_height {
        let trusted = state
            .as_ref()
            .and_then(|it| find_trusted_anchor(it, &log, options));
        anchor = Some(trusted.ok_or(VerifyError::UncertifiedCheckpoint(required_height))?);
    }
    let last_height = anchor.as_ref().map_or(0, |anchor| anchor.tip.height);
    let carried_bytes = previous.as_ref().map(|it| it.measure_blocks(last_height));
    let required_bytes = source.measure_files(is_store_file)? + carried_bytes.unwrap_or(Ok(0))?;
    check_space(&*target.disk, required_bytes, None)?;
    state.take_if(|state| state.ledger.height() > last_height);
    let mut report = RestoreReport {
        first_height,
        last_height,
        cut_block_count: log.get_last_height() - last_height,
        checkpoint_height: state.as_ref().map_or(0, |state| state.ledger.height()),
        is_certificate_from_peers,
        completeness,
        ..RestoreReport::default()
    };

    let state_source = StateSource::open(target.clone(), cluster, &options.store)?;
    if let Some(state) = &state {
        install_checkpoint(state, &log, target, &options.store)?;
        let mut stored = tolerate_damage(StoredHistory::read(source))?.flatten();
        stored.take_if(|_| options.deferred != DeferredWork::None && has_first_block);
        let shared = &state_source.shared;
        report.forged_history_count =
            import_history(stored.as_ref(), &state.ledger, None, &log, shared)?;
    }
    let target_log = Arc::new(LogReader::open(target.clone(), None)?);
    let mut executor = Executor::open(target_log, state_source)?;
    executor.certified_log.log = log.clone();
    if executor.ledger().height() != report.checkpoint_height {
        return Err(VerifyError::WrongCheckpoint(report.checkpoint_height));
    }
    if let Some(anchor) = &anchor {
        copy_blocks(&log, target, anchor, &mut executor, cluster, options)?;
        if executor.ledger().state_hash() != anchor.state_hash {
            return Err(VerifyError::WrongCheckpoint(report.checkpoint_height));
        }
    }
    if let Some(owner) = &options.store.owner {
        owner.check_key(cluster, executor.ledger().directory())?;
    }
    if let Some(previous) = &previous {
        report.divergence =
            find_divergence(&previous.log, &log, &mut executor, target, cluster, options)?;
    }
    executor.write_checkpoint()?;
    let last_proposal = executor.last_proposal().cloned();
    drop(executor);
    let earlier = restore_earlier_blocks(&earlier_parts, target, cluster, options)?;
    report.earlier_block_count = earlier.restored_count;
    report.omitted_block_count = earlier.omitted_count;
    if !earlier.gap_starts.is_empty() {
        LogReader::open(target.clone(), None)?.write_gaps(earlier.gap_starts)?;
    }
    if let Some(mut previous) = previous {
        previous.has_diverged = report.divergence.is_some();
        report.carried_block_count = Some(previous.carry_over(target, last_proposal, options)?);
    } else {
        LogAppender::create(target, last_proposal)?.publish(target, Sequences::default())?;
        target.write_value(DAMAGE_MARKER_NAME, &last_height)?;
    }
    target.remove_temporary_files()?;
    write_identity(target, Purpose::Data, cluster, None)?;
    report.segment_count = target.list_numbers(SEGMENT_NAMES)?.len() as u64;
    report.copied_bytes = target.measure_files(is_store_file)?;
    Ok(report)
}

/// The last block to keep, and the state that must follow it.
struct Anchor {
    tip: Tip,
    state_hash: Digest,
    certificate: Option<Arc<BlockCertificate>>,
}

impl From<Arc<BlockCertificate>> for Anchor {
    fn from(certificate: Arc<BlockCertificate>) -> Self {
        let header = certificate.header;
        Self {
            tip: Tip {
                height: header.height,
                digest: header.chain_hash,
            },
            state_hash: header.state_hash,
            certificate: Some(certificate),
        }
    }
}

fn find_trusted_anchor(
    state: &StoredState,
    log: &LogReader,
    options: &RestoreOptions<'_>,
) -> Option<Anchor> {
    let block = log.find_block(state.ledger.height()).ok()?;
    let (tip, state_hash) = (block.record.proposal.tip(), state.ledger.state_hash());
    (options.is_trusted_state)(tip, &state_hash).then_some(Anchor {
        tip,
        state_hash,
        certificate: None,
    })
}

/// Returns the certificate of the last block to keep, and true if the peers have supplied it. They
/// are asked if a later block has a certificate that does not count, or if `required_height` is not
/// covered.
fn find_anchor(
    log: &LogReader,
    cluster: &ClusterFile,
    required_height: Height,
    options: &RestoreOptions<'_>,
) -> Result<(Option<Arc<BlockCertificate>>, bool), VerifyError> {
    let (anchor, claimed_height) = find_certificate(log, cluster)?;
    let anchor_height = anchor.as_ref().map_or(0, |anchor| anchor.header.height);
    let last_height = log.get_last_height();
    let mut heights = vec![last_height, claimed_height, required_height];
    heights.retain(|height| (anchor_height + 1..=last_height).contains(height));
    heights.sort_unstable_by_key(|height| std::cmp::Reverse(*height));
    heights.dedup();
    if claimed_height.max(required_height) > anchor_height {
        for height in heights {
            let proposal = log.find_block(height)?.record.proposal;
            let fetched = (options.fetch_certificate)(height).map(Arc::new);
            let admitted =
                fetched.and_then(|it| admit_certificate(cluster.committee(), &proposal, it));
            if admitted.is_some() {
                return Ok((admitted, true));
            }
        }
    }
    // Such a block is certified once the cluster file's updates count, so it must not be cut.
    for height in anchor_height.max(log.get_first_height() - 1) + 1..=claimed_height {
        let result = log
            .read_certificate(height)?
            .map(|it| it.verify(cluster.committee()));
        if let Some(Err(error @ BlockCertificateError::UnprovenKey { .. })) = result {
            return Err(error.into());
        }
    }
    Ok((anchor, false))
}

/// Writes the blocks up to `anchor` into segments with the same boundaries, and executes those that
/// follow the checkpoint.
fn copy_blocks(
    log: &LogReader,
    target: &DataDirectory,
    anchor: &Anchor,
    executor: &mut Executor,
    cluster: &ClusterFile,
    options: &RestoreOptions<'_>,
) -> Result<(), VerifyError> {
    let (first_heights, last_height) = (log.list_segments(), anchor.tip.height);
    let mut groups = BlockGroups::new(log, cluster, last_height, options.checks_every_block)?;
    let mut appender = LogAppender::create(target, groups.parent().cloned())?;
    let headers = HeaderStore::open(target.clone())?;
    let outcomes = OutcomeLog::open(target.clone())?;
    executor.outcomes = Some(outcomes.clone());
    let mut execution = CheckedExecution::new(executor, cluster.committee(), &headers);
    while let Some(blocks) = groups.read_group()? {
        check_cancellation(&options.is_cancelled)?;
        for block in &blocks {
            let height = block.height();
            if first_heights[1..].binary_search(&height).is_ok() {
                appender.publish(target, Sequences::default())?;
                headers.save(None)?;
                appender = appender.create_successor(target)?;
            }
            appender.add_compact_block(block)?;
            let stored = match height == last_height {
                true => anchor.certificate.clone(),
                false => log.read_certificate(height)?,
            };
            if let Some(certificate) = execution.execute_block(block, stored)? {
                appender.add_certificate(&certificate);
            }
            appender.sync_large_commit()?;
        }
        (options.report_height)(appender.last_height());
    }
    if appender.last_proposal().map(|it| it.digest()) != Some(anchor.tip.digest) {
        return Err(VerifyError::WrongResult(last_height));
    }
    appender.publish(target, Sequences::default())?;
    headers.bound_unconfirmed(execution.last_unconfirmed_height.unwrap_or(0))?;
    outcomes.save_records()?;
    Ok(headers.save(None)?)
}
