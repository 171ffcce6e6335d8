//! Does for a simulated process what the `banks` module of `dimora-node` does, with one shard.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::Core;
use dimora_ledger::Ledger;
use dimora_service::{
    AdmissionQueue, Barrier, BlockMatcher, ConnectionId, Effect, Environment, KeyChecks, Limit,
    Origin, QueueDelays, SHORT_PATH_VERSION, ServiceLimits, ServiceShard, ShardId, Submission,
    Verdict, check_availability,
};
use dimora_storage::ExecutedBlock;
use dimora_types::{
    BlockCertificate, ClientMessage, Digest, Directory, NodeMessage, Refusal, ReplicaStatus,
    SignedRequest,
};

use super::frames::{ClientFrame, HandshakeRound, NodeFrame};
use super::service_state::{NodeService, ServiceTask};
use super::verifier::{VerificationJob, Verifier};
use crate::simulation::Simulation;
use crate::simulation::host::Task;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// The simulated client has no updates of the cluster file. Its update sequence is the height that
/// was saved when it first submitted the request, which covers the change that introduced its key.
struct LedgerKeyChecks<'a>(&'a Ledger);

impl KeyChecks for LedgerKeyChecks<'_> {
    fn get_current_directory(&self, saved_height: Option<u64>) -> Result<Arc<Directory>, Refusal> {
        let is_current = saved_height.is_some_and(|height| self.0.height() >= height);
        (is_current.then(|| self.0.directory().clone())).ok_or(Refusal::NotReady)
    }

    /// Only operators change a node's key, and their commands bypass the service.
    fn check_key_change(&self, _: &SignedRequest) -> Result<(), Refusal> {
        Ok(())
    }
}

impl Simulation {
    pub(in crate::simulation) fn start_service(&mut self, host: usize) {
        let Some(real_banks) = &self.config.real_banks else {
            return;
        };
        let create_limit = |_, capacity| Limit::new(capacity);
        let queue_delays = QueueDelays::new(create_limit);
        let limits = ServiceLimits::new(
            real_banks.limits,
            self.config.consensus.get_admission_budget_bytes(),
            NonZeroUsize::MIN,
            queue_delays.clone(),
            create_limit,
        );
        let epoch = Instant::now();
        let service = NodeService {
            shard: ServiceShard::new(ShardId::SINGLE, &limits, epoch + self.now),
            matcher: BlockMatcher::new(&limits),
            queue: AdmissionQueue::new(&limits, epoch + self.now),
            status: self.read_core_status(host),
            limits,
            queue_delays,
            verifier: Verifier::new(self.committee.node_count()),
            reader_busy_until: self.now,
            epoch,
        };
        self.get_process(host).service = Some(service);
        self.schedule_service_task(host, STATUS_INTERVAL, ServiceTask::Tick);
    }

    /// Panics unless the process runs with real banks.
    pub(super) fn get_service(&mut self, host: usize) -> &mut NodeService {
        (self.get_process(host).service.as_mut()).expect("`real_banks` is set")
    }

    pub(super) fn schedule_service_task(
        &mut self,
        host: usize,
        delay: Duration,
        task: ServiceTask,
    ) {
        self.schedule_task(host, self.now + delay, Task::Service(task));
    }

    fn read_core_status(&mut self, host: usize) -> ReplicaStatus {
        let now = self.hosts[host].read_clocks(self.now);
        self.get_process(host).core.get_status(now)
    }

    pub(in crate::simulation) fn run_service_task(&mut self, host: usize, task: ServiceTask) {
        match task {
            ServiceTask::Receive(id, frame) => self.queue_frame(host, id, frame),
            ServiceTask::Read(id, frame) => self.read_frame(host, id, frame),
            ServiceTask::Close(id) => {
                self.get_service(host).queue.handle_close(id);
                self.get_service(host).shard.handle_close(id);
            }
            ServiceTask::Tick => {
                let status = self.read_core_status(host);
                self.drive_service(host, |service, now| {
                    service.shard.handle_status(&status, now);
                    service.shard.handle_tick(now);
                    service.queue.handle_status(&status, now);
                    service.status = status;
                });
                self.schedule_service_task(host, STATUS_INTERVAL, ServiceTask::Tick);
            }
            ServiceTask::FinishRound(jobs) => self.finish_round(host, jobs),
            ServiceTask::StartExecution(delay) => {
                let delays = &self.get_service(host).queue_delays;
                delays.execution_ms.set_usage(delay.as_millis() as usize);
            }
        }
    }

    fn queue_frame(&mut self, host: usize, id: ConnectionId, frame: ClientFrame) {
        let costs = self.get_real_banks().costs;
        let cost = match frame {
            ClientFrame::Handshake(HandshakeRound::Tls) => costs.handshake_time,
            _ => costs.message_time,
        };
        let now = self.now;
        let service = self.get_service(host);
        service.reader_busy_until = service.reader_busy_until.max(now) + cost;
        let delay = service.reader_busy_until - now;
        self.schedule_service_task(host, delay, ServiceTask::Read(id, frame));
    }

    fn read_frame(&mut self, host: usize, id: ConnectionId, frame: ClientFrame) {
        match frame {
            ClientFrame::Handshake(round) => self.send_to_client(id, NodeFrame::Handshake(round)),
            ClientFrame::Message(ClientMessage::Submit { request, is_resend }) => {
                self.admit_to_service(host, id, request, is_resend);
            }
            ClientFrame::Message(ClientMessage::Ping) => {
                let service = self.get_service(host);
                let refusal = check_availability(&service.status).err();
                let refusal = refusal.or(service.limits.check_receipt_delay());
                self.send_to_client(id, NodeFrame::Message(NodeMessage::Pong { refusal }));
            }
            ClientFrame::Message(ClientMessage::Barrier { offset }) => {
                self.queue_barrier(
                    host,
                    Barrier {
                        connection: id,
                        offset,
                    },
                );
            }
            ClientFrame::Message(message) => unreachable!("no simulated bank sends {message:?}"),
        }
    }

    fn queue_barrier(&mut self, host: usize, barrier: Barrier) {
        let Some(connection) = self.banks.connections.get(&barrier.connection) else {
            return;
        };
        let key = connection.key;
        let submitter = (self.get_process(host).executor.ledger().directory()).identify(&key);
        self.drive_service(host, |service, _| {
            service.queue.handle_barrier(submitter, barrier)
        });
    }

    fn admit_to_service(
        &mut self,
        host: usize,
        id: ConnectionId,
        request: Arc<SignedRequest>,
        is_resend: bool,
    ) {
        let Some(connection) = self.banks.connections.get(&id) else {
            return;
        };
        let digest = request.digest();
        let origin = Origin {
            connection: id,
            key: connection.key,
            update_sequence: (self.pending_requests.get(&digest)).map(|it| it.saved_height),
            is_behind: false,
        };
        let now = self.now;
        let process = self.get_process(host);
        let ledger = process.executor.ledger();
        let service = process.service.as_mut().expect("`real_banks` is set");
        let env = Environment {
            // A simulated disk takes no time to read.
            estimate_read_time_us: &|_| 0.0,
            directory: ledger.directory(),
            status: &service.status,
            key_checks: &LedgerKeyChecks(ledger),
        };
        let now = service.epoch + now;
        match (service.shard).handle_request(&env, &origin, request, is_resend, now) {
            Ok(()) => self.poll_service(host),
            Err(refusal) => self.send_service_refusal(id, digest, refusal),
        }
    }

    /// Passes a request whose signature check has ended to the core.
    pub(super) fn submit_checked_request(&mut self, host: usize, submission: &Submission) {
        let clocks = self.hosts[host].read_clocks(self.now);
        let quorum = self.committee.quorum();
        let shard = &self.get_service(host).shard;
        let is_answered = submission.is_resend && !shard.is_pending(&submission.request);
        let result = match self.history.verify_signature(&submission.request) {
            true if is_answered => Ok(()),
            true => submission.submit_to_core(&mut self.get_process(host).core, quorum, clocks),
            false => Err(Refusal::InvalidSignature),
        };
        let window = self.get_process(host).core.get_window_usage();
        self.drive_service(host, |service, now| {
            (service.queue).handle_verified(submission.get_window_bytes());
            service.queue.handle_window(window);
            if let Err(refusal) = result {
                (service.shard).handle_refusal(&submission.request, &refusal, now);
            }
        });
    }

    /// Call it after each poll of the core.
    pub(in crate::simulation) fn report_window(&mut self, host: usize) {
        if let Some(process) = &self.hosts[host].process {
            let window = process.core.get_window_usage();
            self.drive_service(host, |service, _| service.queue.handle_window(window));
        }
    }

    pub(in crate::simulation) fn report_execution(&mut self, host: usize, block: &ExecutedBlock) {
        self.drive_service(host, |service, now| {
            service.matcher.handle_execution(block.clone(), now);
        });
    }

    pub(in crate::simulation) fn report_certificate(
        &mut self,
        host: usize,
        certificate: &Arc<BlockCertificate>,
    ) {
        self.drive_service(host, |service, _| {
            service.matcher.handle_certificate(certificate.clone());
        });
    }

    /// Does nothing without real banks.
    fn drive_service(&mut self, host: usize, handle_input: impl FnOnce(&mut NodeService, Instant)) {
        let now = self.now;
        let Some(service) = &mut self.get_process(host).service else {
            return;
        };
        let now = service.epoch + now;
        handle_input(service, now);
        while let Some(block) = service.matcher.poll_block() {
            service.shard.handle_block(&block, now);
            service.queue.handle_block(&block);
        }
        while let Some(verdict) = self.get_service(host).queue.poll_verdict() {
            match verdict {
                Verdict::Verify(it) => {
                    self.queue_verification(host, VerificationJob::Submission(it))
                }
                Verdict::Refuse(it, refusal) => {
                    (self.get_service(host).shard).handle_refusal(&it.request, &refusal, now);
                }
                Verdict::ReturnBarrier(Barrier { connection, offset }) => {
                    self.poll_service(host);
                    let message = NodeMessage::Barrier { offset };
                    self.send_to_client(connection, NodeFrame::Message(message));
                }
            }
        }
        self.poll_service(host);
    }

    fn poll_service(&mut self, host: usize) {
        while let Some(effect) = self.get_service(host).shard.poll_effect() {
            match effect {
                Effect::Admit(submission) => {
                    if let Some(it) = self.get_service(host).queue.handle_submission(submission) {
                        self.queue_verification(host, VerificationJob::Submission(it));
                    }
                }
                Effect::SendReceipts(id, receipts) => {
                    for message in receipts.build_messages(SHORT_PATH_VERSION) {
                        self.send_to_client(id, NodeFrame::Message(message));
                    }
                }
                Effect::SendRefusal {
                    connection,
                    request_digest,
                    refusal,
                } => self.send_service_refusal(connection, request_digest, refusal),
                Effect::RecordReceiptTimes(_) | Effect::RecordPendingTime(_) => {}
            }
        }
    }

    fn send_service_refusal(&mut self, id: ConnectionId, request_digest: Digest, refusal: Refusal) {
        self.record.refusal_count += 1;
        let message = NodeMessage::Refusal {
            request_digest,
            refusal,
        };
        self.send_to_client(id, NodeFrame::Message(message));
    }
}
