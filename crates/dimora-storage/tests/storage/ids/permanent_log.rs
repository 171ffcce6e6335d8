//! The permanent log keeps every marker through restarts, damage, pruning and copies.
//!
//! Each executed block is compared with an in-memory ledger, so a false "absent" fails the test.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{ConflictReason, Height, Outcome, TransferStatus};

use crate::backup::creation::{copy_disk, write_backup};
use crate::backup::restore::restore_disk;
use crate::faults::damage::prune_store;
use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::ids::id_window::forge_first_id;
use crate::script::{Script, create_options, flip_bit, list_files, read_file};

pub const STORED_HEIGHT: Height = 30;
pub const LAST_HEIGHT: Height = 45;
pub const PAGES_NAME: &str = "permanent-000000000000.pages";

pub fn create_script() -> Script {
    Script::generate_undated(LAST_HEIGHT, 20)
}

pub fn write_disk(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, STORED_HEIGHT);
    // This removes the runs that a merge has written since the last checkpoint.
    (script
        .open_store(&disk)
        .unwrap()
        .executor
        .write_checkpoint())
    .unwrap();
    disk
}

pub fn write_pruned_disk(script: &Script) -> SimulatedDisk {
    let disk = write_disk(script);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    disk
}

fn list_runs(disk: &dyn Disk, prefix: &str) -> Vec<String> {
    let mut names = list_files(disk, ".run");
    names.retain(|name| name.starts_with(prefix));
    assert!(!names.is_empty(), "no run starts with {prefix}");
    names
}

/// A start verifies no file, so that a lookup meets the damage.
pub fn open_unverified(script: &Script, disk: &SimulatedDisk) -> Store {
    let options = StoreOptions {
        startup_verification_bytes: 0,
        id_filter_bytes: 0,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap()
}

#[test]
fn markers_outlive_the_id_window_and_every_restart() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let outcomes = (script.steps[STORED_HEIGHT as usize..].iter()).flat_map(|it| &it.outcomes);
    let results = outcomes.flat_map(|outcome| match outcome {
        Outcome::Transfers(results) => &results[..],
        _ => &[],
    });
    let is_from_marker = |status| {
        matches!(
            status,
            TransferStatus::CheckConflict(ConflictReason::IdReused, _)
        )
    };
    let marker_count = results.filter(|it| is_from_marker(it.status)).count();
    assert!(
        marker_count > 30,
        "{marker_count} repeats meet only a marker"
    );
    for height in 1..=LAST_HEIGHT {
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, height);
        assert_eq!(store.reader.get_damage_count(), 0);
    }
    script.verify_disk(&disk).unwrap();
}

#[test]
fn dated_transfers_write_no_file_of_the_permanent_log() {
    let names = list_files(&Script::generate(30, 40, 3600).write_disk(), "");
    assert!(!names.iter().any(|name| name.starts_with("permanent")));
}

#[test]
fn damage_to_any_file_of_the_permanent_log_hides_no_marker() {
    let script = create_script();
    let disk = write_disk(&script);
    let image = disk.copy_image();
    let mut names = list_runs(&disk, "permanent-");
    names.push(PAGES_NAME.to_owned());
    for name in names {
        disk.restore_image(image.clone());
        let size = read_file(&disk, &name).len();
        let damages: [&dyn Fn(); 7] = [
            &|| flip_bit(&disk, &name, 20),
            &|| flip_bit(&disk, &name, 70),
            &|| flip_bit(&disk, &name, size / 2),
            &|| flip_bit(&disk, &name, size - 1),
            &|| disk.open_file(&name).unwrap().set_size(0).unwrap(),
            &|| (disk.open_file(&name).unwrap().set_size(size as u64 / 2)).unwrap(),
            &|| disk.remove_file(&name).unwrap(),
        ];
        for damage_file in damages {
            disk.restore_image(image.clone());
            damage_file();
            let mut store = script.open_store(&disk).unwrap();
            assert!(store.reader.get_damage_count() > 0, "{name}");
            script.advance_store(&mut store, LAST_HEIGHT);
            drop(store);
            script.verify_disk(&disk).expect(&name);

            disk.restore_image(image.clone());
            damage_file();
            script.advance_store(&mut open_unverified(&script, &disk), LAST_HEIGHT);
        }
    }
}

#[test]
fn an_unreadable_sector_hides_no_marker() {
    let script = create_script();
    let disk = FaultyDisk::new(write_disk(&script));
    let mut store = open_store(&script, &disk).unwrap();
    disk.mark_unreadable(PAGES_NAME, 1000);
    script.advance_store(&mut store, LAST_HEIGHT);
    assert!(store.reader.get_damage_count() > 0);
}

#[test]
fn intact_pages_of_another_ledger_hide_no_marker() {
    let script = create_script();
    let disk = write_disk(&script);
    let fork = Script::generate_undated(STORED_HEIGHT, 25).write_disk();
    let mut bytes = read_file(&fork, PAGES_NAME);
    bytes.truncate(read_file(&disk, PAGES_NAME).len());
    let file = disk.open_file(PAGES_NAME).unwrap();
    file.write_at(0, &bytes).unwrap();
    let mut store = open_unverified(&script, &disk);
    script.advance_store(&mut store, LAST_HEIGHT);
    assert!(store.reader.get_damage_count() > 0);
}

#[test]
fn a_pruning_node_rebuilds_only_the_damaged_index() {
    let script = create_script();
    for (damaged_prefix, intact_prefix) in [("permanent-", "index-"), ("index-", "permanent-")] {
        let disk = write_pruned_disk(&script);
        let intact_names = list_runs(&disk, intact_prefix);
        let read_runs = || {
            intact_names
                .iter()
                .map(|it| read_file(&disk, it))
                .collect::<Vec<_>>()
        };
        let intact_runs = read_runs();
        flip_bit(&disk, &list_runs(&disk, damaged_prefix)[0], 70);
        let mut store = script.open_store(&disk).unwrap();
        assert_eq!(store.reader.get_damage_count(), 1);
        assert_eq!(read_runs(), intact_runs);
        script.advance_store(&mut store, LAST_HEIGHT);
    }
}

#[test]
fn a_running_node_rebuilds_both_indexes_within_one_block() {
    const SUMMARY_POINTER: usize = 56;
    const FIRST_ENTRIES_POINTER: usize = 112;
    let script = create_script();
    let disk = write_pruned_disk(&script);
    let mut store = open_unverified(&script, &disk);
    for name in [list_runs(&disk, "index-"), list_runs(&disk, "permanent-")].concat() {
        // Only the entries are erased, since opening an index would find damage in its filters.
        let bytes = read_file(&disk, &name);
        let read_offset = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().unwrap());
        let start = read_offset(FIRST_ENTRIES_POINTER);
        let end = Some(read_offset(SUMMARY_POINTER)).filter(|it| *it > 0);
        let zeros = vec![0; (end.unwrap_or(bytes.len() as u64) - start) as usize];
        assert!(start > 0, "the first bucket of {name} is empty");
        disk.open_file(&name)
            .unwrap()
            .write_at(start, &zeros)
            .unwrap();
    }
    script.advance_store(&mut store, STORED_HEIGHT + 1);
    assert_eq!(store.reader.get_damage_count(), 2);
    script.advance_store(&mut store, LAST_HEIGHT);
}

#[test]
fn the_scrub_finds_a_damaged_page_and_the_rebuild_replaces_it() {
    let script = create_script();
    let disk = write_disk(&script);
    let store = script.open_store(&disk).unwrap();
    let expected = read_file(&disk, PAGES_NAME);
    flip_bit(&disk, PAGES_NAME, 5000);
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert!(store.reader.is_id_log_damaged());
    while maintenance.rebuild_history().unwrap() {}
    assert!(!store.reader.is_id_log_damaged());
    assert_eq!(read_file(&disk, PAGES_NAME), expected);
}

#[test]
fn every_kind_of_backup_restores_the_markers() {
    let script = create_script();
    for disk in [write_disk(&script), write_pruned_disk(&script)] {
        for scope in [BackupScope::Full, BackupScope::Snapshot] {
            let backup = copy_disk(&script, &disk, scope);
            assert_eq!(read_file(&backup, PAGES_NAME), read_file(&disk, PAGES_NAME));
            for checks_every_block in [false, true] {
                let (restored, _) = restore_disk(&script, &backup, checks_every_block).unwrap();
                script.advance_store(&mut script.open_store(&restored).unwrap(), LAST_HEIGHT);
            }
        }
    }
}

#[test]
fn a_repeated_backup_takes_the_new_markers() {
    let script = create_script();
    let disk = write_disk(&script);
    let backup = copy_disk(&script, &disk, BackupScope::Snapshot);
    script.write_certified_blocks(&disk, LAST_HEIGHT - 5);
    write_backup(&script, &disk, &backup, BackupScope::Snapshot).unwrap();
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    script.advance_store(&mut script.open_store(&restored).unwrap(), LAST_HEIGHT);
}

#[test]
fn a_snapshot_with_a_forged_or_missing_marker_is_refused() {
    let script = create_script();
    let snapshot = copy_disk(&script, &write_disk(&script), BackupScope::Snapshot);
    let image = snapshot.copy_image();
    let forgeries: [&dyn Fn(); 2] = [&|| forge_first_id(&snapshot, PAGES_NAME), &|| {
        snapshot.remove_file(PAGES_NAME).unwrap()
    }];
    for forge in forgeries {
        snapshot.restore_image(image.clone());
        forge();
        let errors = [
            script.verify_disk(&snapshot).unwrap_err().to_string(),
            (restore_disk(&script, &snapshot, true).err().unwrap()).to_string(),
            script.open_store(&snapshot).err().unwrap().to_string(),
        ];
        assert!(
            errors.iter().all(|it| it.contains(PAGES_NAME)),
            "{errors:?}"
        );
    }
}

#[test]
fn no_snapshot_is_made_of_a_damaged_permanent_log() {
    let script = create_script();
    let (disk, target) = (write_disk(&script), SimulatedDisk::default());
    flip_bit(&disk, PAGES_NAME, 5000);
    let error = write_backup(&script, &disk, &target, BackupScope::Snapshot).unwrap_err();
    assert!(error.to_string().contains(PAGES_NAME), "{error}");
}
