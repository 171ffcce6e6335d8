//! Holds the requests that the lane's admission window has no room for, ahead of their signature check.
//!
//! While the window has room, a request passes at once. Otherwise the banks are served fairly by bytes, so
//! a bank below its fair share does not stand behind another's backlog. Each bank keeps what it will be
//! served within about 200 ms, and its newest requests beyond that are refused. A client avoids that by
//! its barriers, which pass through the queue behind its requests.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use dimora_consensus::WindowUsage;
use dimora_types::{Refusal, ReplicaStatus, Submitter};

use crate::block_matcher::FinishedBlock;
use crate::effect::{Barrier, ConnectionId};
use crate::environment::check_availability;
use crate::fair_queue::FairQueue;
use crate::limit::Limit;
use crate::limits::ServiceLimits;
use crate::pending::PendingSpace;
use crate::steady_rate::SteadyRate;
use crate::submission::Submission;
use crate::verification_backlog::VerificationBacklog;

/// The least time between two reductions of the banks' queues. A slow cluster takes its certification time.
const MIN_PERIOD: Duration = Duration::from_millis(100);

/// A stall of the cluster is no overload, so nothing is refused for this long while nothing is served.
/// It is longer than a node takes to report a lost quorum.
const MAX_STALL_DURATION: Duration = Duration::from_secs(3);

/// What the driver must do with a request that has left the queue.
pub enum Verdict {
    /// Check the signature, and then call [`Submission::submit_to_core`]. Report the end of the check to
    /// [`AdmissionQueue::handle_verified`], and a failure of either step to the request's shard.
    Verify(Submission),
    /// Pass it to [`handle_refusal`](crate::ServiceShard::handle_refusal).
    Refuse(Submission, Refusal),
    /// Send a [`dimora_types::NodeMessage::Barrier`], after the refusals of the earlier verdicts.
    ReturnBarrier(Barrier),
}

pub struct AdmissionQueue {
    waiting: FairQueue,
    refused: VecDeque<(Submission, Refusal)>,
    /// While the node cannot order requests, each connection's last barrier of either class.
    held_barriers: Option<BTreeMap<(ConnectionId, bool), Barrier>>,
    window: WindowUsage,
    steady_rate: SteadyRate,
    verifying: VerificationBacklog,
    period_started_at: Instant,
    /// The window's limit at that time.
    previous_limit_bytes: usize,
    /// The end of the last period in which a request was served or none waited.
    served_at: Instant,
    certification_ms: Limit,
    window_bytes: Limit,
    queued_bytes: Limit,
    lag_allowance_bytes: Limit,
    pending_space: PendingSpace,
}

impl AdmissionQueue {
    pub fn new(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            waiting: FairQueue::default(),
            refused: VecDeque::new(),
            held_barriers: None,
            window: WindowUsage::default(),
            steady_rate: SteadyRate::new(now),
            verifying: VerificationBacklog::new(limits.queue_delays.admission_ms.clone()),
            period_started_at: now,
            previous_limit_bytes: 0,
            served_at: now,
            certification_ms: limits.queue_delays.certification_ms.clone(),
            window_bytes: limits.window_bytes.clone(),
            queued_bytes: limits.queued_bytes.clone(),
            lag_allowance_bytes: limits.lag_allowance_bytes.clone(),
            pending_space: PendingSpace::new(limits),
        }
    }

    /// Takes the request of an [`Effect::Admit`](crate::Effect::Admit). Returns it if its signature is to
    /// be checked at once.
    pub fn handle_submission(&mut self, submission: Submission) -> Option<Submission> {
        let byte_count = submission.get_window_bytes();
        if self.waiting.is_empty() && self.has_room(byte_count) {
            self.record_admission(byte_count);
            return Some(submission);
        }
        self.waiting.push_submission(submission);
        // The pending table cannot take back what it has admitted, so a few banks could fill it with what waits here.
        if self.waiting.byte_count() > self.pending_space.get_capacity() / 4
            && self.pending_space.is_nearly_full()
            && self.refused.is_empty()
        {
            let excess = self.waiting.halve_longest_queues();
            self.queued_bytes.record_hit();
            self.refuse_submissions(excess, &Refusal::Overloaded);
        }
        None
    }

    /// Takes a barrier after the connection's earlier requests. `submitter` owns the connection's key.
    pub fn handle_barrier(&mut self, submitter: Option<Submitter>, barrier: Barrier) {
        self.waiting.push_barrier(submitter, barrier);
    }

    pub fn handle_close(&mut self, connection: ConnectionId) {
        if let Some(held_barriers) = &mut self.held_barriers {
            held_barriers.remove(&(connection, false));
            held_barriers.remove(&(connection, true));
        }
    }

    /// Requests have been submitted to the core, or have an invalid signature. `byte_count` is the sum
    /// of their [`Submission::get_window_bytes`].
    pub fn handle_verified(&mut self, byte_count: usize) {
        self.verifying.record_verification(byte_count);
    }

    /// Takes each block once. It gives no verdict.
    pub fn handle_block(&mut self, block: &FinishedBlock) {
        self.waiting.record_block(block.get_executed());
    }

    /// Takes the core's window whenever that may have changed.
    pub fn handle_window(&mut self, window: WindowUsage) {
        self.lag_allowance_bytes.set_usage(window.allowance_bytes);
        self.window = window;
    }

    /// Takes each status of the core, which is also the timer. They must be at most 100 ms apart.
    pub fn handle_status(&mut self, status: &ReplicaStatus, now: Instant) {
        (self.certification_ms).set_usage(status.certification_delay_ms as usize);
        self.waiting.record_status(status);
        self.window_bytes.set_usage(self.window.limit_bytes);
        (self.steady_rate).finish_period(self.waiting.byte_count(), now);
        let period = MIN_PERIOD.max(Duration::from_millis(status.certification_baseline_ms));
        if let Err(refusal) = check_availability(status) {
            let submissions = self.waiting.take_all();
            self.refuse_submissions(submissions, &refusal);
            self.held_barriers.get_or_insert_default();
        } else if let Some(held_barriers) = self.held_barriers.take() {
            for barrier in held_barriers.into_values() {
                self.handle_barrier(None, barrier);
            }
        } else if now >= self.period_started_at + period * 9 / 10 {
            self.finish_period(period, now);
        }
        self.queued_bytes.set_usage(self.waiting.byte_count());
    }

    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        if let Some((submission, refusal)) = self.refused.pop_front() {
            return Some(Verdict::Refuse(submission, refusal));
        }
        while let Some(barrier) = self.waiting.pop_passed_barrier() {
            match &mut self.held_barriers {
                Some(held_barriers) => held_barriers
                    .insert((barrier.connection, barrier.follows_resolutions()), barrier),
                None => return Some(Verdict::ReturnBarrier(barrier)),
            };
        }
        if self.window.is_lagging {
            let submission = self.waiting.pop_submission()?;
            return Some(Verdict::Refuse(submission, Refusal::Overloaded));
        }
        if !self.has_room(self.waiting.get_next_bytes()?) {
            return None;
        }
        let submission = self.waiting.pop_submission()?;
        self.record_admission(submission.get_window_bytes());
        Some(Verdict::Verify(submission))
    }

    /// A request of any size passes while the window is not full.
    fn has_room(&self, byte_count: usize) -> bool {
        let used_bytes = self.window.used_bytes + self.verifying.byte_count();
        let is_steady = self.window.is_delay_sudden
            && self.verifying.byte_count() < self.window.limit_bytes / 2
            && self.steady_rate.has_credit(byte_count);
        (used_bytes < self.window.limit_bytes || is_steady)
            && self.verifying.has_room()
            && !self.window.is_lagging
    }

    fn record_admission(&mut self, byte_count: usize) {
        self.verifying.record_admission(byte_count);
        self.steady_rate.record_admission(byte_count);
    }

    fn finish_period(&mut self, period: Duration, now: Instant) {
        // A window that is still opening will serve the queues faster than it has.
        let is_opening = self.window.limit_bytes > self.previous_limit_bytes * 3 / 2;
        self.previous_limit_bytes = self.window.limit_bytes;
        self.verifying.finish_period(now - self.period_started_at);
        self.period_started_at = now;
        let has_served = self.waiting.has_served();
        if has_served || self.waiting.is_empty() {
            self.served_at = now;
        }
        let mut excess = self.waiting.finish_period(has_served && !is_opening);
        if now >= self.served_at + MAX_STALL_DURATION + 2 * period {
            excess = self.waiting.take_all();
        }
        if !excess.is_empty() {
            self.queued_bytes.record_hit();
        }
        self.refuse_submissions(excess, &Refusal::Overloaded);
    }

    fn refuse_submissions(&mut self, submissions: Vec<Submission>, refusal: &Refusal) {
        let refusals = submissions.into_iter().map(|it| (it, refusal.clone()));
        self.refused.extend(refusals);
    }
}
