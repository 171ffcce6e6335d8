//! Failed syncs and unreadable sectors.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{AccountEntry, BankId, Currency, Height, HistoryRange, View, encode};

use crate::faulty_disk::FaultyDisk;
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

/// Every vote waits for them, and a node stops voting if a commit takes much longer than the last one.
#[test]
fn a_group_commit_that_replaces_the_journal_takes_three_syncs() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let options = StoreOptions {
        segment_bytes: 1 << 20,
        ..create_options()
    };
    let store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options);
    let mut writer = store.unwrap().writer;
    for height in 1..=16 {
        let (group, previous_count) = (script.build_group(height), disk.get_sync_count());
        writer.commit(&group).unwrap();
        let expected_count = 2 + usize::from(group.replaces_journal);
        assert_eq!(disk.get_sync_count() - previous_count, expected_count);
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

/// No probe can tell every outage from a bad sector, and only a peer with block 1 could replace the state.
#[test]
fn a_pruning_node_takes_its_state_again_once_it_is_readable() {
    let script = Script::generate(31, 40, 3600);
    for restarts in [false, true] {
        let disk = FaultyDisk::default();
        script.write_certified_blocks(&disk.inner, 30);
        crate::faults::damage::prune_store(&script.open_store(&disk.inner).unwrap().reader, 1);
        let names = list_files(&disk, ".pages");
        (names.iter()).for_each(|name| disk.fail_reads(name, usize::MAX));
        let mut store = open_store(&script, &disk).unwrap();
        store.writer.commit(&script.build_group(31)).unwrap();
        let result = script.execute_block(&mut store, 31);
        assert!(matches!(result, Err(StorageError::AwaitingRepair(1))));
        // A clean stop does that.
        store.executor.write_checkpoint().unwrap();
        (names.iter()).for_each(|name| disk.fail_reads(name, 0));
        if restarts {
            drop(store);
            store = open_store(&script, &disk).unwrap();
        } else {
            script.execute_block(&mut store, 31).unwrap();
        }
        let expected_hash = script.get_step(31).certificate.header.state_hash;
        assert_eq!(store.executor.ledger().state_hash(), expected_hash);
        assert_eq!(store.reader.get_awaited_height(), None);
    }
}

/// Returns the disk of a node that has pruned its first segment, and that no peer could heal.
fn write_pruned_disk(script: &Script, height: Height) -> FaultyDisk {
    let disk = FaultyDisk::default();
    script.write_certified_blocks(&disk.inner, height);
    let retention = Retention::Prune {
        local_segment_count: 0,
    };
    let maintenance = Maintenance::new(script.open_store(&disk.inner).unwrap().reader, retention);
    assert!(maintenance.unwrap().process_sealed_segments().unwrap());
    disk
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

/// Makes the files whose names start with `prefix` unreadable, which passes every probe. Returns their names.
fn start_partial_outage(disk: &FaultyDisk, prefix: &str) -> Vec<String> {
    let mut names = list_files(disk, "");
    names.retain(|name| name.starts_with(prefix));
    assert!(!names.is_empty(), "{prefix}");
    (names.iter()).for_each(|name| disk.fail_reads(name, usize::MAX));
    names
}

#[test]
fn a_start_in_an_outage_that_passes_every_probe_loses_no_history_or_evidence() {
    let script = Script::generate(30, 40, 3600);
    let prefixes = ["history-", "evidence-", "history"].into_iter();
    for (prefix, has_marker) in prefixes.flat_map(|it| [(it, true), (it, false)]) {
        let disk = write_pruned_disk(&script, 20);
        if !has_marker {
            disk.remove_file("pruned").unwrap();
        }
        let names = start_partial_outage(&disk, prefix);
        match open_store(&script, &disk) {
            Ok(mut store) => {
                assert!(store.reader.lacks_history(), "{prefix}");
                assert_eq!(store.reader.is_history_incomplete(), prefix != "evidence-");
                script.advance_store(&mut store, 25);
            }
            Err(error) => assert!(prefix == "history" && error.to_string().contains("rename")),
        }
        (names.iter()).for_each(|name| disk.fail_reads(name, 0));
        let mut store = open_store(&script, &disk).unwrap();
        script.advance_store(&mut store, 30);
        let evidence_count = store.reader.read_evidence(View(0), 1).unwrap().len();
        let lost_count = count_lost_entries(&script, &store.reader);
        assert_eq!((lost_count, evidence_count), (0, 1), "{prefix}");
    }
}

/// The checkpoint's job reads the filter of the run that it has just written.
#[test]
fn an_id_run_that_is_unreadable_during_its_checkpoint_is_built_again() {
    let script = Script::new(20);
    let mut total_damage_count = 0;
    for run_number in 0..12 {
        let disk = FaultyDisk::default();
        let options = StoreOptions {
            read_error_timeout: Duration::ZERO,
            id_filter_bytes: 1 << 20,
            ..create_options()
        };
        let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
        disk.fail_reads_after_creation(&format!("index-{run_number:012}.run.tmp"));
        script.advance_store(&mut store, 20);
        total_damage_count += store.reader.get_damage_count();
    }
    assert!(total_damage_count > 0);
}

#[test]
fn a_merge_in_an_outage_that_passes_every_probe_loses_no_history() {
    let script = Script::generate(60, 40, 3600);
    let disk = write_pruned_disk(&script, 12);
    let mut store = open_store(&script, &disk).unwrap();
    let names = start_partial_outage(&disk, "history-");
    script.advance_store(&mut store, 60);
    assert!(store.reader.is_history_incomplete(), "no merge has run");
    (names.iter()).for_each(|name| disk.fail_reads(name, 0));
    assert_eq!(count_lost_entries(&script, &store.reader), 0);
    let mut run_names = list_files(&disk, ".run");
    run_names.retain(|name| name.starts_with("history"));
    assert!(run_names.len() < 16, "the merges have ended");
    assert_eq!(list_files(&disk, ".tmp"), [""; 0]);
}

#[test]
fn a_page_with_a_read_error_is_not_ready_although_no_peer_could_rebuild_it() {
    let script = Script::generate(20, 40, 3600);
    let disk = write_pruned_disk(&script, 20);
    let reader = open_store(&script, &disk).unwrap().reader;
    reader.set_oldest_peer_height(Some(10));
    start_partial_outage(&disk, "history-");
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 400,
        entry_count: 1,
    };
    assert_eq!(reader.read_history(&range).unwrap(), HistoryPage::NotReady);
}

#[test]
fn a_start_after_a_read_error_has_passed_reports_no_loss() {
    let script = Script::generate(20, 40, 3600);
    let disk = write_pruned_disk(&script, 20);
    let names = start_partial_outage(&disk, "history-");
    drop(open_store(&script, &disk).unwrap());
    (names.iter()).for_each(|name| disk.fail_reads(name, 0));
    let reader = open_store(&script, &disk).unwrap().reader;
    assert_eq!(count_lost_entries(&script, &reader), 0);
    assert!(
        !reader.is_history_incomplete(),
        "intact history counts as incomplete"
    );
}

/// That start searches the history for holes, which format 2 has not recorded.
#[test]
fn a_read_error_in_the_first_start_after_format_2_only_delays_the_search_for_holes() {
    let script = Script::generate(64, 40, 3600);
    for (has_hole, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = FaultyDisk::default();
        let mut store = open_store(&script, &disk).unwrap();
        script.advance_store(&mut store, 30);
        crate::faults::damage::prune_store(&store.reader, 1);
        script.advance_store(&mut store, 36);
        if has_hole {
            let mut names = list_files(&disk, ".run");
            names.retain(|name| name.starts_with("history"));
            crate::script::flip_bit(&disk, names.last().unwrap(), 70);
        }
        script.advance_store(&mut store, 60);
        drop(store);
        disk.remove_file("pruned").unwrap();
        crate::history::losses::forget_lost_height(&disk.inner);
        let run_scrub_pass = |reader: &Reader| {
            let retention = Retention::Prune {
                local_segment_count: 100,
            };
            let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
            assert!(finish_scrub_pass(&mut maintenance));
            reader.is_history_incomplete()
        };

        let names = start_partial_outage(&disk, "history-");
        let mut store = open_store(&script, &disk).unwrap();
        assert!(run_scrub_pass(&store.reader));
        script.advance_store(&mut store, 64);
        (names.iter()).for_each(|name| disk.fail_reads(name, 0));
        if restarts {
            drop(store);
            store = open_store(&script, &disk).unwrap();
        }
        assert_eq!(run_scrub_pass(&store.reader), has_hole, "{restarts}");
        drop(store);
        let reader = open_store(&script, &disk).unwrap().reader;
        assert_eq!(reader.is_history_incomplete(), has_hole, "{restarts}");
    }
}

fn list_entry_bounds(script: &Script, reader: &Reader) -> Vec<Option<Height>> {
    let mut bounds = Vec::new();
    for (&(bank, currency), entries) in &script.model.entries {
        for entry in entries.iter().step_by(50) {
            let bound = (reader.bound_pruned_entry(bank, currency, entry.sequence)).unwrap();
            assert!(bound.is_none_or(|height| entry.height <= height));
            bounds.push(bound);
        }
    }
    bounds
}

/// A statement by date needs those bounds.
#[test]
fn pruned_entries_keep_their_bounds_after_a_read_error() {
    let script = Script::generate(30, 40, 3600);
    for finder in ["start", "query", "scrub"] {
        let disk = write_pruned_disk(&script, 20);
        let mut store = open_store(&script, &disk).unwrap();
        crate::faults::damage::prune_store(&store.reader, 2);
        script.advance_store(&mut store, 30);
        store.executor.write_checkpoint().unwrap();
        let expected_bounds = list_entry_bounds(&script, &store.reader);
        let run_scrub_pass = |reader: &Reader| {
            let retention = Retention::Prune {
                local_segment_count: 100,
            };
            let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
            assert!(finish_scrub_pass(&mut maintenance));
        };
        let names = start_partial_outage(&disk, "history-");
        match finder {
            "start" => {
                drop(store);
                store = open_store(&script, &disk).unwrap();
            }
            "query" => drop(list_entry_bounds(&script, &store.reader)),
            _ => {}
        }
        assert_eq!(store.reader.lacks_history(), finder != "scrub", "{finder}");
        run_scrub_pass(&store.reader);
        assert!(store.reader.lacks_history(), "{finder}");
        store.executor.write_checkpoint().unwrap();

        (names.iter()).for_each(|name| disk.fail_reads(name, 0));
        let bounds = list_entry_bounds(&script, &store.reader);
        assert!(bounds == expected_bounds, "a bound is lost: {finder}");
        run_scrub_pass(&store.reader);
        assert!(!store.reader.is_history_incomplete(), "{finder}");
        drop(store);
        let reader = open_store(&script, &disk).unwrap().reader;
        assert!(!reader.lacks_history(), "{finder}");
    }
}

#[test]
fn a_read_error_in_a_merge_is_reported_until_it_has_passed() {
    let script = Script::generate(60, 40, 3600);
    let disk = write_pruned_disk(&script, 12);
    let mut store = open_store(&script, &disk).unwrap();
    let names = start_partial_outage(&disk, "history-");
    script.advance_store(&mut store, 60);
    assert!(store.reader.is_history_incomplete(), "no merge has run");
    (names.iter()).for_each(|name| disk.fail_reads(name, 0));
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    assert!(finish_scrub_pass(&mut maintenance));
    assert!(!store.reader.is_history_incomplete());
    assert_eq!(count_lost_entries(&script, &store.reader), 0);
}

#[test]
fn random_partial_outages_cost_a_pruning_node_no_history() {
    let script = Script::generate(80, 40, 3600);
    for seed in 0..4 {
        let (disk, mut random) = (write_pruned_disk(&script, 12), Random::new(seed));
        let mut store = open_store(&script, &disk).unwrap();
        for height in (16..=80).step_by(4) {
            let mut names = list_files(&disk, "");
            names.retain(|it| it.starts_with("history-") || it.starts_with("evidence-"));
            names.retain(|_| random.draw_bool(0.3));
            (names.iter()).for_each(|name| disk.fail_reads(name, usize::MAX));
            if random.draw_bool(0.3) {
                drop(store);
                disk.inner.lose_power(&mut random);
                store = open_store(&script, &disk).unwrap();
            }
            script.advance_store(&mut store, height);
            if random.draw_bool(0.2) {
                crate::faults::damage::prune_store(&store.reader, 8);
            }
            (names.iter()).for_each(|name| disk.fail_reads(name, 0));
        }
        assert_eq!(count_lost_entries(&script, &store.reader), 0, "{seed}");
        drop(store);
        let reader = open_store(&script, &disk).unwrap().reader;
        assert_eq!(count_lost_entries(&script, &reader), 0, "{seed}");
        assert_eq!(reader.read_evidence(View(0), 1).unwrap().len(), 1, "{seed}");
    }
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

/// Its content is of no use, and every vote would wait for the retries.
#[test]
fn a_group_commit_does_not_retry_an_unreadable_spare_journal() {
    let (script, disk) = (Script::new(16), FaultyDisk::default());
    let options = StoreOptions {
        read_error_timeout: Duration::from_secs(600),
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 9);
    let spare = disk.open_file("journal.spare").unwrap();
    disk.fail_reads("journal.spare", 10);
    script.advance_store(&mut store, 16);
    assert!(spare.read_at(0, &mut [0]).is_err(), "the read is retried");
    drop(store);
    let recovered = open_store(&script, &disk).unwrap().recovered;
    assert_eq!(recovered.journal_records, [encode(&15u64), encode(&16u64)]);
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

fn remove_archive_list(disk: &FaultyDisk) {
    for name in ["archive-list", "archive-list.copy"] {
        disk.remove_file(name).unwrap();
    }
}

/// Runs the rest of a scrub pass without a peer, and returns false if a step fails.
fn finish_scrub_pass(maintenance: &mut Maintenance) -> bool {
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment());
    let is_last = |step: &Result<_, _>| matches!(step, Err(_) | Ok(ScrubStep::PassComplete));
    steps.find(is_last).is_some_and(|step| step.is_ok())
}

fn has_block(reader: &Reader, height: Height) -> bool {
    matches!(reader.read_block(height), Ok(Some(_)))
}

#[test]
fn a_bad_sector_in_a_full_archive_refuses_no_start() {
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
    assert!(open().is_err(), "a failed write shows an outage");
    archive.exhaust_space();
    assert!(open().is_ok(), "the start is refused");
}

#[test]
fn a_moved_archive_is_adopted_behind_an_unreadable_local_segment() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    disk.mark_unreadable(&list_files(&disk, ".log")[0], 0);
    let options = archive_segments(&script, &disk, &archive);
    assert!(list_files(&archive, ".log").len() > 1);
    remove_archive_list(&disk);
    let reader = Store::open(Arc::new(disk), &script.cluster.file, options)
        .unwrap()
        .reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    assert!(finish_scrub_pass(&mut maintenance));
    assert!(
        (15..=30).all(|height| has_block(&reader, height)),
        "the moved archive is not adopted"
    );
    assert_eq!(script.repair_store(&reader), 1);
    assert!((1..=30).all(|height| has_block(&reader, height)));
}

/// A known issue: only the hash chain proves an unchecked segment, and it ends at the lost block.
#[test]
#[should_panic(expected = "the blocks before the lost segment are not adopted")]
fn a_moved_archive_is_adopted_before_a_segment_that_no_node_can_read() {
    let script = Script::new(30);
    let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
    disk.mark_unreadable(&list_files(&disk, ".log")[2], 0);
    let options = archive_segments(&script, &disk, &archive);
    remove_archive_list(&disk);
    let store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    assert!(finish_scrub_pass(&mut maintenance));
    assert!(
        has_block(&store.reader, 1),
        "the blocks before the lost segment are not adopted"
    );
}

/// The outage starts at each step of the adoption in turn. If it spares the probes, it passes for damage.
#[test]
fn a_moved_archive_is_adopted_after_an_outage() {
    let script = Script::new(20);
    for (operation_count, spares_probes) in (0..20).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, archive) = (FaultyDisk::new(script.write_disk()), FaultyDisk::default());
        let options = archive_segments(&script, &disk, &archive);
        remove_archive_list(&disk);
        let store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
        let mut names = list_files(&archive, if spares_probes { ".log" } else { "" });
        names.drain(..if spares_probes { names.len() - 1 } else { 0 });
        let failing_archive = archive.clone();
        let fail_reads =
            move |count| (names.iter()).for_each(|name| failing_archive.fail_reads(name, count));
        let start_outage = fail_reads.clone();
        archive.schedule_action(operation_count, move || start_outage(usize::MAX));
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        let is_pass_complete = finish_scrub_pass(&mut maintenance);
        assert!(spares_probes || !is_pass_complete, "{operation_count}");
        fail_reads(0);
        assert!(finish_scrub_pass(&mut maintenance));
        let is_adopted = (1..=20).all(|height| has_block(&store.reader, height));
        assert!(is_adopted, "{operation_count}, {spares_probes}");
    }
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
