//! R5: a replacement leaves evidence, at whichever moment of it all nodes lose power.

use dimora_sim::{CrashKind, SimulationConfig};
use dimora_types::{Rule, View};
use dimora_watchdog::verify_evidence;

use crate::support::*;

/// The delays cover the votes, and the time until the endorsements are in a batch.
#[test]
fn replacement_leaves_evidence_although_all_nodes_lose_power_during_it() -> TestResult {
    let mut rules = Vec::new();
    for delay_ms in (330..=410).step_by(10) {
        let (mut simulation, _) =
            start_cluster(SimulationConfig::new(delay_ms, 7).with_full_pace())?;
        simulation.run_for(from_s(2))?;
        let primary = simulation.get_master_primary();
        simulation.crash_node(primary, CrashKind::Kill);
        simulation.run_for(from_ms(delay_ms))?;
        for node in simulation.committee().nodes() {
            simulation.restart_node(node, CrashKind::PowerLoss, from_ms(1500));
        }
        simulation.run_until(from_s(5), |it| !it.history().evidence().is_empty())?;
        if simulation.get_view() > View(0) {
            let evidence = simulation.history().evidence().get(&View(0));
            let verdict = evidence.map(|it| verify_evidence(it, simulation.committee()).unwrap());
            rules.push((delay_ms, verdict.map(|it| it.rule)));
        }
    }
    let has_evidence = |(_, rule): &(_, _)| *rule == Some(Rule::Unreachable);
    assert!(rules.len() >= 5, "too few views ended: {rules:?}");
    assert!(rules.iter().all(has_evidence), "{rules:?}");
    Ok(())
}
