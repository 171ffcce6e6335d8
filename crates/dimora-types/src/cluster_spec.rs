//! The content of `cluster.toml`, before validation.

use std::time::Duration;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::admin::OperatorSet;
use crate::bank::Label;
use crate::cluster_update::ClusterUpdate;
use crate::hash::{Digest, hash_value};
use crate::keys::PublicKey;
use crate::money::Money;
use crate::retention::RetentionRule;

/// Version 2 adds the nonce. A cluster keeps its version, since its id covers it.
pub const CLUSTER_FORMAT_VERSION: u32 = 2;
pub const DEFAULT_ID_WINDOW: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The encoding is the genesis content of version 1: everything but the nonce, the retention rule, the
/// addresses and the updates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    pub format_version: u32,
    /// Distinguishes clusters that have the same members, such as test and production.
    pub name: String,
    /// Random, so that no signature from a rehearsal with the same name and keys is valid here.
    /// Version 1 has none.
    #[borsh(skip)]
    pub nonce: Option<Digest>,
    /// How long a transfer's id is remembered.
    pub id_window_s: u64,
    /// The rule until a command sets another. Without one, no node deletes a block.
    #[borsh(skip)]
    pub retention: Option<RetentionRule>,
    pub operators: OperatorSet,
    /// A node's id is its index.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeSpec>,
    /// A bank's id is its index plus 1.
    #[serde(rename = "bank", default, skip_serializing_if = "Vec::is_empty")]
    pub banks: Vec<BankSpec>,
    /// The commands that have changed the directory since genesis, in order. They carry their
    /// receipts, so the file certifies itself under an unchanged cluster id.
    #[borsh(skip)]
    #[serde(rename = "update", default, skip_serializing_if = "Vec::is_empty")]
    pub updates: Vec<ClusterUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub public_key: PublicKey,
    /// `host:port`.
    #[borsh(skip)]
    pub address: String,
    pub region: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankSpec {
    pub name: Label,
    pub bic: Option<Label>,
    pub member_id: Option<Label>,
    pub public_key: PublicKey,
    /// The opening balances, at most one per currency.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub balances: Vec<Money>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub credit_limits: Vec<Money>,
}

impl ClusterSpec {
    /// Returns a specification with the default id window. A real cluster also needs
    /// [`Self::with_random_nonce`].
    pub fn new(
        name: &str,
        nodes: Vec<NodeSpec>,
        banks: Vec<BankSpec>,
        operators: OperatorSet,
    ) -> Self {
        Self {
            format_version: 1,
            nonce: None,
            name: name.to_owned(),
            id_window_s: DEFAULT_ID_WINDOW.as_secs(),
            retention: None,
            operators,
            nodes,
            banks,
            updates: Vec::new(),
        }
    }

    /// Returns the same genesis under a cluster id that no other cluster has.
    pub fn with_random_nonce(self) -> Self {
        Self {
            format_version: CLUSTER_FORMAT_VERSION,
            nonce: Some(Digest(rand::random())),
            ..self
        }
    }

    /// The updates up to the first one without a receipt, and the rest. The first `accepted_count`
    /// need none.
    pub fn split_updates(&self, accepted_count: usize) -> (&[ClusterUpdate], &[ClusterUpdate]) {
        let updates = self.updates.iter().enumerate();
        let proven =
            updates.take_while(|(index, it)| *index < accepted_count || it.receipt.is_some());
        self.updates.split_at(proven.count())
    }

    pub fn compute_cluster_id(&self) -> Digest {
        match (self.nonce, &self.retention) {
            (None, None) => hash_value("dimora/cluster/1", self),
            (Some(nonce), None) => hash_value("dimora/cluster/2", &(self, nonce)),
            (nonce, Some(rule)) => hash_value("dimora/cluster/3", &(self, nonce, rule)),
        }
    }
}

impl BankSpec {
    /// Returns a bank without BIC, member id or credit limits.
    pub fn new(name: Label, public_key: PublicKey, balances: Vec<Money>) -> Self {
        Self {
            name,
            bic: None,
            member_id: None,
            public_key,
            balances,
            credit_limits: Vec::new(),
        }
    }
}
