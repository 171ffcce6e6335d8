//! What one bank can make the ledger do without paying.

use std::ops::Range;
use std::time::Duration;

use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_ledger::*;
use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::UnknownReason::*;
use dimora_types::*;

use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);
const RECORD_COUNT: u128 = MAX_RESTRICTED_RECORD_COUNT as u128;

/// Sends `template` under each of `ids`, and returns the last status.
fn send_copies(
    fixture: &mut Fixture,
    payer: u32,
    ids: Range<u128>,
    template: &Transfer,
) -> TransferStatus {
    let transfers: Vec<_> = ids
        .map(|id| Transfer {
            id: id.into(),
            ..template.clone()
        })
        .collect();
    let requests = transfers.chunks(MAX_REQUEST_TRANSFER_COUNT);
    let results: Vec<_> = requests
        .flat_map(|chunk| fixture.send_transfers(payer, chunk))
        .collect();
    results.last().unwrap().status
}

fn build_short_reservation(fixture: &Fixture, payee: u32) -> Transfer {
    Transfer {
        is_two_phase: true,
        expires_at: Some(fixture.time.saturating_add(SECOND)),
        ..fixture.build_transfer(0, payee, 1)
    }
}

fn count_releases(fixture: &Fixture, bank: u32) -> usize {
    let entries = fixture.get_entries(bank).iter();
    entries
        .filter(|entry| entry.kind == EntryKind::Release)
        .count()
}

/// Bank 1 has `count` reservations for bank 2, and bank 3 has one that expires just after them.
fn reserve_many(count: usize) -> Fixture {
    let mut fixture = Fixture::new();
    fixture
        .execute_action(AdminAction::Fund {
            bank: BankId(1),
            amount: build_euros(100_000),
        })
        .unwrap();
    let reservation = build_short_reservation(&fixture, 2);
    assert_eq!(
        send_copies(&mut fixture, 1, 0..count as u128, &reservation),
        Pending
    );
    fixture.advance_time(SECOND / 2);
    fixture.send_transfer(3, &build_short_reservation(&fixture, 4));
    fixture.advance_time(SECOND);
    fixture
}

#[test]
fn a_block_expires_a_bounded_number_and_payers_take_turns() {
    let count = 3 * MAX_BLOCK_EXPIRY_COUNT;
    let mut fixture = reserve_many(count);
    fixture.execute_block(Vec::new());
    assert_eq!(count_releases(&fixture, 3), 1);
    assert_eq!(count_releases(&fixture, 1), MAX_BLOCK_EXPIRY_COUNT - 1);
    fixture.restart();
    fixture.run_for(SECOND * 20);
    assert_eq!(count_releases(&fixture, 1), count);
    assert_eq!(fixture.get_account(1).reserved, Amount::ZERO);
}

#[test]
fn a_block_expires_fewer_reservations_if_they_have_guards() {
    let mut fixture = Fixture::new();
    let mut reservation = build_short_reservation(&fixture, 2);
    reservation.repeat_checks.guards[0] = Some(Guard::new("key", "value", GuardMode::OnSuccess));
    assert_eq!(send_copies(&mut fixture, 1, 0..1000, &reservation), Pending);
    fixture.advance_time(SECOND);
    fixture.execute_block(Vec::new());
    let expired_count = MAX_BLOCK_EXPIRY_COUNT.div_ceil(1 + dimora_ledger::EXPIRY_LOOKUP_WEIGHT);
    assert_eq!(count_releases(&fixture, 1), expired_count);
}

/// Bank 1 has reserved its whole balance in 1,000 parts, each with a guard of its own in `mode`.
fn reserve_balance(mode: GuardMode, rule_version: RuleVersion) -> (Fixture, Vec<Transfer>) {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = rule_version;
    let build_reservation = |id: u128| {
        let mut reservation = build_short_reservation(&fixture, 2);
        reservation.id = id.into();
        reservation.repeat_checks.guards[0] = Some(Guard::new(&id, "first", mode));
        reservation
    };
    let reservations: Vec<_> = (0..1000).map(build_reservation).collect();
    assert_eq!(
        extract_statuses(&fixture.send_transfers(1, &reservations)),
        [Pending; 1000]
    );
    (fixture, reservations)
}

#[test]
fn an_expired_reservation_holds_no_cover_before_its_release() {
    for (rule_version, expected) in [
        (RuleVersion::V4, Rejected(InsufficientFunds)),
        (RuleVersion::V5, Settled),
    ] {
        let (mut fixture, _) = reserve_balance(GuardMode::OnSuccess, rule_version);
        fixture.advance_time(SECOND);
        let payment = fixture.build_transfer(5000, 3, 1000);
        assert_eq!(fixture.send_transfer(1, &payment).status, expected);
        assert!(count_releases(&fixture, 1) < 500);
        fixture.restart();
        fixture.run_for(SECOND * 60);
        assert_eq!(count_releases(&fixture, 1), 1000);
        assert_eq!(fixture.get_account(1).reserved, Amount::ZERO);
    }
}

#[test]
fn a_fall_of_time_keeps_the_backlog_expired_and_a_new_reservation_pending() {
    let (mut fixture, reservations) = reserve_balance(GuardMode::OnSuccess, RuleVersion::V5);
    fixture.advance_time(SECOND * 600);
    fixture.execute_block(Vec::new());
    fixture.time = START_TIME;
    // It has the expiry of the backlog, whose cover it takes.
    let reservation = Transfer {
        id: 5000.into(),
        amount: Amount(1000),
        ..build_short_reservation(&fixture, 2)
    };
    assert_eq!(fixture.send_transfer(1, &reservation).status, Pending);
    assert_eq!(fixture.ledger.time(), START_TIME);
    fixture.restart();
    assert!(count_releases(&fixture, 1) < 500);
    assert_eq!(
        fixture.send_transfer(1, &reservations[999]).status,
        Rejected(Expired)
    );
    for _ in 0..3 {
        fixture.execute_block(Vec::new());
        fixture.restart();
    }
    assert_eq!(count_releases(&fixture, 1), 1000);
    assert_eq!(fixture.get_account(1).reserved, Amount(1000));
}

#[test]
fn the_backlog_of_rule_version_4_holds_no_cover_after_the_upgrade() {
    let (mut fixture, _) = reserve_balance(GuardMode::OnSuccess, RuleVersion::V4);
    fixture.advance_time(SECOND);
    fixture.execute_block(Vec::new());
    fixture.cluster.rule_version = RuleVersion::V5;
    let withdrawal = AdminAction::Withdraw {
        bank: BankId(1),
        amount: build_euros(1000),
    };
    fixture.execute_action(withdrawal).unwrap();
    assert!(count_releases(&fixture, 1) < 1000);
}

#[test]
fn an_expired_reservation_holds_no_guard_before_its_release() {
    let conflict = CheckConflict(ConflictReason::SimilarId, FirstStatus::Rejected(Expired));
    let paid = CheckConflict(ConflictReason::SimilarId, FirstStatus::Settled);
    for (mode, statuses) in [
        (GuardMode::OnSuccess, [Settled, paid]),
        (GuardMode::AnyOutcome, [conflict; 2]),
    ] {
        let (mut fixture, _) = reserve_balance(mode, RuleVersion::CURRENT);
        fixture.advance_time(SECOND);
        // The second payment follows the release, which must not void the guard of the first.
        for (id, expected) in [5000, 5001].into_iter().zip(statuses) {
            let mut payment = fixture.build_transfer(id, 2, 1);
            payment.repeat_checks.guards[0] = Some(Guard::new(&999_u128, &id, mode));
            assert_eq!(
                fixture.send_transfer(1, &payment).status,
                expected,
                "{mode:?}"
            );
            fixture.restart();
            fixture.run_for(SECOND * 60);
        }
    }
}

#[test]
fn a_reservation_that_has_freed_its_cover_cannot_settle_when_time_falls() {
    let (mut fixture, reservations) = reserve_balance(GuardMode::OnSuccess, RuleVersion::CURRENT);
    let true_time = fixture.time;
    fixture.advance_time(SECOND * 3600);
    let payment = fixture.build_transfer(5000, 3, 1000);
    assert_eq!(fixture.send_transfer(1, &payment).status, Settled);
    fixture.restart();
    fixture.time = true_time;
    let key = TransferKey {
        payer: BankId(1),
        id: reservations[999].id,
    };
    let outcome = fixture.execute_operation(2, fixture.build_resolution(key, Decision::Accept));
    assert_eq!(fixture.ledger.time(), true_time);
    assert_eq!(extract_results(outcome)[0].status, Rejected(Expired));
}

#[test]
fn new_reservations_release_a_large_backlog_at_their_own_rate() {
    let mut fixture = reserve_many(MAX_UNRELEASED_COUNT + 3 * MAX_REQUEST_TRANSFER_COUNT);
    fixture.execute_block(Vec::new());
    let (earlier_count, reservation) = (
        fixture.ledger.count_pending_transfers(),
        build_short_reservation(&fixture, 3),
    );
    assert_eq!(
        send_copies(&mut fixture, 1, 100_000..108_000, &reservation),
        Pending
    );
    assert_eq!(fixture.get_account(1).reserved, Amount(8000));
    assert_eq!(
        fixture.ledger.count_pending_transfers(),
        earlier_count - MAX_BLOCK_EXPIRY_COUNT
    );
}

#[test]
fn an_overdue_reservation_is_expired_for_whoever_asks() {
    let count = 3 * MAX_BLOCK_EXPIRY_COUNT as u128;
    let mut fixture = reserve_many(count as usize);
    let acceptance = Resolution {
        key: build_key(1, count - 1),
        decision: Decision::Accept,
        created_at: fixture.time,
    };
    let resend = Transfer {
        id: (count - 2).into(),
        ..build_short_reservation(&fixture, 2)
    };
    let read = |id| Operation::Query {
        nonce: [0; 16],
        query: Query::Transfer(build_key(1, id)),
    };
    let operations = [
        (2, Operation::Resolve(vec![acceptance])),
        (1, Operation::Transfers(vec![resend])),
        (1, read(count - 3)),
        (2, read(count - 4)),
    ];
    let requests = operations.map(|(bank, operation)| {
        fixture
            .cluster
            .sign_request(Submitter::Bank(BankId(bank)), &operation)
    });
    for outcome in fixture.execute_block(requests.to_vec()) {
        let status = match outcome {
            Outcome::Transfer(record) => record.unwrap().status,
            outcome => extract_results(outcome)[0].status,
        };
        assert_eq!(status, Rejected(Expired));
    }
    assert_eq!(fixture.get_account(2).balance.0, OPENING_BALANCE);
}

#[test]
fn many_expiries_stop_reservations_for_that_payee_until_the_period_ends() {
    let mut fixture = reserve_many(MAX_PERIOD_EXPIRY_COUNT as usize);
    fixture.run_for(SECOND * 20);
    fixture.restart();
    let mut ids = 100_000..;
    let mut reserve = |fixture: &mut Fixture, payer, payee| {
        let transfer = Transfer {
            id: ids.next().unwrap().into(),
            ..build_short_reservation(fixture, payee)
        };
        fixture.send_transfer(payer, &transfer).status
    };
    assert_eq!(reserve(&mut fixture, 1, 2), Rejected(TooManyExpired));
    assert_eq!(
        [reserve(&mut fixture, 1, 3), reserve(&mut fixture, 3, 2)],
        [Pending; 2]
    );
    fixture.run_for(EXPIRY_PERIOD);
    assert_eq!(reserve(&mut fixture, 1, 2), Pending);
}

#[test]
fn a_suspended_bank_writes_a_bounded_number_of_records_and_no_replay_pays() {
    let (mut fixture, bank) = (Fixture::new(), BankId(1));
    fixture
        .execute_action(AdminAction::SuspendBank { bank })
        .unwrap();
    let template = fixture.build_transfer(RECORD_COUNT, 2, 1);
    assert_eq!(
        send_copies(&mut fixture, 1, 0..RECORD_COUNT, &template),
        Rejected(PayerSuspended)
    );
    let log_end = |fixture: &Fixture| {
        (
            fixture.ledger.id_log().open_page_number(),
            fixture.ledger.id_log().open_page().len(),
        )
    };
    let expected_end = log_end(&fixture);
    assert_eq!(
        fixture.send_transfer(1, &template).status,
        Unknown(RecordLimit)
    );
    fixture.advance_time(SECOND);
    let later = fixture.build_transfer(0, 2, 1);
    assert_eq!(
        send_copies(&mut fixture, 1, 0..100, &later),
        Rejected(PayerSuspended)
    );
    assert_eq!(log_end(&fixture), expected_end);

    fixture
        .execute_action(AdminAction::ResumeBank { bank })
        .unwrap();
    fixture.restart();
    assert_eq!(
        fixture.send_transfer(1, &template).status,
        Unknown(RecordLimit)
    );
    fixture.advance_time(SECOND);
    assert_eq!(
        fixture
            .send_transfer(1, &fixture.build_transfer(RECORD_COUNT, 2, 1))
            .status,
        Settled
    );
}

/// Bank 1 passes its record limit while it is suspended, sends an id with each of `leads` and one without a
/// lead, and is resumed. Returns the transfers with a lead, and their statuses.
fn send_ahead_while_suspended(
    fixture: &mut Fixture,
    leads: &[Duration],
) -> Vec<(Transfer, TransferStatus)> {
    let bank = BankId(1);
    fixture
        .execute_action(AdminAction::SuspendBank { bank })
        .unwrap();
    let template = fixture.build_transfer(0, 2, 1);
    assert_eq!(
        send_copies(fixture, 1, 0..RECORD_COUNT + 1, &template),
        Unknown(RecordLimit)
    );
    let send_ahead = |(id, lead): (u128, &Duration)| {
        let transfer = Transfer {
            created_at: fixture.time.saturating_add(*lead),
            ..fixture.build_transfer(id, 2, 1)
        };
        let status = fixture.send_transfer(1, &transfer).status;
        (transfer, status)
    };
    let results = (100_000..).zip(leads).map(send_ahead).collect();
    assert_eq!(fixture.store.records.len() as u128, RECORD_COUNT);
    fixture
        .execute_action(AdminAction::ResumeBank { bank })
        .unwrap();
    fixture.restart();
    results
}

#[test]
fn times_that_a_suspended_bank_has_sent_ahead_do_not_close_the_present_and_no_replay_pays() {
    let mut fixture = Fixture::new();
    let leads = [ID_WINDOW / 2, ID_WINDOW * 5, MAX_RECORDED_LEAD * 2];
    let sent = send_ahead_while_suspended(&mut fixture, &leads);
    assert!(
        sent.iter()
            .map(|it| it.1)
            .eq([CreatedInFuture, CreatedInFuture, RecordLimit].map(Unknown))
    );
    fixture.advance_time(SECOND);
    for (transfer, _) in &sent {
        let corrected = Transfer {
            created_at: fixture.time,
            ..transfer.clone()
        };
        assert_eq!(fixture.send_transfer(1, &corrected).status, Settled);
    }
    // Each replay comes at the last moment at which it could execute.
    for ((transfer, _), expected) in sent.iter().zip([Settled, Settled, Unknown(RecordLimit)]) {
        fixture.run_for(
            transfer
                .created_at
                .saturating_add(ID_WINDOW)
                .duration_since(fixture.time),
        );
        fixture.restart();
        assert_eq!(fixture.send_transfer(1, transfer).status, expected);
    }
    assert_eq!(fixture.get_account(1).balance.0, OPENING_BALANCE - 3);
}

#[test]
fn a_key_change_keeps_the_retention_that_created_in_future_has_promised() {
    let mut fixture = Fixture::new();
    let (transfer, _) = send_ahead_while_suspended(&mut fixture, &[ID_WINDOW * 5]).remove(0);
    let (bank, key) = (BankId(1), derive_test_key(Submitter::Bank(BankId(99))));
    let public_key = key.public_key();
    (fixture.execute_action(AdminAction::SetBankKey { bank, public_key })).unwrap();
    let send_under_new_key = |fixture: &mut Fixture, created_at| {
        let operation = Operation::Transfers(vec![Transfer {
            created_at,
            ..transfer.clone()
        }]);
        let cluster_id = fixture.cluster.file.cluster_id();
        let request = SignedRequest::sign(cluster_id, Submitter::Bank(bank), &key, &operation);
        extract_results(fixture.execute_request(request.unwrap().into()))[0]
    };
    let now = fixture.time;
    assert_eq!(send_under_new_key(&mut fixture, now).status, Settled);
    fixture.run_for(transfer.created_at.duration_since(now));
    assert!(send_under_new_key(&mut fixture, transfer.created_at).is_duplicate);
}

#[test]
#[should_panic(expected = "the bank is blocked")]
fn times_that_a_bank_has_sent_days_ahead_do_not_block_it_when_they_arrive() {
    let mut fixture = Fixture::new();
    send_ahead_while_suspended(&mut fixture, &[2, 4].map(|count| MAX_RECORDED_LEAD * count));
    fixture.advance_time(MAX_RECORDED_LEAD * 3);
    let status = fixture
        .send_transfer(1, &fixture.build_transfer(200_000, 2, 1))
        .status;
    assert!(status == Settled, "the bank is blocked: {status:?}");
}

#[test]
fn ids_that_are_dated_far_ahead_are_bounded_and_no_replay_pays() {
    let mut fixture = Fixture::new();
    let corrected = fixture.build_transfer(RECORD_COUNT, 2, 1);
    let future = Transfer {
        created_at: fixture.time.saturating_add(MAX_RECORDED_LEAD * 2),
        ..corrected.clone()
    };
    assert_eq!(
        send_copies(&mut fixture, 1, 0..RECORD_COUNT, &future),
        Unknown(CreatedInFuture)
    );
    // Only an id that is retained gets `created_in_future`.
    for (numbers, reason) in [
        (RECORD_COUNT..RECORD_COUNT + 100, RecordLimit),
        (0..100, CreatedInFuture),
    ] {
        assert_eq!(
            send_copies(&mut fixture, 1, numbers, &future),
            Unknown(reason)
        );
    }
    assert_eq!(fixture.store.records.len() as u128, RECORD_COUNT);
    assert_eq!(fixture.send_transfer(1, &corrected).status, Settled);
    fixture.run_for(ID_WINDOW * 2);
    fixture.time = future.created_at;
    assert_eq!(
        fixture.send_transfer(1, &future).status,
        Unknown(RecordLimit)
    );

    // No request under the old key can be replayed, so a new key may use those times.
    let (bank, key) = (BankId(1), derive_test_key(Submitter::Bank(BankId(99))));
    fixture
        .execute_action(AdminAction::SetBankKey {
            bank,
            public_key: key.public_key(),
        })
        .unwrap();
    let operation = Operation::Transfers(vec![fixture.build_transfer(u128::MAX, 2, 1)]);
    let request = SignedRequest::sign(
        fixture.cluster.file.cluster_id(),
        Submitter::Bank(bank),
        &key,
        &operation,
    );
    assert_eq!(
        extract_results(fixture.execute_request(request.unwrap().into()))[0].status,
        Settled
    );
}

#[test]
fn at_the_global_limit_each_payer_keeps_an_equal_share_of_the_reservations() {
    const BANK_COUNT: u32 = 512;
    let mut fixture = Fixture::with_spec(TestCluster::build_spec(4, BANK_COUNT));
    let reservation = build_short_reservation(&fixture, BANK_COUNT);
    let mut reserve = |payer, ids: Range<u128>| {
        let transfers = ids.map(|id| Transfer {
            id: id.into(),
            ..reservation.clone()
        });
        let operation = Operation::Transfers(transfers.collect());
        let cluster = &fixture.cluster;
        let request = cluster.sign_request(Submitter::Bank(BankId(payer)), &operation);
        let block = cluster.build_block(fixture.last_block.as_ref(), fixture.time, vec![request]);
        // Every id is new, so no block needs the store of an earlier one.
        let outcomes = (fixture.ledger).execute_block(&mut MemoryStore::default(), &block);
        fixture.last_block = Some(block);
        extract_statuses(&extract_results(outcomes.unwrap().remove(0)))
    };
    let request_size = MAX_REQUEST_TRANSFER_COUNT as u128;
    let full_payer_count = (SHARED_PENDING_COUNT / MAX_PENDING_COUNT) as u32;
    for payer in 1..=full_payer_count {
        for start in (0..MAX_PENDING_COUNT as u128).step_by(MAX_REQUEST_TRANSFER_COUNT) {
            let statuses = reserve(payer, start..start + request_size);
            assert_eq!(statuses.last(), Some(&Pending));
        }
    }
    let share = SHARED_PENDING_COUNT / BANK_COUNT as usize;
    let expected = [vec![Pending; share], vec![Rejected(TooManyPending)]].concat();
    for payer in [full_payer_count + 1, full_payer_count + 2] {
        assert_eq!(reserve(payer, 0..share as u128 + 1), expected);
    }
    fixture.ledger.check_invariants().unwrap();
}

/// The operator's guide sizes a node's memory for 450 MiB per million reservations.
#[test]
#[should_panic(expected = "exceeds the sizing")]
fn the_largest_reservations_fit_the_sizing_of_a_node() {
    let mut fixture = Fixture::new();
    let reservation = Transfer {
        reference: "\u{10ffff}".repeat(140).parse().unwrap(),
        ..build_short_reservation(&fixture, 2)
    };
    fixture.execute_block(Vec::new());
    let empty_bytes = fixture.ledger.encode_snapshot().len();
    assert_eq!(send_copies(&mut fixture, 1, 0..1000, &reservation), Pending);
    let million_bytes = (fixture.ledger.encode_snapshot().len() - empty_bytes) * 1000;
    assert!(
        million_bytes <= 450 << 20,
        "{million_bytes} bytes per million exceeds the sizing"
    );
}

/// Returns a transfer of bank 1 whose creation time is closed.
fn close_creation_time(fixture: &mut Fixture) -> Transfer {
    let bank = BankId(1);
    (fixture.execute_action(AdminAction::SuspendBank { bank })).unwrap();
    let closed = fixture.build_transfer(RECORD_COUNT, 2, 1);
    send_copies(fixture, 1, 0..RECORD_COUNT, &closed);
    fixture.send_transfer(1, &closed);
    (fixture.execute_action(AdminAction::ResumeBank { bank })).unwrap();
    fixture.advance_time(SECOND);
    closed
}

#[test]
fn a_closed_time_defers_no_conflict_with_a_guard() {
    let mut fixture = Fixture::new();
    let closed = close_creation_time(&mut fixture);
    let [first, copy] = [1, 2].map(|index| {
        let mut transfer = fixture.build_transfer(RECORD_COUNT + index, 2, 1);
        transfer.repeat_checks.guards[0] = Some(Guard::new("17.2", &index, GuardMode::OnSuccess));
        transfer
    });
    let similar = CheckConflict(ConflictReason::SimilarId, FirstStatus::Settled);
    let closed_copy = Transfer {
        repeat_checks: copy.repeat_checks,
        ..closed.clone()
    };
    assert_eq!(
        extract_statuses(&fixture.send_transfers(1, &[first, closed, copy, closed_copy])),
        [Settled, Unknown(RecordLimit), similar, similar]
    );
}

#[test]
fn the_keys_of_a_full_request_with_four_guards_can_be_sent_to_the_peers() {
    let fixture = Fixture::new();
    let transfers = (0..MAX_REQUEST_TRANSFER_COUNT as u128).map(|index| {
        let guard = |name| Some(Guard::new(name, &index, GuardMode::OnSuccess));
        let mut transfer = fixture.build_transfer(index + 1, 2, 1);
        transfer.repeat_checks.guards = ["a", "b"].map(guard);
        transfer.repeat_checks.extra_guards = ["c", "d"].map(guard);
        transfer
    });
    let operation = Operation::Transfers(transfers.collect());
    let request = TestCluster::new(4, 2).sign_call(BankId(1), 0, &operation);
    let keys: RequestKeys = decode(&encode(&list_request_keys(&request))).unwrap();
    assert_eq!(keys.window_keys.len(), 5 * MAX_REQUEST_TRANSFER_COUNT);
}

#[test]
fn no_new_transfer_of_a_request_overtakes_one_with_a_closed_time() {
    let mut fixture = Fixture::new();
    let closed = close_creation_time(&mut fixture);
    let [first, mut linked, last] =
        [1, 2, 3].map(|it| fixture.build_transfer(RECORD_COUNT + it, 2, 1));
    linked.is_linked = true;
    let mut transfers = [first.clone(), linked, closed, last, first];
    let deferred = Unknown(RecordLimit);
    assert_eq!(
        extract_statuses(&fixture.send_transfers(1, &transfers)),
        [Settled, deferred, deferred, deferred, Settled]
    );
    transfers[2].created_at = fixture.time;
    assert_eq!(
        extract_statuses(&fixture.send_transfers(1, &transfers)),
        [Settled; 5]
    );
}
