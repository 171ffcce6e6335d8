//! f hostile nodes of 3f+1, with each behaviour in turn.

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{CrashKind, Fault, Simulation, Violation};
use dimora_types::{NodeId, Proof, View};

use crate::support::*;

/// Makes the first two primaries of 7 nodes hostile, and requires progress all the same.
fn run_attack(build_fault: impl Fn(NodeId) -> Fault) -> Result<Simulation, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(1, 7))?;
    for view in [View(0), View(1)] {
        simulation.start_fault(build_fault(simulation.committee().get_master_primary(view)));
    }
    simulation.run_for(from_s(8))?;
    simulation.check_progress(from_s(10))?;
    simulation.audit_stores()?;
    Ok(simulation)
}

fn run_behavior(behavior: &BehaviorSpec) -> Result<Simulation, Violation> {
    run_attack(|node| Fault::Hostile {
        node,
        behavior: behavior.clone(),
    })
}

#[test]
fn equivocating_primary_is_replaced_with_a_proof() -> TestResult {
    let simulation = run_behavior(&BehaviorSpec::Equivocate)?;
    assert!(matches!(
        simulation.history().evidence()[&View(0)]
            .proof
            .split_endorsements()
            .0,
        Proof::Misbehavior { .. }
    ));
    Ok(())
}

#[test]
fn twins_do_not_split_the_ledger() -> TestResult {
    let simulation = run_attack(|node| Fault::Twin {
        node,
        side: vec![NodeId(1), NodeId(3)],
    })?;
    assert!(
        simulation.get_view() > View(0),
        "the twins of the primary did not conflict"
    );
    Ok(())
}

#[test]
fn new_primary_cannot_drop_prepared_cuts() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let node = simulation.committee().get_master_primary(View(1));
    simulation.start_fault(Fault::Hostile {
        node,
        behavior: BehaviorSpec::Rewind,
    });
    simulation.run_for(from_s(1))?;
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(1))?;
    simulation.check_progress(from_s(10))?;
    assert_eq!(simulation.get_view(), View(2));
    Ok(())
}

#[test]
fn withheld_data_reaches_the_starved_nodes() -> TestResult {
    let simulation = run_behavior(&BehaviorSpec::Withhold {
        to: vec![NodeId(5), NodeId(6)],
    })?;
    assert!(get_block_height(&simulation, NodeId(6)) + 10 > simulation.history().height());
    Ok(())
}

#[test]
fn forged_receipts_are_refused() -> TestResult {
    assert!(
        run_behavior(&BehaviorSpec::Forge)?
            .record()
            .invalid_receipt_count
            > 0
    );
    Ok(())
}

#[test]
fn request_with_invalid_signature_is_never_executed() -> TestResult {
    assert!(
        run_behavior(&BehaviorSpec::InvalidRequests)?
            .record()
            .invalid_message_count
            > 0
    );
    Ok(())
}

/// As in several CometBFT advisories.
#[test]
fn signed_but_malformed_messages_panic_no_node() -> TestResult {
    for behavior in [
        BehaviorSpec::Mutate { probability: 0.3 },
        BehaviorSpec::Flood {
            messages_per_s: 100,
        },
    ] {
        assert!(run_behavior(&behavior)?.record().invalid_message_count > 100);
    }
    Ok(())
}

/// As in bft-smart/library#27 and #62, and indy-node#1700. The forging nodes claim to be ahead of
/// all others, and serve the same false blocks.
#[test]
fn lagging_node_catches_up_under_load_while_peers_serve_false_blocks() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 7))?;
    let lagging = NodeId(6);
    simulation.crash_node(lagging, CrashKind::Kill);
    simulation.run_for(from_s(30))?;
    for node in [NodeId(1), NodeId(3)] {
        simulation.start_fault(Fault::Hostile {
            node,
            behavior: BehaviorSpec::Forge,
        });
    }
    simulation.run_for(from_s(1))?;
    // At first the lagging node hears the forging nodes only.
    let correct_peers = [0, 2, 4, 5].map(NodeId).into();
    let partition = simulation.start_fault(Fault::Partition {
        sides: vec![vec![lagging], correct_peers],
    });
    let height = simulation.history().height();
    simulation.start_node(lagging);
    simulation.run_for(from_s(2))?;
    assert!(get_block_height(&simulation, lagging) < height / 2);
    simulation.stop_fault(partition);
    let is_current = |s: &Simulation| get_block_height(s, lagging) + 10 > s.history().height();
    assert!(
        simulation.run_until(from_s(10), is_current)?,
        "catch-up is slower than 3x the load"
    );
    assert!(simulation.record().invalid_message_count > 0);
    check_bare_quorum(&mut simulation, lagging, from_s(10))
}
