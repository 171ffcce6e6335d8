//! Passes finished blocks from the core's thread to the shards, which build the receipts.

use std::sync::Arc;
use std::time::Instant;

use dimora_service::{BlockMatcher, FinishedBlock};
use dimora_storage::ExecutedBlock;
use dimora_types::BlockCertificate;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::shards::Shards;
use crate::monitor::limit::{Limit, Limits};

/// The finished blocks that may wait for one shard.
const MAX_QUEUED_BLOCK_COUNT: usize = 1024;

pub struct ReceiptDispatcher {
    shards: Arc<Shards>,
    matcher: BlockMatcher,
    /// One per shard.
    block_queues: Vec<mpsc::Sender<FinishedBlock>>,
    queued_blocks: Limit,
}

impl ReceiptDispatcher {
    /// Starts the tasks of `shards`.
    pub fn spawn(shards: &Arc<Shards>, limits: &Limits) -> Self {
        shards.runtimes[0].spawn(shards.clone().run_admission_queue());
        let spawn_shard = |(index, runtime): (usize, &Handle)| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_BLOCK_COUNT);
            runtime.spawn(shards.clone().run_shard(index, receiver));
            runtime.spawn(shards.clone().monitor_thread());
            sender
        };
        Self {
            shards: shards.clone(),
            matcher: BlockMatcher::new(&shards.limits),
            block_queues: shards
                .runtimes
                .iter()
                .enumerate()
                .map(spawn_shard)
                .collect(),
            queued_blocks: limits.create("certified_blocks", MAX_QUEUED_BLOCK_COUNT),
        }
    }

    pub fn record_execution(&mut self, block: ExecutedBlock) {
        self.matcher.handle_execution(block, Instant::now());
        self.dispatch_blocks();
    }

    pub fn record_certificate(&mut self, certificate: Arc<BlockCertificate>) {
        self.matcher.handle_certificate(certificate);
        self.dispatch_blocks();
    }

    fn dispatch_blocks(&mut self) {
        while let Some(block) = self.matcher.poll_block() {
            let mut min_free_count = MAX_QUEUED_BLOCK_COUNT;
            for (index, queue) in self.block_queues.iter().enumerate() {
                if queue.try_send(block.clone()).is_err() {
                    self.queued_blocks.record_hit();
                    self.shards.drop_block(index, &block);
                }
                min_free_count = min_free_count.min(queue.capacity());
            }
            (self.queued_blocks).set_usage(MAX_QUEUED_BLOCK_COUNT - min_free_count);
        }
    }
}
