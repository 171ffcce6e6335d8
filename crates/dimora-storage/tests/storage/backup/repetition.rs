//! A repeated backup copies only what is new, and never replaces intact data with damaged data.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::creation::copy_disk;
use crate::backup::creation::write_backup;
use crate::backup::restore::{count_served_entries, restore_disk};
use crate::faults::damage::prune_store;
use crate::script::{Script, flip_bit, list_files, read_file, read_files};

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
