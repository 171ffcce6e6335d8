//! Blocks that the log lacks are reported, and count as pruned only if they were.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::creation::write_backup;
use crate::backup::restore::restore_disk;
use crate::faults::damage::prune_store;
use crate::history::losses::count_pruned_entries;
use crate::script::{
    Script, ScriptSource, create_options, flip_bit, forge_value, list_files, read_file,
};

#[test]
fn blocks_that_a_node_is_fetching_do_not_count_as_pruned() {
    let script = Script::generate(20, 40, 3600);
    let disk = script.write_disk();
    disk.remove_file("segment-000000000001.log").unwrap();
    let store = Store::open(Arc::new(disk), &script.cluster.file, create_options()).unwrap();
    assert!(store.reader.get_first_height() > 1);
    assert_eq!(count_pruned_entries(&script, &store.reader), 0);
}

#[test]
fn a_node_that_does_not_prune_reports_that_it_lacks_its_oldest_blocks() {
    let script = Script::new(20);
    for has_pruned in [false, true] {
        let disk = script.write_disk();
        if has_pruned {
            let reader = script.open_store(&disk).unwrap().reader;
            prune_store(&reader, 2);
            assert!(!reader.lacks_history());
        } else {
            disk.remove_file("segment-000000000001.log").unwrap();
        }
        let reader = script.open_store(&disk).unwrap().reader;
        drop(Maintenance::new(reader.clone(), Retention::KeepAll).unwrap());
        for (height, expected) in [(None, true), (Some(20), !has_pruned), (Some(1), true)] {
            reader.set_oldest_peer_height(height);
            assert_eq!(reader.lacks_history(), expected, "{has_pruned}, {height:?}");
        }
        script.repair_store(&reader);
        assert!(!reader.lacks_history());
    }
}

#[test]
fn a_gap_in_the_log_is_reported_until_it_is_filled() {
    let script = Script::new(20);
    let disk = script.write_disk();
    disk.remove_file(&list_files(&disk, ".log")[2]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    let height = reader.get_damaged_height().unwrap();
    assert!(reader.read_block(height).unwrap().is_none());
    script.repair_store(&reader);
    assert_eq!(reader.get_damaged_height(), None);
}

/// A start opens no older segment, which would take long on a large ledger.
#[test]
fn a_missing_segment_is_reported_from_the_start() {
    let script = Script::new(30);
    let disk = script.write_disk();
    disk.remove_file(&list_files(&disk, ".log")[2]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while !reader.has_scrubbed_all() {
        maintenance.scrub_next_segment().unwrap();
    }
    assert!(
        reader.get_damaged_height().is_some(),
        "the gap is not reported"
    );
}

/// A rebuild saves the history ahead of the checkpoint. The backup restores, since it starts at block 1.
#[test]
fn a_backup_of_a_node_that_has_lost_its_newest_segments_verifies() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 10);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let options = StoreOptions {
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 20);
    script.repair_store(&store.reader);
    drop(store);
    for name in list_files(&disk, ".log").iter().rev().take(2) {
        disk.remove_file(name).unwrap();
    }
    // The node would serve those entries, and nothing proves them.
    disk.remove_file("journal").unwrap();
    let result = script.verify_disk(&disk);
    assert!(matches!(result, Err(VerifyError::WrongHistory { .. })));
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    for checks_every_block in [false, true] {
        let (restored, _) = restore_disk(&script, &backup, checks_every_block).unwrap();
        script.verify_disk(&restored).unwrap();
    }
    let result = script.verify_disk(&backup);
    assert!(
        result.is_ok(),
        "a restorable backup does not verify: {result:?}"
    );
}

/// A restore derives the evidence again, so the file only has to be authentic.
#[test]
fn a_backup_whose_evidence_is_ahead_of_its_log_verifies() {
    let (script, disk) = (Script::new(10), SimulatedDisk::default());
    let name = "evidence-000000000000.dat";
    let bytes = read_file(&script.write_disk(), name);
    script.write_certified_blocks(&disk, 2);
    let file = disk.create_file(name).unwrap();
    file.write_at(0, &bytes).unwrap();
    let is_refused = |disk| matches!(script.verify_disk(disk), Err(VerifyError::WrongEvidence(_)));
    // The node would serve it, and no block records it.
    assert!(is_refused(&disk));
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    script.verify_disk(&restored).unwrap();
    script.verify_disk(&backup).unwrap();

    forge_value(&disk, name, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let forged_backup = SimulatedDisk::default();
    write_backup(&script, &disk, &forged_backup, BackupScope::Full).unwrap();
    assert!(is_refused(&forged_backup));
}

#[test]
fn a_node_remembers_that_it_has_pruned_until_it_has_block_1() {
    let script = Script::generate(30, 40, 3600);
    let disk = script.write_disk();
    let open_reader = || script.open_store(&disk).unwrap().reader;
    // No checkpoint follows.
    prune_store(&open_reader(), 0);
    let reader = open_reader();
    assert!(count_pruned_entries(&script, &reader) > 0);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    (maintenance.repair_blocks(10..reader.get_first_height(), committee, &mut source)).unwrap();
    assert!(reader.has_pruned());
    script.repair_store(&reader);
    drop((reader, maintenance));
    disk.remove_file("segment-000000000001.log").unwrap();
    assert!(!open_reader().has_pruned());
}

#[test]
fn a_restored_node_fetches_what_its_peers_hold_and_then_counts_the_rest_as_pruned() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let snapshot = crate::backup::creation::copy_disk(&script, &disk, BackupScope::Snapshot);
    let reader = script.open_store(&snapshot).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    reader.set_oldest_peer_height(Some(10));
    assert!(!reader.has_pruned());
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment().unwrap());
    let step = steps.find(|step| !matches!(step, ScrubStep::Intact { .. }));
    let heights = 10..reader.get_first_height();
    assert_eq!(step, Some(ScrubStep::Damaged(heights.clone())));
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
    assert!(reader.has_pruned());
}

/// A known issue: release 0.3.0 cannot supply its oldest block, so that one is not awaited.
#[test]
#[should_panic(expected = "a block that a peer holds counts as pruned")]
fn the_only_missing_block_is_awaited_if_it_is_the_oldest_of_the_peers() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let snapshot = crate::backup::creation::copy_disk(&script, &disk, BackupScope::Snapshot);
    let reader = script.open_store(&snapshot).unwrap().reader;
    reader.set_oldest_peer_height(Some(reader.get_first_height() - 1));
    let is_pruned = reader.has_pruned();
    assert!(!is_pruned, "a block that a peer holds counts as pruned");
}
