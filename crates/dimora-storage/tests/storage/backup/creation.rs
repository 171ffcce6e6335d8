//! A backup is complete or refused.

use std::io;
use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::Timestamp;

use crate::backup::restore::restore_disk;
use crate::faults::damage::prune_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, flip_bit, list_files, read_file, read_files};

/// Afterwards `target` passes for a copy of the backup, which a start restores in place.
pub fn write_backup(
    script: &Script,
    source: &SimulatedDisk,
    target: &SimulatedDisk,
    scope: BackupScope,
) -> Result<BackupReport, StorageError> {
    let options = BackupOptions {
        scope,
        ..BackupOptions::default()
    };
    let (source, target) = (Arc::new(source.clone()), Arc::new(target.clone()));
    target.set_creation_id(Some(1));
    let result = create_backup(source, target.clone(), &script.cluster.file, &options);
    target.set_creation_id(Some(2));
    result
}

pub fn copy_disk(script: &Script, source: &SimulatedDisk, scope: BackupScope) -> SimulatedDisk {
    let target = SimulatedDisk::default();
    let report = write_backup(script, source, &target, scope).unwrap();
    target.lose_power(&mut Random::new(1));
    let verified = script.verify_disk(&target).unwrap();
    assert_eq!(
        (
            verified.first_height,
            verified.last_height,
            verified.completeness
        ),
        (
            report.first_height,
            report.last_height,
            Completeness::Complete
        )
    );
    target
}

#[test]
fn a_backup_that_is_killed_at_any_step_is_the_old_one_or_the_new_one() {
    let (script, disk) = (Script::new(14), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 8);
    let earlier = copy_disk(&script, &disk, BackupScope::Full).copy_image();
    script.write_certified_blocks(&disk, 14);
    let expected_names = list_files(&copy_disk(&script, &disk, BackupScope::Full), "");
    for (image, old_height) in [
        (SimulatedDisk::default().copy_image(), None),
        (earlier, Some(8)),
    ] {
        for operation_count in 0.. {
            let backup = SimulatedDisk::default();
            backup.restore_image(image.clone());
            backup.schedule_failure(operation_count);
            let is_done = write_backup(&script, &disk, &backup, BackupScope::Full).is_ok();
            backup.clear_failure();
            backup.lose_power(&mut Random::new(operation_count));
            let height = script
                .verify_disk(&backup)
                .ok()
                .map(|it| it.certified_height);
            assert!(
                height == Some(14) || (!is_done && height == old_height),
                "{height:?} after {operation_count} operations"
            );
            write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
            assert_eq!(list_files(&backup, ""), expected_names, "{operation_count}");
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_backup_with_a_missing_or_cut_file_is_refused() {
    let script = Script::new(30);
    let backup = copy_disk(&script, &script.write_disk(), BackupScope::Full);
    let image = backup.copy_image();
    for name in list_files(&backup, "") {
        for is_removed in [true, false] {
            backup.restore_image(image.clone());
            let size = read_file(&backup, &name).len() as u64;
            match is_removed {
                true => backup.remove_file(&name).unwrap(),
                false => backup.open_file(&name).unwrap().set_size(size - 1).unwrap(),
            }
            let message = script.verify_disk(&backup).expect_err(&name).to_string();
            assert!(message.contains(&name), "{message}");
            assert!(restore_disk(&script, &backup, true).is_err(), "{name}");
        }
    }
}

#[test]
fn a_refused_backup_changes_nothing() {
    let (script, older, newer) = (
        Script::new(20),
        SimulatedDisk::default(),
        SimulatedDisk::default(),
    );
    script.write_certified_blocks(&older, 10);
    script.write_certified_blocks(&newer, 20);
    let (backup, empty) = (
        copy_disk(&script, &newer, BackupScope::Full),
        SimulatedDisk::default(),
    );
    flip_bit(&newer, &list_files(&newer, ".log")[2], 500);
    for (source, target, scope, expected) in [
        (
            &older,
            &backup,
            BackupScope::Full,
            "before the backup's block 20",
        ),
        (
            &older,
            &backup,
            BackupScope::Snapshot,
            "cannot replace each other",
        ),
        (&backup, &older, BackupScope::Full, "must be empty"),
        (&newer, &empty, BackupScope::Full, "is damaged"),
    ] {
        let files = read_files(target);
        let message = write_backup(&script, source, target, scope)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
        assert!(read_files(target) == files, "{message}");
    }
}

/// A simulated disk with a capacity and a device.
struct SmallDisk(SimulatedDisk, DiskSpace, u64);

impl Disk for SmallDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create_file(name)
    }
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_file(name)
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.rename_file(source, target)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(Some(self.1))
    }
    fn get_device_id(&self) -> io::Result<Option<u64>> {
        Ok(Some(self.2))
    }
}

#[test]
fn a_backup_needs_space_and_leaves_the_nodes_disk_its_reserve() {
    let script = Script::new(20);
    let disk = script.write_disk();
    for (device_id, available_bytes, fits) in [
        (2, 10_000, false),
        (2, 100_000, true),
        (1, 160_000, false),
        (1, 250_000, true),
    ] {
        let space = DiskSpace {
            available_bytes,
            total_bytes: 1_000_000,
        };
        let source = Arc::new(SmallDisk(disk.clone(), space, 1));
        let target = Arc::new(SmallDisk(SimulatedDisk::default(), space, device_id));
        let options = BackupOptions::default();
        match create_backup(source, target.clone(), &script.cluster.file, &options) {
            Err(StorageError::NoSpace { .. }) if !fits => {
                assert!(list_files(&*target, "").is_empty())
            }
            result => assert!(result.is_ok() && fits, "{available_bytes}: {result:?}"),
        }
    }
}

#[test]
fn a_node_reads_the_time_of_its_last_backup() {
    let script = Script::new(2);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    let maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    assert_eq!(reader.get_last_backup_time(), None);
    for time in [Timestamp(2000), Timestamp(1000)] {
        record_backup_time(Arc::new(disk.clone()), &script.cluster.file, time).unwrap();
        maintenance.read_backup_time().unwrap();
        assert_eq!(reader.get_last_backup_time(), Some(time));
    }
}

#[test]
fn a_snapshot_gets_the_certificate_that_its_source_lacks_or_is_refused() {
    let (script, fork) = (Script::generate(30, 40, 3600), Script::new(30));
    let (disk, snapshot) = (Arc::new(script.write_disk()), SimulatedDisk::default());
    let create_snapshot = |peers: &Script| {
        let options = BackupOptions {
            scope: BackupScope::Snapshot,
            fetch_certificate: peers.create_certificate_source(),
            ..BackupOptions::default()
        };
        let target = Arc::new(snapshot.clone());
        create_backup(disk.clone(), target, &script.cluster.file, &options)
    };
    snapshot.set_creation_id(Some(1));
    let result = create_snapshot(&fork);
    assert!(matches!(result, Err(StorageError::UncertifiedBackup(30))));
    assert_eq!(create_snapshot(&script).unwrap().certified_height, 30);
    snapshot.set_creation_id(Some(2));
    let store = script.open_store(&snapshot).unwrap();
    assert_eq!(store.executor.ledger().height(), 30);
}

/// The node records evidence, seals segments, writes checkpoints and may prune, all at one step of the tool.
#[test]
fn a_node_may_advance_at_any_step_of_a_backup_or_a_verification() {
    let script = Arc::new(Script::new(14));
    for (start_height, prunes) in [(2, false), (8, true)] {
        for (operation_count, is_backup) in (0..120).flat_map(|it| [(it, true), (it, false)]) {
            let (source, backup) = (FaultyDisk::default(), SimulatedDisk::default());
            script.write_certified_blocks(&source.inner, start_height);
            let (node_script, disk) = (script.clone(), source.inner.clone());
            source.schedule_action(operation_count, move || {
                node_script.write_certified_blocks(&disk, 14);
                if prunes {
                    prune_store(&node_script.open_store(&disk).unwrap().reader, 1);
                }
            });
            let (mut disk, cluster): (Arc<dyn Disk>, _) = (Arc::new(source), &script.cluster.file);
            if is_backup {
                let options = BackupOptions {
                    fetch_certificate: script.create_certificate_source(),
                    ..BackupOptions::default()
                };
                let source = std::mem::replace(&mut disk, Arc::new(backup));
                create_backup(source, disk.clone(), cluster, &options).unwrap();
            }
            let result = verify_ledger(disk, cluster, VerifyOptions::default(), |_, _| {});
            assert!(result.is_ok(), "{operation_count}, {is_backup}: {result:?}");
        }
    }
}

#[test]
fn a_backup_opens_the_evidence_one_file_at_a_time() {
    let script = Script::new(8);
    let source = FaultyDisk::new(script.write_disk());
    let bytes = read_file(&source, "evidence-000000000000.dat");
    for view in 1..300 {
        let file = source
            .inner
            .create_file(&format!("evidence-{view:012}.dat"));
        file.unwrap().write_at(0, &bytes).unwrap();
    }
    let (backup, options) = (Arc::new(SimulatedDisk::default()), BackupOptions::default());
    create_backup(
        Arc::new(source.clone()),
        backup.clone(),
        &script.cluster.file,
        &options,
    )
    .unwrap();
    assert_eq!(list_files(&*backup, ".dat").len(), 300);
    assert!(source.get_max_open_file_count() < 30);
}
