//! W7: finds the proof when the master's primary has put two nodes on different chains.
//!
//! A node compares each announcement with its own chain, and sends the announcer whatever
//! contradicts it. The announcer then holds both messages. A fetch would need a choice of source,
//! which false announcements could delay.

use dimora_types::{InstanceProgress, NodeId, PeerMessage, Tip};

use super::Replica;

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
}
