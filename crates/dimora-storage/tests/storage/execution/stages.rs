//! Execution in stages, and checkpoints that are written while it goes on.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::{Store, StoreOptions};
use dimora_types::*;

use crate::script::{Script, create_options};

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
