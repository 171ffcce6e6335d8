//! Read errors cost a pruning node no history, although no peer could rebuild it.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::Random;
use dimora_storage::*;
use dimora_types::{BankId, Currency, Height, HistoryRange, View};

use crate::archive::read_errors::finish_scrub_pass;
use crate::faults::device_errors::count_lost_entries;
use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options, list_files};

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
pub fn write_pruned_disk(script: &Script, height: Height) -> FaultyDisk {
    let disk = FaultyDisk::default();
    script.write_certified_blocks(&disk.inner, height);
    let retention = Retention::Prune {
        local_segment_count: 0,
    };
    let maintenance = Maintenance::new(script.open_store(&disk.inner).unwrap().reader, retention);
    assert!(maintenance.unwrap().process_sealed_segments().unwrap());
    disk
}

/// Makes the files whose names start with `prefix` unreadable, which passes every probe. Returns their names.
pub fn start_partial_outage(disk: &FaultyDisk, prefix: &str) -> Vec<String> {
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

/// Executes 60 blocks while the history runs are unreadable, and then ends that outage.
fn merge_history_during_outage(script: &Script) -> (FaultyDisk, Store) {
    let disk = write_pruned_disk(script, 12);
    let mut store = open_store(script, &disk).unwrap();
    let names = start_partial_outage(&disk, "history-");
    script.advance_store(&mut store, 60);
    assert!(store.reader.is_history_incomplete(), "no merge has run");
    (names.iter()).for_each(|name| disk.fail_reads(name, 0));
    (disk, store)
}

#[test]
fn a_merge_in_an_outage_that_passes_every_probe_loses_no_history() {
    let script = Script::generate(60, 40, 3600);
    let (disk, store) = merge_history_during_outage(&script);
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
        crate::history::migration::forget_lost_height(&disk.inner);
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
    let (_disk, store) = merge_history_during_outage(&script);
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
