//! A directory opens only for its node, and only its node's proof makes it trusted.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{AdminAction, ClusterFile, NodeId, Operation, SecretKey, Submitter};

use crate::backup::restore::forge_node_table;
use crate::directory::format::load_fixture;
use crate::script::{
    Script, create_options, flip_bit, forge_value, list_files, read_file, read_files,
};

pub fn create_owner(index: u8) -> Owner {
    Owner {
        node: NodeId(index),
        key: derive_test_key(Submitter::Node(NodeId(index))),
        list_journal_writers: |_| Vec::new(),
    }
}

pub fn open_as(
    script: &Script,
    owner: Owner,
    disk: &SimulatedDisk,
    archive: Option<&SimulatedDisk>,
) -> Result<Store, StorageError> {
    let options = StoreOptions {
        owner: Some(owner),
        archive: archive.map(|disk| Arc::new(disk.clone()) as Arc<dyn Disk>),
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options)
}

#[test]
fn a_start_on_a_wrong_directory_is_refused_and_changes_nothing() {
    let script = Script::new(6);
    let [data, archive, empty, home] = std::array::from_fn(|_| SimulatedDisk::default());
    let open = |index, disk, archive| open_as(&script, create_owner(index), disk, archive);
    script.advance_store(&mut open(1, &data, Some(&archive)).unwrap(), 6);
    for disk in [&data, &home] {
        disk.create_file("notes.tmp").unwrap();
    }
    let read_all = || [&data, &archive, &empty, &home].map(|disk| read_files(disk));
    let files = read_all();
    for (index, disk, archive, expected) in [
        (2, &data, None, "data directory belongs to node 1"),
        (
            2,
            &empty,
            Some(&archive),
            "archive directory belongs to node 1",
        ),
        (1, &archive, None, "is an archive directory"),
        (1, &empty, Some(&data), "is a data directory"),
        (1, &home, None, "holds no ledger but the file notes.tmp"),
    ] {
        let message = open(index, disk, archive).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(read_all() == files, "{message}");
    }
    flip_bit(&data, "identity", 70);
    assert!(open(2, &data, None).is_err());
    flip_bit(&data, "identity.copy", 120);
    assert!(!open(1, &data, Some(&archive)).unwrap().recovered.is_damaged);
}

#[test]
fn only_a_start_with_a_listed_new_key_locks_out_the_old_cluster_file() {
    let (script, node, key) = (Script::new(2), NodeId(1), SecretKey::from_seed([7; 32]));
    let public_key = key.public_key();
    let request = (script.cluster).sign_command(1, AdminAction::SetNodeKey { node, public_key });
    let Operation::Admin(command) = request.decode_operation() else {
        unreachable!()
    };
    let mut spec = script.cluster.file.spec().clone();
    spec.updates.push(command.into());
    let unproven = ClusterFile::new(spec).unwrap();
    let digest = unproven.compute_unproven_digest().unwrap();
    let newer_cluster = unproven.accept_updates(&digest).unwrap();
    for (cluster, is_listed) in [(&newer_cluster, true), (&unproven, false)] {
        let disk = SimulatedDisk::default();
        let open_with_old_key = || open_as(&script, create_owner(1), &disk, None);
        script.advance_store(&mut open_with_old_key().unwrap(), 2);
        let options = StoreOptions {
            owner: Some(Owner {
                key: key.clone(),
                ..create_owner(1)
            }),
            ..create_options()
        };
        let is_open = Store::open(Arc::new(disk.clone()), cluster, options).is_ok();
        assert_eq!(is_open, is_listed);
        match open_with_old_key() {
            Ok(store) => assert!(!is_listed && !store.recovered.is_damaged),
            Err(error) => assert!(
                is_listed && matches!(error, StorageError::UnknownOwnerKey(_)),
                "{error}"
            ),
        }
    }
}

/// An archive is handed to other owners, so its signature must not pass for a data directory's.
#[test]
fn the_identity_of_an_archive_proves_no_data_directory() {
    let script = Script::new(6);
    let [data, archive] = std::array::from_fn(|_| SimulatedDisk::default());
    open_as(&script, create_owner(1), &data, Some(&archive)).unwrap();
    for (source, is_trusted) in [(&data, true), (&archive, false)] {
        let disk = script.write_disk();
        let file = disk.open_file("identity").unwrap();
        file.write_at(0, &read_file(source, "identity")).unwrap();
        forge_value(&disk, "identity", |bytes| bytes[0] = 0);
        let store = open_as(&script, create_owner(1), &disk, None).unwrap();
        assert_eq!(store.recovered.is_damaged, !is_trusted);
    }
}

#[test]
fn an_archive_without_the_archived_segments_is_refused_until_the_list_is_deleted() {
    let script = Script::new(30);
    let [disk, archive, empty] = std::array::from_fn(|_| SimulatedDisk::default());
    let open = |archive| open_as(&script, create_owner(1), &disk, Some(archive));
    let mut store = open(&archive).unwrap();
    script.advance_store(&mut store, 30);
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    drop(maintenance);
    drop(store);

    let expected_files = read_files(&disk);
    assert!(matches!(open(&empty), Err(StorageError::AbsentArchive)));
    assert!(read_files(&disk) == expected_files && read_files(&empty).is_empty());
    assert_eq!(open(&archive).unwrap().reader.get_first_height(), 1);
    for name in ["archive-list", "archive-list.copy"] {
        disk.remove_file(name).unwrap();
    }
    assert!(open(&empty).unwrap().reader.get_first_height() > 1);
}

/// Anyone can write a directory with a journal and an identity, but not the node's signature.
#[test]
fn a_directory_without_the_nodes_proof_is_restored_like_a_backup() {
    let script = Script::new(6);
    for removed_names in [&[][..], &["identity", "identity.copy"]] {
        let disk = script.write_disk();
        removed_names
            .iter()
            .for_each(|name| disk.remove_file(name).unwrap());
        let store = open_as(&script, create_owner(1), &disk, None).unwrap();
        assert!(store.recovered.is_damaged && store.recovered.journal_records.is_empty());
        assert_eq!(
            store.reader.get_last_height(),
            5,
            "block 6 has no certificate"
        );
    }
}

#[test]
fn segments_that_are_put_into_the_archive_count_only_if_they_fit_the_chain() {
    let (script, fork) = (Script::new(30), Script::generate(40, 3, 3600));
    for (author, is_genuine) in [(&script, true), (&fork, false)] {
        let (disk, archive) = (SimulatedDisk::default(), author.write_disk());
        let open = |archive| open_as(&script, create_owner(1), &disk, archive).unwrap();
        let mut store = open(None);
        script.advance_store(&mut store, 30);
        crate::faults::damage::prune_store(&store.reader, 0);
        let first_height = store.reader.get_first_height();
        drop(store);
        let names = list_files(&archive, "");
        for name in names.iter().filter(|name| !name.ends_with(".log")) {
            archive.remove_file(name).unwrap();
        }
        let reader = open(Some(&archive)).reader;
        assert_eq!(
            (reader.get_first_height(), reader.get_last_height()),
            (first_height, 30)
        );
        assert_eq!(script.repair_store(&reader) == 0, is_genuine);
        let reader = open(Some(&archive)).reader;
        for step in &script.steps {
            let block = reader.read_block(step.block.height()).unwrap().unwrap();
            assert_eq!(block.proposal, step.block.proposal);
        }
    }
}

#[test]
fn a_state_that_is_copied_over_a_data_directory_is_refused() {
    let (script, fork) = (Script::new(12), Script::generate(12, 3, 3600));
    let write_state = |script: &Script| {
        let disk = SimulatedDisk::default();
        drop(open_as(script, create_owner(1), &disk, None));
        script.write_certified_blocks(&disk, 12);
        let mut store = script.open_store(&disk).unwrap();
        store.executor.write_checkpoint().unwrap();
        disk
    };
    // The first has no certificate of block 12, and so only the hash chain shows the difference.
    let (forked, forged) = (SimulatedDisk::default(), write_state(&script));
    script.advance_store(
        &mut open_as(&script, create_owner(1), &forked, None).unwrap(),
        12,
    );
    for (name, bytes) in read_files(&write_state(&fork)) {
        if (["checkpoint", "ids-", "index-"].iter()).any(|it| name.starts_with(it)) {
            drop(forked.remove_file(&name));
            let file = forked.create_file(&name).unwrap();
            file.write_at(0, &bytes).unwrap();
        }
    }
    crate::backup::restore::forge_node_table(&forged);
    for disk in [forked, forged] {
        let files = read_files(&disk);
        let error = open_as(&script, create_owner(1), &disk, None).err();
        let message = error.expect("the node runs on a foreign state").to_string();
        assert!(message.contains("checkpoint at block 12"), "{message}");
        assert!(read_files(&disk) == files);
    }
}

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
