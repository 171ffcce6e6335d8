//! The first request that names a time of an account decides its entry count.

use std::time::Duration;

use dimora_ledger::{MAX_PERIOD_PIN_COUNT, PIN_PERIOD};
use dimora_types::*;

use crate::fixture::*;

/// Milliseconds before [`START_TIME`], and the proposed entry count.
type TestBound = Option<(i64, Option<u64>)>;

fn build_request(currency: Currency, start: TestBound, end: TestBound) -> Operation {
    let [start, end] = [start, end].map(|bound| {
        bound.map(|(age_ms, entry_count)| Bound {
            time: Timestamp(START_TIME.0.saturating_sub_signed(age_ms)),
            entry_count,
        })
    });
    Operation::Pin(PinRequest {
        currency,
        start,
        end,
    })
}

pub fn pin_bounds(
    fixture: &mut Fixture,
    bank: u32,
    start: TestBound,
    end: TestBound,
) -> [Option<u64>; 2] {
    match fixture.execute_operation(bank, build_request(Currency::EUR, start, end)) {
        Outcome::Pins(pins) => [pins.start, pins.end],
        outcome => panic!("expected pins, got {outcome:?}"),
    }
}

/// Banks 1 and 2 have 9 entries each.
fn build_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let transfers: Vec<_> = (0..9).map(|id| fixture.build_transfer(id, 2, 1)).collect();
    fixture.send_transfers(1, &transfers);
    fixture
}

#[test]
fn the_first_pin_of_an_account_and_a_time_lasts_for_good() {
    let mut fixture = build_fixture();
    assert_eq!(
        pin_bounds(&mut fixture, 1, Some((9, None)), None),
        [None; 2]
    );
    assert_eq!(
        pin_bounds(&mut fixture, 1, Some((9, Some(3))), None),
        [Some(3), None]
    );
    fixture.pass_id_windows();
    assert_eq!(
        pin_bounds(&mut fixture, 1, None, Some((9, Some(5)))),
        [None, Some(3)]
    );
    assert_eq!(
        pin_bounds(&mut fixture, 1, Some((9, None)), Some((8, None))),
        [Some(3), None]
    );

    (fixture.execute_action(AdminAction::SuspendBank { bank: BankId(2) })).unwrap();
    assert_eq!(
        pin_bounds(&mut fixture, 2, Some((9, Some(5))), None),
        [Some(5), None]
    );
    let no_account = build_request(Currency::USD, Some((9, Some(5))), None);
    let expected = Outcome::Pins(Pins {
        start: Some(0),
        end: None,
    });
    assert_eq!(fixture.execute_operation(1, no_account), expected);
}

#[test]
fn a_new_pin_is_clamped_to_the_account_and_to_the_other_bound() {
    let mut fixture = build_fixture();
    for (start, end, expected) in [
        ((50, 4), (40, 2), [4, 4]),
        ((60, 7), (50, 9), [4, 4]),
        ((40, 0), (30, 1), [4, 4]),
        ((20, 6), (20, 8), [6, 6]),
        ((20, 0), (10, 99), [6, 9]),
        // Both have pins, so the client must refuse this pair.
        ((10, 0), (60, 0), [9, 4]),
    ] {
        let [start, end] = [start, end].map(|(age_ms, count)| Some((age_ms, Some(count))));
        assert_eq!(pin_bounds(&mut fixture, 1, start, end), expected.map(Some));
    }
    assert_eq!(fixture.store.permanent_records.len(), 6);
}

#[test]
fn a_future_time_gets_no_pin() {
    let mut fixture = build_fixture();
    let pins = pin_bounds(&mut fixture, 1, Some((-1, Some(9))), Some((-2, Some(9))));
    assert_eq!(pins, [Some(9), None]);
}

#[test]
fn past_its_limit_a_bank_reads_its_pins_and_makes_more_the_next_day() {
    let mut fixture = build_fixture();
    let ages = (0..i64::from(MAX_PERIOD_PIN_COUNT)).step_by(2);
    let requests = ages.map(|age_ms| {
        let [start, end] = [age_ms + 1, age_ms].map(|age_ms| Some((age_ms, Some(1))));
        let operation = build_request(Currency::EUR, start, end);
        let public_key = fixture.ledger.directory().banks()[0].public_key;
        // Execution checks no signature.
        let request = UnsignedRequest::new(Submitter::Bank(BankId(1)), public_key, &operation);
        request.unwrap().with_signature(Signature([0; 64])).into()
    });
    let outcomes = fixture.execute_block(requests.collect());
    assert!(outcomes.iter().all(|it| matches!(it, Outcome::Pins(_))));
    fixture.restart();

    let new_bound = Some((1 << 20, Some(0)));
    let outcome = fixture.execute_operation(1, build_request(Currency::EUR, new_bound, None));
    assert_eq!(outcome, Outcome::Failed(RequestFailure::PinLimit));
    assert_eq!(
        pin_bounds(&mut fixture, 1, Some((7, Some(2))), None),
        [Some(1), None]
    );
    assert_eq!(
        pin_bounds(&mut fixture, 2, new_bound, None),
        [Some(0), None]
    );
    assert_eq!(fixture.ledger.get_marker_usage().count, 0);
    fixture.advance_time(PIN_PERIOD + Duration::from_secs(1));
    assert_eq!(
        pin_bounds(&mut fixture, 1, new_bound, None),
        [Some(0), None]
    );
}
