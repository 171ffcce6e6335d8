//! Failed syncs and unreadable sectors.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::encode;

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options, list_files, read_file, read_files};

fn open_store(script: &Script, disk: &FaultyDisk) -> Result<Store, StorageError> {
    let options = StoreOptions {
        read_error_timeout: Duration::ZERO,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options)
}

#[test]
fn a_commit_whose_sync_has_failed_is_durable_after_the_next_start() {
    let script = Script::new(9);
    for failed_height in 1..=8 {
        let disk = FaultyDisk::default();
        let mut store = open_store(&script, &disk).unwrap();
        script.advance_store(&mut store, failed_height - 1);
        disk.set_sync_failure(true);
        let group = script.build_group(failed_height);
        store.writer.commit(&group).unwrap_err();
        drop(store);
        // A start during the outage may fail too.
        drop(open_store(&script, &disk));
        disk.set_sync_failure(false);
        script.advance_store(&mut open_store(&script, &disk).unwrap(), 9);

        disk.evict_cache();
        let Store {
            recovered, reader, ..
        } = open_store(&script, &disk).unwrap();
        assert!(!recovered.is_damaged && !recovered.is_log_damaged);
        assert_eq!(recovered.journal_records.last(), Some(&encode(&9u64)));
        assert_eq!(script.repair_store(&reader), 0, "{failed_height}");
    }
}

/// The page cache may hide damage on the device until the next reboot.
#[test]
fn the_scrub_reads_the_device() {
    let script = Script::new(12);
    let disk = FaultyDisk::new(script.write_disk());
    let reader = open_store(&script, &disk).unwrap().reader;
    let name = list_files(&disk, ".log").remove(0);
    let file = disk.open_file(&name).unwrap();
    file.write_at(500, &read_file(&disk, &name)[500..600])
        .unwrap();
    disk.set_sync_failure(true);
    file.sync().unwrap_err();
    disk.set_sync_failure(false);
    assert_eq!(script.repair_store(&reader), 1);
}

#[test]
fn an_unreadable_sector_anywhere_heals() {
    let script = Script::new(16);
    let source = FaultyDisk::default();
    script.write_certified_blocks(&source.inner, 13);
    let last_segment = list_files(&source, ".log").pop().unwrap();
    for name in list_files(&source, "") {
        for offset in (0..read_file(&source, &name).len() as u64).step_by(512) {
            let (disk, context) = (FaultyDisk::default(), format!("{name} at {offset}"));
            disk.inner.restore_image(source.inner.copy_image());
            disk.mark_unreadable(&name, offset);
            if name == "journal" {
                let result = open_store(&script, &disk);
                assert!(matches!(result, Err(StorageError::UnreadableJournal(_))));
                disk.rename_file("journal", "journal.damaged").unwrap();
            }
            let mut store = open_store(&script, &disk).expect(&context);
            assert_eq!(store.recovered.is_damaged, name == "journal", "{context}");
            let is_log_damaged = store.recovered.is_log_damaged;
            assert_eq!(is_log_damaged, name == last_segment, "{context}");
            script.advance_store(&mut store, 16);
            script.repair_store(&store.reader);
            script.check_reads(&store.reader);
            let options = VerifyOptions::default();
            verify_ledger(Arc::new(disk), &script.cluster.file, options, |_, _| {})
                .expect(&context);
        }
    }
}

/// A listing takes seconds once a ledger has years of segments, and every vote waits for a commit.
#[test]
fn a_group_commit_lists_no_directory() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let mut writer = open_store(&script, &disk).unwrap().writer;
    let listing_count = disk.get_listing_count();
    for height in 1..=16 {
        writer.commit(&script.build_group(height)).unwrap();
    }
    assert_eq!(disk.get_listing_count(), listing_count);
}

#[test]
fn a_node_prunes_although_it_cannot_write_a_table() {
    let (script, disk) = (Script::new(20), FaultyDisk::default());
    let mut store = open_store(&script, &disk).unwrap();
    let retention = Retention::Prune {
        local_segment_count: 1,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    script.advance_store(&mut store, 20);
    disk.set_sync_failure(true);
    assert!(maintenance.process_sealed_segments().unwrap());
}

#[test]
fn a_start_waits_for_a_passing_read_error() {
    let script = Script::new(8);
    let source = script.write_disk();
    for name in [
        "journal".to_owned(),
        list_files(&source, ".log").pop().unwrap(),
    ] {
        let disk = FaultyDisk::default();
        disk.inner.restore_image(source.copy_image());
        disk.fail_reads(&name, 10);
        let options = StoreOptions {
            read_error_timeout: Duration::from_secs(600),
            ..create_options()
        };
        let store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
        assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
    }
}

#[test]
fn an_outage_of_the_device_is_no_damage() {
    assert_outage_is_no_damage(FaultyDisk::start_outage);
}

/// A cache below the kernel still returns what is written during the outage.
#[test]
fn an_outage_behind_a_write_cache_is_no_damage() {
    assert_outage_is_no_damage(|disk| {
        (list_files(disk, "").iter()).for_each(|name| disk.fail_reads(name, usize::MAX));
    });
}

fn assert_outage_is_no_damage(start_outage: fn(&FaultyDisk)) {
    let script = Script::generate(30, 40, 3600);
    let disk = FaultyDisk::default();
    let mut store = open_store(&script, &disk).unwrap();
    script.advance_store(&mut store, 20);
    start_outage(&disk);
    let result = (21..=30).try_for_each(|height| {
        store.writer.commit(&script.build_group(height))?;
        script.execute_block(&mut store, height)
    });
    assert!(matches!(result, Err(StorageError::Io { .. })), "{result:?}");
    drop(store);
    let files = read_files(&disk.inner);
    assert!(open_store(&script, &disk).is_err() && read_files(&disk.inner) == files);
    assert!(list_files(&disk, "checkpoint").len() == 1);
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
    let prune =
        |count| crate::damage::prune_store(&script.open_store(&disk).unwrap().reader, count);
    prune(4);
    let backup = FaultyDisk::new(crate::backup::copy_disk(&script, &disk, BackupScope::Full));
    prune(1);
    script.write_certified_blocks(&disk, 31);
    let (files, cluster) = (read_files(&backup), &script.cluster.file);
    backup.fail_reads("history", usize::MAX);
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
fn an_unreadable_journal_is_kept_during_its_replacement_too() {
    let script = Script::new(4);
    let disk = FaultyDisk::new(script.write_disk());
    disk.rename_file("journal", "journal.previous").unwrap();
    disk.mark_unreadable("journal.previous", 0);
    let result = open_store(&script, &disk);
    assert!(matches!(result, Err(StorageError::UnreadableJournal(_))));
}

/// Archives every sealed segment that can be read, and returns the store's options.
fn archive_segments(script: &Script, disk: &FaultyDisk, archive: &FaultyDisk) -> StoreOptions {
    let options = StoreOptions {
        archive: Some(Arc::new(archive.clone())),
        read_error_timeout: Duration::ZERO,
        ..create_options()
    };
    let store = Store::open(
        Arc::new(disk.clone()),
        &script.cluster.file,
        options.clone(),
    );
    let retention = Retention::Archive {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.unwrap().reader, retention).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    options
}

/// A known issue: the probe must write, so it takes a full disk for an outage.
#[test]
#[should_panic(expected = "the start is refused")]
fn a_bad_sector_in_an_archive_that_takes_no_write_refuses_no_start() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    let options = archive_segments(&script, &disk, &archive);
    archive.mark_unreadable(&list_files(&archive, ".log")[0], 0);
    let open = || {
        Store::open(
            Arc::new(disk.clone()),
            &script.cluster.file,
            options.clone(),
        )
    };
    drop(open().expect("the control starts"));
    archive.set_sync_failure(true);
    assert!(open().is_ok(), "the start is refused");
}

/// A known issue: the scrub reports the whole range behind the local segment as damaged.
#[test]
#[should_panic(expected = "the moved archive is not adopted")]
fn a_moved_archive_is_adopted_behind_an_unreadable_local_segment() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    disk.mark_unreadable(&list_files(&disk, ".log")[0], 0);
    let options = archive_segments(&script, &disk, &archive);
    assert!(list_files(&archive, ".log").len() > 1);
    for name in ["archive-list", "archive-list.copy"] {
        disk.remove_file(name).unwrap();
    }
    let reader = Store::open(Arc::new(disk), &script.cluster.file, options)
        .unwrap()
        .reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while !matches!(
        maintenance.scrub_next_segment().unwrap(),
        ScrubStep::PassComplete
    ) {}
    let is_readable = |height| matches!(reader.read_block(height), Ok(Some(_)));
    assert!(
        (15..=30).all(is_readable),
        "the moved archive is not adopted"
    );
}
