//! The id window: its files expire, its index is rebuilt, and a copy of it is authenticated.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_ledger::{Ledger, MemoryStore};
use dimora_sim::SimulatedDisk;
use dimora_storage::{BackupScope, Disk, StorageError, Store, StoreOptions, VerifyError};
use dimora_types::*;

use crate::backup::creation::{copy_disk, write_backup};
use crate::script::{Script, create_options, list_files, read_file};

const FILE_HEADER_BYTES: usize = 56;
const PAGE_RECORD_BYTES: usize = 9 + 4096;

fn create_snapshot(script: &Script, height: Height) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, height);
    copy_disk(script, &disk, BackupScope::Snapshot)
}

/// Changes the id of the first record in `name` and corrects the page's checksum, as the owner of
/// a snapshot could in order to have that transfer paid again.
pub fn forge_first_id(disk: &SimulatedDisk, name: &str) {
    let mut bytes = read_file(disk, name);
    let salt = u64::from_le_bytes(*bytes[44..].first_chunk().unwrap());
    let record = &mut bytes[FILE_HEADER_BYTES..][..PAGE_RECORD_BYTES];
    record[10] ^= 1;
    let prefix = (salt ^ FILE_HEADER_BYTES as u64).to_le_bytes();
    let checksum = crc32fast::hash(&[&prefix[..], &record[4..]].concat());
    record[..4].copy_from_slice(&checksum.to_le_bytes());
    disk.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

#[test]
fn a_snapshot_has_no_id_index_and_still_finds_every_duplicate() {
    let script = Script::generate(60, 40, 3600);
    let snapshot = create_snapshot(&script, 30);
    assert!(!list_files(&snapshot, ".pages").is_empty());
    let run_names = list_files(&snapshot, ".run");
    let mut store = script.open_store(&snapshot).unwrap();
    assert_ne!(list_files(&snapshot, ".run"), run_names);
    script.advance_store(&mut store, 60);
}

#[test]
fn a_forged_id_window_fails_verification_and_is_never_executed_on() {
    let script = Script::generate(30, 40, 3600);
    let snapshot = create_snapshot(&script, 30);
    let name = list_files(&snapshot, ".pages").remove(0);
    forge_first_id(&snapshot, &name);
    let error = script.verify_disk(&snapshot).unwrap_err();
    assert!(
        matches!(&error, VerifyError::Storage(StorageError::Damaged { file, .. }) if *file == name),
        "{error}"
    );
    let result = script.open_store(&snapshot);
    assert!(matches!(result, Err(StorageError::RefusedCopy(_))));
}

#[test]
fn only_a_certificate_of_its_block_confirms_a_snapshot() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 30);
    let verify_snapshot = || {
        let snapshot = SimulatedDisk::default();
        write_backup(&script, &disk, &snapshot, BackupScope::Snapshot)?;
        script.verify_disk(&snapshot)
    };
    // The snapshot starts at the checkpoint's block, and the whole log has earlier certificates.
    assert!(matches!(
        verify_snapshot(),
        Err(VerifyError::Storage(StorageError::UncertifiedBackup(30)))
    ));
    crate::faults::damage::prune_store(&store.reader, 1);
    assert!(script.verify_disk(&disk).unwrap().is_checkpoint_unconfirmed);
    let group = GroupCommit {
        certificates: vec![script.get_step(30).certificate.clone()],
        ..GroupCommit::default()
    };
    store.writer.commit(&group).unwrap();
    store.writer.close().unwrap();
    assert!(!verify_snapshot().unwrap().is_checkpoint_unconfirmed);
}

#[test]
fn lost_id_runs_are_rebuilt_without_the_old_blocks() {
    let script = Script::generate(60, 40, 3600);
    let snapshot = create_snapshot(&script, 30);
    script.advance_store(&mut script.open_store(&snapshot).unwrap(), 31);
    let mut id_names = list_files(&snapshot, ".run");
    id_names.retain(|name| name.starts_with("index"));
    assert!(!id_names.is_empty());
    for name in id_names {
        snapshot.remove_file(&name).unwrap();
    }
    let mut store = script.open_store(&snapshot).unwrap();
    assert_eq!(store.executor.ledger().height(), 31);
    script.advance_store(&mut store, 60);
}

/// Each block retries 50 transfers with a later creation time, which rewrites their records, and
/// adds 200 new ones. So keys have many versions, and old generations expire during merges.
#[test]
fn rewritten_and_expiring_records_match_the_model() {
    check_expiring_records(|_, time| time);
}

/// Each generation holds submissions from the future, some of which a later block corrects.
#[test]
fn submissions_from_the_future_do_not_stop_the_expiry_of_page_files() {
    check_expiring_records(|index, time| match index {
        50..250 if index % 7 == 0 => Timestamp(u64::MAX),
        _ => time,
    });
}

/// `get_creation_time` maps a transfer's index in its block, and the block's time, to `created_at`.
fn check_expiring_records(get_creation_time: fn(usize, Timestamp) -> Timestamp) {
    let cluster = TestCluster::from_spec(ClusterSpec {
        id_window_s: 40,
        ..TestCluster::build_spec(4, 2)
    });
    for (id_memtable_record_count, id_filter_bytes) in [(300, 0), (300, 8000), (20_000, 1 << 20)] {
        let options = StoreOptions {
            checkpoint_transfer_count: 400,
            segment_bytes: 1 << 20,
            id_memtable_record_count,
            id_filter_bytes,
            ..create_options()
        };
        let disk = SimulatedDisk::default();
        let open = || Store::open(Arc::new(disk.clone()), &cluster.file, options.clone()).unwrap();
        let (mut ledger, mut model) = (Ledger::new(&cluster.file), MemoryStore::default());
        let (mut store, mut last_block) = (open(), None::<Arc<Block>>);
        for height in 1..=150u64 {
            let time = Timestamp(1_800_000_000_000 + 1000 * height);
            let new_numbers = height * 200..(height + 1) * 200;
            let old_numbers = (1..height).map(|earlier| earlier * 200 + height);
            let numbers = (0..50).chain(new_numbers).chain(old_numbers);
            let transfers = numbers.enumerate().map(|(index, number)| {
                let id = u128::from(number.reverse_bits()).into();
                let created_at = get_creation_time(index, time);
                Transfer::new(id, BankId(2), Amount(1), Currency::EUR, created_at)
            });
            let operation = Operation::Transfers(transfers.collect());
            let requests = vec![cluster.sign_request(Submitter::Bank(BankId(1)), &operation)];
            let block = Arc::new(cluster.build_block(last_block.as_deref(), time, requests));
            let group = GroupCommit {
                blocks: vec![block.clone()],
                ..GroupCommit::default()
            };
            store.writer.commit(&group).unwrap();
            let expected = ledger.execute_block(&mut model, &block).unwrap();
            let executed = store.executor.execute(&block).unwrap();
            assert_eq!(executed.outcomes[0].outcome, expected[0], "block {height}");
            assert_eq!(executed.header.state_hash, ledger.state_hash());
            if height % 47 == 0 {
                drop(store);
                store = open();
            }
            last_block = Some(block);
        }
        let file_count = list_files(&disk, ".pages").len();
        // A generation lasts 6 s, and is kept for two windows and the ledger's margin of 15 s.
        assert!((15..=19).contains(&file_count), "{file_count} page files");
    }
}

/// Each block repeats the previous block's ids, which a flush moves to a run between the
/// announcement and the execution of some blocks.
#[test]
fn an_announced_block_finds_the_ids_of_the_block_before_it() {
    let cluster = TestCluster::new(4, 2);
    let mut blocks: Vec<Arc<Block>> = Vec::new();
    for height in 1..=24u64 {
        let time = Timestamp(1_800_000_000_000);
        let transfers = (height * 600..(height + 2) * 600).map(|number| {
            Transfer::new(
                u128::from(number).into(),
                BankId(2),
                Amount(0),
                Currency::EUR,
                time,
            )
        });
        let operation = Operation::Transfers(transfers.collect());
        let requests = vec![cluster.sign_request(Submitter::Bank(BankId(1)), &operation)];
        let block = cluster.build_block(blocks.last().map(|it| &**it), time, requests);
        blocks.push(Arc::new(block));
    }
    for uses_threads in [false, true] {
        let options = StoreOptions {
            uses_threads,
            checkpoint_transfer_count: u64::MAX,
            ..create_options()
        };
        let disk = Arc::new(SimulatedDisk::default());
        let mut executor = Store::open(disk, &cluster.file, options).unwrap().executor;
        let mut preparations = VecDeque::from([executor.get_preparer().prepare_block(&blocks[0])]);
        for (index, block) in blocks.iter().enumerate() {
            let next = blocks.get(index + 1);
            preparations.extend(next.map(|it| executor.get_preparer().prepare_block(it)));
            let mut preparation = preparations.pop_front().unwrap();
            let executed = executor.apply_block(&mut preparation).unwrap().resolve();
            executor.finish_block().unwrap();
            let Some(results) = executed.outcomes[0].outcome.get_results() else {
                panic!("block {} failed", block.height());
            };
            let duplicate_count = results.iter().filter(|it| it.is_duplicate).count();
            assert_eq!(
                duplicate_count,
                index.min(1) * 600,
                "block {}",
                block.height()
            );
            if index % 3 == 0 {
                executor.write_checkpoint().unwrap();
            }
        }
    }
}

/// A start checks the digests of only the newest files.
#[test]
fn intact_pages_of_another_ledger_hide_no_id() {
    let (script, fork) = (
        Script::generate(40, 40, 3600),
        Script::generate(40, 50, 3600),
    );
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, 30);
    let name = list_files(&disk, ".pages").remove(0);
    let file = disk.open_file(&name).unwrap();
    file.write_at(0, &read_file(&fork.write_disk(), &name))
        .unwrap();
    let options = StoreOptions {
        startup_verification_bytes: 0,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 40);
}

/// With the id index's secret, a bank could choose ids that collide.
#[test]
fn a_backup_does_not_hold_the_seed() {
    let (script, disk, seed) = (Script::new(8), SimulatedDisk::default(), u128::MAX / 7);
    let options = StoreOptions {
        seed,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 8);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    for name in list_files(&backup, "") {
        let bytes = read_file(&backup, &name);
        assert!(
            bytes.windows(16).all(|it| it != seed.to_le_bytes()),
            "{name}"
        );
    }
}
