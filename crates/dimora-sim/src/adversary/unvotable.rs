//! Sends punctual proposals that name a batch which does not exist, so nobody can vote for them.

use dimora_types::{NodeId, PeerMessage};

use super::behavior::{Behavior, Context, Verdict};

pub struct Unvotable;

impl Behavior for Unvotable {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.signer() == context.identity.node => {
                let mut content = proposal.content().clone();
                if let Some(tip) = content.cut.0.get_mut(context.identity.node.index()) {
                    tip.height = tip.height.saturating_add(1_000_000);
                }
                Verdict::Replace(PeerMessage::Proposal(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}
