//! The damaged segment that a query or execution needs is repaired first.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faults::damage::prune_store;
use crate::script::{Script, ScriptSource, flip_bit, list_files};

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
