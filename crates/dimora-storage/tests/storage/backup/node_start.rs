//! A node refuses to start on a backup, and restores a copy of it.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::backup::creation::copy_disk;
use crate::backup::restore::restore_disk;
use crate::script::{Script, create_options, forge_value, read_file, read_files};

#[test]
fn a_start_removes_the_files_of_a_killed_restore_in_place() {
    let script = Script::new(2);
    let disk = script.write_disk();
    disk.create_file("staged-checkpoint").unwrap();
    script.open_store(&disk).unwrap();
    assert!(disk.open_file("staged-checkpoint").is_err());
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
