//! History that format 2 has lost does not pass for pruned after the migration.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faults::damage::prune_store;
use crate::history::losses::count_pruned_entries;
use crate::history::losses::list_history_runs;
use crate::script::{Script, ScriptSource, create_options, flip_bit, forge_value, list_files};

/// An earlier release did not record it. It is the last field of the history's checkpoint.
pub fn forget_lost_height(disk: &SimulatedDisk) {
    for name in ["history", "history.copy"] {
        forge_value(disk, name, |bytes| {
            *bytes.last_chunk_mut().unwrap() = [0; 8]
        });
    }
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
