//! Asks some or all peers for a new epoch of its lane, again and again. Each new epoch abandons
//! batches that may be certified, proposed or committed by a backup.

use std::time::Duration;

use dimora_consensus::Effect;
use dimora_types::{Ack, Height, NodeId, PeerMessage, get_next_epoch_origin};

use super::behavior::{Behavior, Context, Verdict};

#[derive(Default)]
pub struct AbandonEpochs {
    /// The peers that receive the request until `next_draw_at`.
    targets: Vec<NodeId>,
    next_draw_at: Duration,
    /// The height of its lane in the last executed block.
    executed_height: Height,
}

impl Behavior for AbandonEpochs {
    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect {
            self.executed_height = block.proposal.cut.0[context.identity.node.index()].height;
        }
        Some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if context.now.uptime >= self.next_draw_at {
            self.next_draw_at = context.now.uptime + context.random.draw_duration(100..=600);
            let peers: Vec<_> = context.identity.peers().collect();
            let some_count = context.random.draw_index(peers.len());
            let count = context
                .random
                .choose_value(&[0, 0, some_count, peers.len()]);
            self.targets = context.random.choose_subset(peers, count);
        }
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let (PeerMessage::VoteVector(vote_vector), true) = (message, self.targets.contains(&peer))
        else {
            return Verdict::Pass;
        };
        let mut content = vote_vector.content().clone();
        if let Some(ack) = content.acks.get_mut(context.identity.node.index())
            && let Some(origin) = get_next_epoch_origin(self.executed_height)
        {
            *ack = Ack {
                stored: origin,
                verified_height: origin.height,
            };
        }
        Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
    }
}
