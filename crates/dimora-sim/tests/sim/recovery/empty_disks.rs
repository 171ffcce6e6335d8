//! A node on an empty disk rejoins, whatever its peers have forgotten, voted for or received late.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_consensus::{Event, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Simulation};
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

/// The peers save the newest vote vectors only at a checkpoint, and here they reach none.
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
