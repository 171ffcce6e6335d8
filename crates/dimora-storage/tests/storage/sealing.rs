//! A block that is sealed on the second thread gives the same results as one that is sealed in place.

use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};

use dimora_sim::SimulatedDisk;
use dimora_storage::{Disk, Store, StoreOptions};
use dimora_types::Height;

use crate::script::{Script, create_options, list_files};

const TRANSFERS_PER_REQUEST: u64 = 300;

/// A checkpoint follows about every fourth block.
fn open_store(script: &Script, disk: &SimulatedDisk) -> Store {
    let options = StoreOptions {
        uses_threads: true,
        segment_bytes: 1 << 20,
        checkpoint_transfer_count: 8 * TRANSFERS_PER_REQUEST,
        id_memtable_record_count: 2000,
        id_filter_bytes: 1 << 16,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap()
}

/// Executes as a node with a backlog does. Returns the number of blocks that another thread sealed.
fn execute_queue(script: &Script, store: &mut Store, heights: RangeInclusive<Height>) -> usize {
    let (sender, results) = mpsc::channel();
    for height in heights.clone() {
        store.writer.commit(&script.build_group(height)).unwrap();
        (store
            .executor
            .apply_block(&script.get_step(height).block, height % 7 != 0))
        .unwrap();
        let sender = sender.clone();
        let deliver = move |executed| {
            sender
                .send((executed, std::thread::current().id()))
                .unwrap()
        };
        (store.executor.deliver_block(deliver)).unwrap();
        store.executor.finish_block().unwrap();
    }
    drop(sender);
    let (blocks, threads): (Vec<_>, Vec<_>) = results.iter().unzip();
    let expected = heights.map(|height| script.get_step(height).certificate.header);
    assert_eq!(
        Vec::from_iter(blocks.iter().map(|it| it.header)),
        Vec::from_iter(expected)
    );
    (threads
        .iter()
        .filter(|id| **id != std::thread::current().id()))
    .count()
}

#[test]
fn headers_arrive_in_order_across_upgrades_checkpoints_and_restarts() {
    for script in [
        Script::generate(40, TRANSFERS_PER_REQUEST, 3600),
        Script::generate_undated(40, TRANSFERS_PER_REQUEST),
    ] {
        let disk = SimulatedDisk::default();
        for heights in [1..=19, 20..=40] {
            let mut store = open_store(&script, &disk);
            assert!(execute_queue(&script, &mut store, heights) > 10);
        }
        assert!(!list_files(&disk, "checkpoint").is_empty());
        script.check_reads(&open_store(&script, &disk).reader);
    }
}

#[test]
fn a_checkpoint_covers_a_block_that_was_applied_and_not_delivered() {
    let (script, disk) = (
        Script::generate_undated(6, TRANSFERS_PER_REQUEST),
        SimulatedDisk::default(),
    );
    let mut store = open_store(&script, &disk);
    execute_queue(&script, &mut store, 1..=5);
    store.writer.commit(&script.build_group(6)).unwrap();
    let step = script.get_step(6);
    store.executor.apply_block(&step.block, true).unwrap();
    store.executor.write_checkpoint().unwrap();
    drop(store);
    let store = open_store(&script, &disk);
    assert_eq!(
        store.executor.ledger().state_hash(),
        step.certificate.header.state_hash
    );
    script.check_reads(&store.reader);
}

#[test]
fn damage_that_a_queued_block_meets_changes_no_result() {
    let (script, disk) = (
        Script::generate(20, TRANSFERS_PER_REQUEST, 3600),
        SimulatedDisk::default(),
    );
    let mut store = open_store(&script, &disk);
    execute_queue(&script, &mut store, 1..=10);
    store.executor.write_checkpoint().unwrap();
    execute_queue(&script, &mut store, 11..=11);
    for name in list_files(&disk, ".pages") {
        disk.open_file(&name).unwrap().set_size(100).unwrap();
    }
    execute_queue(&script, &mut store, 12..=20);
    script.check_reads(&store.reader);
}
