//! One thread that checks signatures in rounds. As in `dimora-node`, a round takes an equal share from
//! each lane and from the node's own banks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_service::Submission;
use dimora_types::SignedBatch;

use super::ServiceTask;
use crate::simulation::Simulation;

/// A queue's share of a round, rounded up to whole jobs. A real node checks its 256 signatures in
/// about this time.
const SHARE_DURATION: Duration = Duration::from_millis(5);

pub enum VerificationJob {
    Batch(Arc<SignedBatch>),
    Submission(Submission),
}

pub struct Verifier {
    /// One per lane, followed by that of the submissions. Each job has the time of its arrival.
    queues: Vec<VecDeque<(VerificationJob, Duration)>>,
    is_busy: bool,
}

impl Verifier {
    pub fn new(lane_count: usize) -> Self {
        Self {
            queues: (0..=lane_count).map(|_| VecDeque::new()).collect(),
            is_busy: false,
        }
    }

    /// Returns the jobs of the next round, and the time that they take.
    fn take_round(&mut self, signature_time: Duration) -> (Vec<VerificationJob>, Duration) {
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

    fn get_admission_delay(&self, now: Duration) -> Duration {
        let oldest = self.queues.last().and_then(VecDeque::front);
        oldest.map_or(Duration::ZERO, |(_, queued_at)| now - *queued_at)
    }
}

impl Simulation {
    pub(in crate::simulation) fn queue_batch(&mut self, host: usize, batch: Arc<SignedBatch>) {
        self.queue_verification(host, VerificationJob::Batch(batch));
    }

    pub(super) fn queue_verification(&mut self, host: usize, job: VerificationJob) {
        let index = match &job {
            VerificationJob::Batch(batch) => batch.lane().index(),
            VerificationJob::Submission(_) => self.committee.node_count(),
        };
        let now = self.now;
        let verifier = &mut self.get_service(host).verifier;
        verifier.queues[index].push_back((job, now));
        if !verifier.is_busy {
            self.start_round(host);
        }
    }

    fn start_round(&mut self, host: usize) {
        let signature_time = self.get_real_banks().costs.signature_time;
        let now = self.now;
        let service = self.get_service(host);
        let (jobs, duration) = service.verifier.take_round(signature_time);
        let delay_ms = service.verifier.get_admission_delay(now).as_millis();
        (service.queue_delays.admission_ms).set_usage(delay_ms as usize);
        service.verifier.is_busy = !jobs.is_empty();
        if service.verifier.is_busy {
            self.schedule_service_task(host, duration, ServiceTask::FinishRound(jobs));
        }
    }

    pub(super) fn finish_round(&mut self, host: usize, jobs: Vec<VerificationJob>) {
        for job in jobs {
            match job {
                VerificationJob::Batch(batch) => self.verify_batch(host, batch),
                VerificationJob::Submission(it) => self.submit_checked_request(host, &it),
            }
        }
        self.start_round(host);
    }
}
