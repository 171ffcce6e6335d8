//! Each test shows an open bug of the README's known issues, and fails once that bug is fixed.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{NodeId, View};

use crate::damage::prune_store;
use crate::format::load_fixture;
use crate::identity::{create_owner, open_as};
use crate::owner_key::log_key_change;
use crate::script::{Script, ScriptSource, flip_bit, list_files, read_files};

#[test]
#[should_panic(expected = "the node runs on a state that it has never derived")]
fn files_that_are_copied_over_a_data_directory_are_checked() {
    let (script, fork) = (Script::new(12), Script::generate(12, 3, 3600));
    let disk = SimulatedDisk::default();
    let open = || open_as(&script, create_owner(1), &disk, None);
    script.advance_store(&mut open().unwrap(), 12);
    let forged = fork.write_disk();
    fork.open_store(&forged)
        .unwrap()
        .executor
        .write_checkpoint()
        .unwrap();
    for (name, bytes) in read_files(&forged) {
        if ["checkpoint", "ids-", "index-"]
            .iter()
            .any(|it| name.starts_with(it))
        {
            drop(disk.remove_file(&name));
            disk.create_file(&name)
                .unwrap()
                .write_at(0, &bytes)
                .unwrap();
        }
    }
    let expected_hash = script.get_step(12).certificate.header.state_hash;
    assert!(
        open()
            .ok()
            .is_none_or(|store| store.executor.ledger().state_hash() == expected_hash),
        "the node runs on a state that it has never derived"
    );
}

/// Returns a pruning node that has run its maintenance after damage to the file that `select_name` picks.
fn damage_pruning_node(script: &Script, select_name: fn(&SimulatedDisk) -> String) -> Reader {
    let disk = script.write_disk();
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    flip_bit(&disk, &select_name(&disk), 20);
    let reader = script.open_store(&disk).unwrap().reader;
    let retention = Retention::Prune {
        local_segment_count: 2,
    };
    let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(script));
    loop {
        match maintenance.scrub_next_segment().unwrap() {
            ScrubStep::Damaged(heights) => {
                (maintenance.repair_blocks(heights, committee, &mut source)).unwrap()
            }
            ScrubStep::PassComplete => break,
            _ => {}
        }
    }
    reader.read_header(reader.get_first_height()).unwrap();
    while maintenance.rebuild_history().unwrap() {}
    reader
}

#[test]
#[should_panic(expected = "the evidence stays lost")]
fn a_pruning_node_regains_damaged_evidence() {
    let reader = damage_pruning_node(&Script::new(20), |disk| list_files(disk, ".dat").remove(0));
    let evidence = reader.read_evidence(View(0), 1).unwrap();
    assert_eq!(evidence.len(), 1, "the evidence stays lost");
}

#[test]
#[should_panic(expected = "the header stays unknown")]
fn a_pruning_node_renews_the_receipts_of_a_repaired_block() {
    let reader = damage_pruning_node(&Script::new(20), |disk| list_files(disk, ".log").remove(0));
    let header = reader.read_header(reader.get_first_height()).unwrap();
    assert!(header.is_some(), "the header stays unknown");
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

#[test]
#[should_panic(expected = "the refused start has recovered the directory")]
fn a_start_with_a_key_that_is_replaced_after_the_checkpoint_changes_nothing() {
    let (script, disk) = (Script::new(6), SimulatedDisk::default());
    log_key_change(&script, &disk, 2);
    // Any recovery removes it.
    disk.create_file("checkpoint.tmp").unwrap();
    let files = read_files(&disk);
    let result = open_as(&script, create_owner(1), &disk, None);
    assert!(matches!(result, Err(StorageError::UnlistedKey(_))));
    assert!(
        read_files(&disk) == files,
        "the refused start has recovered the directory"
    );
}

/// The simulated disk has no birth times.
#[test]
#[should_panic(expected = "the backup has become a data directory")]
fn a_start_refuses_a_backup_on_a_file_system_without_birth_times() {
    let script = Script::new(4);
    let backup = crate::backup::copy_disk(&script, &script.write_disk(), BackupScope::Full);
    let result = open_as(&script, create_owner(1), &backup, None);
    assert!(result.is_err(), "the backup has become a data directory");
}
