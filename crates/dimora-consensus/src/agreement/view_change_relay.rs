//! Starts the master's new-view timeout only once the successor can have a quorum (R3).
//!
//! A node that holds 2f+1 proven view changes relays them to the successor with their proofs, since
//! hostile signers may have withheld theirs from it. The correct nodes alone supply 2f+1 to every
//! node, so neither the successor nor f others can keep the timeout from starting.

use dimora_types::PeerMessage;

use super::Agreement;
use super::view_change::{build_missing_certificates, get_repeat_interval};
use crate::api::Recipient;
use crate::environment::Environment;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;

impl Agreement {
    /// Returns true while this node cannot tell that the master's successor can start its view.
    pub fn is_awaiting_view_changes(&self) -> bool {
        let master = self.master();
        master.is_awaiting_new_view()
            && self
                .quorum_relay
                .is_none_or(|(view, _)| view != master.view())
    }

    pub(super) fn relay_view_changes(
        &mut self,
        env: &Environment,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let master = self.master();
        let view = master.view();
        let primary = master.primary();
        let is_due = self.quorum_relay.is_none_or(|(relayed_view, relayed_at)| {
            relayed_view != view || env.uptime() >= relayed_at + get_repeat_interval(peers)
        });
        if !master.is_awaiting_new_view() || primary == env.node || !is_due {
            return;
        }
        let Some(quorum) = master.build_new_view(&lanes.get_certified_heights()) else {
            return;
        };
        let recipient = Recipient::Node(primary);
        // A successor that is still in an earlier view could not tell which view changes to keep.
        if let Some(certificate) = master.view_certificate() {
            outbox.send_after_commit(recipient, PeerMessage::ViewCertificate(certificate.clone()));
        }
        // The first view change carries the proofs for all of them.
        let mut proofs = Some((
            quorum.base,
            build_missing_certificates(env, primary, lanes, peers),
        ));
        for view_change in quorum.view_changes {
            if [env.node, primary].contains(&view_change.signer()) {
                continue;
            }
            let (lock, certified) = proofs.take().unwrap_or_default();
            outbox.send_after_commit(
                recipient,
                PeerMessage::ViewChange {
                    view_change,
                    lock,
                    certified,
                },
            );
        }
        self.quorum_relay = Some((view, env.uptime()));
    }
}
