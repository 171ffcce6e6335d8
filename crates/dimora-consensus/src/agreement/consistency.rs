//! W7: makes sure that what one correct node accepts, the others accept or refute.
//!
//! A node compares each announcement with its own chain, and sends the announcer whatever
//! contradicts it. The announcer then holds both messages, which are a proof. A fetch would need a
//! choice of source, which false announcements could delay.

use dimora_types::{
    InstanceId, InstanceProgress, NodeId, PeerMessage, ProposalHeight, ProposalTip,
};

use super::Agreement;
use crate::api::Recipient;
use crate::context::{Context, Notice};
use crate::lane::build_tip_certificates;
use crate::lanes::Lanes;

impl Agreement {
    pub fn refute_master_progress(
        &self,
        peer: NodeId,
        theirs: &InstanceProgress,
        context: &mut Context,
    ) {
        let master = self.master();
        if theirs.view != master.view() {
            return;
        }
        let new_view = master.new_view().filter(|new_view| {
            (theirs.new_view_digest).is_some_and(|digest| digest != new_view.digest())
        });
        let proposal = theirs.proposed_height.and_then(|height| {
            let digest = theirs.proposed_digest;
            master.find_conflicting_proposal(ProposalTip { height, digest })
        });
        let message = (new_view.cloned().map(PeerMessage::NewView))
            .or(proposal.cloned().map(PeerMessage::Proposal));
        context
            .notices
            .extend(message.map(|message| Notice::Serve(peer, message)));
    }

    /// Sends the master proposals that cover a view's backlog to all, with what it takes to accept them.
    /// Otherwise a successor could show them to one node just in time, and stay while the others fetch them.
    pub(super) fn relay_backlog_proposals(&mut self, lanes: &Lanes, context: &mut Context) {
        let master = &self.instances[InstanceId::MASTER.index()];
        let (view, accepted_height) = (master.view(), master.accepted_height());
        if self.relayed_rank >= (view, accepted_height) {
            return;
        }
        let Some(new_view) = master.new_view() else {
            return;
        };
        let proposals: Vec<_> = (master.list_backlog_proposals())
            .filter(|proposal| self.relayed_rank < (view, proposal.height()))
            .collect();
        let Some(last_height) = proposals.last().map(|proposal| proposal.height()) else {
            return;
        };
        let tips: Vec<_> = (proposals.iter())
            .flat_map(|proposal| context.committee.nodes().zip(proposal.cut.heights()))
            .collect();
        let certificates = build_tip_certificates(lanes, &tips).into_iter();
        let is_first_relay = self.relayed_rank.0 < view;
        let messages = (is_first_relay
            .then(|| PeerMessage::NewView(new_view.clone()))
            .into_iter())
        .chain(certificates.map(PeerMessage::CutCertificate))
        .chain(proposals.into_iter().cloned().map(PeerMessage::Proposal));
        self.relayed_rank = match master.get_required_heights(last_height) {
            Some(_) => (view, last_height),
            None => (view, ProposalHeight::MAX),
        };
        for message in messages {
            context.outbox.send_after_commit(Recipient::All, message);
        }
    }
}
