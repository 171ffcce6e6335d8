//! Draws the faults of a Byzantine node.

use clap::ValueEnum;
use dimora_types::{BankId, Committee, NodeId};

use crate::adversary::coalition::{Attack, Strategy, Tactic};
use crate::adversary::{BehaviorSpec, Collusion, Targets};
use crate::search::draw_strategy;
use crate::{Fault, Random};

pub fn draw_hostile_fault(node: NodeId, committee: &Committee, random: &mut Random) -> Fault {
    let peer_count = random.draw_range(1..=committee.node_count() as u64 - 1) as usize;
    let peers = random.choose_subset(committee.nodes().filter(|peer| *peer != node), peer_count);
    let behavior = match random.draw_index(17) {
        0..=1 => return Fault::Twin { node, side: peers },
        2..=4 => BehaviorSpec::Equivocate,
        5..=6 => BehaviorSpec::Withhold { to: peers },
        7 => BehaviorSpec::Forge,
        8 => BehaviorSpec::Flood {
            messages_per_s: random.draw_range(5..=50),
        },
        9 => BehaviorSpec::InvalidRequests,
        10..=11 => draw_watchdog_attack(peer_count, random),
        12 => BehaviorSpec::Rewind,
        13..=14 => BehaviorSpec::AbandonEpochs,
        _ => BehaviorSpec::Mutate {
            probability: random.choose_value(&[0.02, 0.1, 0.3]),
        },
    };
    Fault::Hostile { node, behavior }
}

/// Returns `None` for most hostile faults, which are those of one node.
pub fn draw_collusion(random: &mut Random) -> Option<Collusion> {
    match random.draw_index(40) {
        0..=2 => Some(Collusion::Assembler),
        3..=4 => Some(Collusion::FalseEvidence),
        5 => Some(Collusion::Inflate { messages_per_s: 50 }),
        _ => None,
    }
}

/// Draws a named attack or a random strategy. No lane is filled, because most seeds have the
/// production byte budget and would execute a million transfers per second.
pub fn draw_coalition_strategy(random: &mut Random) -> Strategy {
    let mut strategy = match random.draw_bool(0.3) {
        true => random
            .choose_value(Attack::value_variants())
            .build_strategy(),
        false => draw_strategy(random),
    };
    strategy
        .tactics
        .retain(|tactic| *tactic != Tactic::FillLane);
    strategy
}

fn draw_watchdog_attack(served_count: usize, random: &mut Random) -> BehaviorSpec {
    let targets = Targets {
        payers: vec![BankId(1)],
        payees: Vec::new(),
    };
    random.choose_value(&[
        BehaviorSpec::Throttle { ratio: 0.6 },
        BehaviorSpec::Stall {
            stall_ms: 1000,
            period_ms: 1500,
        },
        BehaviorSpec::Censor {
            targets,
            delay_ms: None,
        },
        BehaviorSpec::Accuse,
        BehaviorSpec::FavorBackups,
        BehaviorSpec::Starve { served_count },
        BehaviorSpec::Unvotable,
    ])
}
