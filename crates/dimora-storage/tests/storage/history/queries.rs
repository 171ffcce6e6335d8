//! The cost of a page of entries, and the time at which an entry counts.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options};

/// Returns blocks of rule version 3, each with one request of bank 1 that pays bank 2.
pub fn build_bulk_blocks(block_count: u64, transfer_count: u64) -> (TestCluster, Vec<Arc<Block>>) {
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
pub fn append_blocks(store: &mut Store, blocks: &[Arc<Block>]) {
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
