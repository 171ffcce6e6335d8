//! A correct primary that pauses in the cooldown (P4).

use std::time::Duration;

use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};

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
