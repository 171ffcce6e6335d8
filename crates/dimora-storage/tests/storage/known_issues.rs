//! Each test shows an open bug of the README's known issues, and fails once that bug is fixed.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::NodeId;

use crate::backup::{copy_disk, write_backup};
use crate::damage::prune_store;
use crate::device_errors::count_lost_entries;
use crate::format::load_fixture;
use crate::identity::{create_owner, open_as};
use crate::restore::{forge_node_table, restore_disk};
use crate::script::{Script, create_options, flip_bit, list_files};

/// A node's own checkpoint can be ahead of its certificates too.
#[test]
#[should_panic(expected = "the node runs on a state that it has never derived")]
fn a_forged_state_after_the_last_certificate_is_refused() {
    let (script, disk) = (Script::new(12), SimulatedDisk::default());
    script.advance_store(&mut script.open_store(&disk).unwrap(), 12);
    forge_node_table(&disk);
    let expected_hash = script.get_step(12).certificate.header.state_hash;
    let store = script.open_store(&disk).ok();
    assert!(
        store.is_none_or(|store| store.executor.ledger().state_hash() == expected_hash),
        "the node runs on a state that it has never derived"
    );
}

#[test]
#[should_panic(expected = "the directory stays with the wrong node")]
fn a_start_on_another_nodes_directory_of_format_1_can_be_undone() {
    let (script, disk) = (Script::new(1), load_fixture());
    let open = |index| {
        let owner = Owner {
            // A journal that ends at a consensus checkpoint is the same on every node.
            list_journal_writers: |_| (0..4).map(NodeId).collect(),
            ..create_owner(index)
        };
        open_as(&script, owner, &disk, None)
    };
    drop(open(2));
    assert!(open(1).is_ok(), "the directory stays with the wrong node");
}

/// A running hash covers 64 entries at once, and nothing proves those that share one with pruned entries.
#[test]
#[should_panic(expected = "the restore lacks entries of its own blocks")]
fn a_restore_of_a_pruned_log_keeps_the_entries_of_its_oldest_blocks() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    let count_lost = |disk| count_lost_entries(&script, &script.open_store(disk).unwrap().reader);
    assert_eq!(count_lost(&disk), 0);
    assert_eq!(
        count_lost(&restored),
        0,
        "the restore lacks entries of its own blocks"
    );
}

/// A rebuild saves the history ahead of the checkpoint. The backup restores, since it starts at block 1.
#[test]
#[should_panic(expected = "a restorable backup does not verify")]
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
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    restore_disk(&script, &backup, true).unwrap();
    let result = script.verify_disk(&backup);
    assert!(
        result.is_ok(),
        "a restorable backup does not verify: {result:?}"
    );
}

/// A start opens no older segment, which would take long on a large ledger.
#[test]
#[should_panic(expected = "the gap is not reported before the scrub")]
fn a_missing_segment_is_reported_from_the_start() {
    let script = Script::new(30);
    let disk = script.write_disk();
    disk.remove_file(&list_files(&disk, ".log")[2]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    drop(Maintenance::new(reader.clone(), Retention::KeepAll).unwrap());
    let is_reported = reader.lacks_history() || reader.get_damaged_height().is_some();
    assert!(is_reported, "the gap is not reported before the scrub");
}
