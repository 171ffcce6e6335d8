//! Hostile peers must not be able to keep a node from catching up.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, Load, Simulation, SimulationConfig};
use dimora_types::{Fetch, Height, NodeId, PeerMessage};

use crate::support::*;

const NODE: NodeId = NodeId(6);

/// Serves a range only after the node has announced for 200 ms that it needs that range next.
#[derive(Default)]
struct ServeBlocksSlowly {
    fetches: VecDeque<(Height, Input)>,
    /// The node's height, and since when it has had it.
    position: (Height, Duration),
}

impl Behavior for ServeBlocksSlowly {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let Input::Message {
            from: NODE,
            message,
        } = &input
        else {
            return Some(input);
        };
        match message {
            PeerMessage::Fetch(Fetch::Blocks { first_height, .. }) => {
                self.fetches.push_back((*first_height, input));
                return None;
            }
            PeerMessage::Progress(progress) if progress.block_height > self.position.0 => {
                self.position = (progress.block_height, context.now.uptime);
            }
            _ => {}
        }
        Some(input)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let (height, since) = self.position;
        while context.now.uptime >= since + from_ms(200)
            && let Some((_, input)) = self.fetches.pop_front_if(|fetch| fetch.0 <= height + 1)
        {
            context.inject_input(input);
        }
    }
}

#[test]
fn peers_that_answer_just_within_the_timeout_are_avoided() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7));
    simulation.start_load(Load::new(200.0));
    simulation.crash_node(NODE, CrashKind::Kill);
    simulation.run_for(from_s(30))?;
    for peer in [NodeId(4), NodeId(5)] {
        add_behavior(&simulation, peer, ServeBlocksSlowly::default());
    }
    let target_height = get_block_height(&simulation, NodeId(0));
    simulation.start_node(NODE);
    simulation.run_for(from_s(4))?;
    let height = get_block_height(&simulation, NODE);
    assert!(height >= target_height, "at {height} of {target_height}");
    Ok(())
}
