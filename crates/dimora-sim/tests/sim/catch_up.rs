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

#[test]
fn lost_ends_of_ranges_are_requested_again() -> TestResult {
    let (mut simulation, node) = (Simulation::new(SimulationConfig::new(1, 4)), NodeId(3));
    simulation.start_load(Load::new(200.0));
    simulation.run_for(from_s(1))?;
    let handle = simulation.get_adversary(node).clone();
    let behavior = handle.start_custom(Box::new(DropInputs(PeerMessage::is_bulk)));
    simulation.run_for(from_s(10))?;
    handle.stop(behavior);
    let target_height = get_block_height(&simulation, NodeId(0));
    assert!(simulation.run_until(from_s(10), |it| get_block_height(it, node) >= target_height)?);
    Ok(())
}

/// Models a node's block server: one range is in service for `service_time`, and four may wait.
#[derive(Default)]
struct QueueRanges {
    service_time: Duration,
    queue: VecDeque<(Input, Duration)>,
}

impl Behavior for QueueRanges {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let Input::Message {
            message: PeerMessage::Fetch(Fetch::Blocks { count, .. }),
            ..
        } = input
        else {
            return Some(input);
        };
        let (capacity, duration) = if count == 0 {
            (2, Duration::ZERO)
        } else {
            (5, self.service_time)
        };
        if self.queue.len() < capacity {
            let start = self.queue.back().map_or(context.now.uptime, |it| it.1);
            self.queue.push_back((input, start + duration));
        }
        None
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if let Some((input, _)) = self.queue.pop_front_if(|it| it.1 <= context.now.uptime) {
            context.inject_input(input);
        }
    }
}

#[test]
fn repeated_ranges_do_not_fill_the_queues_of_slow_peers() -> TestResult {
    for service_time in [from_ms(1500), from_s(3)] {
        let config = SimulationConfig::new(1, 4).with_interval(from_ms(20));
        let (mut simulation, node) = (Simulation::new(config), NodeId(3));
        let load = simulation.start_load(Load::new(100.0));
        simulation.run_for(from_s(1))?;
        simulation.crash_node(node, CrashKind::Kill);
        simulation.run_for(from_s(15))?;
        simulation.stop_load(load);
        for peer in (0..3).map(NodeId) {
            add_behavior(
                &simulation,
                peer,
                QueueRanges {
                    service_time,
                    ..Default::default()
                },
            );
        }
        let target_height = get_block_height(&simulation, NodeId(0));
        simulation.start_node(node);
        // Three peers serve 32 blocks each per `service_time`.
        let min_duration = service_time * target_height.div_ceil(3 * 32) as u32;
        let has_caught_up = |it: &Simulation| get_block_height(it, node) >= target_height;
        assert!(
            simulation.run_until(2 * min_duration, has_caught_up)?,
            "service_time {service_time:?}"
        );
    }
    Ok(())
}
