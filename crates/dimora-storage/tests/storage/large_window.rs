//! No id is lost by a rebuild into shards, a sweep, a power loss or a flipped bit.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use dimora_ledger::testing::{IdPreload, TestCluster};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::testing::preload_ids;
use dimora_storage::*;
use dimora_types::*;

use crate::script::{create_options, list_files, read_file};

const TIME: Timestamp = Timestamp(1_800_000_000_000);
const BLOCK_ID_COUNT: u64 = 100;

struct Window {
    cluster: TestCluster,
    preload: IdPreload,
    preloaded_count: u64,
    disk: SimulatedDisk,
    options: StoreOptions,
}

impl Window {
    /// The index has 16 shards, and a sweep is due after about 160 new ids.
    fn create(preloaded_count: u64, uses_threads: bool) -> Self {
        let (cluster, disk) = (TestCluster::new(4, 2), SimulatedDisk::default());
        let preload = IdPreload::new(&cluster.file, preloaded_count, TIME);
        let mut options = StoreOptions {
            uses_threads,
            segment_bytes: 1 << 20,
            id_filter_bytes: 8 << 20,
            startup_verification_bytes: 0,
            ..create_options()
        };
        let shared_disk: Arc<dyn Disk> = Arc::new(disk.clone());
        preload_ids(&shared_disk, &cluster.file, &preload, &options).unwrap();
        options.id_filter_bytes = 1000;
        Self {
            cluster,
            preload,
            preloaded_count,
            disk,
            options,
        }
    }

    fn open_store(&self) -> Result<Store, StorageError> {
        let disk = Arc::new(self.disk.clone());
        Store::open(disk, &self.cluster.file, self.options.clone())
    }

    /// Returns how many of bank 1's `transfers` are not duplicates.
    fn execute_transfers(
        &self,
        store: &mut Store,
        transfers: &[Transfer],
    ) -> Result<usize, StorageError> {
        let sign_chunk = |chunk: &[Transfer]| {
            let operation = Operation::Transfers(chunk.to_vec());
            (self.cluster).sign_request(Submitter::Bank(BankId(1)), &operation)
        };
        let requests = transfers.chunks(1000).map(sign_chunk).collect();
        let parent = store.reader.read_block(store.reader.get_last_height())?;
        let block = Arc::new(self.cluster.build_block(parent.as_ref(), TIME, requests));
        store.writer.commit(&GroupCommit {
            batches: block.batches.clone(),
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        })?;
        let count_new = |request: &RequestOutcome| match &request.outcome {
            Outcome::Transfers(results) => results.iter().filter(|it| !it.is_duplicate).count(),
            outcome => panic!("unexpected outcome {outcome:?}"),
        };
        Ok(store
            .executor
            .execute(&block)?
            .outcomes
            .iter()
            .map(count_new)
            .sum())
    }

    fn advance_store(&self, store: &mut Store, last_height: Height) -> Result<(), StorageError> {
        for height in Height::iter_range(store.reader.get_last_height()..last_height) {
            let transfers = build_transfers(height.0..height.0 + 1);
            assert_eq!(self.execute_transfers(store, &transfers)?, transfers.len());
        }
        Ok(())
    }

    /// Replays every id of bank 1, and as a control one block of new ids.
    fn check_all_ids(&self, store: &mut Store) {
        let mut transfers = build_transfers(0..store.reader.get_last_height().0 + 1);
        let preloaded = (0..self.preloaded_count).map(|index| self.preload.build_transfer(index));
        transfers.extend(preloaded.filter(|transfer| transfer.payee == BankId(2)));
        let new_count = self.execute_transfers(store, &transfers).unwrap();
        assert_eq!(new_count as u64, BLOCK_ID_COUNT);
    }

    fn list_id_runs(&self) -> Vec<String> {
        let mut names = list_files(&self.disk, ".run");
        names.retain(|name| name.starts_with("index"));
        names
    }
}

fn build_transfers(block_indexes: Range<u64>) -> Vec<Transfer> {
    let numbers = block_indexes.start * BLOCK_ID_COUNT..block_indexes.end * BLOCK_ID_COUNT;
    let ids = numbers.map(|number| u128::from(number + 1).reverse_bits().into());
    ids.map(|id| Transfer::new(id, BankId(2), Amount(1), Currency::EUR, TIME))
        .collect()
}

#[test]
fn every_id_survives_many_sweeps_and_restarts() {
    for uses_threads in [false, true] {
        let window = Window::create(40_000, uses_threads);
        let first_runs = window.list_id_runs();
        for last_height in (37..=296).step_by(37) {
            let store = &mut window.open_store().unwrap();
            window.advance_store(store, Height(last_height)).unwrap();
        }
        window.check_all_ids(&mut window.open_store().unwrap());
        let is_rewritten = window
            .list_id_runs()
            .iter()
            .all(|it| !first_runs.contains(it));
        // With threads, the number of finished merges depends on the scheduler.
        assert!(is_rewritten || uses_threads);
    }
}

#[test]
fn a_power_loss_during_a_rebuild_or_a_sweep_loses_no_id() {
    let window = Window::create(1000, false);
    for name in window.list_id_runs() {
        window.disk.remove_file(&name).unwrap();
    }
    window.disk.sync_directory().unwrap();
    let image = window.disk.copy_image();
    for operation_count in (0..).step_by(7) {
        window.disk.restore_image(image.clone());
        window.disk.schedule_failure(operation_count);
        let result =
            (window.open_store()).and_then(|mut it| window.advance_store(&mut it, Height(24)));
        window.disk.clear_failure();
        window.disk.lose_power(&mut Random::new(operation_count));
        window.check_all_ids(&mut window.open_store().unwrap());
        if result.is_ok() {
            return;
        }
    }
}

#[test]
fn a_flipped_bit_in_a_shard_hides_no_id() {
    let window = Window::create(1000, false);
    let (image, name) = (window.disk.copy_image(), window.list_id_runs().remove(0));
    for (offset, byte) in (0..).zip(read_file(&window.disk, &name)).step_by(3) {
        window.disk.restore_image(image.clone());
        let file = window.disk.open_file(&name).unwrap();
        file.write_at(offset, &[byte ^ (1 << (offset % 8))])
            .unwrap();
        window.check_all_ids(&mut window.open_store().unwrap());
    }
}

#[test]
fn only_a_start_that_rebuilds_the_index_reports_progress() {
    let mut window = Window::create(1000, false);
    let reports = Arc::new(Mutex::new(Vec::new()));
    let shared_reports = reports.clone();
    window.options.progress = ProgressReporter(Arc::new(move |task, percent| {
        shared_reports.lock().unwrap().push((task, percent));
    }));
    drop(window.open_store().unwrap());
    assert_eq!(*reports.lock().unwrap(), []);
    window.disk.remove_file(&window.list_id_runs()[0]).unwrap();
    drop(window.open_store().unwrap());
    let reports = reports.lock().unwrap();
    assert!(reports.contains(&("reading the id log", 100)));
    assert!(reports.contains(&("building the id index", 50)));
}

#[test]
fn old_ids_count_as_cold_in_every_operation_and_few_new_ones_do() {
    let window = Window::create(40_000, false);
    let reader = window.open_store().unwrap().reader;
    let count_lookups = |bank, operation| {
        let request = (window.cluster).sign_request(Submitter::Bank(BankId(bank)), &operation);
        let counts = reader.count_lookups(&request);
        (counts.total_count, counts.cold_count)
    };
    let old_transfers = Vec::from_iter((0..16).map(|index| window.preload.build_transfer(index)));
    let old_keys = Vec::from_iter(old_transfers.iter().map(|it| TransferKey {
        payer: BankId(1),
        id: it.id,
    }));
    assert_eq!(
        count_lookups(1, Operation::Transfers(old_transfers)),
        (16, 16)
    );
    assert!(count_lookups(1, Operation::Transfers(build_transfers(0..10))).1 < 50);

    let resolutions = old_keys.iter().map(|key| Resolution {
        key: *key,
        decision: Decision::Accept,
        created_at: TIME,
    });
    assert_eq!(
        count_lookups(2, Operation::Resolve(resolutions.collect())),
        (16, 16)
    );
    let (nonce, query) = ([0; 16], Query::Transfer(old_keys[0]));
    assert_eq!(count_lookups(2, Operation::Query { nonce, query }), (1, 1));
    let returns = old_keys.iter().zip(1..).map(|(key, number)| Transfer {
        return_of: Some(Return {
            original_id: key.id,
            reason: "AC04".parse().unwrap(),
        }),
        ..Transfer::new(
            (u128::MAX - number).into(),
            BankId(1),
            Amount(1),
            Currency::EUR,
            TIME,
        )
    });
    assert_eq!(
        count_lookups(2, Operation::Transfers(returns.collect())),
        (32, 16)
    );
}

/// A lookup skips a recent run in the shards that a sweep has passed, so every step must be checked.
#[test]
fn every_id_is_found_after_every_step_of_a_sweep() {
    for uses_threads in [false, true] {
        let mut window = Window::create(1000, uses_threads);
        window.options.id_filter_bytes = 12_000;
        let store = &mut window.open_store().unwrap();
        for height in 1..=100 {
            window.advance_store(store, Height(height)).unwrap();
            for Transfer { id, .. } in build_transfers(0..height).into_iter().step_by(7) {
                let payer = BankId(1);
                let record = store.executor.find_record(&TransferKey { payer, id });
                assert!(record.unwrap().is_some(), "id {id} at height {height}");
            }
        }
    }
}

#[test]
fn intact_pages_of_another_history_hide_no_id() {
    let [window, fork] = [0, 1000].map(|first_index| {
        let window = Window::create(0, false);
        let store = &mut window.open_store().unwrap();
        for index in first_index..first_index + 20 {
            (window.execute_transfers(store, &build_transfers(index..index + 1))).unwrap();
        }
        store.executor.write_checkpoint().unwrap();
        window
    });
    let name = list_files(&window.disk, ".pages").remove(0);
    let file = window.disk.open_file(&name).unwrap();
    file.write_at(0, &read_file(&fork.disk, &name)).unwrap();
    window.check_all_ids(&mut window.open_store().unwrap());
}

/// A backup holds the file `history`. With the id index's secret, a bank could choose colliding ids.
#[test]
fn the_history_shares_no_secret_with_the_id_index_or_the_salts() {
    const SECRET_BYTES: Range<usize> = 65..81;
    let mut window = Window::create(0, false);
    (window.disk, window.options.seed) = (SimulatedDisk::default(), u128::MAX / 7);
    let store = &mut window.open_store().unwrap();
    window.advance_store(store, Height(5)).unwrap();
    store.executor.write_checkpoint().unwrap();
    let secret = &read_file(&window.disk, "history")[SECRET_BYTES];
    assert_ne!(secret, window.options.seed.to_le_bytes());
    let checkpoint = read_file(&window.disk, "checkpoint");
    assert!(
        checkpoint
            .windows(secret.len())
            .all(|bytes| bytes != secret)
    );
}
