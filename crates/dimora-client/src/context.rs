//! What the clients of one process share: the cluster file and the verified block certificates.
//!
//! The cluster file only grows, by updates whose receipts verify, unless they turn out to be a fork.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use dimora_dispatch::NodeFailure;
use dimora_types::{
    BlockCertificate, ClusterFile, ClusterFileError, ClusterUpdate, Digest, Height, NodeId,
    OutcomeProof, PublicKey, Receipt, ReceiptError, hash_value,
};
use tokio::sync::{OnceCell, watch};

use crate::config::ClientConfig;

/// The number of recent blocks whose certificates are remembered.
const CACHED_BLOCK_COUNT: usize = 1024;

/// A cluster file with a cache, so that a block's f+1 signatures are checked once per process,
/// however many receipts and clients refer to it.
pub struct ClusterContext {
    cluster: watch::Sender<Arc<ClusterFile>>,
    /// The file that the context was created with.
    pub(crate) initial_cluster: Arc<ClusterFile>,
    /// Until it is set, signing threads read the era from `initial_cluster`, without a lock.
    has_changed_era: AtomicBool,
    /// Set once the nodes of `initial_cluster` have been asked for another continuation of it.
    pub(crate) comparison: OnceCell<()>,
    /// Set once that has ended, or the file is known to be current. Updates reach `on_update` from then on.
    is_compared: AtomicBool,
    /// Set once the nodes have been asked for their lists although no update had arrived.
    pub(crate) probe: OnceCell<()>,
    /// The nodes at whose addresses a handshake has begun.
    accepting_nodes: Mutex<BTreeSet<NodeId>>,
    /// The node at whose address a second continuation was found.
    fork_source: OnceLock<NodeId>,
    on_update: Box<dyn Fn(&ClusterFile) + Send + Sync>,
    /// Set once a client has asked all nodes for updates while the cluster was running.
    pub(crate) first_update: OnceCell<()>,
    /// Set once the first attempt at that has ended.
    pub(crate) first_attempt: OnceCell<()>,
    /// Locked during a later attempt.
    pub(crate) retry_lock: Arc<tokio::sync::Mutex<()>>,
    /// Indexed by height modulo the length.
    certificates: Box<[Mutex<Option<CachedCertificate>>]>,
}

struct CachedCertificate {
    certificate: Arc<BlockCertificate>,
    /// The last update of the file under which it was verified.
    update_sequence: u64,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum NewReceiptError {
    #[error(transparent)]
    Invalid(#[from] ReceiptError),
    #[error("block {0} is not after the last block of a revoked key, so it answers no new request")]
    BeforeRevocation(Height),
    #[error(transparent)]
    Forked(#[from] NodeFailure),
}

impl ClusterContext {
    pub fn new(cluster: ClusterFile) -> Arc<Self> {
        Self::with_update_callback(cluster, |_| {})
    }

    /// `on_update` gets the file whenever the nodes have supplied updates. It should store
    /// [`ClusterFile::to_toml`], so that the next start trusts no key that was revoked since.
    pub fn with_update_callback(
        cluster: ClusterFile,
        on_update: impl Fn(&ClusterFile) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let cluster = Arc::new(cluster);
        Arc::new(Self {
            cluster: watch::Sender::new(cluster.clone()),
            initial_cluster: cluster,
            has_changed_era: AtomicBool::new(false),
            comparison: OnceCell::new(),
            is_compared: AtomicBool::new(false),
            probe: OnceCell::new(),
            accepting_nodes: Mutex::default(),
            fork_source: OnceLock::new(),
            on_update: Box::new(on_update),
            first_update: OnceCell::new(),
            first_attempt: OnceCell::new(),
            retry_lock: Arc::default(),
            certificates: (0..CACHED_BLOCK_COUNT).map(|_| Mutex::default()).collect(),
        })
    }

    /// The cluster file with the updates that the nodes have supplied so far.
    pub fn cluster(&self) -> Arc<ClusterFile> {
        self.cluster.borrow().clone()
    }

    pub(crate) fn get_era_id(&self) -> Digest {
        match self.has_changed_era.load(Ordering::SeqCst) {
            true => *self.cluster.borrow().era_id(),
            false => *self.initial_cluster.era_id(),
        }
    }

    /// Completes once `is_reached` holds for the cluster file.
    pub(crate) async fn wait_for_cluster(&self, is_reached: impl Fn(&ClusterFile) -> bool) {
        // The sender is a field of `self`, so the channel is open.
        let _ = self.cluster.subscribe().wait_for(|it| is_reached(it)).await;
    }

    /// Verifies and adopts those of `updates` that the file lacks.
    pub(crate) fn adopt_updates(&self, updates: &[ClusterUpdate]) -> Result<(), ClusterFileError> {
        loop {
            // Every call reads the file, so its lock is not held while a node's input is verified (T4).
            let current = self.cluster();
            let new_updates = current.skip_known_updates(updates);
            if new_updates.is_empty() || self.fork_source.get().is_some() {
                return Ok(());
            }
            if self.replace_cluster(&current, current.extend(new_updates)?) {
                if self.is_compared() {
                    (self.on_update)(&self.cluster());
                }
                return Ok(());
            }
        }
    }

    /// Returns false, and changes nothing, if the file is no longer `current` or has a fork.
    fn replace_cluster(&self, current: &Arc<ClusterFile>, extended: ClusterFile) -> bool {
        self.cluster.send_if_modified(|cluster| {
            if !Arc::ptr_eq(cluster, current) || self.fork_source.get().is_some() {
                return false;
            }
            if extended.era_id() != self.initial_cluster.era_id() {
                self.has_changed_era.store(true, Ordering::SeqCst);
            }
            *cluster = Arc::new(extended);
            true
        })
    }

    fn has_updates(&self) -> bool {
        !Arc::ptr_eq(&self.cluster(), &self.initial_cluster)
    }

    pub(crate) fn has_uncompared_updates(&self) -> bool {
        self.has_updates() && !self.is_compared()
    }

    pub(crate) fn is_compared(&self) -> bool {
        self.is_compared.load(Ordering::SeqCst)
    }

    pub(crate) fn record_accepting_node(&self, node: NodeId) {
        let nodes = self.accepting_nodes.lock();
        nodes.unwrap_or_else(PoisonError::into_inner).insert(node);
    }

    pub(crate) fn count_accepting_nodes(&self) -> usize {
        let nodes = self.accepting_nodes.lock();
        nodes.unwrap_or_else(PoisonError::into_inner).len()
    }

    /// Passes the updates so far to `on_update`.
    pub(crate) fn finish_comparison(&self) {
        if !self.is_compared.swap(true, Ordering::SeqCst) && self.has_updates() {
            (self.on_update)(&self.cluster());
        }
    }

    /// Drops all updates for good, so that none is stored.
    pub(crate) fn record_fork(&self, node: NodeId) {
        self.cluster.send_modify(|cluster| {
            self.fork_source.get_or_init(|| node);
            *cluster = self.initial_cluster.clone();
        });
    }

    pub(crate) fn check_fork(&self) -> Result<(), NodeFailure> {
        let Some(node) = self.fork_source.get() else {
            return Ok(());
        };
        Err(NodeFailure::Incompatible(format!(
            "the cluster file has two valid continuations after update {}, one of them from the address \
             of node {node}, so former keys are misused; get a current file from the operators, and \
             compare its digest",
            self.initial_cluster.chain().last_sequence()
        )))
    }

    /// Ranks the configured entry node first and the bank's region next. Ties are broken by a hash
    /// of `key`, which spreads the banks evenly over the nodes and is stable across restarts.
    pub(crate) fn rank_nodes(&self, config: &ClientConfig, key: &PublicKey) -> Vec<NodeId> {
        let cluster = self.cluster();
        let mut ranking: Vec<_> = cluster.committee().nodes().collect();
        ranking.sort_by_cached_key(|&node| {
            let region = &cluster.nodes()[node.index()].region;
            let tie_breaker = hash_value("dimora/ranking/1", &(key, node));
            (
                config.entry_node != Some(node),
                config.region.as_ref() != Some(region),
                tie_breaker,
            )
        });
        ranking
    }

    pub(crate) fn verify_receipts(
        &self,
        certificate: Arc<BlockCertificate>,
        mut proofs: Vec<OutcomeProof>,
    ) -> Result<Vec<Receipt>, NewReceiptError> {
        let certificate = self.verify_certificate(certificate)?;
        OutcomeProof::complete_paths(&mut proofs);
        OutcomeProof::verify_all(&proofs, &certificate.header)?;
        let create_receipt = |proof| Receipt {
            certificate: certificate.clone(),
            proof,
        };
        Ok(proofs.into_iter().map(create_receipt).collect())
    }

    /// Returns a verified certificate for the same header. On a cache hit that is the cached one,
    /// because the signatures that came with this one were never checked.
    fn verify_certificate(
        &self,
        certificate: Arc<BlockCertificate>,
    ) -> Result<Arc<BlockCertificate>, NewReceiptError> {
        let (cluster, height) = (self.cluster(), certificate.header.height);
        self.check_fork()?;
        let update_sequence = cluster.chain().last_sequence();
        // The lock is held during the check, so clients that get a block together check it once.
        let mut slot = self.certificates[(height % CACHED_BLOCK_COUNT as u64) as usize]
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(cached) = slot.as_ref()
            && cached.certificate.header == certificate.header
            && cached.update_sequence == update_sequence
        {
            return Ok(cached.certificate.clone());
        }
        // A correct node that missed the revocation may have signed a forged block of that range.
        if height <= cluster.committee().last_revoked_height() {
            return Err(NewReceiptError::BeforeRevocation(height));
        }
        (certificate.verify(cluster.committee())).map_err(ReceiptError::from)?;
        *slot = Some(CachedCertificate {
            certificate: certificate.clone(),
            update_sequence,
        });
        Ok(certificate)
    }
}
