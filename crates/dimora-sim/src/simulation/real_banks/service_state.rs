//! The state of the nodes' side, which each process holds, and the tasks that change it.

use std::time::{Duration, Instant};

use dimora_service::{
    AdmissionQueue, BlockMatcher, ConnectionId, QueueDelays, ServiceLimits, ServiceShard,
};
use dimora_types::ReplicaStatus;

use super::frames::ClientFrame;
use super::verifier::{VerificationJob, Verifier};

pub struct NodeService {
    pub(super) shard: ServiceShard,
    pub(super) matcher: BlockMatcher,
    pub(super) queue: AdmissionQueue,
    pub(super) limits: ServiceLimits,
    pub(super) status: ReplicaStatus,
    pub(super) queue_delays: QueueDelays,
    pub(super) verifier: Verifier,
    /// The time at which the thread that serves the banks has read every frame that has arrived.
    pub(super) reader_busy_until: Duration,
    /// Stands for the start of the simulation. The service uses only differences from it.
    pub(super) epoch: Instant,
}

pub enum ServiceTask {
    /// The frame has arrived, and waits for the thread.
    Receive(ConnectionId, ClientFrame),
    Read(ConnectionId, ClientFrame),
    Close(ConnectionId),
    Tick,
    FinishRound(Vec<VerificationJob>),
    /// The execution of a block starts, after this long in the queue.
    StartExecution(Duration),
}
