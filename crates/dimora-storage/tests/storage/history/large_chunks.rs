//! The end of a reservation is stored as whole entries, so its chunks are 15 times as large as others.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{list_files, read_file};

const BLOCK_TRANSFER_COUNT: u128 = 4000;

/// A merge holds one such read of each of its inputs.
#[test]
fn run_of_large_chunks_is_read_in_small_parts() {
    let (cluster, inner) = (TestCluster::new(4, 2), SimulatedDisk::default());
    let disk = Arc::new(FaultyDisk::new(inner.clone()));
    let options = StoreOptions {
        uses_threads: false,
        ..StoreOptions::default()
    };
    let open_store = || Store::open(disk.clone(), &cluster.file, options.clone()).unwrap();
    let (mut store, time) = (open_store(), Timestamp(1_800_000_000_000));
    let (payer, payee, mut parent) = (BankId(1), BankId(2), None::<Arc<Block>>);
    for number in 1..=12 {
        let ids = (number * BLOCK_TRANSFER_COUNT..(number + 1) * BLOCK_TRANSFER_COUNT)
            .map(TransferId::from);
        let reservations = ids.clone().map(|id| Transfer {
            is_two_phase: true,
            ..Transfer::new(id, payee, Amount(1), Currency::EUR, time)
        });
        let resolutions = ids.map(|id| Resolution {
            key: TransferKey { payer, id },
            decision: Decision::Accept,
            created_at: time,
        });
        let operations = [
            (payer, Operation::Transfers(reservations.collect())),
            (payee, Operation::Resolve(resolutions.collect())),
        ];
        let requests =
            operations.map(|(bank, it)| cluster.sign_request(Submitter::Bank(bank), &it));
        let block = Arc::new(cluster.build_block(parent.as_deref(), time, requests.into()));
        let group = GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        store.executor.execute(&block).unwrap();
        parent = Some(block);
    }
    store.executor.write_checkpoint().unwrap();
    drop(store);

    // A start reads the newest runs.
    assert!(!open_store().reader.is_history_incomplete());
    let is_history_run = |name: &String| name.starts_with("history-");
    let name = (list_files(&inner, ".run").into_iter().find(is_history_run)).unwrap();
    assert!(read_file(&inner, &name).len() > 6 << 20);
    let max_read_bytes = disk.get_max_read_bytes(&name);
    assert!(
        (1 << 20..3 << 20).contains(&max_read_bytes),
        "{max_read_bytes}"
    );
}
