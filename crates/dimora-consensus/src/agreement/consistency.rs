//! W7: makes sure that what one correct node accepts, the others accept or refute.
//!
//! A node compares each announcement with its own chain, and sends the announcer whatever
//! contradicts it. The announcer then holds both messages, which are a proof. A fetch would need a
//! choice of source, which false announcements could delay.

use dimora_types::{InstanceProgress, PeerMessage, Tip};

use super::Agreement;
use crate::api::Recipient;
use crate::environment::Environment;
use crate::lanes::{Lanes, build_tip_certificates};
use crate::outbox::Outbox;

impl Agreement {
    /// Returns the master's new-view message or proposal that contradicts what a peer has `announced`.
    pub fn find_refutation(&self, announced: &InstanceProgress) -> Option<PeerMessage> {
        let master = self.master();
        if announced.view != master.view() {
            return None;
        }
        if let Some(new_view) = master.new_view()
            && (announced.new_view_digest).is_some_and(|digest| digest != new_view.digest())
        {
            return Some(PeerMessage::NewView(new_view.clone()));
        }
        let tip = Tip {
            height: announced.proposed_height?,
            digest: announced.proposed_digest,
        };
        master.find_rival(tip).cloned().map(PeerMessage::Proposal)
    }

    /// Sends the opening of a master view to all, with the proofs of its last cut. Otherwise a successor
    /// could show it to one node just in time, and stay for as long as the others fetch it. The links to
    /// the earlier cuts would delay the votes, so a node that lacks those batches fetches the links.
    pub(super) fn relay_opening(&mut self, env: &Environment, lanes: &Lanes, outbox: &mut Outbox) {
        let master = self.master();
        if self.relayed_view >= master.view() {
            return;
        }
        let Some((new_view, opening)) = master.new_view().zip(master.list_accepted_opening())
        else {
            return;
        };
        let heights = opening.last().into_iter().flat_map(|it| it.cut.heights());
        let tips: Vec<_> = env.committee.nodes().zip(heights).collect();
        let certificates = build_tip_certificates(lanes, &tips).into_iter();
        let messages = [PeerMessage::NewView(new_view.clone())]
            .into_iter()
            .chain(certificates.map(PeerMessage::CutCertificate))
            .chain(opening.into_iter().cloned().map(PeerMessage::Proposal));
        for message in messages {
            outbox.send_after_commit(Recipient::All, message);
        }
        self.relayed_view = master.view();
    }
}
