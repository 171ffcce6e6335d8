//! A directory opens only for its node, and only its node's proof makes it trusted.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{NodeId, SecretKey, Submitter};

use crate::script::{Script, create_options, flip_bit, list_files, read_files};

fn create_owner(index: u8) -> Owner {
    Owner {
        node: NodeId(index),
        key: derive_test_key(Submitter::Node(NodeId(index))),
        list_journal_writers: |_| Vec::new(),
    }
}

fn open_as(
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
fn a_directory_that_was_used_with_an_unlisted_key_is_refused() {
    let (script, disk) = (Script::new(2), SimulatedDisk::default());
    let owner = Owner {
        key: SecretKey::from_seed([7; 32]),
        ..create_owner(1)
    };
    script.advance_store(&mut open_as(&script, owner, &disk, None).unwrap(), 2);
    let result = open_as(&script, create_owner(1), &disk, None);
    assert!(matches!(result, Err(StorageError::UnknownOwnerKey(_))));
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
        crate::damage::prune_store(&store.reader, 0);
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
