//! A guard stops a payment whose id has been rewritten.

use std::time::Duration;

use dimora_types::GuardMode::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

const LACKS_COVER: FirstStatus = FirstStatus::Rejected(RejectReason::InsufficientFunds);

fn build_similar(first_status: FirstStatus) -> TransferStatus {
    CheckConflict(ConflictReason::SimilarId, first_status)
}

/// The guard has the same key in every transfer, and the id as its value.
fn build_guarded(fixture: &Fixture, id: u128, amount: u64, mode: GuardMode) -> Transfer {
    let mut transfer = fixture.build_transfer(id, 2, amount);
    transfer.repeat_checks.guards[1] = Some(Guard::new("17.2", &id, mode));
    transfer
}

fn send_guarded(fixture: &mut Fixture, id: u128, amount: u64, mode: GuardMode) -> TransferResult {
    fixture.send_transfer(1, &build_guarded(fixture, id, amount, mode))
}

#[test]
fn the_mode_decides_which_outcomes_write_a_guard() {
    for (mode, amount, expected) in [
        (AnyOutcome, 10, build_similar(FirstStatus::Settled)),
        (AnyOutcome, 5000, build_similar(LACKS_COVER)),
        (OnSuccess, 10, build_similar(FirstStatus::Settled)),
        (OnSuccess, 5000, Settled),
        (CheckOnly, 10, Settled),
    ] {
        let mut fixture = Fixture::new();
        send_guarded(&mut fixture, 1, amount, mode);
        let status = send_guarded(&mut fixture, 2, 10, CheckOnly).status;
        assert_eq!(status, expected, "{mode:?}, amount {amount}");
    }
}

#[test]
fn a_guard_binds_only_its_payer_and_only_another_value() {
    let mut fixture = Fixture::new();
    let first = build_guarded(&fixture, 1, 10, AnyOutcome);
    let same_value = Transfer {
        id: 2.into(),
        ..first.clone()
    };
    let results = fixture.send_transfers(1, &[first, same_value]);
    assert_eq!(extract_statuses(&results), [Settled; 2]);
    let other_payer = build_guarded(&fixture, 3, 10, AnyOutcome);
    assert_eq!(fixture.send_transfer(3, &other_payer).status, Settled);
}

#[test]
fn a_conflict_outlasts_its_guard_and_is_hidden_from_the_payee() {
    let mut fixture = Fixture::new();
    let first = send_guarded(&mut fixture, 1, 10, AnyOutcome);
    fixture.run_for(ID_WINDOW * 3 / 4);
    let rewritten = build_guarded(&fixture, 2, 10, AnyOutcome);
    let conflict = fixture.send_transfer(1, &rewritten);
    assert_eq!(
        (conflict.status, conflict.height),
        (build_similar(FirstStatus::Settled), first.height)
    );
    let query = Query::Transfer(build_key(1, 2));
    assert_eq!(fixture.execute_query(2, query), Outcome::Transfer(None));

    fixture.run_for(ID_WINDOW / 2);
    fixture.restart();
    assert_eq!(send_guarded(&mut fixture, 3, 10, CheckOnly).status, Settled);
    assert_eq!(fixture.send_transfer(1, &rewritten), conflict);
    assert_eq!(send_guarded(&mut fixture, 2, 7, CheckOnly), conflict);
}

#[test]
fn a_repeat_that_extends_its_id_extends_its_guard() {
    let mut fixture = Fixture::new();
    for _ in 0..4 {
        assert_eq!(send_guarded(&mut fixture, 1, 10, OnSuccess).status, Settled);
        fixture.run_for(ID_WINDOW * 3 / 4);
    }
    fixture.restart();
    let status = send_guarded(&mut fixture, 2, 10, OnSuccess).status;
    assert_eq!(status, build_similar(FirstStatus::Settled));
}

#[test]
fn only_undated_transfers_write_and_read_permanent_guards() {
    for (mode, undated_flags, expected) in [
        (
            AnyOutcome,
            [true, true],
            build_similar(FirstStatus::Settled),
        ),
        (AnyOutcome, [true, false], Settled),
        (AnyOutcome, [false, true], Settled),
        (OnSuccess, [true, true], Settled),
    ] {
        let mut fixture = Fixture::new();
        let statuses = [0, 1].map(|index| {
            fixture.pass_id_windows();
            let mut transfer = build_guarded(&fixture, index as u128, 10, mode);
            transfer.repeat_checks.is_undated = undated_flags[index];
            fixture.send_transfer(1, &transfer).status
        });
        assert_eq!(statuses, [Settled, expected], "{mode:?}, {undated_flags:?}");
    }
}

#[test]
fn a_guard_is_pending_until_its_last_reservation_ends() {
    let rejected = FirstStatus::Rejected(RejectReason::RejectedByPayee);
    for (mode, decision, expected) in [
        (
            OnSuccess,
            Decision::Accept,
            build_similar(FirstStatus::Settled),
        ),
        (OnSuccess, Decision::Reject, Settled),
        (AnyOutcome, Decision::Reject, build_similar(rejected)),
    ] {
        let mut fixture = Fixture::new();
        let reservations = [1, 2].map(|id| Transfer {
            id: id.into(),
            is_two_phase: true,
            ..build_guarded(&fixture, 1, 10, mode)
        });
        fixture.send_transfers(1, &reservations);
        for (id, decision) in [(2, Decision::Reject), (1, decision)] {
            let status = send_guarded(&mut fixture, 10 + id, 10, mode).status;
            assert_eq!(status, build_similar(FirstStatus::Pending));
            fixture.execute_operation(2, fixture.build_resolution(build_key(1, id), decision));
            fixture.restart();
        }
        assert_eq!(send_guarded(&mut fixture, 3, 10, mode).status, expected);
    }
}

/// Returns the first of two transfers, which is pending, and the second, which is in conflict with it.
fn send_pending_conflict(fixture: &mut Fixture, mode: GuardMode) -> [Transfer; 2] {
    let transfers = [1, 2].map(|id| {
        let mut transfer = build_guarded(fixture, id, 10, mode);
        transfer.is_two_phase = true;
        transfer.expires_at = Some(fixture.time.saturating_add(Duration::from_secs(10)));
        transfer.repeat_checks.is_undated = id == 2;
        transfer
    });
    let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
    assert_eq!(statuses, [Pending, build_similar(FirstStatus::Pending)]);
    transfers
}

#[test]
fn a_pending_conflict_takes_the_outcome_of_its_guard_and_never_pays() {
    let rejected = FirstStatus::Rejected;
    for (decision, first_status) in [
        (Some(Decision::Accept), FirstStatus::Settled),
        (
            Some(Decision::Reject),
            rejected(RejectReason::RejectedByPayee),
        ),
        (None, rejected(RejectReason::Expired)),
    ] {
        for mode in [AnyOutcome, OnSuccess] {
            let mut fixture = Fixture::new();
            let [_, mut copy] = send_pending_conflict(&mut fixture, mode);
            if let Some(decision) = decision {
                fixture.execute_operation(2, fixture.build_resolution(build_key(1, 1), decision));
            }
            fixture.run_for(Duration::from_secs(20));
            fixture.restart();
            let query = Query::Transfers(vec![build_key(1, 2), build_key(3, 2)]);
            let nonce = [0; 16];
            let outcome = fixture.execute_operation(1, Operation::Query { nonce, query });
            let Outcome::Records(records, accounts) = outcome else {
                panic!("{outcome:?}");
            };
            assert_eq!(accounts, fixture.ledger.get_accounts(BankId(1)));
            let expected = build_similar(first_status);
            let statuses = records.iter().map(|it| it.map(|it| it.status));
            assert_eq!(Vec::from_iter(statuses), [Some(expected), None]);
            let balances = fixture.get_balances();
            // The second repeat gets its answer from the marker.
            for _ in 0..2 {
                (copy.created_at, copy.expires_at) = (fixture.time, None);
                assert_eq!(fixture.send_transfer(1, &copy).status, expected);
                fixture.pass_id_windows();
            }
            assert_eq!(fixture.get_balances(), balances);
        }
    }
}

#[test]
fn a_pending_conflict_takes_no_outcome_from_a_later_writer_of_its_released_guard() {
    let mut fixture = Fixture::new();
    let [_, copy] = send_pending_conflict(&mut fixture, OnSuccess);
    let rejection = fixture.build_resolution(build_key(1, 1), Decision::Reject);
    fixture.execute_operation(2, rejection);
    let later = build_guarded(&fixture, 3, 10, OnSuccess);
    assert_eq!(fixture.send_transfer(1, &later).status, Settled);
    fixture.restart();
    let expected = build_similar(FirstStatus::Rejected(RejectReason::RejectedByPayee));
    assert_eq!(fixture.send_transfer(1, &copy).status, expected);
}

#[test]
#[should_panic(expected = "the conflict stays pending after its first transfer has settled")]
fn a_conflict_settles_if_its_guard_was_released_and_written_again_in_one_block() {
    let mut fixture = Fixture::new();
    let [earlier, first, copy] = [1, 2, 3].map(|id| Transfer {
        is_two_phase: true,
        ..build_guarded(&fixture, id, 10, OnSuccess)
    });
    assert_eq!(fixture.send_transfer(1, &earlier).status, Pending);
    let rejection = fixture.build_resolution(build_key(1, 1), Decision::Reject);
    let operations = [
        (2, rejection),
        (1, Operation::Transfers(vec![first.clone()])),
    ];
    let requests = operations.map(|(bank, operation)| {
        (fixture.cluster).sign_request(Submitter::Bank(BankId(bank)), &operation)
    });
    let results = extract_results(fixture.execute_block(requests.into()).remove(1));
    assert_eq!(extract_statuses(&results), [Pending]);
    let status = fixture.send_transfer(1, &copy).status;
    assert_eq!(status, build_similar(FirstStatus::Pending));
    let acceptance = fixture.build_resolution(build_key(1, 2), Decision::Accept);
    fixture.execute_operation(2, acceptance);
    assert_eq!(fixture.send_transfer(1, &first).status, Settled);
    assert_eq!(
        fixture.send_transfer(1, &copy).status,
        build_similar(FirstStatus::Settled),
        "the conflict stays pending after its first transfer has settled"
    );
}

#[test]
fn a_conflict_that_outlasts_a_settled_guard_never_reads_as_rejected() {
    let mut fixture = Fixture::new();
    let [_, mut copy] = send_pending_conflict(&mut fixture, OnSuccess);
    copy.created_at = fixture.time.saturating_add(ID_WINDOW * 9);
    fixture.send_transfer(1, &copy);
    let acceptance = fixture.build_resolution(build_key(1, 1), Decision::Accept);
    fixture.execute_operation(2, acceptance);
    fixture.run_for(ID_WINDOW * 3);
    let other = Transfer {
        is_two_phase: true,
        ..build_guarded(&fixture, 3, 10, OnSuccess)
    };
    assert_eq!(fixture.send_transfer(1, &other).status, Pending);
    fixture.execute_operation(
        2,
        fixture.build_resolution(build_key(1, 3), Decision::Reject),
    );
    let status = fixture.send_transfer(1, &copy).status;
    assert_eq!(status, build_similar(FirstStatus::Pending));
}

#[test]
fn a_conflict_of_a_member_fails_its_chain() {
    let failed = RejectReason::LinkedTransferFailed;
    for (is_inside_chain, first_status) in [
        (false, FirstStatus::Settled),
        (true, FirstStatus::Rejected(failed)),
    ] {
        let mut fixture = Fixture::new();
        let mut first = build_guarded(&fixture, 1, 10, AnyOutcome);
        if !is_inside_chain {
            fixture.send_transfer(1, &first);
            first = fixture.build_transfer(3, 2, 10);
        }
        first.is_linked = true;
        let balances = fixture.get_balances();
        let results =
            fixture.send_transfers(1, &[first, build_guarded(&fixture, 2, 10, AnyOutcome)]);
        assert_eq!(
            extract_statuses(&results),
            [Rejected(failed), build_similar(first_status)]
        );
        assert_eq!(fixture.get_balances(), balances);
    }
}
