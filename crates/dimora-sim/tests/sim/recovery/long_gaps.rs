//! Catch-up over more blocks than fit in memory, and over blocks without a certificate.

use dimora_sim::{CrashKind, Simulation, Violation};
use dimora_types::{NodeId, PeerMessage};

use crate::support::*;

const NODE: NodeId = NodeId(2);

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
