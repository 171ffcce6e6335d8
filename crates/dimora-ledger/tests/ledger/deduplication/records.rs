//! A record holds what a repeat is compared by: the request that decided it, and the customers.

use std::sync::Arc;

use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

/// Returns `is_duplicate` and `is_replay` of each result.
fn execute_for_flags(fixture: &mut Fixture, request: &Arc<SignedRequest>) -> Vec<(bool, bool)> {
    let results = extract_results(fixture.execute_request(request.clone()));
    (results.iter().map(|it| (it.is_duplicate, it.is_replay))).collect()
}

const FIRST: (bool, bool) = (false, false);
const DUPLICATE: (bool, bool) = (true, false);
const REPLAY: (bool, bool) = (true, true);

#[test]
fn only_the_item_that_decided_a_record_is_a_replay() {
    let mut fixture = Fixture::new();
    let transfers = [(1, 10), (2, 5000), (1, 10)].map(|(id, it)| fixture.build_transfer(id, 2, it));
    let operation = Operation::Transfers(transfers.to_vec());
    let [call, other_call] =
        [0, 1].map(|nonce| fixture.cluster.sign_call(BankId(1), nonce, &operation));
    assert_eq!(
        execute_for_flags(&mut fixture, &call),
        [FIRST, FIRST, DUPLICATE]
    );
    fixture.restart();
    assert_eq!(execute_for_flags(&mut fixture, &other_call), [DUPLICATE; 3]);
    assert_eq!(
        execute_for_flags(&mut fixture, &call),
        [REPLAY, REPLAY, DUPLICATE]
    );
}

#[test]
fn both_phases_are_replays_after_the_reservation_has_ended() {
    let mut fixture = Fixture::new();
    let transfer = Transfer {
        is_two_phase: true,
        ..fixture.build_transfer(1, 2, 10)
    };
    let reservation =
        (fixture.cluster).sign_call(BankId(1), 0, &Operation::Transfers(vec![transfer]));
    let acceptance = fixture.build_resolution(build_key(1, 1), Decision::Accept);
    let [acceptance, other_call] =
        [0, 1].map(|nonce| fixture.cluster.sign_call(BankId(2), nonce, &acceptance));
    for (request, expected) in [
        (&reservation, FIRST),
        (&reservation, REPLAY),
        (&acceptance, FIRST),
        (&reservation, REPLAY),
        (&acceptance, REPLAY),
        (&other_call, DUPLICATE),
    ] {
        assert_eq!(execute_for_flags(&mut fixture, request), [expected]);
    }
}

#[test]
fn a_request_of_an_earlier_program_gets_the_outcomes_and_records_that_it_decodes() {
    let mut fixture = Fixture::new();
    let transfer = fixture.build_transfer(1, 2, 10);
    let call =
        (fixture.cluster).sign_call(BankId(1), 0, &Operation::Transfers(vec![transfer.clone()]));
    let (sender, rest) = call.split_body();
    let body = [sender, &[5], &rest[1..]].concat();
    let request = Arc::new(SignedRequest::from_parts(body.into(), call.signature()).unwrap());
    assert_eq!(execute_for_flags(&mut fixture, &request), [FIRST]);
    assert_eq!(execute_for_flags(&mut fixture, &request), [DUPLICATE]);
    let details = fixture
        .store
        .get_newest_record(&build_key(1, 1))
        .unwrap()
        .details;
    assert_eq!(details, PaymentDetails::new(&transfer, RuleVersion::V3));
}

#[test]
fn a_tagged_record_is_no_larger_than_one_of_version_3() {
    let [old_page, new_page] = [RuleVersion::V3, RuleVersion::V4].map(|version| {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        for id in 0..50 {
            let operation = Operation::Transfers(vec![fixture.build_transfer(id, 2, 1)]);
            fixture.execute_request(fixture.cluster.sign_call(BankId(1), 0, &operation));
        }
        fixture.ledger.id_log().open_page().to_vec()
    });
    assert_ne!(new_page, old_page);
    assert_eq!(new_page.len(), old_page.len());
}

#[test]
fn a_repeat_is_compared_by_its_customers_if_it_has_any() {
    let unknown = CheckConflict(ConflictReason::CustomersUnknown, FirstStatus::Settled);
    for (digests, expected) in [
        ([Some(7), Some(7)], Settled),
        ([Some(7), Some(8)], Conflict(FirstStatus::Settled)),
        ([Some(7), None], Settled),
        ([None, Some(7)], unknown),
    ] {
        let mut fixture = Fixture::new();
        let statuses = digests.map(|digest| {
            let mut transfer = fixture.build_transfer(1, 2, 10);
            transfer.repeat_checks.customer_digest = digest;
            let status = fixture.send_transfer(1, &transfer).status;
            fixture.restart();
            status
        });
        assert_eq!(statuses, [Settled, expected], "{digests:?}");
        assert_eq!(
            fixture.get_account(1).balance,
            Balance(OPENING_BALANCE - 10)
        );
        // The payee must not learn the digest.
        let outcome = fixture.execute_query(2, Query::Transfer(build_key(1, 1)));
        assert_eq!(decode::<Outcome>(&encode(&outcome)).unwrap(), outcome);
    }
}
