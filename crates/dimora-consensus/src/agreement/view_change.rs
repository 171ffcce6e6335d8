//! Moves the instances from view to view.
//!
//! Votes to enter a view amplify at f+1 and take effect at 2f+1 (R1). Each node then sends its lock
//! and its certified heights to the new primary, whose new-view message starts the chain. The master's
//! view changes go to every node, because they start the new-view timeout (`view_change_relay.rs`).

use std::sync::Arc;

use dimora_types::{
    CutCertificate, InstanceId, InstanceView, LaneHeight, NodeId, PeerMessage, Phase,
    ProposalCertificate, Signed, ViewCertificate, ViewChange,
};

use super::Agreement;
use crate::api::{Event, Recipient};
use crate::context::{Context, MessageResult, Notice};
use crate::lane::build_cut_certificate;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::Rebroadcast;

impl Agreement {
    /// Votes to enter `view`, and returns whether the vote is new.
    pub fn vote_for_view(
        &mut self,
        id: InstanceId,
        view: InstanceView,
        context: &mut Context,
    ) -> bool {
        let is_new = self.instances[id.index()].vote_for_view(view);
        context.outbox.has_new_votes |= is_new;
        is_new
    }

    pub fn advance_views(&mut self, lanes: &Lanes, peers: &Peers, context: &mut Context) {
        if std::mem::take(&mut self.has_new_view_votes) {
            for id in context.committee.instances() {
                self.follow_view_votes(id, lanes, peers, context);
            }
        }
        for id in context.committee.instances() {
            let instance = &self.instances[id.index()];
            if instance.is_awaiting_new_view() && instance.primary() == context.node {
                self.start_view(id, lanes, peers, context);
            }
        }
        self.relay_view_changes(lanes, peers, context);
    }

    fn follow_view_votes(
        &mut self,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let find_view = |count| {
            let votes = peers
                .get_vote_vectors()
                .map(|s| s.votes[id.index()].voted_view);
            let view = find_nth_highest(votes, count).unwrap_or_default();
            if id.is_master() {
                view.master.into()
            } else {
                view
            }
        };
        let current = self.instances[id.index()].view();
        let view = find_view(context.committee.weak_quorum());
        if self.vote_for_view(id, view, context) && id.is_master() {
            context.outbox.report(Event::ReplacementVoted {
                view: current.master,
                rule: None,
            });
            context.post_notice(Notice::ViewVoteFollowed);
        }
        let view = find_view(context.committee.quorum());
        if view > current {
            let vote_vectors = peers.get_vote_vectors();
            let vote_vectors = vote_vectors
                .filter(|s| s.votes[id.index()].voted_view >= view)
                // A vote vector under a revoked key would invalidate the certificate.
                .filter(|s| s.verify(&context.committee))
                .cloned();
            let certificate = ViewCertificate {
                instance: id,
                view,
                vote_vectors: vote_vectors.collect(),
            };
            self.enter_view(id, view, lanes, peers, context);
            self.instances[id.index()].set_view_certificate(Arc::new(certificate));
        }
    }

    pub fn handle_view_certificate(
        &mut self,
        certificate: Arc<ViewCertificate>,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) -> MessageResult {
        let (id, view) = (certificate.instance, certificate.view);
        if view <= self.find_instance(id)?.view() {
            return Ok(());
        }
        // Votes for the next view would also prove every rotation of this one.
        if id.is_master() && view.rotation > 0 {
            return Ok(());
        }
        if !context.check_signatures("invalid view certificate", |it| certificate.verify(it))? {
            return Ok(());
        }
        self.enter_view(id, view, lanes, peers, context);
        self.instances[id.index()].set_view_certificate(certificate);
        Ok(())
    }

    /// Enters `view` unless the instance is in it or beyond. A new master view moves every backup,
    /// because their primaries depend on it. The master has rotations only in data of format 1.
    pub(super) fn enter_view(
        &mut self,
        id: InstanceId,
        view: InstanceView,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let current = self.instances[id.index()].view();
        if view <= current {
            return;
        }
        context.post_notice(Notice::ViewEntered {
            instance: id,
            previous: current.master,
            view: view.master,
        });
        let instance = &mut self.instances[id.index()];
        instance.enter_view(view, context.now.uptime);
        context.outbox.has_new_votes = true;

        context.outbox.report(Event::ViewEntered {
            instance: id,
            view,
            primary: instance.primary(),
        });
        self.send_view_change(id, lanes, peers, context);
        if id.is_master() {
            for backup in context.committee.instances() {
                self.enter_view(backup, view.master.into(), lanes, peers, context);
            }
            assert!(
                self.iter()
                    .all(|instance| instance.view().master >= view.master),
                "a backup is behind master view {}",
                view.master
            );
        }
    }

    pub fn repeat_view_changes(&mut self, lanes: &Lanes, peers: &Peers, context: &mut Context) {
        for id in context.committee.instances() {
            if self.instances[id.index()].is_awaiting_new_view()
                && context
                    .rebroadcasts
                    .is_due(Rebroadcast::ViewChange(id), context.now.uptime)
            {
                self.send_view_change(id, lanes, peers, context);
            }
        }
    }

    fn send_view_change(
        &mut self,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let instance = &self.instances[id.index()];
        if !context.may_sign_view_changes() || !instance.is_memory_complete() {
            return;
        }
        context
            .rebroadcasts
            .record_send(Rebroadcast::ViewChange(id), context.now.uptime);
        let proven_heights = lanes
            .iter()
            .map(|lane| lane.get_proven_height(&context.committee))
            .collect();
        let view_change = context.sign(instance.build_view_change(proven_heights));
        let primary = instance.primary();
        for node in context.committee.nodes() {
            if node != context.node && (id.is_master() || node == primary) {
                let message = PeerMessage::ViewChange {
                    view_change: view_change.clone(),
                    lock: instance.lock().cloned(),
                    certified: build_missing_certificates(node, lanes, peers, context),
                };
                context
                    .outbox
                    .send_after_commit(Recipient::Node(node), message);
            }
        }
        self.record_view_change(view_change, lanes);
    }

    fn record_view_change(&mut self, view_change: Arc<Signed<ViewChange>>, lanes: &Lanes) {
        let id = view_change.instance;
        let heights = lanes.get_certified_heights();
        self.instances[id.index()].record_view_change(view_change, &heights);
    }

    #[expect(
        clippy::too_many_arguments,
        reason = "it names each component that it uses"
    )]
    pub fn handle_view_change(
        &mut self,
        from: NodeId,
        view_change: Arc<Signed<ViewChange>>,
        lock: Option<Arc<ProposalCertificate>>,
        certified: &CutCertificate,
        lanes: &mut Lanes,
        peers: &Peers,
        context: &mut Context,
    ) -> MessageResult {
        let (id, view) = (view_change.instance, view_change.view);
        let instance = self.find_instance(id)?;
        if view < instance.view() || (view == instance.view() && !instance.is_awaiting_new_view()) {
            return Ok(());
        }
        let is_primary = context.committee.get_primary(id, view) == context.node;
        let is_direct = view_change.signer() == from;
        let is_expected = if id.is_master() {
            is_primary || is_direct
        } else {
            is_primary && is_direct
        };
        if !is_expected || view_change.certified_heights.len() != lanes.len() {
            return Err("invalid view change");
        }
        if !context.check_signatures("invalid view change", |it| view_change.verify(it))? {
            return Ok(());
        }
        if let Some(lock) = lock {
            self.handle_certificate(Phase::Prepare, lock.clone(), lanes, peers, context)?;
            self.instances[id.index()].offer_base(lock, &context.committee);
        }
        lanes.handle_cut_certificate(certified, context)?;
        self.record_view_change(view_change, lanes);
        Ok(())
    }
}

/// Returns the certificates above the heights that `peer` has announced.
pub(super) fn build_missing_certificates(
    peer: NodeId,
    lanes: &Lanes,
    peers: &Peers,
    context: &Context,
) -> Arc<CutCertificate> {
    let progress = peers[peer].get_progress(context.now.uptime);
    let unknown = vec![LaneHeight(0); lanes.len()];
    let known_heights = progress.map_or(&unknown, |progress| &progress.certified_heights);
    build_cut_certificate(lanes, known_heights)
}
