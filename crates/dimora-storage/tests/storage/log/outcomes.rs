//! The outcome log survives crashes and damage, and a reader detects any change to a block's content.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::{BlockRecord, Reader, SenderCache, Store, StoreOptions};
use dimora_types::{
    AdminAction, Amount, BankId, Block, Currency, DecidedOutcome, GroupCommit, Height, Money,
    Operation, Query, Submitter, Timestamp, Transfer, decode_block_content,
};

use crate::script::{Script, flip_bit, list_files};

const TIME: Timestamp = Timestamp(1_800_000_000_000);

fn read_all_records(reader: &Reader) -> Option<Vec<Arc<BlockRecord>>> {
    (reader.read_outcomes(1..reader.get_last_height() + 1)).unwrap()
}

#[test]
fn every_record_survives_a_power_loss_at_any_step() {
    let script = Script::new(8);
    let expected = read_all_records(&script.open_store(&script.write_disk()).unwrap().reader);
    let expected = expected.unwrap();
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        disk.schedule_failure(operation_count);
        let result = (1..=8).try_for_each(|height| {
            store.writer.commit(&script.build_group(height))?;
            script.execute_block(&mut store, height)
        });
        drop(store);
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let records = read_all_records(&script.open_store(&disk).unwrap().reader).unwrap();
        assert_eq!(records, expected[..records.len()], "{operation_count}");
        if result.is_ok() {
            assert_eq!(records.len(), 8);
            return;
        }
    }
}

#[test]
fn read_of_a_damaged_file_has_its_records_derived_again() {
    let script = Script::new(12);
    let disk = script.write_disk();
    let mut store = script.open_store(&disk).unwrap();
    let expected = read_all_records(&store.reader);
    store.executor.write_checkpoint().unwrap();
    drop(store);
    flip_bit(
        &disk,
        &list_files(&disk, "outcomes-000000000001.dat")[0],
        200,
    );
    let store = script.open_store(&disk).unwrap();
    assert_eq!(read_all_records(&store.reader), None);
    script.repair_store(&store.reader);
    drop(store);
    assert!(expected.is_some());
    assert_eq!(
        read_all_records(&script.open_store(&disk).unwrap().reader),
        expected
    );
}

#[test]
fn one_sender_cache_serves_the_blocks_of_all_segments_in_any_order() {
    let script = Script::new(24);
    let disk = script.write_disk();
    assert!(list_files(&disk, ".log").len() > 2);
    let reader = script.open_store(&disk).unwrap().reader;
    let (records, mut senders) = (read_all_records(&reader).unwrap(), SenderCache::default());
    let mut outcome_count = 0;
    for record in records.iter().chain(records.iter().rev()) {
        let mut content = Vec::new();
        assert!((reader.append_block_content(record, &mut senders, &mut content)).unwrap());
        outcome_count += decode_block_content(&record.summary, &mut &content[..])
            .unwrap()
            .len();
    }
    assert!(outcome_count > 0);
}

fn append_block(store: &mut Store, block: &Arc<Block>) {
    let group = GroupCommit {
        batches: block.batches.clone(),
        blocks: vec![block.clone()],
        ..GroupCommit::default()
    };
    store.writer.commit(&group).unwrap();
    store.executor.execute(block).unwrap();
}

fn build_transfer(id: u128, amount: u64) -> Transfer {
    Transfer::new(id.into(), BankId(2), Amount(amount), Currency::EUR, TIME)
}

#[test]
fn large_records_fill_several_files_and_read_back_after_a_restart() {
    let (cluster, disk) = (TestCluster::new(4, 2), SimulatedDisk::default());
    let open_store = || {
        Store::open(
            Arc::new(disk.clone()),
            &cluster.file,
            StoreOptions::default(),
        )
    };
    let mut store = open_store().unwrap();
    let rejections = (1..=8000).map(|id| build_transfer(id, 1 << 50)).collect();
    let request = cluster.sign_request(
        Submitter::Bank(BankId(1)),
        &Operation::Transfers(rejections),
    );
    let mut parent: Option<Arc<Block>> = None;
    for height in 1..=30 as Height {
        let block = cluster.build_block(parent.as_deref(), TIME, vec![request.clone()]);
        append_block(&mut store, parent.insert(Arc::new(block)));
        if height % 5 == 0 {
            store.executor.write_checkpoint().unwrap();
        }
    }
    let expected = read_all_records(&store.reader).unwrap();
    drop(store);
    assert_eq!(
        read_all_records(&open_store().unwrap().reader).unwrap(),
        expected
    );
    let names = list_files(&disk, ".dat");
    assert_eq!(
        names.iter().filter(|it| it.starts_with("outcomes")).count(),
        3
    );
}

#[test]
fn no_altered_content_gives_other_outcomes() {
    let (cluster, disk) = (TestCluster::new(4, 2), SimulatedDisk::default());
    let mut store = Store::open(Arc::new(disk), &cluster.file, StoreOptions::default()).unwrap();
    let sign = |operation| cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
    let (bank, amount) = (BankId(1), "5 EUR".parse::<Money>().unwrap());
    let payment = sign(Operation::Transfers(vec![build_transfer(1, 5)]));
    let requests = vec![
        payment.clone(),
        sign(Operation::Query {
            nonce: [1; 16],
            query: Query::Accounts,
        }),
        cluster.sign_command(1, AdminAction::Fund { bank, amount }),
        sign(Operation::Transfers(vec![
            build_transfer(2, 1 << 50),
            build_transfer(3, 1),
        ])),
        payment,
    ];
    let block = Arc::new(cluster.build_block(None, TIME, requests));
    append_block(&mut store, &block);
    let record = read_all_records(&store.reader).unwrap().remove(0);
    let mut content = Vec::new();
    let senders = &mut SenderCache::default();
    assert!(
        (store
            .reader
            .append_block_content(&record, senders, &mut content))
        .unwrap()
    );
    assert!(content.len() as u64 <= record.summary.max_content_bytes);

    let decode = |mut bytes: &[u8]| decode_block_content(&record.summary, &mut bytes).ok();
    let expected = decode(&content).unwrap();
    let statuses = expected.iter().map(|outcome| match outcome {
        DecidedOutcome::Transfer(transfer) => transfer.status.as_str(),
        _ => "command",
    });
    assert!(statuses.eq(["settled", "command", "rejected", "settled"]));
    for offset in 0..content.len() {
        assert_eq!(decode(&content[..offset]), None);
        for bit in 0..8 {
            let mut altered = content.clone();
            altered[offset] ^= 1 << bit;
            assert!(decode(&altered).is_none_or(|it| it == expected), "{offset}");
        }
    }
}
