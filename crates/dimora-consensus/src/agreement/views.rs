//! Moves the instances from view to view. Votes to enter a view amplify at f+1 and take effect at 2f+1 (R1).

use std::sync::Arc;

use dimora_types::{InstanceId, InstanceView, ViewCertificate};

use super::Agreement;
use crate::api::Event;
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;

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
            outbox.request_vote_vector();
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
        // A stored vote vector's key may have been revoked since, and would invalidate the certificate.
        let list_vote_vectors = || {
            peers
                .get_vote_vectors()
                .filter(|it| it.verify(&env.committee))
        };
        let find_view = |vote_count| {
            let votes = list_vote_vectors().map(|it| it.votes[id.index()].voted_view);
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
        let vote_vectors = list_vote_vectors().filter(|it| it.votes[id.index()].voted_view >= view);
        let certificate = ViewCertificate {
            instance: id,
            view,
            vote_vectors: vote_vectors.cloned().collect(),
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
        outbox.request_vote_vector();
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
}
