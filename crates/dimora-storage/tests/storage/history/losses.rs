//! History that is lost is reported, never passes for pruned, and is rebuilt.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faults::damage::prune_store;
use crate::faulty_disk::FaultyDisk;
use crate::history::migration::forget_lost_height;
use crate::history::queries::append_blocks;
use crate::history::queries::build_bulk_blocks;
use crate::script::{Script, create_options, flip_bit, list_files};

pub fn list_history_runs(disk: &SimulatedDisk) -> Vec<String> {
    let mut names = list_files(disk, ".run");
    names.retain(|name| name.starts_with("history"));
    names
}

/// Checks every bound on a pruned entry, and returns the number of bank 1's that the first block bounds.
pub fn count_pruned_entries(script: &Script, reader: &Reader) -> usize {
    let mut count = 0;
    for (&(bank, currency), entries) in &script.model.entries {
        for entry in entries {
            let bound = (reader.bound_pruned_entry(bank, currency, entry.sequence)).unwrap();
            let is_pruned = bound == Some(reader.get_first_height());
            assert!(
                bound.is_none_or(|height| entry.height <= height),
                "a lost entry passes for pruned"
            );
            count += usize::from(is_pruned && bank == BankId(1));
        }
    }
    count
}

#[test]
fn a_merge_that_drops_damaged_entries_has_them_rebuilt() {
    let (script, disk) = (Script::generate(40, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 6);
    let name = list_history_runs(&disk).remove(0);
    flip_bit(&disk, &name, 70);
    script.advance_store(&mut store, 40);
    assert!(
        !list_history_runs(&disk).contains(&name),
        "no merge has run"
    );
    assert!(store.reader.is_history_incomplete());
    assert_eq!(count_pruned_entries(&script, &store.reader), 0);
    drop(store);

    forget_lost_height(&disk);
    let result = script.verify_disk(&disk);
    assert!(matches!(result, Err(VerifyError::WrongHistory { .. })));
    let reader = script.open_store(&disk).unwrap().reader;
    assert!(reader.is_history_incomplete());
    script.repair_store(&reader);
    script.check_reads(&reader);
}

#[test]
fn the_scrub_finds_a_damaged_history_run_and_a_damaged_id_log() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 20);
    for name in [
        list_history_runs(&disk).remove(0),
        list_files(&disk, ".pages").remove(0),
    ] {
        flip_bit(&disk, &name, 70);
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
        let list_problems = || {
            [
                store.reader.is_history_incomplete(),
                store.reader.is_id_log_damaged(),
            ]
        };
        assert_eq!(
            list_problems(),
            [name.ends_with(".run"), name.ends_with(".pages")]
        );
        assert!(store.reader.get_damage_count() > 0);
        while maintenance.rebuild_history().unwrap() {}
        assert_eq!(list_problems(), [false; 2]);
        script.verify_disk(&disk).unwrap();
    }
    script.advance_store(&mut store, 30);
    script.check_reads(&store.reader);
}

#[test]
fn the_rebuild_repairs_the_header_and_the_end_of_a_file_of_the_id_log() {
    let script = Script::generate(30, 40, 3600);
    for size_bytes in [None, Some(30), Some(100)] {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 20);
        let name = list_files(&disk, ".pages").remove(0);
        match size_bytes {
            Some(size_bytes) => disk.open_file(&name).unwrap().set_size(size_bytes).unwrap(),
            None => flip_bit(&disk, &name, 46),
        }
        script.repair_store(&store.reader);
        assert!(store.reader.get_damage_count() > 0);
        assert!(!store.reader.is_id_log_damaged(), "{size_bytes:?}");
        script.advance_store(&mut store, 30);
        drop(store);
        script.verify_disk(&disk).unwrap();
        assert_eq!(
            script.open_store(&disk).unwrap().reader.get_damage_count(),
            0
        );
    }
}

#[test]
fn a_node_that_stops_pruning_regains_its_history() {
    let (script, disk) = (Script::generate(40, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 36);
    prune_store(&store.reader, 0);
    script.advance_store(&mut store, 40);
    drop(store);
    let reader = script.open_store(&disk).unwrap().reader;
    assert!(!reader.is_history_incomplete() && count_pruned_entries(&script, &reader) > 0);
    script.repair_store(&reader);
    script.check_reads(&reader);
}

/// The history ignores the entries that it has counted, so the lost blocks do not bring them back.
#[test]
fn a_loss_covers_a_damaged_run_that_is_ahead_of_the_log() {
    let (cluster, blocks) = build_bulk_blocks(7, 64);
    for start_count in [1, 2] {
        let disk = SimulatedDisk::default();
        let open_store = || Store::open(Arc::new(disk.clone()), &cluster.file, create_options());
        let mut store = open_store().unwrap();
        append_blocks(&mut store, &blocks);
        store.executor.write_checkpoint().unwrap();
        drop(store);
        let segment_names = list_files(&disk, ".log").into_iter().skip(3);
        for name in segment_names.chain(list_history_runs(&disk)) {
            disk.remove_file(&name).unwrap();
        }
        for name in ["checkpoint", "checkpoint.copy"] {
            disk.remove_file(name).unwrap();
        }
        (1..start_count).for_each(|_| drop(open_store().unwrap()));
        let mut store = open_store().unwrap();
        assert!(store.reader.get_last_height() < 7);
        append_blocks(&mut store, &blocks);
        let bound = (store.reader).bound_lost_entry(BankId(2), Currency::EUR, 7 * 64);
        assert_eq!(bound.unwrap(), Some(7), "the bound precedes the entry");
    }
}

/// A search by time passes missing entries by those bounds.
#[test]
fn every_lost_entry_has_a_bound_that_is_not_older() {
    let script = Script::generate(44, 40, 3600);
    for damaged_prefix in ["history", "history-"] {
        let disk = SimulatedDisk::default();
        script.write_certified_blocks(&disk, 30);
        prune_store(&script.open_store(&disk).unwrap().reader, 4);
        let mut names = list_files(&disk, "");
        names.retain(|name| name.starts_with(damaged_prefix));
        for name in names.iter().take(3) {
            let file = disk.open_file(name).unwrap();
            let bytes = vec![0xff; file.get_size().unwrap() as usize - 64];
            file.write_at(64, &bytes).unwrap();
        }
        let mut store = script.open_store(&disk).unwrap();
        let reader = store.reader.clone();
        let list_bounds = || {
            let mut bounds = Vec::new();
            for (&(bank, currency), entries) in &script.model.entries {
                for entry in entries.iter().filter(|it| it.height <= 30).step_by(7) {
                    let range = HistoryRange {
                        bank,
                        currency,
                        first_sequence: entry.sequence,
                        entry_count: 1,
                    };
                    if reader.read_history(&range).unwrap() == HistoryPage::Unavailable {
                        let bound = reader
                            .bound_lost_entry(bank, currency, entry.sequence)
                            .unwrap();
                        let bound = bound.expect("a lost entry has no bound");
                        assert!(entry.height <= bound, "a statement could omit {entry:?}");
                        bounds.push((entry.height, bound));
                    }
                }
            }
            bounds
        };
        let bounds = list_bounds();
        assert!(bounds.iter().any(|it| it.0 > reader.get_first_height()));
        assert!(bounds.iter().all(|it| it.1 <= 30));
        script.advance_store(&mut store, 44);
        assert!(!list_bounds().is_empty());
    }
}

/// Otherwise each query would move the bound that it has just answered.
#[test]
fn a_query_records_a_loss_only_up_to_the_damaged_run() {
    let (script, disk) = (Script::generate(20, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    let full_disk = FaultyDisk::new(disk.clone());
    let store = Store::open(
        Arc::new(full_disk.clone()),
        &script.cluster.file,
        script.options.clone(),
    );
    let reader = store.unwrap().reader;
    let file = disk.open_file(&list_history_runs(&disk)[0]).unwrap();
    let bytes = vec![0xff; file.get_size().unwrap() as usize - 64];
    file.write_at(64, &bytes).unwrap();
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 1,
    };
    assert_eq!(
        reader.read_history(&range).unwrap(),
        HistoryPage::Unavailable
    );
    assert!(reader.is_history_incomplete());
    // Otherwise pruning would wait for the rebuild.
    full_disk.set_available_percent(4);
    prune_store(&reader, 2);
    assert!(reader.get_first_height() < 20 && !reader.is_history_incomplete());
}
