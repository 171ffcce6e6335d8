//! Each connection that waits for an admitted request gets one receipt or one refusal.

use std::time::Duration;

use dimora_types::{Refusal, Role};

use super::fixture::{Event, Fixture, create_origin, expect_receipt, expect_refusal};
use crate::{ConnectionId, Origin};

#[test]
fn receipts_wait_for_the_certificate_and_reach_only_their_submitters() {
    let mut fixture = Fixture::new();
    let [first, second, foreign] = [1, 2, 3].map(|payer| fixture.sign_transfers(payer, 1));
    fixture.submit_request(&first).unwrap();
    fixture.submit_request(&second).unwrap();
    fixture.take_events();
    let certificate = fixture.execute_block(&[&foreign, &second, &first]);
    assert_eq!(fixture.take_events(), []);
    fixture.certify_block(certificate);
    let expected = [expect_receipt(&first, 1), expect_receipt(&second, 1)];
    assert_eq!(fixture.take_events(), expected);
    assert_eq!(fixture.limits.pending_bytes.usage(), 0);

    fixture.settle_block(&[&first]);
    assert_eq!(fixture.take_events(), []);
}

#[test]
fn repeated_request_is_passed_on_once_and_answered_once_per_open_connection() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    for id in [7, 7, 8, 9] {
        let origin = Origin {
            connection: ConnectionId(id),
            ..create_origin(&request)
        };
        fixture.submit_from(origin, &request, false).unwrap();
        fixture.shard.handle_close(ConnectionId(8));
    }
    (fixture.shard).handle_refusal(&request, &Refusal::NotReady, fixture.now);
    let expected = [
        Event::Verify(request.digest()),
        Event::Refusal(ConnectionId(7), request.digest(), Refusal::NotReady),
        Event::Refusal(ConnectionId(9), request.digest(), Refusal::NotReady),
    ];
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn expiry_refuses_only_old_requests_and_releases_their_share() {
    let mut fixture = Fixture::new();
    let [old, new] = [1, 2].map(|payer| fixture.sign_transfers(payer, 1));
    fixture.submit_request(&old).unwrap();
    fixture.advance_time(Duration::from_secs(2));
    fixture.submit_request(&new).unwrap();
    fixture.take_events();
    fixture.advance_time(Duration::from_secs(27));
    assert_eq!(fixture.take_events(), []);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(
        fixture.take_events(),
        [expect_refusal(&old, Refusal::NotReady)]
    );
    assert_eq!(fixture.limits.pending_bytes.usage(), new.encoded_len());
    fixture.settle_block(&[&new]);
    assert_eq!(fixture.take_events(), [expect_receipt(&new, 1)]);
    assert_eq!(fixture.limits.pending_bytes.usage(), 0);
}

#[test]
fn node_that_stops_voting_refuses_all_pending_requests_oldest_first() {
    let mut fixture = Fixture::new();
    let mut expected = Vec::new();
    for payer in (1..=20).rev() {
        fixture.advance_time(Duration::from_millis(1));
        let request = fixture.sign_transfers(payer, 1);
        fixture.submit_request(&request).unwrap();
        expected.push(expect_refusal(&request, Refusal::NotReady));
    }
    fixture.take_events();
    fixture.shard.handle_status(&fixture.status, fixture.now);
    assert_eq!(fixture.take_events(), []);
    fixture.status.role = Role::CatchingUp;
    fixture.shard.handle_status(&fixture.status, fixture.now);
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn block_without_a_certificate_is_refused_after_2_s_only_if_a_later_one_has_one() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    fixture.submit_request(&request).unwrap();
    fixture.take_events();
    let late_certificate = fixture.execute_block(&[&request]);
    fixture.advance_time(Duration::from_secs(3));
    fixture.settle_block(&[]);
    assert_eq!(fixture.take_events(), []);

    fixture.settle_block(&[]);
    assert_eq!(
        fixture.take_events(),
        [expect_refusal(&request, Refusal::NotReady)]
    );
    fixture.certify_block(late_certificate);
    assert_eq!(fixture.take_events(), []);
    assert_eq!(fixture.limits.uncertified_outcomes.usage(), 0);
}

#[test]
fn node_reports_congestion_while_its_receipts_are_slow() {
    let mut fixture = Fixture::new();
    for (delay_ms, expected) in [(200, None), (400, Some(Refusal::Overloaded))] {
        let request = fixture.sign_transfers(1, 1);
        fixture.submit_request(&request).unwrap();
        fixture.advance_time(Duration::from_millis(delay_ms));
        fixture.settle_block(&[&request]);
        assert_eq!(fixture.limits.check_receipt_delay(), expected);
    }
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.limits.check_receipt_delay(), None);
}
