//! The division of the pending table among the banks, within one shard and across two.

use super::fixture::Fixture;
use super::queue_fixture::QueueFixture;
use crate::{BankLimits, ServiceShard, ShardId, Verdict};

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

/// Each bank sends the largest request that the table takes, until it takes none.
#[test]
fn twelve_banks_that_fill_the_table_in_turn_leave_room_for_small_ones() {
    let mut fixture = Fixture::with_limits(BankLimits::default(), 12 << 20);
    for bank in 1..=12 {
        for transfer_count in [4096, 1024, 256, 64, 16, 4, 1] {
            while fixture.try_admit(bank, transfer_count) {}
        }
    }
    assert!((20..30).all(|bank| fixture.try_admit(bank, 1)));
}

#[test]
fn requests_that_wait_for_the_lane_give_way_when_the_table_fills() {
    let mut fixture = QueueFixture::new();
    let mut admit_request = |bank, transfer_count| {
        let request = fixture.service.sign_transfers(bank, transfer_count);
        let is_admitted = fixture.service.submit_request(&request).is_ok();
        assert!(!is_admitted || fixture.push_request(request));
        for verdict in fixture.take_verdicts() {
            let Verdict::Refuse(submission, refusal) = verdict else {
                panic!("a request passes a full window");
            };
            assert!(submission.request.transfer_count() > 1);
            let Fixture { shard, now, .. } = &mut fixture.service;
            shard.handle_refusal(&submission.request, &refusal, *now);
        }
        is_admitted
    };
    for bank in 1..=12 {
        (0..20).for_each(|_| _ = admit_request(bank, 2000));
    }
    assert!((0..300).all(|_| admit_request(20, 1)));
}
