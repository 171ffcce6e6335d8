//! An attempt with an expiry never settles after a final `not_found`, whatever the nodes' clocks do.

use dimora_ledger::MAX_RESTRICTED_RECORD_COUNT;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;
use crate::time::fixture::Cluster;
use crate::time::fixture::EXPIRED;

#[test]
fn an_attempt_never_settles_after_a_final_not_found() {
    let bank = BankId(1);
    for (is_suspended, is_past_limit) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start();
        let [attempt, unread] = [1, 2].map(|id| cluster.build_transfer(id, Some(300)));
        let fixture = &mut cluster.fixture;
        if is_suspended {
            (fixture.execute_action(AdminAction::SuspendBank { bank })).unwrap();
        }
        if is_past_limit {
            let requests = (0..MAX_RESTRICTED_RECORD_COUNT).map(|index| {
                let query = Query::Transfer(build_key(1, u128::from(index) + 3));
                let operation = Operation::Query {
                    nonce: [0; 16],
                    query,
                };
                fixture
                    .cluster
                    .sign_request(Submitter::Bank(bank), &operation)
            });
            fixture.execute_block(requests.collect());
        }
        // The second read is earlier in ledger time, and must not replace the first.
        for error_s in [3600, 0] {
            cluster.resume(0, error_s);
            assert_eq!(cluster.read_status(1), None);
        }
        let fixture = &mut cluster.fixture;
        if is_suspended {
            (fixture.execute_action(AdminAction::ResumeBank { bank })).unwrap();
        }
        fixture.restart();
        assert_eq!(fixture.send_transfer(1, &attempt).status, EXPIRED);
        let expected = if is_past_limit { EXPIRED } else { Settled };
        assert_eq!(fixture.send_transfer(1, &unread).status, expected);
    }
}

/// Rule version 2 has recorded no read.
#[test]
fn a_not_found_from_before_the_upgrade_stays_final() {
    for falls_before_upgrade in [false, true] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        let attempt = cluster.build_transfer(1, Some(1800));
        cluster.resume(0, 3600);
        assert_eq!(cluster.read_status(1), None);
        if falls_before_upgrade {
            cluster.resume(0, 0);
        }
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        cluster.resume(30, 0);
        cluster.run_for(301);
        cluster.fixture.restart();
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
        if falls_before_upgrade {
            let later = cluster.build_transfer(2, Some(20));
            assert_eq!(cluster.fixture.send_transfer(1, &later).status, Settled);
        }
    }
}

/// An outage lets ledger time fall by 10 minutes, to before the attempt's creation.
fn send_read_attempt_under_slow_clocks(falls_before_upgrade: bool) -> TransferStatus {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    cluster.resume(3600, 0);
    let attempt = cluster.build_transfer(1, Some(30));
    cluster.run_for(60);
    assert_eq!(cluster.read_status(1), None);
    if falls_before_upgrade {
        cluster.resume(0, -600);
    }
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.run_for(1);
    cluster.resume(0, -600);
    cluster.run_for(300);
    cluster.fixture.restart();
    cluster.fixture.send_transfer(1, &attempt).status
}

#[test]
fn a_not_found_from_before_the_upgrade_stays_final_under_slow_clocks() {
    assert_eq!(send_read_attempt_under_slow_clocks(false), EXPIRED);
}

/// The payer's clock was as fast as those of the nodes, or right while theirs become slow.
#[test]
fn a_not_found_stays_final_if_time_falls_in_the_first_block_of_the_upgrade() {
    for (error_s, later_error_s) in [(600, 0), (0, -600)] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        cluster.resume(3600, error_s);
        let attempt = cluster.build_transfer(1, Some(30));
        cluster.run_for(60);
        assert_eq!(cluster.read_status(1), None);
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        cluster.resume(0, later_error_s);
        cluster.run_for(300);
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
    }
}

/// Rule version 2 has kept neither the read nor the time from which it fell.
#[test]
#[should_panic(expected = "an attempt settles after a final not_found")]
fn a_not_found_stays_final_if_the_clocks_are_slow_at_the_upgrade() {
    let status = send_read_attempt_under_slow_clocks(true);
    assert_eq!(
        status, EXPIRED,
        "an attempt settles after a final not_found"
    );
}

/// Returns a cluster whose ledger time was `error_s` ahead at the upgrade, and is now right.
fn upgrade_under_fast_clocks(error_s: i64) -> Cluster {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    cluster.resume(0, error_s);
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 0);
    cluster
}

/// The stamps are also those of an outage that is followed by slow clocks.
#[test]
#[should_panic(expected = "a new attempt expires early")]
fn an_expiring_attempt_settles_after_an_upgrade_under_fast_clocks() {
    let mut cluster = upgrade_under_fast_clocks(3600);
    cluster.run_for(301);
    let attempt = cluster.build_transfer(1, Some(20));
    let status = cluster.fixture.send_transfer(1, &attempt).status;
    assert_eq!(status, Settled, "a new attempt expires early");
}

#[test]
fn early_expiry_after_an_upgrade_under_fast_clocks_ends() {
    let max_duration_s = 2 * ID_WINDOW.as_secs() as i64 + 301;
    for (error_s, duration_s) in [(3600, 3570), (100 * max_duration_s, max_duration_s)] {
        let mut cluster = upgrade_under_fast_clocks(error_s);
        let transfer = cluster.build_transfer(1, None);
        assert_eq!(cluster.fixture.send_transfer(1, &transfer).status, Settled);
        cluster.run_for(duration_s);
        let attempt = cluster.build_transfer(2, Some(20));
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, Settled);
    }
}

#[test]
fn the_upgrade_expires_no_attempt_under_right_clocks() {
    let mut cluster = Cluster::start_with_version(RuleVersion::V2);
    let attempt = cluster.build_transfer(1, Some(60));
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 0);
    assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, Settled);
}

/// The stamps are those of `ledger_time_follows_the_correction_of_a_gradual_error`, if an idle
/// cluster has a block every 6 s.
#[test]
fn an_expired_attempt_does_not_settle_while_the_clocks_are_slow() {
    let mut cluster = Cluster::start();
    cluster.run_for(ID_WINDOW.as_secs() as i64);
    let attempt = cluster.build_transfer(1, Some(300));
    for _ in (0..=600).step_by(5) {
        cluster.resume(6, 0);
    }
    cluster.resume(1, -600);
    assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
}

#[test]
fn a_not_found_stays_final_through_a_later_correction_and_through_later_slow_clocks() {
    for errors_s in [[3600, 0], [0, -600]] {
        let mut cluster = Cluster::start_with_version(RuleVersion::V2);
        cluster.resume(3600, 0);
        let attempt = cluster.build_transfer(1, Some(1800));
        cluster.resume(0, 3600);
        assert_eq!(cluster.read_status(1), None);
        cluster.fixture.cluster.rule_version = RuleVersion::V3;
        for error_s in errors_s {
            cluster.resume(0, error_s);
            cluster.run_for(301);
        }
        assert_eq!(cluster.fixture.send_transfer(1, &attempt).status, EXPIRED);
    }
}
