//! The state that all of a node's threads share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use dimora_consensus::Input;
use dimora_storage::BlockPreparer;
use dimora_transport::Endpoint;
use dimora_types::{
    ClusterFile, Directory, Height, NodeId, NodeSpec, PruningPermission, PublicKey, Refusal,
    ReplicaStatus,
};
use parking_lot::RwLock;
use tokio::sync::{mpsc, watch};

use crate::business_days::BusinessDays;
use crate::catch_up_budget::CatchUpBudget;
use crate::entry_watch::EntryWatch;
use crate::error::NodeError;
use crate::founding::FoundingGate;
use crate::maintenance::RepairInbox;
use crate::monitor::metrics::Metrics;
use crate::pipeline::CoreEvent;
use crate::updates::{CommandInbox, KnownUpdates, OfferInbox};

pub struct Context {
    pub cluster: Arc<ClusterFile>,
    pub node: NodeId,
    pub metrics: Metrics,
    /// The members and their keys after the last executed block.
    pub directory: RwLock<Arc<Directory>>,
    /// The auditors' keys after the last executed block.
    pub auditors: RwLock<BTreeSet<PublicKey>>,
    /// The nodes that are barred from leading after the last executed block.
    pub barred_nodes: RwLock<BTreeSet<NodeId>>,
    pub business_days: RwLock<BusinessDays>,
    /// True if `node.toml` asks to delete old blocks.
    pub is_pruning: bool,
    /// What the retention rule after the last executed block lets this node delete.
    pub pruning_permission: RwLock<PruningPermission>,
    /// `cluster` with the nodes' current keys and addresses.
    pub current_nodes: watch::Sender<ClusterFile>,
    /// The addresses from `node.toml`, which are dialled first.
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// Receivers are notified only of a new proven update.
    pub updates: watch::Sender<KnownUpdates>,
    pub command_inbox: CommandInbox,
    pub offer_inbox: OfferInbox,
    /// The core's most recent status.
    pub status: watch::Sender<Arc<ReplicaStatus>>,
    /// The height of the last reply that the core has signed, which the status shows only later.
    pub replied_height: AtomicU64,
    pub entry_watch: EntryWatch,
    /// Tells admission which ids are old.
    pub preparer: BlockPreparer,
    pub repair_inbox: RepairInbox,
    pub catch_up_budget: CatchUpBudget,
    /// Set if the node stops because it has fetched a snapshot.
    pub needs_restart: AtomicBool,
    pub founding: FoundingGate,
    /// The core's inbox. Each [`CoreEvent`] documents what bounds its number.
    pub core_events: mpsc::UnboundedSender<CoreEvent>,
    /// Set once the core runs.
    pub core_thread: OnceLock<Thread>,
}

impl Context {
    /// Refuses a block that no commit certificate covers yet. The node may have executed it on the word
    /// of a key whose revocation it has missed, so it must tell a bank nothing from it (T1).
    pub fn check_agreement(&self, height: Height) -> Result<(), Refusal> {
        let is_agreed = height <= self.get_agreed_height();
        is_agreed.then_some(()).ok_or(Refusal::NotReady)
    }

    /// Returns the last block that [`Self::check_agreement`] accepts.
    pub fn get_agreed_height(&self) -> Height {
        let replied_height = self.replied_height.load(Ordering::Relaxed);
        replied_height.max(self.get_status().get_final_height())
    }

    /// Informs the core if `nodes` differ from the barred nodes so far.
    pub fn update_barred_nodes(&self, nodes: &BTreeSet<NodeId>) {
        if *self.barred_nodes.read() != *nodes {
            tracing::info!(?nodes, "the nodes that are barred from leading");
            self.barred_nodes.write().clone_from(nodes);
            self.send_input(Input::BarredNodes(nodes.iter().copied().collect()));
        }
    }

    /// Returns true for the current key of a member or an auditor.
    pub fn is_registered(&self, key: &PublicKey) -> bool {
        self.directory.read().identify(key).is_some() || self.auditors.read().contains(key)
    }

    pub fn send_to_core(&self, event: CoreEvent) {
        // The inbox is closed only while the node stops.
        let _ = self.core_events.send(event);
    }

    /// Ends the pause between two of the core's polls, for an event that votes or replies wait for, or a large one.
    pub fn wake_core(&self) {
        if let Some(thread) = self.core_thread.get() {
            thread.unpark();
        }
    }

    pub fn send_input(&self, input: Input) {
        self.send_to_core(CoreEvent::Input(input));
    }

    /// Adopts the members after a block. It must precede the core's notice of that block.
    pub fn update_directory(&self, directory: &Arc<Directory>) -> Result<(), NodeError> {
        *self.directory.write() = directory.clone();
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
                let era = known.cluster.committee().era().record.era;
                result = Err(NodeError::EraEnded(era));
                return false;
            }
            let merged = merge_nodes(&known.cluster, &directory, self.node, &own_key);
            let Ok(cluster) = merged.map_err(|error| result = Err(error)) else {
                return false;
            };
            let has_new_keys = cluster.committee() != current.committee();
            if has_new_keys {
                self.send_input(Input::KeysChanged(Arc::new(cluster.committee().clone())));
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

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.status.borrow().clone()
    }

    /// Returns the reason why the node cannot order a request now, if there is one.
    pub fn check_availability(&self) -> Result<(), Refusal> {
        dimora_service::check_availability(&self.status.borrow())
    }

    /// Refuses for the time being if `directory` may lack a change of a member's key. Such a node
    /// must neither serve a replaced key nor refuse a new one for good. `client_sequence` is the
    /// last update that the client has.
    pub fn check_directory_is_current(&self, client_sequence: Option<u64>) -> Result<(), Refusal> {
        self.check_availability()?;
        let proven_sequence = self.updates.borrow().cluster.chain().last_sequence();
        let known_sequence = proven_sequence.max(client_sequence.unwrap_or(0));
        if self.command_inbox.get_last_sequence() < known_sequence
            || self.metrics.service.is_behind()
        {
            return Err(Refusal::NotReady);
        }
        Ok(())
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
