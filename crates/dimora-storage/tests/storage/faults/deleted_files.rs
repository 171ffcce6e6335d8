//! Another process deletes or replaces files under a running store.

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{Height, encode};

use crate::faults::damage::prune_store;
use crate::faults::device_errors::{count_lost_entries, open_store};
use crate::faulty_disk::FaultyDisk;
use crate::ids::permanent_log::{LAST_HEIGHT, PAGES_NAME, STORED_HEIGHT, create_script};
use crate::script::{Script, ScriptSource, create_options, list_files, read_file, read_files};

/// Nothing could rebuild the state of this store, as if all nodes pruned.
fn open_pruned_store(script: &Script, disk: &SimulatedDisk) -> Store {
    let mut store = script.open_store(disk).unwrap();
    script.advance_store(&mut store, STORED_HEIGHT);
    prune_store(&store.reader, 0);
    store
}

/// Returns the files whose content the store can write again by itself.
fn list_open_files(disk: &dyn Disk) -> Vec<String> {
    let active_segment = list_files(disk, ".log").pop().unwrap();
    let mut names = list_files(disk, "");
    let closed_prefixes = [
        "segment-",
        "evidence-",
        "headers-",
        "outcomes-",
        "journal.spare",
    ];
    names.retain(|name| {
        *name == active_segment || !closed_prefixes.iter().any(|it| name.starts_with(it))
    });
    names
}

fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    disk.remove_file(name).unwrap();
    disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
}

fn check_files(store: &Store) -> bool {
    FileMonitor::new(store.reader.clone())
        .check_files()
        .unwrap()
}

/// Cuts the power, and checks that the next start finds every vote, block, marker and entry.
fn check_nothing_is_lost(script: &Script, disk: &SimulatedDisk, height: Height) {
    disk.lose_power(&mut Random::new(height));
    let mut store = script.open_store(disk).unwrap();
    assert_eq!(store.reader.get_damage_count(), 0);
    assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
    assert_eq!(
        store.recovered.journal_records.last(),
        Some(&encode(&height))
    );
    assert_eq!(store.executor.ledger().height(), height);
    script.advance_store(&mut store, LAST_HEIGHT);
    assert_eq!(count_lost_entries(script, &store.reader), 0);
}

#[test]
fn every_open_file_is_restored_before_the_next_checkpoint() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let store = open_pruned_store(&script, &disk);
    let names = list_open_files(&disk);
    let prefixes = [
        "journal",
        "identity",
        "checkpoint",
        "history",
        "history-",
        "ids-",
        "index-",
        "permanent-",
        "pruned",
    ];
    for prefix in prefixes {
        assert!(names.iter().any(|it| it.starts_with(prefix)), "{prefix}");
    }
    let expected = read_files(&disk);
    for (index, name) in names.iter().enumerate() {
        disk.remove_file(name).unwrap();
        assert!(check_files(&store));
        assert_eq!(store.reader.get_damage_count(), index as u64 + 1, "{name}");
    }
    assert_eq!(read_files(&disk), expected);
    drop(store);
    check_nothing_is_lost(&script, &disk, STORED_HEIGHT);
}

#[test]
fn later_writes_reach_the_restored_files() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut store = open_pruned_store(&script, &disk);
    for height in STORED_HEIGHT + 1..=STORED_HEIGHT + 6 {
        (list_open_files(&disk).iter()).for_each(|name| disk.remove_file(name).unwrap());
        assert!(check_files(&store));
        script.advance_store(&mut store, height);
    }
    drop(store);
    check_nothing_is_lost(&script, &disk, STORED_HEIGHT + 6);
}

#[test]
fn an_older_copy_that_replaces_a_file_is_set_aside() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut store = open_pruned_store(&script, &disk);
    let old_files = read_files(&disk);
    script.advance_store(&mut store, STORED_HEIGHT + 3);
    let open_names = list_open_files(&disk);
    let old_files = old_files
        .iter()
        .filter(|(name, _)| open_names.contains(name));
    for (name, bytes) in old_files.clone() {
        replace_file(&disk, name, bytes);
    }
    assert!(check_files(&store));
    for (name, bytes) in old_files {
        assert_eq!(&read_file(&disk, &format!("{name}.damaged")), bytes);
    }
    drop(store);
    check_nothing_is_lost(&script, &disk, STORED_HEIGHT + 3);
}

#[test]
fn a_clean_stop_restores_the_files_without_a_check() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let Store {
        writer,
        executor,
        reader,
        ..
    } = open_pruned_store(&script, &disk);
    (list_open_files(&disk).iter()).for_each(|name| disk.remove_file(name).unwrap());
    writer.close().unwrap();
    drop((executor, reader));
    check_nothing_is_lost(&script, &disk, STORED_HEIGHT);
}

#[test]
fn a_crash_during_a_restoration_leaves_the_whole_file_or_none() {
    let script = create_script();
    let image = script.write_disk().copy_image();
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        disk.restore_image(image.clone());
        let store = script.open_store(&disk).unwrap();
        let expected = read_file(&disk, PAGES_NAME);
        disk.remove_file(PAGES_NAME).unwrap();
        disk.sync_directory().unwrap();
        disk.schedule_failure(operation_count);
        let is_restored = check_files(&store);
        drop(store);
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        if is_restored || disk.open_file(PAGES_NAME).is_ok() {
            assert_eq!(read_file(&disk, PAGES_NAME), expected);
        }
        drop(script.open_store(&disk).unwrap());
        assert_eq!(list_files(&disk, ".tmp"), [""; 0]);
        if is_restored {
            return;
        }
    }
}

#[test]
fn a_file_that_is_deleted_just_before_its_rename_is_restored() {
    let script = Script::new(12);
    for name in ["journal", "journal.spare", "checkpoint.tmp"] {
        let disk = FaultyDisk::default();
        let mut store = open_store(&script, &disk).unwrap();
        disk.delete_before_rename(name);
        script.advance_store(&mut store, 12);
        assert_eq!(store.reader.get_damage_count(), 1, "{name}");
        script.verify_disk(&disk.inner).unwrap();
    }
}

#[test]
fn a_file_that_does_not_fit_is_reported_until_it_is_restored() {
    let (script, disk) = (create_script(), FaultyDisk::default());
    let mut store = open_store(&script, &disk).unwrap();
    script.advance_store(&mut store, LAST_HEIGHT);
    let name = list_files(&disk, ".run").remove(0);
    assert!(name.starts_with("history-"));
    disk.remove_file(&name).unwrap();
    disk.set_available_percent(0);
    for _ in 0..2 {
        assert!(!check_files(&store) && store.reader.has_missing_file());
    }
    script.check_reads(&store.reader);
    disk.set_available_percent(50);
    assert!(check_files(&store) && !store.reader.has_missing_file());
    assert_eq!(store.reader.get_damage_count(), 1);
    script.verify_disk(&disk.inner).unwrap();
}

#[test]
fn closed_segments_and_evidence_are_repaired_without_a_scrub_pass() {
    let script = Script::new(30);
    let disk = script.write_disk();
    let store = script.open_store(&disk).unwrap();
    let mut names = list_files(&disk, ".log")[1..4].to_vec();
    names.extend(
        list_files(&disk, ".dat")
            .into_iter()
            .filter(|it| it.starts_with("evidence")),
    );
    names
        .iter()
        .for_each(|name| disk.remove_file(name).unwrap());
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    while check_files(&store) && maintenance.prioritize_awaited_block() {
        if let ScrubStep::Damaged(heights) = maintenance.scrub_next_segment().unwrap() {
            let committee = script.cluster.file.committee();
            (maintenance.repair_blocks(heights, committee, &mut ScriptSource(&script))).unwrap();
        }
        maintenance.resume_pass();
    }
    assert!(store.reader.lacks_history());
    while maintenance.rebuild_history().unwrap() {}
    assert!(!store.reader.lacks_history());
    assert!(names.iter().all(|name| disk.open_file(name).is_ok()));
    script.verify_disk(&disk).unwrap();
}

/// Runs the script on real threads and files, while another thread calls `interfere` and checks the files.
fn run_beside_checks(interfere: impl Fn(&dyn Disk) + Sync) -> u64 {
    let (script, directory) = (create_script(), tempfile::tempdir().unwrap());
    let options = StoreOptions {
        uses_threads: true,
        ..create_options()
    };
    let open = || Store::open_directory(directory.path(), &script.cluster.file, options.clone());
    let mut store = open().unwrap();
    let monitor = FileMonitor::new(store.reader.clone());
    let disk = FileDisk::open(directory.path()).unwrap();
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            for height in 1..=LAST_HEIGHT {
                script.advance_store(&mut store, height);
                if height >= STORED_HEIGHT {
                    prune_store(&store.reader, 2);
                }
            }
        });
        while !worker.is_finished() {
            interfere(&disk);
            assert!(monitor.check_files().unwrap());
        }
    });
    let damage_count = store.reader.get_damage_count();
    drop((store, monitor));
    let store = open().unwrap();
    assert_eq!(store.executor.ledger().height(), LAST_HEIGHT);
    assert_eq!(store.reader.get_damage_count(), 0);
    assert_eq!(list_files(&disk, ".damaged"), [""; 0]);
    damage_count
}

#[test]
fn the_renames_and_removals_of_the_store_itself_are_no_loss() {
    assert_eq!(run_beside_checks(|_| {}), 0);
}

#[test]
fn files_are_restored_while_the_store_writes_them() {
    let damage_count = run_beside_checks(|disk| {
        // A file may be absent at this moment.
        _ = disk.remove_file(PAGES_NAME);
        _ = disk.remove_file("checkpoint");
        _ = disk.remove_file("journal");
    });
    assert!(damage_count > 0);
}
