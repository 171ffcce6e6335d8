//! Nodes lose power and are damaged while their id indexes flush, merge and sweep, and no id is paid twice.

use dimora_sim::{CrashKind, DiskDamage, Load, Mix, Random, Simulation};
use dimora_types::NodeId;

use crate::support::*;

/// Every few blocks are flushed, and every few flushes are merged or swept into the shards.
fn start_merging_cluster(seed: u64) -> Simulation {
    let mut config = build_small_config(seed, 4);
    config.store.checkpoint_transfer_count = 16;
    config.store.id_memtable_record_count = 16;
    config.store.id_filter_bytes = 1 << 10;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        mix: Mix::AllOperations,
        size: 1..=8,
        time_ordered_share: 0.5,
        ..Load::new(80.0)
    });
    simulation
}

#[test]
fn power_losses_and_damage_during_merges_change_no_outcome() -> TestResult {
    let mut interrupted_count = 0;
    for seed in 0..4 {
        let (mut simulation, mut random) = (start_merging_cluster(seed), Random::new(seed));
        let node = NodeId(seed as u8);
        simulation.run_for(from_s(4))?;
        for round in 0..24 {
            let operation_count = random.draw_range(0..=400);
            let downtime = from_s(3600);
            simulation.schedule_disk_failure(node, operation_count, CrashKind::Kill, downtime);
            assert!(simulation.run_until(from_s(10), |it| it.get_status(node).is_none())?);
            let names = simulation.list_files(node);
            let is_unfinished_run = |it: &String| it.starts_with("index-") && it.ends_with(".tmp");
            interrupted_count += usize::from(names.iter().any(is_unfinished_run));
            simulation.crash_node(node, CrashKind::PowerLoss);
            if round % 8 == 7 {
                simulation.damage_disk(node, DiskDamage::FlipBits { bit_count: 8 });
            }
            simulation.start_node(node);
            simulation.run_for(from_ms(300))?;
        }
        check_bare_quorum(&mut simulation, node, from_s(60))?;
    }
    assert!(interrupted_count >= 4, "{interrupted_count}");
    Ok(())
}
