//! The open cases of `recovery/interrupted_recovery.rs`.

use dimora_sim::{CrashKind, Simulation};
use dimora_types::*;

use crate::recovery::interrupted_recovery::{NODE, wipe_node};
use crate::support::*;

/// Known issue: each start sets new floors, and so the attempts use up the peers' budget of empty batches.
#[test]
#[should_panic(expected = "earlier attempts have slowed the recovery")]
fn restarts_do_not_use_up_the_empty_batches_of_a_recovery() {
    let mut simulation = Simulation::new(dimora_sim::SimulationConfig::new(9, 4));
    simulation.run_for(from_s(2)).unwrap();
    wipe_node(&mut simulation, NODE);
    for _ in 0..50 {
        simulation.run_for(from_s(4)).unwrap();
        simulation.crash_node(NODE, CrashKind::Kill);
        simulation.start_node(NODE);
    }
    let is_voting = |it: &Simulation| {
        it.get_status(NODE)
            .is_some_and(|it| it.role == Role::Voting)
    };
    assert!(
        simulation.run_until(from_s(60), is_voting).unwrap(),
        "earlier attempts have slowed the recovery"
    );
}
