//! Nodes that join by a snapshot from their peers, under faults.

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{CrashKind, DiskDamage, Random, Simulation, Violation};
use dimora_types::{NodeId, Role};

use crate::support::*;

const NODE: NodeId = NodeId(3);

/// Returns a cluster with many generations of ids, in which `NODE` has been down for 8 s.
fn start_without_node(seed: u64, node_count: usize) -> Result<Simulation, Violation> {
    let mut config = build_small_config(seed, node_count);
    config.id_window = from_s(8);
    // Otherwise the missed blocks overtake the snapshot.
    config.execution_time_per_transfer = from_ms(6);
    config.snapshot_lag_bytes = Some(1 << 20);
    let (mut simulation, _) = start_cluster(config)?;
    simulation.crash_node(NODE, CrashKind::Kill);
    simulation.run_for(from_s(8))?;
    Ok(simulation)
}

fn count_snapshots(simulation: &Simulation) -> u64 {
    simulation.record().fetched_snapshot_count
}

#[test]
fn empty_node_joins_beside_a_forging_peer() -> TestResult {
    for seed in 0..2 {
        let mut simulation = start_without_node(seed, 7)?;
        simulation.mark_faulty(NodeId(4));
        simulation
            .get_adversary(NodeId(4))
            .start(BehaviorSpec::Forge);
        simulation.damage_disk(NODE, DiskDamage::Wipe);
        simulation.start_node(NODE);
        check_bare_quorum(&mut simulation, NODE, from_s(30))?;
        assert!(count_snapshots(&simulation) > 0);
    }
    Ok(())
}

#[test]
fn node_with_its_journal_joins_without_a_recovery() -> TestResult {
    let mut simulation = start_without_node(1, 4)?;
    simulation.start_node(NODE);
    assert!(simulation.run_until(from_s(10), |it| count_snapshots(it) == 1)?);
    check_bare_quorum(&mut simulation, NODE, from_s(30))?;
    assert!(!has_reported_loss(&simulation, NODE));
    Ok(())
}

/// P5: a snapshot supplies no votes, so the floors still need 2f+1 others.
#[test]
fn snapshots_do_not_let_more_than_f_empty_disks_vote() -> TestResult {
    let mut simulation = start_without_node(2, 4)?;
    let empty_nodes = [NodeId(2), NODE];
    for node in empty_nodes {
        simulation.damage_disk(node, DiskDamage::Wipe);
    }
    simulation.run_for(from_s(2))?;
    let height = simulation.history().height();
    empty_nodes.iter().for_each(|it| simulation.start_node(*it));
    let has_voter = |it: &Simulation| {
        (empty_nodes.iter()).any(|node| {
            it.get_status(*node)
                .is_some_and(|it| it.role == Role::Voting)
        })
    };
    assert!(!simulation.run_until(from_s(40), has_voter)?);
    assert!(count_snapshots(&simulation) > 0);
    assert_eq!(simulation.history().height(), height);
    Ok(())
}

#[test]
fn join_survives_crashes_and_damage_of_the_node_and_crashes_of_its_sources() -> TestResult {
    let mut snapshot_count = 0;
    for seed in 0..12 {
        let mut simulation = start_without_node(seed, 4)?;
        let mut random = Random::new(seed);
        if seed % 2 == 0 {
            simulation.damage_disk(NODE, DiskDamage::Wipe);
        }
        for _ in 0..4 {
            simulation.start_node(NODE);
            simulation.run_for(random.draw_duration(100..=2000))?;
            let downtime = random.draw_duration(0..=500);
            match random.draw_index(4) {
                0 => simulation.crash_node(NODE, CrashKind::PowerLoss),
                1 => simulation.damage_disk(NODE, DiskDamage::FlipBits { bit_count: 3 }),
                2 => {
                    let operation_count = random.draw_range(0..=100);
                    simulation.schedule_disk_failure(
                        NODE,
                        operation_count,
                        CrashKind::PowerLoss,
                        downtime,
                    );
                }
                _ => simulation.restart_node(NodeId(seed as u8 % 3), CrashKind::Kill, downtime),
            }
        }
        simulation.start_node(NODE);
        simulation.run_for(from_s(5))?;
        check_bare_quorum(&mut simulation, NODE, from_s(60))?;
        snapshot_count += count_snapshots(&simulation);
    }
    assert!(snapshot_count >= 6, "{snapshot_count}");
    Ok(())
}
