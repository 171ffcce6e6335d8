//! Which requests count towards a bank's limit on old ids.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    BankId, Decision, Operation, Query, Refusal, Resolution, SignedRequest, Submitter, TransferKey,
};

use super::fixture::{Fixture, LEDGER_TIME};

const BANK: Submitter = Submitter::Bank(BankId(1));

fn build_key(number: u128) -> TransferKey {
    TransferKey {
        payer: BankId(2),
        id: number.into(),
    }
}

/// No transfer has these keys.
fn sign_resolutions(fixture: &Fixture, request_index: u128) -> Arc<SignedRequest> {
    let resolutions = (0..500).map(|index| Resolution {
        key: build_key(500 * request_index + index),
        decision: Decision::Accept,
        created_at: LEDGER_TIME,
    });
    (fixture.cluster).sign_request(BANK, &Operation::Resolve(resolutions.collect()))
}

#[test]
fn resolutions_count_only_while_many_have_had_no_effect() {
    let mut fixture = Fixture::new();
    fixture.read_time_us = 50_000.0;
    let requests = Vec::from_iter((0..6).map(|index| sign_resolutions(&fixture, index)));
    for request in &requests[..3] {
        assert_eq!(fixture.submit_request(request), Ok(()));
    }
    fixture.settle_block(&[&requests[0]]);
    assert_eq!(fixture.submit_request(&requests[3]), Ok(()));
    assert_eq!(
        fixture.submit_request(&requests[4]),
        Err(Refusal::RateLimited)
    );
    fixture.advance_time(Duration::from_millis(300));
    for request in &requests[4..] {
        assert_eq!(fixture.submit_request(request), Ok(()));
    }
}

#[test]
fn queries_count() {
    let mut fixture = Fixture::new();
    fixture.read_time_us = 1000.0;
    let is_admitted = |number: &u128| {
        let query = Operation::Query {
            nonce: Default::default(),
            query: Query::Transfer(build_key(*number)),
        };
        let request = fixture.cluster.sign_request(BANK, &query);
        fixture.submit_request(&request).is_ok()
    };
    assert_eq!((0..100).filter(is_admitted).count(), 40);
}
