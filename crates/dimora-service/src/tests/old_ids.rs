//! Which requests count towards a bank's limit on old ids.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Amount, BankId, Currency, Decision, Operation, Query, Refusal, Resolution, SignedRequest,
    Submitter, Transfer, TransferKey,
};

use super::fixture::{Fixture, LEDGER_TIME};

const BANK: Submitter = Submitter::Bank(BankId(1));

fn build_key(number: u128) -> TransferKey {
    TransferKey {
        payer: BankId(2),
        id: number.into(),
    }
}

fn sign_resolutions(fixture: &Fixture, request_index: u128) -> Arc<SignedRequest> {
    let resolutions = (0..500).map(|index| Resolution {
        key: build_key(500 * request_index + index),
        decision: Decision::Accept,
        created_at: LEDGER_TIME,
    });
    (fixture.cluster).sign_request(BANK, &Operation::Resolve(resolutions.collect()))
}

#[test]
fn resolutions_count_before_their_outcome_and_stay_charged_without_an_effect() {
    let mut fixture = Fixture::new();
    fixture.read_time_us = 50_000.0;
    let requests = [0, 1].map(|index| sign_resolutions(&fixture, index));
    assert_eq!(fixture.submit_request(&requests[0]), Ok(()));
    assert_eq!(
        fixture.submit_request(&requests[1]),
        Err(Refusal::RateLimited)
    );
    fixture.settle_block(&[&requests[0]]);
    assert_eq!(
        fixture.submit_request(&requests[1]),
        Err(Refusal::RateLimited)
    );
    fixture.advance_time(Duration::from_millis(300));
    assert_eq!(fixture.submit_request(&requests[1]), Ok(()));
}

#[test]
fn resolutions_that_end_reservations_are_refunded() {
    let mut fixture = Fixture::new();
    fixture.read_time_us = 50_000.0;
    for index in 0..3 {
        let reservations = (500 * index..500 * (index + 1)).map(|number| Transfer {
            is_two_phase: true,
            ..Transfer::new(
                number.into(),
                BankId(1),
                Amount(1),
                Currency::EUR,
                LEDGER_TIME,
            )
        });
        let operation = Operation::Transfers(reservations.collect());
        let request = (fixture.cluster).sign_request(Submitter::Bank(BankId(2)), &operation);
        fixture.settle_block(&[&request]);
        let request = sign_resolutions(&fixture, index);
        assert_eq!(fixture.submit_request(&request), Ok(()));
        fixture.settle_block(&[&request]);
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
