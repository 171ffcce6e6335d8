//! A correct primary that pauses in the cooldown (P4).

use std::time::Duration;

use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::NodeId;

use super::fixture::{hide_master_votes, list_nodes, start_cluster_in_cooldown};
use crate::support::*;

/// Pauses the primary for `duration` in the cooldown. It then reads its messages `delay` late for `slow_duration`.
fn pause_in_cooldown(
    duration: Duration,
    delay: Duration,
    slow_duration: Duration,
) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(400.0));
    simulation.run_for(from_s(1))?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(2))?;
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    let slowness = simulation.start_fault(Fault::SlowCpu { node, delay });
    simulation.run_for(duration)?;
    simulation.stop_fault(pause);
    simulation.run_for(slow_duration)?;
    simulation.stop_fault(slowness);
    simulation.run_for(from_s(3))?;
    Ok(simulation)
}

#[test]
fn primary_that_resumes_slowly_from_a_pause_of_three_seconds_stays_in_the_cooldown() -> TestResult {
    for delay in [Duration::ZERO, from_ms(1500)] {
        let simulation = pause_in_cooldown(from_s(3), delay, from_s(1))?;
        assert_eq!(list_rules(&simulation).len(), 1, "{delay:?}");
    }
    Ok(())
}

/// No request is 5 s late, so P3 demands no replacement and P4 forbids it.
#[test]
fn primary_whose_pause_and_catch_up_take_under_five_seconds_stays_in_the_cooldown() -> TestResult {
    for (pause_ms, delay_ms, slow_ms) in [(4700, 0, 0), (4000, 1500, 1000), (3000, 2500, 1500)] {
        let simulation = pause_in_cooldown(from_ms(pause_ms), from_ms(delay_ms), from_ms(slow_ms))?;
        assert_eq!(list_rules(&simulation).len(), 1, "pause_ms {pause_ms}");
    }
    Ok(())
}

#[test]
fn primary_that_stays_paused_in_the_cooldown_delays_no_bank_by_5800_ms() -> TestResult {
    let simulation = pause_in_cooldown(from_s(8), Duration::ZERO, Duration::ZERO)?;
    assert_eq!(list_rules(&simulation).len(), 2);
    let wait = simulation.get_longest_wait();
    assert!(wait < from_ms(5800), "{wait:?}");
    Ok(())
}

/// P4 takes precedence over this target. A hostile primary can fall silent too.
#[test]
#[should_panic(expected = "a silent primary delays a bank by")]
fn primary_that_stays_paused_in_the_cooldown_delays_no_bank_by_5_s() {
    let simulation = pause_in_cooldown(from_s(8), Duration::ZERO, Duration::ZERO).unwrap();
    let wait = simulation.get_longest_wait();
    assert!(
        wait < from_s(5),
        "a silent primary delays a bank by {wait:?}"
    );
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
