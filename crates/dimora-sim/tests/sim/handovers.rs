//! Views that end without complaints: those of a barred node, and of a primary behind relays.

use dimora_sim::{Fault, SimulationConfig};
use dimora_types::{Cause, NodeId, View};

use crate::support::{TestResult, from_ms, from_s, start_cluster};

#[test]
fn primary_hands_over_if_cut_off_from_eight_peers_but_not_from_five() -> TestResult {
    for (peer_count, expected_view) in [(8, View(1)), (5, View(0))] {
        let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 13))?;
        simulation.run_for(from_s(2))?;
        let sides = vec![vec![NodeId(0)], (13 - peer_count..13).map(NodeId).collect()];
        simulation.start_fault(Fault::Partition { sides });
        simulation.run_for(from_ms(1800))?;
        assert_eq!(simulation.get_view(), expected_view);
        simulation.run_for(from_s(5))?;
        let evidence = simulation.history().evidence().get(&View(0));
        let is_handover = evidence.is_some_and(|it| it.proof.get_cause() == Cause::Handover);
        assert_eq!(is_handover, expected_view == View(1));
    }
    Ok(())
}

/// Neither side of the partition has a quorum. When it heals, the primary's own links return later.
#[test]
fn primary_hands_over_after_a_partition_only_if_its_links_stay_down() -> TestResult {
    for (delay_ms, expected_view) in [(1000, View(0)), (3500, View(1))] {
        let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 7))?;
        let far_side: Vec<_> = (3..7).map(NodeId).collect();
        let faults = [vec![NodeId(1), NodeId(2)], vec![NodeId(0)]].map(|side| {
            let sides = vec![side, far_side.clone()];
            simulation.start_fault(Fault::Partition { sides })
        });
        for (fault, duration_ms) in faults.into_iter().zip([2500, delay_ms]) {
            simulation.run_for(from_ms(duration_ms))?;
            simulation.stop_fault(fault);
        }
        simulation.run_for(from_s(2))?;
        assert_eq!(simulation.get_view(), expected_view, "{delay_ms} ms");
    }
    Ok(())
}

#[test]
fn at_most_f_barred_nodes_are_passed_over_until_their_bars_are_lifted() -> TestResult {
    let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 4))?;
    // The second bar exceeds f, so the ledger rejects it.
    for node in [NodeId(0), NodeId(1)] {
        simulation.submit_bar(node, true);
        simulation.run_for(from_s(2))?;
        assert_eq!(simulation.get_view(), View(1));
    }
    for expected_view in [View(5), View(8)] {
        for _ in 0..3 {
            simulation.resign_primary(simulation.get_master_primary());
            simulation.run_for(from_s(1))?;
        }
        assert_eq!(simulation.get_view(), expected_view);
        simulation.submit_bar(NodeId(0), false);
        simulation.run_for(from_s(2))?;
    }
    let mut completions = simulation.record().completions.iter();
    assert!(completions.all(|completion| completion.view != View(4)));
    Ok(())
}
