//! The operators' rule on which nodes may delete which blocks.
//!
//! Invariant: at most f nodes may delete a block that the rule has not released for all nodes. So
//! 2f+1 nodes must keep it, of which f+1 are correct, and statements and repairs need no more.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin_error::AdminError;
use crate::encoding::decode_list;
use crate::ids::{Height, NodeId};
use crate::limits::MAX_NODE_COUNT;

/// The default lets no node delete anything. No field is a time, because a clock error must not
/// delete history.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionRule {
    /// At most f nodes, in ascending order, that may delete any block.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub pruning_nodes: Vec<NodeId>,
    /// Every node may delete the blocks below this height.
    pub prune_below_height: Option<Height>,
    /// Every node may delete the blocks that precede the newest `keep_log_mib` of its log.
    pub keep_log_mib: Option<u32>,
}

/// What a [`RetentionRule`] lets one node delete. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PruningPermission {
    /// Set for one of the rule's `pruning_nodes`.
    is_unlimited: bool,
    below_height: Option<Height>,
    kept_bytes: Option<u64>,
}

impl RetentionRule {
    /// `height` is the ledger's. A later `prune_below_height` would release blocks that nobody has seen.
    pub fn validate(&self, node_count: usize, height: Height) -> Result<(), AdminError> {
        if let Some(actual) = self.prune_below_height.filter(|actual| *actual > height) {
            return Err(AdminError::InvalidPruningHeight { actual, height });
        }
        let nodes = &self.pruning_nodes;
        if let Some(node) = nodes.iter().find(|node| node.index() >= node_count) {
            return Err(AdminError::UnknownNode(*node));
        }
        let max_count = node_count.saturating_sub(1) / 3;
        if nodes.len() > max_count || !nodes.is_sorted_by(|first, second| first < second) {
            return Err(AdminError::InvalidPruningNodes {
                max_count: max_count as u8,
            });
        }
        Ok(())
    }

    pub fn get_permission(&self, node: NodeId) -> PruningPermission {
        PruningPermission {
            is_unlimited: self.pruning_nodes.contains(&node),
            below_height: self.prune_below_height,
            kept_bytes: self.keep_log_mib.map(|mib| u64::from(mib) << 20),
        }
    }
}

impl PruningPermission {
    pub const UNLIMITED: Self = Self {
        is_unlimited: true,
        below_height: None,
        kept_bytes: None,
    };

    /// Returns what the same rule lets every node delete.
    pub fn restrict_to_all_nodes(self) -> Self {
        Self {
            is_unlimited: false,
            ..self
        }
    }

    /// Returns true if the node may delete the blocks below `end_height`, which `later_bytes` of its
    /// log follow.
    pub fn can_delete(&self, end_height: Height, later_bytes: u64) -> bool {
        self.is_unlimited
            || self.below_height.is_some_and(|height| end_height <= height)
            || self.kept_bytes.is_some_and(|bytes| later_bytes >= bytes)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for RetentionRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named =
            (self.pruning_nodes.iter()).map(|node| format!("node {node} may delete any block"));
        let below = (self.prune_below_height)
            .map(|height| format!("ALL nodes may delete the blocks below height {height}"));
        let rolling = (self.keep_log_mib)
            .map(|mib| format!("ALL nodes may delete all but the newest {mib} MiB of the log"));
        let clauses: Vec<_> = named.chain(below).chain(rolling).collect();
        if clauses.is_empty() {
            return formatter.write_str("every node keeps every block");
        }
        formatter.write_str(&clauses.join("; "))
    }
}
