//! A resend of an executed request gets the receipt of its first execution.

use std::time::Duration;

use super::fixture::{Event, Fixture, expect_receipt};
use crate::{Limit, ServiceShard};

#[test]
fn resend_gets_the_first_receipt_even_if_certificates_arrive_between_resends() {
    let mut fixture = Fixture::new();
    let [first, second, unknown] = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    fixture.settle_block(&[&first]);
    fixture.settle_block(&[&first]);
    fixture.resend_request(&first).unwrap();
    fixture.settle_block(&[&first, &second]);
    for request in [&first, &second, &unknown] {
        fixture.resend_request(request).unwrap();
    }
    let expected = [
        expect_receipt(&first, 1),
        expect_receipt(&first, 1),
        expect_receipt(&second, 3),
        Event::Verify(unknown.digest()),
    ];
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn resend_is_ordered_again_after_30_s() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    let other = fixture.sign_transfers(2, 1);
    fixture.settle_block(&[&request]);
    for elapsed_s in [29, 1] {
        fixture.advance_time(Duration::from_secs(elapsed_s));
        fixture.settle_block(&[&other]);
        fixture.resend_request(&request).unwrap();
    }
    let expected = [expect_receipt(&request, 1), Event::Verify(request.digest())];
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn oldest_block_is_dropped_at_the_limit_on_outcomes() {
    let mut fixture = Fixture::new();
    fixture.limits.recent_outcomes = Limit::new(2);
    fixture.shard = ServiceShard::new(&fixture.limits, fixture.now);
    let requests = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    for request in &requests {
        fixture.settle_block(&[request]);
    }
    for request in &requests {
        fixture.resend_request(request).unwrap();
    }
    let expected = [
        Event::Verify(requests[0].digest()),
        expect_receipt(&requests[1], 2),
        expect_receipt(&requests[2], 3),
    ];
    assert_eq!(fixture.take_events(), expected);
    assert_eq!(fixture.limits.recent_outcomes.usage(), 2);
}
