//! The owner's side of a lane: admits requests and seals them into batches.
//!
//! It refuses a request only if the lane's budget is used up. Otherwise backpressure acts through the
//! admission window, which the driver obeys before it checks a signature (L4). The limits on acks
//! (`lanes/ack_pacing/`) narrow that window. An admitted request is never dropped while the process lives,
//! whatever happens to the instances (R4).

mod admission_window;
mod execution_lag;
mod queue;
mod request_index;
mod resends;
mod route_delay;
mod sealing;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Batch, Block, NodeId, SignedRequest};

use crate::api::{Admission, WindowUsage, compute_window_bytes};
use crate::environment::Environment;
use crate::execution::ReplyCollector;
use crate::lanes::{Lane, Lanes};
use crate::peers::CertificationTime;
use admission_window::AdmissionWindow;
use execution_lag::ExecutionLag;
use queue::RequestQueue;
use request_index::Stage;
use resends::Resends;

#[derive(Debug)]
pub struct Mempool {
    queue: RequestQueue,
    window: AdmissionWindow,
    execution_lag: ExecutionLag,
    resends: Resends,
    /// The uptime at which this node last sealed a batch.
    sealed_at: Duration,
}

impl Mempool {
    pub fn new(env: &Environment) -> Self {
        Self {
            queue: RequestQueue::default(),
            window: AdmissionWindow::new(
                env.config
                    .get_initial_window_bytes(env.committee.node_count()),
            ),
            execution_lag: ExecutionLag::default(),
            resends: Resends::new(env.committee.node_count()),
            sealed_at: Duration::ZERO,
        }
    }

    pub fn window(&self) -> &AdmissionWindow {
        &self.window
    }

    pub fn get_window_usage(&self, own_lane: &Lane) -> WindowUsage {
        WindowUsage {
            limit_bytes: self.window.limit_bytes(),
            used_bytes: self.window.uncertified_bytes() + self.queue.get_window_bytes(),
            allowance_bytes: own_lane.allowance_bytes(),
            is_lagging: self.execution_lag.is_lagging(),
            is_delay_sudden: self.window.is_delay_sudden(),
        }
    }

    pub fn is_execution_lagging(&self) -> bool {
        self.execution_lag.is_lagging()
    }

    pub fn count_unexecuted_blocks(&self) -> usize {
        self.resends.count_unexecuted_blocks()
    }

    pub fn admit_request(
        &mut self,
        env: &Environment,
        request: Arc<SignedRequest>,
        is_resend: bool,
        lanes: &Lanes,
    ) -> Admission {
        let location = is_resend
            .then(|| self.resends.find_request(&request, lanes))
            .flatten();
        if let Some(location) = location.filter(|it| it.stage == Stage::Certified) {
            self.resends.await_request(&request, location);
            return Admission::AlreadyCertified;
        }
        // An abandoned batch of the own lane is queued again in any case.
        if location.is_some_and(|it| it.owner == env.node) {
            return Admission::Accepted;
        }
        // L5: only this node's own lane counts, so the other lanes cannot make it refuse a bank.
        let lane = lanes.own(env);
        let byte_count = request.encoded_len();
        let unsealed_bytes = self.queue.queued_bytes() + self.resends.held_bytes();
        let sealed_bytes = lane.store().pending_bytes() + lane.count_unexecuted_bytes();
        let budget_bytes = env.config.get_admission_budget_bytes() + lane.allowance_bytes();
        if sealed_bytes + unsealed_bytes + byte_count > budget_bytes {
            return Admission::Overloaded;
        }
        if let Some(location) = location {
            // In an overload the lanes' queues differ, so the own one says little about another's.
            let own_delay = match self.window.is_congested(env.running_time()) {
                true => Duration::MAX,
                false => self.window.get_queueing_delay(env.running_time()),
            };
            self.resends
                .hold_request(request, location, own_delay, env.running_time());
        } else {
            self.queue_request(env, request);
        }
        Admission::Accepted
    }

    /// Takes a request that has passed admission, or this node's own evidence.
    pub fn queue_request(&mut self, env: &Environment, request: Arc<SignedRequest>) {
        self.queue
            .push_request(request, env.node, env.config.get_admission_budget_bytes());
    }

    pub fn set_certification_time(&mut self, time: CertificationTime) {
        self.window.set_expected_time(time);
    }

    /// Call it at each tick.
    pub fn update_window(&mut self, env: &Environment, lanes: &Lanes) {
        let operations_per_s = lanes.get_protected_rate() as usize;
        let bytes_per_s = compute_window_bytes(0, operations_per_s);
        self.window
            .protect_rate(bytes_per_s as f64, env.running_time());
        self.window.classify_delay(env.running_time());
        self.window.set_share(lanes.get_own_share());
    }

    /// Call it whenever a lane's certified height may have risen.
    pub fn record_certified(&mut self, env: &Environment, lanes: &Lanes) {
        let own_height = lanes.own(env).certified().height;
        self.window.record_certified(own_height, env.running_time());
    }

    pub fn record_block(&mut self, block: &Block) {
        self.resends.record_block(block);
    }

    /// Notes that the oldest recorded block is executed.
    pub fn record_execution(&mut self) {
        self.resends.record_execution();
    }

    /// Call it at each tick.
    pub fn record_replies(&mut self, env: &Environment, replies: &ReplyCollector) {
        self.resends
            .forget_answered_blocks(replies.certified_height());
        let quorum_height = replies.find_quorum_height(env.committee.quorum());
        (self.execution_lag).record_sample(
            replies.executed_height(),
            quorum_height,
            env.running_time(),
        );
    }

    /// Queues the held resends whose batches in other lanes were not certified in time.
    pub fn release_held_resends(&mut self, env: &Environment, lanes: &Lanes) {
        let is_stalled = !env.has_quorum || self.window.is_stalled(env.running_time());
        self.resends.record_stall(is_stalled, env.running_time());
        for request in self
            .resends
            .take_overdue_requests(lanes, env.running_time())
        {
            self.queue_request(env, request);
        }
    }

    /// A batch of an epoch that is ending may never be ordered, and a hostile primary decides when
    /// that shows. So the resends that wait for one in the lane of `owner` get their own copy now.
    pub fn release_resends_of_epoch(&mut self, env: &Environment, owner: NodeId, lanes: &Lanes) {
        for request in self
            .resends
            .release_uncommitted_requests(owner, &lanes[owner.index()])
        {
            self.queue_request(env, request);
        }
    }

    /// Queues those requests of an abandoned batch that this node has admitted or is awaiting.
    pub fn requeue_requests(&mut self, env: &Environment, batch: &Batch) {
        for request in batch.requests() {
            if self.resends.forget_request(request) || batch.lane() == env.node {
                self.queue_request(env, request.to_shared());
            }
        }
    }
}
