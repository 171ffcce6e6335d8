//! Starts the master's new-view timeout only once the successor can have a quorum (R3).
//!
//! A node that holds 2f+1 proven view changes relays them to the successor with their proofs, since
//! hostile signers may have withheld theirs from it. The correct nodes alone supply 2f+1 to every
//! node, so neither the successor nor f others can keep the timeout from starting.

use dimora_types::PeerMessage;

use super::Agreement;
use super::view_change::build_missing_certificates;
use crate::api::Recipient;
use crate::context::Context;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::timers::Rebroadcast;

impl Agreement {
    /// Returns true while this node cannot tell that the master's successor can start its view.
    pub fn is_awaiting_view_changes(&self) -> bool {
        self.master().is_awaiting_new_view() && self.quorum_relay_view != Some(self.master().view())
    }

    pub(super) fn relay_view_changes(
        &mut self,
        lanes: &Lanes,
        peers: &Peers,
        context: &mut Context,
    ) {
        let master = self.master();
        let (view, primary, uptime) = (master.view(), master.primary(), context.now.uptime);
        let is_due = self.quorum_relay_view != Some(view)
            || context
                .rebroadcasts
                .is_due(Rebroadcast::ViewChangeQuorum, uptime);
        if !master.is_awaiting_new_view() || primary == context.node || !is_due {
            return;
        }
        let Some(quorum) = master.build_new_view(&lanes.get_certified_heights()) else {
            return;
        };
        // A successor that is still in an earlier view could not tell which view changes to keep.
        let certificate = master.view_certificate().cloned();
        let mut messages = Vec::from_iter(certificate.map(PeerMessage::ViewCertificate));
        // The first view change carries the proofs for all of them.
        let mut proofs = Some((
            quorum.base,
            build_missing_certificates(primary, lanes, peers, context),
        ));
        for view_change in quorum.view_changes {
            if [context.node, primary].contains(&view_change.signer()) {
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
            context
                .outbox
                .send_after_commit(Recipient::Node(primary), message);
        }
        self.quorum_relay_view = Some(view);
        context
            .rebroadcasts
            .record_send(Rebroadcast::ViewChangeQuorum, uptime);
    }
}
