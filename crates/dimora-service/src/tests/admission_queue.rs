//! The queue ahead of the signature check: its window, its order, and what it refuses.

use dimora_consensus::WindowUsage;
use dimora_types::{Digest, Refusal, Role};

use super::queue_fixture::{PERIOD, QueueFixture, list_banks};
use crate::{ConnectionId, FinishedBlock, Verdict};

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

/// A hostile lane can order a bank's requests again without a limit.
#[test]
fn requests_in_other_lanes_lower_a_banks_share_by_at_most_f_plus_2_times() {
    for (executed_count, expected_count) in [(10, 50), (600, 20)] {
        let mut fixture = QueueFixture::new();
        fixture.push_requests(1, 200);
        fixture.push_requests(2, 200);
        let request = fixture.serve_requests(20).remove(0).request;
        let block = (fixture.service).create_certified_block(&vec![&request; executed_count]);
        fixture.queue.handle_block(&FinishedBlock::Certified(block));
        let banks = list_banks(&fixture.serve_requests(100));
        let served_count = banks.iter().filter(|bank| **bank == 1).count();
        assert_eq!(served_count, expected_count, "{executed_count} executed");
    }
}

#[test]
fn new_transfers_in_other_lanes_count_in_full_on_a_node_that_has_not_served_the_bank() {
    let mut fixture = QueueFixture::new();
    fixture.push_requests(2, 100);
    let request = fixture.service.sign_transfers(1, 100);
    let block = fixture.service.create_certified_block(&[&request]);
    fixture.queue.handle_block(&FinishedBlock::Certified(block));
    fixture.push_requests(1, 100);
    assert_eq!(list_banks(&fixture.serve_requests(50)), [2; 50]);
}

#[test]
fn bank_keeps_its_oldest_requests_as_far_as_two_periods_serve_them() {
    let mut fixture = QueueFixture::new();
    let digests = fixture.push_requests(1, 100);
    assert!(fixture.serve_requests(10).iter().all(|it| !it.is_resend));
    assert_eq!(fixture.finish_period(), []);
    fixture.serve_requests(10);
    assert_eq!(
        fixture.finish_period(),
        expect_refusals(&digests[40..], Refusal::Overloaded)
    );
    let served = fixture.serve_requests(100);
    assert!(
        served
            .iter()
            .map(|it| it.request.digest())
            .eq(digests[20..40].iter().copied())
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
        is_lagging: true,
        ..WindowUsage::default()
    });
    let digests = fixture.push_requests(1, 3);
    assert_eq!(digests.len(), 3);
    assert_eq!(
        fixture.finish_period(),
        expect_refusals(&digests, Refusal::Overloaded)
    );
}

#[test]
fn barrier_returns_once_the_earlier_requests_of_its_bank_are_served() {
    let mut fixture = QueueFixture::new();
    for offset in [1, 2] {
        fixture.push_requests(1, 3);
        fixture.push_barrier(1, offset);
    }
    fixture.push_barrier(2, 9);
    fixture.serve_requests(2);
    assert_eq!(fixture.returned_offsets, [9]);
    fixture.serve_requests(1);
    assert_eq!(fixture.returned_offsets, [9, 1]);
    fixture.serve_requests(3);
    assert_eq!(fixture.returned_offsets, [9, 1, 2]);
}

#[test]
fn barrier_behind_refused_requests_waits_for_the_kept_ones_only() {
    let mut fixture = QueueFixture::new();
    fixture.push_requests(1, 100);
    fixture.push_barrier(1, 1);
    fixture.finish_period();
    fixture.serve_requests(5);
    assert_eq!(fixture.finish_period().len(), 85);
    fixture.serve_requests(9);
    assert!(fixture.returned_offsets.is_empty());
    fixture.serve_requests(1);
    assert_eq!(fixture.returned_offsets, [1]);
}

#[test]
fn bank_cannot_queue_more_than_256_barriers() {
    let mut fixture = QueueFixture::new();
    fixture.push_requests(1, 1);
    (0..258).for_each(|offset| fixture.push_barrier(1, offset));
    assert_eq!(fixture.returned_offsets, [256, 257]);
}

#[test]
fn unavailable_node_holds_the_last_barrier_of_each_open_connection() {
    let mut fixture = QueueFixture::new();
    fixture.push_requests(1, 3);
    fixture.push_barrier(1, 1);
    fixture.service.status.role = Role::CatchingUp;
    fixture.finish_period();
    for (bank, offset) in [(2, 2), (2, 3), (3, 4)] {
        fixture.push_barrier(bank, offset);
    }
    fixture.queue.handle_close(ConnectionId(3));
    fixture.finish_period();
    assert!(fixture.returned_offsets.is_empty());
    fixture.service.status.role = Role::Voting;
    fixture.finish_period();
    assert_eq!(fixture.returned_offsets, [1, 3]);
}

/// Returns how many of 200 requests pass a full window, after 3 s with 100 requests per period.
fn count_passing_after_steady_load(is_delay_sudden: bool, verifying_count: usize) -> usize {
    let mut fixture = QueueFixture::new();
    for _ in 0..30 {
        fixture.set_room(100);
        assert_eq!(fixture.push_requests(1, 100), []);
        fixture.queue.handle_verified(100 * fixture.request_bytes);
        fixture.finish_period();
    }
    fixture.set_room(verifying_count);
    fixture.push_requests(1, verifying_count);
    let limit_bytes = 1000 * fixture.request_bytes;
    fixture.queue.handle_window(WindowUsage {
        allowance_bytes: 0,
        limit_bytes,
        used_bytes: limit_bytes,
        is_lagging: false,
        is_delay_sudden,
    });
    fixture
        .queue
        .handle_status(&fixture.service.status, fixture.service.now + PERIOD);
    200 - fixture.push_requests(1, 200).len()
}

#[test]
fn steady_load_passes_a_full_window_unless_a_queue_is_growing() {
    assert_eq!(count_passing_after_steady_load(true, 0), 200);
    assert_eq!(count_passing_after_steady_load(false, 0), 0);
    assert_eq!(count_passing_after_steady_load(true, 500), 0);
}

#[test]
fn open_window_releases_what_busy_verifiers_check_in_50_ms_and_at_least_64_kib() {
    let mut fixture = QueueFixture::new();
    let admission_delay_ms = &fixture.service.limits.queue_delays.admission_ms;
    admission_delay_ms.set_usage(20);
    fixture.set_room(7000);
    let min_count = (64_usize << 10).div_ceil(fixture.request_bytes);
    assert_eq!(fixture.push_requests(1, min_count + 1).len(), 1);
    fixture
        .queue
        .handle_verified(min_count * fixture.request_bytes);
    assert_eq!(fixture.take_verdicts().len(), 1);
    fixture.queue.handle_verified(fixture.request_bytes);
    for _ in 0..8 {
        for _ in 0..6 {
            assert_eq!(fixture.push_requests(1, 300), []);
            fixture.queue.handle_verified(300 * fixture.request_bytes);
        }
        fixture.finish_period();
    }
    let released_count = 1000 - fixture.push_requests(1, 1000).len();
    assert!((890..=910).contains(&released_count), "{released_count}");
}
