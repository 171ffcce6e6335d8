//! Draws the faults of a Byzantine node.

use dimora_types::{Committee, NodeId};

use crate::adversary::BehaviorSpec;
use crate::{Fault, Random};

pub fn draw_hostile_fault(node: NodeId, committee: &Committee, random: &mut Random) -> Fault {
    let peer_count = random.draw_range(1..=committee.node_count() as u64 - 1) as usize;
    let peers = random.choose_subset(committee.nodes().filter(|peer| *peer != node), peer_count);
    let behavior = match random.draw_index(12) {
        0..=1 => return Fault::Twin { node, side: peers },
        2..=4 => BehaviorSpec::Equivocate,
        5..=6 => BehaviorSpec::Withhold { to: peers },
        7 => BehaviorSpec::Forge,
        8 => BehaviorSpec::Flood {
            messages_per_s: random.draw_range(5..=50),
        },
        9 => BehaviorSpec::InvalidRequests,
        _ => BehaviorSpec::Mutate {
            probability: random.choose_value(&[0.02, 0.1, 0.3]),
        },
    };
    Fault::Hostile { node, behavior }
}
