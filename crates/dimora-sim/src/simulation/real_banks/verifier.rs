//! One thread that checks signatures in rounds. As in `dimora-node`, a round takes an equal share from
//! each lane and from the node's own banks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_service::Submission;
use dimora_types::SignedBatch;

/// A queue's share of a round, rounded up to whole jobs. A real node checks its 256 signatures in
/// about this time.
const SHARE_DURATION: Duration = Duration::from_millis(5);

pub enum VerificationJob {
    Batch(Arc<SignedBatch>),
    Submission(Submission),
}

pub struct Verifier {
    /// One per lane, followed by that of the submissions. Each job has the time of its arrival.
    pub(super) queues: Vec<VecDeque<(VerificationJob, Duration)>>,
    pub(super) is_busy: bool,
}

impl Verifier {
    pub fn new(lane_count: usize) -> Self {
        Self {
            queues: (0..=lane_count).map(|_| VecDeque::new()).collect(),
            is_busy: false,
        }
    }

    /// Returns the jobs of the next round, and the time that they take.
    pub(super) fn take_round(
        &mut self,
        signature_time: Duration,
    ) -> (Vec<VerificationJob>, Duration) {
        let mut jobs = Vec::new();
        let mut duration = Duration::ZERO;
        for queue in &mut self.queues {
            let share_end = duration + SHARE_DURATION;
            while duration < share_end
                && let Some((job, _)) = queue.pop_front()
            {
                duration += match &job {
                    VerificationJob::Batch(batch) => signature_time * batch.requests().len() as u32,
                    VerificationJob::Submission(_) => signature_time,
                };
                jobs.push(job);
            }
        }
        (jobs, duration)
    }

    pub(super) fn get_admission_delay(&self, now: Duration) -> Duration {
        let oldest = self.queues.last().and_then(VecDeque::front);
        oldest.map_or(Duration::ZERO, |(_, queued_at)| now - *queued_at)
    }
}
