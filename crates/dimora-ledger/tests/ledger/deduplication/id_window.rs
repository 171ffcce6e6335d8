use std::time::Duration;

use dimora_ledger::ID_RETENTION_MARGIN;
use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::UnknownReason::*;
use dimora_types::*;

use crate::fixture::*;

const MILLISECOND: Duration = Duration::from_millis(1);

#[test]
fn only_payment_details_distinguish_a_conflict_from_a_duplicate() {
    let mut fixture = Fixture::new();
    let first = fixture.build_transfer(1, 2, 10);
    fixture.send_transfer(1, &first);
    let duplicate = TransferResult {
        status: Settled,
        height: 1,
        is_duplicate: true,
        is_replay: false,
    };
    for transfer in [
        first.clone(),
        Transfer {
            created_at: Timestamp(START_TIME.0 + 5),
            ..first.clone()
        },
        Transfer {
            created_at: Timestamp(0),
            ..first.clone()
        },
        Transfer {
            expires_at: Some(Timestamp(1)),
            ..first.clone()
        },
    ] {
        assert_eq!(
            fixture.send_transfer(1, &transfer),
            duplicate,
            "{transfer:?}"
        );
    }
    for transfer in [
        Transfer {
            payee: BankId(3),
            ..first.clone()
        },
        Transfer {
            amount: Amount(11),
            ..first.clone()
        },
        Transfer {
            currency: Currency::USD,
            ..first.clone()
        },
        Transfer {
            reference: Reference::new("x").unwrap(),
            ..first.clone()
        },
        Transfer {
            is_two_phase: true,
            ..first.clone()
        },
    ] {
        assert_eq!(
            fixture.send_transfer(1, &transfer).status,
            Conflict(FirstStatus::Settled),
            "{transfer:?}"
        );
    }
    assert_eq!(fixture.send_transfer(1, &first), duplicate);
    assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
}

#[test]
fn an_id_belongs_to_its_payer_and_counts_within_one_request() {
    let mut fixture = Fixture::new();
    let transfer = fixture.build_transfer(1, 2, 10);
    let results = fixture.send_transfers(1, &[transfer.clone(), transfer.clone()]);
    assert_eq!(
        (results[0].is_duplicate, results[1].is_duplicate),
        (false, true)
    );
    assert!(!fixture.send_transfer(3, &transfer).is_duplicate);
    assert_eq!(fixture.get_balances(), [990, 1020, 990, 1000]);
}

#[test]
fn a_rejection_stays_after_cover_arrives() {
    let mut fixture = Fixture::new();
    let transfer = fixture.build_transfer(1, 2, 1500);
    fixture.send_transfer(1, &transfer);
    fixture.send_transfer(3, &fixture.build_transfer(1, 1, 1000));
    let expected = TransferResult {
        status: Rejected(InsufficientFunds),
        height: 1,
        is_duplicate: true,
        is_replay: false,
    };
    assert_eq!(fixture.send_transfer(1, &transfer), expected);
}

#[test]
fn a_replay_is_a_duplicate_to_the_end_of_the_window_and_unknown_after_it() {
    let mut fixture = Fixture::new();
    let transfer = fixture.build_transfer(1, 2, 10);
    fixture.send_transfer(1, &transfer);
    fixture.run_for(ID_WINDOW + ID_RETENTION_MARGIN);
    assert!(fixture.send_transfer(1, &transfer).is_duplicate);
    fixture.advance_time(MILLISECOND);
    assert_eq!(
        fixture.send_transfer(1, &transfer).status,
        Unknown(CreatedTooLongAgo)
    );
    assert_eq!(
        fixture.execute_query(1, Query::Transfer(build_key(1, 1))),
        Outcome::Transfer(None)
    );
    assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
}

#[test]
fn a_key_is_kept_for_a_window_after_a_late_execution() {
    let mut fixture = Fixture::new();
    let transfer = fixture.build_transfer(1, 2, 10);
    fixture.run_for(ID_WINDOW);
    assert_eq!(fixture.send_transfer(1, &transfer).status, Settled);
    fixture.run_for(ID_WINDOW);
    assert!(
        fixture
            .send_transfer(1, &fixture.build_transfer(1, 2, 10))
            .is_duplicate
    );
}

#[test]
fn a_late_retry_or_conflict_cannot_be_replayed_after_the_first_window() {
    for (amount, expected) in [(10, Settled), (20, Conflict(FirstStatus::Settled))] {
        let mut fixture = Fixture::new();
        fixture.send_transfer(1, &fixture.build_transfer(1, 2, 10));
        fixture.run_for(ID_WINDOW);
        let retry = fixture.build_transfer(1, 2, amount);
        fixture.send_transfer(1, &retry);
        fixture.run_for(ID_WINDOW);
        assert_eq!(fixture.send_transfer(1, &retry).status, expected);
        assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
    }
}

/// A node can keep a signed retry, and order it once the first window has passed.
#[test]
fn a_retry_that_was_created_in_the_window_pays_nothing_whenever_it_is_ordered() {
    for (amount, expected) in [(10, Settled), (20, Conflict(FirstStatus::Settled))] {
        for delay in [ID_WINDOW / 2, ID_WINDOW] {
            let mut fixture = Fixture::new();
            fixture.send_transfer(1, &fixture.build_transfer(1, 2, 10));
            fixture.run_for(ID_WINDOW);
            let retry = fixture.build_transfer(1, 2, amount);
            fixture.run_for(delay);
            fixture.restart();
            assert!(fixture.count_id_pages() > 0, "the record is dropped");
            let result = fixture.send_transfer(1, &retry);
            assert_eq!((result.status, result.is_duplicate), (expected, true));
            assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
        }
    }
}

#[test]
fn an_id_is_new_for_a_transfer_that_is_created_after_its_window() {
    let mut fixture = Fixture::new();
    fixture.send_transfer(1, &fixture.build_transfer(1, 2, 10));
    fixture.run_for(ID_WINDOW + ID_RETENTION_MARGIN + MILLISECOND);
    let result = fixture.send_transfer(1, &fixture.build_transfer(1, 2, 20));
    assert_eq!((result.status, result.is_duplicate), (Settled, false));
    fixture.run_for(2 * ID_WINDOW + ID_RETENTION_MARGIN + MILLISECOND);
    assert_eq!(fixture.count_id_pages(), 0);
}

/// One node may have dropped such a record while another has not.
#[test]
fn a_record_that_expired_under_version_2_counts_on_no_node() {
    let [kept, dropped] = [false, true].map(|restarts| {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = RuleVersion::V2;
        fixture.send_transfer(1, &fixture.build_transfer(1, 2, 10));
        fixture.run_for(ID_WINDOW);
        let retry = fixture.build_transfer(1, 2, 10);
        fixture.run_for(ID_WINDOW / 2);
        if restarts {
            fixture.restart();
        }
        fixture.cluster.rule_version = RuleVersion::V3;
        (
            fixture.send_transfer(1, &retry),
            fixture.ledger.state_hash(),
        )
    });
    assert_eq!(kept, dropped);
}

#[test]
fn a_submission_from_the_future_cannot_be_replayed_after_its_correction_has_settled() {
    let mut fixture = Fixture::new();
    let corrected = fixture.build_transfer(1, 2, 10);
    let future = Transfer {
        created_at: START_TIME.saturating_add(ID_WINDOW * 10),
        ..corrected.clone()
    };
    assert_eq!(
        fixture.send_transfer(1, &future).status,
        Unknown(CreatedInFuture)
    );
    assert_eq!(fixture.send_transfer(1, &corrected).status, Settled);
    fixture.run_for(ID_WINDOW * 10);
    assert!(fixture.send_transfer(1, &future).is_duplicate);
    assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
}

#[test]
fn a_submission_from_the_future_retains_only_its_own_record() {
    let mut fixture = Fixture::new();
    let transfers: Vec<_> = (1..=8000)
        .map(|id| fixture.build_transfer(id, 2, 0))
        .collect();
    let corrected = fixture.build_transfer(0, 2, 10);
    let future = Transfer {
        created_at: START_TIME.saturating_add(ID_WINDOW * 1000),
        ..corrected.clone()
    };
    fixture.send_transfer(1, &future);
    fixture.send_transfers(1, &transfers);
    assert_eq!(fixture.send_transfer(1, &corrected).status, Settled);
    for _ in 0..20 {
        fixture.run_for(ID_WINDOW / 2);
        fixture.execute_block(Vec::new());
    }
    let page_count = fixture.count_id_pages();
    assert!(page_count <= 1, "{page_count} pages remain");
    fixture.time = future.created_at;
    assert!(fixture.send_transfer(1, &future).is_duplicate);
    assert_eq!(fixture.get_balances(), [990, 1010, 1000, 1000]);
}

#[test]
fn creation_times_at_the_limits() {
    let mut fixture = Fixture::new();
    let latest = START_TIME.saturating_add(dimora_ledger::MAX_CLOCK_SKEW);
    let earliest = START_TIME.saturating_sub(ID_WINDOW);
    let cases = [
        (latest, Settled),
        (latest.saturating_add(MILLISECOND), Unknown(CreatedInFuture)),
        (Timestamp(u64::MAX), Unknown(CreatedInFuture)),
        (earliest, Settled),
        (
            earliest.saturating_sub(MILLISECOND),
            Unknown(CreatedTooLongAgo),
        ),
    ];
    for (id, (created_at, expected)) in (1..).zip(cases) {
        let transfer = Transfer {
            created_at,
            ..fixture.build_transfer(id, 2, 1)
        };
        assert_eq!(
            fixture.send_transfer(1, &transfer).status,
            expected,
            "{created_at}"
        );
    }
}
