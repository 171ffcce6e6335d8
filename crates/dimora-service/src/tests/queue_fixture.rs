//! An admission queue whose window opens only when a test serves requests.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::WindowUsage;
use dimora_types::{BankId, Digest, Refusal, SignedRequest, Submitter};

use super::fixture::Fixture;
use crate::{AdmissionQueue, Barrier, ConnectionId, Submission, Verdict};

pub const PERIOD: Duration = Duration::from_millis(100);

pub struct QueueFixture {
    pub service: Fixture,
    pub queue: AdmissionQueue,
    pub request_bytes: usize,
    /// The offsets of the barriers that the queue has returned.
    pub returned_offsets: Vec<u64>,
}

impl QueueFixture {
    /// The window is full, and has had the same limit for a period.
    pub fn new() -> Self {
        let mut service = Fixture::new();
        let mut fixture = Self {
            queue: AdmissionQueue::new(&service.limits, service.now),
            request_bytes: service.sign_transfers(1, 1).encoded_len(),
            returned_offsets: Vec::new(),
            service,
        };
        fixture.set_room(0);
        fixture.finish_period();
        fixture
    }

    pub fn set_room(&mut self, request_count: usize) {
        let limit_bytes = 1 << 20;
        self.queue.handle_window(WindowUsage {
            limit_bytes,
            used_bytes: limit_bytes - request_count * self.request_bytes,
            ..WindowUsage::default()
        });
    }

    /// Returns the digests of the requests that have to wait.
    pub fn push_requests(&mut self, bank: u32, request_count: usize) -> Vec<Digest> {
        let push_request = |_| {
            let request = self.service.sign_transfers(bank, 1);
            let digest = request.digest();
            self.push_request(request).then_some(digest)
        };
        (0..request_count).filter_map(push_request).collect()
    }

    /// Returns true if `request` has to wait.
    pub fn push_request(&mut self, request: Arc<SignedRequest>) -> bool {
        let submission = Submission {
            request,
            is_resend: false,
            is_suspect: false,
        };
        self.queue.handle_submission(submission).is_none()
    }

    /// Each bank has the connection of its number.
    pub fn push_barrier(&mut self, bank: u32, offset: u64) {
        let connection = ConnectionId(bank.into());
        let submitter = Submitter::Bank(BankId(bank));
        (self.queue).handle_barrier(Some(submitter), Barrier { connection, offset });
        assert!(self.take_verdicts().is_empty());
    }

    /// Returns the verdicts on requests.
    pub fn take_verdicts(&mut self) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        while let Some(verdict) = self.queue.poll_verdict() {
            match verdict {
                Verdict::ReturnBarrier(barrier) => self.returned_offsets.push(barrier.offset),
                _ => verdicts.push(verdict),
            }
        }
        verdicts
    }

    /// Lets `request_count` requests through to the core, and fills the window again.
    pub fn serve_requests(&mut self, request_count: usize) -> Vec<Submission> {
        self.set_room(request_count);
        let verdicts = self.take_verdicts().into_iter();
        let get_submission = |verdict| match verdict {
            Verdict::Verify(submission) => submission,
            _ => panic!("a request is refused although the window has room"),
        };
        let served: Vec<_> = verdicts.map(get_submission).collect();
        (self.queue).handle_verified(served.iter().map(Submission::get_window_bytes).sum());
        self.set_room(0);
        served
    }

    pub fn finish_period(&mut self) -> Vec<(Digest, Refusal)> {
        self.service.now += PERIOD;
        (self.queue).handle_status(&self.service.status, self.service.now);
        let verdicts = self.take_verdicts().into_iter();
        let get_refusal = |verdict| match verdict {
            Verdict::Refuse(submission, refusal) => (submission.request.digest(), refusal),
            _ => panic!("a request passes a full window"),
        };
        verdicts.map(get_refusal).collect()
    }
}

pub fn list_banks(submissions: &[Submission]) -> Vec<u32> {
    let banks = submissions
        .iter()
        .filter_map(|it| it.request.submitter().as_bank());
    banks.map(|bank| bank.0).collect()
}
