//! P4: a hostile owner keeps its lane's certificates from a correct primary that is far from its peers.
//! The primary learns them only from the nodes that forward them (L2).

use std::collections::BTreeMap;

use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Batch, LaneHeight, LaneTip, NodeId, PeerMessage, Rule, Timestamp, View};

use crate::support::*;

/// Sends `target` only announcements and a fork of its lane, so that `target` acks no certified batch.
struct ForkLane {
    target: NodeId,
    fork_tips: BTreeMap<LaneHeight, LaneTip>,
}

impl Behavior for ForkLane {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            _ if peer != self.target => Verdict::Pass,
            PeerMessage::Progress(_) => Verdict::Pass,
            PeerMessage::Batch(batch) if batch.lane() == context.identity.node => {
                let fork_parent = self.fork_tips.get(&batch.parent().height).copied();
                let parent = fork_parent.unwrap_or(batch.parent());
                let timestamp = Timestamp(batch.timestamp().0 - 1);
                let fork = Batch::new(batch.lane(), parent, timestamp, Vec::new());
                let fork = context.identity.sign(fork);
                self.fork_tips.insert(fork.height(), fork.tip());
                Verdict::Replace(PeerMessage::Batch(fork))
            }
            _ => Verdict::Drop,
        }
    }
}

/// Starts the cooldown with a pause, and then adds 450 ms to each round trip of the next primary.
fn list_replacement_rules(is_lane_hidden: bool) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(50.0));
    let [first, primary, owner] =
        [0, 1, 2].map(|view| simulation.committee().get_master_primary(View(view)));
    let pause = simulation.start_fault(Fault::Pause { node: first });
    simulation.run_for(from_s(4))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(4))?;
    delay_links(&mut simulation, primary, from_ms(225));
    simulation.start_fault(Fault::Hostile {
        node: owner,
        behavior: BehaviorSpec::Accuse,
    });
    if is_lane_hidden {
        let behavior = ForkLane {
            target: primary,
            fork_tips: BTreeMap::new(),
        };
        add_behavior(&simulation, owner, behavior);
    }
    simulation.start_load(Load {
        injected_node: Some(owner),
        ..Load::new(30.0)
    });
    simulation.run_for(from_s(20))?;
    Ok(list_rules(&simulation))
}

#[test]
fn hidden_lane_does_not_replace_a_distant_primary() -> TestResult {
    for is_lane_hidden in [false, true] {
        let rules = list_replacement_rules(is_lane_hidden)?;
        assert_eq!(rules, [Some(Rule::Lag)], "is_lane_hidden: {is_lane_hidden}");
    }
    Ok(())
}
