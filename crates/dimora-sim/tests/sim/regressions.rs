//! One scripted test for each bug that a random seed has found.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_consensus::{Event, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Fault, Simulation, Violation};
use dimora_types::{NodeId, PeerMessage, Role, View};

use crate::support::*;

const NODE: NodeId = NodeId(2);

fn wipe_node(simulation: &mut Simulation) {
    simulation.damage_disk(NODE, DiskDamage::Wipe);
    simulation.start_node(NODE);
}

#[test]
fn recovered_node_acks_a_lane_whose_owner_returns_late() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(1, 7))?;
    simulation.stop_load(load);
    simulation.crash_node(NodeId(6), CrashKind::Kill);
    wipe_node(&mut simulation);
    simulation.run_for(from_s(30))?;
    let status = simulation.get_status(NODE).expect("the node runs");
    assert_eq!(
        (status.role, status.recovering_lanes),
        (Role::Voting, vec![NodeId(6)])
    );
    simulation.start_node(NodeId(6));
    check_bare_quorum(&mut simulation, NODE, from_s(5))
}

/// The peers save the newest statements only at a checkpoint, and here they reach none.
#[test]
fn empty_disk_is_noticed_after_a_power_loss_on_all_nodes() -> TestResult {
    let mut config = build_small_config(2, 4);
    config.consensus.checkpoint_bytes = usize::MAX;
    let (mut simulation, _) = start_cluster(config)?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    simulation.run_for(from_s(1))?;
    for node in simulation.committee().nodes() {
        simulation.restart_node(node, CrashKind::PowerLoss, from_ms(500));
    }
    wipe_node(&mut simulation);
    check_bare_quorum(&mut simulation, NODE, from_s(15))?;
    assert!(has_reported_loss(&simulation, NODE));
    Ok(())
}

#[test]
fn catch_up_is_fast_when_the_missed_blocks_exceed_the_memory_limit() -> TestResult {
    let mut config = build_small_config(3, 4);
    config.consensus.lane_budget_bytes = 10 << 10;
    let (mut simulation, _) = start_cluster(config)?;
    simulation.crash_node(NODE, CrashKind::Kill);
    simulation.run_for(from_s(40))?;
    simulation.start_node(NODE);
    simulation.check_progress(from_s(10))
}

#[test]
fn recovery_ends_although_one_peer_has_voted_for_the_next_view() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
    deliver_complaints(&simulation, NodeId(3), (0..3).map(NodeId), &[]);
    simulation.run_for(from_s(1))?;
    let vote_count = (simulation.record().events.iter())
        .filter(|(_, _, event)| matches!(event, Event::ReplacementVoted { .. }))
        .count();
    assert_eq!((vote_count, simulation.get_view()), (1, View(0)));
    wipe_node(&mut simulation);
    check_bare_quorum(&mut simulation, NODE, from_s(15))
}

/// Returns a cluster in which `NODE` is down, and has missed blocks that have no certificate.
fn build_gap_without_certificates() -> Result<Simulation, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(5, 4))?;
    simulation.crash_node(NODE, CrashKind::Kill);
    let adversaries = [0, 1, 3].map(|index| simulation.get_adversary(NodeId(index)).clone());
    let behaviors = adversaries.clone().map(|handle| {
        handle.start_custom(Box::new(DropInputs(|message| {
            matches!(message, PeerMessage::Reply(_))
        })))
    });
    simulation.run_for(from_s(15))?;
    adversaries
        .iter()
        .zip(behaviors)
        .for_each(|(handle, behavior)| handle.stop(behavior));
    // Far more blocks follow than a node keeps proposals of.
    assert!(simulation.run_until(from_s(200), |s| s.history().height() > 3000)?);
    Ok(simulation)
}

#[test]
fn catch_up_passes_blocks_whose_certificates_no_peer_has() -> TestResult {
    let mut simulation = build_gap_without_certificates()?;
    simulation.start_node(NODE);
    simulation.check_progress(from_s(30))
}

/// Flow control exempts such a peer from most retries, so it has the lowest wait total.
#[test]
fn peer_that_ends_no_answer_does_not_attract_every_certificate_search() -> TestResult {
    let (mut simulation, hostile_node) = (build_gap_without_certificates()?, NodeId(3));
    simulation.mark_faulty(hostile_node);
    let filter = DropInputs(|message| matches!(message, PeerMessage::Fetch(_)));
    add_behavior(&simulation, hostile_node, filter);
    simulation.start_node(NODE);
    simulation.check_progress(from_s(30))
}

/// Holds back the batches of `NODE`'s lane. Once released, it delivers the first one only.
struct HoldBatches {
    is_released: Arc<AtomicBool>,
    first_input: Option<Input>,
}

impl Behavior for HoldBatches {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if self.is_released.load(Ordering::Relaxed) {
            if let Some(first_input) = self.first_input.take() {
                context.inject_input(first_input);
            }
        } else if let Input::Message {
            message: PeerMessage::Batch(batch),
            ..
        } = &input
            && batch.lane() == NODE
        {
            self.first_input.get_or_insert(input);
            return None;
        }
        Some(input)
    }
}

#[test]
fn lane_resumes_although_its_lost_batch_reaches_all_peers_late() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(6, 4))?;
    simulation.stop_load(load);
    simulation.check_progress(from_s(5))?;
    let is_released = Arc::new(AtomicBool::new(false));
    for peer in [0, 1, 3].map(NodeId) {
        let behavior = HoldBatches {
            is_released: is_released.clone(),
            first_input: None,
        };
        simulation
            .get_adversary(peer)
            .start_custom(Box::new(behavior));
    }
    simulation.submit_probe(NODE);
    simulation.run_for(from_ms(200))?;
    wipe_node(&mut simulation);
    simulation.run_for(from_s(10))?;
    is_released.store(true, Ordering::Relaxed);
    check_bare_quorum(&mut simulation, NODE, from_s(15))
}

/// The primary's vote would otherwise stand alone, and put a later recovery's floor in a view that
/// the cluster never enters.
#[test]
fn resignation_takes_effect_although_its_first_message_is_lost() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(7, 4))?;
    let primary = simulation.get_master_primary();
    let others = simulation
        .committee()
        .nodes()
        .filter(|node| *node != primary);
    let sides = vec![vec![primary], others.collect()];
    let partition = simulation.start_fault(Fault::Partition { sides });
    simulation.resign_primary(primary);
    simulation.run_for(from_ms(100))?;
    simulation.stop_fault(partition);
    simulation.run_for(from_s(1))?;
    assert_eq!(simulation.get_view(), View(1));
    simulation.check_progress(from_s(2))
}

/// Seed 793769.
#[test]
fn resignation_is_repeated_after_a_restart() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(7, 4))?;
    let primary = simulation.get_master_primary();
    let sides = simulation
        .committee()
        .nodes()
        .map(|node| vec![node])
        .collect();
    let partition = simulation.start_fault(Fault::Partition { sides });
    simulation.resign_primary(primary);
    simulation.run_for(from_ms(100))?;
    simulation.restart_node(primary, CrashKind::Kill, from_ms(10));
    simulation.stop_fault(partition);
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_view(), View(1));
    Ok(())
}

#[test]
fn idle_cluster_orders_as_often_with_its_first_f_nodes_down() -> TestResult {
    let block_counts = [0..0, 0..4].map(|stopped_nodes| {
        let mut simulation = Simulation::new(build_small_config(8, 13));
        stopped_nodes.for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
        simulation.check_progress(from_s(20))?;
        let height = simulation.history().height();
        simulation.run_for(from_s(12))?;
        Ok::<_, Violation>(simulation.history().height() - height)
    });
    let [control_count, block_count] = block_counts.map(Result::unwrap);
    assert!(
        block_count + 1 >= control_count,
        "{block_count} against {control_count}"
    );
    Ok(())
}
