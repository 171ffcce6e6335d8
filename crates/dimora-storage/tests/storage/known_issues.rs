//! Each test shows an open bug of docs/known-issues.md, and fails once that bug is fixed.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::NodeId;

use crate::backup::creation::copy_disk;
use crate::backup::restore::{forge_node_table, restore_disk};
use crate::directory::format::load_fixture;
use crate::directory::identity::{create_owner, open_as};
use crate::faults::damage::prune_store;
use crate::faults::device_errors::count_lost_entries;
use crate::script::Script;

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
