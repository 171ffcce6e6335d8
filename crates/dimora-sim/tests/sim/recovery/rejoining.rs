//! What a node signs after it has lost data, fallen behind or changed its key.

use std::sync::{Arc, Mutex};

use dimora_consensus::{Effect, JournalRecord};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, DiskDamage, Simulation};
use dimora_types::{Height, NodeId, PeerMessage, Rank, Role, Tip, View, decode};

use crate::support::*;

const NODE: NodeId = NodeId(2);

#[derive(Default)]
struct Observations {
    /// The acks of the node's last vote vector.
    acks: Vec<Tip>,
    ack_floors: Vec<Height>,
    master_floor: Option<Rank>,
    first_master_prepare: Option<Rank>,
    reply_count: usize,
}

struct Observe(Arc<Mutex<Observations>>);

impl Behavior for Observe {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let mut observations = self.0.lock().unwrap();
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                observations.acks = vote_vector.acks.iter().map(|ack| ack.stored).collect();
                let votes = vote_vector.votes[0];
                if votes.prepare.height > 0 {
                    (observations.first_master_prepare)
                        .get_or_insert((votes.view, votes.prepare.height));
                }
            }
            PeerMessage::Reply(_) => observations.reply_count += 1,
            _ => {}
        }
        Verdict::Pass
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            for bytes in &writes.journal_records {
                if let Ok(JournalRecord::Floors { lanes, instances }) = decode(bytes) {
                    let mut observations = self.0.lock().unwrap();
                    (observations.ack_floors, observations.master_floor) = (lanes, instances[0]);
                }
            }
        }
        Some(effect)
    }
}

fn observe_node(simulation: &Simulation) -> Arc<Mutex<Observations>> {
    let observations = Arc::<Mutex<Observations>>::default();
    let behavior = Box::new(Observe(observations.clone()));
    simulation.get_adversary(NODE).start_custom(behavior);
    observations
}

fn wipe_and_recover(simulation: &mut Simulation) -> TestResult {
    simulation.damage_disk(NODE, DiskDamage::Wipe);
    simulation.start_node(NODE);
    let is_voting = |s: &Simulation| s.get_status(NODE).is_some_and(|s| s.role == Role::Voting);
    assert!(simulation.run_until(from_s(30), is_voting)?);
    assert!(has_reported_loss(simulation, NODE));
    Ok(())
}

/// Lane certificates are not journaled, so the answers of restarted peers hold none.
#[test]
fn ack_floors_cover_the_forgotten_acks_after_a_restart_of_all_nodes() -> TestResult {
    let (mut simulation, load) = start_cluster(build_small_config(2, 4))?;
    let observations = observe_node(&simulation);
    simulation.run_for(from_s(30))?;
    simulation.stop_load(load);
    simulation.run_for(from_ms(700))?;
    let forgotten_acks = observations.lock().unwrap().acks.clone();
    for node in simulation.committee().nodes() {
        simulation.restart_node(node, CrashKind::Kill, from_ms(0));
    }
    wipe_and_recover(&mut simulation)?;
    simulation.run_for(from_ms(100))?;
    let floors = observations.lock().unwrap().ack_floors.clone();
    assert_eq!(floors.len(), 4);
    for (floor, ack) in floors.iter().zip(&forgotten_acks) {
        assert!(*floor >= ack.height, "{floors:?}, {forgotten_acks:?}");
    }
    Ok(())
}

/// The floors in the copy precede the votes that the node has cast since. It has cast those either
/// after that recovery, or on its former disk and in the former epoch of its lane.
#[test]
fn copy_from_an_earlier_recovery_gets_new_floors() -> TestResult {
    for returns_to_former_disk in [false, true] {
        let config = build_small_config(5, 4);
        let window = config.consensus.proposal_window;
        let (mut simulation, _) = start_cluster(config)?;
        let observations = observe_node(&simulation);
        simulation.crash_node(NODE, CrashKind::Kill);
        simulation.copy_disk(NODE);
        simulation.damage_disk(NODE, DiskDamage::Wipe);
        simulation.start_node(NODE);
        simulation.await_role(NODE, Role::Recovering, from_s(1))?;
        simulation.run_for(from_ms(200))?;
        assert_eq!(simulation.get_status(NODE).unwrap().role, Role::Recovering);
        let image = simulation.get_disk(NODE).copy_image();
        if returns_to_former_disk {
            simulation.damage_disk(NODE, DiskDamage::Rollback);
            simulation.start_node(NODE);
        }
        simulation.await_role(NODE, Role::Voting, from_s(30))?;
        simulation.run_for(from_s(10))?;
        let voted_height = get_block_height(&simulation, NODE);
        let forgotten_acks = observations.lock().unwrap().acks.clone();

        simulation.damage_disk(NODE, DiskDamage::Wipe);
        simulation.get_disk(NODE).restore_image(image);
        simulation.start_node(NODE);
        simulation.await_role(NODE, Role::Voting, from_s(30))?;
        let observations = observations.lock().unwrap();
        let (_, floor_height) = observations.master_floor.unwrap();
        assert!(
            floor_height >= voted_height + window,
            "floor_height {floor_height}, returns_to_former_disk {returns_to_former_disk}"
        );
        for (floor, ack) in observations.ack_floors.iter().zip(&forgotten_acks) {
            assert!(*floor >= ack.height, "{floor}, {ack:?}");
        }
    }
    Ok(())
}

/// With this window the lanes pass their floors long before the master does.
#[test]
fn node_that_has_lost_its_disk_prepares_nothing_up_to_its_vote_floor() -> TestResult {
    let mut config = build_small_config(4, 4);
    config.consensus.proposal_window = 256;
    let (mut simulation, _) = start_cluster(config)?;
    let observations = observe_node(&simulation);
    wipe_and_recover(&mut simulation)?;
    simulation.run_for(from_s(1))?;
    let observations = observations.lock().unwrap();
    let floor = observations.master_floor.expect("the node has a floor");
    let first_prepare = (observations.first_master_prepare).expect("the node votes");
    assert!(
        first_prepare > floor,
        "first_prepare {first_prepare:?}, floor {floor:?}"
    );
    Ok(())
}

/// The locks of an earlier view do not bound the base of the floor's view, or the votes above it.
#[test]
fn vote_floor_starts_from_a_lock_of_its_own_view() -> TestResult {
    let config = build_small_config(4, 4);
    let window = config.consensus.proposal_window;
    let (mut simulation, _) = start_cluster(config)?;
    // The peers enter view 1, but have no lock of it when they answer the probe.
    let filters = [0, 1, 3].map(|index| {
        let adversary = simulation.get_adversary(NodeId(index)).clone();
        let filter = DropInputs(|message| matches!(message, PeerMessage::ViewChange { .. }));
        (adversary.start_custom(Box::new(filter)), adversary)
    });
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_ms(300))?;
    let observations = observe_node(&simulation);
    simulation.damage_disk(NODE, DiskDamage::Wipe);
    simulation.start_node(NODE);
    simulation.await_role(NODE, Role::Recovering, from_s(1))?;
    let last_block = simulation.history().blocks().last().unwrap();
    let views = (simulation.get_view(), last_block.proposal.view.master);
    assert_eq!(views, (View(1), View(0)));
    (filters.iter()).for_each(|(id, adversary)| adversary.stop(*id));
    simulation.await_role(NODE, Role::Voting, from_s(30))?;
    simulation.run_for(from_ms(100))?;
    let mut blocks = simulation.history().blocks();
    let first_block = blocks.find(|block| block.proposal.view.master == View(1));
    let first_height = first_block.expect("the floor's view has begun").height();
    let floor = observations.lock().unwrap().master_floor;
    assert!(
        floor >= Some((View(1).into(), first_height + 2 * window)),
        "{floor:?}, first_height {first_height}"
    );
    Ok(())
}

/// f hostile nodes can complete a certificate with one correct reply. If it silenced f+1 correct
/// nodes, the others would have no receipts for their banks.
#[test]
fn node_replies_to_a_recent_block_that_arrives_with_its_certificate() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    // The node learns of each commit from a block certificate.
    let filter = DropInputs(|message| {
        matches!(
            message,
            PeerMessage::VoteVector(_) | PeerMessage::CommitCertificate(_)
        )
    });
    let filter = simulation
        .get_adversary(NODE)
        .start_custom(Box::new(filter));
    let height = get_block_height(&simulation, NODE);
    let observations = observe_node(&simulation);
    simulation.run_for(from_s(1))?;
    assert!(get_block_height(&simulation, NODE) > height + 10);
    // It signs them all once it holds a commit certificate.
    simulation.get_adversary(NODE).stop(filter);
    simulation.run_for(from_s(1))?;
    let block_count = (get_block_height(&simulation, NODE) - height) as usize;
    assert_eq!(observations.lock().unwrap().reply_count, 3 * block_count);
    Ok(())
}
