//! What a directory must be in order to be opened.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use dimora_ledger::testing::TestCluster;
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{ClusterFile, NodeId, SignedProposal};

use crate::directory::identity::{create_owner, open_as};
use crate::script::{Script, create_options, list_files, read_file};

const FIXTURE_HEIGHT: u64 = 24;

fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1")
}

pub fn load_fixture() -> SimulatedDisk {
    load_directory(&get_fixture_path())
}

fn load_directory(fixture_path: &Path) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    for entry in std::fs::read_dir(fixture_path.join("data")).unwrap() {
        let entry = entry.unwrap();
        let file = disk.create_file(entry.file_name().to_str().unwrap());
        let (file, bytes) = (file.unwrap(), std::fs::read(entry.path()).unwrap());
        file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}

/// The later blocks repeat ids that only the fixture's runs pointed at, which the start replaces.
#[test]
fn the_fixture_of_format_3_keeps_its_ids_through_an_interrupted_migration() {
    let script = Script::new(FIXTURE_HEIGHT + 8);
    let disk = load_directory(&get_fixture_path().with_file_name("format-3"));
    script.verify_disk(&disk).unwrap();
    let mut run_names = list_files(&disk, ".run");
    run_names.retain(|name| name.starts_with("index-"));
    assert_eq!(run_names.len(), 3);
    let image = disk.copy_image();
    for operation_count in 0.. {
        disk.restore_image(image.clone());
        disk.schedule_failure(operation_count);
        let is_done = script.open_store(&disk).is_ok();
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        script.verify_disk(&disk).unwrap();
        let mut store = script.open_store(&disk).unwrap();
        assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
        assert_eq!(store.executor.ledger().height(), FIXTURE_HEIGHT);
        for name in ["checkpoint", "checkpoint.copy"] {
            assert_eq!(read_file(&disk, name)[VERSION_OFFSET], 5);
        }
        script.advance_store(&mut store, script.last_height());
        script.check_reads(&store.reader);
        assert_eq!(store.reader.get_damage_count(), 0);
        if is_done {
            break;
        }
    }
}

#[test]
fn the_fixture_of_format_1_opens_and_continues() {
    let text = std::fs::read_to_string(get_fixture_path().join("cluster.toml")).unwrap();
    let cluster = ClusterFile::from_toml(&text).unwrap();
    let directory = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(get_fixture_path().join("data"))
        .unwrap()
        .map(Result::unwrap)
    {
        std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let report = verify_ledger_directory(
        directory.path(),
        &cluster,
        VerifyOptions::default(),
        |_, _| {},
    );
    assert_eq!(report.unwrap().certified_height, FIXTURE_HEIGHT - 1);
    let mut store = Store::open_directory(directory.path(), &cluster, create_options()).unwrap();
    assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
    assert!(!store.reader.is_history_incomplete());
    assert_eq!(store.executor.ledger().height(), FIXTURE_HEIGHT);
    let script = Script::generate_with_upgrade(FIXTURE_HEIGHT + 8, 4, 3600, FIXTURE_HEIGHT + 4);
    script.advance_store(&mut store, script.last_height());
    script.check_reads(&store.reader);
    drop(store);

    // A checkpoint that is copied over the node's own is not trusted.
    let checkpoint_path = get_fixture_path().join("data/checkpoint");
    std::fs::copy(checkpoint_path, directory.path().join("checkpoint")).unwrap();
    let store = Store::open_directory(directory.path(), &cluster, create_options()).unwrap();
    assert!(store.recovered.is_damaged);
    assert_eq!(store.reader.get_last_height(), script.last_height() - 1);
}

#[test]
#[ignore = "run once for each new format version, with a new fixture path"]
fn write_fixture() {
    let (script, path) = (Script::new(FIXTURE_HEIGHT), get_fixture_path());
    let mut store =
        Store::open_directory(&path.join("data"), &script.cluster.file, create_options()).unwrap();
    assert_eq!(
        store.executor.ledger().height(),
        0,
        "the fixture exists already"
    );
    script.advance_store(&mut store, FIXTURE_HEIGHT);
    script.repair_store(&store.reader);
    store.writer.close().unwrap();
    std::fs::write(path.join("cluster.toml"), script.cluster.file.to_toml()).unwrap();
}

const VERSION_OFFSET: usize = 8;

fn set_version(disk: &SimulatedDisk, name: &str, version: u8) {
    let mut header = read_file(disk, name)[..52].to_vec();
    header[VERSION_OFFSET] = version;
    header.extend(crc32fast::hash(&header).to_le_bytes());
    let file = disk.open_file(name).unwrap();
    file.write_at(0, &header)
        .and_then(|()| file.sync())
        .unwrap();
}

/// Replaces the last two fields of a checkpoint, which are its indexes, by one without runs.
fn remove_id_indexes(disk: &SimulatedDisk, name: &str) {
    const LENGTH_OFFSET: usize = 60;
    const PAYLOAD_OFFSET: usize = 65;
    const EMPTY_INDEX_BYTES: usize = 32;
    let mut bytes = read_file(disk, name);
    let mut rest = &bytes[PAYLOAD_OFFSET..];
    <(Option<SignedProposal>, Vec<u8>, u64)>::deserialize(&mut rest).unwrap();
    bytes.truncate(bytes.len() - rest.len());
    bytes.extend([0; EMPTY_INDEX_BYTES]);
    let payload_length = (bytes.len() - PAYLOAD_OFFSET) as u32;
    bytes[LENGTH_OFFSET..][..4].copy_from_slice(&payload_length.to_le_bytes());
    let file = disk.open_file(name).unwrap();
    file.set_size(0)
        .and_then(|()| file.write_at(0, &bytes))
        .unwrap();
    crate::script::forge_value(disk, name, |_| {});
}

/// Format 2 checks the version of the newest segment before it changes a file.
#[test]
fn a_start_on_format_2_loses_nothing_and_leaves_a_segment_that_format_2_refuses() {
    let script = Script::new(16);
    for height in 1..=10 {
        let disk = SimulatedDisk::default();
        script.advance_store(&mut script.open_store(&disk).unwrap(), height);
        let expected = script.open_store(&disk).unwrap().recovered;
        for suffix in ["checkpoint", "checkpoint.copy"] {
            (list_files(&disk, suffix).iter()).for_each(|name| remove_id_indexes(&disk, name));
        }
        for suffix in ["checkpoint", "checkpoint.copy", "journal", ".log"] {
            (list_files(&disk, suffix).iter()).for_each(|name| set_version(&disk, name, 2));
        }
        if height % 2 == 0 {
            // A torn commit.
            let file = disk.open_file(&list_files(&disk, ".log").pop().unwrap());
            let file = file.unwrap();
            file.write_at(file.get_size().unwrap(), &[7; 20]).unwrap();
            file.sync().unwrap();
        }
        let image = disk.copy_image();
        for operation_count in 0.. {
            disk.restore_image(image.clone());
            disk.schedule_failure(operation_count);
            let is_done = script.open_store(&disk).is_ok();
            disk.clear_failure();
            disk.lose_power(&mut Random::new(operation_count));
            let mut store = script.open_store(&disk).unwrap();
            let name = list_files(&disk, ".log").pop().unwrap();
            assert_eq!(read_file(&disk, &name)[VERSION_OFFSET], 5);
            assert_eq!(store.recovered.journal_records, expected.journal_records);
            assert_eq!(store.recovered.pending_batches, expected.pending_batches);
            assert_eq!(store.reader.get_last_height(), height);
            script.advance_store(&mut store, 16);
            assert_eq!(script.repair_store(&store.reader), 0);
            assert_eq!(store.reader.get_damage_count(), 0);
            script.check_reads(&store.reader);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn an_unknown_version_is_refused_by_name() {
    let script = Script::new(2);
    for suffix in ["checkpoint", "journal", ".log"] {
        let disk = script.write_disk();
        let name = list_files(&disk, suffix).remove(0);
        set_version(&disk, &name, 99);
        let message = script.open_store(&disk).err().unwrap().to_string();
        assert_eq!(
            message,
            format!("{name} has disk format version 99; this program reads up to 5")
        );
    }
}

#[test]
fn another_cluster_is_refused_and_changes_nothing() {
    let disk = Script::new(4).write_disk();
    let names = list_files(&disk, "");
    let result = Store::open(
        Arc::new(disk.clone()),
        &TestCluster::new(7, 1).file,
        create_options(),
    );
    assert!(matches!(result, Err(StorageError::ForeignCluster { .. })));
    assert_eq!(list_files(&disk, ""), names);
}

#[test]
fn a_directory_is_locked_while_it_is_open() {
    let (directory, cluster) = (tempfile::tempdir().unwrap(), TestCluster::new(4, 1).file);
    let open = || Store::open_directory(directory.path(), &cluster, StoreOptions::default());
    let store = open().unwrap();
    assert!(
        open()
            .err()
            .unwrap()
            .to_string()
            .contains("in use by another process")
    );
    drop(store);
    open().unwrap();
}

#[test]
fn a_migration_of_format_1_that_loses_power_at_any_step_loses_nothing() {
    let script = Script::generate_with_upgrade(FIXTURE_HEIGHT, 4, 3600, FIXTURE_HEIGHT + 1);
    let disk = load_fixture();
    let image = disk.copy_image();
    let open = || {
        let owner = Owner {
            list_journal_writers: |_| vec![NodeId(1)],
            ..create_owner(1)
        };
        open_as(&script, owner, &disk, None)
    };
    let expected_records = open().unwrap().recovered.journal_records;
    for operation_count in 0.. {
        disk.restore_image(image.clone());
        disk.schedule_failure(operation_count);
        let is_done = open().is_ok();
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let store = open().unwrap();
        assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
        assert_eq!(store.recovered.journal_records, expected_records);
        assert_eq!(store.executor.ledger().height(), FIXTURE_HEIGHT);
        assert!(!store.reader.is_history_incomplete());
        script.check_reads(&store.reader);
        if is_done {
            return;
        }
    }
}
