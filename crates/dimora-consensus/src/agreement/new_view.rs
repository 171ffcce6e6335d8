//! The new-view message, with which a primary starts the chain of its view.

use std::sync::Arc;

use dimora_types::{InstanceId, NewView, PeerMessage, Phase, Proof, Signed, Tip, get_rank};

use super::Agreement;
use crate::api::Recipient;
use crate::context::{Context, MessageResult};
use crate::lanes::Lanes;
use crate::peers::Peers;

impl Agreement {
    /// As the new primary, sends the new-view message once the view changes allow it.
    pub(super) fn start_view(
        &mut self,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let instance = &self.instances[id.index()];
        if context.may_sign_view_changes()
            && instance.is_memory_complete()
            && instance.votes().prepare == Tip::GENESIS
            && let Some(new_view) = instance.build_new_view(&lanes.get_certified_heights())
        {
            let new_view = context.sign(new_view);
            context
                .outbox
                .send_after_commit(Recipient::All, PeerMessage::NewView(new_view.clone()));
            self.instances[id.index()].adopt_new_view(new_view);
            self.recount_votes(id, peers);
        }
    }

    pub fn handle_new_view(
        &mut self,
        new_view: Arc<Signed<NewView>>,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) -> MessageResult {
        let (id, view) = (new_view.instance, new_view.view);
        let instance = self.find_instance(id)?;
        if let Some(first) = instance.new_view().filter(|_| id.is_master())
            && first.view == view
            && first.digest() != new_view.digest()
        {
            let (first, second) = (first.clone(), new_view);
            self.report_misbehavior(Proof::ConflictingNewViews { first, second }, context);
            return Ok(());
        }
        // A node that has voted in this view and lost its root in a restart waits for a certificate:
        // a hostile primary could offer it a second new-view message with another base.
        let is_expected =
            instance.is_awaiting_new_view() && instance.votes().prepare == Tip::GENESIS;
        if view < instance.view() || (view == instance.view() && !is_expected) {
            return Ok(());
        }
        let is_base_valid = |base: &_| instance.admits_base(base, view, &context.committee);
        if !new_view.is_authentic(&context.committee, is_base_valid) {
            // A correct primary's message may be older than a revocation.
            let all_keys = context.committee.with_all_keys();
            let is_forged =
                !new_view.is_authentic(&all_keys, |base| base.verify(Phase::Prepare, &all_keys));
            if is_forged {
                return Err("invalid new view");
            }
            if let Some(base) = &new_view.base
                && new_view.is_authentic(&context.committee, |_| true)
            {
                self.instances[id.index()].start_ancestry(&base.proposal);
            }
            return Ok(());
        }
        self.enter_view(id, view, lanes, peers, context);
        let instance = &mut self.instances[id.index()];
        if let Some(base) = &new_view.base
            && get_rank(Some(base)) > get_rank(instance.lock())
            && base.verify(Phase::Prepare, &context.committee)
            && instance.may_adopt_lock(base, &context.committee)
        {
            instance.adopt_certificate(Phase::Prepare, base.clone());
        }
        instance.adopt_new_view(new_view);
        self.recount_votes(id, peers);
        Ok(())
    }

    /// Counts the votes that arrived before the instance had a chain in its view.
    pub(super) fn recount_votes(&mut self, id: InstanceId, peers: &Peers) {
        for vote_vector in peers.get_vote_vectors() {
            self.instances[id.index()].record_votes(vote_vector);
        }
    }
}
