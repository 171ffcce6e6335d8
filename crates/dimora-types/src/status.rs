//! A node's view of the cluster, for operators and metrics.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::ids::{BankId, Height, InstanceView, NodeId, Timestamp, View};
use crate::message::Role;
use crate::problem::{MAX_PROBLEM_COUNT, Problem};
use crate::service_status::ServiceStatus;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub node: NodeId,
    pub role: Role,
    pub view: View,
    pub master_primary: NodeId,
    /// The height of the last executed block.
    pub block_height: Height,
    /// The highest block that a commit certificate covers. The node signs no header above it.
    pub agreed_height: Height,
    /// Set while 2f peers confirm that no key has been replaced or revoked since (T2). It is not transmitted.
    #[borsh(skip)]
    #[serde(skip)]
    pub are_keys_confirmed: bool,
    pub ledger_time: Timestamp,
    /// The number of nodes, this one included, that are responsive and voting.
    pub voting_node_count: u32,
    pub quorum: u32,
    /// The lanes that this node does not ack yet after a loss of data. For those it still counts
    /// as one of the f faults.
    pub recovering_lanes: Vec<NodeId>,
    /// The shortest recent time in which a batch of this node's lane was certified.
    pub certification_baseline_ms: u64,
    /// By how much the lane's oldest uncertified batch is older than that, or 0.
    pub certification_delay_ms: u64,
    pub instances: Vec<InstanceStatus>,
    /// Every node, this one included.
    pub nodes: Vec<NodeStatus>,
    pub watchdog: WatchdogStatus,
    /// False while the watchdog's rates, lags and delays would be stale. They are then left empty.
    pub is_measuring: bool,
    #[borsh(deserialize_with = "decode_list::<MAX_PROBLEM_COUNT, _>")]
    pub problems: Vec<Problem>,
}

impl ReplicaStatus {
    /// Returns the height up to which agreement stands however old this status is. An unexecuted
    /// block may revoke a key in the commit certificate of the blocks above it.
    pub fn get_final_height(&self) -> Height {
        self.agreed_height.min(self.block_height)
    }

    /// Returns the node's report on its own service.
    pub fn get_own_service(&self) -> Option<&ServiceStatus> {
        self.nodes.get(self.node.index())?.service.as_ref()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct InstanceStatus {
    pub view: InstanceView,
    pub primary: NodeId,
    pub committed_height: Height,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeStatus {
    /// `None` if the node is not responsive.
    pub role: Option<Role>,
    /// The block height that the node last claimed.
    pub block_height: Height,
    /// The bytes of the node's lane that are in memory and not yet in a block.
    pub lane_bytes: u64,
    /// The number of invalid messages received from the node.
    pub invalid_message_count: u64,
    /// `None` unless the node has just reported it. The core leaves it to its driver.
    pub service: Option<ServiceStatus>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct WatchdogStatus {
    /// One entry per instance.
    pub instances: Vec<InstanceMeasurement>,
    pub worst_banks: Vec<BankDelay>,
    pub cooldown_remaining_ms: u64,
    /// The size of the watchdog's tables. Only the node's own monitor gets it.
    #[borsh(skip)]
    #[serde(skip)]
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct InstanceMeasurement {
    pub transfers_per_s: u64,
    pub lag_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BankDelay {
    pub bank: BankId,
    pub delay_ms: u64,
}
