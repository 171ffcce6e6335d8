//! A correct primary that pauses in the cooldown (P4).

use std::time::Duration;

use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::NodeId;

use super::fixture::{hide_master_votes, list_nodes, start_cluster_in_cooldown};
use crate::support::*;

/// Pauses the primary for 3 s in the cooldown. For a second it then reads its messages `delay` late.
fn count_replacements_after_a_pause(delay: Duration) -> Result<usize, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(400.0));
    simulation.run_for(from_s(1))?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(2))?;
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    let slowness = simulation.start_fault(Fault::SlowCpu { node, delay });
    simulation.run_for(from_s(3))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(1))?;
    simulation.stop_fault(slowness);
    simulation.run_for(from_s(3))?;
    Ok(list_rules(&simulation).len())
}

#[test]
fn primary_that_resumes_slowly_from_a_pause_of_three_seconds_stays_in_the_cooldown() -> TestResult {
    for delay in [Duration::ZERO, from_ms(1500)] {
        assert_eq!(count_replacements_after_a_pause(delay)?, 1, "{delay:?}");
    }
    Ok(())
}

/// The pause and the late votes together exceed the limit of `request_age`.
#[test]
fn primary_that_pauses_beside_hidden_votes_and_a_late_voter_stays_in_the_cooldown() -> TestResult {
    for (delay_ms, pause_ms) in [(3600, 3000), (4800, 1500)] {
        let mut simulation = start_cluster_in_cooldown(7)?;
        hide_master_votes(&mut simulation, vec![NodeId(0), NodeId(6)]);
        let nodes = list_nodes(&simulation);
        for _ in 0..delay_ms / 400 {
            simulation.start_fault(build_link_delay(&[NodeId(5)], &nodes, 400));
            simulation.run_for(from_s(1))?;
        }
        simulation.run_for(from_s(12))?;
        let node = simulation.get_master_primary();
        let pause = simulation.start_fault(Fault::Pause { node });
        simulation.run_for(from_ms(pause_ms))?;
        simulation.stop_fault(pause);
        simulation.run_for(from_s(10))?;
        assert_eq!(list_rules(&simulation).len(), 1, "delay_ms {delay_ms}");
    }
    Ok(())
}
