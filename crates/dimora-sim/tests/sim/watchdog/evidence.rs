//! What hostile nodes can do to the evidence of a view.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Event, Recipient};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, Fault, LinkConditions, Simulation, SimulationConfig, Violation};
use dimora_types::ResignationReason::*;
use dimora_types::{
    Cause, Evidence, ForcedResignation, NodeId, Operation, PeerMessage, Proof, Resignation, Rule,
    Submitter, View,
};
use dimora_watchdog::verify_evidence;

use crate::support::*;

/// Returns a handover and one resignation per reason, signed by the primary of view 0.
fn sign_statements(simulation: &Simulation) -> [Proof; 4] {
    let (view, primary) = (View(0), simulation.get_master_primary());
    let identity = simulation.get_identity(primary);
    let resign = |reason| Proof::Resignation(identity.sign(ForcedResignation { view, reason }));
    [
        Proof::Handover(identity.sign(Resignation { view })),
        resign(UnprovableProposal),
        resign(OldRuleVersion),
        resign(StaleTime),
    ]
}

/// Sends each proof to its node in one tick.
struct SendProofs(Vec<(NodeId, Proof)>);

impl Behavior for SendProofs {
    fn handle_tick(&mut self, context: &mut Context) {
        for (node, proof) in self.0.drain(..) {
            let view = View(0);
            let message = PeerMessage::Evidence(Arc::new(Evidence { view, proof }));
            context.send_message(Recipient::Node(node), message);
        }
    }
}

/// Returns the cause of each endorsement of `node` that was ordered.
fn list_endorsed_causes(simulation: &Simulation, node: NodeId) -> Vec<Cause> {
    (simulation.history().blocks())
        .flat_map(|block| block.requests())
        .filter(|request| request.submitter() == Submitter::Node(node))
        .filter_map(|request| match request.decode_operation() {
            Operation::RecordEvidence(evidence) => Some(evidence.proof.get_cause()),
            _ => None,
        })
        .collect()
}

#[test]
fn primary_that_sends_each_node_another_statement_leaves_evidence() -> TestResult {
    for statement_count in [1, 4] {
        let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 13))?;
        let (statements, primary) = (
            sign_statements(&simulation),
            simulation.get_master_primary(),
        );
        simulation.mark_faulty(primary);
        let proofs = statements[..statement_count].iter().cloned().cycle();
        let receivers = simulation.get_correct_nodes().into_iter();
        add_behavior(
            &simulation,
            primary,
            SendProofs(receivers.zip(proofs).collect()),
        );
        simulation.run_for(from_s(4))?;
        assert_eq!(simulation.get_view(), View(1));
        assert!(
            simulation.history().evidence().contains_key(&View(0)),
            "{statement_count} statements"
        );
    }
    Ok(())
}

/// One node hears 2f+1 complaints, and its vote alone ends no view. With a second endorsement, or
/// one of a cause that is over, f hostile nodes could choose what the evidence says.
#[test]
fn node_endorses_complaints_once_and_only_if_the_view_ends_with_them() -> TestResult {
    for (delay, expected) in [
        (from_ms(100), Cause::Complaints),
        (from_s(3), Cause::Handover),
    ] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        let witness = NodeId(3);
        deliver_complaints(&simulation, witness, (0..3).map(NodeId), &[]);
        simulation.run_for(delay)?;
        assert_eq!(simulation.get_view(), View(0));
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_s(3))?;
        assert_eq!(list_endorsed_causes(&simulation, witness), [expected]);
    }
    Ok(())
}

/// Three of seven nodes do not hear the primary, and complain after 3.3 s. It hands over before the
/// others join them a second later. In the control every link works.
#[test]
fn handover_does_not_bury_live_complaints() -> TestResult {
    for targets in [vec![NodeId(4), NodeId(5), NodeId(6)], Vec::new()] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 7))?;
        let primary = simulation.get_master_primary();
        let fault = simulation.start_fault(Fault::Link {
            sources: vec![primary],
            targets: targets.clone(),
            conditions: LinkConditions {
                is_cut: true,
                ..LinkConditions::default()
            },
        });
        simulation.run_for(from_ms(3700))?;
        assert_eq!(simulation.get_view(), View(0));
        simulation.resign_primary(primary);
        simulation.run_for(from_s(1))?;
        simulation.stop_fault(fault);
        simulation.run_for(from_s(3))?;
        let evidence = &simulation.history().evidence()[&View(0)];
        let verdict = verify_evidence(evidence, simulation.committee()).unwrap();
        let witnesses: Vec<_> = verdict.witnesses.iter().map(|it| it.node).collect();
        assert_eq!((verdict.rule, witnesses), (Rule::Handover, targets));
    }
    Ok(())
}

/// A starting node journals a proof before it may sign its vote, so a second crash keeps only the
/// proof. The control has one crash.
#[test]
fn handover_completes_although_every_node_has_kept_the_proof_and_lost_its_vote() -> TestResult {
    for crash_count in [1, 2] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        let nodes = simulation.get_correct_nodes();
        let restart_nodes = |simulation: &mut Simulation| {
            for node in &nodes {
                simulation.restart_node(*node, CrashKind::Kill, from_ms(10));
            }
        };
        let filters: Vec<_> = (nodes.iter())
            .map(|node| {
                let filter = DropInputs(|message| matches!(message, PeerMessage::ProbeResponse(_)));
                let handle = simulation.get_adversary(*node).clone();
                (handle.start_custom(Box::new(filter)), handle)
            })
            .collect();
        restart_nodes(&mut simulation);
        simulation.run_for(from_ms(20))?;
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_ms(500))?;
        if crash_count == 2 {
            restart_nodes(&mut simulation);
        }
        filters.iter().for_each(|(id, handle)| handle.stop(*id));
        simulation.run_for(from_s(4))?;
        assert_eq!(simulation.get_view(), View(1), "{crash_count} crashes");
    }
    Ok(())
}

/// The primary dies, and the others lose power at each instant from their vote until the record.
#[test]
fn replacement_leaves_evidence_whenever_all_nodes_crash() -> TestResult {
    for delay_ms in (0..200).step_by(10) {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        simulation.crash_node(simulation.get_master_primary(), CrashKind::Kill);
        let count_votes = |simulation: &Simulation| {
            let events = simulation.record().events.iter();
            events
                .filter(|(_, _, it)| matches!(it, Event::ReplacementVoted { .. }))
                .count()
        };
        for _ in 0..10_000 {
            if count_votes(&simulation) >= 2 {
                break;
            }
            simulation.run_for(from_ms(1))?;
        }
        simulation.run_for(from_ms(delay_ms))?;
        for node in (1..4).map(NodeId) {
            simulation.restart_node(node, CrashKind::Kill, from_ms(1500));
        }
        simulation.check_progress(from_s(30))?;
        simulation.run_for(from_s(2))?;
        let evidence = simulation.history().evidence().get(&View(0));
        let cause = evidence.map(|it| it.proof.get_cause());
        assert_eq!(cause, Some(Cause::Complaints), "crash after {delay_ms} ms");
    }
    Ok(())
}

/// The witness follows the votes for a handover whose proof it never gets. With its endorsement of
/// the earlier complaints, f hostile nodes could record a replacement.
#[test]
fn node_does_not_endorse_complaints_that_the_view_has_outlived() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let witness = NodeId(3);
    deliver_complaints(&simulation, witness, (0..3).map(NodeId), &[]);
    simulation.run_for(from_s(3))?;
    let filter = DropInputs(|message| matches!(message, PeerMessage::Evidence(_)));
    add_behavior(&simulation, witness, filter);
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_view(), View(1));
    assert_eq!(list_endorsed_causes(&simulation, witness), []);
    Ok(())
}

/// Returns how long the record of view 0 takes to appear, if it does within a minute.
fn measure_time_to_record(simulation: &mut Simulation) -> Result<Option<Duration>, Violation> {
    let started_at = simulation.now();
    let has_record = |it: &Simulation| it.history().evidence().contains_key(&View(0));
    let is_recorded = simulation.run_until(from_s(60), has_record)?;
    Ok(is_recorded.then(|| simulation.now() - started_at))
}

/// Only two of four nodes endorse the handover, so its record awaits 10 s of running time. No bank
/// sends anything, and the empty batches of I5 alone make the blocks that count that time.
#[test]
fn idle_ledger_records_a_handover_with_only_f_plus_1_endorsements() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(3))?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    let filter = DropInputs(|message| matches!(message, PeerMessage::Evidence(_)));
    add_behavior(&simulation, NodeId(2), filter);
    simulation.resign_primary(simulation.get_master_primary());
    let wait = measure_time_to_record(&mut simulation)?.expect("the view has no record");
    assert_eq!(list_endorsed_causes(&simulation, NodeId(2)), []);
    assert!((from_s(10)..from_s(14)).contains(&wait), "{wait:?}");
    Ok(())
}
