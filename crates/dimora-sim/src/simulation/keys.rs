//! The nodes' keys: the operators' commands that change them, and what each host knows of those.
//!
//! As in `dimora-node`, a process takes the keys from its ledger or its cluster file, whichever is
//! newer, connects only to peers under their current keys, and stops when its own key is replaced.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_ledger::Ledger;
use dimora_ledger::testing::derive_test_key;
use dimora_types::{AdminAction, ClusterFile, Committee, NodeId, SecretKey, Submitter};

use super::Simulation;
use super::host::Host;
use crate::fault::CrashKind;
use crate::violation::{Property, Violation};

/// How long an owner takes to install a new key.
const INSTALLATION_DELAY: Duration = Duration::from_millis(300);
/// How often a node that can reach a current peer obtains its updates, per maintenance interval.
const UPDATE_PROBABILITY: f64 = 0.5;

impl Simulation {
    /// Has the operators replace the key of `node`, after their pending command.
    pub fn submit_key_change(&mut self, node: NodeId) {
        let key = SecretKey::from_seed(self.random.draw_bytes());
        let public_key = key.public_key();
        self.generated_keys.insert(public_key, key);
        self.submit_action(AdminAction::SetNodeKey { node, public_key });
    }

    /// Has the operators revoke the retiring key of `node`. The ledger refuses that unless the view
    /// has changed since the replacement.
    pub fn submit_revocation(&mut self, node: NodeId) {
        if let Some(revocation) = self.history.last_key_change() {
            self.submit_action(AdminAction::RevokeNodeKey { node, revocation });
        }
    }

    pub fn has_queued_command(&self) -> bool {
        self.workload.has_queued_action()
    }

    /// Follows the documented steps: a new key, a handover and the revocation, all within `timeout`.
    pub fn replace_node_key(&mut self, node: NodeId, timeout: Duration) -> Result<(), Violation> {
        let deadline = self.now + timeout;
        let is_retiring = |it: &Self| it.history.cluster().committee().has_retiring_key(node);
        let is_idle = |it: &Self| !it.workload.has_queued_action();
        if is_idle(self) && !is_retiring(self) {
            self.submit_key_change(node);
        }
        self.run_until(timeout, is_idle)?;
        while is_retiring(self) && self.now < deadline {
            self.check_progress(deadline - self.now)?;
            let view = self.get_view();
            self.resign_primary(self.get_master_primary());
            self.run_until(Duration::from_secs(2), |it| it.get_view() > view)?;
            self.submit_revocation(node);
            self.run_until(deadline.saturating_sub(self.now), is_idle)?;
        }
        if is_retiring(self) || !is_idle(self) {
            let detail = format!("the key of node {node} is not replaced within {timeout:?}");
            return self.convert_result(Err((Property::Progress, detail)));
        }
        Ok(())
    }

    /// The owner of `node` runs `dimora cluster update`.
    pub fn update_cluster_file(&mut self, node: NodeId) {
        self.hosts[node.index()].cluster = Some(self.history.cluster().clone());
    }

    /// Returns the key that the ledger lists for `node`.
    pub(super) fn get_current_key(&self, node: NodeId) -> SecretKey {
        let public_key = self.history.cluster().committee().get_key(node);
        let generated = public_key.and_then(|key| self.generated_keys.get(key));
        (generated.cloned()).unwrap_or_else(|| derive_test_key(Submitter::Node(node)))
    }

    /// Returns the cluster file with which the host starts. An owner who installs a new key updates it.
    pub(super) fn prepare_cluster_file(&mut self, host: usize) -> ClusterFile {
        let node = self.hosts[host].node;
        let file = self.hosts[host].cluster.as_ref().unwrap_or(&self.cluster);
        if file.committee().get_key(node) == self.history.cluster().committee().get_key(node) {
            return file.clone();
        }
        (self.hosts[host]
            .cluster
            .insert(self.history.cluster().clone()))
        .clone()
    }

    pub(super) fn merge_keys(cluster: &ClusterFile, ledger: &Ledger) -> Arc<Committee> {
        let merged = cluster.with_newer_nodes(ledger.directory().nodes());
        Arc::new(merged.committee().clone())
    }

    /// Tells the core of new keys. Returns false if the process has stopped, because one is its own.
    pub(super) fn refresh_keys(&mut self, index: usize) -> bool {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else {
            return false;
        };
        if self.history.last_key_change().is_none() {
            return true;
        }
        let cluster = host.cluster.as_ref().unwrap_or(&self.cluster);
        let committee = Self::merge_keys(cluster, process.executor.ledger());
        if committee == process.committee {
            return true;
        }
        if committee.get_key(host.node) != process.committee.get_key(host.node) {
            self.restart_host(index, (CrashKind::Kill, INSTALLATION_DELAY));
            return false;
        }
        process.committee = committee.clone();
        self.print_trace(format_args!("node {}: new keys", self.hosts[index].node));
        self.deliver_input(index, Input::KeysChanged(committee));
        self.schedule_connection_update();
        true
    }

    /// Nodes exchange updates outside agreement, so one that is behind may learn of a change early.
    pub(super) fn fetch_updates(&mut self, host: usize) {
        let (node, current) = (self.hosts[host].node, self.history.cluster());
        let is_source = |peer: &Host| {
            let process = peer.process.as_ref();
            !peer.is_faulty
                && !self.network.is_cut(peer.node, node)
                && process.is_some_and(|it| *it.committee == *current.committee())
        };
        if self.history.last_key_change().is_some()
            && self.hosts.iter().any(is_source)
            && self.random.draw_bool(UPDATE_PROBABILITY)
        {
            self.hosts[host].cluster = Some(current.clone());
            self.refresh_keys(host);
        }
    }

    /// Returns false if one of two running processes does not list the other's key as current.
    pub(super) fn are_keys_accepted(&self, first: usize, second: usize) -> bool {
        let (first, second) = (&self.hosts[first], &self.hosts[second]);
        let Some(processes) = first.process.as_ref().zip(second.process.as_ref()) else {
            return true;
        };
        let is_equal =
            |node| processes.0.committee.get_key(node) == processes.1.committee.get_key(node);
        is_equal(first.node) && is_equal(second.node)
    }

    /// Returns true if the process has missed the replacement of a key. A missed revocation does not count.
    pub(super) fn lacks_new_key(&self, host: usize) -> bool {
        let count_keys = |committee: &Committee| committee.count_key_changes().replaced_counts;
        let expected = count_keys(self.history.cluster().committee());
        let process = self.hosts[host].process.as_ref();
        process.is_some_and(|it| count_keys(&it.committee) != expected)
    }
}
