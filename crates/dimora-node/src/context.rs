//! The state that all of a node's threads share.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_transport::Endpoint;
use dimora_types::{
    ClusterFile, Directory, NodeId, NodeSpec, PublicKey, Refusal, ReplicaStatus, Role,
};
use parking_lot::RwLock;
use tokio::sync::{mpsc, watch};

use crate::error::NodeError;
use crate::maintenance::RepairInbox;
use crate::monitor::metrics::Metrics;
use crate::pipeline::CoreEvent;

pub struct Context {
    pub cluster: Arc<ClusterFile>,
    pub node: NodeId,
    pub metrics: Metrics,
    /// The members and their keys after the last executed block.
    pub directory: RwLock<Arc<Directory>>,
    /// `cluster` with the nodes' current keys and addresses.
    pub current_nodes: watch::Sender<ClusterFile>,
    /// The core's most recent status.
    pub status: watch::Sender<Arc<ReplicaStatus>>,
    pub repair_inbox: RepairInbox,
    /// The core's inbox. Each [`CoreEvent`] documents what bounds its number.
    pub core_events: mpsc::UnboundedSender<CoreEvent>,
}

impl Context {
    pub fn send_to_core(&self, event: CoreEvent) {
        // The inbox is closed only while the node stops.
        let _ = self.core_events.send(event);
    }

    pub fn send_input(&self, input: Input) {
        self.send_to_core(CoreEvent::Input(input));
    }

    /// Adopts the members after a block. It must precede the core's notice of that block.
    pub fn update_directory(&self, directory: &Arc<Directory>) -> Result<(), NodeError> {
        let previous = std::mem::replace(&mut *self.directory.write(), directory.clone());
        if previous.nodes() == directory.nodes() {
            return Ok(());
        }
        let own_key = self.get_endpoint(self.node).key;
        let cluster = merge_nodes(&self.cluster, directory, self.node, &own_key)?;
        tracing::info!(
            revision = directory.nodes().revision(),
            "a node's key or address has changed"
        );
        self.send_input(Input::KeysChanged(Arc::new(cluster.committee().clone())));
        self.current_nodes.send_replace(cluster);
        Ok(())
    }

    pub fn get_endpoint(&self, node: NodeId) -> Endpoint {
        let cluster = self.current_nodes.borrow();
        let spec = &cluster.nodes()[node.index()];
        Endpoint {
            node,
            address: spec.address.clone(),
            key: spec.public_key,
        }
    }

    /// Completes once `is_changed` holds for the entry of `node`.
    pub async fn wait_for_node_change(&self, node: NodeId, is_changed: impl Fn(&NodeSpec) -> bool) {
        let mut nodes = self.current_nodes.subscribe();
        // The sender is a field of `self`, so the channel is open.
        let _ = nodes
            .wait_for(|cluster| is_changed(&cluster.nodes()[node.index()]))
            .await;
    }

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.status.borrow().clone()
    }

    /// Returns the reason why the node cannot order a request now, if there is one.
    pub fn check_availability(&self) -> Result<(), Refusal> {
        let status = self.status.borrow();
        check_availability(status.role, status.voting_node_count, status.quorum)
    }
}

/// Takes the nodes' keys and addresses from the ledger's `directory`, unless the cluster file is
/// newer, as it is on a node that has not yet executed the change of its own key.
pub fn merge_nodes(
    cluster: &ClusterFile,
    directory: &Directory,
    node: NodeId,
    own_key: &PublicKey,
) -> Result<ClusterFile, NodeError> {
    let merged = cluster.with_newer_nodes(directory.nodes());
    match merged.nodes()[node.index()].public_key {
        key if key == *own_key => Ok(merged),
        key => Err(NodeError::KeyReplaced(key)),
    }
}

/// A node without a quorum says so whatever its role, since that is what the bank can act on.
pub fn check_availability(role: Role, voting_node_count: u32, quorum: u32) -> Result<(), Refusal> {
    if voting_node_count < quorum {
        Err(Refusal::NoQuorum {
            voting_node_count,
            quorum,
        })
    } else if role != Role::Voting {
        Err(Refusal::NotReady)
    } else {
        Ok(())
    }
}
