//! The division of the pending table among the banks, within one shard and across two.

use std::time::Duration;

use super::fixture::Fixture;
use crate::{BankLimits, ServiceShard, ShardId};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

fn create_table(request_count: usize) -> Fixture {
    let request_bytes = Fixture::new().sign_transfers(1, 1).encoded_len();
    Fixture::with_limits(BankLimits::default(), request_count * request_bytes)
}

/// Bank 1 fills a twentieth of the table, and the certification delay then grows.
fn create_congestion() -> Fixture {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.count_admitted(1, 400), 400);
    for delay_ms in [1000, 1100] {
        fixture.status.certification_delay_ms = delay_ms;
        fixture.advance_time(SAMPLE_INTERVAL);
    }
    fixture
}

#[test]
fn congestion_refuses_the_busiest_bank_and_admits_small_ones() {
    let mut fixture = create_congestion();
    assert_eq!(fixture.count_admitted(1, 10), 0);
    assert_eq!(fixture.count_admitted(2, 10), 10);
    assert!(
        fixture.try_admit(3, 8192),
        "a bank with nothing pending may exceed its share once"
    );
    assert!(!fixture.try_admit(3, 1));

    fixture.status.certification_delay_ms = 0;
    fixture.advance_time(5 * SAMPLE_INTERVAL);
    assert_eq!(fixture.count_admitted(1, 10), 10);
}

#[test]
fn each_bank_gets_half_of_what_is_free() {
    let mut fixture = create_table(20);
    assert_eq!(fixture.count_admitted(1, 30), 10);
    assert_eq!(fixture.count_admitted(2, 30), 5);
    let admitted_count = (3..30).filter(|payer| fixture.try_admit(*payer, 1)).count();
    assert_eq!(admitted_count, 5);
}

#[test]
fn shards_have_one_capacity() {
    let mut fixture = create_table(20);
    assert_eq!(fixture.count_admitted(1, 30), 10);
    fixture.shard = ServiceShard::new(ShardId::SINGLE, &fixture.limits, fixture.now);
    assert_eq!(fixture.count_admitted(2, 30), 5);
}

#[test]
fn shards_have_one_share() {
    let mut fixture = create_congestion();
    fixture.shard = ServiceShard::new(ShardId::SINGLE, &fixture.limits, fixture.now);
    assert_eq!(fixture.count_admitted(2, 400), 240);
}
