//! A resend of an executed request gets the receipt of its first execution.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::fixture::{Event, Fixture, expect_receipt};
use crate::recent_receipts::RecentReceipts;
use crate::{Limit, ServiceShard, ShardId};

#[test]
fn resend_gets_the_first_receipt_even_if_certificates_arrive_between_resends() {
    let mut fixture = Fixture::new();
    let [first, second, unknown] = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    fixture.settle_block(&[&first]);
    fixture.settle_block(&[&first]);
    fixture.resend_request(&first).unwrap();
    fixture.settle_block(&[&first, &second]);
    for request in [&first, &second, &unknown] {
        fixture.resend_request(request).unwrap();
    }
    let expected = [
        expect_receipt(&first, 1),
        expect_receipt(&first, 1),
        expect_receipt(&second, 3),
        Event::Verify(unknown.digest()),
    ];
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn resend_is_ordered_again_after_30_s() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    let other = fixture.sign_transfers(2, 1);
    fixture.settle_block(&[&request]);
    for elapsed_s in [29, 1] {
        fixture.advance_time(Duration::from_secs(elapsed_s));
        fixture.settle_block(&[&other]);
        fixture.resend_request(&request).unwrap();
    }
    let expected = [expect_receipt(&request, 1), Event::Verify(request.digest())];
    assert_eq!(fixture.take_events(), expected);
}

#[test]
fn oldest_block_is_dropped_at_the_limit_on_outcomes() {
    let mut fixture = Fixture::new();
    fixture.limits.recent_outcomes = Limit::new(2);
    fixture.shard = ServiceShard::new(ShardId::SINGLE, &fixture.limits, fixture.now);
    let requests = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    for request in &requests {
        fixture.settle_block(&[request]);
    }
    for request in &requests {
        fixture.resend_request(request).unwrap();
    }
    let expected = [
        Event::Verify(requests[0].digest()),
        expect_receipt(&requests[1], 2),
        expect_receipt(&requests[2], 3),
    ];
    assert_eq!(fixture.take_events(), expected);
    assert_eq!(fixture.limits.recent_outcomes.usage(), 2);
}

#[test]
fn only_a_resend_indexes_outcomes_and_only_those_of_its_shard() {
    let mut fixture = Fixture::new();
    let requests = [1, 2, 2, 1, 3, 2].map(|payer| fixture.sign_transfers(payer, 1));
    let shard = ShardId::find_owner(requests[0].submitter(), NonZeroUsize::new(3).unwrap());
    let mut recent = RecentReceipts::new(shard, Limit::new(100));
    recent.record_block(
        fixture.create_certified_block(&requests.each_ref()),
        fixture.now,
    );
    assert_eq!(recent.count_indexed_requests(), 0);
    assert!(recent.find_receipt(&requests[0]).is_some());
    assert_eq!(recent.count_indexed_requests(), 2);
}

#[test]
fn outcome_whose_digest_only_starts_alike_answers_no_resend() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_transfers(1, 1);
    let mut block = fixture.create_certified_block(&[&request]);
    let executed = &mut Arc::get_mut(&mut block).unwrap().executed;
    executed.outcomes[0].request_digest.0[31] ^= 1;
    let mut recent = RecentReceipts::new(ShardId::SINGLE, Limit::new(100));
    recent.record_block(block, fixture.now);
    assert!(recent.find_receipt(&request).is_none());
}

#[test]
fn index_finds_the_retained_requests_in_all_tables_and_drops_the_tables_of_the_others() {
    const BLOCK_REQUEST_COUNT: usize = 20_000;
    let mut fixture = Fixture::new();
    let mut recent = RecentReceipts::new(ShardId::SINGLE, Limit::new(2 * BLOCK_REQUEST_COUNT));
    let mut blocks = Vec::new();
    // The sums of the tables that overlap the last two blocks, with 28,672 requests in a full one.
    for expected_count in [20_000, 40_000, 60_000, 51_328, 42_656] {
        let requests =
            Vec::from_iter((0..BLOCK_REQUEST_COUNT).map(|_| fixture.sign_transfers(1, 1)));
        let block = fixture.create_certified_block(&Vec::from_iter(&requests));
        recent.record_block(block, fixture.now);
        blocks.push(requests);
        for (age, requests) in blocks.iter().rev().enumerate() {
            for (index, request) in requests.iter().enumerate() {
                let actual = recent.find_receipt(request).map(|it| it.outcome_indexes[0]);
                assert_eq!(actual, (age < 2).then_some(index));
            }
        }
        assert_eq!(recent.count_indexed_requests(), expected_count);
    }
}

#[test]
fn request_is_found_again_if_it_is_ordered_after_its_first_block_was_dropped() {
    let mut fixture = Fixture::new();
    let mut recent = RecentReceipts::new(ShardId::SINGLE, Limit::new(2));
    let [repeated, second, third] = [(); 3].map(|()| fixture.sign_transfers(1, 1));
    for (height, request) in (1..).zip([&repeated, &second, &third, &repeated]) {
        recent.record_block(fixture.create_certified_block(&[request]), fixture.now);
        let receipts = recent.find_receipt(request).unwrap();
        assert_eq!(receipts.block.executed.header.height, height);
    }
}

#[test]
fn each_shard_finds_what_a_scan_of_the_retained_blocks_finds() {
    const MAX_OUTCOME_COUNT: usize = 40;
    let mut fixture = Fixture::new();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let shard_count = NonZeroUsize::new(3).unwrap();
    let mut shards: Vec<_> = ShardId::list_all(shard_count)
        .map(|id| RecentReceipts::new(id, Limit::new(MAX_OUTCOME_COUNT)))
        .collect();
    // Each request with the height and the index of its outcome.
    let mut outcomes = Vec::new();
    let mut first_retained = 0;
    for height in 1..=100 {
        let requests: Vec<_> = (0..random.random_range(1..12))
            .map(|_| fixture.sign_transfers(random.random_range(1..10), 1))
            .collect();
        let block = fixture.create_certified_block(&Vec::from_iter(&requests));
        for shard in &mut shards {
            shard.record_block(block.clone(), fixture.now);
        }
        let indexed = requests.into_iter().enumerate();
        outcomes.extend(indexed.map(|(index, request)| (request, height, index)));
        while outcomes.len() - first_retained > MAX_OUTCOME_COUNT || outcomes[first_retained].2 > 0
        {
            first_retained += 1;
        }
        let candidates = &outcomes[outcomes.len().saturating_sub(2 * MAX_OUTCOME_COUNT)..];
        for (request, height, index) in candidates.sample(&mut random, 3) {
            let shard = &mut shards[ShardId::find_owner(request.submitter(), shard_count).index()];
            let actual = (shard.find_receipt(request))
                .map(|it| (it.block.executed.header.height, it.outcome_indexes[0]));
            let expected = (*height >= outcomes[first_retained].1).then_some((*height, *index));
            assert_eq!(actual, expected);
        }
    }
}
