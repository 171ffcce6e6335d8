//! Who the members and nodes are at present, according to the ledger and the proven updates.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_consensus::Input;
use dimora_transport::Endpoint;
use dimora_types::{
    ClusterFile, ClusterUpdate, Directory, MAX_PAGE_UPDATE_COUNT, MAX_REQUEST_BYTES, NodeId,
    NodeSpec, PublicKey, measure_encoded_len,
};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::core_inbox::{CoreEvent, CoreInbox};
use crate::error::NodeError;

/// What the node serves.
#[derive(Clone)]
pub struct KnownUpdates {
    /// The node's cluster file with every proven update.
    pub cluster: ClusterFile,
    pub pending: Vec<ClusterUpdate>,
}

impl KnownUpdates {
    pub fn read_page(&self, after_sequence: u64, includes_pending: bool) -> Vec<ClusterUpdate> {
        let proven = self.cluster.updates();
        let start = proven.partition_point(|update| update.command.sequence <= after_sequence);
        let pending = (self.pending.iter())
            .filter(|update| includes_pending && update.command.sequence > after_sequence);
        let updates = proven[start..].iter().chain(pending);
        // An update is no larger than its request and its receipt, so one alone always fits.
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        for update in updates.take(MAX_PAGE_UPDATE_COUNT) {
            page_bytes += measure_encoded_len(update);
            if page_bytes > MAX_REQUEST_BYTES && !page.is_empty() {
                break;
            }
            page.push(update.clone());
        }
        page
    }
}

pub struct Membership {
    pub cluster: Arc<ClusterFile>,
    pub node: NodeId,
    /// The members and their keys after the last executed block.
    pub directory: RwLock<Arc<Directory>>,
    /// `cluster` with the nodes' current keys and addresses.
    pub current_nodes: watch::Sender<ClusterFile>,
    /// The addresses from `node.toml`, which are dialled first.
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// Receivers are notified only of a new proven update.
    pub updates: watch::Sender<KnownUpdates>,
    /// Is told of new keys.
    pub core: CoreInbox,
}

impl Membership {
    /// Adopts the members after a block. It must precede the core's notice of that block.
    pub fn update_directory(&self, directory: &Arc<Directory>) -> Result<(), NodeError> {
        *self.directory.write() = directory.clone();
        self.core
            .send_event(CoreEvent::Directory(directory.clone()));
        self.refresh_nodes()
    }

    /// Takes the nodes' keys and addresses from the ledger or the updates, whichever is newer.
    pub fn refresh_nodes(&self) -> Result<(), NodeError> {
        let mut result = Ok(());
        // Two threads call this, so the sources are read under the lock of the result.
        self.current_nodes.send_if_modified(|current| {
            let own_key = current.nodes()[self.node.index()].public_key;
            let (known, directory) = (self.updates.borrow(), self.directory.read());
            if known.cluster.era_id() != current.era_id() {
                result = Err(NodeError::EraEnded(
                    known.cluster.committee().era().record.era,
                ));
                return false;
            }
            let merged = merge_nodes(&known.cluster, &directory, self.node, &own_key);
            let Ok(cluster) = merged.map_err(|error| result = Err(error)) else {
                return false;
            };
            let has_new_keys = cluster.committee() != current.committee();
            if has_new_keys {
                self.core
                    .send_input(Input::KeysChanged(Arc::new(cluster.committee().clone())));
            }
            let is_changed = has_new_keys || cluster.nodes() != current.nodes();
            if is_changed {
                tracing::info!("a node's key or address has changed");
            }
            *current = cluster;
            is_changed
        });
        result
    }

    pub fn get_endpoint(&self, node: NodeId) -> Endpoint {
        self.list_endpoints(node).swap_remove(0)
    }

    /// Returns the node's current key with each address to dial, best first.
    pub fn list_endpoints(&self, node: NodeId) -> Vec<Endpoint> {
        let mut endpoints = Endpoint::list_for_node(&self.current_nodes.borrow(), node);
        if let Some(address) = self.peer_addresses.get(&node).cloned() {
            let key = endpoints[0].key;
            endpoints.insert(0, Endpoint { node, address, key });
        }
        endpoints
    }

    /// Completes once `is_changed` holds for the entry of `node`.
    pub async fn wait_for_node_change(&self, node: NodeId, is_changed: impl Fn(&NodeSpec) -> bool) {
        let mut nodes = self.current_nodes.subscribe();
        // The sender is a field of `self`, so the channel is open.
        let _ = nodes
            .wait_for(|cluster| is_changed(&cluster.nodes()[node.index()]))
            .await;
    }
}

/// Takes the nodes' keys and addresses from the ledger's `directory`, unless the cluster file is
/// newer, as it is on a node that has not yet executed the change of its own key. Updates without
/// receipts count only as far as the ledger has executed them.
pub fn merge_nodes(
    cluster: &ClusterFile,
    directory: &Directory,
    node: NodeId,
    own_key: &PublicKey,
) -> Result<ClusterFile, NodeError> {
    let merged = cluster.with_newer_nodes(directory.nodes());
    let claimed = cluster.claimed_directory().nodes();
    let is_own_key_claimed = claimed.entries()[node.index()].key == *own_key;
    match merged.nodes()[node.index()].public_key {
        key if key == *own_key => Ok(merged),
        _ if is_own_key_claimed && claimed.revision() > directory.nodes().revision() => {
            Err(NodeError::UnprovenKey)
        }
        key => Err(NodeError::KeyReplaced(key)),
    }
}
