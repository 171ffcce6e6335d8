//! A block of rule version 4 replays to its certified result, whichever generations the store has dropped.

use std::convert::Infallible;
use std::time::Duration;

use dimora_ledger::{CertifiedChain, MAX_RECORDED_LEAD};
use dimora_types::*;

use crate::fixture::*;

/// Has the state hash of the next block, and no later block.
struct NextHeader(Digest);

impl CertifiedChain<Infallible> for NextHeader {
    fn find_certified_header(&mut self, height: Height) -> Result<Option<BlockHeader>, Infallible> {
        Ok(Some(BlockHeader {
            height,
            time: Timestamp(0),
            chain_hash: Digest::default(),
            state_hash: self.0,
            outcome_root: Digest::default(),
        }))
    }

    fn read_block(&mut self, _: Height) -> Result<Block, Infallible> {
        unreachable!("the header is that of the first block")
    }
}

fn build_guarded(fixture: &Fixture, id: u128, value: u8, mode: GuardMode) -> Transfer {
    let mut transfer = fixture.build_transfer(id, 2, 1);
    transfer.repeat_checks.guards[0] = Some(Guard::new("key", &value, mode));
    transfer
}

fn reserve_guarded(fixture: &mut Fixture, id: u128, mode: GuardMode) {
    let reservation = Transfer {
        is_two_phase: true,
        expires_at: Some(fixture.time.saturating_add(ID_WINDOW * 20)),
        ..build_guarded(fixture, id, 1, mode)
    };
    assert_eq!(
        fixture.send_transfer(1, &reservation).status,
        TransferStatus::Pending
    );
}

fn reject_reservation(fixture: &mut Fixture, id: u128) {
    fixture.execute_operation(
        2,
        fixture.build_resolution(build_key(1, id), Decision::Reject),
    );
}

/// Returns a ledger whose newest listed record of the guard is superseded: a pending one, or with
/// `has_both_modes` a rejected one.
fn supersede_guard(has_both_modes: bool) -> Fixture {
    let (mut fixture, generation_gap) = (Fixture::new(), ID_WINDOW / 4);
    fixture.cluster.rule_version = RuleVersion::V4;
    if has_both_modes {
        reserve_guarded(&mut fixture, 1, GuardMode::AnyOutcome);
        reject_reservation(&mut fixture, 1);
        fixture.run_for(generation_gap);
    }
    reserve_guarded(&mut fixture, 2, GuardMode::OnSuccess);
    fixture.run_for(if has_both_modes {
        Duration::ZERO
    } else {
        generation_gap
    });
    reject_reservation(&mut fixture, 2);
    let misdated = Transfer {
        created_at: fixture.time.saturating_add(MAX_RECORDED_LEAD * 3),
        ..fixture.build_transfer(3, 2, 1)
    };
    fixture.send_transfer(1, &misdated);
    fixture.run_for(generation_gap);
    fixture.send_transfer(1, &build_guarded(&fixture, 4, 2, GuardMode::OnSuccess));
    fixture.run_for(ID_WINDOW * 4);
    fixture.restart();
    fixture
}

#[test]
fn a_store_that_has_dropped_the_successor_finds_either_result_and_no_other() {
    for has_both_modes in [false, true] {
        let fixture = supersede_guard(has_both_modes);
        let payment = build_guarded(&fixture, 5, 3, GuardMode::OnSuccess);
        let request = (fixture.cluster).sign_request(
            Submitter::Bank(BankId(1)),
            &Operation::Transfers(vec![payment]),
        );
        let block =
            (fixture.cluster).build_block(fixture.last_block.as_ref(), fixture.time, vec![request]);
        // A store that still has the expired successor shows no guard at all.
        let mut hiding_store = fixture.store.clone();
        hiding_store.records.retain(|key, _| key.payer == BankId(1));
        for (mut signing_store, is_settled) in
            [(hiding_store, true), (fixture.store.clone(), false)]
        {
            let mut signer = fixture.ledger.clone();
            let expected = signer.execute_block(&mut signing_store, &block).unwrap();
            assert_eq!(
                extract_results(expected[0].clone())[0].status.is_success(),
                is_settled
            );

            let (mut ledger, mut store) = (fixture.ledger.clone(), fixture.store.clone());
            let variant =
                ledger.find_variant(&mut store, &block, &mut NextHeader(signer.state_hash()));
            let variant = variant.unwrap().expect("one variant fits");
            let outcomes = ledger.execute_block(&mut variant.wrap_store(&mut store), &block);
            assert_eq!(
                (outcomes.unwrap(), ledger.state_hash()),
                (expected, signer.state_hash())
            );
        }
        let forged = &mut NextHeader(Digest([1; 32]));
        let variant = (fixture.ledger).find_variant(&mut fixture.store.clone(), &block, forged);
        assert!(variant.unwrap().is_none());
    }
}

#[test]
fn a_superseded_pending_guard_does_not_count_in_the_first_block_of_rule_version_5() {
    let mut fixture = supersede_guard(false);
    fixture.cluster.rule_version = RuleVersion::V5;
    let payment = build_guarded(&fixture, 5, 3, GuardMode::OnSuccess);
    assert_eq!(
        fixture.send_transfer(1, &payment).status,
        TransferStatus::Settled
    );
}

/// The subsets of twice as many guards exceed the limit on trials.
const GROUP_SIZE: u8 = 8;

#[test]
fn a_store_that_has_dropped_the_successors_of_an_earlier_group_has_its_variant() {
    check_variant(|number| number <= GROUP_SIZE.into());
}

#[test]
#[should_panic(expected = "no variant fits")]
fn a_store_that_has_dropped_successors_in_another_order_has_its_variant() {
    check_variant(|number| number % 2 == 0);
}

/// `is_dropped` selects the guards whose successors the signing store has dropped, by their number from 1.
fn check_variant(is_dropped: fn(u64) -> bool) {
    let (mut fixture, generation_gap) = (Fixture::new(), ID_WINDOW / 4);
    fixture.cluster.rule_version = RuleVersion::V4;
    let build_payment = |fixture: &Fixture, round: u128, number: u8, value: u8| {
        let mut transfer = fixture.build_transfer(100 * round + u128::from(number), 2, 1);
        let guard = Guard::new(&format!("key {number}"), &value, GuardMode::OnSuccess);
        transfer.repeat_checks.guards[0] = Some(guard);
        transfer
    };
    let numbers = 0..2 * GROUP_SIZE;
    let start_height = fixture.ledger.height();
    for number in numbers.clone() {
        let reservation = Transfer {
            is_two_phase: true,
            expires_at: Some(fixture.time.saturating_add(ID_WINDOW * 20)),
            ..build_payment(&fixture, 1, number, 1)
        };
        fixture.send_transfer(1, &reservation);
    }
    fixture.run_for(generation_gap);
    (numbers.clone()).for_each(|number| reject_reservation(&mut fixture, 100 + u128::from(number)));
    let misdated = Transfer {
        created_at: fixture.time.saturating_add(MAX_RECORDED_LEAD * 3),
        ..fixture.build_transfer(3, 2, 1)
    };
    fixture.send_transfer(1, &misdated);
    fixture.run_for(generation_gap);
    for number in numbers.clone() {
        let result = fixture.send_transfer(1, &build_payment(&fixture, 2, number, 2));
        assert_eq!(result.status, TransferStatus::Settled);
    }
    fixture.run_for(ID_WINDOW * 4);
    fixture.restart();
    let payments = numbers.map(|number| build_payment(&fixture, 3, number, 3));
    let request = (fixture.cluster).sign_request(
        Submitter::Bank(BankId(1)),
        &Operation::Transfers(payments.collect()),
    );
    let block =
        (fixture.cluster).build_block(fixture.last_block.as_ref(), fixture.time, vec![request]);

    let mut signing_store = fixture.store.clone();
    (signing_store.records).retain(|key, records| {
        key.payer == BankId(1) || is_dropped(records[0].record.height - start_height)
    });
    let mut signer = fixture.ledger.clone();
    let expected = signer.execute_block(&mut signing_store, &block).unwrap();
    let results = extract_results(expected[0].clone());
    assert_eq!(
        results.iter().filter(|it| it.status.is_success()).count(),
        GROUP_SIZE.into()
    );
    let chain = &mut NextHeader(signer.state_hash());
    let variant = (fixture.ledger).find_variant(&mut fixture.store.clone(), &block, chain);
    assert!(variant.unwrap().is_some(), "no variant fits");
}
