//! The executor and its indexes give the same answers as a ledger in memory.

use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_sim::SimulatedDisk;
use dimora_storage::{HistoryPage, StorageError, Store, StoreOptions};
use dimora_types::*;

use crate::script::{Script, create_options, list_files, read_file};

#[test]
fn results_match_the_model_across_merges_and_restarts() {
    let script = Script::generate(200, 40, 3600);
    let outcomes = script.steps.iter().flat_map(|step| &step.outcomes);
    let has_duplicate = |outcome: &&Outcome| matches!(outcome, Outcome::Transfers(results) if results.iter().any(|r| r.is_duplicate));
    assert!(outcomes.filter(has_duplicate).count() > 200);
    for uses_threads in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions {
            uses_threads,
            segment_bytes: 100_000,
            id_filter_bytes: 4096,
            ..create_options()
        };
        let open =
            || Store::open_directory(directory.path(), &script.cluster.file, options.clone());
        for last_height in [1, 90, 91, 200] {
            let mut store = open().unwrap();
            assert!(!store.recovered.is_damaged);
            script.advance_store(&mut store, last_height);
        }
        script.check_reads(&open().unwrap().reader);
        let file_count = std::fs::read_dir(directory.path()).unwrap().count();
        assert!(file_count < 70, "200 checkpoints left {file_count} files");
    }
}

#[test]
fn every_operation_of_a_mixed_block_counts_toward_a_checkpoint() {
    let (cluster, time) = (TestCluster::new(4, 2), Timestamp(1_800_000_000_000));
    let transfer = Transfer::new(1.into(), BankId(2), Amount(1), Currency::EUR, time);
    let resolution = Resolution {
        key: TransferKey {
            payer: BankId(2),
            id: 1.into(),
        },
        decision: Decision::Accept,
        created_at: time,
    };
    let read = Operation::Query {
        nonce: [0; 16],
        query: Query::Accounts,
    };
    // With 4 transfers, 4 other operations reach `checkpoint_transfer_count`.
    for (mut operations, expected_count) in [
        (vec![read.clone(); 3], 0),
        (vec![read; 4], 1),
        (vec![Operation::Resolve(vec![resolution; 4])], 1),
    ] {
        operations.push(Operation::Transfers(vec![transfer.clone(); 4]));
        let sign = |operation| cluster.sign_request(Submitter::Bank(BankId(1)), operation);
        let block = cluster.build_block(None, time, operations.iter().map(sign).collect());
        let disk = SimulatedDisk::default();
        let store = Store::open(Arc::new(disk.clone()), &cluster.file, create_options());
        store.unwrap().executor.execute(&block).unwrap();
        assert_eq!(
            list_files(&disk, "checkpoint").len(),
            expected_count,
            "{operations:?}"
        );
    }
}

#[test]
fn id_runs_are_dropped_after_the_window() {
    let script = Script::generate(300, 2, 10);
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    let mut run_counts = Vec::new();
    for last_height in [100, 300] {
        script.advance_store(&mut store, last_height);
        run_counts.push(list_files(&disk, ".run").len());
    }
    assert!(run_counts.iter().all(|count| *count < 24), "{run_counts:?}");
    script.check_reads(&store.reader);
}

#[test]
fn a_history_range_beyond_the_account_is_not_ready() {
    let script = Script::new(4);
    let reader = script.open_store(&script.write_disk()).unwrap().reader;
    let count = script.model.entries[&(BankId(1), Currency::EUR)].len() as u64;
    for (bank, first_sequence, entry_count) in [
        (1, count, 2),
        (1, 0, 1),
        (1, u64::MAX, u32::MAX),
        (u32::MAX, 1, 1),
    ] {
        let range = HistoryRange {
            bank: BankId(bank),
            currency: Currency::EUR,
            first_sequence,
            entry_count,
        };
        assert_eq!(reader.read_history(&range).unwrap(), HistoryPage::NotReady);
    }
}

#[test]
fn a_batch_is_written_once() {
    let (script, disk) = (Script::new(2), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 2);
    let batches = script
        .steps
        .iter()
        .flat_map(|step| step.block.batches.clone())
        .collect();
    store
        .writer
        .commit(&GroupCommit {
            batches,
            ..GroupCommit::default()
        })
        .unwrap();
    let log = read_file(&disk, &list_files(&disk, ".log")[0]);
    for request in script.steps.iter().flat_map(|step| step.block.requests()) {
        assert_eq!(
            log.windows(64)
                .filter(|bytes| *bytes == request.signature().0)
                .count(),
            1
        );
    }
}

#[test]
fn certificates_are_found_before_and_after_they_are_written() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 20);
    assert_eq!(store.reader.read_certificate(20).unwrap(), None);
    let certificates = vec![script.get_step(20).certificate.clone()];
    store
        .writer
        .commit(&GroupCommit {
            certificates,
            ..GroupCommit::default()
        })
        .unwrap();
    store.writer.close().unwrap();
    for reader in [store.reader, script.open_store(&disk).unwrap().reader] {
        for step in &script.steps {
            let certificate = reader.read_certificate(step.block.height()).unwrap();
            assert_eq!(certificate.as_ref(), Some(&step.certificate));
        }
    }
}

#[test]
fn a_block_out_of_order_is_refused() {
    let script = Script::new(2);
    let mut store = script.open_store(&SimulatedDisk::default()).unwrap();
    let is_refused = |result| {
        matches!(
            result,
            Err(StorageError::NonConsecutiveBlock {
                height: 2,
                last_height: 0
            })
        )
    };
    assert!(is_refused(store.writer.commit(&script.build_group(2))));
    assert!(is_refused(script.execute_block(&mut store, 2)));
}

#[test]
fn a_history_prefix_has_all_entries_of_the_requests_that_it_reads() {
    let script = Script::generate(6, 60, 3600);
    let reader = script.open_store(&script.write_disk()).unwrap().reader;
    let read_entries = |offset: usize, entry_count: usize, min_entry_count: usize| {
        let range = HistoryRange {
            bank: BankId(2),
            currency: Currency::EUR,
            first_sequence: offset as u64 + 1,
            entry_count: entry_count as u32,
        };
        match reader.read_history_prefix(&range, |count| count >= min_entry_count) {
            Ok(HistoryPage::Entries(entries)) => entries,
            result => panic!("{result:?}"),
        }
    };
    let expected = read_entries(0, 100, usize::MAX);
    assert_eq!(expected.len(), 100);
    let (mut entries, mut slice_count) = (Vec::new(), 0);
    while entries.len() < expected.len() {
        entries.extend(read_entries(entries.len(), 100 - entries.len(), 1));
        slice_count += 1;
    }
    assert_eq!(entries, expected);
    // The script has 12 requests with transfers.
    assert!((2..=12).contains(&slice_count), "{slice_count}");
}

/// The rate of rejections takes it from here, since no outcome reports it.
#[test]
fn executed_block_counts_its_expired_reservations() {
    let cluster = TestCluster::new(4, 2);
    let mut store = Store::open(
        Arc::new(SimulatedDisk::default()),
        &cluster.file,
        create_options(),
    )
    .unwrap();
    let time = Timestamp(1_800_000_000_000);
    let reservation = Transfer {
        is_two_phase: true,
        expires_at: Some(Timestamp(time.0 + 1000)),
        ..Transfer::new(
            TransferId::from(1),
            BankId(2),
            Amount(1),
            Currency::EUR,
            time,
        )
    };
    let operation = Operation::Transfers(vec![reservation]);
    let mut requests = vec![cluster.sign_request(Submitter::Bank(BankId(1)), &operation)];
    let mut parent = None::<Arc<Block>>;
    let counts = [0, 2000, 3000].map(|offset_ms| {
        let (time, requests) = (Timestamp(time.0 + offset_ms), std::mem::take(&mut requests));
        let block = Arc::new(cluster.build_block(parent.as_deref(), time, requests));
        let group = GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        store
            .executor
            .execute(parent.insert(block))
            .unwrap()
            .expired_count
    });
    assert_eq!(counts, [0, 1, 0]);
}
