//! Starts the master's new-view timeout only once the successor can have a quorum (R3).
//!
//! A node that holds 2f+1 proven view changes relays them to the successor with their proofs, since
//! hostile signers may have withheld theirs from it. The correct nodes alone supply 2f+1 to every
//! node, so neither the successor nor f others can keep the timeout from starting.

use dimora_types::PeerMessage;

use super::Replica;
use crate::api::Recipient;

impl Replica {
    /// Returns true while this node cannot tell that the master's successor can start its view.
    pub(crate) fn is_awaiting_view_changes(&self) -> bool {
        self.master().is_awaiting_new_view()
            && (self.view_changes.quorum_relay).is_none_or(|(view, _)| view != self.master().view())
    }

    pub(super) fn relay_view_changes(&mut self) {
        let master = self.master();
        let (view, primary, uptime) = (master.view(), master.primary(), self.env.uptime());
        let is_due = self
            .view_changes
            .quorum_relay
            .is_none_or(|(relayed_view, relayed_at)| {
                relayed_view != view || uptime >= relayed_at + self.get_repeat_interval()
            });
        if !master.is_awaiting_new_view() || primary == self.env.node || !is_due {
            return;
        }
        let Some(quorum) = master.build_new_view(&self.lanes.get_certified_heights()) else {
            return;
        };
        // A successor that is still in an earlier view could not tell which view changes to keep.
        let certificate = master.view_certificate().cloned();
        let mut messages = Vec::from_iter(certificate.map(PeerMessage::ViewCertificate));
        // The first view change carries the proofs for all of them.
        let mut proofs = Some((quorum.base, self.build_missing_certificates(primary)));
        for view_change in quorum.view_changes {
            if [self.env.node, primary].contains(&view_change.signer()) {
                continue;
            }
            let (lock, certified) = proofs.take().unwrap_or_default();
            messages.push(PeerMessage::ViewChange {
                view_change,
                lock,
                certified,
            });
        }
        for message in messages {
            self.outbox
                .send_after_commit(Recipient::Node(primary), message);
        }
        self.view_changes.quorum_relay = Some((view, uptime));
    }
}
