//! The state that all of a node's threads share.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_types::{ClusterFile, Directory, NodeId, Refusal, ReplicaStatus, Role};
use parking_lot::RwLock;
use tokio::sync::{mpsc, watch};

use crate::maintenance::RepairInbox;
use crate::monitor::metrics::Metrics;
use crate::pipeline::CoreEvent;

pub struct Context {
    pub cluster: Arc<ClusterFile>,
    pub node: NodeId,
    pub metrics: Metrics,
    /// The members and their keys after the last executed block.
    pub directory: RwLock<Arc<Directory>>,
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

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.status.borrow().clone()
    }

    /// Returns the reason why the node cannot order a request now, if there is one.
    pub fn check_availability(&self) -> Result<(), Refusal> {
        let status = self.status.borrow();
        check_availability(status.role, status.voting_node_count, status.quorum)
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
