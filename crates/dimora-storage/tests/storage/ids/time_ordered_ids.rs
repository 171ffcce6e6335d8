//! A time-ordered id is found by the time in its own bytes, and a new one costs nothing for the past.

use std::ops::Range;
use std::sync::Arc;

use dimora_ledger::testing::{IdPreload, TestCluster};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::testing::preload_ids;
use dimora_storage::*;
use dimora_types::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{create_options, flip_bit, list_files, read_file};

const START_MS: u64 = 1_800_000_000_000;
const DAY_MS: u64 = 86_400_000;
const TREE_BLOCK_BYTES: usize = 4096;

/// Returns a UUID of version 7.
pub fn build_ordered_id(time_ms: u64, number: u64) -> TransferId {
    let high_half = (time_ms << 16) | 0x7000;
    let low_half = (1 << 63) | (number & (u64::MAX >> 2));
    ((u128::from(high_half) << 64) | u128::from(low_half)).into()
}

fn build_ids(times_ms: Range<u64>) -> Vec<TransferId> {
    times_ms.map(|time| build_ordered_id(time, 0)).collect()
}

/// Bank 1 and bank 2 pay bank 3, in one block per second.
struct Fixture {
    cluster: TestCluster,
    disk: FaultyDisk,
    options: StoreOptions,
    preload: IdPreload,
}

impl Fixture {
    /// Each block is followed by a flush.
    fn create(preloaded_count: u64) -> Self {
        let cluster = TestCluster::new(4, 3);
        let mut preload = IdPreload::new(&cluster.file, preloaded_count, Timestamp(START_MS));
        preload.is_time_ordered = true;
        let options = StoreOptions {
            segment_bytes: 200_000,
            checkpoint_transfer_count: 1,
            id_memtable_record_count: 1,
            startup_verification_bytes: 0,
            ..create_options()
        };
        let disk = SimulatedDisk::default();
        let shared_disk: Arc<dyn Disk> = Arc::new(disk.clone());
        preload_ids(&shared_disk, &cluster.file, &preload, &options).unwrap();
        Self {
            cluster,
            disk: FaultyDisk::new(disk),
            options,
            preload,
        }
    }

    fn open_store(&self) -> Result<Store, StorageError> {
        let disk = Arc::new(self.disk.clone());
        Store::open(disk, &self.cluster.file, self.options.clone())
    }

    /// Returns a block in which `payer` sends `ids`, all created at the block's time.
    fn build_block(&self, store: &Store, payer: u32, ids: &[TransferId]) -> Arc<Block> {
        let height = store.reader.get_last_height();
        let time = Timestamp(START_MS + 1000 * height);
        let sign_chunk = |ids: &[TransferId]| {
            let build =
                |id: &TransferId| Transfer::new(*id, BankId(3), Amount(1), Currency::EUR, time);
            let operation = Operation::Transfers(ids.iter().map(build).collect());
            (self.cluster).sign_request(Submitter::Bank(BankId(payer)), &operation)
        };
        let parent = store.reader.read_block(height).unwrap();
        let requests = ids.chunks(1000).map(sign_chunk).collect();
        Arc::new(self.cluster.build_block(parent.as_ref(), time, requests))
    }

    /// Returns how many of `ids` are no duplicates.
    fn send_ids(
        &self,
        store: &mut Store,
        payer: u32,
        ids: &[TransferId],
    ) -> Result<usize, StorageError> {
        self.execute_block(store, &self.build_block(store, payer, ids))
    }

    /// Returns how many transfers of `block` are no duplicates.
    fn execute_block(&self, store: &mut Store, block: &Arc<Block>) -> Result<usize, StorageError> {
        store.writer.commit(&GroupCommit {
            blocks: vec![block.clone()],
            ..GroupCommit::default()
        })?;
        let executed = store.executor.execute(block)?;
        store.executor.finish_block()?;
        let count_new = |request: &RequestOutcome| match &*request.outcome.to_outcome() {
            Outcome::Transfers(results) => results.iter().filter(|it| !it.is_duplicate).count(),
            outcome => panic!("unexpected outcome {outcome:?}"),
        };
        Ok(executed.outcomes.iter().map(count_new).sum())
    }

    /// Returns the bytes that the lookups of `ids` read.
    fn measure_lookups(&self, store: &Store, payer: u32, ids: &[TransferId]) -> usize {
        let block = self.build_block(store, payer, ids);
        let previous_bytes = self.disk.get_read_bytes();
        store.executor.get_preparer().prepare_block(&block);
        self.disk.get_read_bytes() - previous_bytes
    }

    fn list_preloaded_ids(&self, payer: u32, preloaded_count: u64) -> Vec<TransferId> {
        let keys = (0..preloaded_count).map(|index| self.preload.get_key(index));
        let own_keys = keys.filter(|key| key.payer == BankId(payer));
        own_keys.map(|key| key.id).collect()
    }

    fn list_id_runs(&self) -> Vec<String> {
        let mut names = list_files(&self.disk.inner, ".run");
        names.retain(|name| name.starts_with("index"));
        names
    }
}

/// A filter has to be read before it is in memory.
#[test]
fn a_start_reads_as_much_with_ten_times_the_ids() {
    let measure_start = |preloaded_count| {
        let fixture = Fixture::create(preloaded_count);
        drop(fixture.open_store().unwrap());
        fixture.disk.get_read_bytes()
    };
    assert_eq!(measure_start(20_000), measure_start(200_000));
}

#[test]
fn new_ids_read_nothing_beside_old_and_future_ids_of_another_bank() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let old_ids = fixture.list_preloaded_ids(2, 20_000);
    assert_eq!(fixture.send_ids(store, 2, &old_ids).unwrap(), 0);
    let future_ids = build_ids(START_MS..START_MS + 20_000);
    assert_eq!(fixture.send_ids(store, 2, &future_ids).unwrap(), 20_000);
    let random_ids = Vec::from_iter((1..1000).map(|it: u128| it.reverse_bits().into()));
    assert_eq!(fixture.send_ids(store, 1, &random_ids).unwrap(), 999);

    let mut new_ids = build_ids(START_MS + 3000..START_MS + 4000);
    new_ids.reverse();
    assert_eq!(fixture.measure_lookups(store, 1, &new_ids), 0);
    assert!(fixture.measure_lookups(store, 2, &old_ids) > 100 * TREE_BLOCK_BYTES);
    assert_eq!(fixture.send_ids(store, 1, &new_ids).unwrap(), 1000);
}

/// A slow entry node delivers every second id after a flush of the later ones.
#[test]
fn reordered_ids_read_only_the_leaves_of_their_time() {
    let fixture = Fixture::create(200_000);
    let store = &mut fixture.open_store().unwrap();
    let ids = build_ids(START_MS..START_MS + 2000);
    let [early_ids, late_ids] =
        [1, 0].map(|start| Vec::from_iter(ids[start..].iter().step_by(2).copied()));
    assert_eq!(fixture.send_ids(store, 1, &early_ids).unwrap(), 1000);
    // The flushed tree has a root and four leaves.
    assert_eq!(
        fixture.measure_lookups(store, 1, &late_ids),
        5 * TREE_BLOCK_BYTES
    );
    assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 1000);
    assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
}

#[test]
fn admission_charges_only_for_ids_that_are_old() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let build_random_ids =
        |numbers: Range<u128>| Vec::from_iter(numbers.map(|it| it.reverse_bits().into()));
    let (random_ids, recent_ids) = (
        build_random_ids(1..1001),
        build_ids(START_MS..START_MS + 1000),
    );
    let last_flushed_ids = build_random_ids(2000..3000);
    let future_ids = build_ids(START_MS + DAY_MS..START_MS + DAY_MS + 1);
    for ids in [&random_ids, &future_ids, &recent_ids, &last_flushed_ids] {
        fixture.send_ids(store, 1, ids).unwrap();
    }
    let estimate_time_us = |ids: &[TransferId]| {
        let block = fixture.build_block(store, 1, ids);
        let request = block.requests().next().unwrap();
        store.executor.get_preparer().estimate_read_time_us(request)
    };
    let previous_bytes = fixture.disk.get_read_bytes();
    let block = fixture.build_block(store, 1, &random_ids);
    let block_bytes = fixture.disk.get_read_bytes() - previous_bytes;
    assert_eq!(block.transfer_count(), 1000);

    // An old id costs at least 2 µs.
    assert!(estimate_time_us(&random_ids) > 1800.0);
    assert_eq!(
        fixture.disk.get_read_bytes(),
        previous_bytes + 2 * block_bytes
    );
    assert!(estimate_time_us(&fixture.list_preloaded_ids(1, 3000)) > 1800.0);
    assert_eq!(estimate_time_us(&recent_ids), 0.0);
    assert_eq!(
        estimate_time_us(&build_ids(START_MS + 5000..START_MS + 6000)),
        0.0
    );
    assert!(estimate_time_us(&last_flushed_ids) < 0.0);
    assert!(estimate_time_us(&build_random_ids(4000..5000)) < 0.0);
}

#[test]
fn admission_estimates_the_old_ids_of_resolutions_returns_and_queries() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let new_ids = build_ids(START_MS..START_MS + 1);
    fixture.send_ids(store, 1, &new_ids).unwrap();
    let old_id = fixture.list_preloaded_ids(1, 3000)[0];
    for (id, is_old) in [(old_id, true), (new_ids[0], false)] {
        let (payer, created_at) = (BankId(1), Timestamp(START_MS));
        let key = TransferKey { payer, id };
        let resolution = Resolution {
            key,
            decision: Decision::Accept,
            created_at,
        };
        let return_id = build_ordered_id(START_MS + 5000, 0);
        let return_transfer = Transfer {
            return_of: Some(Return {
                original_id: id,
                reason: "AC04".parse().unwrap(),
            }),
            ..Transfer::new(return_id, payer, Amount(1), Currency::EUR, created_at)
        };
        let query = Operation::Query {
            nonce: Default::default(),
            query: Query::Transfer(key),
        };
        for operation in [
            Operation::Resolve(vec![resolution]),
            Operation::Transfers(vec![return_transfer]),
            query,
        ] {
            let request = (fixture.cluster).sign_request(Submitter::Bank(BankId(3)), &operation);
            let time_us = store
                .executor
                .get_preparer()
                .estimate_read_time_us(&request);
            assert_eq!(time_us > 0.0, is_old, "{operation:?}");
        }
    }
}

#[test]
fn lists_of_old_keys_and_old_guards_are_estimated_and_prefetched() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let (payer, created_at) = (BankId(1), Timestamp(START_MS));
    let sign = |operation| (fixture.cluster).sign_request(Submitter::Bank(payer), &operation);
    let build_checks = |number: u64| RepeatChecks {
        extra_guards: [Some(Guard::new(&number, &(), GuardMode::AnyOutcome)), None],
        ..RepeatChecks::NONE
    };
    let sign_transfers = |time_ms, guard_numbers: &[u64]| {
        let ids = build_ids(time_ms..time_ms + guard_numbers.len() as u64);
        let transfers = ids.iter().zip(guard_numbers).map(|(id, number)| Transfer {
            repeat_checks: build_checks(*number),
            ..Transfer::new(*id, BankId(3), Amount(1), Currency::EUR, created_at)
        });
        sign(Operation::Transfers(transfers.collect()))
    };
    let old_numbers = Vec::from_iter(0..128);
    let requests = vec![sign_transfers(START_MS, &old_numbers)];
    let block = Arc::new(fixture.cluster.build_block(None, created_at, requests));
    fixture.execute_block(store, &block).unwrap();
    for time_ms in [START_MS + 1000, START_MS + 2000] {
        let ids = build_ids(time_ms..time_ms + 1);
        let random_id = u128::from(time_ms).reverse_bits().into();
        fixture.send_ids(store, 1, &[ids[0], random_id]).unwrap();
    }

    let preparer = store.executor.get_preparer();
    let sign_query = |query| {
        let nonce = Default::default();
        sign(Operation::Query { nonce, query })
    };
    let old_ids = fixture.list_preloaded_ids(1, 3000).into_iter().take(128);
    let old_keys = Vec::from_iter(old_ids.map(|id| TransferKey { payer, id }));
    let lookups = old_numbers.iter().map(|number| GuardLookup {
        created_at,
        checks: build_checks(*number),
    });
    let single_query = sign_query(Query::Transfer(old_keys[0]));
    let key_time_us = preparer.estimate_read_time_us(&single_query);
    let estimate_key_count =
        |request: &SignedRequest| preparer.estimate_read_time_us(request) / key_time_us;
    for (name, request) in [
        ("keys", sign_query(Query::Transfers(old_keys))),
        ("lookups", sign_query(Query::Guards(lookups.collect()))),
        ("guards", sign_transfers(START_MS + 5000, &old_numbers)),
    ] {
        let key_count = estimate_key_count(&request);
        assert!((64.0..129.0).contains(&key_count), "{name}: {key_count}");
        assert!(
            list_request_keys(&request).window_keys.len() >= 128,
            "{name}"
        );
    }
    assert!(estimate_key_count(&sign_transfers(START_MS + 5000, &[0; 128])) <= 2.0);
}

#[test]
fn prefetch_for_a_peer_does_not_change_what_banks_are_charged() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    (fixture.send_ids(store, 1, &build_ids(START_MS..START_MS + 1))).unwrap();
    let ids = fixture.list_preloaded_ids(1, 3000);
    let block = fixture.build_block(store, 1, &ids[..1]);
    let preparer = store.executor.get_preparer();
    let estimate_time_us = || preparer.estimate_read_time_us(block.requests().next().unwrap());
    let initial_time_us = estimate_time_us();
    let payer = BankId(1);
    let keys = Vec::from_iter(ids.into_iter().map(|id| TransferKey { payer, id }));
    preparer.prefetch_peer_keys(IdLogKind::Window, &keys[..500]);
    assert_eq!(estimate_time_us(), initial_time_us);
    preparer.prefetch_keys(IdLogKind::Window, &keys[500..]);
    assert_ne!(estimate_time_us(), initial_time_us);
}

#[test]
fn prefetched_ids_need_no_read_in_their_block_until_they_expire() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let ids = fixture.list_preloaded_ids(1, 20_000).split_off(5000);
    let (preparer, block) = (
        store.executor.get_preparer(),
        fixture.build_block(store, 1, &ids),
    );
    assert!(preparer.needs_prefetch(block.requests().next().unwrap()));
    for request in block.requests() {
        preparer.prefetch_keys(IdLogKind::Window, &list_request_keys(request).window_keys);
    }
    preparer.expire_prefetched_keys();
    assert_eq!(fixture.measure_lookups(store, 1, &ids), 0);
    assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
    preparer.expire_prefetched_keys();
    assert!(fixture.measure_lookups(store, 1, &ids) > 0);
}

#[test]
fn id_that_is_paid_after_its_prefetch_is_a_duplicate() {
    let fixture = Fixture::create(20_000);
    let store = &mut fixture.open_store().unwrap();
    let mut ids = build_ids(START_MS - 100..START_MS + 100);
    ids.extend((1..200).map(|it: u128| TransferId::from(it.reverse_bits())));
    let payer = BankId(1);
    let keys = Vec::from_iter(ids.iter().map(|id| TransferKey { payer, id: *id }));
    let preparer = store.executor.get_preparer();
    preparer.prefetch_keys(IdLogKind::Window, &keys);
    assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), ids.len());
    // Each round flushes the memtable, and the later ones merge the runs.
    for round in 1..20 {
        let other_ids = [build_ordered_id(START_MS, round), u128::from(round).into()];
        assert_eq!(fixture.send_ids(store, 2, &other_ids).unwrap(), 2);
        preparer.prefetch_keys(IdLogKind::Window, &keys[..round as usize]);
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
    }
}

/// The newest generations have more pages than one step reads.
#[test]
fn scrub_reads_a_large_generation_in_steps_and_finds_damage_in_the_last() {
    let (cluster, disk) = (TestCluster::new(4, 3), SimulatedDisk::default());
    let mut preload = IdPreload::new(&cluster.file, 3_400_000, Timestamp(START_MS));
    preload.is_time_ordered = true;
    let options = StoreOptions {
        startup_verification_bytes: 0,
        ..StoreOptions::default()
    };
    let shared_disk: Arc<dyn Disk> = Arc::new(disk.clone());
    preload_ids(&shared_disk, &cluster.file, &preload, &options).unwrap();
    let store = Store::open(shared_disk, &cluster.file, options).unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let mut count_steps = || {
        let steps = std::iter::repeat_with(|| maintenance.scrub_next_segment().unwrap());
        steps
            .take_while(|it| *it != ScrubStep::PassComplete)
            .count()
    };
    let names = list_files(&disk, ".pages");
    assert!(count_steps() >= 2 * names.len());
    assert!(!store.reader.is_id_log_damaged());
    flip_bit(&disk, &names[3], read_file(&disk, &names[3]).len() - 1);
    count_steps();
    assert!(store.reader.is_id_log_damaged());
}

/// A tree has three levels from 65,026 entries on, and the entries of one millisecond span many leaves.
#[test]
fn every_id_is_found_in_a_tree_of_any_height() {
    for id_count in [1, 255, 256, 510, 255 * 255, 255 * 255 + 1, 70_000] {
        let fixture = Fixture::create(0);
        let store = &mut fixture.open_store().unwrap();
        let build_id = |number| build_ordered_id(START_MS + number / 3000, number);
        let ids = Vec::from_iter((0..id_count).map(build_id));
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), ids.len());
        assert_eq!(fixture.list_id_runs().len(), 1);
        let other_ids = (0..100).map(|number| build_ordered_id(START_MS, id_count + number));
        let ids = Vec::from_iter(ids.into_iter().chain(other_ids));
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 100);
    }
}

/// Each repeat under a later date writes the record again, in another page. The merged tree of the first
/// 125 blocks has 250 older ids, so the entries of the repeated one span two leaves.
#[test]
fn the_newest_of_many_versions_of_an_old_id_is_found() {
    for id_memtable_record_count in [1, 3000] {
        let mut fixture = Fixture::create(0);
        fixture.options.id_memtable_record_count = id_memtable_record_count;
        let store = &mut fixture.open_store().unwrap();
        let repeated_id = build_ordered_id(START_MS - DAY_MS, 0);
        for height in 0..135 {
            let time_ms = START_MS + 1000 * height;
            let mut ids = build_ids(time_ms..time_ms + 120);
            ids.extend(build_ids(time_ms - 2 * DAY_MS..time_ms - 2 * DAY_MS + 2));
            ids.extend((height < 125).then_some(repeated_id));
            let expected_count = 122 + usize::from(height == 0);
            assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), expected_count);
            let records = store.executor.find_records(repeated_id, 1..2).unwrap();
            let repeated_at = Timestamp(START_MS + 1000 * height.min(124));
            let expected = repeated_at.saturating_add(fixture.cluster.file.id_window());
            assert_eq!(records[0].1.retain_until, expected, "block {height}");
        }
        assert!(fixture.list_id_runs().len() < 30, "the trees are merged");
    }
}

/// The id's first record is in an outlier tree, and its second in a period tree. The outlier tree is
/// merged between the preparation of the block and its execution, so it is searched again.
#[test]
fn a_prepared_record_is_not_replaced_by_an_older_one_from_a_merged_tree() {
    let fixture = Fixture::create(0);
    let store = &mut fixture.open_store().unwrap();
    let id = build_ordered_id(START_MS + 70_000, 0);
    let mut blocks = Vec::<Arc<Block>>::new();
    for index in 0..26 {
        let time = Timestamp(START_MS + 1000 * index);
        let mut ids = Vec::from_iter([0, 15, 25].contains(&index).then_some(id));
        ids.extend(build_ids(time.0..time.0 + 200));
        ids.extend((index > 16).then_some(build_ordered_id(START_MS - DAY_MS, index)));
        // The last repeat has an earlier date, so it extends only the retention of the first record.
        let created_at = if index == 25 {
            Timestamp(START_MS + 5000)
        } else {
            time
        };
        let build = |id| Transfer::new(id, BankId(3), Amount(1), Currency::EUR, created_at);
        let operation = Operation::Transfers(ids.into_iter().map(build).collect());
        let requests = vec![(fixture.cluster).sign_request(Submitter::Bank(BankId(1)), &operation)];
        let block = (fixture.cluster).build_block(blocks.last().map(|it| &**it), time, requests);
        blocks.push(Arc::new(block));
    }
    let executor = &mut store.executor;
    let mut preparation = None;
    for (index, block) in blocks[..25].iter().enumerate() {
        executor.execute(block).unwrap();
        executor.write_checkpoint().unwrap();
        if index == 16 {
            preparation = Some(executor.get_preparer().prepare_block(&blocks[25]));
        }
    }
    executor
        .apply_block(&mut preparation.unwrap())
        .unwrap()
        .resolve();
    let expected = Timestamp(START_MS + 15_000).saturating_add(fixture.cluster.file.id_window());
    assert_eq!(
        executor.find_records(id, 1..2).unwrap()[0].1.retain_until,
        expected
    );
}

/// Each block has ids of its own time and outliers, so both kinds of tree are merged.
#[test]
fn a_power_loss_during_a_rebuild_a_flush_or_a_merge_loses_no_id() {
    let build_block_ids = |height| {
        let time_ms = START_MS + 1000 * height;
        let starts = [time_ms - DAY_MS, time_ms, time_ms + DAY_MS];
        starts.map(|start| build_ids(start..start + 40)).concat()
    };
    let fixture = Fixture::create(1000);
    let disk = &fixture.disk.inner;
    (fixture.list_id_runs().iter()).for_each(|name| disk.remove_file(name).unwrap());
    disk.sync_directory().unwrap();
    let image = disk.copy_image();
    for operation_count in (0..).step_by(13) {
        disk.restore_image(image.clone());
        disk.schedule_failure(operation_count);
        let result = fixture.open_store().and_then(|mut store| {
            (0..20).try_for_each(|it| {
                fixture
                    .send_ids(&mut store, 1, &build_block_ids(it))
                    .map(drop)
            })
        });
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let store = &mut fixture.open_store().unwrap();
        let mut ids = fixture.list_preloaded_ids(1, 1000);
        ids.extend((0..=store.reader.get_last_height()).flat_map(build_block_ids));
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 120);
        if result.is_ok() {
            return;
        }
    }
}

#[test]
fn a_flipped_bit_in_a_tree_hides_no_id() {
    let fixture = Fixture::create(4000);
    let (disk, ids) = (&fixture.disk.inner, fixture.list_preloaded_ids(1, 4000));
    let image = disk.copy_image();
    let name = fixture.list_id_runs().remove(0);
    let size_bytes = read_file(disk, &name).len();
    assert_eq!(
        size_bytes,
        4 * TREE_BLOCK_BYTES,
        "a header, two leaves and a root"
    );
    for offset in (0..size_bytes).filter(|it| it % TREE_BLOCK_BYTES < 48 || it % 397 == 0) {
        disk.restore_image(image.clone());
        flip_bit(disk, &name, offset);
        let store = &mut fixture.open_store().unwrap();
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
    }
}

/// No lookup reads the damaged tree before the merge does.
#[test]
fn a_merge_that_meets_damage_drops_no_id() {
    let fixture = Fixture::create(0);
    let store = &mut fixture.open_store().unwrap();
    let ids = build_ids(START_MS..START_MS + 2000);
    for (index, chunk) in ids.chunks(100).enumerate() {
        assert_eq!(fixture.send_ids(store, 1, chunk).unwrap(), 100);
        if index == 0 {
            flip_bit(
                &fixture.disk.inner,
                &fixture.list_id_runs()[0],
                TREE_BLOCK_BYTES + 100,
            );
        }
    }
    assert_eq!(store.reader.get_damage_count(), 1);
    assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
}

#[test]
fn an_operators_search_that_meets_damage_rebuilds_the_index_and_is_answered() {
    for id in [build_ordered_id(START_MS, 0), TransferId([0xab; 16])] {
        let mut fixture = Fixture::create(0);
        let mut ids = build_ids(START_MS + 1..START_MS + 200);
        ids.insert(0, id);
        fixture
            .send_ids(&mut fixture.open_store().unwrap(), 1, &ids)
            .unwrap();
        // This block is after the last checkpoint, so the rebuild has to execute it again.
        fixture.options.checkpoint_transfer_count = u64::MAX;
        let store = &mut fixture.open_store().unwrap();
        fixture.send_ids(store, 2, &[id]).unwrap();
        for name in fixture.list_id_runs() {
            for offset in (0..read_file(&fixture.disk.inner, &name).len()).step_by(13) {
                flip_bit(&fixture.disk.inner, &name, offset);
            }
        }
        assert_eq!(store.executor.find_records(id, 1..4).unwrap().len(), 2);
        assert_eq!(store.reader.get_damage_count(), 1);
        assert_eq!(fixture.send_ids(store, 1, &ids).unwrap(), 0);
    }
}
