//! The node on whose behalf a store is opened.

use dimora_types::{ClusterFile, NodeId, SecretKey};

/// The node that opens a directory.
#[derive(Clone)]
pub struct Owner {
    pub node: NodeId,
    pub key: SecretKey,
    /// Returns the nodes that can have written these journal records, and none if they do not show it.
    pub list_journal_writers: fn(&[Vec<u8>]) -> Vec<NodeId>,
}

impl Owner {
    pub(crate) fn has_listed_key(&self, cluster: &ClusterFile) -> bool {
        let (public_key, committee) = (self.key.public_key(), cluster.committee());
        let mut keys = committee.get_accepted_keys(self.node);
        keys.any(|key| *key == public_key)
    }
}
