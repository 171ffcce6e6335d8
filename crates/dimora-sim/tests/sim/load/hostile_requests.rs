//! The limits on what a hostile node can ask its peers to do or to store.

use std::sync::{Arc, Mutex};

use dimora_consensus::{Effect, JournalRecord};
use dimora_sim::Simulation;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_types::{
    Digest, InstanceId, InstanceView, Link, NodeId, PeerMessage, Phase, ProposalCertificate, View,
    decode,
};

use crate::support::*;

struct RequestHeartbeats;

impl Behavior for RequestHeartbeats {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::Progress(progress) = message else {
            return Verdict::Pass;
        };
        let mut progress = progress.as_ref().clone();
        progress.heartbeat_lanes = vec![peer];
        Verdict::Replace(PeerMessage::Progress(Arc::new(progress)))
    }
}

#[test]
fn endless_heartbeat_requests_are_throttled() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(1, 4));
    simulation.mark_faulty(NodeId(3));
    add_behavior(&simulation, NodeId(3), RequestHeartbeats);
    let mut count_blocks = |duration| {
        let height = simulation.history().height();
        simulation
            .run_for(duration)
            .map(|()| simulation.history().height() - height)
    };
    let first_count = count_blocks(from_s(20))?;
    count_blocks(from_s(110))?;
    let last_count = count_blocks(from_s(20))?;
    assert!(
        last_count * 5 < first_count,
        "{first_count} blocks, then {last_count}"
    );
    Ok(())
}

struct RequestRotation;

impl Behavior for RequestRotation {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        let PeerMessage::VoteVector(vote_vector) = message else {
            return Verdict::Pass;
        };
        let mut content = vote_vector.content().clone();
        let votes = &mut content.votes[InstanceId::MASTER.index()];
        votes.voted_view = votes.view.next_rotation();
        Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
    }
}

#[test]
fn primary_gets_no_rotation_of_the_master() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    let primary = simulation.get_master_primary();
    simulation.mark_faulty(primary);
    add_behavior(&simulation, primary, RequestRotation);
    simulation.run_for(from_s(5))?;
    for node in simulation.get_correct_nodes() {
        let status = simulation.get_status(node).expect("the node runs");
        assert_eq!(status.instances[0].view, InstanceView::from(View(0)));
    }
    simulation.check_progress(from_s(2))
}

struct CollectLocks(Arc<Mutex<Vec<Arc<ProposalCertificate>>>>);

impl Behavior for CollectLocks {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            for bytes in &writes.journal_records {
                if let Ok(JournalRecord::Lock(lock)) = decode(bytes) {
                    self.0.lock().unwrap().push(lock);
                }
            }
        }
        Some(effect)
    }
}

#[test]
fn certificate_with_an_unused_link_is_invalid() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    let locks = Arc::<Mutex<Vec<_>>>::default();
    add_behavior(&simulation, NodeId(0), CollectLocks(locks.clone()));
    simulation.run_for(from_s(1))?;
    let locks = locks.lock().unwrap();
    assert!(locks.iter().any(|lock| !lock.links.is_empty()));
    for lock in locks.iter() {
        assert!(lock.verify(Phase::Prepare, simulation.committee()));
        let last_tip = lock
            .links
            .last()
            .map_or(lock.proposal.tip(), Link::compute_tip);
        for parent in [last_tip, lock.proposal.parent] {
            let mut padded = lock.as_ref().clone();
            padded.links.push(Link {
                parent,
                content: Digest::default(),
            });
            assert!(!padded.verify(Phase::Prepare, simulation.committee()));
        }
    }
    Ok(())
}
