//! Damage to the logs of more than f nodes loses no vote, and heals while each record has a good copy.

use std::sync::{Arc, Mutex};

use dimora_consensus::{Effect, Input};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, DiskDamage, Simulation};
use dimora_storage::Disk;
use dimora_types::{Batch, NodeId, PeerMessage, Tip};

use crate::support::*;

/// Flips one bit of the node's newest segment, `percent` of the way through the file.
fn damage_newest_segment(simulation: &Simulation, node: NodeId, percent: u64) {
    let disk = simulation.get_disk(node);
    let names = disk.list_files().unwrap().into_iter();
    let name = names.filter(|name| name.ends_with(".log")).max().unwrap();
    let file = disk.open_file(&name).unwrap();
    let (offset, mut byte) = ((file.get_size().unwrap() - 1) * percent / 100, [0]);
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 1]).unwrap();
    file.sync().unwrap();
}

#[test]
fn flipped_bits_in_the_logs_of_two_to_four_of_four_nodes_heal() -> TestResult {
    for seed in 0..18 {
        let mut config = build_small_config(seed, 4);
        config.store.segment_bytes = 1 << 20;
        let (mut simulation, _) = start_cluster(config)?;
        simulation.run_for(from_s(2))?;
        for node in (0..4).map(NodeId) {
            simulation.damage_disk(node, DiskDamage::FlipBits { bit_count: 0 });
        }
        let percents = [97 - seed, 10 + seed, 35 + seed, 60 + seed];
        for (index, percent) in (0..2 + seed % 3).zip(percents) {
            damage_newest_segment(&simulation, NodeId(((index + seed) % 4) as u8), percent);
        }
        simulation.heal_benign_faults();
        simulation.check_progress(from_s(15))?;
        assert!(!(0..4).any(|index| has_reported_loss(&simulation, NodeId(index))));
        simulation.audit_stores()?;
    }
    Ok(())
}

#[test]
fn flipped_bits_in_the_last_commits_of_crashed_nodes_heal() -> TestResult {
    for seed in 0..24 {
        let mut config = build_small_config(seed, 4);
        config.store.segment_bytes = 1 << 20;
        config.consensus.checkpoint_bytes = usize::MAX;
        let (mut simulation, _) = start_cluster(config)?;
        simulation.run_for(from_ms(1000 + 7 * seed))?;
        let nodes = [seed, seed + 1].map(|index| NodeId((index % 4) as u8));
        for node in nodes {
            simulation.damage_disk(node, DiskDamage::FlipBits { bit_count: 0 });
            damage_newest_segment(&simulation, node, 100);
        }
        if seed % 2 == 1 {
            // The second start finds the journal that the first one has written.
            simulation.start_node(nodes[0]);
            simulation.run_for(from_ms(100))?;
            simulation.crash_node(nodes[0], CrashKind::PowerLoss);
        }
        simulation.heal_benign_faults();
        simulation.check_progress(from_s(15))?;
        assert!(!nodes.iter().any(|it| has_reported_loss(&simulation, *it)));
        simulation.audit_stores()?;
    }
    Ok(())
}

const OWNER: NodeId = NodeId(3);

#[derive(Default)]
struct LaneRecord {
    sent_acks: Vec<Tip>,
    written_batches: Vec<Tip>,
}

/// Records the node's acks and writes in the lane of `OWNER`, and keeps its vote vectors from its
/// peers.
struct RecordLane(Arc<Mutex<LaneRecord>>);

impl Behavior for RecordLane {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::VoteVector(vote_vector) = message else {
            return Verdict::Pass;
        };
        let ack = vote_vector.acks[OWNER.index()].stored;
        self.0.lock().unwrap().sent_acks.push(ack);
        Verdict::Drop
    }

    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            let batches = writes.batches.iter().filter(|it| it.lane() == OWNER);
            let mut record = self.0.lock().unwrap();
            record.written_batches.extend(batches.map(|it| it.tip()));
        }
        Some(effect)
    }
}

/// The node cannot tell whether it has sent the ack of its last commit. If it has not, showing the ack
/// could certify a batch that no correct node holds. If it has, another ack would contradict it.
#[test]
fn ack_of_a_lost_last_commit_binds_the_node_and_waits_for_the_batch() -> TestResult {
    let (node, mut config) = (NodeId(2), build_small_config(1, 4));
    config.consensus.checkpoint_bytes = usize::MAX;
    let mut simulation = Simulation::new(config);
    simulation.crash_node(OWNER, CrashKind::Kill);
    simulation.mark_faulty(OWNER);
    simulation.check_progress(from_s(5))?;
    let record = Arc::new(Mutex::new(LaneRecord::default()));
    add_behavior(&simulation, node, RecordLane(record.clone()));
    simulation.run_for(from_s(2))?;
    let [batch, rival] = [0, 1].map(|offset_ms| {
        let time = simulation.wall_time().saturating_add(from_ms(offset_ms));
        let batch = Batch::new(OWNER, Tip::GENESIS, time, Vec::new());
        simulation.get_identity(OWNER).sign(batch)
    });
    let offer_batch = |simulation: &mut Simulation, batch: &Arc<_>| {
        let (from, message) = (OWNER, PeerMessage::Batch(Arc::clone(batch)));
        let inputs = vec![Input::Message { from, message }];
        add_behavior(simulation, node, InjectInputs(inputs));
    };
    let has_acked = |tip| record.lock().unwrap().sent_acks.contains(&tip);
    offer_batch(&mut simulation, &batch);
    assert!(simulation.run_until(from_s(1), |_| has_acked(batch.tip()))?);
    simulation.damage_disk(node, DiskDamage::FlipBits { bit_count: 0 });
    damage_newest_segment(&simulation, node, 100);
    *record.lock().unwrap() = LaneRecord::default();
    for _ in 0..2 {
        simulation.restart_node(node, CrashKind::PowerLoss, from_ms(10));
        simulation.run_for(from_s(2))?;
        offer_batch(&mut simulation, &rival);
        simulation.run_for(from_s(1))?;
    }
    assert!(has_acked(Tip::GENESIS) && !has_acked(batch.tip()) && !has_acked(rival.tip()));

    simulation.restart_node(node, CrashKind::PowerLoss, from_ms(10));
    simulation.run_for(from_s(2))?;
    offer_batch(&mut simulation, &batch);
    assert!(simulation.run_until(from_s(1), |_| has_acked(batch.tip()))?);
    assert_eq!(record.lock().unwrap().written_batches, [batch.tip()]);
    Ok(())
}
