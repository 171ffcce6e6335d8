//! A data directory that its owner also works in.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::creation::{copy_disk, write_backup};
use crate::script::{Script, create_options, list_files, read_files};

/// As in the steps of a restore, if the node was not stopped first.
#[test]
fn a_store_stays_in_its_directory_when_another_takes_its_path() {
    let (script, parent) = (Script::new(20), tempfile::tempdir().unwrap());
    let [path, old_path] = ["data", "data.old"].map(|name| parent.path().join(name));
    let open = |path| Store::open_directory(path, &script.cluster.file, create_options()).unwrap();
    let mut store = open(&path);
    script.advance_store(&mut store, 8);
    fs::rename(&path, &old_path).unwrap();
    fs::create_dir(&path).unwrap();
    script.advance_store(&mut store, 20);
    drop(store);
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    let store = open(&old_path);
    assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
    script.check_reads(&store.reader);
}

#[test]
fn new_files_and_directories_get_the_owner_of_their_directory() {
    let parent = tempfile::tempdir().unwrap();
    // Only root can give the directory away, and create files in it afterwards.
    drop(chown(parent.path(), Some(65534), Some(65534)));
    let path = parent.path().join("backups/ledger");
    FileDisk::open(&path)
        .unwrap()
        .create_file("manifest")
        .unwrap();
    for path in [path.join("manifest"), path] {
        let [actual, expected] = [&*path, parent.path()].map(|it| fs::metadata(it).unwrap().uid());
        assert_eq!(actual, expected);
    }
}

#[test]
fn no_cleanup_removes_a_file_of_the_owner() {
    let script = Script::new(8);
    let disk = script.write_disk();
    let (backup, target) = (
        copy_disk(&script, &disk, BackupScope::Full),
        SimulatedDisk::default(),
    );
    let names = [
        "notes.tmp",
        "rebuild-plan.txt",
        "staged-journal.csv",
        "staged-notes.txt",
    ];
    for disk in [&disk, &backup] {
        names
            .iter()
            .for_each(|name| drop(disk.create_file(name).unwrap()));
    }
    script.open_store(&disk).unwrap();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    for disk in [&disk, &backup] {
        let found = list_files(disk, "");
        assert!(
            names.iter().all(|name| found.iter().any(|it| it == name)),
            "{found:?}"
        );
    }
    target.create_file("staged-notes.txt").unwrap();
    let (files, cluster) = (read_files(&target), &script.cluster.file);
    let result = restore_backup(
        Arc::new(backup),
        Arc::new(target.clone()),
        cluster,
        &Default::default(),
    );
    assert!(result.is_err() && read_files(&target) == files);
}
