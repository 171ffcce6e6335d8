//! The nodes of a cluster: their keys, the quorum sizes and the succession of primaries.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::era::Era;
use crate::hash::Digest;
use crate::ids::{Height, InstanceId, InstanceView, NodeId, View};
use crate::keys::{KeyError, PublicKey};
use crate::limits::MAX_NODE_COUNT;
use crate::node_table::{FormerKey, KeyChanges, NodeTable, Revocation};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    #[error("a cluster needs 3f+1 nodes, from 4 to {MAX_NODE_COUNT}, and this one has {0}")]
    NodeCount(usize),
    #[error("nodes {0} and {1} have the same key")]
    DuplicateKey(NodeId, NodeId),
    #[error("node {0}: {1}")]
    InvalidKey(NodeId, KeyError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// From era 0, whose id is the cluster id, to the one in which signatures are checked.
    pub(crate) eras: Vec<Arc<Era>>,
    keys: Vec<PublicKey>,
    former_keys: Vec<FormerKey>,
    /// The keys that only updates without receipts name. They prove nothing.
    unproven_keys: Vec<(NodeId, PublicKey)>,
    /// Every node once, in an order that alternates regions (R3).
    succession: Vec<NodeId>,
    /// For each node, the first node of its region.
    regions: Vec<NodeId>,
}

impl Committee {
    /// `nodes` holds each node's key and region name, in index order.
    pub fn new(cluster_id: Digest, nodes: &[(PublicKey, &str)]) -> Result<Self, CommitteeError> {
        if !(4..=MAX_NODE_COUNT).contains(&nodes.len()) || nodes.len() % 3 != 1 {
            return Err(CommitteeError::NodeCount(nodes.len()));
        }
        let mut owners = BTreeMap::new();
        let (mut ranks, mut regions) = (Vec::new(), Vec::new());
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
            let first_index = nodes.iter().position(|other| other.1 == *region);
            regions.push(first_index.map_or(node, |index| NodeId(index as u8)));
        }
        ranks.sort();
        let keys: Vec<_> = nodes.iter().map(|(key, _)| *key).collect();
        Ok(Self {
            eras: vec![Era::create_first(cluster_id, keys.clone()).into()],
            keys,
            former_keys: Vec::new(),
            unproven_keys: Vec::new(),
            succession: ranks.into_iter().map(|(_, node)| node).collect(),
            regions,
        })
    }

    /// Names the ledger in every era. Signatures cover [`Self::era_id`].
    pub fn cluster_id(&self) -> &Digest {
        &self.eras[0].id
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

    pub fn is_same_region(&self, left: NodeId, right: NodeId) -> bool {
        self.regions[left.index()] == self.regions[right.index()]
    }

    /// Returns the node's current key.
    pub fn get_key(&self, node: NodeId) -> Option<&PublicKey> {
        self.keys.get(node.index())
    }

    pub fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        self.nodes().find(|node| self.keys[node.index()] == *key)
    }

    /// The keys under which the node's signatures count: the current one and the retiring ones.
    pub fn get_accepted_keys(&self, node: NodeId) -> impl Iterator<Item = &PublicKey> + Clone {
        let is_retiring =
            move |former: &&FormerKey| former.node == node && former.revocation.is_none();
        let retiring = self
            .former_keys
            .iter()
            .filter(is_retiring)
            .map(|former| &former.key);
        let current = self.get_key(node).filter(|key| !self.is_revoked(key));
        current.into_iter().chain(retiring)
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        let mut former_keys = self.former_keys.iter();
        former_keys.any(|former| former.revocation.is_some() && former.key == *key)
    }

    pub fn has_retiring_key(&self, node: NodeId) -> bool {
        self.get_accepted_keys(node).count() > 1
    }

    pub fn count_key_changes(&self) -> KeyChanges {
        let mut changes = KeyChanges {
            replaced_counts: vec![0; self.node_count()],
            revoked_count: 0,
        };
        // An update without a receipt can revoke a key that is still listed as current.
        for former in (self.former_keys.iter()).filter(|it| !self.keys.contains(&it.key)) {
            changes.replaced_counts[former.node.index()] += 1;
            changes.revoked_count += u16::from(former.revocation.is_some());
        }
        changes
    }

    /// Returns the same nodes with the keys of `table`.
    pub fn with_keys(&self, table: &NodeTable) -> Self {
        let mut committee = Self {
            former_keys: table.former_keys().to_vec(),
            unproven_keys: Vec::new(),
            ..self.clone()
        };
        committee
            .keys
            .iter_mut()
            .zip(table.entries())
            .for_each(|(key, entry)| *key = entry.key);
        committee
    }

    /// Also revokes each of these keys that `table` has revoked, but takes no new key from it.
    pub(crate) fn with_revocations(mut self, table: &NodeTable) -> Self {
        for revoked in table
            .former_keys()
            .iter()
            .filter(|it| it.revocation.is_some())
        {
            let former = self.former_keys.iter_mut().find(|it| it.key == revoked.key);
            if let Some(former) = former {
                *former = *revoked;
            } else if self.keys.contains(&revoked.key) {
                self.former_keys.push(*revoked);
            }
        }
        self
    }

    /// Notes the further keys of `table`, which count only in [`Self::with_all_keys`].
    pub(crate) fn with_unproven_keys(mut self, table: &NodeTable) -> Self {
        let current = self.nodes().zip(table.entries().iter().map(|it| it.key));
        let former = table.former_keys().iter().map(|it| (it.node, it.key));
        let is_known =
            |key| self.keys.contains(&key) || self.former_keys.iter().any(|it| it.key == key);
        self.unproven_keys = current
            .chain(former)
            .filter(|(_, key)| !is_known(*key))
            .collect();
        self
    }

    pub fn get_unproven_keys(&self, node: NodeId) -> impl Iterator<Item = &PublicKey> {
        let keys = self.unproven_keys.iter();
        keys.filter_map(move |(owner, key)| (*owner == node).then_some(key))
    }

    /// Returns the committee for what must have been signed just now, whichever height or view it
    /// claims to be from.
    pub fn without_revoked_keys(&self) -> Self {
        let mut committee = self.clone();
        // The entry of a key that is still listed as current is what keeps it from counting.
        committee
            .former_keys
            .retain(|former| former.revocation.is_none() || self.keys.contains(&former.key));
        committee
    }

    /// The last block that a revoked key may have signed, or 0 if no key is revoked.
    pub fn last_revoked_height(&self) -> Height {
        let revocations = self
            .former_keys
            .iter()
            .filter_map(|former| former.revocation);
        let heights = revocations.map(|revocation| revocation.last_height);
        heights.max().unwrap_or(0)
    }

    /// Returns the committee for the evidence of `view`. After [`Self::without_revoked_keys`] it
    /// accepts no revoked key, not even one that is still listed as current.
    pub fn at_view(&self, view: View) -> Cow<'_, Self> {
        let mut committee = self.accept_revoked_keys(|key, revocation| {
            view <= revocation.last_view && !self.keys.contains(key)
        });
        let era_count = self.find_era_index(|record| record.first_view <= view) + 1;
        if era_count < self.eras.len() {
            committee.to_mut().eras.truncate(era_count);
        }
        committee
    }

    /// Returns the committee for a message whose digest is already known to be genuine.
    pub fn with_all_keys(&self) -> Cow<'_, Self> {
        let mut committee = self.accept_revoked_keys(|_, _| true);
        for &(node, key) in &self.unproven_keys {
            let revocation = None;
            (committee.to_mut().former_keys).push(FormerKey {
                node,
                key,
                revocation,
            });
        }
        committee
    }

    fn accept_revoked_keys(
        &self,
        is_accepted: impl Fn(&PublicKey, Revocation) -> bool,
    ) -> Cow<'_, Self> {
        let mut committee = Cow::Borrowed(self);
        for (index, former) in self.former_keys.iter().enumerate() {
            if former
                .revocation
                .is_some_and(|it| is_accepted(&former.key, it))
            {
                committee.to_mut().former_keys[index].revocation = None;
            }
        }
        committee
    }

    pub fn get_master_primary(&self, view: View) -> NodeId {
        self.get_primary(InstanceId::MASTER, view.into())
    }

    /// The 3f nodes that follow the master's primary in the succession form f groups of three, and
    /// each backup rotates within its group, so the f+1 primaries are always distinct (I4). Two
    /// members of a group are adjacent in the succession, so that the group spans regions.
    pub fn get_primary(&self, instance: InstanceId, view: InstanceView) -> NodeId {
        let offset = match (instance.index(), (view.rotation % 3) as usize) {
            (0, _) => 0,
            (backup, 0) => backup,
            (backup, member) => self.max_faulty() + 2 * (backup - 1) + member,
        };
        let master_index = (view.master.0 % self.node_count() as u64) as usize;
        self.succession[(master_index + offset) % self.node_count()]
    }
}
