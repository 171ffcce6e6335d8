//! Requests that the bank submits again after an error.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, Refusal, SignedRequest};

use super::model::{Mode, Model};
use super::{NO_QUORUM, create_default_model, create_waiting_model};

/// Returns requests that have been sent, and have just timed out.
fn time_out_requests(
    model: &mut Model,
    request_count: usize,
    refusal: Refusal,
) -> Vec<Arc<SignedRequest>> {
    let requests: Vec<_> = (0..request_count).map(|_| model.create_request()).collect();
    model.modes.fill(Mode::Refusing(refusal));
    requests.iter().for_each(|it| _ = model.submit(it.clone()));
    model.run(10_100, 0);
    assert_eq!(model.results.len(), request_count);
    assert_eq!(model.count_receipts(), 0);
    model.results.clear();
    requests
}

/// Its receipt comes at once, and shows nothing of the time that a new request needs.
#[test]
fn retry_that_was_already_executed_convicts_no_node() {
    let mut model = create_default_model();
    let request = model.create_request();
    model.is_stalled = true;
    model.submit(request.clone());
    model.run(10_100, 0);
    model.is_stalled = false;
    model.latency = Duration::from_millis(1000);
    model.run(600, 1);
    model.submit(request);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 2);
    assert_eq!(model.dispatcher.get_statistics().move_count, 0);
}

#[test]
fn retries_are_sent_before_new_requests_and_in_their_first_order() {
    let mut model = create_waiting_model();
    let requests = time_out_requests(&mut model, 3, Refusal::Overloaded);
    model.run(1000, 500);
    (requests.iter().rev()).for_each(|it| _ = model.submit(it.clone()));
    model.modes[0] = Mode::Limited(1);
    model.run(5000, 0);
    let receipts = model.results.iter().map(|it| it.1.as_ref().unwrap());
    let digests: Vec<Digest> = receipts.map(|it| it.request_digest()).take(3).collect();
    let expected: Vec<_> = requests.iter().map(|it| it.digest()).collect();
    assert_eq!(digests, expected);
}

#[test]
fn retry_is_marked_as_a_resend_until_the_timeout_has_passed_again() {
    // A request that only ever met `Overloaded` is in no lane.
    let cases = [
        (NO_QUORUM, 2000, 1),
        (NO_QUORUM, 11_000, 0),
        (Refusal::Overloaded, 2000, 0),
    ];
    for (refusal, delay_ms, expected_count) in cases {
        let mut model = create_waiting_model();
        let request = time_out_requests(&mut model, 1, refusal).remove(0);
        model.modes.fill(Mode::Correct);
        model.run(delay_ms, 0);
        let start_count = model.dispatcher.get_statistics().resend_count;
        model.submit(request);
        model.run(250, 0);
        assert_eq!(model.count_receipts(), 1);
        let resend_count = model.dispatcher.get_statistics().resend_count - start_count;
        assert_eq!(resend_count, expected_count, "after {delay_ms} ms");
    }
}

#[test]
fn overload_before_an_outage_does_not_limit_the_backlog_after_it() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(500, 1);
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(2000, 10_000);
    model.modes.fill(Mode::Correct);
    model.run(2000, 0);
    assert_eq!(model.count_receipts(), 10_001);
    assert!(model.get_longest_wait() < Duration::from_secs(4));
}
