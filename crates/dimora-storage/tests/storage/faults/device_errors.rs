//! Failed syncs and unreadable sectors.

use std::sync::Arc;
use std::time::Duration;

use dimora_storage::*;
use dimora_types::{AccountEntry, BankId, HistoryRange, encode};

use crate::faulty_disk::FaultyDisk;
use crate::history::read_errors::start_partial_outage;
use crate::script::{Script, create_options, list_files, read_file, read_files};

pub fn open_store(script: &Script, disk: &FaultyDisk) -> Result<Store, StorageError> {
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

/// btrfs also keeps the small files in its cached metadata.
#[test]
fn an_outage_that_spares_small_files_and_new_ones_is_no_damage() {
    assert_outage_is_no_damage(|disk| {
        let mut names = list_files(disk, "");
        names.retain(|name| read_file(disk, name).len() >= 2048);
        (names.iter()).for_each(|name| disk.fail_reads(name, usize::MAX));
    });
}

pub fn count_lost_entries(script: &Script, reader: &Reader) -> usize {
    let first_height = reader.get_first_height();
    assert!(first_height > 1);
    let accounts = script.model.entries.iter();
    let entries = accounts.flat_map(|((bank, _), it)| it.iter().map(move |entry| (*bank, entry)));
    let is_lost = |&(bank, entry): &(BankId, &AccountEntry)| {
        let range = HistoryRange {
            bank,
            currency: entry.currency,
            first_sequence: entry.sequence,
            entry_count: 1,
        };
        entry.height >= first_height
            && reader.read_history(&range).unwrap() != HistoryPage::Entries(vec![entry.clone()])
    };
    entries.filter(is_lost).count()
}

/// Each read takes seconds to fail, and the node cannot stop meanwhile.
#[test]
fn a_repair_out_of_turn_does_not_try_every_segment_in_an_outage() {
    let script = Script::new(30);
    let disk = FaultyDisk::new(script.write_disk());
    for name in ["checkpoint", "checkpoint.copy", "segment-000000000001.log"] {
        let file = disk.open_file(name).unwrap();
        file.set_size(100).unwrap();
    }
    let reader = open_store(&script, &disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader, Retention::KeepAll).unwrap();
    start_partial_outage(&disk, "");
    let last_name = list_files(&disk, ".log").pop().unwrap();
    disk.fail_reads(&last_name, 1);
    assert!(maintenance.prioritize_awaited_block());
    let result = disk.open_file(&last_name).unwrap().read_at(0, &mut [0]);
    assert!(result.is_err(), "the last segment has been read");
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
fn a_repeated_backup_deletes_no_unreadable_evidence_that_the_node_lacks() {
    let (script, name) = (Script::new(8), "evidence-000000000000.dat");
    let disk = script.write_disk();
    let backup = FaultyDisk::new(crate::backup::creation::copy_disk(
        &script,
        &disk,
        BackupScope::Full,
    ));
    disk.remove_file(name).unwrap();
    backup.fail_reads(name, usize::MAX);
    let (target, cluster) = (Arc::new(backup.clone()), &script.cluster.file);
    create_backup(Arc::new(disk), target, cluster, &Default::default()).unwrap();
    assert_eq!(list_files(&backup, ".dat.damaged").len(), 1);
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
pub fn archive_segments(script: &Script, disk: &FaultyDisk, archive: &FaultyDisk) -> StoreOptions {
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

#[test]
fn a_damaged_segment_does_not_displace_an_unchecked_one_in_the_archive() {
    let script = Script::new(20);
    let archive = FaultyDisk::default();
    archive_segments(&script, &FaultyDisk::new(script.write_disk()), &archive);
    let name = list_files(&archive, ".log").remove(0);
    let expected_bytes = read_file(&archive, &name);
    let disk = FaultyDisk::new(script.write_disk());
    disk.mark_unreadable(&name, 1000);
    archive_segments(&script, &disk, &archive);
    assert_eq!(list_files(&archive, ".log")[0], name);
    assert!(read_file(&archive, &name) == expected_bytes);
}
