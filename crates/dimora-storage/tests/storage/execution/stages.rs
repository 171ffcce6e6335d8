//! Execution in stages, and checkpoints that are written while it goes on.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::{Disk, Store, StoreOptions};
use dimora_types::*;

use crate::script::{Script, create_options, flip_bit, list_files};

#[test]
fn a_checkpoint_has_the_history_of_blocks_whose_results_nobody_has_resolved() {
    let script = Script::generate(40, 10, 3600);
    for uses_threads in [false, true] {
        let disk = SimulatedDisk::default();
        let options = StoreOptions {
            uses_threads,
            ..create_options()
        };
        let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
        let preparer = store.executor.get_preparer();
        let preparations: Vec<_> = (script.steps.iter())
            .map(|step| preparer.prepare_block(&step.block))
            .collect();
        let mut results = Vec::new();
        for (height, mut preparation) in (1..).zip(preparations) {
            store.writer.commit(&script.build_group(height)).unwrap();
            results.push(store.executor.apply_block(&mut preparation).unwrap());
            store.executor.finish_block().unwrap();
        }
        store.executor.write_checkpoint().unwrap();

        let reopened = script.open_store(&disk.fork_disk()).unwrap();
        script.check_reads(&reopened.reader);
        for (step, result) in script.steps.iter().zip(results) {
            let executed = result.resolve();
            assert!((executed.outcomes.iter().map(|it| &it.outcome)).eq(&step.outcomes));
        }
    }
}

/// Large blocks are read and sealed on other threads, and small ones are not.
#[test]
fn a_replay_in_stages_reaches_the_same_state_and_stops_at_the_same_damage() {
    let mut script =
        Script::generate_with_sizes(24, |height| if height % 5 == 0 { 3 } else { 400 });
    script.options.checkpoint_transfer_count = 1 << 20;
    let disk = script.write_disk();
    let replay_log = |uses_threads| {
        let options = StoreOptions {
            uses_threads,
            checkpoint_transfer_count: 2000,
            ..create_options()
        };
        let disk = disk.fork_disk();
        for name in ["checkpoint", "checkpoint.copy"] {
            disk.remove_file(name).ok();
        }
        Store::open(Arc::new(disk), &script.cluster.file, options).unwrap()
    };
    let check_state = |store: &Store| {
        let ledger = store.executor.ledger();
        assert_eq!(
            ledger.state_hash(),
            script
                .get_step(ledger.height())
                .certificate
                .header
                .state_hash
        );
        ledger.height()
    };
    let store = replay_log(true);
    assert_eq!(check_state(&store), 24);
    script.check_reads(&store.reader);

    flip_bit(&disk, &list_files(&disk, ".log")[1], 20_000);
    let stores = [false, true].map(replay_log);
    let heights = stores.each_ref().map(check_state);
    assert!(heights[0] == heights[1] && heights[0] < 24, "{heights:?}");
    assert_eq!(stores[1].reader.get_awaited_height(), Some(heights[1] + 1));
}

#[test]
fn a_checkpoint_of_several_megabytes_of_reservations_opens_again() {
    let (cluster, time) = (TestCluster::new(4, 2), Timestamp(1_800_000_000_000));
    let reserve = |id: u128| Transfer {
        is_two_phase: true,
        reference: "r".repeat(140).parse().unwrap(),
        ..Transfer::new(id.into(), BankId(2), Amount(1), Currency::EUR, time)
    };
    let requests = [0..8000, 8000..16_000].map(|ids| {
        let operation = Operation::Transfers(ids.map(reserve).collect());
        cluster.sign_request(Submitter::Bank(BankId(1)), &operation)
    });
    let disk = SimulatedDisk::default();
    let open = || Store::open(Arc::new(disk.clone()), &cluster.file, create_options()).unwrap();
    let mut store = open();
    // The block is not logged, so only the checkpoint can restore its state.
    let block = cluster.build_block(None, time, requests.into());
    let header = store.executor.execute(&block).unwrap().header;
    assert!(store.executor.ledger().encode_snapshot().len() > 2 << 20);
    drop(store);

    let executor = open().executor;
    assert_eq!(executor.ledger().count_pending_transfers(), 16_000);
    assert_eq!(executor.ledger().state_hash(), header.state_hash);
}
