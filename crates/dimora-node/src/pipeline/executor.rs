//! The three stages that execute durable blocks, each of them in order.
//!
//! `prepare` computes fingerprints and probes the id indexes, `execute` changes the accounts, and `seal`
//! computes the hashes of the header. A block can be in each of them at a time.

use std::iter::repeat_n;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use dimora_storage::{Deferred, ExecutedBlock, Executor, Preparation, Reader, StorageError};
use tokio_util::sync::CancellationToken;

use super::CoreEvent;
use super::preparation::{BlockQueue, Job, create_queue, prepare_blocks};
use crate::context::Context;
use crate::entry_watch::ChangedCounts;
use crate::error::NodeError;
use crate::ledger_marker::LedgerMarker;
use crate::lifecycle::Threads;
use crate::maintenance::wait_for_repair;
use crate::monitor::metrics::Metrics;

const IDLE_INTERVAL: Duration = Duration::from_secs(2);

/// With 500 million random ids, preparing a block takes longer than executing it, and includes waits for
/// the disk.
const PREPARE_THREAD_COUNT: usize = 2;

/// A thread waits once this many of its results wait for the next thread.
const STAGE_QUEUE_LENGTH: usize = 4;

struct AppliedBlock {
    result: Deferred<ExecutedBlock>,
    /// It is dropped on the last thread, so that the serial one frees nothing.
    preparation: Box<Preparation>,
    entry_counts: ChangedCounts,
    started_at: Instant,
}

pub fn spawn_executor(
    threads: &mut Threads,
    context: &Arc<Context>,
    mut executor: Executor,
    reader: Reader,
    ledger_marker: Option<LedgerMarker>,
) -> Result<BlockQueue, NodeError> {
    let (queue, tasks) = create_queue();
    let (prepared_sender, prepared_jobs) = mpsc::sync_channel(STAGE_QUEUE_LENGTH);
    let (applied_sender, applied_blocks) = mpsc::sync_channel(STAGE_QUEUE_LENGTH);
    let signal = threads.stop_signal().clone();
    executor.set_cancellation(move || signal.is_cancelled());

    for sender in repeat_n(prepared_sender, PREPARE_THREAD_COUNT) {
        let (preparer, tasks) = (executor.get_preparer(), tasks.clone());
        threads.spawn("prepare", move || {
            prepare_blocks(&preparer, &tasks, &sender);
            Ok(())
        })?;
    }
    let mut stage = SerialStage {
        context: context.clone(),
        stop_signal: threads.stop_signal().clone(),
        executor,
        reader,
        ledger_marker,
        applied_sender,
    };
    threads.spawn("execute", move || match stage.run_jobs(prepared_jobs) {
        Err(NodeError::Storage(StorageError::Cancelled)) => Ok(()),
        result => result,
    })?;
    let context = context.clone();
    threads.spawn("seal", move || {
        for applied in applied_blocks {
            seal_block(&context, applied);
        }
        Ok(())
    })?;
    Ok(queue)
}

struct SerialStage {
    context: Arc<Context>,
    stop_signal: CancellationToken,
    executor: Executor,
    reader: Reader,
    ledger_marker: Option<LedgerMarker>,
    applied_sender: mpsc::SyncSender<AppliedBlock>,
}

impl SerialStage {
    fn run_jobs(&mut self, jobs: mpsc::Receiver<Job<Box<Preparation>>>) -> Result<(), NodeError> {
        (self.context.command_inbox).record_ledger(self.executor.ledger(), Vec::new());
        report_markers(&self.context.metrics, &self.executor);
        loop {
            match jobs.recv_timeout(IDLE_INTERVAL) {
                Ok(Job::Execute(preparation, queued_at)) => {
                    if !self.apply_block(preparation, queued_at)? {
                        break;
                    }
                }
                Ok(Job::Inspect(read)) => read(&mut self.executor),
                // A peer may wait for a checkpoint while the ledger is stalled.
                Err(mpsc::RecvTimeoutError::Timeout) => self.executor.finish_block()?,
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
        }
        if self.is_state_provable() {
            self.executor.write_checkpoint()?;
        }
        Ok(())
    }

    /// Returns true if a replay or a certificate proves the executed state. Otherwise the earlier checkpoint
    /// must stay: if the peers have lost their disks, nobody can ever certify a later one.
    fn is_state_provable(&self) -> bool {
        let mut heights = self.executor.ledger().height()..=self.reader.get_last_height();
        self.reader.get_contiguous_first_height() == 1
            || heights.any(|height| matches!(self.reader.read_certificate(height), Ok(Some(_))))
    }

    /// Returns false if the node stops while the block waits for a repair.
    fn apply_block(
        &mut self,
        mut preparation: Box<Preparation>,
        queued_at: Instant,
    ) -> Result<bool, NodeError> {
        let (context, executor) = (&self.context, &mut self.executor);
        if let Some(marker) = self.ledger_marker.take() {
            marker.write_file();
        }
        let started_at = Instant::now();
        let delay_ms = (started_at - queued_at).as_millis() as usize;
        (context.metrics.queue_delays.execution_ms).set_usage(delay_ms);
        let result = wait_for_repair(&self.stop_signal, || executor.apply_block(&mut preparation));
        let Some(result) = result? else {
            return Ok(false);
        };
        report_markers(&context.metrics, executor);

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
        context.update_barred_nodes(executor.ledger().barred_nodes());
        context.business_days.write().record_block(executor);
        let rule = executor.ledger().get_retention_rule();
        *context.pruning_permission.write() = rule.get_permission(context.node);
        (context.command_inbox).record_block(executor.ledger(), preparation.block());
        let ledger = executor.ledger();
        let entry_counts =
            (context.entry_watch).record_block(ledger.height(), |bank| ledger.get_accounts(bank));
        // The last thread has ended only if the node is stopping.
        let _ = self.applied_sender.send(AppliedBlock {
            result,
            preparation,
            entry_counts,
            started_at,
        });
        executor.finish_block()?;
        Ok(true)
    }
}

fn seal_block(context: &Context, applied: AppliedBlock) {
    let (executed, metrics) = (applied.result.resolve(), &context.metrics);
    let transfer_count = applied.preparation.block().transfer_count();
    (metrics.execution_seconds).observe(applied.started_at.elapsed().as_secs_f64());
    (metrics.executed_requests).inc_by(executed.outcomes.len() as u64);
    metrics.executed_transfers.inc_by(transfer_count as u64);
    metrics.service.record_block(&executed);
    context.send_to_core(CoreEvent::Executed(executed));
    context.wake_core();
    applied.entry_counts.wake_polls();
}

fn report_markers(metrics: &Metrics, executor: &Executor) {
    let usage = executor.ledger().get_marker_usage();
    let to_gauge = |count| i64::try_from(count).unwrap_or(i64::MAX);
    metrics.marker_count.set(to_gauge(usage.count));
    metrics.marker_limit.set(to_gauge(usage.limit));
}
