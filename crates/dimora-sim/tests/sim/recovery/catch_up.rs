//! Hostile peers must not be able to keep a node from catching up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dimora_consensus::{Effect, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Fetch, Height, NodeId, PeerMessage, Role};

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
    dropped_count: Arc<AtomicUsize>,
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
        } else {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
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

/// Returns how long `node` takes to reach the block that node 0 has now.
fn measure_catch_up(simulation: &mut Simulation, node: NodeId) -> Result<Duration, Violation> {
    let (target_height, start) = (get_block_height(simulation, NodeId(0)), simulation.now());
    assert!(simulation.run_until(from_s(60), |it| get_block_height(it, node) >= target_height)?);
    Ok(simulation.now() - start)
}

/// Timeouts at two of the three peers leave the third with by far the lowest wait total.
#[test]
fn earlier_timeouts_do_not_make_the_ranges_overflow_the_queue_of_one_peer() -> TestResult {
    let config = SimulationConfig::new(1, 4).with_interval(from_ms(20));
    let (mut simulation, node) = (Simulation::new(config), NodeId(3));
    simulation.start_load(Load::new(100.0));
    simulation.crash_node(node, CrashKind::Kill);
    simulation.run_for(from_s(30))?;
    let hide_blocks = AlterProgress(|progress| progress.first_block_height = Height::MAX);
    let is_range = |it: &_| matches!(it, PeerMessage::Fetch(Fetch::Blocks { count: 1.., .. }));
    let behaviors: [Box<dyn Behavior>; 3] = [
        Box::new(hide_blocks),
        Box::new(DropInputs(is_range)),
        Box::new(DropInputs(is_range)),
    ];
    let handles = (0..3).map(|index| simulation.get_adversary(NodeId(index)).clone());
    let started: Vec<_> = (handles.zip(behaviors))
        .map(|(handle, behavior)| (handle.start_custom(behavior), handle))
        .collect();
    simulation.start_node(node);
    simulation.run_for(from_s(10))?;
    started.iter().for_each(|(id, handle)| handle.stop(*id));
    let queue = QueueRanges::default();
    let dropped_count = queue.dropped_count.clone();
    add_behavior(&simulation, NodeId(0), queue);
    assert!(get_block_height(&simulation, node) + 1000 < simulation.history().height());
    measure_catch_up(&mut simulation, node)?;
    assert_eq!(dropped_count.load(Ordering::Relaxed), 0);
    Ok(())
}

/// One revoked key is in some certificates, and two are in all. The run without one is the control.
#[test]
fn blocks_from_before_a_revocation_are_fetched_without_timeouts() -> TestResult {
    let mut durations = Vec::new();
    for revoked_count in 0..3 {
        let config = SimulationConfig::new(2, 4).with_interval(from_ms(20));
        let (mut simulation, node) = (Simulation::new(config), NodeId(3));
        simulation.start_load(Load::new(100.0));
        simulation.crash_node(node, CrashKind::Kill);
        simulation.run_for(from_s(100))?;
        simulation.start_node(node);
        simulation.check_progress(from_s(30))?;
        for index in 0..revoked_count {
            simulation.replace_node_key(NodeId(index), from_s(30))?;
        }
        simulation.damage_disk(node, DiskDamage::Wipe);
        simulation.update_cluster_file(node);
        simulation.start_node(node);
        durations.push(measure_catch_up(&mut simulation, node)?);
    }
    let limit = 4 * durations[0] + from_s(1);
    assert!(durations.iter().all(|it| *it < limit), "{durations:?}");
    Ok(())
}

/// Records the most bytes of batches in blocks that the node has passed to its log and not executed.
#[derive(Default)]
struct MeasureUnexecutedBytes {
    block_sizes: VecDeque<usize>,
    max_bytes: Arc<AtomicUsize>,
}

impl Behavior for MeasureUnexecutedBytes {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if matches!(input, Input::Executed(_)) {
            self.block_sizes.pop_front();
        }
        Some(input)
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            for block in &writes.blocks {
                let sizes = block.batches.iter().map(|batch| batch.payload_bytes());
                self.block_sizes.push_back(sizes.sum());
            }
            (self.max_bytes).fetch_max(self.block_sizes.iter().sum(), Ordering::Relaxed);
        }
        Some(effect)
    }
}

#[test]
fn blocks_that_await_execution_stay_within_the_byte_budgets_of_the_lanes() -> TestResult {
    let mut config = SimulationConfig::new(3, 4).with_interval(from_ms(20));
    let lane_budget_bytes = 64 << 10;
    config.consensus.lane_budget_bytes = lane_budget_bytes;
    config.execution_time_per_transfer = Duration::from_micros(100);
    let (mut simulation, node) = (Simulation::new(config), NodeId(3));
    simulation.start_load(Load {
        size: 100..=100,
        ..Load::new(30.0)
    });
    simulation.crash_node(node, CrashKind::Kill);
    simulation.run_for(from_s(15))?;
    let behavior = MeasureUnexecutedBytes::default();
    let max_bytes = behavior.max_bytes.clone();
    add_behavior(&simulation, node, behavior);
    simulation.start_node(node);
    measure_catch_up(&mut simulation, node)?;
    // The block that reaches the limit is smaller than one more budget.
    let max_bytes = max_bytes.load(Ordering::Relaxed);
    let expected_bytes = 2 * lane_budget_bytes..5 * lane_budget_bytes;
    assert!(expected_bytes.contains(&max_bytes), "{max_bytes}");
    Ok(())
}

#[test]
fn node_neither_votes_nor_serves_banks_until_it_has_the_missed_blocks() -> TestResult {
    let mut config = SimulationConfig::new(4, 4).with_interval(from_ms(20));
    config.execution_time_per_transfer = from_ms(2);
    let (mut simulation, node) = (Simulation::new(config), NodeId(3));
    let load = simulation.start_load(Load::new(100.0));
    simulation.run_for(from_s(1))?;
    simulation.crash_node(node, CrashKind::Kill);
    simulation.run_for(from_s(15))?;
    simulation.stop_load(load);
    simulation.run_for(from_s(2))?;
    simulation.start_node(node);
    let has_role = |it: &Simulation, role| it.get_status(node).map(|it| it.role) == Some(role);
    assert!(simulation.run_until(from_s(5), |it| has_role(it, Role::CatchingUp))?);
    simulation.run_for(from_ms(200))?;
    assert!(get_block_height(&simulation, node) + 400 < simulation.history().height());
    let peer_status = simulation.get_status(NodeId(0)).unwrap();
    assert_eq!(peer_status.voting_node_count, 3);

    let refusal_count = simulation.record().refusal_count;
    let request = simulation.submit_probe(node);
    assert!(simulation.run_until(from_s(1), |it| it.record().refusal_count > refusal_count)?);
    assert!(simulation.run_until(from_s(5), |it| has_role(it, Role::Voting))?);
    let durable_height = simulation.get_status(node).unwrap().nodes[node.index()].block_height;
    assert!(durable_height + 100 > simulation.history().height());
    measure_catch_up(&mut simulation, node)?;
    assert!(simulation.run_until(from_s(2), |it| !it.is_pending(&request))?);
    Ok(())
}
