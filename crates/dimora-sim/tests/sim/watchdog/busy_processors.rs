//! Limits of `scenarios/watchdog/` with the processor time of a real host. Each test has a control
//! without that time.

use std::time::Duration;

use dimora_consensus::Event;
use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::View;

use crate::support::*;

/// The load is a hundredth of the scenarios', so a transfer takes 100 times `execution_time`.
fn start_scaled_load(execution_time: Duration) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, 4);
    config.execution_time_per_transfer = execution_time * 100;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(400.0));
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}

/// Throttles the master to `ratio`, and returns the time of the first receipt under its successor.
fn replace_throttled_primary(
    simulation: &mut Simulation,
    ratio: f64,
) -> Result<Duration, Violation> {
    let view = simulation.get_view();
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Throttle { ratio },
    });
    simulation.run_for(from_s(8))?;
    let mut completions = simulation.record().completions.iter();
    let first = completions.find(|it| it.view > view);
    Ok(first.expect("the primary is replaced").completed_at)
}

/// Returns the time from the first vote against a silent primary in the cooldown to the next receipt.
fn measure_stall(execution_time: Duration) -> Result<Duration, Violation> {
    let mut simulation = start_scaled_load(execution_time)?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(2))?;
    let receipt_at = replace_throttled_primary(&mut simulation, 0.0)?;
    let is_vote = |it: &Event| matches!(it, Event::ReplacementVoted { view: View(1), .. });
    let vote = simulation.record().events.iter().find(|it| is_vote(&it.2));
    Ok(receipt_at - vote.expect("a node has voted").0)
}

/// `replace-four-silent`: the successor finds a backlog of 3.5 s, whose execution takes 400 ms.
#[test]
fn first_receipt_follows_the_vote_against_a_silent_primary_within_500_ms() {
    assert!(measure_stall(Duration::ZERO).unwrap() <= from_ms(500));
    let stall = measure_stall(Duration::from_micros(3)).unwrap();
    assert!(
        stall <= from_ms(500),
        "the backlog's block delays the first receipt: {stall:?}"
    );
}

fn measure_detection_time(delay: Duration) -> Result<Duration, Violation> {
    let mut simulation = start_scaled_load(Duration::ZERO)?;
    for node in simulation.committee().clone().nodes() {
        simulation.start_fault(Fault::SlowCpu { node, delay });
    }
    simulation.run_for(from_s(1))?;
    let started_at = simulation.now();
    Ok(replace_throttled_primary(&mut simulation, 0.75)? - started_at)
}

/// `replace-throttle-75`: late messages delay the backups and lengthen the margin of `lag`.
#[test]
#[should_panic(expected = "busy processors delay the replacement")]
fn primary_at_three_quarters_is_replaced_within_three_seconds_on_busy_processors() {
    assert!(measure_detection_time(Duration::ZERO).unwrap() <= from_s(3));
    let duration = measure_detection_time(from_ms(80)).unwrap();
    assert!(
        duration <= from_s(3),
        "busy processors delay the replacement: {duration:?}"
    );
}
