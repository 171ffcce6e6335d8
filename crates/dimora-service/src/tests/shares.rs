//! The division of the pending table among the banks, within one shard and across two.

use super::fixture::Fixture;
use crate::{BankLimits, ServiceShard, ShardId};

fn create_table(request_count: usize) -> Fixture {
    let request_bytes = Fixture::new().sign_transfers(1, 1).encoded_len();
    Fixture::with_limits(BankLimits::default(), request_count * request_bytes)
}

#[test]
fn each_bank_gets_four_fifths_of_what_is_free() {
    let mut fixture = create_table(125);
    assert_eq!(fixture.count_admitted(1, 130), 100);
    assert_eq!(fixture.count_admitted(2, 30), 20);
    let admitted_count = (3..30).filter(|payer| fixture.try_admit(*payer, 1)).count();
    assert_eq!(admitted_count, 5);
}

#[test]
fn shards_have_one_capacity() {
    let mut fixture = create_table(25);
    assert_eq!(fixture.count_admitted(1, 30), 20);
    fixture.shard = ServiceShard::new(ShardId::SINGLE, &fixture.limits, fixture.now);
    assert_eq!(fixture.count_admitted(2, 30), 4);
}
