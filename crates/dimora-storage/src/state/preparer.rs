//! Prepares blocks ahead of their execution, on any thread.

use std::sync::Arc;

use dimora_ledger::PreparedBlock;
use dimora_types::{Block, IdLogKind, SignedRequest, TransferKey};
use parking_lot::Mutex;

use super::id_logs::PerLog;
use crate::executed_block::hash_many;
use crate::ids::{IdProber, ProbedKeys};

/// A request is prefetched if its reads exceed what its bank may cause in a second.
const MAX_BLOCK_READ_TIME_US: f64 = 40_000.0;

/// Smaller requests take at most 64 ms, and so are spared the estimate.
const MIN_PREFETCHED_OPERATION_COUNT: usize = 128;

/// Its results stay valid however far the executor has moved since.
#[derive(Clone)]
pub struct BlockPreparer(Arc<Mutex<PerLog<IdProber>>>);

/// A block with the fingerprints of its transfers, and what the id indexes know of its keys.
pub struct Preparation {
    pub(super) block: Block,
    pub(super) prepared: PreparedBlock,
    /// Counts each transfer and each resolution, and any other request as one.
    pub(crate) operation_count: u64,
    /// The executor takes them. It probes the keys itself if they are absent.
    pub(super) probes: PerLog<Option<ProbedKeys>>,
}

impl Preparation {
    /// Leaves the probes to the executor.
    pub(crate) fn new(block: &Block) -> Self {
        Self {
            block: block.clone(),
            prepared: PreparedBlock::with_batched_hashes(block, hash_many),
            operation_count: block
                .requests()
                .map(|it| it.item_count().max(1) as u64)
                .sum(),
            probes: PerLog::default(),
        }
    }

    pub fn block(&self) -> &Block {
        &self.block
    }
}

impl BlockPreparer {
    pub(crate) fn new(probers: PerLog<IdProber>) -> Self {
        Self(Arc::new(Mutex::new(probers)))
    }

    pub(crate) fn set_probers(&self, probers: PerLog<IdProber>) {
        let replaced = std::mem::replace(&mut *self.0.lock(), probers);
        // Closing a removed file frees its blocks, which must not happen under the lock.
        drop(replaced);
    }

    /// Returns the microseconds for which the old ids of `request` would delay [`Self::prepare_block`].
    /// It reads no file. It is negative for new random ids, to cancel those that seem old by chance.
    pub fn estimate_read_time_us(&self, request: &SignedRequest) -> f64 {
        let prober = self.0.lock().window.clone();
        prober.estimate_read_time_us(request)
    }

    /// Returns true if the old ids of `request` would delay its block too long without [`Self::prefetch_keys`].
    pub fn needs_prefetch(&self, request: &SignedRequest) -> bool {
        request.operation_count() >= MIN_PREFETCHED_OPERATION_COUNT
            && self.estimate_read_time_us(request) > MAX_BLOCK_READ_TIME_US
    }

    /// Reads the records of `keys` now, and keeps them for [`Self::prepare_block`], which meets any error again.
    pub fn prefetch_keys(&self, log: IdLogKind, keys: &[TransferKey]) {
        let prober = self.0.lock().get(log).clone();
        drop(prober.prefetch_keys(keys, false));
    }

    /// Like [`Self::prefetch_keys`], without an effect on [`Self::estimate_read_time_us`].
    pub fn prefetch_peer_keys(&self, log: IdLogKind, keys: &[TransferKey]) {
        let prober = self.0.lock().get(log).clone();
        drop(prober.prefetch_keys(keys, true));
    }

    /// Drops the records that were prefetched before the previous call.
    pub fn expire_prefetched_keys(&self) {
        let probers = self.0.lock().clone();
        (IdLogKind::ALL.iter()).for_each(|log| probers.get(*log).expire_prefetched_keys());
    }

    pub fn prepare_block(&self, block: &Block) -> Preparation {
        let mut preparation = Preparation::new(block);
        let probers = self.0.lock().clone();
        let prepared = &preparation.prepared;
        // After an error the executor probes again, and handles the error if it persists.
        preparation.probes = PerLog {
            window: probers.window.probe_keys(&prepared.keys).ok(),
            permanent: (probers.permanent.probe_keys(&prepared.permanent_keys)).ok(),
        };
        preparation
    }
}
