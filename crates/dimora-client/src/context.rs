//! What the clients of one process share: the cluster file and the verified block certificates.

use std::sync::{Arc, Mutex, PoisonError};

use dimora_transport::Endpoint;
use dimora_types::{
    BlockCertificate, ClusterFile, Committee, NodeId, OutcomeProof, PublicKey, Receipt,
    ReceiptError, hash_value,
};

use crate::config::ClientConfig;

/// The number of recent blocks whose certificates are remembered.
const CACHED_BLOCK_COUNT: usize = 1024;

/// A cluster file with a cache, so that a block's f+1 signatures are checked once per process,
/// however many receipts and clients refer to it.
pub struct ClusterContext {
    cluster: Arc<ClusterFile>,
    /// Lacks the revoked keys, which could otherwise answer a new request at an old height.
    committee: Committee,
    endpoints: Vec<Endpoint>,
    /// Verified certificates, indexed by height modulo the length.
    certificates: Box<[Mutex<Option<Arc<BlockCertificate>>>]>,
}

impl ClusterContext {
    pub fn new(cluster: ClusterFile) -> Arc<Self> {
        let committee = cluster.committee();
        let endpoints = committee
            .nodes()
            .zip(cluster.nodes())
            .map(|(node, spec)| Endpoint {
                node,
                address: spec.address.clone(),
                key: spec.public_key,
            });
        Arc::new(Self {
            committee: committee.without_revoked_keys(),
            endpoints: endpoints.collect(),
            certificates: (0..CACHED_BLOCK_COUNT).map(|_| Mutex::default()).collect(),
            cluster: Arc::new(cluster),
        })
    }

    pub fn cluster(&self) -> Arc<ClusterFile> {
        self.cluster.clone()
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub(crate) fn get_endpoint(&self, node: NodeId) -> &Endpoint {
        &self.endpoints[node.index()]
    }

    /// Ranks the configured entry node first and the bank's region next. Ties are broken by a hash
    /// of `key`, which spreads the banks evenly over the nodes and is stable across restarts.
    pub(crate) fn rank_nodes(&self, config: &ClientConfig, key: &PublicKey) -> Vec<NodeId> {
        let mut ranking: Vec<_> = self.committee().nodes().collect();
        ranking.sort_by_cached_key(|&node| {
            let region = &self.cluster.nodes()[node.index()].region;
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
        proofs: Vec<OutcomeProof>,
    ) -> Result<Vec<Receipt>, ReceiptError> {
        let certificate = self.verify_certificate(certificate)?;
        let verify_proof = |proof: OutcomeProof| {
            proof.verify(&certificate.header)?;
            Ok(Receipt {
                certificate: certificate.clone(),
                proof,
            })
        };
        proofs.into_iter().map(verify_proof).collect()
    }

    /// Returns a verified certificate for the same header. On a cache hit that is the cached one,
    /// because the signatures that came with this one were never checked.
    fn verify_certificate(
        &self,
        certificate: Arc<BlockCertificate>,
    ) -> Result<Arc<BlockCertificate>, ReceiptError> {
        let index = (certificate.header.height % CACHED_BLOCK_COUNT as u64) as usize;
        // The lock is held during the check, so clients that get a block together check it once.
        let mut slot = self.certificates[index]
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(cached) = slot
            .as_ref()
            .filter(|cached| cached.header == certificate.header)
        {
            return Ok(cached.clone());
        }
        certificate.verify(self.committee())?;
        Ok(slot.insert(certificate).clone())
    }
}
