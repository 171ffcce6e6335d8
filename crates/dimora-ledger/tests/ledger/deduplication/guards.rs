//! A guard stops a payment whose id has been rewritten.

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
