//! Unreadable sectors in a backup or in its source.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::history::read_errors::write_pruned_disk;
use crate::script::{Script, create_options, list_files, read_file, read_files};

#[test]
fn a_lasting_bad_sector_in_one_run_keeps_no_other_run_out_of_a_backup() {
    let script = Script::generate(20, 40, 3600);
    let disk = write_pruned_disk(&script, 20);
    let list_runs = |disk: &dyn Disk| {
        let mut names = list_files(disk, ".run");
        names.retain(|name| name.starts_with("history"));
        names
    };
    let mut names = list_runs(&disk);
    disk.mark_unreadable(&names.remove(0), 0);
    drop(open_store(&script, &disk).unwrap());
    let (target, cluster) = (Arc::new(SimulatedDisk::default()), &script.cluster.file);
    let report = create_backup(Arc::new(disk), target.clone(), cluster, &Default::default());
    assert!(report.unwrap().is_history_incomplete && !names.is_empty());
    assert_eq!(list_runs(&*target), names);
}

#[test]
fn an_unreadable_segment_is_neither_archived_nor_backed_up() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::default(), Arc::new(SimulatedDisk::default()));
    script.write_certified_blocks(&disk.inner, 11);
    let options = StoreOptions {
        archive: Some(archive.clone()),
        read_error_timeout: Duration::ZERO,
        segment_bytes: 1 << 20,
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    let (source, cluster) = (Arc::new(disk.clone()), &script.cluster.file);
    let mut store = Store::open(source.clone(), cluster, options).unwrap();
    script.advance_store(&mut store, 30);
    let names = list_files(&disk, ".log");
    let last_name = names.last().unwrap();
    disk.mark_unreadable(last_name, read_file(&disk, last_name).len() as u64 - 1);
    let target = Arc::new(SimulatedDisk::default());
    assert!(create_backup(source, target, cluster, &BackupOptions::default()).is_err());

    disk.mark_unreadable(&names[0], read_file(&disk, &names[0]).len() as u64 - 1);
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    assert_eq!(list_files(&disk, ".log")[0], names[0]);
    assert_eq!(list_files(&*archive, ".log")[0], names[1]);
    assert!(store.reader.get_damaged_height().is_some());
}

/// The backup may hold the only copy of that history.
#[test]
fn a_read_error_in_a_backup_fails_the_command_and_changes_nothing() {
    let (script, disk) = (Script::generate(31, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let prune = |count| {
        crate::faults::damage::prune_store(&script.open_store(&disk).unwrap().reader, count)
    };
    prune(4);
    let backup = FaultyDisk::new(crate::backup::creation::copy_disk(
        &script,
        &disk,
        BackupScope::Full,
    ));
    prune(1);
    script.write_certified_blocks(&disk, 31);
    let (files, cluster) = (read_files(&backup), &script.cluster.file);
    let mut names = list_files(&backup, "");
    names.retain(|name| name.starts_with("history"));
    (names.iter()).for_each(|name| backup.fail_reads(name, usize::MAX));
    let shared_backup = Arc::new(backup.clone());
    let result = create_backup(
        Arc::new(disk),
        shared_backup.clone(),
        cluster,
        &Default::default(),
    );
    assert!(result.is_err() && read_files(&backup.inner) == files);
    let target = Arc::new(SimulatedDisk::default());
    assert!(restore_backup(shared_backup, target, cluster, &Default::default()).is_err());
}

#[test]
fn a_repeated_backup_replaces_a_file_with_a_bad_sector() {
    let (script, disk) = (Script::generate(20, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let backup = FaultyDisk::new(crate::backup::creation::copy_disk(
        &script,
        &disk,
        BackupScope::Full,
    ));
    let (source, target) = (Arc::new(disk), Arc::new(backup.clone()));
    let cluster = &script.cluster.file;
    for name in (list_files(&backup, "").iter()).filter(|name| *name != "manifest") {
        for offset in [0, read_file(&backup, name).len() as u64 - 1] {
            backup.mark_unreadable(name, offset);
            create_backup(source.clone(), target.clone(), cluster, &Default::default())
                .expect(name);
            verify_ledger(target.clone(), cluster, Default::default(), |_, _| {}).expect(name);
        }
    }
}
