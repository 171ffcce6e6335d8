//! An undated id is never forgotten.

use dimora_ledger::MarkerUsage;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

const DATE_REQUIRED: TransferStatus = Unknown(UnknownReason::DateRequired);

fn build_reuse(first_status: FirstStatus) -> TransferStatus {
    CheckConflict(ConflictReason::IdReused, first_status)
}

fn send_undated(fixture: &mut Fixture, payer: u32, id: u128, amount: u64) -> TransferResult {
    fixture.send_transfer(payer, &fixture.build_undated_transfer(id, 4, amount))
}

fn query_status(fixture: &mut Fixture, bank: u32, id: u128) -> Option<TransferStatus> {
    let query = Query::Transfer(build_key(1, id));
    match fixture.execute_call(
        bank,
        Operation::Query {
            nonce: [0; 16],
            query,
        },
    ) {
        Outcome::Transfer(record) => record.map(|record| record.status),
        outcome => panic!("expected a record, got {outcome:?}"),
    }
}

#[test]
fn an_undated_repeat_is_a_duplicate_in_the_window_and_a_conflict_after_it() {
    let lacks_cover = FirstStatus::Rejected(RejectReason::InsufficientFunds);
    for (amount, first_status) in [(10, FirstStatus::Settled), (5000, lacks_cover)] {
        let mut fixture = Fixture::new();
        let transfer = fixture.build_undated_transfer(1, 4, amount);
        let first = fixture.send_transfer(1, &transfer);
        let balances = fixture.get_balances();
        let repeat = send_undated(&mut fixture, 1, 1, amount);
        assert_eq!(
            (repeat.status, repeat.is_duplicate),
            (first_status.into(), true)
        );

        fixture.pass_id_windows();
        let expected = TransferResult {
            status: build_reuse(first_status),
            is_duplicate: true,
            ..first
        };
        assert_eq!(send_undated(&mut fixture, 1, 1, amount), expected);
        assert_eq!(send_undated(&mut fixture, 1, 1, 7), expected);
        assert_eq!(fixture.send_transfer(1, &transfer), expected);
        assert_eq!(fixture.get_balances(), balances);
        assert_eq!(fixture.ledger.get_marker_usage().count, 1);
    }
}

#[test]
fn a_date_makes_a_reused_id_a_new_payment_and_the_marker_keeps_the_first() {
    let mut fixture = Fixture::new();
    let first = send_undated(&mut fixture, 1, 1, 10);
    assert_eq!(send_undated(&mut fixture, 2, 1, 10).status, Settled);
    fixture.pass_id_windows();
    let dated = fixture.send_transfer(1, &fixture.build_transfer(1, 4, 10));
    assert_eq!((dated.status, dated.is_duplicate), (Settled, false));
    fixture.pass_id_windows();
    assert_eq!(send_undated(&mut fixture, 1, 1, 10).height, first.height);
    assert_eq!(
        fixture.get_account(1).balance,
        Balance(OPENING_BALANCE - 20)
    );
}

#[test]
fn an_undated_repeat_learns_if_either_use_of_its_id_has_settled() {
    for is_first_settled in [true, false] {
        let mut fixture = Fixture::new();
        for (is_undated, is_settled) in [(true, is_first_settled), (false, !is_first_settled)] {
            let bank = BankId(4);
            let action = if is_settled {
                AdminAction::ResumeBank { bank }
            } else {
                AdminAction::SuspendBank { bank }
            };
            fixture.pass_id_windows();
            fixture.execute_action(action).unwrap();
            let mut transfer = fixture.build_transfer(1, 4, 10);
            transfer.repeat_checks.is_undated = is_undated;
            assert_eq!(
                fixture.send_transfer(1, &transfer).status == Settled,
                is_settled
            );
        }
        for is_after_window in [false, false, true] {
            if is_after_window {
                fixture.pass_id_windows();
            }
            let status = send_undated(&mut fixture, 1, 1, 10).status;
            assert_eq!(
                status,
                build_reuse(FirstStatus::Settled),
                "{is_first_settled}"
            );
        }
    }
}

#[test]
fn an_undated_repeat_makes_an_outcome_from_before_the_upgrade_permanent() {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = RuleVersion::V3;
    let transfers = [1, 2].map(|id| fixture.build_transfer(id, 4, 10));
    fixture.send_transfers(1, &transfers);
    let undated = Operation::Transfers(vec![fixture.build_undated_transfer(3, 4, 10)]);
    let refusal = Outcome::Failed(RequestFailure::NotPermitted);
    assert_eq!(fixture.execute_operation(1, undated), refusal);

    fixture.cluster.rule_version = RuleVersion::V4;
    assert_eq!(send_undated(&mut fixture, 1, 1, 10).status, Settled);
    let conflict = Conflict(FirstStatus::Settled);
    assert_eq!(send_undated(&mut fixture, 1, 2, 11).status, conflict);
    fixture.pass_id_windows();
    for id in [1, 2] {
        let status = send_undated(&mut fixture, 1, id, 10).status;
        assert_eq!(status, build_reuse(FirstStatus::Settled));
    }
}

#[test]
fn the_marker_of_a_reservation_has_the_status_in_which_it_ends() {
    let expired = FirstStatus::Rejected(RejectReason::Expired);
    for (is_first_undated, is_accepted) in [(true, true), (true, false), (false, true)] {
        let mut fixture = Fixture::new();
        let mut transfer = fixture.build_transfer(1, 4, 10);
        transfer.is_two_phase = true;
        for is_undated in [is_first_undated, true] {
            transfer.repeat_checks.is_undated = is_undated;
            assert_eq!(fixture.send_transfer(1, &transfer).status, Pending);
        }
        fixture.restart();
        if is_accepted {
            let acceptance = fixture.build_resolution(build_key(1, 1), Decision::Accept);
            fixture.execute_operation(4, acceptance);
        }
        fixture.pass_id_windows();
        let expected = if is_accepted {
            FirstStatus::Settled
        } else {
            expired
        };
        assert_eq!(
            send_undated(&mut fixture, 1, 1, 10).status,
            build_reuse(expected)
        );
    }
}

#[test]
fn only_the_payer_reads_a_marker_and_never_as_settled() {
    let mut fixture = Fixture::new();
    send_undated(&mut fixture, 1, 1, 10);
    assert_eq!(query_status(&mut fixture, 1, 1), Some(Settled));
    fixture.pass_id_windows();
    let expected = build_reuse(FirstStatus::Settled);
    assert_eq!(query_status(&mut fixture, 1, 1), Some(expected));
    assert_eq!(query_status(&mut fixture, 4, 1), None);
    assert_eq!(query_status(&mut fixture, 1, 2), None);
}

#[test]
fn past_the_limit_each_payer_has_an_equal_share_until_the_operators_raise_it() {
    let mut fixture = Fixture::new();
    let set_limit = |limit| AdminAction::SetMarkerLimit { limit };
    fixture.execute_action(set_limit(8)).unwrap();
    let count_settled = |fixture: &mut Fixture, payer| {
        let statuses = (0..20).map(|id| send_undated(fixture, payer, id, 1).status);
        statuses
            .take_while(|status| *status != DATE_REQUIRED)
            .count()
    };
    assert_eq!(
        [1, 2, 3].map(|payer| count_settled(&mut fixture, payer)),
        [8, 2, 2]
    );
    fixture.restart();
    assert_eq!(
        fixture.ledger.get_marker_usage(),
        MarkerUsage {
            count: 12,
            limit: 8
        }
    );

    // The answer decides nothing, so the id can still be paid once.
    let dated = fixture.send_transfer(1, &fixture.build_transfer(8, 4, 1));
    assert_eq!((dated.status, dated.is_duplicate), (Settled, false));
    assert!(send_undated(&mut fixture, 1, 8, 1).is_duplicate);
    assert_eq!(send_undated(&mut fixture, 2, 2, 1).status, DATE_REQUIRED);
    fixture.execute_action(set_limit(100)).unwrap();
    assert_eq!(send_undated(&mut fixture, 2, 2, 1).status, Settled);
}

#[test]
fn a_chain_that_crosses_the_limit_executes_whole() {
    let mut fixture = Fixture::new();
    (fixture.execute_action(AdminAction::SetMarkerLimit { limit: 1 })).unwrap();
    let chain = [1, 2, 3].map(|id| Transfer {
        is_linked: id < 3,
        ..fixture.build_undated_transfer(id, 4, 1)
    });
    assert_eq!(
        extract_statuses(&fixture.send_transfers(1, &chain)),
        [Settled; 3]
    );
    assert_eq!(send_undated(&mut fixture, 1, 4, 1).status, DATE_REQUIRED);
}

#[test]
fn a_suspended_bank_writes_no_more_markers_than_records() {
    let mut fixture = Fixture::new();
    (fixture.execute_action(AdminAction::SuspendBank { bank: BankId(1) })).unwrap();
    for start in [0, 8000, 16_000] {
        let ids = start..start + 8000;
        let transfers: Vec<_> = ids
            .map(|id| fixture.build_undated_transfer(id, 4, 1))
            .collect();
        fixture.send_transfers(1, &transfers);
    }
    let limit = dimora_ledger::MAX_RESTRICTED_RECORD_COUNT.into();
    assert_eq!(fixture.ledger.get_marker_usage().count, limit);
}
