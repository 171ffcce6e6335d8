//! A correct primary whose group commits are slow, but within the margin of `lag`, hands over by itself.

use dimora_sim::{CrashKind, Fault, Simulation};
use dimora_types::{NodeId, Rule};

use super::fixture::{list_nodes, start_steady_load};
use crate::support::*;

fn slow_disks(simulation: &mut Simulation, node_indexes: &[u8], delay_ms: u64) {
    for node in node_indexes.iter().copied().map(NodeId) {
        let delay = from_ms(delay_ms);
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
}

#[test]
fn primary_with_slow_group_commits_hands_over_and_its_successor_does_not() -> TestResult {
    let mut simulation = start_steady_load(7)?;
    slow_disks(&mut simulation, &[0], 70);
    simulation.run_for(from_s(3))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    simulation.heal_benign_faults();
    slow_disks(&mut simulation, &[1], 70);
    simulation.run_for(from_s(10))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    assert!(simulation.get_longest_wait() < from_s(1));
    Ok(())
}

/// The first start reads the record of the view's end, and the second one that of a checkpoint.
#[test]
fn restarts_allow_no_second_handover_within_ten_minutes() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    for _ in 0..3 {
        let primary = simulation.get_master_primary();
        slow_disks(&mut simulation, &[primary.0], 70);
        simulation.run_for(from_s(4))?;
        assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
        simulation.heal_benign_faults();
        for node in list_nodes(&simulation) {
            simulation.restart_node(node, CrashKind::Kill, from_ms(300));
        }
        simulation.run_for(from_s(2))?;
        simulation.check_progress(from_s(5))?;
    }
    Ok(())
}

#[test]
fn primary_stays_unless_a_quorum_of_its_peers_is_much_faster() -> TestResult {
    for (node_indexes, delay_ms) in [(&[0][..], 20), (&[0, 2], 70), (&[0, 1, 2, 3], 70)] {
        let mut simulation = start_steady_load(4)?;
        slow_disks(&mut simulation, node_indexes, delay_ms);
        simulation.run_for(from_s(10))?;
        assert_eq!(list_rules(&simulation), [], "node_indexes {node_indexes:?}");
    }
    let mut simulation = start_steady_load(4)?;
    simulation.crash_node(NodeId(1), CrashKind::Kill);
    slow_disks(&mut simulation, &[0], 70);
    simulation.run_for(from_s(10))?;
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

#[test]
fn pause_of_the_primary_causes_no_handover() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    // The pause is likely to begin during a group commit, which then seems to take as long.
    slow_disks(&mut simulation, &[0], 20);
    let pause = simulation.start_fault(Fault::Pause { node: NodeId(0) });
    simulation.run_for(from_s(1))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(5))?;
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

#[test]
fn false_sync_times_of_f_nodes_cause_no_handover() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    simulation.mark_faulty(NodeId(1));
    add_behavior(&simulation, NodeId(1), AlterProgress(|it| it.sync_ms = 0));
    slow_disks(&mut simulation, &[0, 1, 2, 3], 70);
    simulation.run_for(from_s(10))?;
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

/// Its group commits and its executor keep up, and no request is 5 s late.
#[test]
#[should_panic(expected = "starved primaries are replaced")]
fn primaries_that_are_starved_in_turn_are_replaced_at_most_once() {
    let mut simulation = start_steady_load(4).unwrap();
    for _ in 0..2 {
        let (node, delay) = (simulation.get_master_primary(), from_ms(1500));
        simulation.start_fault(Fault::SlowCpu { node, delay });
        simulation.run_for(from_s(10)).unwrap();
        simulation.heal_benign_faults();
        simulation.run_for(from_s(5)).unwrap();
    }
    let rules = list_rules(&simulation);
    assert!(
        rules.len() <= 1,
        "starved primaries are replaced: {rules:?}"
    );
}

/// A handover stalls ordering like a replacement, and starts no cooldown.
#[test]
#[should_panic(expected = "two views of correct primaries end")]
fn handover_and_a_pause_of_the_successor_end_at_most_one_view() {
    let mut simulation = start_steady_load(4).unwrap();
    slow_disks(&mut simulation, &[0], 70);
    simulation.run_for(from_s(3)).unwrap();
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    simulation.heal_benign_faults();
    let node = simulation.get_master_primary();
    simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(2)).unwrap();
    let rules = list_rules(&simulation);
    assert!(
        rules.len() <= 1,
        "two views of correct primaries end: {rules:?}"
    );
}
