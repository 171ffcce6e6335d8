//! A start with a key that the ledger does not list is refused before anything is written.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{AdminAction, GroupCommit, NodeId, SecretKey, Timestamp};

use crate::backup::creation::copy_disk;
use crate::directory::format::load_fixture;
use crate::directory::identity::{create_owner, open_as};
use crate::script::{Script, flip_bit, read_files};

pub fn create_new_owner() -> Owner {
    Owner {
        key: SecretKey::from_seed([7; 32]),
        list_journal_writers: |_| vec![NodeId(1)],
        ..create_owner(1)
    }
}

fn check_refusal(script: &Script, owner: Owner, disk: &SimulatedDisk) {
    let files = read_files(disk);
    let error = open_as(script, owner, disk, None).err().unwrap();
    assert!(matches!(error, StorageError::UnlistedKey(_)), "{error}");
    assert!(read_files(disk) == files);
}

/// Logs a command with `sequence` that gives node 1 the new key, and does not execute it.
fn log_key_change(script: &Script, disk: &SimulatedDisk, sequence: u64) {
    let mut store = open_as(script, create_owner(1), disk, None).unwrap();
    script.advance_store(&mut store, script.last_height());
    commit_key_change(script, &mut store, sequence);
}

pub fn commit_key_change(script: &Script, store: &mut Store, sequence: u64) {
    let action = AdminAction::SetNodeKey {
        node: NodeId(1),
        public_key: create_new_owner().key.public_key(),
    };
    let parent = script.get_step(script.last_height());
    let time = Timestamp(parent.certificate.header.time.0 + 1000);
    let requests = vec![script.cluster.sign_command(sequence, action)];
    let block = (script.cluster).build_block(Some(&parent.block), time, requests);
    let group = GroupCommit {
        batches: block.batches.clone(),
        blocks: vec![Arc::new(block)],
        ..GroupCommit::default()
    };
    store.writer.commit(&group).unwrap();
}

#[test]
fn an_unlisted_key_migrates_restores_and_creates_nothing() {
    let script = Script::new(6);
    let backup = copy_disk(&script, &script.write_disk(), BackupScope::Full);
    for disk in [load_fixture(), backup, SimulatedDisk::default()] {
        check_refusal(&script, create_new_owner(), &disk);
    }
}

#[test]
fn a_key_change_after_the_checkpoint_counts_only_if_it_succeeds() {
    let script = Script::new(6);
    let [rejected, accepted] = std::array::from_fn(|_| SimulatedDisk::default());
    log_key_change(&script, &rejected, 9);
    check_refusal(&script, create_new_owner(), &rejected);
    log_key_change(&script, &accepted, 2);
    open_as(&script, create_new_owner(), &accepted, None).unwrap();
}

#[test]
fn a_key_that_only_the_ledger_has_replaced_changes_nothing() {
    let (script, disk) = (Script::new(6), SimulatedDisk::default());
    log_key_change(&script, &disk, 2);
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    drop(store);
    // Any recovery would remove it.
    disk.create_file("checkpoint.tmp").unwrap();
    check_refusal(&script, create_owner(1), &disk);
}

#[test]
fn a_key_that_is_replaced_after_the_last_intact_checkpoint_changes_nothing() {
    for script in [Script::new(6), Script::generate(30, 4, 5)] {
        for damaged_names in [&[][..], &["checkpoint", "checkpoint.copy"]] {
            let disk = SimulatedDisk::default();
            log_key_change(&script, &disk, 2);
            (damaged_names.iter()).for_each(|name| flip_bit(&disk, name, 100));
            // Any recovery would remove it.
            disk.create_file("checkpoint.tmp").unwrap();
            check_refusal(&script, create_owner(1), &disk);
            open_as(&script, create_new_owner(), &disk, None).unwrap();
        }
    }
}

/// Recovery would stop at the damaged block too.
#[test]
fn a_key_whose_command_is_behind_a_damaged_block_changes_nothing() {
    let (script, disk) = (Script::new(6), SimulatedDisk::default());
    log_key_change(&script, &disk, 2);
    flip_bit(&disk, "segment-000000000001.log", 1000);
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }
    check_refusal(&script, create_new_owner(), &disk);
}

#[test]
fn a_replaced_key_changes_nothing_if_the_state_must_be_rebuilt_from_the_archive() {
    let script = Script::generate(30, 4, 5);
    let [disk, archive] = std::array::from_fn(|_| SimulatedDisk::default());
    let open = |owner| open_as(&script, owner, &disk, Some(&archive));
    let mut store = open(create_owner(1)).unwrap();
    script.advance_store(&mut store, script.last_height());
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    commit_key_change(&script, &mut store, 2);
    drop((maintenance, store));
    assert!(disk.open_file("segment-000000000001.log").is_err());
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }

    let files = [&disk, &archive].map(|it| read_files(it));
    let error = open(create_owner(1)).err().unwrap();
    assert!(matches!(error, StorageError::UnlistedKey(_)), "{error}");
    assert!([&disk, &archive].map(|it| read_files(it)) == files);
    open(create_new_owner()).unwrap();
}
