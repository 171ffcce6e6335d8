//! All nodes restart in the cooldown. A late primary must stay (P4), and an absent one must not stall the banks.

use std::time::Duration;

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{CrashKind, DiskDamage, Fault, Load, Simulation, Violation};
use dimora_types::{NodeId, Rule, View};

use super::fixture::{list_nodes, slow_all_disks, start_cluster_in_cooldown, start_steady_load};
use crate::support::*;

const MAX_WAIT: Duration = from_s(5);

/// All 7 nodes lose power in the cooldown, and the next primary returns `start_delay` after the others.
/// Returns the rules under which views have ended since.
fn restart_with_late_successor(start_delay: Duration) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = start_steady_load(7)?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(3))?;
    // At this rate the power loss leaves an unprepared proposal, over which the primary resigns.
    simulation.start_load(Load::new(200.0));
    simulation.run_for(from_s(1))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Lag)]);
    let successor = simulation.committee().get_master_primary(View(2));
    for node in list_nodes(&simulation) {
        let downtime = from_s(7) + start_delay * u32::from(node == successor);
        simulation.restart_node(node, CrashKind::PowerLoss, downtime);
    }
    simulation.run_for(from_s(12))?;
    simulation.check_progress(from_s(5))?;
    Ok(list_rules(&simulation).split_off(1))
}

#[test]
fn power_loss_in_the_cooldown_ends_one_view_by_resignation() -> TestResult {
    let rules = restart_with_late_successor(Duration::ZERO)?;
    assert_eq!(rules, [Some(Rule::Resignation)]);
    Ok(())
}

#[test]
fn successor_that_starts_late_after_a_power_loss_stays_in_the_cooldown() -> TestResult {
    for start_delay in [from_ms(1500), from_ms(4500)] {
        let rules = restart_with_late_successor(start_delay)?;
        assert_eq!(rules, [Some(Rule::Resignation)], "{start_delay:?}");
    }
    Ok(())
}

#[test]
fn successor_that_stays_down_after_a_power_loss_is_passed() -> TestResult {
    let rules = restart_with_late_successor(from_s(8))?;
    assert_eq!(rules, [Some(Rule::Resignation), Some(Rule::Unreachable)]);
    Ok(())
}

/// All nodes crash, and the primary starts `start_delay` after the others, on a disk with `damage`. Returns the
/// cluster and the time from the others' start until the first receipt for a request that is sent then.
fn restart_with_late_primary(
    node_count: usize,
    kind: CrashKind,
    start_delay: Duration,
    damage: Option<DiskDamage>,
) -> Result<(Simulation, Duration), Violation> {
    let mut simulation = start_cluster_in_cooldown(node_count)?;
    let primary = simulation.get_master_primary();
    if let Some(damage) = damage {
        simulation.damage_disk(primary, damage);
    }
    let downtime = from_s(1);
    for node in list_nodes(&simulation) {
        let delay = start_delay * u32::from(node == primary);
        simulation.restart_node(node, kind, downtime + delay);
    }
    let started_at = simulation.now() + downtime;
    simulation.run_for(from_s(14))?;
    let mut completions = simulation.record().completions.iter();
    let first = completions.find(|it| it.submitted_at >= started_at);
    let wait = first.expect("the ledger resumes").completed_at - started_at;
    Ok((simulation, wait))
}

#[test]
fn primary_that_stays_down_after_a_restart_costs_under_5_s() -> TestResult {
    for (node_count, kind) in [(4, CrashKind::Kill), (7, CrashKind::PowerLoss)] {
        let (simulation, wait) = restart_with_late_primary(node_count, kind, from_s(60), None)?;
        assert!(wait < MAX_WAIT, "node_count {node_count}: {wait:?}");
        assert_eq!(list_rules(&simulation)[1..], [Some(Rule::Unreachable)]);
    }
    Ok(())
}

#[test]
fn primary_that_returns_with_an_empty_disk_is_replaced_at_once() -> TestResult {
    for start_delay in [0, 1500, 4000].map(from_ms) {
        let damage = Some(DiskDamage::Wipe);
        let (simulation, wait) =
            restart_with_late_primary(4, CrashKind::PowerLoss, start_delay, damage)?;
        assert!(
            wait < start_delay + from_s(1),
            "start_delay {start_delay:?}: {wait:?}"
        );
        assert_eq!(list_rules(&simulation)[1..], [Some(Rule::Unreachable)]);
    }
    Ok(())
}

#[test]
fn primary_that_starts_late_after_a_restart_stays() -> TestResult {
    for start_delay in [1500, 4500].map(from_ms) {
        let (simulation, wait) = restart_with_late_primary(7, CrashKind::Kill, start_delay, None)?;
        assert!(wait < MAX_WAIT, "start_delay {start_delay:?}: {wait:?}");
        let rules = &list_rules(&simulation)[1..];
        assert!(
            rules.iter().all(|rule| *rule == Some(Rule::Resignation)),
            "start_delay {start_delay:?}: {rules:?}"
        );
    }
    Ok(())
}

/// A quorum votes 0.9 s after the start, and the primary then gets 3.75 s to connect.
#[test]
#[should_panic(expected = "a correct primary that starts late is replaced")]
fn primary_that_starts_5_s_late_after_a_restart_stays() {
    let is_replaced = |start_delay| {
        let (simulation, _) =
            restart_with_late_primary(4, CrashKind::Kill, start_delay, None).unwrap();
        list_rules(&simulation)[1..].contains(&Some(Rule::Unreachable))
    };
    assert!(!is_replaced(from_s(4)), "the control ends a view");
    assert!(
        !is_replaced(from_s(5)),
        "a correct primary that starts late is replaced in the cooldown"
    );
}

/// The restarted voters have no excess latency, and refuse the proposals that the slow syncs have delayed.
#[test]
fn voters_that_restart_after_slow_syncs_replace_no_primary() -> TestResult {
    for (delay_ms, restart_ms) in [(2100, 8400), (2600, 9400), (3000, 8400)] {
        let mut simulation = start_steady_load(4)?;
        let (nodes, delay) = (list_nodes(&simulation), from_ms(delay_ms));
        let faults: Vec<_> = (nodes.iter())
            .map(|&node| simulation.start_fault(Fault::SlowDisk { node, delay }))
            .collect();
        simulation.run_for(from_ms(restart_ms))?;
        let primary = simulation.get_master_primary();
        for node in nodes.into_iter().filter(|node| *node != primary) {
            simulation.restart_node(node, CrashKind::Kill, from_ms(400));
        }
        simulation.run_for(from_ms(300))?;
        for fault in faults {
            simulation.stop_fault(fault);
        }
        simulation.check_progress(from_s(20))?;
        let rules = list_rules(&simulation);
        let is_resignation = |rule: &Option<Rule>| *rule == Some(Rule::Resignation);
        assert!(
            rules.len() <= 1 && rules.iter().all(is_resignation),
            "delay_ms {delay_ms}: {rules:?}"
        );
    }
    Ok(())
}

/// The node that runs on while the primary's other peers restart, and that supplies no prepare in time.
const RUNNING_NODE: NodeId = NodeId(3);

fn start_hiding_votes(simulation: &mut Simulation) {
    for behavior in [BehaviorSpec::FavorBackups, BehaviorSpec::Accuse] {
        let node = RUNNING_NODE;
        simulation.start_fault(Fault::Hostile { node, behavior });
    }
}

fn start_distant_route(simulation: &mut Simulation) {
    let nodes = list_nodes(simulation);
    simulation.start_fault(build_link_delay(&[RUNNING_NODE], &nodes, 1500));
    simulation.start_fault(build_link_delay(&nodes, &[RUNNING_NODE], 1500));
}

/// Three times, all syncs take 3 s, and the other two peers restart just before they are fast again.
fn check_restarts_after_slow_syncs(start_fault: fn(&mut Simulation)) -> TestResult {
    // It depends on the phase of the syncs at the restart.
    for slow_duration_ms in [8400, 8200, 8500, 8600] {
        let mut simulation = start_steady_load(4)?;
        let (nodes, delay) = (list_nodes(&simulation), from_s(3));
        start_fault(&mut simulation);
        for _ in 0..3 {
            if simulation.get_master_primary() == RUNNING_NODE {
                break;
            }
            let faults: Vec<_> = (nodes.iter())
                .map(|&node| simulation.start_fault(Fault::SlowDisk { node, delay }))
                .collect();
            simulation.run_for(from_ms(slow_duration_ms))?;
            let running_nodes = [simulation.get_master_primary(), RUNNING_NODE];
            for &node in nodes.iter().filter(|node| !running_nodes.contains(node)) {
                simulation.restart_node(node, CrashKind::Kill, from_ms(400));
            }
            simulation.run_for(from_ms(300))?;
            for fault in faults {
                simulation.stop_fault(fault);
            }
            simulation.run_for(from_s(13))?;
        }
        let replacements: Vec<_> = (simulation.record().replacements.iter())
            .filter(|it| it.old_primary != RUNNING_NODE && it.rule != Some(Rule::Resignation))
            .collect();
        assert!(
            replacements.is_empty(),
            "slow_duration_ms {slow_duration_ms}: correct primaries are replaced: {replacements:?}"
        );
    }
    Ok(())
}

#[test]
fn voters_that_restart_after_slow_syncs_beside_a_hostile_node_replace_no_primary() -> TestResult {
    check_restarts_after_slow_syncs(start_hiding_votes)
}

#[test]
fn voters_that_restart_after_slow_syncs_beside_a_distant_node_replace_no_primary() -> TestResult {
    check_restarts_after_slow_syncs(start_distant_route)
}

/// The paused voter refuses the delayed proposal too, but its uptime counts it as one that will prepare.
#[test]
#[should_panic(expected = "a correct primary is replaced")]
fn voter_that_pauses_beside_a_restart_after_slow_syncs_replaces_no_primary() {
    let is_replaced = |has_pause: bool, pause_start_ms: u64| {
        let mut simulation = start_steady_load(4).unwrap();
        start_hiding_votes(&mut simulation);
        let (nodes, delay) = (list_nodes(&simulation), from_s(3));
        let mut faults: Vec<_> = (nodes.iter())
            .map(|&node| simulation.start_fault(Fault::SlowDisk { node, delay }))
            .collect();
        simulation.run_for(from_ms(pause_start_ms)).unwrap();
        faults.extend(has_pause.then(|| simulation.start_fault(Fault::Pause { node: NodeId(2) })));
        simulation.run_for(from_ms(8400 - pause_start_ms)).unwrap();
        simulation.restart_node(NodeId(1), CrashKind::Kill, from_ms(400));
        simulation.run_for(from_ms(300)).unwrap();
        faults
            .into_iter()
            .for_each(|fault| simulation.stop_fault(fault));
        simulation.run_for(from_s(13)).unwrap();
        list_rules(&simulation)
            .iter()
            .any(|rule| *rule != Some(Rule::Resignation))
    };
    assert!(!is_replaced(false, 0), "the control ends a view");
    for pause_start_ms in [1000, 1900, 3000] {
        assert!(
            !is_replaced(true, pause_start_ms),
            "a correct primary is replaced: {pause_start_ms}"
        );
    }
}

/// The third peer has admitted the proposal, and its prepare waits for its disk.
#[test]
fn hostile_node_that_restarts_with_a_correct_one_on_slow_disks_ends_no_view() -> TestResult {
    for delay_ms in [2100, 3000, 4000] {
        for restart_ms in [6400, 20_000] {
            let mut simulation = start_steady_load(4)?;
            start_hiding_votes(&mut simulation);
            slow_all_disks(&mut simulation, delay_ms);
            simulation.run_for(from_ms(restart_ms))?;
            for node in [NodeId(2), RUNNING_NODE] {
                simulation.restart_node(node, CrashKind::Kill, from_ms(400));
            }
            simulation.run_for(from_s(30))?;
            let case = format!("delay_ms {delay_ms}, restart_ms {restart_ms}");
            assert_eq!(list_rules(&simulation), [], "{case}");
        }
    }
    Ok(())
}
