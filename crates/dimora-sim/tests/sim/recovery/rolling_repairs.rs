//! Operators repair one node after another, each as soon as the previous one shows `voting`.

use dimora_sim::{CrashKind, DiskDamage, Simulation};
use dimora_types::{NodeId, PeerMessage, Role};

use crate::support::*;

/// Wipes `node`, has the master's primary hand over, and waits until the node votes.
fn repair_node(simulation: &mut Simulation, node: NodeId) -> TestResult {
    simulation.damage_disk(node, DiskDamage::Wipe);
    simulation.start_node(node);
    wait_for_role(simulation, node, Role::Recovering)?;
    simulation.run_for(from_ms(500))?;
    simulation.resign_primary(simulation.get_master_primary());
    wait_for_role(simulation, node, Role::Voting)
}

fn wait_for_role(simulation: &mut Simulation, node: NodeId, role: Role) -> TestResult {
    let has_role = |it: &Simulation| {
        it.get_status(node)
            .is_some_and(|status| status.role == role)
    };
    assert!(
        simulation.run_until(from_s(60), has_role)?,
        "node {node} is not {role:?}"
    );
    Ok(())
}

fn start_cluster_with_long_floors(seed: u64, node_count: usize) -> Simulation {
    let mut config = build_small_config(seed, node_count);
    config.consensus.lane_window = 64;
    start_cluster(config).unwrap().0
}

#[test]
fn node_that_shows_voting_acks_the_lanes_of_all_running_peers() -> TestResult {
    let mut simulation = start_cluster_with_long_floors(1, 4);
    for node in (0..4).map(NodeId) {
        repair_node(&mut simulation, node)?;
        let lanes = simulation.get_status(node).unwrap().recovering_lanes;
        assert!(lanes.iter().all(|lane| *lane == node), "{lanes:?}");
    }
    check_bare_quorum(&mut simulation, NodeId(3), from_s(10))
}

#[test]
fn lane_of_an_absent_owner_resumes_after_f_plus_1_repairs() -> TestResult {
    let mut simulation = start_cluster_with_long_floors(2, 7);
    let owner = NodeId(6);
    simulation.crash_node(owner, CrashKind::Kill);
    for node in (0..3).map(NodeId) {
        repair_node(&mut simulation, node)?;
        assert!(
            simulation
                .get_status(node)
                .unwrap()
                .recovering_lanes
                .contains(&owner)
        );
    }
    simulation.start_node(owner);
    wait_for_role(&mut simulation, owner, Role::Voting)?;
    simulation.check_progress(from_s(10))
}

#[test]
fn backup_that_was_stalled_during_f_plus_1_repairs_commits_again() -> TestResult {
    let mut simulation = start_cluster_with_long_floors(3, 4);
    let filters = [0, 1, 2, 3].map(|index| {
        let filter = DropInputs(
            |message| matches!(message, PeerMessage::Proposal(it) if !it.instance.is_master()),
        );
        let adversary = simulation.get_adversary(NodeId(index)).clone();
        (adversary.start_custom(Box::new(filter)), adversary)
    });
    simulation.run_for(from_s(1))?;
    for node in [NodeId(2), NodeId(3)] {
        repair_node(&mut simulation, node)?;
    }
    let get_height =
        |it: &Simulation| it.get_status(NodeId(0)).unwrap().instances[1].committed_height;
    let stalled_height = get_height(&simulation);
    filters
        .iter()
        .for_each(|(id, adversary)| adversary.stop(*id));
    assert!(simulation.run_until(from_s(15), |it| get_height(it) > stalled_height + 10)?);
    Ok(())
}
