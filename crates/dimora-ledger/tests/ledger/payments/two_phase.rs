use std::time::Duration;

use dimora_ledger::{DEFAULT_PENDING_TIMEOUT, MAX_CLOCK_SKEW, MAX_PENDING_COUNT};
use dimora_types::Decision::*;
use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

/// Returns a ledger in which transfer 1 reserves 600 of bank 1 for bank 2.
fn reserve_transfer() -> (Fixture, Transfer) {
    let mut fixture = Fixture::new();
    let transfer = Transfer {
        is_two_phase: true,
        ..fixture.build_transfer(1, 2, 600)
    };
    assert_eq!(fixture.send_transfer(1, &transfer).status, Pending);
    (fixture, transfer)
}

fn resolve_transfer(fixture: &mut Fixture, bank: u32, decision: Decision) -> TransferResult {
    let resolution = Resolution {
        key: build_key(1, 1),
        decision,
        created_at: fixture.time,
    };
    extract_results(fixture.execute_operation(bank, Operation::Resolve(vec![resolution])))[0]
}

#[test]
fn the_first_decision_is_final() {
    let cases = [
        (Accept, Reject, Settled, 400, EntryKind::Transfer),
        (
            Reject,
            Accept,
            Rejected(RejectedByPayee),
            1000,
            EntryKind::Release,
        ),
    ];
    for (first, second, status, balance, kind) in cases {
        let (mut fixture, transfer) = reserve_transfer();
        let result = TransferResult {
            status,
            height: 2,
            is_duplicate: false,
            is_replay: false,
        };
        let repeated = TransferResult {
            is_duplicate: true,
            ..result
        };
        assert_eq!(resolve_transfer(&mut fixture, 2, first), result);
        assert_eq!(resolve_transfer(&mut fixture, 2, second), repeated);
        assert_eq!(fixture.send_transfer(1, &transfer), repeated);
        let account = fixture.get_account(1);
        assert_eq!((account.balance.0, account.reserved.0), (balance, 0));
        let kinds: Vec<_> = fixture
            .get_entries(2)
            .iter()
            .map(|entry| entry.kind)
            .collect();
        assert_eq!(kinds, [EntryKind::Reservation, kind]);
    }
}

#[test]
fn reserved_money_can_be_neither_spent_nor_withdrawn() {
    let (mut fixture, _) = reserve_transfer();
    let status = fixture
        .send_transfer(1, &fixture.build_transfer(2, 3, 401))
        .status;
    assert_eq!(status, Rejected(InsufficientFunds));
    let action = AdminAction::Withdraw {
        bank: BankId(1),
        amount: build_euros(401),
    };
    let error = AdminError::InsufficientFunds {
        available: build_euros(400),
    };
    assert_eq!(fixture.execute_action(action), Err(error));
    assert_eq!(
        fixture
            .send_transfer(1, &fixture.build_transfer(3, 3, 400))
            .status,
        Settled
    );
    assert_eq!(resolve_transfer(&mut fixture, 2, Accept).status, Settled);
}

#[test]
fn only_the_payee_resolves() {
    let (mut fixture, _) = reserve_transfer();
    for bank in [1, 3] {
        let status = resolve_transfer(&mut fixture, bank, Accept).status;
        assert_eq!(status, Unknown(UnknownReason::NotFound));
    }
    assert_eq!(fixture.get_account(1).reserved, Amount(600));
}

#[test]
fn a_reservation_expires_before_the_requests_of_its_block() {
    let delays = [
        (DEFAULT_PENDING_TIMEOUT - Duration::from_millis(1), Settled),
        (DEFAULT_PENDING_TIMEOUT, Rejected(Expired)),
        (ID_WINDOW * 100, Rejected(Expired)),
    ];
    for (delay, expected) in delays {
        let (mut fixture, _) = reserve_transfer();
        fixture.advance_time(delay);
        assert_eq!(
            resolve_transfer(&mut fixture, 2, Accept).status,
            expected,
            "{delay:?}"
        );
        assert_eq!(fixture.get_account(1).reserved, Amount::ZERO);
    }
}

#[test]
fn a_suspension_turns_an_acceptance_into_a_release() {
    for (bank, reason) in [(1, PayerSuspended), (2, PayeeSuspended)] {
        let (mut fixture, _) = reserve_transfer();
        fixture
            .execute_action(AdminAction::SuspendBank { bank: BankId(bank) })
            .unwrap();
        assert_eq!(
            resolve_transfer(&mut fixture, 2, Accept).status,
            Rejected(reason)
        );
        assert_eq!(fixture.get_balances(), [1000; 4]);
    }
}

#[test]
fn a_suspension_of_debits_leaves_a_reservation_valid() {
    let (mut fixture, _) = reserve_transfer();
    let action = AdminAction::SuspendDebits { bank: BankId(1) };
    fixture.execute_action(action).unwrap();
    assert_eq!(resolve_transfer(&mut fixture, 2, Accept).status, Settled);
    assert_eq!(fixture.get_balances()[..2], [400, 1600]);
}

#[test]
fn a_payee_sees_the_rejection_of_a_suspended_payer_only_if_the_suspension_is_public() {
    let bank = BankId(1);
    let cases = [
        (
            AdminAction::SuspendBank { bank },
            AdminAction::ResumeBank { bank },
            Rejected(PayerSuspended),
        ),
        (
            AdminAction::SuspendDebits { bank },
            AdminAction::ResumeDebits { bank },
            Unknown(UnknownReason::NotFound),
        ),
    ];
    for (suspension, resumption, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.execute_action(suspension).unwrap();
        let result = fixture.send_transfer(1, &fixture.build_transfer(1, 2, 600));
        assert_eq!(result.status, Rejected(PayerSuspended));
        for is_resumed in [false, true] {
            if is_resumed {
                fixture.execute_action(resumption.clone()).unwrap();
                fixture.restart();
            }
            assert_eq!(resolve_transfer(&mut fixture, 2, Accept).status, expected);
            for (reader, expected) in [(1, Rejected(PayerSuspended)), (2, expected)] {
                let outcome = fixture.execute_query(reader, Query::Transfer(build_key(1, 1)));
                let Outcome::Transfer(record) = outcome else {
                    panic!("expected a transfer record, got {outcome:?}");
                };
                // A program of release 0.2.0 cannot decode an extension.
                assert!(record.is_none_or(|record| record.extension.is_empty()));
                let status =
                    record.map_or(Unknown(UnknownReason::NotFound), |record| record.status);
                assert_eq!(status, expected);
            }
        }
    }
}

#[test]
fn a_replayed_acceptance_does_not_resolve_a_later_transfer_with_the_same_key() {
    let (mut fixture, transfer) = reserve_transfer();
    let resolution = Resolution {
        key: build_key(1, 1),
        decision: Accept,
        created_at: fixture.time,
    };
    let acceptance = Operation::Resolve(vec![resolution]);
    fixture.execute_operation(2, acceptance.clone());
    fixture.run_for(DEFAULT_PENDING_TIMEOUT + ID_WINDOW + MAX_CLOCK_SKEW);
    let later = Transfer {
        created_at: fixture.time,
        amount: Amount(1),
        ..transfer
    };
    assert_eq!(fixture.send_transfer(1, &later).status, Pending);
    let status = extract_results(fixture.execute_operation(2, acceptance))[0].status;
    assert_eq!(status, Unknown(UnknownReason::StaleResolution));
}

#[test]
fn a_payer_has_a_fixed_limit_on_pending_transfers_until_rule_version_4() {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = RuleVersion::V3;
    fixture
        .execute_action(AdminAction::Fund {
            bank: BankId(1),
            amount: build_euros(20_000),
        })
        .unwrap();
    let transfers: Vec<_> = (0..=MAX_PENDING_COUNT as u128)
        .map(|id| Transfer {
            is_two_phase: true,
            ..fixture.build_transfer(id, 2, 1)
        })
        .collect();
    let chunks = transfers.chunks(MAX_REQUEST_TRANSFER_COUNT);
    let results: Vec<_> = chunks
        .flat_map(|chunk| fixture.send_transfers(1, chunk))
        .collect();
    assert_eq!(results[MAX_PENDING_COUNT].status, Rejected(TooManyPending));
    assert_eq!(
        fixture.get_account(1).reserved,
        Amount(MAX_PENDING_COUNT as u64)
    );
    assert_eq!(fixture.send_transfer(3, &transfers[0]).status, Pending);

    fixture.cluster.rule_version = RuleVersion::V4;
    let further = Transfer {
        id: u128::MAX.into(),
        ..transfers[0].clone()
    };
    assert_eq!(fixture.send_transfer(1, &further).status, Pending);
}

#[test]
fn the_end_of_a_reservation_needs_no_stored_record_and_keeps_its_fingerprint_and_retention() {
    for is_tagged in [false, true] {
        let mut fixture = Fixture::new();
        let transfer = Transfer {
            is_two_phase: true,
            reference: "invoice 7".parse().unwrap(),
            ..fixture.build_transfer(1, 2, 5)
        };
        let operation = Operation::Transfers(vec![transfer.clone()]);
        fixture.execute_request(match is_tagged {
            true => fixture.cluster.sign_call(BankId(1), 0, &operation),
            false => (fixture.cluster).sign_request(Submitter::Bank(BankId(1)), &operation),
        });
        let key = build_key(1, 1);
        let first_record = fixture.store.get_newest_record(&key).unwrap();
        let later_copy = Transfer {
            created_at: fixture.time.saturating_add(Duration::from_secs(5 * 3600)),
            ..transfer
        };
        assert_eq!(fixture.send_transfer(1, &later_copy).status, Pending);
        fixture.restart();
        let extended = fixture.store.get_newest_record(&key).unwrap();
        fixture.store.records.remove(&key);
        assert!(extended.retain_until > first_record.retain_until);

        let acceptance = Resolution {
            key,
            decision: Decision::Accept,
            created_at: fixture.time,
        };
        fixture.execute_operation(2, Operation::Resolve(vec![acceptance]));
        let expected = TransferRecord {
            status: Settled,
            height: fixture.ledger.height(),
            ..extended
        };
        assert_eq!(fixture.store.get_newest_record(&key).unwrap(), expected);
    }
}
