//! Selects the source from whose state a ledger is built, and restores it.

use std::cell::{LazyCell, OnceCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use dimora_storage::{
    DeferredWork, Disk, RestoreOptions, RestoreReport, StorageError, StoreOptions, VerifyError,
    restore_backup,
};
use dimora_types::{BlockCertificate, ClusterFile, Digest, EraRecord, Height, Tip};

use crate::error::{Result, ResumeError};
use crate::pool::{Pool, PooledCopy, get_certified_tip};
use crate::report::find_contiguous_first_height;

/// What proves a checkpoint that no certificate under unrevoked keys covers, besides the earlier records.
#[derive(Clone, Copy)]
pub(crate) enum CheckpointProof<'a> {
    /// The state hash of the record that a node installs.
    Record(&'a EraRecord),
    /// The operators' trust in the sources with these names.
    Sources(&'a [String]),
}

/// What a restore has found wrong with the sources.
#[derive(Default)]
pub(crate) struct SourceFaults {
    /// Why each source that it has passed over does not restore, by name.
    pub causes: BTreeMap<String, String>,
    /// The restored source, if it has damaged entries that no replay can derive.
    pub damaged_entries_source: Option<String>,
}

/// The ways to restore a source, from the fastest to the one that keeps least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Method {
    FromCheckpoint,
    FromFirstBlock,
    WithoutDamage,
}

struct Candidate<'a> {
    source: &'a PooledCopy,
    /// The last block to which the blocks of all sources extend it.
    reached_height: Height,
    /// The oldest block from which it claims to have no gap.
    first_height: Height,
    method: Method,
    unproved_entry_count: OnceCell<u64>,
}

impl Candidate<'_> {
    fn is_whole(&self) -> bool {
        self.first_height == 1 && self.method != Method::WithoutDamage
    }

    /// Those that lead furthest come first, and among them those that lose no history.
    fn get_rank(&self) -> (Reverse<Height>, bool) {
        (Reverse(self.reached_height), !self.is_whole())
    }
}

/// Removes the candidate that leads furthest with the most history.
fn take_best<'a>(
    candidates: &mut Vec<Candidate<'a>>,
    cluster: &ClusterFile,
) -> Option<Candidate<'a>> {
    let best_rank = candidates.iter().map(Candidate::get_rank).min()?;
    let mut indexes = Vec::from_iter(0..candidates.len());
    indexes.retain(|index| candidates[*index].get_rank() == best_rank);
    let has_choice = indexes.len() > 1;
    let index = indexes.into_iter().min_by_key(|index| {
        let candidate = &candidates[*index];
        let count_entries =
            || (candidate.source.copy.count_unproved_entries(cluster)).unwrap_or(u64::MAX);
        let unproved_count = (has_choice && !candidate.is_whole())
            .then(|| *candidate.unproved_entry_count.get_or_init(count_entries));
        (
            unproved_count,
            candidate.method,
            candidate.first_height,
            Reverse(candidate.source.certified.height),
        )
    })?;
    Some(candidates.remove(index))
}

impl Pool {
    /// Fills the empty `target` from the valid source that leads closest to `tip` with the most history.
    /// `target` stays empty if the sources have every block only together, so that all blocks are executed.
    pub(crate) fn restore_state(
        &self,
        target: &Arc<dyn Disk>,
        tip: Tip,
        options: &StoreOptions,
        proof: CheckpointProof,
    ) -> Result<SourceFaults> {
        let sources = (self.copies.iter()).filter(|it| it.certified.height <= tip.height);
        let mut candidates: Vec<_> = sources
            .map(|source| Candidate {
                source,
                reached_height: self.find_reached_height(source.get_claimed_tip(), tip),
                first_height: find_contiguous_first_height(&source.copy),
                unproved_entry_count: OnceCell::new(),
                method: Method::FromCheckpoint,
            })
            .collect();
        // It reads every block, so it is evaluated only if no source with block 1 can be restored.
        let replayed_height = LazyCell::new(|| {
            let has_first_block = (self.copies.iter()).any(|it| it.copy.read_block(1).is_some());
            has_first_block.then(|| self.find_reached_height(Tip::GENESIS, tip))
        });
        let mut faults = SourceFaults::default();
        let is_replayable = |height: Height| *replayed_height >= Some(height.max(1));
        while let Some(mut best) = take_best(&mut candidates, &self.cluster) {
            if !best.is_whole() && is_replayable(best.reached_height) {
                return Ok(faults);
            }
            let PooledCopy { name, copy, .. } = best.source;
            let cause = match self.restore_candidate(&best, target, tip, options, proof)? {
                Ok(report) => {
                    let is_damaged = report.first_height > 1
                        && (report.forged_history_count > 0 || copy.check_entry_files().is_err());
                    faults.damaged_entries_source = is_damaged.then(|| name.clone());
                    faults.causes.remove(name);
                    return Ok(faults);
                }
                Err(cause) => describe_failure(name, &cause, proof),
            };
            faults.causes.insert(name.clone(), cause);
            best.method = match best.method {
                Method::FromCheckpoint if best.first_height == 1 => Method::FromFirstBlock,
                Method::FromCheckpoint | Method::FromFirstBlock => Method::WithoutDamage,
                Method::WithoutDamage => continue,
            };
            candidates.push(best);
        }
        if is_replayable(1) {
            return Ok(faults);
        }
        let causes = faults.causes.iter();
        Err(ResumeError::NoState(
            causes
                .map(|(name, cause)| format!("; {name}: {cause}"))
                .collect(),
        ))
    }

    fn find_reached_height(&self, start: Tip, tip: Tip) -> Height {
        // A receipt can certify a block to which no source leads.
        let earlier = self.certificates.range(..tip.height).rev();
        let mut tips = std::iter::once(tip).chain(earlier.map(|(_, it)| get_certified_tip(it)));
        let chain = tips.find_map(|tip| self.find_complete_chain(start, tip, false));
        (chain.and_then(|mut chain| chain.pop()).unwrap_or(start)).height
    }

    /// The inner error is a fault of the source. A fault of `target` is the outer one, so that no smaller
    /// source takes this one's place.
    fn restore_candidate(
        &self,
        candidate: &Candidate,
        target: &Arc<dyn Disk>,
        tip: Tip,
        options: &StoreOptions,
        proof: CheckpointProof,
    ) -> Result<std::result::Result<RestoreReport, VerifyError>> {
        let fetch_certificate = |height| {
            let certificate = self
                .certificates
                .get(&height)
                .filter(|_| height <= tip.height);
            certificate.map(|it| BlockCertificate::clone(it))
        };
        let is_trusted_state = |block: Tip, state_hash: &Digest| {
            let is_base =
                |record: &EraRecord| (record.base_tip(), &record.state_hash) == (block, state_hash);
            let has_proof = match proof {
                CheckpointProof::Record(record) => is_base(record),
                CheckpointProof::Sources(names) => names.contains(&candidate.source.name),
            };
            // Execution later compares the state with the certificate of `tip`.
            has_proof
                || self
                    .cluster
                    .committee()
                    .eras()
                    .iter()
                    .any(|era| is_base(&era.record))
                || self.accepts_revoked_keys && self.find_chain(block, tip).is_some()
        };
        let options = RestoreOptions {
            store: options.clone(),
            checks_every_block: candidate.method == Method::FromFirstBlock,
            deferred: match candidate.method {
                Method::WithoutDamage => DeferredWork::DamagedBlocks,
                _ => DeferredWork::History,
            },
            fetch_certificate: &fetch_certificate,
            is_trusted_state: &is_trusted_state,
            ..RestoreOptions::default()
        };
        let source = candidate.source.copy.disk.clone();
        match restore_backup(source, target.clone(), &self.cluster, &options) {
            Err(VerifyError::Storage(error)) if is_target_fault(&error) => Err(error.into()),
            result => Ok(result),
        }
    }
}

fn is_target_fault(error: &StorageError) -> bool {
    match error {
        StorageError::Io { cause, .. } => matches!(
            cause.kind(),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
        ),
        _ => matches!(
            error,
            StorageError::NonEmptyTarget(_) | StorageError::NoSpace { .. }
        ),
    }
}

fn describe_failure(name: &str, cause: &VerifyError, proof: CheckpointProof) -> String {
    let mut text = cause.to_string();
    if let (VerifyError::UncertifiedCheckpoint(_), CheckpointProof::Sources(_)) = (cause, proof) {
        text += &format!(
            ", so it needs --accept-revoked-keys if all sources predate a key's revocation, and otherwise `--trust-checkpoint {name}`"
        );
    }
    text
}
