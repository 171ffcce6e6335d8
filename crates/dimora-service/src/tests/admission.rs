//! Who may submit a request, and the limits of one member.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    ActionBatch, AdminAction, BankId, Decision, Digest, Operation, Query, Refusal, Resolution,
    Role, SecretKey, SignedRequest, Submitter, Timestamp, TransferKey,
};

use super::fixture::{Event, Fixture, create_origin, expect_refusal, get_bank_key};
use crate::{BankLimits, Origin, TrafficLimits, TurnMonitor};

fn limit_writes(writes_per_s: u32) -> Fixture {
    let bank_limits = BankLimits {
        writes_per_s: NonZeroU32::new(writes_per_s).unwrap(),
        ..BankLimits::default()
    };
    Fixture::with_limits(bank_limits, 1 << 20)
}

#[test]
fn request_on_another_keys_connection_is_refused_and_costs_its_bank_nothing() {
    let mut fixture = limit_writes(1);
    let request = fixture.sign_transfers(1, 1);
    let origin = Origin {
        key: get_bank_key(2),
        ..create_origin(&request)
    };
    assert_eq!(
        fixture.submit_from(origin, &request, false),
        Err(Refusal::NotAuthorized)
    );
    assert_eq!(fixture.submit_request(&request), Ok(()));
    assert_eq!(fixture.take_events(), [Event::Verify(request.digest())]);
}

#[test]
fn decisions_count_as_writes_and_not_as_reads() {
    let bank_limits = BankLimits {
        writes_per_s: NonZeroU32::new(10).unwrap(),
        reads_per_s: NonZeroU32::new(2).unwrap(),
        ..BankLimits::default()
    };
    let mut fixture = Fixture::with_limits(bank_limits, 1 << 20);
    let admitted = (0..20u128).filter(|id| {
        let resolution = Resolution {
            key: TransferKey {
                payer: BankId(2),
                id: (*id).into(),
            },
            decision: Decision::Accept,
            created_at: Timestamp(0),
        };
        let operation = Operation::Resolve(vec![resolution]);
        let request = (fixture.cluster).sign_request(Submitter::Bank(BankId(1)), &operation);
        fixture.submit_request(&request).is_ok()
    });
    assert_eq!(admitted.count(), 10);
}

#[test]
fn new_key_is_unknown_only_in_a_current_directory_that_lacks_it() {
    let mut fixture = Fixture::new();
    let key = SecretKey::from_seed([9; 32]);
    let operation = fixture.create_transfers(1);
    let cluster_id = fixture.cluster.file.cluster_id();
    let request = SignedRequest::sign(cluster_id, Submitter::Bank(BankId(1)), &key, &operation);
    let request = Arc::new(request.unwrap());
    assert_eq!(fixture.submit_request(&request), Err(Refusal::UnknownKey));

    fixture.key_checks.current_directory = Err(Refusal::NotReady);
    assert_eq!(fixture.submit_request(&request), Err(Refusal::NotReady));

    let mut directory = fixture.directory.clone();
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: key.public_key(),
    };
    directory.apply_action(&action).unwrap();
    fixture.key_checks.current_directory = Ok(Arc::new(directory));
    assert_eq!(fixture.submit_request(&request), Ok(()));
}

#[test]
fn node_that_cannot_order_names_a_missing_quorum_before_its_role() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    fixture.status.role = Role::CatchingUp;
    assert_eq!(fixture.submit_request(&request), Err(Refusal::NotReady));
    fixture.status.voting_node_count = 2;
    let expected = Refusal::NoQuorum {
        voting_node_count: 2,
        quorum: 3,
    };
    assert_eq!(fixture.submit_request(&request), Err(expected));
    assert_eq!(fixture.take_events(), []);
}

#[test]
fn refused_key_change_is_not_verified() {
    let mut fixture = Fixture::new();
    fixture.key_checks.key_change = Err(Refusal::NotReady);
    assert!(!fixture.try_admit(1, 1));
    assert_eq!(fixture.take_events(), []);
}

#[test]
fn write_rate_applies_to_each_bank_alone() {
    let mut fixture = limit_writes(10);
    assert_eq!(fixture.count_admitted(1, 20), 10);
    assert_eq!(fixture.count_admitted(2, 20), 10);
    fixture.advance_time(Duration::from_millis(550));
    assert_eq!(fixture.count_admitted(1, 20), 5);
}

#[test]
fn suspended_bank_gets_the_restricted_rate_except_for_reads() {
    let mut fixture = Fixture::new();
    let action = AdminAction::SuspendBank { bank: BankId(1) };
    fixture.directory.apply_action(&action).unwrap();
    assert!(fixture.try_admit(1, 4000));
    assert!(!fixture.try_admit(1, 1));
    let operation = Operation::Query {
        nonce: [0; 16],
        query: Query::Accounts,
    };
    let read = (fixture.cluster).sign_request(Submitter::Bank(BankId(1)), &operation);
    assert_eq!(fixture.submit_request(&read), Ok(()));
    assert!(fixture.try_admit(2, 4000) && fixture.try_admit(2, 1));
}

#[test]
fn invalid_signature_has_its_bank_verified_alone_and_slowly_for_30_s() {
    let mut fixture = limit_writes(100);
    let [invalid, next, late] = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    let other = fixture.sign_transfers(2, 1);
    fixture.submit_request(&invalid).unwrap();
    (fixture.shard).handle_refusal(&invalid, &Refusal::InvalidSignature, fixture.now);
    fixture.advance_time(Duration::from_secs(29));
    fixture.submit_request(&next).unwrap();
    fixture.submit_request(&other).unwrap();
    let expected = [
        Event::Verify(invalid.digest()),
        expect_refusal(&invalid, Refusal::InvalidSignature),
        Event::VerifyAlone(next.digest()),
        Event::Verify(other.digest()),
    ];
    assert_eq!(fixture.take_events(), expected);
    assert_eq!(fixture.count_admitted(1, 100), 4);

    fixture.advance_time(Duration::from_secs(1));
    fixture.take_events();
    fixture.submit_request(&late).unwrap();
    assert_eq!(fixture.take_events(), [Event::Verify(late.digest())]);
}

#[test]
fn connection_that_is_behind_gets_one_pending_request() {
    let mut fixture = Fixture::new();
    let results = [(); 2].map(|()| {
        let request = fixture.sign_transfers(1, 1);
        let origin = Origin {
            is_behind: true,
            ..create_origin(&request)
        };
        fixture.submit_from(origin, &request, false)
    });
    assert_eq!(results, [Ok(()), Err(Refusal::Overloaded)]);
}

#[test]
fn connection_is_behind_after_250_ms_of_backlog_in_several_turns_and_until_it_is_idle() {
    let Fixture { limits, now, .. } = Fixture::new();
    let mut monitor = TurnMonitor::new(&limits, now);
    let states = [0, 2000, 2090, 2110].map(|time_ms| {
        monitor.handle_turn(now + Duration::from_millis(time_ms));
        monitor.is_behind()
    });
    assert_eq!(states, [false, false, false, true]);
    monitor.handle_idle();
    monitor.handle_turn(now + Duration::from_secs(9));
    assert!(!monitor.is_behind());
}

#[test]
fn only_a_busy_connection_gives_way_and_only_for_1_s_after_a_long_round() {
    let Fixture { limits, now, .. } = Fixture::new();
    let mut monitors = [(); 2].map(|()| TurnMonitor::new(&limits, now));
    let mut record_reads = |time_ms| {
        let now = now + Duration::from_millis(time_ms);
        [(0, 512), (1, 64 << 10)].map(|(index, bytes)| monitors[index].record_read(bytes, now))
    };
    assert_eq!(record_reads(0), [false, false]);
    limits.record_thread_delay(Duration::from_millis(20));
    assert_eq!(record_reads(10), [false, true]);
    limits.record_thread_delay(Duration::ZERO);
    assert_eq!(record_reads(1000), [false, true]);
    assert_eq!(record_reads(1020), [false, false]);
}

#[test]
fn unregistered_keys_are_read_at_a_lower_rate() {
    let Fixture { limits, now, .. } = Fixture::new();
    let mut member = TrafficLimits::for_member(&limits, now);
    let mut anonymous = TrafficLimits::for_anonymous_keys(&limits, now);
    assert_eq!(member.charge_bytes(4 << 20, now), None);
    assert_eq!(
        anonymous.charge_bytes(4 << 20, now),
        Some(now + Duration::from_secs(1))
    );
}

#[test]
fn a_large_batch_delays_the_operators_next_command_only_by_its_bytes() {
    let mut fixture = Fixture::new();
    let action = AdminAction::SuspendDebits { bank: BankId(1) };
    let batch = ActionBatch::new(vec![action.clone(); 10_000], Digest([7; 32]));
    let batch = (fixture.cluster).sign_command(1, AdminAction::Batch(batch.into()));
    let next_command = fixture.cluster.sign_command(2, action);
    assert_eq!(fixture.submit_request(&batch), Ok(()));
    assert_eq!(
        fixture.submit_request(&next_command),
        Err(Refusal::RateLimited)
    );
    fixture.advance_time(Duration::from_secs(2));
    assert_eq!(fixture.submit_request(&next_command), Ok(()));
}
