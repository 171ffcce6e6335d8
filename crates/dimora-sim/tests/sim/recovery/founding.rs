//! A node on an empty disk votes from genesis only if the operators have authorized that start.

use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, DiskDamage, Simulation, Violation};
use dimora_types::{NodeId, PeerMessage, ProbeResponse, Role};

use crate::support::*;

fn list_nodes(indexes: std::ops::Range<u8>) -> impl Iterator<Item = NodeId> {
    indexes.map(NodeId)
}

/// Returns a cluster whose nodes have run on empty disks for two seconds.
fn start_unfounded_cluster(node_count: usize) -> Result<Simulation, Violation> {
    let mut config = build_small_config(1, node_count);
    config.is_founding_automatic = false;
    let mut simulation = Simulation::new(config);
    simulation.run_for(from_s(2))?;
    Ok(simulation)
}

fn get_role(simulation: &Simulation, node: NodeId) -> Role {
    simulation.get_status(node).expect("the node runs").role
}

/// The nodes stay down until no certificate is in flight, since one would show them their loss.
fn reinstall_nodes(simulation: &mut Simulation, indexes: std::ops::Range<u8>) -> TestResult {
    list_nodes(indexes.clone()).for_each(|node| simulation.damage_disk(node, DiskDamage::Wipe));
    simulation.run_for(from_s(1))?;
    list_nodes(indexes).for_each(|node| simulation.start_node(node));
    Ok(())
}

#[test]
fn empty_nodes_await_the_authorization() -> TestResult {
    let mut simulation = start_unfounded_cluster(4)?;
    simulation.run_for(from_s(20))?;
    for node in list_nodes(0..4) {
        assert!(simulation.is_awaiting_founding(node));
        assert_eq!(get_role(&simulation, node), Role::Starting);
    }
    list_nodes(0..4).for_each(|node| simulation.authorize_founding(node));
    simulation.check_progress(from_s(3))?;
    assert!(list_nodes(0..4).all(|node| !simulation.is_awaiting_founding(node)));
    Ok(())
}

#[test]
fn node_joins_behind_more_than_f_founders_only() -> TestResult {
    let mut simulation = start_unfounded_cluster(7)?;
    list_nodes(0..2).for_each(|node| simulation.authorize_founding(node));
    simulation.run_for(from_s(5))?;
    assert!(list_nodes(2..7).all(|node| simulation.is_awaiting_founding(node)));
    assert_eq!(simulation.history().height(), 0);

    simulation.authorize_founding(NodeId(2));
    simulation.check_progress(from_s(3))
}

#[test]
fn node_that_was_absent_from_the_founding_joins_without_a_recovery() -> TestResult {
    let absent_node = NodeId(3);
    let mut simulation = start_unfounded_cluster(4)?;
    simulation.crash_node(absent_node, CrashKind::Kill);
    list_nodes(0..3).for_each(|node| simulation.authorize_founding(node));
    simulation.check_progress(from_s(5))?;

    simulation.start_node(absent_node);
    simulation.run_for(from_s(1))?;
    assert_eq!(get_role(&simulation, absent_node), Role::Voting);
    assert!(!has_reported_loss(&simulation, absent_node));
    check_bare_quorum(&mut simulation, absent_node, from_s(10))
}

#[test]
fn founders_restart_before_the_first_block_without_an_authorization() -> TestResult {
    let mut simulation = start_unfounded_cluster(4)?;
    list_nodes(0..3).for_each(|node| simulation.authorize_founding(node));
    simulation.run_for(from_ms(60))?;
    assert_eq!(simulation.history().height(), 0);
    for node in list_nodes(0..4) {
        simulation.restart_node(node, CrashKind::PowerLoss, from_ms(100));
    }
    simulation.check_progress(from_s(5))
}

#[test]
fn authorization_ends_with_its_process() -> TestResult {
    let mut simulation = start_unfounded_cluster(4)?;
    list_nodes(0..4).for_each(|node| simulation.crash_node(node, CrashKind::Kill));
    // Alone, the node completes no probe, and so signs no vote vector.
    simulation.start_node(NodeId(0));
    simulation.run_for(from_ms(100))?;
    simulation.authorize_founding(NodeId(0));
    simulation.run_for(from_s(1))?;
    assert!(!simulation.is_awaiting_founding(NodeId(0)));

    simulation.restart_node(NodeId(0), CrashKind::Kill, from_ms(100));
    simulation.run_for(from_s(1))?;
    assert!(simulation.is_awaiting_founding(NodeId(0)));
    Ok(())
}

#[test]
fn reinstalled_quorum_starts_no_second_ledger() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    reinstall_nodes(&mut simulation, 0..3)?;
    simulation.run_for(from_s(30))?;
    for node in list_nodes(0..3) {
        assert!(simulation.is_awaiting_founding(node));
        assert_eq!(get_block_height(&simulation, node), 0);
    }
    Ok(())
}

/// Shows its own vote vector to a starting node, and hides that the node has ever voted.
struct HideEarlierVotes;

impl Behavior for HideEarlierVotes {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let response = match message {
            PeerMessage::ProbeResponse(response) => response,
            PeerMessage::CutCertificate(_)
            | PeerMessage::PrepareCertificate(_)
            | PeerMessage::CommitCertificate(_) => return Verdict::Drop,
            _ => return Verdict::Pass,
        };
        let response = ProbeResponse {
            newest_vote_vector: None,
            locks: Vec::new(),
            ..ProbeResponse::clone(response)
        };
        Verdict::Replace(PeerMessage::ProbeResponse(response.into()))
    }
}

/// The hostile nodes serve true blocks, so the reinstalled ones even restart with a log.
#[test]
fn hostile_nodes_with_a_ledger_make_no_reinstalled_quorum_vote() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 7))?;
    list_nodes(5..7).for_each(|node| add_behavior(&simulation, node, HideEarlierVotes));
    reinstall_nodes(&mut simulation, 0..5)?;
    for _ in 0..2 {
        simulation.run_for(from_s(15))?;
        for node in list_nodes(0..5) {
            assert_eq!(get_role(&simulation, node), Role::Starting);
            assert!(get_block_height(&simulation, node) > 0);
            simulation.restart_node(node, CrashKind::Kill, from_ms(100));
        }
    }
    Ok(())
}
