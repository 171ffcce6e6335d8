//! View changes and loss of quorum. Each kind has broken a released consensus system.

use std::collections::BTreeSet;

use dimora_sim::{CrashKind, Fault, LinkConditions, Simulation};
use dimora_types::{NodeId, View};

use crate::support::*;

fn list_views(simulation: &Simulation) -> BTreeSet<View> {
    let nodes = simulation.committee().nodes();
    nodes
        .filter_map(|node| simulation.get_status(node))
        .map(|status| status.view)
        .collect()
}

/// As in SmartBFT#484 and #622. Only node 3 hears the votes, so it alone commits, while the others
/// change the view without it.
#[test]
fn view_change_that_races_a_commit_keeps_the_block() -> TestResult {
    for offset_ms in (0..300).step_by(20) {
        let (mut simulation, _) = start_cluster(build_small_config(offset_ms, 4))?;
        let others = vec![NodeId(0), NodeId(1), NodeId(2)];
        let delay = LinkConditions {
            delay: from_ms(150),
            ..LinkConditions::default()
        };
        simulation.start_fault(Fault::Link {
            sources: others.clone(),
            targets: others.clone(),
            conditions: delay,
        });
        simulation.run_for(from_ms(500 + offset_ms))?;
        simulation.start_fault(Fault::Partition {
            sides: vec![others, vec![NodeId(3)]],
        });
        simulation.resign_primary(NodeId(0));
        simulation.run_for(from_s(2))?;
        simulation.heal_benign_faults();
        simulation.check_progress(from_s(5))?;
        assert!(simulation.get_view() > View(0));
    }
    Ok(())
}

/// As in indy-node#1720 and bft-smart/library#19.
#[test]
fn nodes_in_different_views_converge_and_stay() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 7))?;
    for isolated in [NodeId(6), NodeId(5), NodeId(3)] {
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_s(1))?;
        let others = simulation
            .committee()
            .nodes()
            .filter(|node| *node != isolated)
            .collect();
        simulation.start_fault(Fault::Partition {
            sides: vec![vec![isolated], others],
        });
        simulation.run_for(from_ms(200))?;
    }
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(10))?;
    assert!(list_views(&simulation).len() >= 3);

    simulation.heal_benign_faults();
    simulation.check_progress(from_s(5))?;
    let views = list_views(&simulation);
    simulation.run_for(from_s(10))?;
    assert_eq!((views.len(), &views), (1, &list_views(&simulation)));
    Ok(())
}

/// As in indy-plenum#1506. The three survivors are many windows and checkpoints apart.
#[test]
fn view_change_succeeds_among_nodes_at_distant_checkpoints() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    simulation.crash_node(NodeId(1), CrashKind::Kill);
    simulation.run_for(from_s(15))?;
    assert!(simulation.history().height() > 200);
    simulation.crash_node(NodeId(0), CrashKind::Kill);
    simulation.restart_node(NodeId(2), CrashKind::PowerLoss, from_ms(0));
    simulation.start_node(NodeId(1));
    simulation.check_progress(from_s(10))?;
    assert!(simulation.get_view() > View(0));
    Ok(())
}

/// As in indy-plenum#1488 and tigerbeetle#206.
#[test]
fn ledger_refuses_without_a_quorum_and_resumes_after_ten_minutes() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(3, 4))?;
    simulation.crash_node(NodeId(0), CrashKind::PowerLoss);
    simulation.crash_node(NodeId(1), CrashKind::PowerLoss);
    simulation.stop_load(load);
    simulation.run_for(from_s(2))?;
    let (height, refusal_count) = (
        simulation.history().height(),
        simulation.record().refusal_count,
    );
    let probe = simulation.submit_probe(NodeId(2));
    simulation.run_for(from_ms(100))?;
    assert!(simulation.record().refusal_count > refusal_count);

    simulation.run_for(from_s(600))?;
    assert!(simulation.is_pending(&probe));
    assert_eq!(simulation.history().height(), height);
    simulation.start_node(NodeId(1));
    simulation.check_progress(from_s(5))?;
    assert!(
        simulation
            .wall_time()
            .duration_since(simulation.history().reference().0.time())
            < from_s(5)
    );
    Ok(())
}

/// As in tigerbeetle#2739.
#[test]
fn latency_holds_with_f_nodes_down() -> TestResult {
    let measure_longest_wait = |simulation: &mut Simulation| {
        let start = simulation.now();
        simulation.run_for(from_s(3))?;
        let completions = simulation.record().completions.iter();
        let waits = completions
            .filter(|entry| entry.submitted_at > start)
            .map(|entry| entry.wait());
        Ok(waits.max().expect("requests complete"))
    };
    let (mut simulation, _) = start_cluster(build_small_config(4, 13))?;
    let healthy_wait = measure_longest_wait(&mut simulation)?;
    (1..=4).for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
    simulation.run_for(from_s(2))?;
    let degraded_wait = measure_longest_wait(&mut simulation)?;
    assert!(
        degraded_wait < healthy_wait * 3 / 2,
        "{degraded_wait:?} against {healthy_wait:?}"
    );
    assert_eq!(simulation.get_view(), View(0));
    Ok(())
}
