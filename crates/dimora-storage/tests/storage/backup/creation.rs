//! A backup is complete or refused, and a repeated one copies only what is new.

use std::io;
use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::Timestamp;

use crate::backup::restore::{count_served_entries, restore_disk};
use crate::faults::damage::prune_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{
    Script, create_options, flip_bit, forge_value, list_files, read_file, read_files,
};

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
fn a_repeated_backup_copies_only_what_is_new_and_keeps_pruned_blocks() {
    let (script, disk) = (Script::new(60), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 50);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    script.write_certified_blocks(&disk, 52);
    let report = write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    assert!(report.copied_bytes * 3 < report.reused_bytes, "{report:?}");
    let verified = script.verify_disk(&backup).unwrap();
    assert_eq!((verified.first_height, verified.certified_height), (1, 52));

    script.write_certified_blocks(&disk, 60);
    prune_store(&script.open_store(&disk).unwrap().reader, 0);
    let files = read_files(&backup);
    let result = write_backup(&script, &disk, &backup, BackupScope::Full);
    assert!(
        matches!(result, Err(StorageError::BackupGap(53))),
        "{result:?}"
    );
    assert!(read_files(&backup) == files);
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

/// Without block 1 nothing can rebuild the id log, so the earlier backup may hold the only intact copy.
#[test]
fn a_damaged_id_log_never_replaces_that_of_an_earlier_snapshot() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
    script.write_certified_blocks(&disk, 30);
    let (name, files) = (list_files(&disk, ".pages").remove(0), read_files(&snapshot));
    flip_bit(&disk, &name, 100);
    let error = write_backup(&script, &disk, &snapshot, BackupScope::Snapshot).unwrap_err();
    assert!(error.to_string().starts_with(&name), "{error}");
    assert!(read_files(&snapshot) == files);

    // From block 1 the backup leaves out what is damaged, so it verifies and restores.
    flip_bit(&disk, "evidence-000000000000.dat", 80);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    for checks_every_block in [true, false] {
        let (restored, _) = restore_disk(&script, &backup, checks_every_block).unwrap();
        script.check_reads(&script.open_store(&restored).unwrap().reader);
    }
}

/// Without block 1 nothing can rebuild the history either.
#[test]
fn a_damaged_history_never_replaces_that_of_an_earlier_backup() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let whole = copy_disk(&script, &disk, BackupScope::Full);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    let pruned = copy_disk(&script, &disk, BackupScope::Full);
    script.write_certified_blocks(&disk, 30);
    let (image, earlier_image) = (disk.copy_image(), pruned.copy_image());
    let count_restored_entries = || {
        let (restored, _) = restore_disk(&script, &pruned, true).unwrap();
        count_served_entries(&script, &script.open_store(&restored).unwrap().reader)
    };
    write_backup(&script, &disk, &pruned, BackupScope::Full).unwrap();
    let expected_count = count_restored_entries();
    pruned.restore_image(earlier_image.clone());
    let mut run_names = list_files(&disk, ".run");
    run_names.retain(|name| name.starts_with("history") && pruned.open_file(name).is_err());
    let run_name = run_names.pop().unwrap();
    for (damaged_names, offset, restarts_node) in [
        (&[&*run_name][..], 100, false),
        (&[&*run_name], 10, true),
        (&["history", "history.copy"], 100, false),
    ] {
        disk.restore_image(image.clone());
        damaged_names
            .iter()
            .for_each(|name| flip_bit(&disk, name, offset));
        if restarts_node {
            script.open_store(&disk).unwrap();
        }
        pruned.restore_image(earlier_image.clone());
        let report = write_backup(&script, &disk, &pruned, BackupScope::Full).unwrap();
        assert!(report.last_height == 30 && !report.is_history_incomplete);
        assert!(count_restored_entries() >= expected_count);

        let first = SimulatedDisk::default();
        let report = write_backup(&script, &disk, &first, BackupScope::Full).unwrap();
        assert!(report.is_history_incomplete);
        script.verify_disk(&first).unwrap();
        write_backup(&script, &disk, &whole, BackupScope::Full).unwrap();
        script.verify_disk(&whole).unwrap();
    }
    disk.restore_image(image);
    write_backup(&script, &disk, &pruned, BackupScope::Full).unwrap();
}

#[test]
fn a_start_removes_the_files_of_a_killed_restore_in_place() {
    let script = Script::new(2);
    let disk = script.write_disk();
    disk.create_file("staged-checkpoint").unwrap();
    script.open_store(&disk).unwrap();
    assert!(disk.open_file("staged-checkpoint").is_err());
}

#[test]
fn a_damaged_history_never_replaces_that_of_an_earlier_snapshot() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
    script.write_certified_blocks(&disk, 30);
    let mut run_names = list_files(&disk, ".run");
    run_names.retain(|name| name.starts_with("history"));
    flip_bit(&disk, &run_names.pop().unwrap(), 100);
    let files = read_files(&snapshot);
    let result = write_backup(&script, &disk, &snapshot, BackupScope::Snapshot);
    assert!(matches!(result, Err(StorageError::DamagedHistory)));
    assert!(read_files(&snapshot) == files);
    copy_disk(&script, &disk, BackupScope::Snapshot);
}

#[test]
fn a_repeated_backup_replaces_a_damaged_file_of_the_earlier_one() {
    let (script, disk) = (Script::generate(20, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    for name in list_files(&backup, "")
        .iter()
        .filter(|it| *it != "manifest")
    {
        flip_bit(&backup, name, read_file(&backup, name).len() - 1);
        script.verify_disk(&backup).expect_err(name);
        write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
        script.verify_disk(&backup).expect(name);
    }
    flip_bit(&backup, "segment-000000000001.log", 500);
    prune_store(&script.open_store(&disk).unwrap().reader, 1);
    let result = write_backup(&script, &disk, &backup, BackupScope::Full);
    assert!(matches!(result, Err(StorageError::DamagedBackup(_))));
}

#[test]
fn a_repeated_backup_leaves_no_gap_before_or_among_its_kept_segments() {
    let script = Script::new(30);
    let mut success_count = 0;
    for height in 10..20 {
        let disk = SimulatedDisk::default();
        // At some heights the last segment is full, and the next commit seals it.
        script.advance_store(&mut script.open_store(&disk).unwrap(), height);
        let backup = copy_disk(&script, &disk, BackupScope::Full);
        script.write_certified_blocks(&disk, 30);
        disk.remove_file(&list_files(&backup, ".log").pop().unwrap())
            .unwrap();
        success_count +=
            usize::from(write_backup(&script, &disk, &backup, BackupScope::Full).is_ok());
        let report = script.verify_disk(&backup).unwrap();
        assert!(report.first_height == 1 && report.last_height >= height);
    }
    assert!(success_count > 0);

    let disk = script.write_disk();
    let (image, names) = (disk.copy_image(), list_files(&disk, ".log"));
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    let pruned = copy_disk(&script, &disk, BackupScope::Full);
    let kept_count = list_files(&pruned, ".log").len();
    disk.restore_image(image);
    disk.remove_file(&names[names.len() - kept_count - 1])
        .unwrap();
    let result = write_backup(&script, &disk, &pruned, BackupScope::Full);
    assert!(matches!(result, Err(StorageError::BackupGap(_))));
}

#[test]
fn a_repeated_backup_refuses_another_chain() {
    let (script, fork) = (Script::new(12), Script::generate(30, 3, 3600));
    let [disk, other_disk] = std::array::from_fn(|_| SimulatedDisk::default());
    script.write_certified_blocks(&disk, 12);
    fork.write_certified_blocks(&other_disk, 30);
    for scope in [BackupScope::Full, BackupScope::Snapshot] {
        let backup = copy_disk(&script, &disk, scope);
        let result = write_backup(&script, &other_disk, &backup, scope);
        assert!(matches!(result, Err(StorageError::DivergentSource(_))));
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

#[test]
fn a_start_refuses_a_backup_and_restores_a_copy_of_it() {
    let (script, disk) = (Script::new(8), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 8);
    let [original, copy] = std::array::from_fn(|_| tempfile::tempdir().unwrap());
    let (backup, cluster) = (
        Arc::new(FileDisk::open(original.path()).unwrap()),
        &script.cluster.file,
    );
    create_backup(Arc::new(disk), backup.clone(), cluster, &Default::default()).unwrap();
    let files = read_files(&*backup);
    for (name, bytes) in &files {
        std::fs::write(copy.path().join(name), bytes).unwrap();
    }
    let result = Store::open_directory(original.path(), cluster, create_options());
    assert!(matches!(result, Err(StorageError::BackupAsDataDirectory)));
    assert!(read_files(&*backup) == files);
    // A file system without birth times cannot tell the two apart, and refuses both.
    let has_birth_times = copy.path().metadata().unwrap().created().is_ok();
    let store = Store::open_directory(copy.path(), cluster, create_options());
    let height = store.ok().map(|store| store.reader.get_last_height());
    assert_eq!(height, has_birth_times.then_some(8));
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

/// The backup keeps its first checkpoint and history, which the node has pruned in part.
#[test]
fn a_kept_file_that_is_damaged_is_replaced_or_refused() {
    let (script, disk) = (Script::generate(50, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    prune_store(&script.open_store(&disk).unwrap().reader, 4);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let update_backup = || {
        let report = write_backup(&script, &disk, &backup, BackupScope::Full)?;
        let (restored, _) = restore_disk(&script, &backup, true).unwrap();
        let reader = script.open_store(&restored).unwrap().reader;
        let entry_count = count_served_entries(&script, &reader);
        Ok::<_, StorageError>((report.checkpoint_height, entry_count))
    };
    let mut refusal_count = 0;
    for height in [31, 50] {
        script.write_certified_blocks(&disk, height);
        update_backup().unwrap();
        prune_store(&script.open_store(&disk).unwrap().reader, 1);
        let (expected, image) = (update_backup().unwrap(), backup.copy_image());
        let mut names = [list_files(&backup, ".run"), list_files(&backup, ".pages")].concat();
        names.extend(["checkpoint", "history"].map(String::from));
        for (name, offset) in names.iter().flat_map(|name| [(name, 20), (name, 70)]) {
            flip_bit(&backup, name, offset);
            let (files, result) = (read_files(&backup), update_backup());
            if disk.open_file(name).is_ok() {
                assert_eq!(result.expect(name), expected, "{name}");
            } else {
                assert!(matches!(result, Err(StorageError::DamagedBackup(_))));
                assert!(read_files(&backup) == files);
                refusal_count += 1;
            }
            backup.restore_image(image.clone());
        }
    }
    assert!(refusal_count > 0);
    // A backup of an earlier release has no second copy.
    for name in ["history", "history.copy"] {
        drop(backup.remove_file(name));
    }
    assert!(matches!(
        update_backup(),
        Err(StorageError::DamagedBackup(_))
    ));
}

#[test]
fn a_node_that_is_restored_from_its_snapshot_can_repeat_it() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
    let (restored, _) = restore_disk(&script, &snapshot, true).unwrap();
    write_backup(&script, &restored, &snapshot, BackupScope::Snapshot).unwrap();
}

#[test]
fn a_start_refuses_a_backup_whose_manifest_has_no_creation_id() {
    let script = Script::new(8);
    let backup = copy_disk(&script, &script.write_disk(), BackupScope::Full);
    // Version 1 ends before the id and its tag.
    let mut bytes = read_file(&backup, "manifest");
    bytes.truncate(bytes.len() - 17);
    let length = bytes.len() as u32 - 65;
    bytes[8] = 1;
    bytes[60..64].copy_from_slice(&length.to_le_bytes());
    let checksum = crc32fast::hash(&bytes[..52]);
    bytes[52..56].copy_from_slice(&checksum.to_le_bytes());
    backup.remove_file("manifest").unwrap();
    backup
        .create_file("manifest")
        .unwrap()
        .write_at(0, &bytes)
        .unwrap();
    forge_value(&backup, "manifest", |_| {});
    assert!(matches!(
        script.open_store(&backup),
        Err(StorageError::BackupAsDataDirectory)
    ));
    restore_disk(&script, &backup, true).unwrap();
}

#[test]
fn a_start_refuses_a_backup_on_a_file_system_without_birth_times() {
    let script = Script::new(4);
    let source = script.write_disk();
    // A network file system may hide them from the command, from the node, or from both.
    for (creation_id, later_id) in [(None, None), (Some(1), None), (None, Some(1))] {
        let backup = SimulatedDisk::default();
        backup.set_creation_id(creation_id);
        let (source, target) = (Arc::new(source.clone()), Arc::new(backup.clone()));
        create_backup(source, target, &script.cluster.file, &Default::default()).unwrap();
        backup.set_creation_id(later_id);
        let result = script.open_store(&backup);
        assert!(matches!(result, Err(StorageError::BackupAsDataDirectory)));
    }
}
