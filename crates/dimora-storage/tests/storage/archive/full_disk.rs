//! A full archive leaves segments on the data disk, and stops neither a start nor a repair.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{AdminAction, GroupCommit, NodeId, SecretKey};

use crate::backup::creation::write_backup;
use crate::backup::restore::{create_copy, restore_disk, restore_with_votes};
use crate::directory::identity::create_owner;
use crate::directory::owner_key::{commit_key_change, create_new_owner};
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options, flip_bit, list_files, read_file};

const FIRST_SEGMENT_NAME: &str = "segment-000000000001.log";

struct Node {
    script: Script,
    data: FaultyDisk,
    archive: FaultyDisk,
}

impl Node {
    fn new() -> Self {
        Self {
            script: Script::new(30),
            data: FaultyDisk::default(),
            archive: FaultyDisk::default(),
        }
    }

    /// Returns a node that has filled its archive with all its sealed segments.
    fn with_full_archive() -> Self {
        let node = Self::new();
        let mut store = node.open_store(1).unwrap();
        node.script.advance_store(&mut store, 30);
        archive_segments(&store).unwrap();
        node.archive.set_available_percent(0);
        node
    }

    /// Also returns the first height after the archived blocks, which follow the repaired first segment.
    fn with_repair_on_data_disk() -> (Self, u64) {
        let node = Self::with_full_archive();
        let report = node.script.verify_disk(&node.data.inner).unwrap();
        flip_bit(&node.archive.inner, FIRST_SEGMENT_NAME, 1000);
        node.data.set_available_percent(50);
        let reader = node.open_store(1).unwrap().reader;
        assert_eq!(node.script.repair_store(&reader), 1);
        assert!(node.has_local_first_segment());
        (node, report.first_height)
    }

    fn create_options(&self, owner: Owner) -> StoreOptions {
        StoreOptions {
            archive: Some(Arc::new(self.archive.clone())),
            owner: Some(owner),
            ..create_options()
        }
    }

    fn open_store(&self, node_index: u8) -> Result<Store, StorageError> {
        let options = self.create_options(create_owner(node_index));
        Store::open(
            Arc::new(self.data.clone()),
            &self.script.cluster.file,
            options,
        )
    }

    /// A restore has the same effect.
    fn remove_archive_list(&self) {
        for name in ["archive-list", "archive-list.copy"] {
            self.data.remove_file(name).unwrap();
        }
    }

    /// Adds space, and checks that every block is intact with the sealed segments in the archive.
    fn check_archiving_resumes(&self, store: Store) {
        self.archive.set_available_percent(50);
        archive_segments(&store).unwrap();
        assert!(!self.has_local_first_segment());
        drop(store);
        let reader = self.open_store(1).unwrap().reader;
        assert_eq!(self.script.repair_store(&reader), 0);
        self.script.check_reads(&reader);
    }

    fn add_last_certificate(&self) {
        let group = GroupCommit {
            certificates: vec![self.script.get_step(30).certificate.clone()],
            ..GroupCommit::default()
        };
        self.open_store(1).unwrap().writer.commit(&group).unwrap();
    }

    fn has_local_first_segment(&self) -> bool {
        self.data.open_file(FIRST_SEGMENT_NAME).is_ok()
    }
}

fn list_segment_heights(disk: &SimulatedDisk) -> Vec<u64> {
    let parse_name = |name: &String| name.strip_prefix("segment-")?.get(..12)?.parse().ok();
    let names = list_files(disk, ".log");
    names.iter().filter_map(parse_name).collect()
}

fn check_first_segment_is_named(result: Result<(), VerifyError>) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains("with the first heights [1]"), "{message}");
    // A plain move would replace an archived file that has more blocks.
    assert!(message.contains("`cp -n`"), "{message}");
}

fn archive_segments(store: &Store) -> Result<(), StorageError> {
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention)?;
    while maintenance.process_sealed_segments()? {}
    Ok(())
}

#[test]
fn a_node_starts_with_a_new_key() {
    let (node, key) = (Node::with_full_archive(), SecretKey::from_seed([7; 32]));
    let cluster = node
        .script
        .create_updated_cluster([AdminAction::SetNodeKey {
            node: NodeId(1),
            public_key: key.public_key(),
        }]);
    let options = node.create_options(Owner {
        key,
        ..create_owner(1)
    });
    let store = Store::open(Arc::new(node.data.clone()), &cluster, options).unwrap();
    node.script.check_reads(&store.reader);
}

#[test]
fn an_archive_that_was_full_at_the_start_is_named_before_its_first_segment() {
    let mut node = Node::new();
    node.archive.set_available_percent(0);
    let mut store = node.open_store(1).unwrap();
    node.script.advance_store(&mut store, 30);
    node.archive.set_available_percent(50);
    archive_segments(&store).unwrap();
    node.data = FaultyDisk::default();
    let result = node.open_store(2);
    assert!(matches!(result, Err(StorageError::ForeignNode { .. })));
}

#[test]
fn another_write_error_at_the_start_names_the_archive() {
    let node = Node::new();
    node.archive.set_sync_failure(true);
    let message = node.open_store(1).err().unwrap().to_string();
    assert!(message.contains("in the archive directory"), "{message}");
}

#[test]
fn a_failed_move_leaves_no_temporary_file() {
    let node = Node::new();
    let mut store = node.open_store(1).unwrap();
    node.script.advance_store(&mut store, 30);
    node.archive.set_available_percent(0);
    archive_segments(&store).unwrap_err();
    assert_eq!(list_files(&node.archive.inner, ".tmp"), [""; 0]);
    node.check_archiving_resumes(store);
}

#[test]
fn an_archive_has_no_available_space_while_moves_fail() {
    let node = Node::new();
    let mut store = node.open_store(1).unwrap();
    node.script.advance_store(&mut store, 30);
    node.archive.set_available_percent(50);
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    let mut archiver = maintenance.take_archiver().unwrap();
    for is_failing in [true, false] {
        node.archive.set_sync_failure(is_failing);
        assert_eq!(archiver.archive_next_segment().is_err(), is_failing);
        let space = archiver.measure_space().unwrap().unwrap();
        assert_eq!(space.available_bytes == 0, is_failing);
    }
}

#[test]
fn a_damaged_archived_segment_is_repaired_on_the_data_disk() {
    let node = Node::with_full_archive();
    flip_bit(&node.archive.inner, FIRST_SEGMENT_NAME, 1000);
    node.data.set_available_percent(10);
    let store = node.open_store(1).unwrap();
    assert_eq!(node.script.repair_store(&store.reader), 1);
    node.script.check_reads(&store.reader);
    node.check_archiving_resumes(store);
}

#[test]
fn blocks_that_execution_needs_are_adopted_on_the_data_disk() {
    let node = Node::with_full_archive();
    node.remove_archive_list();
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&node.data.inner, name, 100);
    }
    node.data.set_available_percent(10);
    let mut store = node.open_store(1).unwrap();
    assert_eq!(node.script.repair_store(&store.reader), 0);
    assert!(store.executor.execute_log(30).unwrap());
    node.check_archiving_resumes(store);
}

#[test]
fn older_blocks_are_adopted_on_the_data_disk_only_while_it_is_not_low() {
    let node = Node::with_full_archive();
    node.remove_archive_list();
    node.data.set_available_percent(10);
    let store = node.open_store(1).unwrap();
    let first_height = store.reader.get_first_height();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment());
    let step = steps.find(|step| !matches!(step, Ok(ScrubStep::Intact { .. })));
    assert!(matches!(step, Some(Err(StorageError::Io { .. }))));
    assert_eq!(store.reader.get_first_height(), first_height);
    node.data.set_available_percent(20);
    assert_eq!(node.script.repair_store(&store.reader), 0);
    assert!(node.has_local_first_segment());
    node.check_archiving_resumes(store);
}

#[test]
fn an_archive_has_no_available_space_while_its_measurement_fails() {
    let node = Node::new();
    node.archive.set_available_percent(50);
    let reader = node.open_store(1).unwrap().reader;
    let mut maintenance = Maintenance::new(reader, Retention::KeepAll).unwrap();
    let mut archiver = maintenance.take_archiver().unwrap();
    for is_failing in [false, true, false] {
        node.archive.set_measurement_failure(is_failing);
        let space = archiver.measure_space().unwrap().unwrap();
        assert_eq!(space.available_bytes == 0, is_failing);
        assert_eq!(space.total_bytes, 100 << 30);
    }
}

#[test]
fn a_restore_carries_the_votes_after_a_repair_on_the_data_disk() {
    let (node, _) = Node::with_repair_on_data_disk();
    let backup = create_copy(&node.script, 2, BackupScope::Full);
    let disk = restore_with_votes(&node.script, &backup, &node.data.inner).unwrap();
    let store = node.script.open_store(&disk).unwrap();
    assert!(!store.recovered.is_damaged);
    assert!(store.reader.read_block(30).unwrap().is_some());
}

#[test]
fn a_verification_without_the_archive_starts_after_the_archived_blocks() {
    let (node, expected_height) = Node::with_repair_on_data_disk();
    let report = node.script.verify_disk(&node.data.inner).unwrap();
    assert_eq!(report.first_height, expected_height);
}

#[test]
fn a_backup_without_the_archive_starts_after_the_archived_blocks() {
    let (node, expected_height) = Node::with_repair_on_data_disk();
    node.add_last_certificate();
    let target = SimulatedDisk::default();
    let report = write_backup(&node.script, &node.data.inner, &target, BackupScope::Full).unwrap();
    assert_eq!(report.first_height, expected_height);
    assert!(report.lacks_archived_blocks);
}

#[test]
fn a_restore_carries_the_blocks_that_only_the_data_disk_holds() {
    let heights = list_segment_heights(&Node::with_full_archive().archive.inner);
    // The repaired segment continues the backup, or follows a gap.
    for index in [0, 1] {
        let node = Node::with_full_archive();
        let name = format!("segment-{:012}.log", heights[index]);
        flip_bit(&node.archive.inner, &name, 1000);
        node.data.set_available_percent(50);
        let reader = node.open_store(1).unwrap().reader;
        assert_eq!(node.script.repair_store(&reader), 1);
        drop(reader);
        let backup = create_copy(&node.script, 1, BackupScope::Full);
        let disk = restore_with_votes(&node.script, &backup, &node.data.inner).unwrap();
        assert!(heights[1] > 2 && heights.len() > 2);
        assert!(list_segment_heights(&disk).contains(&heights[index].max(2)));
        assert_eq!(list_files(&disk, ".tmp"), Vec::<String>::new());

        check_all_blocks_without_peers(&node, disk);
    }
}

#[test]
fn a_restore_from_a_snapshot_keeps_the_segments_before_the_archived_blocks() {
    let (node, _) = Node::with_repair_on_data_disk();
    let backup = create_copy(&node.script, 30, BackupScope::Snapshot);
    let disk = restore_with_votes(&node.script, &backup, &node.data.inner).unwrap();
    assert_eq!(
        read_file(&disk, FIRST_SEGMENT_NAME),
        read_file(&node.data.inner, FIRST_SEGMENT_NAME)
    );
    assert!(
        node.script
            .open_store(&disk)
            .unwrap()
            .reader
            .read_block(1)
            .unwrap()
            .is_some()
    );
}

#[test]
fn a_restore_of_a_data_directory_refuses_to_drop_segments_before_the_archived_blocks() {
    let (node, expected_height) = Node::with_repair_on_data_disk();
    node.add_last_certificate();
    check_first_segment_is_named(restore_disk(&node.script, &node.data.inner, true).map(drop));
    node.data.remove_file(FIRST_SEGMENT_NAME).unwrap();
    let (_, report) = restore_disk(&node.script, &node.data.inner, true).unwrap();
    assert_eq!(report.first_height, expected_height);
}

fn check_all_blocks_without_peers(node: &Node, disk: SimulatedDisk) {
    node.archive.set_available_percent(50);
    let options = node.create_options(create_owner(1));
    let store = Store::open(Arc::new(disk), &node.script.cluster.file, options).unwrap();
    assert!(!store.recovered.is_damaged);
    assert_eq!(node.script.repair_store(&store.reader), 0);
    for height in 1..=30 {
        assert!(store.reader.read_block(height).unwrap().is_some());
    }
    assert_eq!(store.reader.get_contiguous_first_height(), 1);
}

/// Returns a node whose directory is restored from a backup of block 1, with its later blocks and its votes.
fn restore_beside_archive() -> (Node, SimulatedDisk) {
    let node = Node::with_full_archive();
    node.archive.set_available_percent(50);
    let backup = create_copy(&node.script, 1, BackupScope::Full);
    let disk = restore_with_votes(&node.script, &backup, &node.data.inner).unwrap();
    (node, disk)
}

#[test]
fn a_second_restore_is_not_refused_for_segments_that_the_archive_holds_too() {
    let (node, disk) = restore_beside_archive();
    let options = node.create_options(create_owner(1));
    let store = Store::open(Arc::new(disk.clone()), &node.script.cluster.file, options).unwrap();
    assert_eq!(node.script.repair_store(&store.reader), 0);
    drop(store);
    assert!(node.archive.open_file(FIRST_SEGMENT_NAME).is_ok());
    let backup = create_copy(&node.script, 30, BackupScope::Snapshot);
    let restored = restore_with_votes(&node.script, &backup, &disk).unwrap();
    check_all_blocks_without_peers(&node, restored);
}

#[test]
fn a_second_restore_needs_no_start_after_the_first() {
    let (node, disk) = restore_beside_archive();
    let backup = create_copy(&node.script, 1, BackupScope::Full);
    let restored = restore_with_votes(&node.script, &backup, &disk).unwrap();
    check_all_blocks_without_peers(&node, restored);
}

#[test]
fn a_failed_move_keeps_the_segment_that_it_would_replace() {
    let node = Node::with_full_archive();
    node.remove_archive_list();
    node.data.set_available_percent(50);
    let expected_names = list_files(&node.archive.inner, "");
    let store = node.open_store(1).unwrap();
    assert_eq!(node.script.repair_store(&store.reader), 0);
    archive_segments(&store).unwrap_err();
    assert_eq!(list_files(&node.archive.inner, ""), expected_names);
    node.check_archiving_resumes(store);
}

#[test]
fn a_node_starts_with_a_read_only_archive() {
    let node = Node::with_full_archive();
    node.archive.set_read_only();
    node.script.check_reads(&node.open_store(1).unwrap().reader);
}

#[test]
fn segments_of_a_read_only_archive_are_repaired_and_adopted_on_the_data_disk() {
    for is_damaged in [true, false] {
        let node = Node::with_full_archive();
        match is_damaged {
            true => flip_bit(&node.archive.inner, FIRST_SEGMENT_NAME, 1000),
            false => node.remove_archive_list(),
        }
        node.archive.set_read_only();
        node.data.set_available_percent(50);
        let reader = node.open_store(1).unwrap().reader;
        assert_eq!(node.script.repair_store(&reader) > 0, is_damaged);
        assert!(node.has_local_first_segment());
        node.script.check_reads(&reader);
    }
}

#[test]
fn a_failed_step_out_of_turn_does_not_invalidate_the_scrub_pass() {
    let node = Node::with_full_archive();
    node.remove_archive_list();
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&node.data.inner, name, 100);
    }
    let reader = node.open_store(1).unwrap().reader;
    node.data.set_available_percent(0);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    assert!(maintenance.prioritize_awaited_block());
    maintenance.scrub_next_segment().unwrap_err();
    maintenance.resume_pass();
    node.data.set_available_percent(50);
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert!(reader.has_scrubbed_all());
}

#[test]
fn a_replaced_key_is_accepted_if_the_state_must_be_rebuilt_across_archived_blocks() {
    let (node, _) = Node::with_repair_on_data_disk();
    commit_key_change(&node.script, &mut node.open_store(1).unwrap(), 2);
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&node.data.inner, name, 100);
    }
    let options = node.create_options(create_new_owner());
    Store::open(
        Arc::new(node.data.clone()),
        &node.script.cluster.file,
        options,
    )
    .unwrap();
}
