//! The id index on lsm-tree, the engine of fjall: one miss and one insertion per random id.
//!
//! Usage: `lsm-ids ID_COUNT ingest|memtable CACHE_MIB`. Everything runs on one thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, Cache, Config, SeqNo, SequenceNumberCounter};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHECKPOINT_ID_COUNT: u64 = 229_376;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let (id_count, cache_mib): (u64, u64) = (arguments[1].parse()?, arguments[3].parse()?);
    let directory = tempfile::tempdir()?;
    let counter = SequenceNumberCounter::default();
    let tree = Config::new(directory.path(), counter.clone(), SequenceNumberCounter::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(cache_mib << 20)))
        // Without partitioning, a filter that exceeds a cache shard is read again for every lookup.
        .filter_block_partitioning_policy(PinningPolicy::all(true))
        .index_block_partitioning_policy(PinningPolicy::all(true))
        .open()?;
    let (mut lookup, mut write, mut compact) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let checkpoint_count = id_count / CHECKPOINT_ID_COUNT;
    for checkpoint in 1..=checkpoint_count {
        let mut keys: Vec<[u8; 20]> = (0..CHECKPOINT_ID_COUNT).map(|_| generate_key()).collect();
        let start = Instant::now();
        for key in &keys {
            assert!(tree.get(key, SeqNo::MAX)?.is_none());
        }
        lookup += start.elapsed();
        let start = Instant::now();
        if arguments[2] == "ingest" {
            keys.sort_unstable();
            let mut ingestion = tree.ingestion()?;
            keys.iter().try_for_each(|key| ingestion.write(&key[..], &[7; 28][..]))?;
            ingestion.finish()?;
        } else {
            for key in &keys {
                tree.insert(&key[..], &[7; 28][..], counter.next());
            }
            tree.flush_active_memtable(0)?;
        }
        write += start.elapsed();
        let start = Instant::now();
        for _ in 0..8 {
            tree.compact(Arc::new(Leveled::default()), counter.get())?;
        }
        compact += start.elapsed();
        if checkpoint % (checkpoint_count / 4) == 0 {
            let count = (checkpoint_count / 4 * CHECKPOINT_ID_COUNT) as u128;
            let [lookup, write, compact] = [&mut lookup, &mut write, &mut compact]
                .map(|time| std::mem::take(time).as_nanos() / count);
            let total = checkpoint * CHECKPOINT_ID_COUNT;
            println!("{total} ids: lookup {lookup} ns, write {write} ns, compaction {compact} ns");
        }
    }
    Ok(())
}

/// A payer with a heavy-tailed rank, then a random id.
fn generate_key() -> [u8; 20] {
    let mut key: [u8; 20] = rand::random();
    let payer = 2400f64.powf(rand::random::<f64>().powi(2)) as u32;
    key[..4].copy_from_slice(&payer.to_be_bytes());
    key
}
