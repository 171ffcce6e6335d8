//! What a node does on its own complaints and on those of others, short of a replacement.

use dimora_consensus::Event;
use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::{CrashKind, Fault, Simulation};
use dimora_types::{Height, HeldBatch, InstanceId, NodeId, PeerMessage, Rule};

use super::fixture::start_steady_load;
use crate::support::*;

fn has_complained(simulation: &Simulation, node: NodeId) -> bool {
    let mut events = simulation.record().events.iter();
    events.any(|(_, source, event)| *source == node && matches!(event, Event::Complained { .. }))
}

#[test]
fn restart_keeps_a_pending_cooldown() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    for node in simulation.committee().nodes() {
        add_behavior(
            &simulation,
            node,
            DropInputs(|message| matches!(message, PeerMessage::Complaint { .. })),
        );
    }
    let (primary, witness) = (simulation.get_master_primary(), NodeId(3));
    let pause = simulation.start_fault(Fault::Pause { node: primary });
    assert!(simulation.run_until(from_s(3), |s| has_complained(s, witness))?);
    simulation.run_for(from_ms(100))?;
    simulation.stop_fault(pause);
    simulation.restart_node(witness, CrashKind::PowerLoss, from_ms(500));
    simulation.run_for(from_s(3))?;
    let get_cooldown_ms = |simulation: &Simulation| {
        let status = simulation.get_status(witness).expect("the node runs");
        status.watchdog.cooldown_remaining_ms
    };
    assert_eq!(get_cooldown_ms(&simulation), 0);
    simulation.resign_primary(primary);
    simulation.run_for(from_s(1))?;
    assert!(get_cooldown_ms(&simulation) > 590_000);
    Ok(())
}

/// No backup orders anything, so without complaints a batch's clock starts 1.1 s after its
/// certificate, and `lag` fires 1.2 s later.
#[test]
fn node_times_a_batch_once_f_plus_one_complaints_name_it() -> TestResult {
    for signer_count in [2, 3] {
        let (mut simulation, _) = start_cluster(build_small_config(2, 7))?;
        // The master stops last, so that no backup is ahead of it.
        for instance in [2, 1, 0].map(InstanceId) {
            let handle = simulation.get_adversary(simulation.get_primary(instance));
            handle.start(BehaviorSpec::Throttle { ratio: 0.0 });
            simulation.run_for(from_ms(300))?;
        }
        let (witness, committee) = (NodeId(6), simulation.committee().clone());
        let held_batches = committee.nodes().map(|lane| HeldBatch {
            lane,
            height: Height::MAX,
            delay_ms: 1000,
        });
        let signers = committee.nodes().take(signer_count);
        deliver_complaints(
            &simulation,
            witness,
            signers,
            &held_batches.collect::<Vec<_>>(),
        );
        simulation.run_for(from_ms(1500))?;
        assert_eq!(
            has_complained(&simulation, witness),
            signer_count == committee.weak_quorum()
        );
    }
    Ok(())
}

/// Any 2f+1 complaints include one of a correct node that has complained in the earlier view.
#[test]
fn node_that_missed_a_replacement_and_an_accuser_do_not_end_the_cooldown() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    simulation.restart_node(NodeId(0), CrashKind::Kill, from_s(2));
    simulation.run_for(from_s(6))?;
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(2)],
        strategy: Strategy {
            tactics: vec![Tactic::Accuse],
            terms: Vec::new(),
        },
    });
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(3))?;
    simulation.stop_fault(pause);
    simulation.check_progress(from_s(5))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Unreachable)]);
    Ok(())
}
