//! No id is lost by a rebuild into shards, a sweep, a power loss or a flipped bit, and a new id reads nothing.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_ledger::{Ledger, MemoryStore};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{create_options, flip_bit, list_files, read_file};

const TIME: Timestamp = Timestamp(1_800_000_000_000);
const BLOCK_ID_COUNT: u64 = 100;
/// The blocks of the ids that a window starts with have indexes from here on.
const FIRST_OLD_INDEX: u64 = 1 << 20;

struct Window {
    cluster: TestCluster,
    old_indexes: Range<u64>,
    disk: SimulatedDisk,
    options: StoreOptions,
}

impl Window {
    /// The old ids are in block 1 and in 16 shards, and a sweep is due after about 160 new ids.
    fn create(old_id_count: u64, uses_threads: bool) -> Self {
        let mut window = Self {
            cluster: TestCluster::new(4, 2),
            old_indexes: FIRST_OLD_INDEX..FIRST_OLD_INDEX + old_id_count / BLOCK_ID_COUNT,
            disk: SimulatedDisk::default(),
            options: StoreOptions {
                uses_threads,
                segment_bytes: 1 << 30,
                id_filter_bytes: 8 << 20,
                startup_verification_bytes: 0,
                ..create_options()
            },
        };
        let old_transfers = build_transfers(window.old_indexes.clone());
        (window.execute_transfers(&mut window.open_store().unwrap(), &old_transfers)).unwrap();
        window.remove_id_runs();
        window
            .open_store()
            .unwrap()
            .executor
            .finish_block()
            .unwrap();
        assert!(window.list_id_runs().len() >= 16);
        window.options.id_filter_bytes = 1000;
        window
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
        let parent = store.reader.read_block(store.reader.get_last_height())?;
        let block = build_block(&self.cluster, parent.as_ref(), TIME, transfers);
        store.writer.commit(&GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        })?;
        let count_new = |request: &RequestOutcome| match &*request.outcome.to_outcome() {
            Outcome::Transfers(results) => results.iter().filter(|it| !it.is_duplicate).count(),
            outcome => panic!("unexpected outcome {outcome:?}"),
        };
        let executed = store.executor.execute(&block)?;
        Ok(executed.outcomes.iter().map(count_new).sum())
    }

    /// The block after `height` has the ids of that index.
    fn advance_store(&self, store: &mut Store, last_height: Height) -> Result<(), StorageError> {
        for height in store.reader.get_last_height()..last_height {
            let transfers = build_transfers(height..height + 1);
            assert_eq!(self.execute_transfers(store, &transfers)?, transfers.len());
        }
        Ok(())
    }

    /// Repeats every id, and as a control sends one block of new ids.
    fn check_all_ids(&self, store: &mut Store) {
        let mut transfers = build_transfers(1..store.reader.get_last_height() + 1);
        transfers.extend(build_transfers(self.old_indexes.clone()));
        let new_count = self.execute_transfers(store, &transfers).unwrap();
        assert_eq!(new_count as u64, BLOCK_ID_COUNT);
    }

    fn list_id_runs(&self) -> Vec<String> {
        let mut names = list_files(&self.disk, ".run");
        names.retain(|name| name.starts_with("index"));
        names
    }

    fn remove_id_runs(&self) {
        (self.list_id_runs().iter()).for_each(|name| self.disk.remove_file(name).unwrap());
        self.disk.sync_directory().unwrap();
    }
}

fn build_transfers(block_indexes: Range<u64>) -> Vec<Transfer> {
    let numbers = block_indexes.start * BLOCK_ID_COUNT..block_indexes.end * BLOCK_ID_COUNT;
    let ids = numbers.map(|number| u128::from(number + 1).reverse_bits().into());
    ids.map(|id| Transfer::new(id, BankId(2), Amount(1), Currency::EUR, TIME))
        .collect()
}

fn build_block(
    cluster: &TestCluster,
    parent: Option<&Block>,
    time: Timestamp,
    transfers: &[Transfer],
) -> Arc<Block> {
    let sign_chunk = |chunk: &[Transfer]| {
        cluster.sign_request(
            Submitter::Bank(BankId(1)),
            &Operation::Transfers(chunk.to_vec()),
        )
    };
    Arc::new(cluster.build_block(
        parent,
        time,
        transfers.chunks(1000).map(sign_chunk).collect(),
    ))
}

#[test]
fn every_id_survives_many_sweeps_and_restarts() {
    for uses_threads in [false, true] {
        let window = Window::create(20_000, uses_threads);
        let first_runs = window.list_id_runs();
        for last_height in (37..=222).step_by(37) {
            (window.advance_store(&mut window.open_store().unwrap(), last_height)).unwrap();
        }
        let mut store = window.open_store().unwrap();
        window.check_all_ids(&mut store);
        assert_eq!(store.reader.get_damage_count(), 0);
        let is_rewritten = (window.list_id_runs().iter()).all(|it| !first_runs.contains(it));
        // With threads, the number of finished merges depends on the scheduler.
        assert!(is_rewritten || uses_threads);
    }
}

/// A filter is built in parts of 32,768 ids, and each of the two shards has more.
#[test]
fn every_id_is_found_in_a_filter_of_several_partitions() {
    let window = Window::create(100_000, false);
    window.remove_id_runs();
    let mut store = window.open_store().unwrap();
    assert_eq!(window.list_id_runs().len(), 2);
    window.check_all_ids(&mut store);
}

/// A lookup skips a recent run in the shards that a sweep has passed, so every step must be checked.
#[test]
fn every_id_is_found_after_every_step_of_a_sweep() {
    for uses_threads in [false, true] {
        let mut window = Window::create(1000, uses_threads);
        window.options.id_filter_bytes = 12_000;
        let store = &mut window.open_store().unwrap();
        for height in 2..=100 {
            window.advance_store(store, height).unwrap();
            for Transfer { id, .. } in build_transfers(1..height).into_iter().step_by(7) {
                let records = store.executor.find_records(id, 1..2).unwrap();
                assert_eq!(records.len(), 1, "id {id} at height {height}");
            }
        }
    }
}

#[test]
fn a_power_loss_during_a_rebuild_or_a_sweep_loses_no_id() {
    let window = Window::create(1000, false);
    window.remove_id_runs();
    let image = window.disk.copy_image();
    for operation_count in (0..).step_by(7) {
        window.disk.restore_image(image.clone());
        window.disk.schedule_failure(operation_count);
        let result = (window.open_store()).and_then(|mut it| window.advance_store(&mut it, 24));
        window.disk.clear_failure();
        window.disk.lose_power(&mut Random::new(operation_count));
        window.check_all_ids(&mut window.open_store().unwrap());
        assert_eq!(list_files(&window.disk, ".tmp"), [""; 0]);
        if result.is_ok() {
            return;
        }
    }
}

#[test]
fn a_flipped_bit_in_a_shard_hides_no_id() {
    let window = Window::create(1000, false);
    let image = window.disk.copy_image();
    let name = window.list_id_runs().remove(0);
    for offset in (0..read_file(&window.disk, &name).len()).step_by(5) {
        window.disk.restore_image(image.clone());
        flip_bit(&window.disk, &name, offset);
        window.check_all_ids(&mut window.open_store().unwrap());
    }
}

#[test]
fn new_ids_read_almost_nothing_and_old_ones_are_prefetched() {
    let mut window = Window::create(20_000, false);
    window.options.checkpoint_transfer_count = u64::MAX;
    let disk = FaultyDisk::new(window.disk.clone());
    let open_store = Store::open(
        Arc::new(disk.clone()),
        &window.cluster.file,
        window.options.clone(),
    );
    let store = &mut open_store.unwrap();
    let mut count_prefetches = |transfers: Vec<Transfer>| {
        let previous_count = disk.get_prefetch_count();
        window.execute_transfers(store, &transfers).unwrap();
        disk.get_prefetch_count() - previous_count
    };
    // Each read of a run follows a prefetch, and about one new id in 1,000 passes a filter.
    assert!(count_prefetches(build_transfers(1..51)) < 50);
    assert!(count_prefetches(build_transfers(FIRST_OLD_INDEX..FIRST_OLD_INDEX + 1)) > 100);
}

/// An announced block is matched with the runs of its time. Flushes, sweeps and the expiry of all runs follow.
#[test]
fn a_block_that_is_announced_long_before_finds_the_ids_that_are_flushed_since() {
    let cluster = TestCluster::from_spec(ClusterSpec {
        id_window_s: 10,
        ..TestCluster::build_spec(4, 2)
    });
    let (mut blocks, mut time) = (Vec::<Arc<Block>>::new(), TIME);
    for index in 0..60 {
        // Eight blocks each repeat half of their ids, and twelve empty ones of 10 s follow.
        let is_busy = index % 20 < 8;
        time.0 += if is_busy { 1000 } else { 10_000 };
        let mut transfers = build_transfers(6 * index..6 * (index + 2) * u64::from(is_busy));
        (transfers.iter_mut()).for_each(|it| it.created_at = time);
        blocks.push(build_block(
            &cluster,
            blocks.last().map(|it| &**it),
            time,
            &transfers,
        ));
    }
    for prepared_index in [0, 5, 7, 25] {
        let options = StoreOptions {
            id_memtable_record_count: 1000,
            id_filter_bytes: 10_000,
            ..create_options()
        };
        let disk = Arc::new(SimulatedDisk::default());
        let mut executor = Store::open(disk, &cluster.file, options).unwrap().executor;
        let (mut ledger, mut model) = (Ledger::new(&cluster.file), MemoryStore::default());
        let (preparer, mut preparations) = (executor.get_preparer(), VecDeque::new());
        for (index, block) in blocks.iter().enumerate() {
            if index == prepared_index {
                preparations.extend(blocks[index..].iter().map(|it| preparer.prepare_block(it)));
            }
            let mut preparation =
                (preparations.pop_front()).unwrap_or_else(|| preparer.prepare_block(block));
            let executed = executor.apply_block(&mut preparation).unwrap().resolve();
            executor.finish_block().unwrap();
            let expected = ledger.execute_block(&mut model, block).unwrap();
            let outcomes = executed.outcomes.iter().map(|it| &it.outcome);
            assert!(outcomes.eq(&expected), "block {} differs", block.height());
            executor.write_checkpoint().unwrap();
        }
    }
}
