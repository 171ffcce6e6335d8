//! Sends the master's proposals to a few correct nodes only. Those see a punctual primary and do
//! not complain, so the others alone cannot replace it (I2).

use dimora_types::{NodeId, PeerMessage};

use super::behavior::{Behavior, Context, Verdict};

pub struct Starve {
    /// The number of correct nodes that receive the proposals.
    pub served_count: usize,
}

impl Behavior for Starve {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let proposal = match message {
            PeerMessage::Proposal(proposal) | PeerMessage::Block { proposal, .. } => proposal,
            PeerMessage::PrepareCertificate(certificate)
            | PeerMessage::CommitCertificate(certificate) => &certificate.proposal,
            _ => return Verdict::Pass,
        };
        let correct_peers = context
            .identity
            .peers()
            .filter(|node| !context.is_hostile(*node));
        let is_starved = correct_peers
            .skip(self.served_count)
            .any(|node| node == peer);
        if is_starved && proposal.instance.is_master() {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    }
}
