//! The queue ahead of the signature check: its window, its order, and what it refuses.

use std::time::Duration;

use dimora_consensus::WindowUsage;
use dimora_types::{Digest, Refusal, Role};

use super::fixture::Fixture;
use crate::{AdmissionQueue, Submission, Verdict};

const PERIOD: Duration = Duration::from_millis(100);

struct QueueFixture {
    service: Fixture,
    queue: AdmissionQueue,
    request_bytes: usize,
}

impl QueueFixture {
    /// The window is full, and has had the same limit for a period.
    fn new() -> Self {
        let mut service = Fixture::new();
        let mut fixture = Self {
            queue: AdmissionQueue::new(&service.limits, service.now),
            request_bytes: service.sign_transfers(1, 1).encoded_len(),
            service,
        };
        fixture.set_room(0);
        fixture.finish_period();
        fixture
    }

    fn set_room(&mut self, request_count: usize) {
        let limit_bytes = 1 << 20;
        self.queue.handle_window(WindowUsage {
            limit_bytes,
            used_bytes: limit_bytes - request_count * self.request_bytes,
            is_lagging: false,
        });
    }

    /// Returns the digests of the requests that have to wait.
    fn push_requests(&mut self, bank: u32, request_count: usize) -> Vec<Digest> {
        let push_request = |_| {
            let request = self.service.sign_transfers(bank, 1);
            let digest = request.digest();
            let submission = Submission {
                request,
                is_resend: false,
                is_suspect: false,
            };
            self.queue
                .handle_submission(submission)
                .is_none()
                .then_some(digest)
        };
        (0..request_count).filter_map(push_request).collect()
    }

    /// Lets `request_count` requests through to the core, and fills the window again.
    fn serve_requests(&mut self, request_count: usize) -> Vec<Submission> {
        self.set_room(request_count);
        let verdicts = std::iter::from_fn(|| self.queue.poll_verdict());
        let get_submission = |verdict| match verdict {
            Verdict::Verify(submission) => submission,
            Verdict::Refuse(..) => panic!("a request is refused although the window has room"),
        };
        let served: Vec<_> = verdicts.map(get_submission).collect();
        (self.queue).handle_verified(served.iter().map(Submission::get_window_bytes).sum());
        self.set_room(0);
        served
    }

    fn finish_period(&mut self) -> Vec<(Digest, Refusal)> {
        self.service.now += PERIOD;
        (self.queue).handle_status(&self.service.status, self.service.now);
        let verdicts = std::iter::from_fn(|| self.queue.poll_verdict());
        let get_refusal = |verdict| match verdict {
            Verdict::Refuse(submission, refusal) => (submission.request.digest(), refusal),
            Verdict::Verify(_) => panic!("a request passes a full window"),
        };
        verdicts.map(get_refusal).collect()
    }
}

fn list_banks(submissions: &[Submission]) -> Vec<u32> {
    let banks = submissions
        .iter()
        .filter_map(|it| it.request.submitter().as_bank());
    banks.map(|bank| bank.0).collect()
}

fn expect_refusals(digests: &[Digest], refusal: Refusal) -> Vec<(Digest, Refusal)> {
    digests
        .iter()
        .map(|digest| (*digest, refusal.clone()))
        .collect()
}

#[test]
fn requests_pass_at_once_until_those_being_verified_fill_the_window() {
    let mut fixture = QueueFixture::new();
    fixture.set_room(3);
    assert_eq!(fixture.push_requests(1, 5).len(), 2);
    assert!(fixture.queue.poll_verdict().is_none());
    fixture.queue.handle_verified(fixture.request_bytes);
    assert!(matches!(
        fixture.queue.poll_verdict(),
        Some(Verdict::Verify(_))
    ));
    assert!(fixture.queue.poll_verdict().is_none());
}

#[test]
fn small_bank_overtakes_the_backlogs_and_busy_banks_alternate() {
    let mut fixture = QueueFixture::new();
    fixture.push_requests(1, 100);
    fixture.push_requests(2, 50);
    assert_eq!(list_banks(&fixture.serve_requests(6)), [1, 2, 1, 2, 1, 2]);
    fixture.push_requests(3, 2);
    assert_eq!(list_banks(&fixture.serve_requests(4)), [3, 3, 1, 2]);
}

#[test]
fn bank_keeps_its_oldest_requests_as_far_as_a_period_serves_them() {
    let mut fixture = QueueFixture::new();
    let digests = fixture.push_requests(1, 100);
    assert!(fixture.serve_requests(10).iter().all(|it| !it.is_resend));
    assert_eq!(fixture.finish_period(), []);
    fixture.serve_requests(10);
    assert_eq!(
        fixture.finish_period(),
        expect_refusals(&digests[30..], Refusal::Overloaded)
    );
    let served = fixture.serve_requests(100);
    assert!(
        served
            .iter()
            .map(|it| it.request.digest())
            .eq(digests[20..30].iter().copied())
    );
    // The bank may have resent them meanwhile, so the core must look for copies.
    assert!(served.iter().all(|it| it.is_resend));
}

#[test]
fn stall_refuses_nothing_for_3_s_and_then_everything() {
    let mut fixture = QueueFixture::new();
    let digests = fixture.push_requests(1, 100);
    for _ in 0..30 {
        assert_eq!(fixture.finish_period(), []);
    }
    let refusals: Vec<_> = (0..3).flat_map(|_| fixture.finish_period()).collect();
    assert_eq!(refusals, expect_refusals(&digests, Refusal::Overloaded));
}

#[test]
fn node_that_lags_or_does_not_vote_refuses_what_waits() {
    let mut fixture = QueueFixture::new();
    let digests = fixture.push_requests(1, 3);
    fixture.service.status.role = Role::CatchingUp;
    assert_eq!(
        fixture.finish_period(),
        expect_refusals(&digests, Refusal::NotReady)
    );

    fixture.service.status.role = Role::Voting;
    fixture.queue.handle_window(WindowUsage {
        limit_bytes: 1 << 20,
        used_bytes: 0,
        is_lagging: true,
    });
    let digests = fixture.push_requests(1, 3);
    assert_eq!(digests.len(), 3);
    assert_eq!(
        fixture.finish_period(),
        expect_refusals(&digests, Refusal::Overloaded)
    );
}

#[test]
fn lasting_delay_of_a_thread_narrows_the_window_and_one_pause_does_not() {
    let mut fixture = QueueFixture::new();
    let mut count_waiting = |delays_ms: &[u64]| {
        for delay_ms in delays_ms {
            fixture.set_room(0);
            (fixture.queue).handle_thread_delay(Duration::from_millis(*delay_ms));
            fixture.finish_period();
        }
        fixture.set_room(10);
        while fixture.queue.poll_verdict().is_some() {}
        fixture.push_requests(1, 1).len()
    };
    assert_eq!(count_waiting(&[1, 900, 1]), 0);
    assert_eq!(count_waiting(&[200, 200]), 1);
    assert_eq!(count_waiting(&[1, 1]), 0);
}
