//! Hostile nodes that share their keys: assembled certificates, false evidence and growing tables.

use dimora_sim::adversary::Collusion;
use dimora_sim::{CrashKind, Fault, LinkConditions, Simulation};
use dimora_types::{Cause, NodeId, Operation, Submitter, View};

use crate::support::*;

fn count_evidence_requests(simulation: &Simulation, node: NodeId, view: View) -> usize {
    let requests = simulation.history().blocks().flat_map(|it| it.requests());
    let operations = requests
        .filter(|request| request.submitter() == Submitter::Node(node))
        .map(|request| request.decode_operation());
    operations
        .filter(|it| matches!(it, Operation::RecordEvidence(evidence) if evidence.view == view))
        .count()
}

fn list_causes(simulation: &Simulation) -> Vec<(View, Cause)> {
    let records = simulation.history().evidence().values();
    records.map(|it| (it.view, it.proof.get_cause())).collect()
}

#[test]
fn assembled_certificates_split_no_ledger_across_views_and_restarts() -> TestResult {
    for (seed, node_count) in [(1, 4), (2, 4), (3, 7)] {
        let (mut simulation, _) = start_cluster(build_small_config(seed, node_count))?;
        let committee = simulation.committee().clone();
        let views = (0..committee.max_faulty() as u64).map(View);
        let members: Vec<_> = views.map(|it| committee.get_master_primary(it)).collect();
        simulation.start_collusion(&members, Collusion::Assembler);
        for node in simulation.get_correct_nodes() {
            simulation.run_for(from_s(1))?;
            simulation.resign_primary(simulation.get_master_primary());
            simulation.restart_node(node, CrashKind::PowerLoss, from_ms(200));
        }
        let node = simulation.get_correct_nodes()[0];
        check_bare_quorum(&mut simulation, node, from_s(30))?;
        assert!(simulation.record().invalid_message_count > 0);
    }
    Ok(())
}

#[test]
fn primary_that_submits_its_own_resignation_is_recorded_as_replaced() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let primary = simulation.get_master_primary();
    simulation.start_collusion(&[primary], Collusion::FalseEvidence);
    simulation.run_for(from_s(4))?;
    assert!(count_evidence_requests(&simulation, primary, View(0)) > 0);
    assert_eq!(list_causes(&simulation), []);
    simulation.crash_node(primary, CrashKind::Kill);
    simulation.run_for(from_s(8))?;
    assert_eq!(list_causes(&simulation), [(View(0), Cause::Complaints)]);
    Ok(())
}

#[test]
fn stored_complaints_do_not_turn_a_handover_into_a_replacement() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    let (primary, hostile_node) = (NodeId(0), NodeId(3));
    simulation.start_collusion(&[hostile_node], Collusion::FalseEvidence);
    for node in [NodeId(1), NodeId(2)] {
        let fault = simulation.start_fault(Fault::Link {
            sources: vec![primary],
            targets: vec![node],
            conditions: LinkConditions {
                is_cut: true,
                ..LinkConditions::default()
            },
        });
        simulation.run_for(from_s(5))?;
        simulation.stop_fault(fault);
        simulation.run_for(from_s(4))?;
    }
    assert!(count_evidence_requests(&simulation, hostile_node, View(0)) > 0);
    simulation.resign_primary(primary);
    simulation.run_for(from_s(8))?;
    assert_eq!(list_causes(&simulation), [(View(0), Cause::Handover)]);
    Ok(())
}

/// The checks at each tick hold the bounds. The behaviour sends several times as many entries.
#[test]
fn tables_stay_bounded_while_nothing_commits() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(3, 4))?;
    let hostile_node = simulation.get_primary(dimora_types::InstanceId(1));
    simulation.start_collusion(
        &[hostile_node],
        Collusion::Inflate {
            messages_per_s: 1000,
        },
    );
    simulation.run_for(from_ms(200))?;
    simulation.stop_load(load);
    let absent_nodes = [NodeId(2), NodeId(3)];
    absent_nodes
        .iter()
        .for_each(|node| simulation.crash_node(*node, CrashKind::Kill));
    simulation.run_for(from_s(1))?;
    let height = simulation.history().height();
    simulation.run_for(from_s(15))?;
    assert_eq!(simulation.history().height(), height);
    simulation.heal_benign_faults();
    simulation.check_progress(from_s(15))
}
