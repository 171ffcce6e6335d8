//! Drives the shards of [`dimora_service`], and carries out their effects.
//!
//! A shard is locked only while it handles an input. Its effects, such as building proofs, run after
//! the lock is released, on the thread that has passed the input.

use std::future::pending;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{WindowUsage, compute_window_bytes};
use dimora_service::{
    AdmissionQueue, Barrier, ConnectionId, Effect, Environment, FinishedBlock, KeyChecks, Origin,
    ServiceLimits, ServiceShard, ShardId, Submission, Verdict,
};
use dimora_types::{Directory, NodeMessage, Refusal, SignedRequest, Submitter};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use super::key_change::check_key_change;
use super::outbox::Outbox;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::pipeline::VerificationQueue;

const THREAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

pub struct Shards {
    context: Arc<Context>,
    verification_queue: Arc<VerificationQueue>,
    admission_queue: Mutex<AdmissionQueue>,
    pub(super) limits: ServiceLimits,
    shard_count: NonZeroUsize,
    shards: Vec<Mutex<ServiceShard>>,
    /// The thread that passes blocks and the time to each shard.
    pub runtimes: Vec<Handle>,
    outboxes: RwLock<HashMap<ConnectionId, Outbox>>,
}

/// Routes the answers for one connection to its outbox, until it is dropped.
pub(super) struct Registration<'a> {
    shards: &'a Shards,
    connection: ConnectionId,
}

impl Shards {
    /// Starts one thread per shard.
    pub fn spawn(
        threads: &mut Threads,
        context: &Arc<Context>,
        config: &NodeConfig,
        verification_queue: Arc<VerificationQueue>,
    ) -> Result<Arc<Self>, NodeError> {
        let metrics = &context.metrics;
        let limits = ServiceLimits::new(
            config.bank_limits,
            config.consensus.get_admission_budget_bytes(),
            config.machine_scale,
            metrics.queue_delays.clone(),
            |name, capacity| metrics.limits.create(name, capacity),
        );
        let shard_count = config.client_thread_count;
        // Wake-ups are most of these threads' cost at a moderate load, so together they wake as often as one.
        let wake_interval = config.wake_interval * 2 * shard_count.get().min(4) as u32;
        let runtimes = (0..shard_count.get())
            .map(|_| threads.spawn_runtime("banks", wake_interval, pending()))
            .collect::<Result<_, _>>()?;
        let shards = ShardId::list_all(shard_count)
            .map(|id| ServiceShard::new(id, &limits, Instant::now()).into())
            .collect();
        Ok(Arc::new(Self {
            context: context.clone(),
            verification_queue,
            admission_queue: AdmissionQueue::new(&limits, Instant::now()).into(),
            limits,
            shard_count,
            shards,
            runtimes,
            outboxes: RwLock::default(),
        }))
    }

    pub(super) fn find_shard(&self, submitter: Submitter) -> usize {
        ShardId::find_owner(submitter, self.shard_count).index()
    }

    pub(super) fn register_connection(
        &self,
        connection: ConnectionId,
        outbox: Outbox,
    ) -> Registration<'_> {
        self.outboxes.write().insert(connection, outbox);
        Registration {
            shards: self,
            connection,
        }
    }

    /// Unless this refuses, the answer arrives in the connection's outbox.
    pub(super) fn admit_request(
        &self,
        origin: &Origin,
        request: Arc<SignedRequest>,
        is_resend: bool,
    ) -> Result<(), Refusal> {
        let directory = self.context.directory.read().clone();
        let env = Environment {
            directory: &directory,
            status: &self.context.get_status(),
            key_checks: &*self.context,
            estimate_read_time_us: &|request| self.context.preparer.estimate_read_time_us(request),
        };
        let mut result = Ok(());
        self.drive_shard(self.find_shard(request.submitter()), |shard, now| {
            result = shard.handle_request(&env, origin, request, is_resend, now);
        });
        result
    }

    /// The answer arrives in the connection's outbox.
    pub(super) fn queue_barrier(&self, submitter: Option<Submitter>, barrier: Barrier) {
        self.drive_queue(|queue| queue.handle_barrier(submitter, barrier));
    }

    pub fn is_pending(&self, request: &SignedRequest) -> bool {
        let shard = &self.shards[self.find_shard(request.submitter())];
        shard.lock().is_pending(request)
    }

    /// Takes the core's window after a round in which it was given requests of `submitted_bytes`.
    pub fn update_window(&self, window: WindowUsage, submitted_bytes: usize) {
        self.drive_queue(|queue| {
            queue.handle_verified(submitted_bytes);
            queue.handle_window(window);
        });
    }

    /// Reports that the queue, the signature check or the core has refused an admitted request.
    pub fn refuse_request(&self, request: &SignedRequest, refusal: &Refusal) {
        if *refusal == Refusal::InvalidSignature {
            let byte_count = compute_window_bytes(request.encoded_len(), request.operation_count());
            self.drive_queue(|queue| queue.handle_verified(byte_count));
        }
        self.drive_shard(self.find_shard(request.submitter()), |shard, now| {
            shard.handle_refusal(request, refusal, now);
        });
    }

    pub(super) fn drop_block(&self, index: usize, block: &FinishedBlock) {
        self.drive_shard(index, |shard, _| shard.handle_dropped_block(block));
    }

    /// Passes `blocks`, the core's statuses and the time to the shard at `index`.
    pub(super) async fn run_shard(
        self: Arc<Self>,
        index: usize,
        mut blocks: mpsc::Receiver<FinishedBlock>,
    ) {
        let mut statuses = self.context.status.subscribe();
        loop {
            let deadline = self.shards[index].lock().poll_deadline();
            let effects = tokio::select! {
                block = blocks.recv() => {
                    let Some(block) = block else { return };
                    if index == 0 {
                        self.admission_queue.lock().handle_block(&block);
                    }
                    self.pass_input(index, |shard, now| shard.handle_block(&block, now))
                }
                Ok(()) = statuses.changed() => {
                    let status = self.context.get_status();
                    self.pass_input(index, |shard, now| shard.handle_status(&status, now))
                }
                () = sleep_until(deadline.into()) => self.pass_input(index, ServiceShard::handle_tick),
            };
            // Receipts go before new requests, so this task does not yield to the sessions.
            effects
                .into_iter()
                .for_each(|effect| self.apply_effect(effect));
        }
    }

    /// Passes the core's statuses to the admission queue.
    pub(super) async fn run_admission_queue(self: Arc<Self>) {
        let mut statuses = self.context.status.subscribe();
        while statuses.changed().await.is_ok() {
            let status = self.context.get_status();
            self.drive_queue(|queue| queue.handle_status(&status, Instant::now()));
        }
    }

    /// Measures how long the tasks of the current thread wait for their turns.
    pub(super) async fn monitor_thread(self: Arc<Self>) {
        loop {
            tokio::time::sleep(THREAD_SAMPLE_INTERVAL).await;
            let yielded_at = Instant::now();
            tokio::task::yield_now().await;
            self.limits.record_thread_delay(yielded_at.elapsed());
        }
    }

    /// Holds a request whose old ids would delay its block, until a quorum of nodes has read them.
    fn route_submission(&self, submission: Submission) {
        if !self.context.preparer.needs_prefetch(&submission.request) {
            return self.queue_submission(submission);
        }
        let request = submission.request.clone();
        if !(self.context.repair_inbox.prefetch).hold_request(submission) {
            self.refuse_request(&request, &Refusal::RateLimited);
        }
    }

    pub fn queue_submission(&self, submission: Submission) {
        let released = self.admission_queue.lock().handle_submission(submission);
        if let Some(submission) = released {
            self.verification_queue.push_submission(submission);
        }
    }

    fn drive_queue(&self, handle_input: impl FnOnce(&mut AdmissionQueue)) {
        let mut queue = self.admission_queue.lock();
        handle_input(&mut queue);
        let verdicts: Vec<_> = std::iter::from_fn(|| queue.poll_verdict()).collect();
        drop(queue);
        for verdict in verdicts {
            match verdict {
                Verdict::Verify(submission) => self.verification_queue.push_submission(submission),
                Verdict::Refuse(submission, refusal) => {
                    self.refuse_request(&submission.request, &refusal)
                }
                Verdict::ReturnBarrier(Barrier { connection, offset }) => {
                    let message = NodeMessage::Barrier { offset };
                    self.use_outbox(connection, |outbox| outbox.push(message));
                }
            }
        }
    }

    fn drive_shard(&self, index: usize, handle_input: impl FnOnce(&mut ServiceShard, Instant)) {
        for effect in self.pass_input(index, handle_input) {
            self.apply_effect(effect);
        }
    }

    fn pass_input(
        &self,
        index: usize,
        handle_input: impl FnOnce(&mut ServiceShard, Instant),
    ) -> Vec<Effect> {
        let mut shard = self.shards[index].lock();
        // The clock is read under the lock, so that the shard's time never falls.
        handle_input(&mut shard, Instant::now());
        std::iter::from_fn(|| shard.poll_effect()).collect()
    }

    fn apply_effect(&self, effect: Effect) {
        let metrics = &self.context.metrics;
        match effect {
            Effect::Admit(submission) => self.route_submission(submission),
            Effect::SendReceipts(connection, receipts) => {
                self.use_outbox(connection, |outbox| outbox.push_receipts(&receipts));
            }
            Effect::SendRefusal {
                connection,
                request_digest,
                refusal,
            } => {
                metrics.refusals.record(&refusal);
                let message = NodeMessage::Refusal {
                    request_digest,
                    refusal,
                };
                self.use_outbox(connection, |outbox| outbox.push(message));
            }
            Effect::RecordReceiptTimes(times) => {
                for time in &times {
                    metrics.receipt_seconds.observe(time.as_secs_f64());
                }
                (metrics.service).record_wait(times.into_iter().max().unwrap_or_default());
            }
            Effect::RecordPendingTime(time) => metrics.service.record_wait(time),
        }
    }

    /// Does nothing if the connection is closed.
    fn use_outbox(&self, connection: ConnectionId, push: impl FnOnce(&Outbox)) {
        if let Some(outbox) = self.outboxes.read().get(&connection) {
            push(outbox);
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.shards.outboxes.write().remove(&self.connection);
        (self.shards.admission_queue.lock()).handle_close(self.connection);
        for shard in &self.shards.shards {
            shard.lock().handle_close(self.connection);
        }
    }
}

impl KeyChecks for Context {
    fn get_current_directory(
        &self,
        client_sequence: Option<u64>,
    ) -> Result<Arc<Directory>, Refusal> {
        self.check_directory_is_current(client_sequence)?;
        Ok(self.directory.read().clone())
    }

    fn check_key_change(&self, request: &SignedRequest) -> Result<(), Refusal> {
        check_key_change(self, request)
    }
}
