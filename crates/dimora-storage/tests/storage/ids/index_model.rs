//! Both id indexes agree with an in-memory ledger under a seeded mix of load, restarts, damage and backups.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use dimora_ledger::testing::TestCluster;
use dimora_ledger::{Ledger, MemoryStore};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::ids::time_ordered_ids::build_ordered_id;
use crate::script::certify_header;

const SEED_COUNT: u64 = 8;
const BLOCK_COUNT: usize = 80;
const BANK_COUNT: u32 = 3;
const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    UniformIds,
    MixedIds,
    /// Has mixed ids too. The open reservations make the store write pages between checkpoints.
    PrefetchesAndPageFlushes,
}

struct ExpectedBlock {
    block: Arc<Block>,
    outcomes: Vec<Outcome>,
    state_hash: Digest,
}

/// Returns a version 7 UUID that is on time, reordered, old, ahead or in one crowded millisecond, or
/// else a random id.
fn draw_mixed_id(time: Timestamp, random: &mut Random) -> TransferId {
    let id_time = match random.draw_range(0..=11) {
        0 | 1 => return TransferId(random.draw_bytes()),
        2 => time.0 - random.draw_range(0..=600_000),
        3 => time.0 + random.draw_range(0..=200_000),
        4 => START_TIME.0 + 100_000,
        5..=8 => time.0 - random.draw_range(0..=3000),
        _ => time.0,
    };
    build_ordered_id(id_time, random.draw_u64())
}

/// A third of the transfers repeat an id, and the gaps between blocks let generations expire.
fn generate_blocks(
    cluster: &TestCluster,
    has_mixed_ids: bool,
    random: &mut Random,
) -> Vec<ExpectedBlock> {
    let (mut ledger, mut model) = (Ledger::new(&cluster.file), MemoryStore::default());
    let mut sent = vec![Vec::<Transfer>::new(); BANK_COUNT as usize];
    let mut blocks = Vec::<ExpectedBlock>::new();
    let mut time = START_TIME;
    let undated_share = random.choose_value(&[0.0, 0.3, 1.0]);
    let has_ordered_ids = random.draw_bool(0.25);
    for _ in 0..BLOCK_COUNT {
        time.0 += random.choose_value(&[1, 500, 1000, 1000, 1000, 3000, 20_000]);
        let transfer_count = random.choose_value(&[1, 10, 60, 60, 150, 400]);
        let mut requests = Vec::new();
        for (payer, earlier) in (1..).map(BankId).zip(&mut sent) {
            let payee = BankId(payer.0 % BANK_COUNT + 1);
            let mut transfers = Vec::new();
            for _ in 0..transfer_count {
                if !earlier.is_empty() && random.draw_bool(0.35) {
                    let mut transfer = random.choose_value(earlier);
                    if transfer.repeat_checks.is_undated || random.draw_bool(0.5) {
                        transfer.created_at = time;
                    }
                    transfers.push(transfer);
                    continue;
                }
                let id = match has_ordered_ids {
                    _ if has_mixed_ids => draw_mixed_id(time, random),
                    true => TransferId::from(earlier.len() as u128 + 1),
                    false => TransferId(random.draw_bytes()),
                };
                let mut transfer = Transfer::new(id, payee, Amount(1), Currency::EUR, time);
                transfer.repeat_checks.is_undated = random.draw_bool(undated_share);
                transfer.is_two_phase = random.draw_bool(0.03);
                // Its record outlasts its generation, so the ledger copies it forward.
                if has_mixed_ids && random.draw_bool(0.02) {
                    transfer.created_at = Timestamp(time.0 + 3 * 86_400_000);
                }
                earlier.push(transfer.clone());
                transfers.push(transfer);
            }
            let operation = Operation::Transfers(transfers);
            requests.push(cluster.sign_request(Submitter::Bank(payer), &operation));
        }
        let block = cluster.build_block(blocks.last().map(|it| &*it.block), time, requests);
        blocks.push(ExpectedBlock {
            outcomes: ledger.execute_block(&mut model, &block).unwrap(),
            state_hash: ledger.state_hash(),
            block: Arc::new(block),
        });
    }
    blocks
}

/// Prefetches the keys of past and future requests at random times, as a hostile peer can.
fn prefetch_random_keys(preparer: &BlockPreparer, blocks: &[ExpectedBlock], random: &mut Random) {
    for _ in 0..random.choose_value(&[0, 1, 12]) {
        for request in blocks[random.draw_index(blocks.len())].block.requests() {
            let keys = list_request_keys(request);
            preparer.prefetch_keys(IdLogKind::Window, &keys.window_keys);
            preparer.prefetch_keys(IdLogKind::Permanent, &keys.permanent_keys);
        }
    }
    if random.draw_bool(0.1) {
        preparer.expire_prefetched_keys();
    }
}

/// Opens the store with random limits, executes up to 20 blocks, and returns the last height.
fn execute_blocks(
    disk: &SimulatedDisk,
    cluster: &TestCluster,
    blocks: &[ExpectedBlock],
    variant: Variant,
    random: &mut Random,
) -> Result<Height, StorageError> {
    let mut options = StoreOptions {
        seed: random.draw_u64().into(),
        uses_threads: random.draw_bool(0.5),
        segment_bytes: 200_000,
        checkpoint_transfer_count: random.choose_value(&[1, 200, 2000]),
        id_memtable_record_count: random.choose_value(&[1, 100, 100, 1500]),
        id_filter_bytes: random.choose_value(&[0, 1000, 6000, 20_000, 4 << 20]),
        startup_verification_bytes: random.choose_value(&[0, 1 << 30]),
        ..StoreOptions::default()
    };
    if variant == Variant::PrefetchesAndPageFlushes {
        options.checkpoint_pending_count = random.choose_value(&[1, 20]);
    }
    let mut store = Store::open(Arc::new(disk.clone()), &cluster.file, options)?;
    let height = store.executor.ledger().height() as usize;
    if height > 0 {
        let state_hash = store.executor.ledger().state_hash();
        assert_eq!(state_hash, blocks[height - 1].state_hash, "block {height}");
    }
    let block_count = random.draw_range(1..=20) as usize;
    let preparer = store.executor.get_preparer();
    let mut preparations = VecDeque::from_iter(
        blocks
            .get(height)
            .map(|it| preparer.prepare_block(&it.block)),
    );
    for (index, expected) in blocks.iter().enumerate().skip(height).take(block_count) {
        store.writer.commit(&GroupCommit {
            blocks: vec![expected.block.clone()],
            ..GroupCommit::default()
        })?;
        if variant == Variant::PrefetchesAndPageFlushes {
            prefetch_random_keys(&preparer, blocks, random);
        }
        let next = blocks.get(index + 1);
        preparations.extend(next.map(|it| preparer.prepare_block(&it.block)));
        let mut preparation = preparations
            .pop_front()
            .expect("it was prepared a block ago");
        let executed = store.executor.apply_block(&mut preparation)?;
        store.executor.finish_block()?;
        let executed = executed.resolve();
        let outcomes = executed.outcomes.iter().map(|it| &it.outcome);
        assert!(outcomes.eq(&expected.outcomes), "block {}", index + 1);
        assert_eq!(executed.header.state_hash, expected.state_hash);
        store.writer.commit(&GroupCommit {
            certificates: vec![certify_header(cluster, executed.header)],
            ..GroupCommit::default()
        })?;
        if random.draw_bool(0.08) {
            drop(damage_file(disk, ".run", random));
        }
        for _ in 0..random.choose_value(&[0, 0, 1, 9]) {
            store.executor.finish_block()?;
        }
    }
    store.writer.close()?;
    Ok(store.executor.ledger().height())
}

/// Flips a bit or removes a file. It fails if the disk has failed, or a checkpoint has just removed the file.
fn damage_file(disk: &SimulatedDisk, suffix: &str, random: &mut Random) -> io::Result<()> {
    let mut names = disk.list_files()?;
    names.retain(|name| name.ends_with(suffix) && !name.starts_with("history"));
    names.sort();
    if names.is_empty() {
        return Ok(());
    }
    let name = random.choose_value(&names);
    if random.draw_bool(0.3) {
        disk.remove_file(&name)?;
        return disk.sync_directory();
    }
    let file = disk.open_file(&name)?;
    let offset = random.draw_range(0..=file.get_size()? - 1);
    let mut byte = [0];
    file.read_at(offset, &mut byte)?;
    file.write_at(offset, &[byte[0] ^ (1 << (offset % 8))])?;
    file.sync()
}

/// Returns a copy of a backup, which the next start restores in place.
fn copy_backup(disk: SimulatedDisk, cluster: &TestCluster, scope: BackupScope) -> SimulatedDisk {
    let target = SimulatedDisk::default();
    let options = BackupOptions {
        scope,
        ..BackupOptions::default()
    };
    target.set_creation_id(Some(1));
    create_backup(
        Arc::new(disk),
        Arc::new(target.clone()),
        &cluster.file,
        &options,
    )
    .unwrap();
    target.set_creation_id(Some(2));
    target
}

fn check_seed(seed: u64, variant: Variant) {
    println!("seed {seed}");
    let random = &mut Random::new(seed);
    let cluster = TestCluster::from_spec(ClusterSpec {
        id_window_s: random.choose_value(&[2, 10, 40, 3600]),
        ..TestCluster::build_spec(4, BANK_COUNT)
    });
    let blocks = generate_blocks(&cluster, variant != Variant::UniformIds, random);
    let mut disk = SimulatedDisk::default();
    let mut height = 0;
    // Without block 1 only a peer can replace a page, and a backup leaves out damaged ones.
    let uses_backups = random.draw_bool(0.5);
    let suffixes = match uses_backups {
        true => &[".run"][..],
        false => &[".run", ".run", ".pages"],
    };
    while height < BLOCK_COUNT as Height {
        if random.draw_bool(0.5) {
            disk.schedule_failure(random.draw_range(0..=1500));
        }
        let result = execute_blocks(&disk, &cluster, &blocks, variant, random);
        let is_backup_due =
            uses_backups && result.is_ok() && !disk.has_failed() && random.draw_bool(0.3);
        match result {
            Ok(executed_height) => height = executed_height,
            Err(error) => assert!(disk.has_failed(), "seed {seed}: {error}"),
        }
        disk.clear_failure();
        if random.draw_bool(0.6) {
            disk.lose_power(random);
        }
        if random.draw_bool(0.3) {
            damage_file(&disk, random.choose_value(suffixes), random).unwrap();
        }
        // A failure can lose the certificate of the last block, which no later block then replaces.
        if is_backup_due && height < BLOCK_COUNT as Height {
            let scope = random.choose_value(&[BackupScope::Full, BackupScope::Snapshot]);
            disk = copy_backup(disk, &cluster, scope);
        }
    }
}

#[test]
fn outcomes_match_the_model_after_restarts_power_losses_and_damage() {
    (0..SEED_COUNT).for_each(|seed| check_seed(seed, Variant::UniformIds));
}

#[test]
fn outcomes_match_the_model_with_time_ordered_and_random_ids() {
    (0..SEED_COUNT).for_each(|seed| check_seed(seed, Variant::MixedIds));
}

#[test]
fn outcomes_match_the_model_with_arbitrary_prefetches_and_pages_written_between_checkpoints() {
    (0..SEED_COUNT).for_each(|seed| check_seed(seed, Variant::PrefetchesAndPageFlushes));
}
