//! W7: makes sure that what one correct node accepts, the others accept or refute.
//!
//! A node compares each announcement with its own chain, and sends the announcer whatever
//! contradicts it. The announcer then holds both messages, which are a proof. A fetch would need a
//! choice of source, which false announcements could delay.

use dimora_types::{InstanceId, InstanceProgress, NodeId, PeerMessage, Tip};

use super::Replica;
use crate::api::Recipient;
use crate::lanes::build_tip_certificates;

impl Replica {
    pub(super) fn refute_master_progress(&mut self, peer: NodeId, theirs: &InstanceProgress) {
        let master = self.master();
        if theirs.view != master.view() {
            return;
        }
        let new_view = master.new_view().filter(|new_view| {
            (theirs.new_view_digest).is_some_and(|digest| digest != new_view.digest())
        });
        let proposal = theirs.proposed_height.and_then(|height| {
            let digest = theirs.proposed_digest;
            master.find_rival(Tip { height, digest })
        });
        let message = (new_view.cloned().map(PeerMessage::NewView))
            .or(proposal.cloned().map(PeerMessage::Proposal));
        self.serve_messages(peer, message);
    }

    /// Sends the first proposal of a master view to all, with what it takes to accept it. Otherwise a
    /// successor could show it to one node just in time, and stay for as long as the others fetch it.
    pub(super) fn relay_first_proposal(&mut self) {
        let master = &self.instances[InstanceId::MASTER.index()];
        if self.view_changes.relayed_view >= master.view() {
            return;
        }
        let Some((new_view, proposal)) = master.new_view().zip(master.get_accepted_first()) else {
            return;
        };
        self.view_changes.relayed_view = master.view();
        let tips: Vec<_> = self
            .env
            .committee
            .nodes()
            .zip(proposal.cut.heights())
            .collect();
        let certificates = build_tip_certificates(&self.lanes, &tips).into_iter();
        let messages = [PeerMessage::NewView(new_view.clone())]
            .into_iter()
            .chain(certificates.map(PeerMessage::CutCertificate))
            .chain([PeerMessage::Proposal(proposal.clone())]);
        for message in messages {
            self.outbox.send_after_commit(Recipient::All, message);
        }
    }
}
