//! The gap that a snapshot leaves in the log.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::restore::restore_disk;
use crate::script::{Script, flip_bit, list_files};
use crate::snapshot::fixture::{Peers, check_installation, create_script, pass_response};

/// Returns a disk with blocks 1 to 12, a snapshot at block 40, and blocks 41 to 50.
fn create_disk_with_gap(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, 12);
    let mut peers = Peers::start(script, 40);
    assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
    script.write_certified_blocks(&disk, 50);
    disk
}

#[test]
fn blocks_before_a_gap_are_announced_only_once_it_is_filled() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    let copy = SurvivingCopy::open(Arc::new(disk.clone()), &script.cluster.file).unwrap();
    assert_eq!(copy.list_block_ranges().unwrap(), [1..=12, 41..=50]);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(reader.get_contiguous_first_height(), 41);
    assert_eq!(reader.list_block_ranges().unwrap(), [1..=12, 41..=50]);

    script.repair_store(&reader);
    assert_eq!(reader.get_contiguous_first_height(), 1);
    drop(reader);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(reader.get_contiguous_first_height(), 1);
    assert_eq!(reader.list_block_ranges().unwrap(), [1..=50]);
}

#[test]
fn gap_is_no_damage_and_is_not_requested_from_peers_that_have_pruned_it() {
    let script = create_script();
    let reader = script
        .open_store(&create_disk_with_gap(&script))
        .unwrap()
        .reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    for (oldest_peer_height, expected) in [(1, Some(13..41)), (30, Some(31..41)), (40, None)] {
        reader.set_oldest_peer_height(Some(oldest_peer_height));
        let mut requested = None;
        loop {
            match maintenance.scrub_next_segment().unwrap() {
                ScrubStep::Damaged(heights) => requested = Some(heights),
                ScrubStep::PassComplete => break,
                _ => {}
            }
        }
        assert_eq!(requested, expected);
        assert_eq!(
            (reader.get_damaged_height(), reader.get_damage_count()),
            (None, 0)
        );
        assert!(reader.lacks_history());
    }
}

#[test]
fn log_with_a_gap_is_verified_and_its_later_blocks_are_backed_up() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    let report = script.verify_disk(&disk).unwrap();
    assert_eq!((report.first_height, report.last_height), (41, 50));
    assert_eq!(report.earlier_ranges, [1..=12]);

    let backup = SimulatedDisk::default();
    let (source, target) = (Arc::new(disk.clone()), Arc::new(backup.clone()));
    let options = BackupOptions::default();
    let report = create_backup(source, target, &script.cluster.file, &options).unwrap();
    assert_eq!((report.first_height, report.omitted_height), (41, Some(12)));
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    check_installation(&script, &restored, 50);

    flip_bit(&disk, &list_files(&disk, ".log")[0], 200);
    assert!(script.verify_disk(&disk).is_err());
}

#[test]
fn lost_segment_is_no_gap_from_a_snapshot() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    script.repair_store(&script.open_store(&disk).unwrap().reader);
    disk.remove_file("segment-000000000013.log").unwrap();
    assert!(script.verify_disk(&disk).is_err());
}
