//! The executor thread, which applies durable blocks to the ledger in order.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use dimora_storage::{Executor, StorageError};
use dimora_types::Block;

use super::{CoreEvent, Inspector};
use crate::context::Context;
use crate::error::NodeError;
use crate::ledger_marker::LedgerMarker;
use crate::lifecycle::Threads;
use crate::maintenance::wait_for_repair;
use crate::monitor::metrics::Metrics;

const IDLE_INTERVAL: Duration = Duration::from_secs(2);

/// The core stops acking and delivering while execution is behind, which bounds the queue.
/// Dropping this handle writes a checkpoint and ends the thread.
pub struct BlockQueue(Arc<mpsc::Sender<Job>>);

pub(super) enum Job {
    /// A block, and the time at which it was queued.
    Execute(Arc<Block>, Instant),
    Inspect(Box<dyn FnOnce(&mut Executor) + Send>),
    /// No other job has come for a while. A peer may wait for a checkpoint while the ledger is stalled.
    Maintain,
}

impl BlockQueue {
    pub fn push(&self, block: Arc<Block>) {
        // The thread has ended only if the node is stopping.
        let _ = self.0.send(Job::Execute(block, Instant::now()));
    }

    pub fn create_inspector(&self) -> Inspector {
        Inspector::new(&self.0)
    }
}

pub fn spawn_executor(
    threads: &mut Threads,
    context: &Arc<Context>,
    mut executor: Executor,
    mut ledger_marker: Option<LedgerMarker>,
) -> Result<BlockQueue, NodeError> {
    let (sender, jobs) = mpsc::channel();
    let context = context.clone();
    let stop_signal = threads.stop_signal().clone();
    let signal = stop_signal.clone();
    executor.set_cancellation(move || signal.is_cancelled());
    let mut execute_blocks = move || -> Result<(), NodeError> {
        let metrics = &context.metrics;
        context.command_inbox.record_ledger(&executor, Vec::new());
        report_markers(metrics, &executor);
        let mut next = None;
        while let Some(job) = next.take().or_else(|| receive_job(&jobs)) {
            let (block, queued_at) = match job {
                Job::Execute(block, queued_at) => (block, queued_at),
                Job::Maintain => {
                    executor.finish_block()?;
                    continue;
                }
                Job::Inspect(read) => {
                    read(&mut executor);
                    continue;
                }
            };
            if let Some(marker) = ledger_marker.take() {
                marker.write_file();
            }
            next = jobs.try_recv().ok();
            if let Some(Job::Execute(next_block, _)) = &next {
                executor.announce_block(next_block);
            }
            let start = Instant::now();
            metrics
                .queue_delays
                .execution_ms
                .set_usage((start - queued_at).as_millis() as usize);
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
            report_markers(metrics, &executor);

            // A new key is honoured before any receipt of this block reports the change.
            let directory = executor.ledger().directory();
            if !Arc::ptr_eq(directory, &context.directory.read())
                && let Err(error) = context.update_directory(directory)
            {
                // The checkpoint lets the next start refuse the replaced key without a recovery.
                executor.write_checkpoint()?;
                return Err(error);
            }
            if *context.auditors.read() != *executor.ledger().auditors() {
                *context.auditors.write() = executor.ledger().auditors().clone();
            }
            let rule = executor.ledger().get_retention_rule();
            *context.pruning_permission.write() = rule.get_permission(context.node);
            context.command_inbox.record_block(&executor, &block);
            context.send_to_core(CoreEvent::Executed(executed));
            executor.finish_block()?;
            let ledger = executor.ledger();
            (context.entry_watch).record_block(ledger.height(), |bank| ledger.get_accounts(bank));
        }
        Ok(executor.write_checkpoint()?)
    };
    threads.spawn("execute", move || match execute_blocks() {
        Err(NodeError::Storage(StorageError::Cancelled)) => Ok(()),
        result => result,
    })?;
    Ok(BlockQueue(Arc::new(sender)))
}

/// Returns `None` once the queue is closed.
fn receive_job(jobs: &mpsc::Receiver<Job>) -> Option<Job> {
    match jobs.recv_timeout(IDLE_INTERVAL) {
        Ok(job) => Some(job),
        Err(mpsc::RecvTimeoutError::Timeout) => Some(Job::Maintain),
        Err(mpsc::RecvTimeoutError::Disconnected) => None,
    }
}

fn report_markers(metrics: &Metrics, executor: &Executor) {
    let usage = executor.ledger().get_marker_usage();
    let to_gauge = |count| i64::try_from(count).unwrap_or(i64::MAX);
    metrics.marker_count.set(to_gauge(usage.count));
    metrics.marker_limit.set(to_gauge(usage.limit));
}
