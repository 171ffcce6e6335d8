//! Starves some nodes of data and votes, while still appearing responsive to them.

use dimora_consensus::Effect;
use dimora_types::{NodeId, PeerMessage};

use super::behavior::{Behavior, Context, Verdict};

pub struct Withhold {
    pub targets: Vec<NodeId>,
}

impl Behavior for Withhold {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let is_harmless = matches!(
            message,
            PeerMessage::Progress(_)
                | PeerMessage::Fetch(_)
                | PeerMessage::Probe { .. }
                | PeerMessage::Complaint { .. }
        );
        if is_harmless || !self.targets.contains(&peer) {
            Verdict::Pass
        } else {
            Verdict::Drop
        }
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        match effect {
            Effect::ServeBlocks { peer, .. } if self.targets.contains(&peer) => None,
            effect => Some(effect),
        }
    }
}
