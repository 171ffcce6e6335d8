//! The messages between the runner and a node process.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{NodeId, ReplicaStatus, View};

use super::disk::DiskFaults;

/// The first message. [`NodeCommand`]s follow.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct NodeSetup {
    pub config_path: String,
    pub listen_address: String,
    pub seed: u64,
    pub core_count: Option<NonZeroUsize>,
    pub can_lose_power: bool,
    /// If false, the core runs without the adversary's wrapper, as in production.
    pub can_be_hostile: bool,
    pub faults: NodeFaults,
}

/// Everything that is wrong with a node at one time.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeFaults {
    pub disk: DiskFaults,
    pub clock_offset_ms: i64,
    /// Each `BehaviorSpec` as JSON, by occurrence index.
    pub behaviors: BTreeMap<usize, String>,
    pub colluders: Vec<NodeId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum NodeCommand {
    SetFaults(NodeFaults),
    /// Discards what the node has sent and its peers have not read yet.
    ResetLinks,
    /// Drops what is not synced, and ends the process.
    CutPower {
        seed: u64,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum NodeReport {
    Status {
        status: Box<ReplicaStatus>,
        sent_bytes: u64,
    },
    /// The node has voted to end this view.
    Voted(View),
    Entered(View),
}
