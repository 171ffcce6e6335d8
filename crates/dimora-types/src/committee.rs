//! The nodes of a cluster: their keys, the quorum sizes and the succession of primaries.

use std::collections::BTreeMap;

use crate::hash::Digest;
use crate::ids::{InstanceId, InstanceView, NodeId, View};
use crate::keys::{KeyError, PublicKey};

pub const MAX_NODE_COUNT: usize = 31;
pub const MAX_INSTANCE_COUNT: usize = MAX_NODE_COUNT / 3 + 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    #[error("a cluster needs 3f+1 nodes, from 4 to {MAX_NODE_COUNT}, and this one has {0}")]
    NodeCount(usize),
    #[error("nodes {0} and {1} have the same key")]
    DuplicateKey(NodeId, NodeId),
    #[error("node {0}: {1}")]
    InvalidKey(NodeId, KeyError),
}

#[derive(Clone, Debug)]
pub struct Committee {
    cluster_id: Digest,
    keys: Vec<PublicKey>,
    /// Every node once, in an order that alternates regions (R3).
    succession: Vec<NodeId>,
}

impl Committee {
    /// `nodes` holds each node's key and region name, in index order.
    pub fn new(cluster_id: Digest, nodes: &[(PublicKey, &str)]) -> Result<Self, CommitteeError> {
        if !(4..=MAX_NODE_COUNT).contains(&nodes.len()) || nodes.len() % 3 != 1 {
            return Err(CommitteeError::NodeCount(nodes.len()));
        }
        let mut owners = BTreeMap::new();
        let mut ranks = Vec::new();
        for (index, (key, region)) in nodes.iter().enumerate() {
            let node = NodeId(index as u8);
            key.validate()
                .map_err(|error| CommitteeError::InvalidKey(node, error))?;
            if let Some(first) = owners.insert(key, node) {
                return Err(CommitteeError::DuplicateKey(first, node));
            }
            let rank_in_region = nodes[..index]
                .iter()
                .filter(|other| other.1 == *region)
                .count();
            ranks.push((rank_in_region, node));
        }
        ranks.sort();
        Ok(Self {
            cluster_id,
            keys: nodes.iter().map(|(key, _)| *key).collect(),
            succession: ranks.into_iter().map(|(_, node)| node).collect(),
        })
    }

    pub fn cluster_id(&self) -> &Digest {
        &self.cluster_id
    }

    pub fn node_count(&self) -> usize {
        self.keys.len()
    }

    /// f: the number of Byzantine nodes that the cluster tolerates.
    pub fn max_faulty(&self) -> usize {
        self.node_count() / 3
    }

    /// 2f+1: any two sets of this size share a correct node.
    pub fn quorum(&self) -> usize {
        2 * self.max_faulty() + 1
    }

    /// f+1: any set of this size contains a correct node.
    pub fn weak_quorum(&self) -> usize {
        self.max_faulty() + 1
    }

    pub fn instance_count(&self) -> usize {
        self.max_faulty() + 1
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.node_count() as u8).map(NodeId)
    }

    pub fn instances(&self) -> impl Iterator<Item = InstanceId> + Clone + use<> {
        (0..self.instance_count() as u8).map(InstanceId)
    }

    pub fn get_key(&self, node: NodeId) -> Option<&PublicKey> {
        self.keys.get(node.index())
    }

    pub fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        self.nodes().find(|node| self.keys[node.index()] == *key)
    }

    pub fn get_master_primary(&self, view: View) -> NodeId {
        self.get_primary(InstanceId::MASTER, view.into())
    }

    /// The 3f nodes that follow the master's primary in the succession form f groups of three, and
    /// each backup rotates within its group, so the f+1 primaries are always distinct (I4).
    pub fn get_primary(&self, instance: InstanceId, view: InstanceView) -> NodeId {
        let offset = match instance.index() {
            0 => 0,
            backup => backup + self.max_faulty() * (view.rotation % 3) as usize,
        };
        let master_index = (view.master.0 % self.node_count() as u64) as usize;
        self.succession[(master_index + offset) % self.node_count()]
    }
}
