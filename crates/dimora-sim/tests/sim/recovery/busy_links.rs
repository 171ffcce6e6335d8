//! A node catches up although the live batches alone would take over half of its link.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Height, NodeId, PeerMessage, Role};

use crate::support::*;

const LIVE_BYTES_PER_S: f64 = 6e6;
const DOWNLINK_BYTES_PER_S: f64 = 12e6;

#[derive(Clone, Default)]
struct CountBatchBytes(Arc<AtomicUsize>);

impl Behavior for CountBatchBytes {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &input
            && let PeerMessage::Batch(batch) = message
        {
            self.0.fetch_add(batch.payload_bytes(), Ordering::Relaxed);
        }
        Some(input)
    }
}

fn start_cluster(seed: u64, node_count: usize) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(seed, node_count).with_interval(from_ms(20));
    config.consensus.lane_budget_bytes = (8 << 20) / node_count;
    config.bank_count = 4 * node_count as u32;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        size: 5..=5,
        details_bytes: 3900,
        ..Load::new(LIVE_BYTES_PER_S / 20e3)
    });
    simulation.run_for(from_s(2))?;
    Ok(simulation)
}

fn count_block_bytes(simulation: &Simulation, above_height: Height) -> usize {
    let blocks = simulation.history().blocks();
    let batches = (blocks.filter(|it| it.height() > above_height)).flat_map(|it| &it.batches);
    batches.map(|batch| batch.payload_bytes()).sum()
}

/// Interrupts `nodes` for `downtime`. With half of the link free they need about as long again, and no batch twice.
fn check_catch_up(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    downtime: Duration,
    interrupt: impl FnOnce(&mut Simulation) -> TestResult,
) -> TestResult {
    let start_height = get_block_height(simulation, nodes[0]);
    let received_bytes = CountBatchBytes::default();
    add_behavior(simulation, nodes[0], received_bytes.clone());
    for node in nodes {
        simulation.start_fault(Fault::SlowDownlink {
            node: *node,
            bytes_per_s: DOWNLINK_BYTES_PER_S,
        });
    }
    interrupt(simulation)?;
    let is_up_to_date = |it: &Simulation, node: NodeId| {
        it.get_status(node)
            .is_some_and(|it| it.role == Role::Voting)
            && get_block_height(it, node) + 20 >= it.history().height()
    };
    let have_caught_up = |it: &Simulation| nodes.iter().all(|node| is_up_to_date(it, *node));
    let is_in_time = simulation.run_until(2 * downtime, have_caught_up)?;
    let received_bytes = received_bytes.0.load(Ordering::Relaxed);
    let ratio = received_bytes as f64 / count_block_bytes(simulation, start_height) as f64;
    assert!(is_in_time);
    assert!(ratio < 1.25, "each byte has arrived {ratio:.2} times");
    assert!(simulation.record().replacements.is_empty());
    Ok(())
}

fn check_restart(seed: u64, node_count: usize, nodes: &[NodeId]) -> TestResult {
    let downtime = from_s(5);
    check_catch_up(
        &mut start_cluster(seed, node_count)?,
        nodes,
        downtime,
        |it| {
            nodes
                .iter()
                .for_each(|node| it.crash_node(*node, CrashKind::Kill));
            it.run_for(downtime)?;
            nodes.iter().for_each(|node| it.start_node(*node));
            Ok(())
        },
    )
}

#[test]
fn restarted_node_receives_each_batch_about_once() -> TestResult {
    check_restart(1, 4, &[NodeId(3)])
}

#[test]
fn f_nodes_that_return_together_receive_each_batch_about_once() -> TestResult {
    check_restart(2, 7, &[NodeId(5), NodeId(6)])
}

/// Holds the executor's results back for `duration`.
struct HoldExecution {
    duration: Duration,
    end: Option<Duration>,
    results: Vec<Input>,
}

impl Behavior for HoldExecution {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let end = *self.end.get_or_insert(context.now.uptime + self.duration);
        if matches!(input, Input::Executed(_))
            && (context.now.uptime < end || !self.results.is_empty())
        {
            self.results.push(input);
            return None;
        }
        Some(input)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if self.end.is_some_and(|end| context.now.uptime >= end) {
            self.results
                .drain(..)
                .for_each(|input| context.inject_input(input));
        }
    }
}

#[test]
fn node_with_a_stalled_executor_receives_each_batch_about_once() -> TestResult {
    let (node, duration) = (NodeId(3), from_s(8));
    check_catch_up(&mut start_cluster(3, 4)?, &[node], duration, |it| {
        let behavior = HoldExecution {
            duration,
            end: None,
            results: Vec::new(),
        };
        add_behavior(it, node, behavior);
        it.run_for(duration)
    })
}

/// The gap is too short for parallel ranges, and the restarted peers have its blocks only on disk.
#[test]
fn short_gap_of_large_blocks_takes_no_timeout_per_block() -> TestResult {
    let (node, mut simulation) = (NodeId(3), Simulation::new(SimulationConfig::new(4, 4)));
    simulation.run_for(from_s(1))?;
    simulation.crash_node(node, CrashKind::Kill);
    let end_height = simulation.history().height() + 12;
    let load = simulation.start_load(Load {
        size: 200..=200,
        details_bytes: 3900,
        ..Load::new(40.0)
    });
    assert!(simulation.run_until(from_s(5), |it| it.history().height() >= end_height)?);
    simulation.stop_load(load);
    simulation.run_for(from_s(1))?;
    for peer in [0, 1, 2].map(NodeId) {
        simulation.restart_node(peer, CrashKind::Kill, from_ms(0));
    }
    simulation.run_for(from_ms(200))?;
    simulation.start_node(node);
    let has_caught_up = |it: &Simulation| get_block_height(it, node) >= end_height;
    assert!(simulation.run_until(from_s(1), has_caught_up)?);
    Ok(())
}
