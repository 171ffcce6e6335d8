//! The open cases of `watchdog/slow_clusters.rs`.

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::adversary::coalition::Tactic;
use dimora_sim::{CrashKind, Fault};
use dimora_types::{InstanceId, NodeId, Rule, View};

use crate::support::*;
use crate::watchdog::slow_clusters::{
    P3_TIMEOUT, check_late_voter, check_throttling_beside_distant_follower, kill_master_primary,
    list_nodes, start_coarse_cluster, start_steady_load,
};

/// The late node loses its lease on the keys, so the master has no quorum without the hostile node.
#[test]
#[should_panic(expected = "a late voter ends views")]
fn hidden_votes_and_a_voter_twelve_seconds_late_replace_at_most_one_primary() {
    check_late_voter(12, Tactic::HideBackupVotes).unwrap();
}

/// The master is ahead of the backups until it has lost their 16 s.
#[test]
#[should_panic(expected = "a slow primary stays")]
fn slow_primary_that_delays_the_backups_by_sixteen_seconds_is_replaced() {
    check_throttling_beside_distant_follower(4000, InstanceId(1)).unwrap();
}

/// The view ends in time, but each step of the takeover then waits for the distant node.
#[test]
#[should_panic(expected = "the first receipt follows the kill")]
fn receipts_resume_within_25_s_of_a_kill_beside_a_round_trip_of_six_seconds() {
    let mut simulation = start_coarse_cluster(4, 30.0).unwrap();
    let nodes = list_nodes(&simulation);
    for _ in 0..12 {
        simulation.start_fault(build_link_delay(&[NodeId(3)], &nodes, 500));
        simulation.run_for(from_s(1)).unwrap();
    }
    simulation.run_for(from_s(10)).unwrap();
    let killed_at = simulation.now();
    kill_master_primary(&mut simulation);
    simulation.run_for(from_s(60)).unwrap();
    let deadline = killed_at + from_s(5) + P3_TIMEOUT;
    assert!(simulation.record().replacements[0].at <= deadline);
    let mut completions = simulation.record().completions.iter();
    let first = completions.find(|it| it.view > View(0)).unwrap();
    assert!(
        first.completed_at <= deadline,
        "the first receipt follows the kill after {:?}",
        first.completed_at - killed_at
    );
}

/// The hostile node has not restarted, so the primary waits for its prepare, which it hides.
#[test]
#[should_panic(expected = "correct primaries are replaced beside a hostile node")]
fn voters_that_restart_after_slow_syncs_beside_a_hostile_node_replace_at_most_one_primary() {
    // It depends on the phase of the syncs at the restart.
    for slow_duration_ms in [8400, 8200, 8500, 8600] {
        check_restarts_beside_a_hostile_node(from_ms(slow_duration_ms));
    }
}

fn check_restarts_beside_a_hostile_node(slow_duration: std::time::Duration) {
    let mut simulation = start_steady_load(4).unwrap();
    let (nodes, hostile_node, delay) = (list_nodes(&simulation), NodeId(3), from_s(3));
    for behavior in [BehaviorSpec::FavorBackups, BehaviorSpec::Accuse] {
        let node = hostile_node;
        simulation.start_fault(Fault::Hostile { node, behavior });
    }
    for _ in 0..3 {
        if simulation.get_master_primary() == hostile_node {
            break;
        }
        let faults: Vec<_> = (nodes.iter())
            .map(|&node| simulation.start_fault(Fault::SlowDisk { node, delay }))
            .collect();
        simulation.run_for(slow_duration).unwrap();
        let running_nodes = [simulation.get_master_primary(), hostile_node];
        for &node in nodes.iter().filter(|node| !running_nodes.contains(node)) {
            simulation.restart_node(node, CrashKind::Kill, from_ms(400));
        }
        simulation.run_for(from_ms(300)).unwrap();
        for fault in faults {
            simulation.stop_fault(fault);
        }
        simulation.run_for(from_s(13)).unwrap();
    }
    let replacements: Vec<_> = (simulation.record().replacements.iter())
        .filter(|it| it.old_primary != hostile_node && it.rule != Some(Rule::Resignation))
        .collect();
    assert!(
        replacements.len() <= 1,
        "correct primaries are replaced beside a hostile node: {replacements:?}"
    );
}
