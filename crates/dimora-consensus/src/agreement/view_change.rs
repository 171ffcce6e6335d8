//! Moves the instances from view to view.
//!
//! Votes to enter a view amplify at f+1 and take effect at 2f+1 (R1). Once 2f+1 nodes have entered,
//! each sends its lock and its certified heights to the new primary, whose new-view message starts the chain.
//! The master's view changes go to every node, because they start the new-view timeout (`view_change_relay.rs`).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    CutCertificate, InstanceId, InstanceView, NodeId, PeerMessage, ProposalCertificate, Signed,
    ViewCertificate, ViewChange,
};

use super::{Agreement, Instance};
use crate::api::{Event, Recipient};
use crate::environment::{Environment, MessageResult};
use crate::lanes::{Lanes, build_cut_certificate};
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;

/// The interval at which a view change is repeated until the new-view message arrives.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

impl Agreement {
    /// Votes to enter `view`, and returns whether the vote is new.
    pub fn vote_for_view(
        &mut self,
        id: InstanceId,
        view: InstanceView,
        outbox: &mut Outbox,
    ) -> bool {
        let is_new = self.instances[id.index()].vote_for_view(view);
        if is_new {
            outbox.request_statement();
        }
        is_new
    }

    pub fn advance_views(
        &mut self,
        env: &Environment,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Notices {
        let mut notices = Notices::none();
        if std::mem::take(&mut self.has_new_view_votes) {
            for id in env.committee.instances() {
                notices.append(self.follow_view_votes(env, id, peers, outbox));
            }
        }
        for id in env.committee.instances() {
            self.send_view_change(env, id, lanes, peers, outbox);
        }
        for id in env.committee.instances() {
            self.send_new_view(env, id, lanes, peers, outbox);
        }
        self.relay_view_changes(env, lanes, peers, outbox);
        notices
    }

    /// Joins f+1 votes for a later view, and enters it on 2f+1.
    fn follow_view_votes(
        &mut self,
        env: &Environment,
        id: InstanceId,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Notices {
        // A stored statement's key may have been revoked since, and would invalidate the certificate.
        let list_statements = || {
            peers
                .get_statements()
                .filter(|it| it.verify(&env.committee))
        };
        let find_view = |vote_count| {
            let votes = list_statements().map(|it| it.votes[id.index()].voted_view);
            let view = find_nth_highest(votes, vote_count).unwrap_or_default();
            if id.is_master() {
                view.master.into()
            } else {
                view
            }
        };
        let current = self.instances[id.index()].view();
        let view = find_view(env.committee.weak_quorum());
        if self.vote_for_view(id, view, outbox) && id.is_master() {
            outbox.report(Event::ReplacementVoted {
                view: current.master,
                rule: None,
            });
        }
        let view = find_view(env.committee.quorum());
        if view <= current {
            return Notices::none();
        }
        let statements = list_statements().filter(|it| it.votes[id.index()].voted_view >= view);
        let certificate = ViewCertificate {
            instance: id,
            view,
            statements: statements.cloned().collect(),
        };
        self.adopt_view_certificate(env, Arc::new(certificate), outbox)
    }

    pub fn handle_view_certificate(
        &mut self,
        env: &Environment,
        certificate: Arc<ViewCertificate>,
        outbox: &mut Outbox,
    ) -> MessageResult<Notices> {
        let id = certificate.instance;
        let view = certificate.view;
        // The master has no rotations. Votes for its next view would prove every rotation of this one.
        let is_master_rotation = id.is_master() && view.rotation > 0;
        if view <= self.find_instance(id)?.view() || is_master_rotation {
            return Ok(Notices::none());
        }
        if !certificate.verify(&env.committee) {
            env.check_revoked_signers("invalid view certificate", |keys| certificate.verify(keys))?;
            return Ok(Notices::none());
        }
        Ok(self.adopt_view_certificate(env, certificate, outbox))
    }

    fn adopt_view_certificate(
        &mut self,
        env: &Environment,
        certificate: Arc<ViewCertificate>,
        outbox: &mut Outbox,
    ) -> Notices {
        let id = certificate.instance;
        let notices = self.enter_view(env, id, certificate.view, outbox);
        self.instances[id.index()].set_view_certificate(certificate);
        notices
    }

    /// Enters `view` unless the instance is in it or beyond. A new master view moves every backup,
    /// because their primaries depend on it. The master has rotations only in data of format 1.
    pub(super) fn enter_view(
        &mut self,
        env: &Environment,
        id: InstanceId,
        view: InstanceView,
        outbox: &mut Outbox,
    ) -> Notices {
        let instance = &mut self.instances[id.index()];
        let previous_view = instance.view();
        if view <= previous_view {
            return Notices::none();
        }
        instance.enter_view(view, env.uptime());
        self.view_change_deadlines[id.index()] = env.uptime();
        outbox.request_statement();
        outbox.report(Event::ViewEntered {
            instance: id,
            view,
            primary: instance.primary(),
        });
        let mut notices = Notices::from(Notice::ViewEntered {
            instance: id,
            previous_view,
        });
        if id.is_master() {
            for backup in env.committee.instances().skip(1) {
                notices.append(self.enter_view(env, backup, view.master.into(), outbox));
            }
        }
        notices
    }

    /// Sends this node's view change, if the instance awaits a new-view message and a repeat is due.
    fn send_view_change(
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
    let entered = peers.get_statements().filter(|it| {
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
