//! Nodes whose next block all peers have pruned.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{
    CrashKind, DiskDamage, Load, LoadId, Random, Simulation, SimulationConfig, Violation,
};
use dimora_storage::{Disk as _, Retention};
use dimora_types::{Fetch, Height, NodeId, PeerMessage};

use crate::support::*;

fn build_pruning_config(
    seed: u64,
    node_count: usize,
    local_segment_count: usize,
) -> SimulationConfig {
    let mut config = build_small_config(seed, node_count);
    config.snapshot_lag_bytes = Some(u64::MAX);
    config.retention = Retention::Prune {
        local_segment_count,
    };
    config
}

/// Stops `nodes`, and runs until the others have ordered `block_count` blocks and have pruned the first ones.
fn fall_behind(
    config: SimulationConfig,
    nodes: &[NodeId],
    block_count: Height,
) -> Result<(Simulation, LoadId), Violation> {
    let (mut simulation, load) = start_cluster(config)?;
    (nodes.iter()).for_each(|node| simulation.crash_node(*node, CrashKind::PowerLoss));
    let stopped_height = simulation.history().height();
    let is_pruned = |it: &Simulation| {
        let names = it.list_files(NodeId(0));
        let first_name = names
            .iter()
            .filter(|name| name.starts_with("segment-"))
            .min();
        first_name > Some(&format!("segment-{:012}", stopped_height + 200))
    };
    let last_height = stopped_height + block_count;
    assert!(simulation.run_until(from_s(300), |it| it.history().height() > last_height)?);
    for _ in 0..300 {
        if is_pruned(&simulation) {
            return Ok((simulation, load));
        }
        simulation.run_for(from_s(1))?;
    }
    panic!("node 0 has not pruned block {stopped_height}");
}

/// A power loss takes the certificates of the last blocks, and the nodes' logs may end at different heights.
#[test]
fn bare_quorum_resumes_after_a_power_loss_although_it_needs_nodes_behind_the_pruned_log()
-> TestResult {
    for seed in 0..8 {
        let node_count = if seed % 4 == 3 { 7 } else { 4 };
        let mut config = build_pruning_config(seed, node_count, 2);
        // Every block has a checkpoint, or the peers write one for the offer.
        config.store.checkpoint_block_count = 1 + 40 * (seed % 2);
        let max_faulty = node_count / 3;
        let nodes: Vec<_> = (0..node_count as u8).map(NodeId).collect();
        let (current_nodes, lagging_nodes) = nodes.split_at(node_count - max_faulty);
        let (mut simulation, load) = fall_behind(config, lagging_nodes, 300)?;
        let mut random = Random::new(seed);
        for node in current_nodes {
            simulation.run_for(random.draw_duration(0..=15))?;
            simulation.crash_node(*node, CrashKind::PowerLoss);
        }
        simulation.stop_load(load);
        (nodes[max_faulty..].iter()).for_each(|node| simulation.start_node(*node));
        simulation.check_progress(from_s(30))?;
        assert_eq!(
            simulation.record().fetched_snapshot_count,
            max_faulty as u64
        );
        simulation.audit_stores()?;
    }
    Ok(())
}

/// The lagging nodes stop at different blocks, any f others stay down, and power fails again during the joins.
/// `PRUNING_SEED_COUNT` selects a longer campaign.
#[test]
fn bare_quorum_resumes_after_random_power_losses_beside_pruning() -> TestResult {
    let seed_count = std::env::var("PRUNING_SEED_COUNT").map_or(6, |text| text.parse().unwrap());
    let mut snapshot_count = 0;
    for (seed, node_count) in (0..seed_count).zip([4, 4, 7].into_iter().cycle()) {
        eprintln!("seed {seed}");
        let mut random = Random::new(seed);
        let mut config = build_pruning_config(seed, node_count, 1 + random.draw_index(4));
        config.store.checkpoint_block_count = random.choose_value(&[1, 7, 64]);
        let (mut simulation, load) = start_cluster(config)?;
        let nodes: Vec<_> = simulation.committee().nodes().collect();
        let max_faulty = node_count / 3;
        let lagging_count = 1 + random.draw_index(max_faulty);
        let lagging_nodes = random.choose_subset(nodes.clone(), lagging_count);
        for node in &lagging_nodes {
            simulation.crash_node(*node, CrashKind::PowerLoss);
            simulation.run_for(random.draw_duration(0..=8000))?;
        }
        simulation.run_for(random.draw_duration(2000..=8000))?;
        let mut current_nodes = nodes.clone();
        current_nodes.retain(|node| !lagging_nodes.contains(node));
        let down_nodes = random.choose_subset(current_nodes.clone(), max_faulty);
        for node in &current_nodes {
            simulation.run_for(random.draw_duration(0..=30))?;
            if down_nodes.contains(node) || random.draw_bool(0.8) {
                simulation.crash_node(*node, CrashKind::PowerLoss);
            }
        }
        simulation.stop_load(load);
        let mut running_nodes = nodes;
        running_nodes.retain(|node| !down_nodes.contains(node));
        (running_nodes.iter()).for_each(|node| simulation.start_node(*node));
        for _ in 0..random.draw_index(4) {
            simulation.run_for(random.draw_duration(500..=5000))?;
            let node = random.choose_value(&running_nodes);
            simulation.restart_node(node, CrashKind::PowerLoss, random.draw_duration(0..=500));
        }
        simulation.run_for(from_s(1))?;
        simulation.check_progress(from_s(60))?;
        simulation.audit_stores()?;
        snapshot_count += simulation.record().fetched_snapshot_count;
    }
    assert!(snapshot_count >= seed_count / 2, "{snapshot_count}");
    Ok(())
}

/// Counts the fetches that the function selects.
struct CountFetches(Arc<AtomicUsize>, fn(&Fetch) -> bool);

impl Behavior for CountFetches {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message {
            from: NodeId(3),
            message: PeerMessage::Fetch(fetch),
        } = &input
        {
            self.0
                .fetch_add(usize::from(self.1(fetch)), Ordering::Relaxed);
        }
        Some(input)
    }
}

fn count_fetches(simulation: &Simulation, is_counted: fn(&Fetch) -> bool) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    for peer in (0..3).map(NodeId) {
        add_behavior(simulation, peer, CountFetches(count.clone(), is_counted));
    }
    count
}

#[test]
fn node_behind_the_pruned_log_fetches_only_a_snapshot_and_within_5_s() -> TestResult {
    let (mut simulation, _) = fall_behind(build_pruning_config(1, 4, 100), &[NodeId(3)], 1200)?;
    simulation.start_load(Load::new(100.0));
    let block_count = count_fetches(&simulation, |it| {
        matches!(it, Fetch::Blocks { count: 1.., .. })
    });
    let batch_count = count_fetches(&simulation, |it| matches!(it, Fetch::Batches { .. }));
    simulation.start_node(NodeId(3));
    // It needs the peers' announcements and a commit certificate first.
    simulation.run_for(from_ms(500))?;
    let counts = [block_count, batch_count];
    counts.iter().for_each(|it| it.store(0, Ordering::Relaxed));
    assert!(simulation.run_until(from_ms(4500), |it| it.record().fetched_snapshot_count == 1)?);
    assert_eq!(counts.map(|it| it.load(Ordering::Relaxed)), [0, 0]);
    check_bare_quorum(&mut simulation, NodeId(3), from_s(30))
}

/// The walk from the newest block advances slowly, and cannot reach the next block.
#[test]
fn false_claim_of_the_next_block_does_not_delay_the_snapshot_by_the_length_of_the_log() -> TestResult
{
    let (mut simulation, _) = fall_behind(build_pruning_config(2, 4, 150), &[NodeId(3)], 1200)?;
    simulation.mark_faulty(NodeId(2));
    add_behavior(
        &simulation,
        NodeId(2),
        AlterProgress(|it| it.first_block_height = 1),
    );
    for peer in (0..3).map(NodeId) {
        add_behavior(&simulation, peer, ShortenWalk);
    }
    simulation.start_node(NodeId(3));
    assert!(simulation.run_until(from_s(6), |it| it.record().fetched_snapshot_count == 1)?);
    simulation.check_progress(from_s(30))
}

/// Serves only the last 8 proposals of a step of the walk, as a peer does whose blocks are large.
struct ShortenWalk;

impl Behavior for ShortenWalk {
    fn filter_input(&mut self, mut input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message {
            message:
                PeerMessage::Fetch(Fetch::Blocks {
                    first_height,
                    count: count @ 65..,
                    ..
                }),
            ..
        } = &mut input
        {
            *first_height += Height::from(*count) - 8;
            *count = 8;
        }
        Some(input)
    }
}

/// Its log keeps up with the peers', so it is not behind in blocks for over a minute.
#[test]
fn node_that_has_lost_its_checkpoint_executes_again_on_an_idle_ledger() -> TestResult {
    let (mut simulation, load) = fall_behind(build_pruning_config(3, 4, 2), &[], 300)?;
    simulation.stop_load(load);
    simulation.check_progress(from_s(10))?;
    simulation.damage_disk(NodeId(3), DiskDamage::FlipBits { bit_count: 0 });
    for name in ["checkpoint", "checkpoint.copy"] {
        let file = simulation.get_disk(NodeId(3)).open_file(name).unwrap();
        file.write_at(100, &[0xff; 8]).unwrap();
        file.sync().unwrap();
    }
    simulation.start_node(NodeId(3));
    assert!(simulation.run_until(from_s(10), |it| it.record().fetched_snapshot_count == 1)?);
    check_bare_quorum(&mut simulation, NodeId(3), from_s(30))
}
