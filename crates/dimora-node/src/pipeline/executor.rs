//! The executor thread, which applies durable blocks to the ledger in order.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use dimora_consensus::Input;
use dimora_storage::Executor;
use dimora_types::Block;
use parking_lot::Mutex;

use crate::banks::EntryWatch;
use crate::core_inbox::{CoreEvent, CoreInbox};
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::maintenance::wait_for_repair;
use crate::membership::Membership;
use crate::monitor::metrics::Metrics;
use crate::updates::CommandInbox;

/// The core stops acking and delivering while execution is behind, which bounds the queue.
/// Dropping this handle writes a checkpoint and ends the thread.
pub struct BlockQueue(mpsc::Sender<Arc<Block>>);

impl BlockQueue {
    pub fn push(&self, block: Arc<Block>) {
        // The thread has ended only if the node is stopping.
        let _ = self.0.send(block);
    }
}

pub fn spawn_executor(
    threads: &mut Threads,
    core: CoreInbox,
    membership: Arc<Membership>,
    metrics: Arc<Metrics>,
    command_inbox: Arc<CommandInbox>,
    entry_watch: Arc<EntryWatch>,
    shared_executor: Arc<Mutex<Executor>>,
) -> Result<BlockQueue, NodeError> {
    let (sender, blocks) = mpsc::channel::<Arc<Block>>();
    let stop_signal = threads.stop_signal().clone();
    threads.spawn("execute", move || {
        command_inbox.record_ledger(&shared_executor.lock(), Vec::new());
        let mut barred_nodes = BTreeSet::new();
        let mut report_barred_nodes = |executor: &Executor| {
            if barred_nodes != *executor.ledger().barred_nodes() {
                barred_nodes.clone_from(executor.ledger().barred_nodes());
                core.send_input(Input::BarredNodes(barred_nodes.iter().copied().collect()));
            }
        };
        report_barred_nodes(&shared_executor.lock());
        let mut next = blocks.recv().ok();
        if next.is_some() {
            shared_executor.lock().remove_new_ledger_marker()?;
        }
        while let Some(block) = next.take().or_else(|| blocks.recv().ok()) {
            // Between two blocks, an operator's query may read the ledger.
            let mut executor = shared_executor.lock();
            next = blocks.try_recv().ok();
            next.iter().for_each(|block| executor.announce_block(block));
            let start = Instant::now();
            let result = wait_for_repair(&stop_signal, || executor.compute_result(&block));
            let Some(executed) = result? else { break };
            metrics
                .execution_seconds
                .observe(start.elapsed().as_secs_f64());
            metrics
                .executed_requests
                .inc_by(executed.outcomes.len() as u64);
            metrics
                .executed_transfers
                .inc_by(block.transfer_count() as u64);
            metrics.service.record_block(&executed);

            // A new key is honoured before any receipt of this block reports the change.
            let directory = executor.ledger().directory();
            if !Arc::ptr_eq(directory, &membership.directory.read())
                && let Err(error) = membership.update_directory(directory)
            {
                // The checkpoint lets the next start refuse the replaced key without a recovery.
                executor.write_checkpoint()?;
                return Err(error);
            }
            report_barred_nodes(&executor);
            core.send_event(CoreEvent::Executed(executed));
            command_inbox.record_block(&executor, &block);
            entry_watch.record_block(&executor);
            executor.finish_block()?;
        }
        Ok(shared_executor.lock().write_checkpoint()?)
    })?;
    Ok(BlockQueue(sender))
}
