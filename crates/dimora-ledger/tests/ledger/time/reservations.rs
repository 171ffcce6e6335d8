//! A reservation expires at its true time, whatever the nodes' clocks do.

use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;
use crate::time::fixture::Cluster;

#[test]
fn a_reservation_keeps_its_expiry_through_slow_clocks() {
    for (lifetime_s, outage_s) in [(Some(3600), 0), (None, 0), (Some(3600), 20)] {
        let mut cluster = Cluster::start();
        cluster.reserve_amount(1, lifetime_s);
        cluster.resume(0, -7200);
        cluster.run_for(3);
        cluster.resume(outage_s, 0);
        cluster.assert_expires_after(1, 3597 - outage_s);
    }
}

/// Each history is a list of an outage, the error after it, and how long that lasts.
#[test]
fn a_reservation_keeps_its_expiry_however_slow_clocks_are_corrected() {
    for history in [
        &[(0, -100, 25), (20, 0, 0)][..],
        &[(0, -7200, 4), (0, -3600, 4), (0, 0, 0)],
        &[(0, -600, 200), (15, -300, 100), (90, 0, 0)],
    ] {
        for (outage_s, earlier_error_s) in [(0, 0), (100, 0), (600, 0), (0, -7200), (0, -7000)] {
            let mut cluster = Cluster::start();
            cluster.resume(0, earlier_error_s);
            cluster.run_for(4);
            cluster.resume(outage_s, 0);
            cluster.reserve_amount(1, Some(3000));
            let mut remaining_s = 3000;
            for &(outage_s, error_s, duration_s) in history {
                cluster.resume(outage_s, error_s);
                cluster.run_for(duration_s);
                remaining_s -= outage_s + duration_s;
            }
            cluster.assert_expires_after(1, remaining_s);
        }
    }
}

#[test]
fn a_reservation_expires_on_time_while_the_clocks_are_slow() {
    let mut cluster = Cluster::start();
    cluster.reserve_amount(1, Some(60));
    cluster.resume(0, -7200);
    cluster.assert_expires_after(1, 60);
}

#[test]
fn a_reservation_of_fast_clocks_gains_nothing_from_an_outage_during_the_error() {
    for error_s in [30, 3600] {
        for errors_s in [[error_s, 0], [0, 0]] {
            let mut cluster = Cluster::start();
            cluster.run_for(10);
            cluster.resume(0, error_s);
            cluster.reserve_amount(1, Some(300));
            cluster.resume(0, errors_s[0]);
            cluster.run_for(10);
            cluster.resume(100, errors_s[0]);
            cluster.resume(0, errors_s[1]);
            // An outage after the correction looks like the end of slow clocks.
            let gain_s = if errors_s[0] == 0 {
                error_s.min(100)
            } else {
                0
            };
            cluster.assert_expires_after(1, 190 + gain_s);
        }
    }
}

#[test]
fn a_reservation_between_joined_steps_expires_on_time() {
    let mut cluster = Cluster::start();
    for _ in 0..600 {
        cluster.resume(60, 0);
    }
    cluster.resume(0, 1800);
    cluster.reserve_amount(1, Some(300));
    cluster.resume(0, 1900);
    cluster.resume(0, 0);
    cluster.assert_expires_after(1, 300);
}

#[test]
fn a_reservation_of_version_2_is_corrected_after_the_upgrade() {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = RuleVersion::V2;
    let mut cluster = Cluster {
        true_time: fixture.time,
        fixture,
        error_s: 0,
    };
    for (id, error_s) in [(1, 0), (2, 600)] {
        cluster.resume(0, error_s);
        cluster.reserve_amount(id, None);
        cluster.run_for(60);
    }
    cluster.fixture.restart();
    cluster.fixture.cluster.rule_version = RuleVersion::V3;
    cluster.resume(30, 600);
    cluster.resume(0, 0);
    cluster.assert_expires_after(1, 3600 - 150);
    cluster.assert_expires_after(2, 60);
}

/// The ledger keeps the remaining lifetime, which is right if the payer's clock was fast too.
#[test]
#[should_panic(expected = "a reservation of fast clocks ends before its signed expiry")]
fn a_reservation_of_fast_clocks_lasts_until_the_expiry_that_a_right_clock_signed() {
    let mut cluster = Cluster::start();
    let transfer = Transfer {
        is_two_phase: true,
        ..cluster.build_transfer(1, Some(900))
    };
    cluster.resume(0, 600);
    assert_eq!(cluster.fixture.send_transfer(1, &transfer).status, Pending);
    cluster.resume(0, 0);
    cluster.run_for(899);
    assert_eq!(
        cluster.read_status(1),
        Some(Pending),
        "a reservation of fast clocks ends before its signed expiry"
    );
}
