//! Daily cut-offs, and the extracts that prove positions.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_ledger::{CertifiedExtract, ExtractError, Suspension, TransferTotal, Turnover};
use dimora_types::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::{Fixture, START_TIME, build_euros};

const HOUR: Duration = Duration::from_secs(3600);

/// [`START_TIME`] is 08:00 UTC on day 0.
fn get_day(index: u64) -> Day {
    Day(Day::from_time(START_TIME).0 + index)
}

fn certify_state(fixture: &Fixture) -> BlockCertificate {
    let header = BlockHeader {
        height: fixture.ledger.height(),
        time: fixture.ledger.time(),
        chain_hash: Digest::default(),
        state_hash: fixture.ledger.state_hash(),
        outcome_root: Digest::default(),
    };
    let message = header.compute_signing_digest(fixture.cluster.file.cluster_id());
    let sign = |node| ReplySignature {
        node,
        signature: derive_test_key(Submitter::Node(node)).sign(&message),
    };
    BlockCertificate {
        header,
        replies: vec![sign(NodeId(0)), sign(NodeId(1))],
    }
}

fn encode_extract(fixture: &Fixture, day: Option<u64>) -> Vec<u8> {
    let mut builder = fixture.ledger.start_extract(day.map(get_day));
    while let Some(key) = builder.find_missing_key() {
        builder.add_record(&fixture.store.permanent_records[&key]);
    }
    builder.into_bytes()
}

fn verify_extract(fixture: &Fixture, bytes: Vec<u8>) -> Result<CertifiedExtract, ExtractError> {
    CertifiedExtract::verify(bytes, certify_state(fixture), &fixture.cluster.file)
}

pub fn read_extract(fixture: &Fixture, day: Option<u64>) -> CertifiedExtract {
    verify_extract(fixture, encode_extract(fixture, day)).unwrap()
}

/// Returns the opening balance, the debits and the closing balance of bank 1, or `None` if `day` has no
/// close.
fn read_payer(fixture: &Fixture, day: Option<u64>) -> Option<(i64, u128, i64)> {
    let extract = read_extract(fixture, day);
    assert!(extract.is_for_day(day.map(get_day)));
    let position = extract.positions().accounts[0];
    let turnover = (position.turnover).filter(|_| extract.closed_day() == day.map(get_day))?;
    Some((
        turnover.opening_balance.0,
        turnover.debits.amount,
        position.account.balance.0,
    ))
}

/// The amount is also the transfer's id.
fn pay_amount(fixture: &mut Fixture, amount: u64) {
    let transfer = fixture.build_transfer(amount.into(), 2, amount);
    assert_eq!(
        fixture.send_transfer(1, &transfer).status,
        TransferStatus::Settled
    );
}

fn set_cut_off(fixture: &mut Fixture, hour: u32, utc_offset_hours: i32) {
    let cut_off = CutOff::with_fixed_offset(3600 * hour, 3600 * utc_offset_hours);
    (fixture.execute_action(AdminAction::SetCutOff(cut_off))).unwrap();
}

#[test]
fn a_day_holds_exactly_the_blocks_before_its_cut_off() {
    let mut fixture = Fixture::new();
    set_cut_off(&mut fixture, 10, 1);
    let bank = BankId(2);
    fixture
        .execute_action(AdminAction::Fund {
            bank,
            amount: build_euros(50),
        })
        .unwrap();
    fixture
        .execute_action(AdminAction::Withdraw {
            bank,
            amount: build_euros(20),
        })
        .unwrap();
    fixture
        .execute_action(AdminAction::SuspendDebits { bank })
        .unwrap();
    fixture.advance_time(HOUR - Duration::from_millis(1));
    pay_amount(&mut fixture, 1);
    assert_eq!(read_payer(&fixture, Some(0)), None);
    let last_height = fixture.ledger.height();
    fixture.advance_time(Duration::from_millis(1));
    pay_amount(&mut fixture, 2);
    fixture
        .execute_action(AdminAction::ResumeDebits { bank })
        .unwrap();
    fixture.restart();

    assert_eq!(read_payer(&fixture, Some(0)), Some((1000, 1, 999)));
    assert_eq!(read_payer(&fixture, None), Some((999, 2, 997)));
    let extract = read_extract(&fixture, Some(0));
    let close = extract.positions();
    assert_eq!(close.height, last_height);
    assert_eq!(close.supply[&Currency::EUR], 4030);
    assert_eq!(close.suspensions[1], Suspension::Debits);
    let expected = Turnover {
        opening_balance: Balance(1000),
        credits: TransferTotal {
            count: 1,
            amount: 1,
        },
        fundings: 50,
        withdrawals: 20,
        ..Turnover::default()
    };
    assert_eq!(close.accounts[1].turnover, Some(expected));
}

#[test]
fn a_new_cut_off_neither_skips_a_day_nor_closes_one_twice() {
    let mut fixture = Fixture::new();
    // That time has passed, so day 0 still ends at 24:00.
    set_cut_off(&mut fixture, 7, 0);
    fixture.advance_time(15 * HOUR);
    pay_amount(&mut fixture, 1);
    fixture.advance_time(HOUR);
    pay_amount(&mut fixture, 2);
    fixture.advance_time(8 * HOUR);
    // Day 1 has closed at 07:00, so this applies from day 2.
    set_cut_off(&mut fixture, 9, 0);
    fixture.advance_time(2 * HOUR);
    pay_amount(&mut fixture, 4);
    assert_eq!(read_payer(&fixture, Some(0)), Some((1000, 1, 999)));
    assert_eq!(read_payer(&fixture, Some(1)), Some((999, 2, 997)));
    assert_eq!(read_payer(&fixture, Some(2)), None);
}

#[test]
fn a_day_without_a_block_has_no_close() {
    let mut fixture = Fixture::new();
    pay_amount(&mut fixture, 1);
    fixture.advance_time(48 * HOUR);
    pay_amount(&mut fixture, 2);
    fixture.advance_time(24 * HOUR);
    pay_amount(&mut fixture, 4);
    let days = [0, 1, 2].map(|day| read_payer(&fixture, Some(day)));
    assert_eq!(days, [Some((1000, 1, 999)), None, Some((999, 2, 997))]);
}

/// The clocks are 5 days fast, and pass a cut-off before they are corrected.
#[test]
fn a_clock_error_changes_no_close_and_the_skipped_days_still_close() {
    let mut fixture = Fixture::new();
    pay_amount(&mut fixture, 1);
    let true_time = fixture.time;
    fixture.advance_time(5 * 24 * HOUR);
    pay_amount(&mut fixture, 2);
    fixture.advance_time(24 * HOUR);
    pay_amount(&mut fixture, 4);
    fixture.restart();
    fixture.time = true_time.saturating_add(HOUR);
    pay_amount(&mut fixture, 8);
    for day in 1..=7 {
        fixture.advance_time(24 * HOUR);
        pay_amount(&mut fixture, 10 * day);
    }
    let debits = (0..=7).map(|day| read_payer(&fixture, Some(day)).map(|payer| payer.1));
    let expected = [1, 4 + 8 + 10, 20, 30, 40, 2, 50 + 60].map(Some);
    assert_eq!(Vec::from_iter(debits), [&expected[..], &[None]].concat());
}

#[test]
fn days_partition_the_blocks_and_never_change_under_any_clocks() {
    for seed in 0..20 {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        let mut known_closes = BTreeMap::new();
        for _ in 0..60 {
            let jump = random.random_range(0..60) * HOUR;
            fixture.time = match random.random_range(0..3) {
                0 => fixture.time.saturating_sub(jump),
                _ => fixture.time.saturating_add(jump),
            };
            match random.random_range(0..4) {
                0 => set_cut_off(
                    &mut fixture,
                    random.random_range(1..=24),
                    random.random_range(-12..=14),
                ),
                _ => drop(fixture.execute_block(Vec::new())),
            }
            let extract = read_extract(&fixture, None);
            let calendar = extract.calendar().unwrap();
            for (day, close) in &known_closes {
                assert_eq!(calendar.closes.get(day), Some(close), "seed {seed}");
            }
            known_closes = calendar.closes.clone();
            let days = calendar.closes.keys().chain([&calendar.open_day]);
            let mut ranges: Vec<_> = days
                .map(|day| calendar.find_heights(*day).unwrap())
                .collect();
            ranges.sort_by_key(|range| range.start);
            assert_eq!(ranges[0].start, 1, "seed {seed}");
            assert!(
                ranges.is_sorted_by(|earlier, later| earlier.end == later.start),
                "seed {seed}"
            );
            assert!(
                calendar.next_cut_off_time > fixture.ledger.time(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn every_close_is_kept_and_the_snapshot_holds_only_its_digest() {
    let mut fixture = Fixture::new();
    for _ in 0..500 {
        fixture.execute_block(Vec::new());
        fixture.advance_time(24 * HOUR);
    }
    assert_eq!(read_payer(&fixture, Some(0)), Some((1000, 0, 1000)));
    assert!(fixture.ledger.encode_snapshot().len() < 500 * 150);
}

#[test]
fn rejections_for_lack_of_cover_count_once_and_need_no_account() {
    let mut fixture = Fixture::new();
    let (bank, amount) = (BankId(2), "1.00 USD".parse::<Money>().unwrap());
    (fixture.execute_action(AdminAction::Fund { bank, amount })).unwrap();
    let euro_transfer = fixture.build_transfer(1, 2, 1001);
    let dollar_transfer = Transfer {
        currency: amount.currency,
        ..fixture.build_transfer(2, 2, 7)
    };
    let other_rejection = fixture.build_transfer(3, 1, 5000);
    for _ in 0..2 {
        let transfers = [&euro_transfer, &dollar_transfer, &other_rejection].map(Transfer::clone);
        fixture.send_transfers(1, &transfers);
    }
    fixture.restart();
    fixture.advance_time(24 * HOUR);
    fixture.execute_block(Vec::new());
    let list_shortfalls = |day| {
        let extract = read_extract(&fixture, day);
        let positions = extract
            .positions()
            .accounts
            .iter()
            .filter(|it| it.uncovered.count > 0);
        Vec::from_iter(positions.map(|it| (it.bank.0, it.uncovered.count, it.uncovered.amount)))
    };
    assert_eq!(list_shortfalls(Some(0)), [(1, 1, 1001), (1, 1, 7)]);
    assert_eq!(list_shortfalls(None), []);
    assert_eq!(fixture.ledger.get_accounts(BankId(1)).len(), 1);
}

#[test]
fn the_first_day_opens_at_the_upgrade() {
    for version in [RuleVersion::V1, RuleVersion::V2, RuleVersion::V3] {
        let mut fixture = Fixture::with_version_1();
        fixture.cluster.rule_version = version;
        pay_amount(&mut fixture, 1);
        let position = read_extract(&fixture, None).positions().accounts[0];
        assert_eq!((position.account.balance.0, position.turnover), (999, None));
        fixture.cluster.rule_version = RuleVersion::V4;
        pay_amount(&mut fixture, 2);
        assert_eq!(read_payer(&fixture, None), Some((999, 2, 997)));
    }
}

#[test]
fn no_altered_byte_changes_what_an_extract_proves() {
    let read_content = |extract: CertifiedExtract| {
        let commands: Vec<_> = extract.list_commands().collect();
        let calendar = extract.calendar().map(encode);
        (
            extract.positions().clone(),
            commands,
            calendar,
            extract.directory().clone(),
        )
    };
    for (mut fixture, day) in [
        (Fixture::new(), None),
        (Fixture::new(), Some(0)),
        (Fixture::with_version_1(), None),
    ] {
        (fixture.execute_action(AdminAction::SuspendBank { bank: BankId(3) })).unwrap();
        pay_amount(&mut fixture, 1);
        fixture.advance_time(24 * HOUR);
        pay_amount(&mut fixture, 2);
        fixture.send_transfer(1, &fixture.build_transfer(3, 2, 5000));
        let expected = read_content(read_extract(&fixture, day));
        let bytes = encode_extract(&fixture, day);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            if let Ok(extract) = verify_extract(&fixture, altered) {
                assert_eq!(read_content(extract), expected, "byte {index}");
            }
        }
    }
}

#[test]
fn cut_off_whose_days_do_not_ascend_is_rejected() {
    let mut fixture = Fixture::new();
    let mut reversed = CutOff::with_fixed_offset(3600, -12 * 3600);
    reversed.offsets.push(ZoneOffset {
        first_day: get_day(1),
        utc_offset_s: 12 * 3600,
    });
    let without_offset = CutOff {
        offsets: Vec::new(),
        ..CutOff::default()
    };
    for cut_off in [reversed, without_offset, CutOff::with_fixed_offset(0, 0)] {
        let result = fixture.execute_action(AdminAction::SetCutOff(cut_off));
        assert_eq!(result, Err(AdminError::InvalidCutOff));
    }
}

#[test]
fn bank_whose_debits_are_suspended_is_paid_and_alone_learns_of_it() {
    let mut fixture = Fixture::new();
    let bank = BankId(2);
    (fixture.execute_action(AdminAction::SuspendDebits { bank })).unwrap();
    fixture.restart();
    pay_amount(&mut fixture, 1);
    let result = fixture.send_transfer(2, &fixture.build_transfer(1, 1, 1));
    assert_eq!(
        result.status,
        TransferStatus::Rejected(RejectReason::PayerSuspended)
    );
    for (reader, expected) in [(1, false), (2, true)] {
        let outcome = fixture.execute_query(reader, Query::GetBank(bank));
        assert!(matches!(outcome, Outcome::Bank(Some(bank)) if bank.is_suspended == expected));
    }
    // Every member would get this command as an update of its cluster file.
    assert_eq!(
        fixture.execute_action(AdminAction::ResumeBank { bank }),
        Err(AdminError::OnlyDebitsSuspended(bank))
    );
    let resumption = AdminAction::ResumeDebits { bank };
    assert!(!resumption.changes_directory());
    fixture.execute_action(resumption).unwrap();
    let result = fixture.send_transfer(2, &fixture.build_transfer(2, 1, 1));
    assert_eq!(result.status, TransferStatus::Settled);
    let unknown = AdminAction::SuspendDebits { bank: BankId(9) };
    assert_eq!(
        fixture.execute_action(unknown),
        Err(AdminError::UnknownBank(BankId(9)))
    );
}

#[test]
fn full_suspension_outlasts_a_resumption_of_debits_and_its_end_lifts_both() {
    let mut fixture = Fixture::new();
    let bank = BankId(2);
    let rejected = TransferStatus::Rejected(RejectReason::PayerSuspended);
    let steps = [
        (AdminAction::SuspendBank { bank }, rejected),
        (AdminAction::ResumeDebits { bank }, rejected),
        (AdminAction::SuspendDebits { bank }, rejected),
        (AdminAction::ResumeBank { bank }, TransferStatus::Settled),
    ];
    for (id, (action, expected)) in (1..).zip(steps) {
        fixture.execute_action(action).unwrap();
        let result = fixture.send_transfer(2, &fixture.build_transfer(id, 1, 1));
        assert_eq!(result.status, expected, "step {id}");
    }
}
