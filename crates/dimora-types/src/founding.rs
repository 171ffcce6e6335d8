//! The operators' permission to start a ledger from genesis.
//!
//! An empty data directory looks the same before the founding and after a reinstall. So each node
//! process draws a random nonce, and votes from genesis only if m operators have signed a list of 2f+1
//! nonces with its own among them. A signed founding is therefore void for every later process.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin::OperatorSignature;
use crate::cluster::ClusterFile;
use crate::encoding::decode_list;
use crate::hash::{Digest, hash_value};
use crate::ids::{Height, NodeId};
use crate::keys::{PublicKey, SecretKey, compute_signing_digest};
use crate::limits::{MAX_NODE_COUNT, MAX_OPERATOR_COUNT};

/// One node process that may vote from genesis.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub node: NodeId,
    pub nonce: Digest,
}

/// A list of founders with the signatures that have been collected so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// In ascending order of node.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub founders: Vec<Founder>,
    #[borsh(deserialize_with = "decode_list::<MAX_OPERATOR_COUNT, _>")]
    #[serde(default)]
    pub signatures: Vec<OperatorSignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidFounding {
    #[error("the founding must list nodes of the cluster, each once and in ascending order")]
    WrongNodes,
    #[error("the founding lists {founder_count} nodes, and needs {quorum}")]
    TooFewFounders { founder_count: usize, quorum: usize },
    #[error("the founding has {valid_count} valid operator signatures, and needs {threshold}")]
    TooFewSignatures { valid_count: usize, threshold: u8 },
}

/// What one node says about the founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FoundingState {
    /// It has never voted, and knows of no ledger.
    Waiting { nonce: Digest },
    /// It needs no founding, and is asking its peers whether its disk is current.
    Starting,
    /// It votes, and has no block yet.
    Founded { nonce: Digest },
    /// It holds blocks up to `height`.
    HasBlocks { height: Height, is_voting: bool },
    /// It has no block, but knows the update of the executed command `sequence`.
    HasUpdate { sequence: u64 },
    /// It has no block, but its disk or a peer shows that it has voted before.
    HasLostData,
}

impl FoundingState {
    /// Returns the nonce of a node that a founding can list.
    pub fn get_nonce(&self) -> Option<Digest> {
        match self {
            Self::Waiting { nonce } | Self::Founded { nonce } => Some(*nonce),
            _ => None,
        }
    }
}

impl Founding {
    pub fn new(founders: Vec<Founder>) -> Self {
        Self {
            founders,
            signatures: Vec::new(),
        }
    }

    /// Identifies the founding, whichever operators have signed it.
    pub fn compute_digest(&self) -> Digest {
        hash_value("dimora/founding/1", &self.founders)
    }

    /// Returns the 32 bytes that an operator signs with Ed25519.
    pub fn compute_signing_digest(&self, cluster_id: &Digest) -> Digest {
        compute_signing_digest(cluster_id, &self.compute_digest())
    }

    /// Adds the signature of `key`, and replaces an earlier one of the same key.
    pub fn add_signature(&mut self, cluster_id: &Digest, key: &SecretKey) {
        let message = compute_signing_digest(cluster_id, &self.compute_digest());
        OperatorSignature::add_to_list(&mut self.signatures, &message, key);
    }

    /// Returns the operators of the genesis that have a valid signature. Other operators can only come
    /// from a command, which shows that the ledger exists.
    pub fn find_signers(&self, cluster: &ClusterFile) -> BTreeSet<PublicKey> {
        let message = compute_signing_digest(cluster.cluster_id(), &self.compute_digest());
        let operators = &cluster.spec().operators;
        (self.signatures.iter())
            .filter(|entry| entry.is_valid(&message, operators))
            .map(|entry| entry.public_key)
            .collect()
    }

    /// Checks that the list has 2f+1 distinct nodes of `cluster`.
    pub fn check_founders(&self, cluster: &ClusterFile) -> Result<(), InvalidFounding> {
        let committee = cluster.committee();
        let is_member = |founder: &Founder| founder.node.index() < committee.node_count();
        let is_ascending = (self.founders).is_sorted_by(|first, second| first.node < second.node);
        if !is_ascending || !self.founders.iter().all(is_member) {
            return Err(InvalidFounding::WrongNodes);
        }
        if self.founders.len() < committee.quorum() {
            return Err(InvalidFounding::TooFewFounders {
                founder_count: self.founders.len(),
                quorum: committee.quorum(),
            });
        }
        Ok(())
    }

    /// Checks the list and the signatures. A node must also find its own nonce in the list.
    pub fn verify(&self, cluster: &ClusterFile) -> Result<(), InvalidFounding> {
        self.check_founders(cluster)?;
        let valid_count = self.find_signers(cluster).len();
        let threshold = cluster.spec().operators.threshold;
        if valid_count < usize::from(threshold) {
            return Err(InvalidFounding::TooFewSignatures {
                valid_count,
                threshold,
            });
        }
        Ok(())
    }
}
