//! A recovery ends beside any other faults within f, and an abandoned one leaves the old disk current.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use dimora_consensus::{Event, Input};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, DiskDamage, Fault, Simulation};
use dimora_types::*;

use crate::support::*;

pub const NODE: NodeId = NodeId(2);

pub fn wipe_node(simulation: &mut Simulation, node: NodeId) {
    simulation.damage_disk(node, DiskDamage::Wipe);
    simulation.start_node(node);
}

/// Makes node 3 alone vote for view 1.
fn cast_lone_vote(simulation: &mut Simulation) -> TestResult {
    let signers = (simulation.committee().nodes()).filter(|node| *node != NodeId(3));
    deliver_complaints(simulation, NodeId(3), signers, &[]);
    simulation.run_for(from_s(1))?;
    let events = simulation.record().events.iter();
    let votes = events.filter(|(_, _, event)| matches!(event, Event::ReplacementVoted { .. }));
    assert_eq!((votes.count(), simulation.get_view()), (1, View(0)));
    Ok(())
}

/// Records the messages that a node sends, and drops those that `is_dropped` selects.
#[derive(Clone)]
struct RecordSends {
    messages: Arc<Mutex<Vec<PeerMessage>>>,
    is_dropped: fn(&PeerMessage) -> bool,
}

impl RecordSends {
    fn attach(simulation: &Simulation, is_dropped: fn(&PeerMessage) -> bool) -> Self {
        let messages = Arc::default();
        let recorder = Self {
            messages,
            is_dropped,
        };
        add_behavior(simulation, NODE, recorder.clone());
        recorder
    }

    fn take_messages(&self) -> Vec<PeerMessage> {
        std::mem::take(&mut self.messages.lock().unwrap())
    }

    fn take_vote_vectors(&self) -> Vec<Arc<SignedVoteVector>> {
        let select = |message| match message {
            PeerMessage::VoteVector(vote_vector) => Some(vote_vector),
            _ => None,
        };
        self.take_messages()
            .into_iter()
            .filter_map(select)
            .collect()
    }
}

impl Behavior for RecordSends {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        self.messages.lock().unwrap().push(message.clone());
        match (self.is_dropped)(message) {
            true => Verdict::Drop,
            false => Verdict::Pass,
        }
    }
}

#[test]
fn node_that_has_shown_voting_still_votes_after_a_crash() -> TestResult {
    for kind in [CrashKind::Kill, CrashKind::PowerLoss] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        let delay = from_ms(200);
        let fault = simulation.start_fault(Fault::SlowDisk { node: NODE, delay });
        wipe_node(&mut simulation, NODE);
        simulation.await_role(NODE, Role::Voting, from_s(60))?;
        simulation.restart_node(NODE, kind, from_ms(10));
        simulation.stop_fault(fault);
        wipe_node(&mut simulation, NodeId(3));
        simulation.check_progress(from_s(30))?;
    }
    Ok(())
}

#[test]
fn old_disk_ends_a_stall_after_the_node_was_recovering_on_another() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    cast_lone_vote(&mut simulation)?;
    let is_dropped = |message: &PeerMessage| {
        matches!(
            message,
            PeerMessage::Proposal(_) | PeerMessage::Complaint { .. }
        )
    };
    let filters = [0, 1, 3].map(|index| {
        let adversary = simulation.get_adversary(NodeId(index)).clone();
        let id = adversary.start_custom(Box::new(DropInputs(is_dropped)));
        (id, adversary)
    });
    simulation.crash_node(NODE, CrashKind::Kill);
    simulation.copy_disk(NODE);
    wipe_node(&mut simulation, NODE);
    simulation.run_for(from_s(5))?;
    assert_eq!(simulation.get_status(NODE).unwrap().role, Role::Recovering);

    simulation.damage_disk(NODE, DiskDamage::Rollback);
    simulation.start_node(NODE);
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    (filters.iter()).for_each(|(id, adversary)| adversary.stop(*id));
    simulation.check_progress(from_s(30))
}

#[test]
fn recovery_needs_no_replacement_beside_a_lone_vote_and_a_silent_peer() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 7))?;
    cast_lone_vote(&mut simulation)?;
    let primaries: Vec<_> = (simulation.committee().instances())
        .map(|instance| simulation.get_primary(instance))
        .collect();
    let silent_node = (4..7).map(NodeId).find(|node| !primaries.contains(node));
    simulation.crash_node(silent_node.unwrap(), CrashKind::Kill);
    wipe_node(&mut simulation, NODE);
    simulation.await_role(NODE, Role::Voting, from_s(30))?;
    assert_eq!(simulation.get_view(), View(0));
    simulation.check_progress(from_s(10))
}

/// If the node lost its disk now, no 2f+1 peers would include one that has entered the view.
#[test]
fn node_signs_no_view_change_until_a_quorum_has_entered_the_view() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
    let sends = RecordSends::attach(&simulation, |_| false);
    simulation.run_for(from_ms(100))?;
    let mut vote_vector = sends.take_vote_vectors().pop().unwrap().content().clone();
    let view = InstanceView::from(View(1));
    vote_vector.votes[0].voted_view = view;
    let peers = [0, 1, 3].map(NodeId);
    let vote_vectors = peers.map(|peer| simulation.get_identity(peer).sign(vote_vector.clone()));
    let message = PeerMessage::ViewCertificate(Arc::new(ViewCertificate {
        instance: InstanceId::MASTER,
        view,
        vote_vectors: vote_vectors.to_vec(),
    }));
    let sides = vec![peers.to_vec(), vec![NODE]];
    let partition = simulation.start_fault(Fault::Partition { sides });
    let from = peers[0];
    let inputs = vec![Input::Message { from, message }];
    add_behavior(&simulation, NODE, InjectInputs(inputs));
    let is_view_change = |it: &PeerMessage| matches!(it, PeerMessage::ViewChange { .. });
    simulation.run_for(from_s(1))?;
    assert_eq!(simulation.get_status(NODE).unwrap().view, View(1));
    assert!(!sends.take_messages().iter().any(is_view_change));

    simulation.stop_fault(partition);
    simulation.crash_node(NodeId(0), CrashKind::Kill);
    simulation.check_progress(from_s(10))?;
    assert!(sends.take_messages().iter().any(is_view_change));
    Ok(())
}

/// A start under fast clocks leaves the sequence numbers ahead of the true time. No peer sees the
/// vote vectors of the first recovery, so both recoveries are shown the same number.
#[test]
fn two_recoveries_after_a_clock_error_use_different_sequence_numbers() -> TestResult {
    for step_ms in [30_000, 7 * 86_400_000] {
        let (mut simulation, _) = start_cluster(build_small_config(5, 4))?;
        let faults = [NODE, NodeId(3)]
            .map(|node| simulation.start_fault(Fault::ClockStep { node, step_ms }));
        simulation.restart_node(NODE, CrashKind::Kill, from_ms(10));
        simulation.run_for(from_s(1))?;
        (faults.into_iter()).for_each(|fault| simulation.stop_fault(fault));
        simulation.check_progress(from_s(10))?;
        let sends = RecordSends::attach(&simulation, |it| matches!(it, PeerMessage::VoteVector(_)));
        let mut sequences = Vec::new();
        for _ in 0..2 {
            wipe_node(&mut simulation, NODE);
            simulation.await_role(NODE, Role::Voting, from_s(30))?;
            simulation.run_for(from_ms(100))?;
            let vote_vectors = sends.take_vote_vectors().into_iter();
            sequences.push(vote_vectors.map(|it| it.sequence).collect::<BTreeSet<_>>());
        }
        assert!(sequences.iter().all(|set| !set.is_empty()));
        assert!(sequences[0].is_disjoint(&sequences[1]), "step_ms {step_ms}");
    }
    Ok(())
}

#[test]
fn votes_count_although_a_lost_vote_vector_with_a_higher_sequence_number_arrives_late() -> TestResult
{
    for sequence in [u64::MAX / 4, u64::MAX] {
        let (mut simulation, _) = start_cluster(build_small_config(6, 4))?;
        let sends = RecordSends::attach(&simulation, |_| false);
        simulation.run_for(from_ms(100))?;
        let vote_vector = simulation.get_identity(NODE).sign(VoteVector {
            sequence,
            ..sends.take_vote_vectors().pop().unwrap().content().clone()
        });
        // Only a node that was hostile has signed the greatest number, and it must reuse it.
        if sequence == u64::MAX {
            simulation.mark_faulty(NODE);
        }
        wipe_node(&mut simulation, NODE);
        simulation.await_role(NODE, Role::Voting, from_s(30))?;
        for peer in [0, 1, 3].map(NodeId) {
            let (from, message) = (NODE, PeerMessage::VoteVector(vote_vector.clone()));
            let inputs = vec![Input::Message { from, message }];
            add_behavior(&simulation, peer, InjectInputs(inputs));
        }
        simulation.run_for(from_s(1))?;
        simulation.crash_node(NodeId(3), CrashKind::Kill);
        simulation.check_progress(from_s(15))?;
    }
    Ok(())
}

#[test]
fn long_stall_does_not_use_up_the_empty_batches_of_a_recovery() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(7, 4))?;
    simulation.stop_load(load);
    wipe_node(&mut simulation, NODE);
    simulation.await_role(NODE, Role::Recovering, from_s(5))?;
    simulation.run_for(from_ms(100))?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    simulation.run_for(from_s(130))?;
    simulation.start_node(NodeId(3));
    simulation.await_role(NODE, Role::Voting, from_s(10))
}

/// The lanes' floors lie 1,024 batches ahead, and each empty batch takes one group commit.
#[test]
fn slow_disks_do_not_use_up_the_empty_batches_of_a_recovery() -> TestResult {
    let mut simulation = Simulation::new(dimora_sim::SimulationConfig::new(9, 4));
    simulation.run_for(from_s(2))?;
    let delay = from_ms(200);
    for node in simulation.committee().nodes() {
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
    wipe_node(&mut simulation, NODE);
    simulation.await_role(NODE, Role::Voting, 1024 * delay + from_s(30))
}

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
