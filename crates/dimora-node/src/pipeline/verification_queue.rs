//! The jobs that wait for a signature check, and their division into rounds.
//!
//! Every lane and the node's own admissions have a queue each, and a round takes an equal share
//! from all of them, so a flood on one lane delays the others by at most one round (L3). The core
//! bounds each lane's queue by its byte budget, and the pending table bounds the admissions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{Limit, Submission};
use dimora_types::SignedBatch;
use parking_lot::{Condvar, Mutex};

/// The signatures that one queue contributes to a round, rounded up to whole batches. The cost per
/// signature stops falling at about this size, so a round this large does not wait for more.
const SHARE_SIGNATURE_COUNT: usize = 256;

#[derive(Default)]
pub struct Round {
    pub batches: Vec<Arc<SignedBatch>>,
    pub submissions: Vec<Submission>,
}

pub struct VerificationQueue {
    jobs: Mutex<Jobs>,
    has_work: Condvar,
    round_interval: Duration,
    admission_delay_ms: Limit,
}

struct Jobs {
    lanes: Vec<VecDeque<Arc<SignedBatch>>>,
    submissions: VecDeque<(Submission, Instant)>,
    signature_count: usize,
    next_round_at: Instant,
    /// The threads that are verifying a round or waiting for `next_round_at`.
    active_thread_count: usize,
    is_closed: bool,
}

impl VerificationQueue {
    pub fn new(lane_count: usize, round_interval: Duration, admission_delay_ms: Limit) -> Self {
        let jobs = Jobs {
            lanes: vec![VecDeque::new(); lane_count],
            submissions: VecDeque::new(),
            signature_count: 0,
            next_round_at: Instant::now(),
            active_thread_count: 0,
            is_closed: false,
        };
        Self {
            jobs: jobs.into(),
            has_work: Condvar::new(),
            round_interval,
            admission_delay_ms,
        }
    }

    pub fn push_batch(&self, batch: Arc<SignedBatch>) {
        self.push_job(count_signatures(&batch), |jobs| {
            let index = batch.lane().index() % jobs.lanes.len();
            jobs.lanes[index].push_back(batch);
        });
    }

    pub fn push_submission(&self, submission: Submission) {
        self.push_job(1, |jobs| {
            jobs.submissions.push_back((submission, Instant::now()))
        });
    }

    fn push_job(&self, signature_count: usize, insert: impl FnOnce(&mut Jobs)) {
        let mut jobs = self.jobs.lock();
        insert(&mut jobs);
        jobs.signature_count += signature_count;
        if jobs.is_thread_needed() {
            self.has_work.notify_one();
        }
    }

    pub fn close(&self) {
        self.jobs.lock().is_closed = true;
        self.has_work.notify_all();
    }

    /// Calls `verify` with one round after another, until the queue is closed.
    pub fn process_rounds(&self, mut verify: impl FnMut(Round)) {
        let mut jobs = self.jobs.lock();
        while !jobs.is_closed {
            if !jobs.is_thread_needed() {
                self.has_work.wait(&mut jobs);
                continue;
            }
            jobs.active_thread_count += 1;
            if jobs.signature_count < SHARE_SIGNATURE_COUNT {
                let deadline = jobs.next_round_at;
                self.has_work.wait_until(&mut jobs, deadline);
            }
            let now = Instant::now();
            let round = jobs.take_round();
            jobs.next_round_at = now + self.round_interval;
            let delay = jobs
                .submissions
                .front()
                .map(|(_, queued_at)| now - *queued_at);
            self.admission_delay_ms
                .set_usage(delay.unwrap_or_default().as_millis() as usize);
            if jobs.is_thread_needed() {
                self.has_work.notify_one();
            }
            parking_lot::MutexGuard::unlocked(&mut jobs, || verify(round));
            jobs.active_thread_count -= 1;
        }
    }
}

impl Jobs {
    /// A second thread joins only for a full round, because small rounds cost more per signature.
    fn is_thread_needed(&self) -> bool {
        let minimum_count = if self.active_thread_count == 0 {
            1
        } else {
            SHARE_SIGNATURE_COUNT
        };
        self.signature_count >= minimum_count
    }

    fn take_round(&mut self) -> Round {
        let mut round = Round::default();
        for lane in &mut self.lanes {
            let mut taken_count = 0;
            while taken_count < SHARE_SIGNATURE_COUNT
                && let Some(batch) = lane.pop_front()
            {
                taken_count += count_signatures(&batch);
                round.batches.push(batch);
            }
            self.signature_count -= taken_count;
        }
        let taken_count = self.submissions.len().min(SHARE_SIGNATURE_COUNT);
        round
            .submissions
            .extend(self.submissions.drain(..taken_count).map(|(job, _)| job));
        self.signature_count -= taken_count;
        round
    }
}

/// An empty batch counts as one signature, since it needs an answer too.
fn count_signatures(batch: &SignedBatch) -> usize {
    batch.requests().len().max(1)
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::{TestCluster, derive_test_key};
    use dimora_types::{
        BankId, Batch, NodeId, Operation, Query, Signed, Submitter, Timestamp, Tip,
    };

    use super::*;

    #[test]
    fn backlog_of_one_lane_takes_only_its_share_of_a_round() {
        let cluster = TestCluster::new(4, 1);
        let operation = Operation::Query {
            nonce: [0; 16],
            query: Query::Accounts,
        };
        let requests = vec![cluster.sign_request(Submitter::Bank(BankId(1)), &operation); 100];
        let queue = VerificationQueue::new(4, Duration::ZERO, Limit::new(1));
        for lane in [[NodeId(0); 10].as_slice(), &[NodeId(3)]].concat() {
            let batch = Batch::new(lane, Tip::default(), Timestamp(1), requests.clone());
            let key = derive_test_key(Submitter::Node(lane));
            queue.push_batch(Arc::new(Signed::sign(
                batch,
                lane,
                &key,
                cluster.file.cluster_id(),
            )));
        }
        let mut jobs = queue.jobs.lock();
        let lanes: Vec<_> = jobs
            .take_round()
            .batches
            .iter()
            .map(|batch| batch.lane().0)
            .collect();
        assert_eq!((lanes, jobs.signature_count), (vec![0, 0, 0, 3], 700));
    }
}
