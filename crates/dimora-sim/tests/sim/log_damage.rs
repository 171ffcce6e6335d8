//! Damage to the logs of more than f nodes loses no vote, and heals while each record has a good copy.

use dimora_sim::{DiskDamage, Simulation};
use dimora_storage::Disk;
use dimora_types::NodeId;

use crate::support::*;

/// Flips one bit of the node's newest segment, `percent` of the way through the file.
fn damage_newest_segment(simulation: &Simulation, node: NodeId, percent: u64) {
    let disk = simulation.get_disk(node);
    let names = disk.list_files().unwrap().into_iter();
    let name = names.filter(|name| name.ends_with(".log")).max().unwrap();
    let file = disk.open_file(&name).unwrap();
    let (offset, mut byte) = (file.get_size().unwrap() * percent / 100, [0]);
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
