//! Moves the instances from view to view.
//!
//! Votes to enter a view amplify at f+1 and take effect at 2f+1 (R1). Once 2f+1 nodes have entered,
//! each sends its lock and its certified heights to the new primary, whose new-view message starts the chain.
//! The master's view changes go to every node, because they start the new-view timeout (`view_change_relay.rs`).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    CutCertificate, InstanceId, InstanceView, NewView, NodeId, PeerMessage, Phase, Proof,
    ProposalCertificate, Signed, Tip, ViewCertificate, ViewChange, get_rank,
};

use super::Replica;
use crate::api::{Event, Recipient};
use crate::environment::MessageResult;
use crate::instance::Instance;
use crate::lanes::build_cut_certificate;
use crate::tally::find_nth_highest;

/// The interval at which a view change is repeated until the new-view message arrives.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct ViewChangeState {
    /// Set when a statement has voted for a view beyond this node's.
    pub has_new_votes: bool,
    /// The last master view whose first proposal this node has relayed.
    pub relayed_view: InstanceView,
    /// The last master view whose quorum of view changes this node has relayed, and when.
    pub quorum_relay: Option<(InstanceView, Duration)>,
    /// When each instance next sends its view change.
    send_at: Vec<Duration>,
    is_announcement_due: bool,
}

impl ViewChangeState {
    pub fn new(instance_count: usize) -> Self {
        Self {
            has_new_votes: false,
            relayed_view: InstanceView::default(),
            quorum_relay: None,
            is_announcement_due: false,
            send_at: vec![Duration::ZERO; instance_count],
        }
    }
}

impl Replica {
    pub(super) fn get_repeat_interval(&self) -> Duration {
        REPEAT_INTERVAL + self.peers.queues().get_allowance() * 2
    }

    pub(super) fn is_awaiting_new_view(&self, id: InstanceId) -> bool {
        self.instances[id.index()].is_awaiting_new_view()
    }

    /// Votes to enter `view`, and returns whether the vote is new.
    pub(crate) fn vote_for_view(&mut self, id: InstanceId, view: InstanceView) -> bool {
        let is_new = self.instances[id.index()].vote_for_view(view);
        if is_new {
            self.outbox.request_statement();
        }
        is_new
    }

    pub(super) fn advance_views(&mut self) {
        if std::mem::take(&mut self.view_changes.has_new_votes) {
            self.env
                .committee
                .instances()
                .for_each(|id| self.follow_view_votes(id));
        }
        self.send_view_changes();
        for id in self.env.committee.instances() {
            if self.is_awaiting_new_view(id)
                && self.instances[id.index()].primary() == self.env.node
            {
                self.start_view(id);
            }
        }
        self.relay_view_changes();
        self.announce_new_view();
    }

    fn follow_view_votes(&mut self, id: InstanceId) {
        // A stored statement's key may have been revoked since, and would invalidate the certificate.
        let find_view = |replica: &Self, count| {
            let votes = replica
                .peers
                .get_statements()
                .filter(|s| s.verify(&replica.env.committee))
                .map(|s| s.votes[id.index()].voted_view);
            let view = find_nth_highest(votes, count).unwrap_or_default();
            if id.is_master() {
                view.master.into()
            } else {
                view
            }
        };
        let current = self.instances[id.index()].view();
        let view = find_view(self, self.env.committee.weak_quorum());
        if self.vote_for_view(id, view) && id.is_master() {
            self.outbox.report(Event::ReplacementVoted {
                view: current.master,
                rule: None,
            });
        }
        let view = find_view(self, self.env.committee.quorum());
        if view > current {
            let statements = self.peers.get_statements();
            let statements = statements
                .filter(|s| s.votes[id.index()].voted_view >= view)
                .filter(|s| s.verify(&self.env.committee))
                .cloned();
            let certificate = ViewCertificate {
                instance: id,
                view,
                statements: statements.collect(),
            };
            self.enter_view(id, view);
            self.instances[id.index()].set_view_certificate(Arc::new(certificate));
        }
    }

    pub(super) fn handle_view_certificate(
        &mut self,
        certificate: Arc<ViewCertificate>,
    ) -> MessageResult {
        let (id, view) = (certificate.instance, certificate.view);
        if view
            <= self
                .instances
                .get(id.index())
                .ok_or("unknown instance")?
                .view()
        {
            return Ok(());
        }
        // Votes for the next view would also prove every rotation of this one.
        if id.is_master() && view.rotation > 0 {
            return Ok(());
        }
        if !certificate.verify(&self.env.committee) {
            return self
                .env
                .check_revoked_signers("invalid view certificate", |keys| {
                    certificate.verify(keys)
                });
        }
        self.enter_view(id, view);
        self.instances[id.index()].set_view_certificate(certificate);
        self.announce_new_view();
        Ok(())
    }

    /// Enters `view` unless the instance is in it or beyond. A new master view moves every backup,
    /// because their primaries depend on it. The master has rotations only in data of format 1.
    pub(super) fn enter_view(&mut self, id: InstanceId, view: InstanceView) {
        let current = self.instances[id.index()].view();
        if view <= current {
            return;
        }
        if id.is_master() && view.master > current.master {
            self.submit_evidence_on_leaving();
            self.watchdog.record_view(view.master, self.env.uptime());
            self.journal_cooldown();
        }
        let instance = &mut self.instances[id.index()];
        instance.enter_view(view, self.env.uptime());
        self.outbox.request_statement();
        self.replacement.reset_instance(id);
        self.outbox.report(Event::ViewEntered {
            instance: id,
            view,
            primary: instance.primary(),
        });
        self.view_changes.send_at[id.index()] = self.env.uptime();
        if id.is_master() {
            self.env
                .committee
                .instances()
                .for_each(|backup| self.enter_view(backup, view.master.into()));
            self.view_changes.is_announcement_due = true;
        }
    }

    /// The peers' locks in a new master view wait for this node to confirm their keys in that view.
    pub(super) fn announce_new_view(&mut self) {
        if std::mem::take(&mut self.view_changes.is_announcement_due) {
            self.send_progress();
        }
    }

    fn send_view_changes(&mut self) {
        for id in self.env.committee.instances() {
            if self.is_awaiting_new_view(id)
                && self.view_changes.send_at[id.index()] <= self.env.uptime()
            {
                self.send_view_change(id);
            }
        }
    }

    /// Returns true if 2f peers have entered the view of `instance` or a later one. Only then may this node
    /// promise to leave the earlier views, since a recovery learns of that promise from them (`floors.rs`).
    fn has_quorum_entered(&self, instance: &Instance) -> bool {
        let statements = self.peers.get_statements();
        let entered = statements.filter(|it| {
            it.signer() != self.env.node && it.votes[instance.id().index()].view >= instance.view()
        });
        entered.count() + 1 >= self.env.committee.quorum()
    }

    fn send_view_change(&mut self, id: InstanceId) {
        let instance = &self.instances[id.index()];
        if !self.env.may_sign_view_changes()
            || !instance.is_memory_complete()
            || !self.has_quorum_entered(instance)
        {
            return;
        }
        self.view_changes.send_at[id.index()] = self.env.uptime() + self.get_repeat_interval();
        let proven_heights = self
            .lanes
            .iter()
            .map(|lane| lane.get_proven_height(&self.env.committee))
            .collect();
        let view_change = self.env.sign(instance.build_view_change(proven_heights));
        let primary = instance.primary();
        for node in self.env.committee.nodes() {
            if node != self.env.node && (id.is_master() || node == primary) {
                let message = PeerMessage::ViewChange {
                    view_change: view_change.clone(),
                    lock: instance.lock().cloned(),
                    certified: self.build_missing_certificates(node),
                };
                self.outbox
                    .send_after_commit(Recipient::Node(node), message);
            }
        }
        self.record_view_change(view_change);
    }

    /// Returns the certificates above the heights that `peer` has announced.
    pub(super) fn build_missing_certificates(&self, peer: NodeId) -> Arc<CutCertificate> {
        let progress = self.peers[peer].get_progress(self.env.uptime());
        let unknown = vec![0; self.lanes.len()];
        let known_heights = progress.map_or(&unknown, |progress| &progress.certified_heights);
        build_cut_certificate(&self.lanes, known_heights)
    }

    fn record_view_change(&mut self, view_change: Arc<Signed<ViewChange>>) {
        let id = view_change.instance;
        let heights = self.lanes.get_certified_heights();
        self.instances[id.index()].record_view_change(view_change, &heights);
    }

    pub(super) fn handle_view_change(
        &mut self,
        from: NodeId,
        view_change: Arc<Signed<ViewChange>>,
        lock: Option<Arc<ProposalCertificate>>,
        certified: &CutCertificate,
    ) -> MessageResult {
        let (id, view) = (view_change.instance, view_change.view);
        let instance = self.instances.get(id.index()).ok_or("unknown instance")?;
        if view < instance.view() || (view == instance.view() && !instance.is_awaiting_new_view()) {
            return Ok(());
        }
        let is_primary = self.env.committee.get_primary(id, view) == self.env.node;
        let is_direct = view_change.signer() == from;
        let is_expected = if id.is_master() {
            is_primary || is_direct
        } else {
            is_primary && is_direct
        };
        if !is_expected || view_change.certified_heights.len() != self.lanes.len() {
            return Err("invalid view change");
        }
        if !view_change.verify(&self.env.committee) {
            return self
                .env
                .check_revoked_signers("invalid view change", |keys| view_change.verify(keys));
        }
        if let Some(lock) = lock {
            self.handle_certificate(Phase::Prepare, lock.clone())?;
            self.instances[id.index()].offer_base(lock, &self.env.committee);
        }
        self.handle_cut_certificate(certified)?;
        self.record_view_change(view_change);
        Ok(())
    }

    /// As the new primary, sends the new-view message once the view changes allow it.
    fn start_view(&mut self, id: InstanceId) {
        let instance = &self.instances[id.index()];
        if self.env.may_sign_view_changes()
            && instance.is_memory_complete()
            && instance.votes().prepare == Tip::GENESIS
            && let Some(new_view) = instance.build_new_view(&self.lanes.get_certified_heights())
        {
            let new_view = self.env.sign(new_view);
            self.outbox
                .send_after_commit(Recipient::All, PeerMessage::NewView(new_view.clone()));
            self.instances[id.index()].adopt_new_view(new_view);
            self.recount_votes(id);
        }
    }

    pub(super) fn handle_new_view(&mut self, new_view: Arc<Signed<NewView>>) -> MessageResult {
        let (id, view) = (new_view.instance, new_view.view);
        let instance = self.instances.get(id.index()).ok_or("unknown instance")?;
        if let Some(first) = instance.new_view().filter(|_| id.is_master())
            && first.view == view
            && first.digest() != new_view.digest()
        {
            let (first, second) = (first.clone(), new_view);
            self.report_misbehavior(Proof::ConflictingNewViews { first, second });
            return Ok(());
        }
        // A node that has voted in this view and lost its root in a restart waits for a certificate:
        // a hostile primary could offer it a second new-view message with another base.
        let is_expected =
            instance.is_awaiting_new_view() && instance.votes().prepare == Tip::GENESIS;
        if view < instance.view() || (view == instance.view() && !is_expected) {
            return Ok(());
        }
        let is_base_valid = |base: &_| instance.admits_base(base, view, &self.env.committee);
        if !new_view.is_authentic(&self.env.committee, is_base_valid) {
            self.env.check_revoked_signers("invalid new view", |keys| {
                new_view.is_authentic(keys, |base| base.verify(Phase::Prepare, keys))
            })?;
            if let Some(base) = &new_view.base
                && new_view.is_authentic(&self.env.committee, |_| true)
            {
                self.instances[id.index()].start_ancestry(&base.proposal);
            }
            return Ok(());
        }
        self.enter_view(id, view);
        let instance = &mut self.instances[id.index()];
        if let Some(base) = &new_view.base
            && get_rank(Some(base)) > get_rank(instance.lock())
            && base.verify(Phase::Prepare, &self.env.committee)
            && instance.may_adopt_lock(base, &self.env.committee)
            && self
                .peers
                .key_lease()
                .admits_lock(base, &self.env.committee)
        {
            instance.adopt_certificate(Phase::Prepare, base.clone());
        }
        instance.adopt_new_view(new_view);
        self.recount_votes(id);
        self.announce_new_view();
        Ok(())
    }

    /// Counts the votes that arrived before the instance had a chain in its view.
    pub(super) fn recount_votes(&mut self, id: InstanceId) {
        for statement in self.peers.get_statements() {
            self.instances[id.index()].record_votes(statement);
        }
    }
}
