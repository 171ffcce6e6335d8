//! Daily cut-offs, and the extracts that prove positions.

use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_ledger::{CertifiedExtract, Ledger, LedgerExtract, MAX_CLOSE_COUNT, Turnover};
use dimora_types::*;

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

fn read_extract(fixture: &Fixture, day: Option<u64>) -> CertifiedExtract {
    let bytes = fixture.ledger.create_extract(day.map(get_day)).encode();
    let extract = LedgerExtract::decode(&bytes).unwrap();
    extract
        .verify(certify_state(fixture), fixture.cluster.file.committee())
        .unwrap()
}

/// Returns the opening balance, the debits and the closing balance of bank 1.
fn read_payer(fixture: &Fixture, day: Option<u64>) -> Option<(i64, u128, i64)> {
    let position = read_extract(fixture, day)
        .read_positions()
        .unwrap()?
        .accounts[0];
    let turnover = position.turnover?;
    Some((
        turnover.opening_balance.0,
        turnover.debits,
        position.balance.0,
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

fn set_cut_off(fixture: &mut Fixture, text: &str) {
    fixture
        .execute_action(AdminAction::SetCutOff(text.parse().unwrap()))
        .unwrap();
}

#[test]
fn a_day_holds_exactly_the_blocks_before_its_cut_off() {
    let mut fixture = Fixture::new();
    set_cut_off(&mut fixture, "10:00+01:00");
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
        .execute_action(AdminAction::ResumeBank { bank })
        .unwrap();
    fixture.restart();

    assert_eq!(read_payer(&fixture, Some(0)), Some((1000, 1, 999)));
    assert_eq!(read_payer(&fixture, None), Some((999, 2, 997)));
    let close = read_extract(&fixture, Some(0))
        .read_positions()
        .unwrap()
        .unwrap();
    assert_eq!(close.height, last_height);
    assert_eq!(close.supply[&Currency::EUR], 4030);
    assert_eq!(close.suspensions[1], Suspension::Debits);
    let expected = Turnover {
        credits: 1,
        credit_count: 1,
        fundings: 50,
        withdrawals: 20,
        ..Turnover::new(Balance(1000))
    };
    assert_eq!(close.accounts[1].turnover, Some(expected));
}

#[test]
fn a_new_cut_off_neither_skips_a_day_nor_closes_one_twice() {
    let mut fixture = Fixture::new();
    // That time has passed, so day 0 still ends at 24:00.
    set_cut_off(&mut fixture, "07:00");
    fixture.advance_time(15 * HOUR);
    pay_amount(&mut fixture, 1);
    fixture.advance_time(HOUR);
    pay_amount(&mut fixture, 2);
    fixture.advance_time(8 * HOUR);
    // Day 1 has closed at 07:00, so this applies from day 2.
    set_cut_off(&mut fixture, "09:00");
    fixture.advance_time(2 * HOUR);
    pay_amount(&mut fixture, 4);
    assert_eq!(read_payer(&fixture, Some(0)), Some((1000, 1, 999)));
    assert_eq!(read_payer(&fixture, Some(1)), Some((999, 2, 997)));
    assert_eq!(read_payer(&fixture, Some(2)), None);
}

#[test]
fn a_day_without_a_block_closes_without_turnover() {
    let mut fixture = Fixture::new();
    pay_amount(&mut fixture, 1);
    fixture.advance_time(72 * HOUR);
    pay_amount(&mut fixture, 2);
    let days = [0, 1, 2, 3].map(|day| read_payer(&fixture, Some(day)));
    let idle = Some((999, 0, 999));
    assert_eq!(days, [Some((1000, 1, 999)), idle, idle, None]);
}

#[test]
fn a_close_that_a_clock_error_caused_is_undone() {
    let mut fixture = Fixture::new();
    pay_amount(&mut fixture, 1);
    fixture.advance_time(24 * HOUR);
    pay_amount(&mut fixture, 2);
    let true_time = fixture.time;
    for amount in [4, 8] {
        fixture.advance_time(1000 * HOUR);
        pay_amount(&mut fixture, amount);
    }
    fixture.restart();
    fixture.time = true_time.saturating_add(HOUR);
    pay_amount(&mut fixture, 16);
    assert_eq!(read_payer(&fixture, Some(1)), None);
    fixture.advance_time(24 * HOUR);
    pay_amount(&mut fixture, 32);
    let days = [0, 1, 2].map(|day| read_payer(&fixture, Some(day)));
    assert_eq!(days, [Some((1000, 1, 999)), Some((999, 30, 969)), None]);
}

#[test]
fn only_the_newest_closes_are_kept() {
    let mut fixture = Fixture::new();
    for _ in 0..MAX_CLOSE_COUNT + 2 {
        fixture.execute_block(Vec::new());
        fixture.advance_time(24 * HOUR);
    }
    assert_eq!(read_payer(&fixture, Some(0)), None);
    assert_eq!(read_payer(&fixture, Some(1)), Some((1000, 0, 1000)));
}

#[test]
fn the_first_day_opens_at_the_upgrade() {
    let mut fixture = Fixture::with_version_1();
    pay_amount(&mut fixture, 1);
    let position = read_extract(&fixture, None)
        .read_positions()
        .unwrap()
        .unwrap()
        .accounts[0];
    assert_eq!((position.balance, position.turnover), (Balance(999), None));
    fixture.cluster.rule_version = RuleVersion::V2;
    pay_amount(&mut fixture, 2);
    assert_eq!(read_payer(&fixture, None), Some((999, 2, 997)));
}

#[test]
fn no_altered_byte_changes_what_an_extract_or_a_snapshot_proves() {
    let read_content = |extract: CertifiedExtract| {
        let commands: Vec<_> = extract.list_commands().collect();
        (
            extract.read_positions().unwrap(),
            commands,
            extract.directory().clone(),
        )
    };
    for (mut fixture, day) in [
        (Fixture::new(), None),
        (Fixture::new(), Some(0)),
        (Fixture::with_version_1(), None),
    ] {
        fixture
            .execute_action(AdminAction::SuspendBank { bank: BankId(3) })
            .unwrap();
        pay_amount(&mut fixture, 1);
        fixture.advance_time(24 * HOUR);
        pay_amount(&mut fixture, 2);
        let cluster = &fixture.cluster.file;
        let certificate = certify_state(&fixture);
        let expected = read_content(read_extract(&fixture, day));
        let day = day.map(get_day);
        let list_alterations = |bytes: Vec<u8>| {
            (0..bytes.len()).map(move |index| {
                let mut altered = bytes.clone();
                altered[index] ^= 1;
                altered
            })
        };
        let extracts = list_alterations(fixture.ledger.create_extract(day).encode())
            .filter_map(|bytes| LedgerExtract::decode(&bytes).ok());
        let snapshots = list_alterations(fixture.ledger.encode_snapshot())
            .filter_map(|bytes| Ledger::decode_snapshot(cluster, &bytes).ok())
            .filter(|ledger| ledger.state_hash() == certificate.header.state_hash);
        for ledger in snapshots {
            assert_eq!(ledger.encode_snapshot(), fixture.ledger.encode_snapshot());
        }
        let mut refused_count = 0;
        for extract in extracts {
            match extract.verify(certificate.clone(), cluster.committee()) {
                Ok(extract) => assert_eq!(read_content(extract), expected),
                Err(_) => refused_count += 1,
            }
        }
        assert!(refused_count > 100, "{refused_count}");
    }
}

#[test]
fn a_cut_off_has_one_text() {
    for text in ["24:00Z", "18:00+01:00", "00:00:01-05:30"] {
        assert_eq!(text.parse::<CutOff>().unwrap().to_string(), text);
    }
    for text in [
        "",
        "00:00",
        "24:01",
        "18:60",
        "6:00",
        "18",
        "18:00+24:00",
        "18:00Z1",
        "18:00 CET",
    ] {
        assert!(text.parse::<CutOff>().is_err(), "{text}");
    }
}
