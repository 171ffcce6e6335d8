//! The new-view message, with which a primary starts the chain of its view (I3).

use std::sync::Arc;

use dimora_types::{InstanceId, NewView, PeerMessage, Phase, Proof, Signed, Tip, get_rank};

use super::Agreement;
use crate::api::Recipient;
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;

impl Agreement {
    /// Starts the view of the instance, if this node is its primary and the view changes allow it.
    pub(super) fn send_new_view(
        &mut self,
        env: &Environment,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let instance = &mut self.instances[id.index()];
        if instance.is_awaiting_new_view()
            && instance.primary() == env.node
            && env.may_sign_view_changes()
            && instance.is_memory_complete()
            && instance.votes().prepare == Tip::GENESIS
            && let Some(new_view) = instance.build_new_view(&lanes.get_certified_heights())
        {
            let new_view = env.sign(new_view);
            outbox.send_after_commit(Recipient::All, PeerMessage::NewView(new_view.clone()));
            instance.adopt_new_view(new_view);
            self.recount_votes(id, peers);
        }
    }

    pub fn handle_new_view(
        &mut self,
        env: &Environment,
        new_view: Arc<Signed<NewView>>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> MessageResult<Notices> {
        let id = new_view.instance;
        let view = new_view.view;
        let instance = self.find_instance(id)?;
        if let Some(first) = instance.new_view().filter(|_| id.is_master())
            && first.view == view
            && first.digest() != new_view.digest()
        {
            let proof = Proof::ConflictingNewViews {
                first: first.clone(),
                second: new_view,
            };
            return Ok(Notice::MisbehaviorFound(proof).into());
        }
        // A node that has voted in this view and lost its root in a restart waits for a certificate:
        // a hostile primary could offer it a second new-view message with another base.
        let is_expected =
            instance.is_awaiting_new_view() && instance.votes().prepare == Tip::GENESIS;
        if view < instance.view() || (view == instance.view() && !is_expected) {
            return Ok(Notices::none());
        }
        let is_base_valid = |base: &_| instance.admits_base(base, view, &env.committee);
        if !new_view.is_authentic(&env.committee, is_base_valid) {
            self.trace_revoked_base(env, &new_view)?;
            return Ok(Notices::none());
        }
        let notices = self.enter_view(env, id, view, outbox);
        let instance = &mut self.instances[id.index()];
        if let Some(base) = &new_view.base
            && get_rank(Some(base)) > get_rank(instance.lock())
            && base.verify(Phase::Prepare, &env.committee)
            && instance.may_adopt_lock(base, &env.committee)
            && peers.key_lease().admits_lock(base, &env.committee)
        {
            instance.adopt_certificate(Phase::Prepare, base.clone());
        }
        instance.adopt_new_view(new_view);
        self.recount_votes(id, peers);
        Ok(notices)
    }

    /// Takes a new-view message that was refused. If only a revoked key in its base is to blame, the
    /// instance starts to collect the base's ancestors, which may make a later copy acceptable.
    fn trace_revoked_base(
        &mut self,
        env: &Environment,
        new_view: &Signed<NewView>,
    ) -> MessageResult {
        env.check_revoked_signers("invalid new view", |keys| {
            new_view.is_authentic(keys, |base| base.verify(Phase::Prepare, keys))
        })?;
        if let Some(base) = &new_view.base
            && new_view.is_authentic(&env.committee, |_| true)
        {
            self.instances[new_view.instance.index()].start_ancestry(&base.proposal);
        }
        Ok(())
    }

    /// Counts the votes that arrived before the instance had a chain in its view.
    pub(super) fn recount_votes(&mut self, id: InstanceId, peers: &Peers) {
        for vote_vector in peers.get_vote_vectors() {
            self.instances[id.index()].record_votes(vote_vector);
        }
    }
}
