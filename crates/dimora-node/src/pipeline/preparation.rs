//! The first stage of execution, which computes fingerprints and probes the id indexes.
//!
//! It changes no state, so for a large block it runs while the block is being synced. The later
//! stages get a block only once it is durable, and in order.

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use dimora_storage::{BlockPreparer, Executor, Preparation};
use dimora_types::Block;
use parking_lot::Mutex;

/// A smaller block is prepared too quickly to be worth a further wake-up.
const MIN_EARLY_TRANSFER_COUNT: usize = 1024;

/// `B` is the block as the receiving thread takes it.
pub(super) enum Job<B> {
    /// A durable block, and the time at which it was queued.
    Execute(B, Instant),
    Inspect(Box<dyn FnOnce(&mut Executor) + Send>),
}

pub(super) enum Task {
    /// Prepares a block whose job will follow.
    PrepareEarly(Arc<PendingBlock>),
    PassJob(Job<Arc<PendingBlock>>),
}

pub(super) struct PendingBlock {
    block: Arc<Block>,
    /// Locked during the preparation, so that a second thread waits for it.
    preparation: Mutex<Option<Box<Preparation>>>,
}

impl PendingBlock {
    fn new(block: Arc<Block>) -> Arc<Self> {
        let preparation = Mutex::default();
        Arc::new(Self { block, preparation })
    }
}

/// The core stops acking and delivering while execution is behind, which bounds the queue.
/// Dropping this handle writes a checkpoint and ends the threads.
pub struct BlockQueue {
    pub(super) tasks: Arc<mpsc::Sender<Task>>,
    early_block: Option<Arc<PendingBlock>>,
}

/// The end of the queue that the `prepare` threads share.
pub(super) struct TaskReceiver {
    tasks: mpsc::Receiver<Task>,
    /// Disconnects once the job that was taken last has been passed on, which keeps the jobs in order.
    last_job_end: mpsc::Receiver<Infallible>,
}

pub(super) fn create_queue() -> (BlockQueue, Arc<Mutex<TaskReceiver>>) {
    let (sender, tasks) = mpsc::channel();
    let (_, last_job_end) = mpsc::channel();
    let queue = BlockQueue {
        tasks: Arc::new(sender),
        early_block: None,
    };
    (
        queue,
        Arc::new(Mutex::new(TaskReceiver {
            tasks,
            last_job_end,
        })),
    )
}

impl BlockQueue {
    /// Takes the first block of a group commit that has just started.
    pub fn prepare_early(&mut self, block: &Arc<Block>) {
        if block.transfer_count() >= MIN_EARLY_TRANSFER_COUNT {
            let pending = self.early_block.insert(PendingBlock::new(block.clone()));
            // The threads have ended only if the node is stopping.
            let _ = self.tasks.send(Task::PrepareEarly(pending.clone()));
        }
    }

    /// `block` must be durable.
    pub fn push(&mut self, block: Arc<Block>) {
        let early_block = (self.early_block).take_if(|early| Arc::ptr_eq(&early.block, &block));
        let pending = early_block.unwrap_or_else(|| PendingBlock::new(block));
        let job = Job::Execute(pending, Instant::now());
        let _ = self.tasks.send(Task::PassJob(job));
    }
}

/// Runs until the queue is dropped or `sender` is disconnected.
pub(super) fn prepare_blocks(
    preparer: &BlockPreparer,
    receiver: &Mutex<TaskReceiver>,
    sender: &mpsc::SyncSender<Job<Box<Preparation>>>,
) {
    let prepare = |pending: &PendingBlock| Box::new(preparer.prepare_block(&pending.block));
    loop {
        let mut queue = receiver.lock();
        let job = match queue.tasks.recv() {
            Err(mpsc::RecvError) => return,
            Ok(Task::PassJob(job)) => job,
            Ok(Task::PrepareEarly(pending)) => {
                let mut preparation = pending.preparation.lock();
                drop(queue);
                *preparation = Some(prepare(&pending));
                continue;
            }
        };
        let (_own_job_end, end_receiver) = mpsc::channel();
        let previous_job_end = std::mem::replace(&mut queue.last_job_end, end_receiver);
        drop(queue);
        let prepared = match job {
            Job::Execute(pending, queued_at) => {
                let early_preparation = pending.preparation.lock().take();
                Job::Execute(
                    early_preparation.unwrap_or_else(|| prepare(&pending)),
                    queued_at,
                )
            }
            Job::Inspect(read) => Job::Inspect(read),
        };
        let Err(mpsc::RecvError) = previous_job_end.recv();
        if sender.send(prepared).is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::TestCluster;
    use dimora_storage::{Store, StoreOptions};
    use dimora_types::{
        Amount, BankId, Currency, Operation, Submitter, Timestamp, Transfer, TransferId,
    };

    use super::*;

    #[test]
    fn early_block_is_passed_on_only_once_it_is_durable_and_in_order() {
        let (cluster, directory) = (TestCluster::new(4, 2), tempfile::tempdir().unwrap());
        let store = Store::open_directory(directory.path(), &cluster.file, StoreOptions::default());
        let preparer = store.unwrap().executor.get_preparer();
        let (time, amount) = (Timestamp(1), Amount(1));
        let transfer = Transfer::new(
            TransferId::generate(),
            BankId(2),
            amount,
            Currency::EUR,
            time,
        );
        let operation = Operation::Transfers(vec![transfer; MIN_EARLY_TRANSFER_COUNT]);
        let request = cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
        let mut blocks: Vec<Arc<Block>> = Vec::new();
        for _ in 0..3 {
            let parent = blocks.last().map(Arc::as_ref);
            blocks.push(
                cluster
                    .build_block(parent, time, vec![request.clone()])
                    .into(),
            );
        }

        let (mut queue, receiver) = create_queue();
        queue.prepare_early(&blocks[0]);
        queue.push(blocks[0].clone());
        queue.push(blocks[1].clone());
        queue.prepare_early(&blocks[2]);
        let unsynced = queue.early_block.clone().unwrap();
        drop(queue);
        let (sender, jobs) = mpsc::sync_channel(blocks.len());
        std::thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| prepare_blocks(&preparer, &receiver, &sender));
            }
        });

        let heights = jobs.try_iter().map(|job| match job {
            Job::Execute(preparation, _) => preparation.block().height(),
            Job::Inspect(_) => panic!("no inspection was queued"),
        });
        assert_eq!(Vec::from_iter(heights), [1, 2]);
        assert!(unsynced.preparation.lock().is_some());
    }
}
