//! The view change: a node's promise to leave the earlier views, with what it knows of them.
//!
//! Once 2f+1 nodes have entered a view, each sends its lock and its certified heights to the new primary,
//! whose new-view message starts the chain (`new_view.rs`). The master's view changes go to every node,
//! because they start the new-view timeout (`view_change_relay.rs`).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    CutCertificate, InstanceId, NodeId, PeerMessage, ProposalCertificate, Signed, ViewChange,
};

use super::{Agreement, Instance};
use crate::api::Recipient;
use crate::environment::{Environment, MessageResult};
use crate::lanes::{Lanes, build_cut_certificate};
use crate::outbox::Outbox;
use crate::peers::Peers;

/// The interval at which a view change is repeated until the new-view message arrives.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

impl Agreement {
    /// Sends this node's view change, if the instance awaits a new-view message and a repeat is due.
    pub(super) fn send_view_change(
        &mut self,
        env: &Environment,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let instance = &self.instances[id.index()];
        let deadline = &mut self.view_change_deadlines[id.index()];
        let is_due = instance.is_awaiting_new_view() && *deadline <= env.uptime();
        if !is_due
            || !env.may_sign_view_changes()
            || !instance.is_memory_complete()
            || !has_quorum_entered(env, instance, peers)
        {
            return;
        }
        *deadline = env.uptime() + get_repeat_interval(peers);
        let proven_heights = lanes
            .iter()
            .map(|lane| lane.get_proven_height(&env.committee));
        let view_change = env.sign(instance.build_view_change(proven_heights.collect()));
        let primary = instance.primary();
        for node in env.committee.nodes() {
            if node != env.node && (id.is_master() || node == primary) {
                let message = PeerMessage::ViewChange {
                    view_change: view_change.clone(),
                    lock: instance.lock().cloned(),
                    certified: build_missing_certificates(env, node, lanes, peers),
                };
                outbox.send_after_commit(Recipient::Node(node), message);
            }
        }
        self.record_view_change(view_change, lanes);
    }

    /// Returns true if `view_change` is authentic and still matters. The proofs that came with it must
    /// then be adopted before [`Self::record_view_change`].
    pub fn check_view_change(
        &self,
        env: &Environment,
        from: NodeId,
        view_change: &Signed<ViewChange>,
    ) -> MessageResult<bool> {
        let id = view_change.instance;
        let view = view_change.view;
        let instance = self.find_instance(id)?;
        if view < instance.view() || (view == instance.view() && !instance.is_awaiting_new_view()) {
            return Ok(false);
        }
        let is_primary = env.committee.get_primary(id, view) == env.node;
        let is_direct = view_change.signer() == from;
        let is_expected = if id.is_master() {
            is_primary || is_direct
        } else {
            is_primary && is_direct
        };
        if !is_expected || view_change.certified_heights.len() != env.committee.node_count() {
            return Err("invalid view change");
        }
        if !view_change.verify(&env.committee) {
            env.check_revoked_signers("invalid view change", |keys| view_change.verify(keys))?;
            return Ok(false);
        }
        Ok(true)
    }

    /// Keeps the lock of a view change for instance `id`, in case it is needed as the base of the view.
    pub fn offer_base(
        &mut self,
        env: &Environment,
        id: InstanceId,
        lock: Arc<ProposalCertificate>,
    ) {
        self.instances[id.index()].offer_base(lock, &env.committee);
    }

    pub fn record_view_change(&mut self, view_change: Arc<Signed<ViewChange>>, lanes: &Lanes) {
        let instance = &mut self.instances[view_change.instance.index()];
        instance.record_view_change(view_change, &lanes.get_certified_heights());
    }
}

pub(super) fn get_repeat_interval(peers: &Peers) -> Duration {
    REPEAT_INTERVAL + peers.queues().get_allowance() * 2
}

/// Returns true if 2f peers have entered the view of `instance` or a later one. Only then may this node
/// promise to leave the earlier views, since a recovery learns of that promise from them.
fn has_quorum_entered(env: &Environment, instance: &Instance, peers: &Peers) -> bool {
    let entered = peers.get_vote_vectors().filter(|it| {
        it.signer() != env.node && it.votes[instance.id().index()].view >= instance.view()
    });
    entered.count() + 1 >= env.committee.quorum()
}

/// Returns the certificates above the heights that `peer` has announced.
pub(super) fn build_missing_certificates(
    env: &Environment,
    peer: NodeId,
    lanes: &Lanes,
    peers: &Peers,
) -> Arc<CutCertificate> {
    match peers[peer].get_progress(env.uptime()) {
        Some(progress) => build_cut_certificate(lanes, &progress.certified_heights),
        None => build_cut_certificate(lanes, &vec![0; lanes.len()]),
    }
}
