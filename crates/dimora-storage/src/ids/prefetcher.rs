//! Looks up the ids of a batch as soon as it is stored, several round trips before it executes.
//!
//! It caches the results, and execution prepares any batch that it does not find there. So it may skip batches.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use dimora_types::SignedBatch;

use super::prepared::PreparedBatch;
use super::view::{IdView, SharedIdView};
use crate::error::Result;
use crate::worker::Worker;

/// In group commits. A thread that is further behind would be overtaken by execution.
const QUEUE_LENGTH: usize = 64;

pub(crate) struct IdPrefetcher {
    view: SharedIdView,
    /// Dropped before `_worker`, whose job then ends.
    sender: SyncSender<Vec<Arc<SignedBatch>>>,
    _worker: Worker,
}

impl IdPrefetcher {
    pub fn start(view: SharedIdView) -> Result<Self> {
        let (sender, groups) = sync_channel::<Vec<_>>(QUEUE_LENGTH);
        let (worker, job_view) = (Worker::start("storage-prefetch", true)?, view.clone());
        worker.submit(move || {
            while let Ok(mut batches) = groups.recv() {
                batches.extend(groups.try_iter().flatten());
                let view = job_view.lock().clone();
                // Execution meets the same error, and handles it.
                drop(view.map(|view| cache_batches(&view, &batches)));
            }
            Ok(())
        });
        Ok(Self {
            view,
            sender,
            _worker: worker,
        })
    }

    pub fn announce_batches(&self, batches: &[Arc<SignedBatch>]) {
        let has_shards = || self.view.lock().as_ref().is_some_and(|it| it.has_shards());
        if !batches.is_empty() && has_shards() {
            drop(self.sender.try_send(batches.to_vec()));
        }
    }
}

fn cache_batches(view: &IdView, batches: &[Arc<SignedBatch>]) -> Result<()> {
    // A thread that execution has overtaken must not stay behind it.
    let batches = batches.iter().filter(|it| !view.cache.is_executed(it));
    let batches: Vec<_> = batches.cloned().collect();
    let results = PreparedBatch::prepare_batches(&batches, view)?;
    for (batch, prepared) in batches.iter().zip(results) {
        view.cache.insert_batch(batch, prepared);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use dimora_ledger::testing::TestCluster;
    use dimora_ledger::{Ledger, MemoryStore};
    use dimora_types::*;

    use super::*;
    use crate::{Store, StoreOptions};

    const TIME: Timestamp = Timestamp(1_800_000_000_000);

    fn build_block(cluster: &TestCluster, parent: Option<&Block>, numbers: &[u64]) -> Block {
        build_block_at(cluster, parent, numbers, TIME)
    }

    fn build_block_at(
        cluster: &TestCluster,
        parent: Option<&Block>,
        numbers: &[u64],
        time: Timestamp,
    ) -> Block {
        let build_transfer = |number: &u64| {
            let id = u128::from(number + 1).reverse_bits().into();
            Transfer::new(id, BankId(2), Amount(1), Currency::EUR, time)
        };
        let sign_request = |numbers: &[u64]| {
            let operation = Operation::Transfers(numbers.iter().map(build_transfer).collect());
            cluster.sign_request(Submitter::Bank(BankId(1)), &operation)
        };
        cluster.build_block(
            parent,
            time,
            numbers.chunks(100).map(sign_request).collect(),
        )
    }

    /// A sweep is due after about 160 ids.
    fn open_store(
        cluster: &TestCluster,
        id_memtable_record_count: u64,
    ) -> (tempfile::TempDir, Store) {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions {
            seed: 1,
            uses_threads: false,
            id_memtable_record_count,
            id_filter_bytes: 1000,
            ..StoreOptions::default()
        };
        let store = Store::open_directory(directory.path(), &cluster.file, options).unwrap();
        (directory, store)
    }

    fn get_view(store: &Store) -> Arc<IdView> {
        store.reader.id_view.lock().clone().unwrap()
    }

    #[test]
    fn a_cached_batch_finds_the_ids_that_were_flushed_merged_or_swept_since() {
        let (cluster, mut blocks) = (TestCluster::new(4, 2), Vec::new());
        for index in 0..40 {
            let old_numbers = (0..20 * index).step_by(7);
            let numbers = Vec::from_iter(old_numbers.chain(20 * index..20 * (index + 1)));
            blocks.push(build_block(&cluster, blocks.last(), &numbers));
        }
        for queued_count in [2, 7, 25] {
            let (_directory, mut store) = open_store(&cluster, 1);
            let mut executed_ids = HashSet::new();
            for queued_blocks in blocks.chunks(queued_count) {
                for block in queued_blocks {
                    cache_batches(&get_view(&store), &block.batches).unwrap();
                }
                for block in queued_blocks {
                    let executed = store.executor.execute(block).unwrap();
                    for (request, executed) in block.requests().zip(&executed.outcomes) {
                        let Outcome::Transfers(results) = &executed.outcome else {
                            panic!("unexpected outcome {:?}", executed.outcome);
                        };
                        for (id, result) in request.transfer_ids().zip(results.iter()) {
                            assert_eq!(result.is_duplicate, !executed_ids.insert(id), "id {id}");
                        }
                    }
                    store.executor.write_checkpoint().unwrap();
                }
            }
        }
    }

    /// A cached result can have a greater cover than a view whose runs have expired.
    #[test]
    fn a_cached_batch_finds_the_ids_that_were_flushed_after_an_expiry() {
        let mut spec = TestCluster::build_spec(4, 2);
        spec.id_window_s = 10;
        let (cluster, mut blocks) = (TestCluster::from_spec(spec), Vec::new());
        for index in 0..150u64 {
            // 10 blocks of one second each resend half of their ids, and 40 empty ones of 10 s follow.
            let (round, step) = (index / 50, index % 50);
            let numbers = Vec::from_iter((200 * index..200 * (index + 2)).filter(|_| step < 10));
            let empty_count = 40 * round + step.saturating_sub(9);
            let time = Timestamp(TIME.0 + 1000 * index + 9000 * empty_count);
            blocks.push(build_block_at(&cluster, blocks.last(), &numbers, time));
        }
        for first_cached_index in [0, 9, 59] {
            // A run expires only once a later page exists, so the last blocks must stay in the memtable.
            let (_directory, mut store) = open_store(&cluster, 1000);
            let (mut ledger, mut memory) = (Ledger::new(&cluster.file), MemoryStore::default());
            let mut covers = Vec::new();
            for (index, block) in blocks.iter().enumerate() {
                if index == first_cached_index {
                    for block in &blocks[index..] {
                        cache_batches(&get_view(&store), &block.batches).unwrap();
                    }
                }
                let executed = store.executor.execute(block).unwrap();
                let actual = executed.outcomes.iter().map(|it| &it.outcome);
                let expected = ledger.execute_block(&mut memory, block).unwrap();
                assert!(actual.eq(&expected), "block {} differs", block.height());
                store.executor.write_checkpoint().unwrap();
                covers.push(get_view(&store).cover);
            }
            assert!(!covers.is_sorted(), "the cover never fell: {covers:?}");
        }
    }

    #[test]
    fn the_cache_omits_forks_executed_batches_and_the_newest_batches_of_a_full_lane() {
        let cluster = TestCluster::new(4, 2);
        let (_directory, store) = open_store(&cluster, 1);
        let view = get_view(&store);
        let mut blocks = vec![build_block(&cluster, None, &Vec::from_iter(0..2000))];
        while blocks.len() < 200 {
            let requests = blocks[0].requests().cloned().collect();
            blocks.push(cluster.build_block(blocks.last(), TIME, requests));
        }
        for block in &blocks {
            cache_batches(&view, &block.batches).unwrap();
        }
        let is_cached = |block: &Block| view.cache.take_batch(&block.batches[0]).is_some();
        assert!(!is_cached(&build_block(&cluster, None, &[1])));
        view.cache.record_execution(&blocks[2].batches[0]);
        cache_batches(&view, &blocks[2].batches).unwrap();
        let actual = [1, 2, 3, 100, 199].map(|index| is_cached(&blocks[index]));
        assert_eq!(actual, [false, false, true, true, false]);
    }
}
