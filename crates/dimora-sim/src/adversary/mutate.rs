//! Alters a share of the node's messages and signs them again.

use dimora_consensus::Recipient;
use dimora_types::{NodeId, PeerMessage};

use super::behavior::{Behavior, Context, Verdict};
use super::mutation::mutate_message;

pub struct Mutate {
    pub probability: f64,
}

impl Behavior for Mutate {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        // The rare kinds of message would otherwise hardly ever be mutated.
        let is_frequent = matches!(
            message,
            PeerMessage::VoteVector(_) | PeerMessage::Progress(_) | PeerMessage::Reply(_)
        );
        if !context
            .random
            .draw_bool(self.probability * if is_frequent { 1.0 } else { 4.0 })
        {
            return Verdict::Pass;
        }
        let Some(mutant) = mutate_message(message, &context.identity, &mut context.random) else {
            return Verdict::Pass;
        };
        if context.random.draw_bool(0.5) {
            return Verdict::Replace(mutant);
        }
        context.send_message(Recipient::Node(peer), mutant);
        Verdict::Pass
    }
}
