//! Many pending transfers lengthen the interval between checkpoints, and not that of the history or the id log.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::script::{list_files, read_file};

const BLOCK_TRANSFER_COUNT: u64 = 8000;

#[test]
fn history_and_id_log_are_written_between_checkpoints_and_survive_a_power_loss() {
    let (cluster, disk) = (TestCluster::new(4, 2), SimulatedDisk::default());
    let options = StoreOptions {
        uses_threads: false,
        checkpoint_transfer_count: 13 * BLOCK_TRANSFER_COUNT,
        ..StoreOptions::default()
    };
    let open_store =
        || Store::open(Arc::new(disk.clone()), &cluster.file, options.clone()).unwrap();
    let (mut store, time) = (open_store(), Timestamp(1_800_000_000_000));
    let (mut parent, mut earlier_files) = (None::<Arc<Block>>, None);
    let read_files = || {
        let page_name = list_files(&disk, ".pages").remove(0);
        ["checkpoint", "history", &page_name].map(|name| read_file(&disk, name))
    };
    // The first checkpoint follows block 13. From block 25 on, 200,000 transfers are pending.
    for height in 1..=27 {
        let reserve = |index: u64| Transfer {
            is_two_phase: true,
            ..Transfer::new(
                u128::from(index).into(),
                BankId(2),
                Amount(1),
                Currency::EUR,
                time,
            )
        };
        let indexes = height * BLOCK_TRANSFER_COUNT..(height + 1) * BLOCK_TRANSFER_COUNT;
        let operation = Operation::Transfers(indexes.map(reserve).collect());
        let request = cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
        let block = Arc::new(cluster.build_block(parent.as_deref(), time, vec![request]));
        let group = GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        store.executor.execute(&block).unwrap();
        parent = Some(block);
        if height == 14 {
            earlier_files = Some(read_files());
        }
    }
    let [earlier_checkpoint, earlier_history, earlier_pages] = earlier_files.unwrap();
    let [checkpoint, history, pages] = read_files();
    assert!(pages.len() > earlier_pages.len() * 3 / 2);
    assert!(checkpoint == earlier_checkpoint && history != earlier_history);

    let state_hash = store.executor.ledger().state_hash();
    drop(store);
    disk.lose_power(&mut Random::new(1));
    let store = open_store();
    assert_eq!(store.executor.ledger().state_hash(), state_hash);
    let range = HistoryRange {
        bank: BankId(2),
        currency: Currency::EUR,
        first_sequence: 26 * BLOCK_TRANSFER_COUNT,
        entry_count: 2,
    };
    let HistoryPage::Entries(entries) = store.reader.read_history(&range).unwrap() else {
        panic!("the entries around the last write of the history are missing");
    };
    assert_eq!([entries[0].height, entries[1].height], [26, 27]);
    assert_eq!(
        store.reader.read_outcomes(1..28).unwrap().unwrap().len(),
        27
    );
}
