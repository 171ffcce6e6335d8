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

/// Known issue: nothing resumes the ledger, although two disks hold all of it.
#[test]
#[should_panic(expected = "the ledger stays stalled after the loss of f+1 journals")]
fn ledger_resumes_after_the_loss_of_more_than_f_journals() {
    let (mut simulation, _) = start_cluster(build_small_config(8, 4)).unwrap();
    wipe_node(&mut simulation, NODE);
    wipe_node(&mut simulation, NodeId(3));
    if let Err(violation) = simulation.check_progress(from_s(60)) {
        assert_eq!(violation.property, dimora_sim::Property::Progress);
        panic!("the ledger stays stalled after the loss of f+1 journals");
    }
}
