//! A short ledger on a simulated disk, from which the targets read and fetch.

use std::sync::{Arc, LazyLock};

use dimora_sim::SimulatedDisk;
use dimora_storage::{Reader, StorageError, Store, StoreOptions};
use dimora_types::*;

use crate::request_samples::build_requests;
use crate::samples::*;

pub const BLOCK_COUNT: u64 = 6;

/// The stored blocks, and the one that follows them.
pub static BLOCKS: LazyLock<Vec<Block>> = LazyLock::new(|| {
    let blocks = std::iter::successors(Some(build_history().block), |parent| {
        Some(build_next_block(parent))
    });
    blocks.take(BLOCK_COUNT as usize + 1).collect()
});

/// It has a checkpoint of its last block, and no input changes it.
pub static STORE: LazyLock<StoredLedger> = LazyLock::new(|| {
    let disk = Arc::new(SimulatedDisk::default());
    let mut store = build_store(disk.clone()).expect("the store works");
    store.executor.write_checkpoint().expect("the store works");
    store.writer.close().expect("the store works");
    let state_hash = store.executor.ledger().state_hash();
    StoredLedger {
        disk,
        reader: store.reader,
        state_hash,
    }
});

pub struct StoredLedger {
    pub disk: Arc<SimulatedDisk>,
    pub reader: Reader,
    pub state_hash: Digest,
}

pub fn build_options() -> StoreOptions {
    StoreOptions {
        seed: 1,
        uses_threads: false,
        segment_bytes: 4096,
        checkpoint_transfer_count: 64,
        id_memtable_record_count: 96,
        checkpoint_block_count: 4,
        ..StoreOptions::default()
    }
}

/// Half of its ids repeat those of `parent`, so that execution reads the index. The third block closes a day.
fn build_next_block(parent: &Block) -> Block {
    let first_id = 16 * u128::from(parent.proposal.height());
    let time = if parent.proposal.height() < 2 {
        TIME
    } else {
        NEXT_DAY_TIME
    };
    let transfers = (first_id..first_id + 32)
        .map(|id| Transfer::new(id.into(), BankId(2), Amount(1), Currency::EUR, TIME));
    let operation = Operation::Transfers(transfers.collect());
    let mut requests = vec![CLUSTER.sign_request(Submitter::Bank(BankId(1)), &operation)];
    requests.extend(build_requests().into_iter().take(3));
    CLUSTER.build_block(Some(parent), time, requests)
}

/// Writes, executes and certifies [`BLOCK_COUNT`] blocks on the empty `disk`.
pub fn build_store(disk: Arc<SimulatedDisk>) -> Result<Store, StorageError> {
    let mut store = Store::open(disk, &CLUSTER.file, build_options())?;
    for block in &BLOCKS[..BLOCK_COUNT as usize] {
        store.writer.commit(&GroupCommit {
            batches: block.batches.clone(),
            blocks: vec![Arc::new(block.clone())],
            journal_records: vec![vec![1; 8]],
            ..GroupCommit::default()
        })?;
        let certificates = vec![certify_header(store.executor.execute(block)?.header)];
        store.writer.commit(&GroupCommit {
            certificates,
            ..GroupCommit::default()
        })?;
    }
    Ok(store)
}

/// Returns the range of the first page of `log`.
pub fn build_page_range(log: IdLogKind) -> PageRange {
    PageRange {
        log,
        generation_start: 0,
        first_page_number: 0,
        page_count: 1,
    }
}
