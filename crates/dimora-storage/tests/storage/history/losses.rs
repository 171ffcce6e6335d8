//! History that is lost is reported, never passes for pruned, and is rebuilt.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::backup::creation::write_backup;
use crate::backup::restore::restore_disk;
use crate::faults::damage::prune_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{
    Script, ScriptSource, create_options, flip_bit, forge_value, list_files, read_file,
};

fn list_history_runs(disk: &SimulatedDisk) -> Vec<String> {
    let mut names = list_files(disk, ".run");
    names.retain(|name| name.starts_with("history"));
    names
}

/// An earlier release did not record it. It is the last field of the history's checkpoint.
pub fn forget_lost_height(disk: &SimulatedDisk) {
    for name in ["history", "history.copy"] {
        forge_value(disk, name, |bytes| {
            *bytes.last_chunk_mut().unwrap() = [0; 8]
        });
    }
}

/// Checks every bound on a pruned entry, and returns the number of bank 1's that the first block bounds.
fn count_pruned_entries(script: &Script, reader: &Reader) -> usize {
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

#[test]
fn blocks_that_a_node_is_fetching_do_not_count_as_pruned() {
    let script = Script::generate(20, 40, 3600);
    let disk = script.write_disk();
    disk.remove_file("segment-000000000001.log").unwrap();
    let store = Store::open(Arc::new(disk), &script.cluster.file, create_options()).unwrap();
    assert!(store.reader.get_first_height() > 1);
    assert_eq!(count_pruned_entries(&script, &store.reader), 0);
}

#[test]
fn a_node_that_does_not_prune_reports_that_it_lacks_its_oldest_blocks() {
    let script = Script::new(20);
    for has_pruned in [false, true] {
        let disk = script.write_disk();
        if has_pruned {
            let reader = script.open_store(&disk).unwrap().reader;
            prune_store(&reader, 2);
            assert!(!reader.lacks_history());
        } else {
            disk.remove_file("segment-000000000001.log").unwrap();
        }
        let reader = script.open_store(&disk).unwrap().reader;
        drop(Maintenance::new(reader.clone(), Retention::KeepAll).unwrap());
        for (height, expected) in [(None, true), (Some(20), !has_pruned), (Some(1), true)] {
            reader.set_oldest_peer_height(height);
            assert_eq!(reader.lacks_history(), expected, "{has_pruned}, {height:?}");
        }
        script.repair_store(&reader);
        assert!(!reader.lacks_history());
    }
}

#[test]
fn a_gap_in_the_log_is_reported_until_it_is_filled() {
    let script = Script::new(20);
    let disk = script.write_disk();
    disk.remove_file(&list_files(&disk, ".log")[2]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    let height = reader.get_damaged_height().unwrap();
    assert!(reader.read_block(height).unwrap().is_none());
    script.repair_store(&reader);
    assert_eq!(reader.get_damaged_height(), None);
}

/// A start opens no older segment, which would take long on a large ledger.
#[test]
fn a_missing_segment_is_reported_from_the_start() {
    let script = Script::new(30);
    let disk = script.write_disk();
    disk.remove_file(&list_files(&disk, ".log")[2]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while !reader.has_scrubbed_all() {
        maintenance.scrub_next_segment().unwrap();
    }
    assert!(
        reader.get_damaged_height().is_some(),
        "the gap is not reported"
    );
}

/// A rebuild saves the history ahead of the checkpoint. The backup restores, since it starts at block 1.
#[test]
fn a_backup_of_a_node_that_has_lost_its_newest_segments_verifies() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 10);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let options = StoreOptions {
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 20);
    script.repair_store(&store.reader);
    drop(store);
    for name in list_files(&disk, ".log").iter().rev().take(2) {
        disk.remove_file(name).unwrap();
    }
    // The node would serve those entries, and nothing proves them.
    disk.remove_file("journal").unwrap();
    let result = script.verify_disk(&disk);
    assert!(matches!(result, Err(VerifyError::WrongHistory { .. })));
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    for checks_every_block in [false, true] {
        let (restored, _) = restore_disk(&script, &backup, checks_every_block).unwrap();
        script.verify_disk(&restored).unwrap();
    }
    let result = script.verify_disk(&backup);
    assert!(
        result.is_ok(),
        "a restorable backup does not verify: {result:?}"
    );
}

/// A restore derives the evidence again, so the file only has to be authentic.
#[test]
fn a_backup_whose_evidence_is_ahead_of_its_log_verifies() {
    let (script, disk) = (Script::new(10), SimulatedDisk::default());
    let name = "evidence-000000000000.dat";
    let bytes = read_file(&script.write_disk(), name);
    script.write_certified_blocks(&disk, 2);
    let file = disk.create_file(name).unwrap();
    file.write_at(0, &bytes).unwrap();
    let is_refused = |disk| matches!(script.verify_disk(disk), Err(VerifyError::WrongEvidence(_)));
    // The node would serve it, and no block records it.
    assert!(is_refused(&disk));
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    script.verify_disk(&restored).unwrap();
    script.verify_disk(&backup).unwrap();

    forge_value(&disk, name, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let forged_backup = SimulatedDisk::default();
    write_backup(&script, &disk, &forged_backup, BackupScope::Full).unwrap();
    assert!(is_refused(&forged_backup));
}

/// Returns blocks of rule version 3, each with one request of bank 1 that pays bank 2.
fn build_bulk_blocks(block_count: u64, transfer_count: u64) -> (TestCluster, Vec<Arc<Block>>) {
    let (mut cluster, mut blocks) = (TestCluster::new(4, 4), Vec::<Arc<Block>>::new());
    cluster.rule_version = RuleVersion::V3;
    for height in 1..=block_count {
        let time = Timestamp(1_800_000_000_000 + height * 1000);
        let create_transfer = |index| {
            let id = TransferId(u128::from(height * transfer_count + index).to_le_bytes());
            Transfer {
                reference: "Ж".repeat(70).parse().unwrap(),
                ..Transfer::new(id, BankId(2), Amount(1), Currency::EUR, time)
            }
        };
        let operation = Operation::Transfers((0..transfer_count).map(create_transfer).collect());
        let request = cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
        let block = cluster.build_block(blocks.last().map(Arc::as_ref), time, vec![request]);
        blocks.push(Arc::new(block));
    }
    (cluster, blocks)
}

/// Commits and executes those of `blocks` that `store` lacks.
fn append_blocks(store: &mut Store, blocks: &[Arc<Block>]) {
    for block in &blocks[store.reader.get_last_height() as usize..] {
        let group = GroupCommit {
            batches: block.batches.clone(),
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        assert!(store.executor.execute_log(block.height()).unwrap());
    }
}

/// A node reads a page in such prefixes, and serves other banks between them.
#[test]
fn the_prefixes_of_a_page_read_each_request_once() {
    let ((cluster, blocks), disk) = (build_bulk_blocks(4, 300), FaultyDisk::default());
    let mut store = Store::open(Arc::new(disk.clone()), &cluster.file, create_options()).unwrap();
    append_blocks(&mut store, &blocks);
    let read_prefix = |first_sequence: u64, min_entry_count: usize| {
        let range = HistoryRange {
            bank: BankId(2),
            currency: Currency::EUR,
            first_sequence,
            entry_count: 1100 - first_sequence as u32,
        };
        match (store.reader).read_history_prefix(&range, |count| count >= min_entry_count) {
            Ok(HistoryPage::Entries(entries)) => entries,
            result => panic!("{result:?}"),
        }
    };
    let expected_entries = read_prefix(100, usize::MAX);
    let initial_bytes = disk.get_read_bytes();
    let (mut entries, mut prefix_count) = (Vec::new(), 0);
    while entries.len() < expected_entries.len() {
        let prefix = read_prefix(100 + entries.len() as u64, 1);
        assert!(prefix.iter().all(|it| it.height == prefix[0].height));
        entries.extend(prefix);
        prefix_count += 1;
    }
    let read_bytes = disk.get_read_bytes() - initial_bytes;
    let log_bytes: usize = blocks.iter().map(|it| encode(&it.batches).len()).sum();
    assert!(read_bytes < 2 * log_bytes, "{read_bytes} of {log_bytes}");
    assert_eq!((prefix_count, entries), (4, expected_entries));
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
    let reader = script.open_store(&disk).unwrap().reader;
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
    prune_store(&reader, 2);
    assert!(reader.get_first_height() < 20 && !reader.is_history_incomplete());
}

/// Otherwise the bound of a lost entry from before the fall would be earlier than that entry.
#[test]
fn a_block_under_slow_clocks_counts_at_its_corrected_time() {
    let (mut script, disk) = (Script::new(0), SimulatedDisk::default());
    script.cluster.rule_version = RuleVersion::V3;
    let (mut store, mut parent) = (script.open_store(&disk).unwrap(), None);
    let get_time = |height: Height| {
        let error_ms = u64::from((21..=25).contains(&height)) * 3_600_000;
        Timestamp(1_800_000_000_000 + height * 1000 - error_ms)
    };
    for height in 1..=40 {
        let block = (script.cluster).build_block(parent.as_ref(), get_time(height), Vec::new());
        store.executor.execute(parent.insert(block)).unwrap();
    }
    assert!(store.reader.correct_time(23, get_time(23)) >= get_time(20));
}

#[test]
fn a_node_remembers_that_it_has_pruned_until_it_has_block_1() {
    let script = Script::generate(30, 40, 3600);
    let disk = script.write_disk();
    let open_reader = || script.open_store(&disk).unwrap().reader;
    // No checkpoint follows.
    prune_store(&open_reader(), 0);
    let reader = open_reader();
    assert!(count_pruned_entries(&script, &reader) > 0);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    (maintenance.repair_blocks(10..reader.get_first_height(), committee, &mut source)).unwrap();
    assert!(reader.has_pruned());
    script.repair_store(&reader);
    drop((reader, maintenance));
    disk.remove_file("segment-000000000001.log").unwrap();
    assert!(!open_reader().has_pruned());
}

#[test]
fn a_restored_node_fetches_what_its_peers_hold_and_then_counts_the_rest_as_pruned() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let snapshot = crate::backup::creation::copy_disk(&script, &disk, BackupScope::Snapshot);
    let reader = script.open_store(&snapshot).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    reader.set_oldest_peer_height(Some(10));
    assert!(!reader.has_pruned());
    let mut steps = std::iter::repeat_with(|| maintenance.scrub_next_segment().unwrap());
    let step = steps.find(|step| !matches!(step, ScrubStep::Intact { .. }));
    // A segment starts with the proposal before it, which a peer must hold too.
    let heights = 11..reader.get_first_height();
    assert_eq!(step, Some(ScrubStep::Damaged(heights.clone())));
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
    assert!(reader.has_pruned());
}

/// An earlier release recorded neither the pruning nor the loss.
#[test]
fn a_hole_that_format_2_has_left_in_a_pruned_history_does_not_pass_for_pruned() {
    let script = Script::generate(60, 40, 3600);
    for has_hole in [false, true] {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 30);
        prune_store(&store.reader, 1);
        script.advance_store(&mut store, 36);
        if has_hole {
            flip_bit(&disk, &list_history_runs(&disk).pop().unwrap(), 70);
        }
        script.advance_store(&mut store, 60);
        drop(store);
        disk.remove_file("pruned").unwrap();
        forget_lost_height(&disk);
        // The second start follows a kill, and finds the marker.
        for _ in 0..2 {
            let reader = script.open_store(&disk).unwrap().reader;
            prune_store(&reader, 100);
            assert_eq!(reader.is_history_incomplete(), has_hole);
            assert!(has_hole || count_pruned_entries(&script, &reader) > 0);
        }
    }
}

/// The damaged run is so small that it holds nothing but the oldest stored chunk of an account.
#[test]
fn oldest_chunks_that_format_2_has_lost_do_not_pass_for_pruned() {
    let script = Script::generate(60, 8, 3600);
    for (run_index, pruned_count) in (1..5).flat_map(|it| [(1, it), (2, it)]) {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 15);
        flip_bit(&disk, &list_history_runs(&disk)[run_index], 70);
        script.advance_store(&mut store, 60);
        drop(store);
        for name in &list_files(&disk, ".log")[..pruned_count] {
            disk.remove_file(name).unwrap();
        }
        forget_lost_height(&disk);
        let reader = script.open_store(&disk).unwrap().reader;
        prune_store(&reader, 100);
        count_pruned_entries(&script, &reader);
    }
}

/// The accounts get 64 entries each, and no later one shows that those are pruned.
#[test]
fn a_pruned_chunk_is_bounded_by_the_newest_merge_and_by_the_upgrade() {
    for (last_height, upgrade_height) in [(6, 100), (30, 12), (30, 100)] {
        let (mut cluster, disk) = (TestCluster::new(4, 4), SimulatedDisk::default());
        let mut store = Store::open(Arc::new(disk), &cluster.file, create_options()).unwrap();
        let mut parent: Option<Arc<Block>> = None;
        for height in 1..=last_height {
            cluster.rule_version = match height < upgrade_height {
                true => RuleVersion::V2,
                false => RuleVersion::V3,
            };
            let time = Timestamp(1_800_000_000_000 + height * 1000);
            let [payer, payee] = if height == 1 { [3, 4] } else { [1, 2] }.map(BankId);
            let create_transfer = |index| {
                let id = TransferId(u128::from(height * 64 + index).to_le_bytes());
                Transfer::new(id, payee, Amount(1), Currency::EUR, time)
            };
            let operation = Operation::Transfers((0..64).map(create_transfer).collect());
            let request = cluster.sign_request(Submitter::Bank(payer), &operation);
            let block = Arc::new(cluster.build_block(parent.as_deref(), time, vec![request]));
            let group = GroupCommit {
                batches: block.batches.clone(),
                blocks: vec![block.clone()],
                ..GroupCommit::default()
            };
            store.writer.commit(&group).unwrap();
            store.executor.execute(parent.insert(block)).unwrap();
            if height == 5 {
                prune_store(&store.reader, 0);
            }
        }
        let bound = store
            .reader
            .bound_pruned_entry(BankId(4), Currency::EUR, 64);
        let bound = bound.unwrap().expect("a search by date is refused");
        match (last_height, upgrade_height) {
            (6, _) => assert_eq!(bound, store.reader.get_first_height()),
            (_, 12) => assert_eq!(bound, upgrade_height),
            _ => assert!((13..last_height).contains(&bound), "{bound}"),
        }
    }
}

/// An earlier release did not rebuild the history of the blocks that it fetched again.
#[test]
fn blocks_that_format_2_has_pruned_and_fetched_again_do_not_pass_for_pruned() {
    let (script, disk) = (Script::generate(60, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 50);
    prune_store(&store.reader, 0);
    script.advance_store(&mut store, 60);
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
    let heights = 10..store.reader.get_first_height();
    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
    drop((store, maintenance));
    disk.remove_file("pruned").unwrap();
    forget_lost_height(&disk);
    let reader = script.open_store(&disk).unwrap().reader;
    prune_store(&reader, 100);
    count_pruned_entries(&script, &reader);
    assert!(reader.is_history_incomplete());
}

#[test]
fn damage_that_a_query_meets_is_repaired_next() {
    let script = Script::generate(20, 40, 3600);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let name = "segment-000000000001.log";
    disk.open_file(name).unwrap().set_size(200).unwrap();
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 1,
    };
    assert!(!maintenance.prioritize_awaited_block());
    assert_eq!(
        reader.read_history(&range).unwrap(),
        HistoryPage::Unavailable
    );
    assert!(maintenance.prioritize_awaited_block());
    let step = maintenance.scrub_next_segment().unwrap();
    assert!(matches!(step, ScrubStep::Damaged(heights) if heights.start == 1));
    // If no peer has the blocks, queries must not keep the scrub from its pass.
    reader.read_history(&range).unwrap();
    assert!(!maintenance.prioritize_awaited_block());
}

/// Does what a node does between the steps of a pass, and returns true after a repair.
fn repair_awaited_block(script: &Script, maintenance: &mut Maintenance) -> bool {
    let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(script));
    let is_repaired = maintenance.prioritize_awaited_block()
        && matches!(maintenance.scrub_next_segment().unwrap(), ScrubStep::Damaged(heights)
            if maintenance.repair_blocks(heights.clone(), committee, &mut source).is_ok());
    maintenance.resume_pass();
    is_repaired
}

fn truncate_segment(disk: &SimulatedDisk, index: usize, size_bytes: u64) -> u64 {
    let name = list_files(disk, ".log").remove(index);
    disk.open_file(&name).unwrap().set_size(size_bytes).unwrap();
    name[8..20].parse().unwrap()
}

#[test]
fn an_awaited_block_is_repaired_although_the_next_segments_have_lost_their_start() {
    let script = Script::new(30);
    let disk = script.write_disk();
    for (index, size_bytes) in [(1, 1000), (2, 20), (3, 60)] {
        truncate_segment(&disk, index, size_bytes);
    }
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }
    let mut store = script.open_store(&disk).unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    while !store.executor.execute_log(30).unwrap() {
        assert!(repair_awaited_block(&script, &mut maintenance));
    }
    script.check_reads(&store.reader);
}

#[test]
fn a_pass_skips_no_segment_after_a_repair_out_of_turn() {
    let script = Script::new(30);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    // It saves the tables, without which a read takes the blocks for absent.
    script.repair_store(&reader);
    let heights = [0, 2].map(|index| truncate_segment(&disk, index, 400));
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    maintenance.scrub_next_segment().unwrap();
    assert!(reader.read_block(heights[0]).unwrap().is_none());
    assert!(repair_awaited_block(&script, &mut maintenance));
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert_eq!(reader.get_damaged_height(), Some(heights[1]));
}

#[test]
fn damage_that_the_rebuild_meets_is_repaired_next() {
    let script = Script::new(30);
    let disk = script.write_disk();
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let reader = script.open_store(&disk).unwrap().reader;
    truncate_segment(&disk, 2, 400);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.rebuild_history().unwrap() {}
    assert!(repair_awaited_block(&script, &mut maintenance));
    while maintenance.rebuild_history().unwrap() {}
    script.check_reads(&reader);
}

#[test]
fn a_pruning_node_fetches_block_1_although_its_oldest_segment_has_lost_its_start() {
    let script = Script::new(30);
    let disk = script.write_disk();
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    truncate_segment(&disk, 0, 20);
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }
    let mut store = script.open_store(&disk).unwrap();
    let retention = Retention::Prune {
        local_segment_count: 2,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    while !store.executor.execute_log(30).unwrap() {
        assert!(repair_awaited_block(&script, &mut maintenance));
    }
}

fn truncate_id_runs(disk: &SimulatedDisk) {
    for name in list_files(disk, ".run")
        .iter()
        .filter(|it| it.starts_with("index"))
    {
        disk.open_file(name).unwrap().set_size(64).unwrap();
    }
}

#[test]
fn damage_that_a_running_node_meets_in_its_id_index_is_counted() {
    let (script, disk) = (Script::generate(40, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 20);
    truncate_id_runs(&disk);
    script.advance_store(&mut store, 40);
    assert_eq!(store.reader.get_damage_count(), 1);
}

#[test]
fn a_stop_ends_the_build_of_an_id_index_and_the_next_start_completes_it() {
    let script = Script::generate(40, 40, 3600);
    for check_count in [0, 1, 3] {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 20);
        truncate_id_runs(&disk);
        let counter = AtomicUsize::new(0);
        (store.executor)
            .set_cancellation(move || counter.fetch_add(1, Ordering::Relaxed) >= check_count);
        let result = (21..=40).try_for_each(|height| {
            store.writer.commit(&script.build_group(height))?;
            script.execute_block(&mut store, height)
        });
        assert!(matches!(result, Err(StorageError::Cancelled)), "{result:?}");
        store.writer.close().unwrap();
        drop(store.executor);
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, 40);
        script.check_reads(&store.reader);
        script.verify_disk(&disk).unwrap();
    }
}
