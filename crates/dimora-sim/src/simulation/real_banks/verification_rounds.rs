//! Schedules the rounds of a process's verifier, and passes on what they have checked.

use std::sync::Arc;

use dimora_types::SignedBatch;

use super::service_state::ServiceTask;
use super::verifier::VerificationJob;
use crate::simulation::Simulation;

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
