use std::time::Duration;

use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;

#[test]
fn each_invalid_transfer_is_rejected_with_its_reason_and_moves_nothing() {
    let mut fixture = Fixture::new();
    fixture
        .execute_action(AdminAction::SuspendBank { bank: BankId(4) })
        .unwrap();
    let valid = fixture.build_transfer(0, 2, 10);
    let too_late = Some(START_TIME.saturating_add(Duration::from_secs(25 * 3600)));
    let cases = [
        (
            1,
            Transfer {
                amount: Amount(1001),
                ..valid.clone()
            },
            InsufficientFunds,
        ),
        (
            1,
            Transfer {
                amount: Amount::MAX,
                ..valid.clone()
            },
            InsufficientFunds,
        ),
        (
            1,
            Transfer {
                amount: Amount(0),
                ..valid.clone()
            },
            ZeroAmount,
        ),
        (
            1,
            Transfer {
                amount: Amount(Amount::MAX.0 + 1),
                ..valid.clone()
            },
            AmountTooLarge,
        ),
        (
            1,
            Transfer {
                amount: Amount(u64::MAX),
                ..valid.clone()
            },
            AmountTooLarge,
        ),
        (
            1,
            Transfer {
                payee: BankId(0),
                ..valid.clone()
            },
            UnknownPayee,
        ),
        (
            1,
            Transfer {
                payee: BankId(5),
                ..valid.clone()
            },
            UnknownPayee,
        ),
        (
            1,
            Transfer {
                payee: BankId(u32::MAX),
                ..valid.clone()
            },
            UnknownPayee,
        ),
        (
            1,
            Transfer {
                payee: BankId(1),
                ..valid.clone()
            },
            SameBank,
        ),
        (
            1,
            Transfer {
                payee: BankId(4),
                ..valid.clone()
            },
            PayeeSuspended,
        ),
        (
            4,
            Transfer {
                payee: BankId(2),
                ..valid.clone()
            },
            PayerSuspended,
        ),
        (
            1,
            Transfer {
                currency: Currency::USD,
                ..valid.clone()
            },
            UnsupportedCurrency,
        ),
        (
            1,
            Transfer {
                expires_at: Some(START_TIME),
                ..valid.clone()
            },
            Expired,
        ),
        (
            1,
            Transfer {
                is_two_phase: true,
                expires_at: too_late,
                ..valid.clone()
            },
            ExpiryTooLate,
        ),
    ];
    for (id, (payer, transfer, reason)) in (1u128..).zip(cases) {
        let result = fixture.send_transfer(
            payer,
            &Transfer {
                id: id.into(),
                ..transfer.clone()
            },
        );
        assert_eq!(result.status, Rejected(reason), "{transfer:?}");
    }
    assert_eq!(fixture.get_balances(), [1000; 4]);
    assert!(fixture.store.entries.is_empty());
}

#[test]
fn a_settled_transfer_has_an_entry_on_both_sides() {
    let mut fixture = Fixture::new();
    let reference = Reference::new("invoice 17").unwrap();
    let transfer = Transfer {
        reference: reference.clone(),
        ..fixture.build_transfer(9, 2, 1000)
    };
    let expected = TransferResult {
        status: Settled,
        height: 1,
        is_duplicate: false,
        is_replay: false,
    };
    assert_eq!(fixture.send_transfer(1, &transfer), expected);

    let debit = AccountEntry {
        sequence: 1,
        height: 1,
        time: START_TIME,
        kind: EntryKind::Transfer,
        direction: Direction::Debit,
        counterparty: Some(BankId(2)),
        id: 9.into(),
        amount: Amount(1000),
        currency: Currency::EUR,
        balance: Balance(0),
        reference: reference.clone(),
        extras: Default::default(),
    };
    let credit = AccountEntry {
        direction: Direction::Credit,
        counterparty: Some(BankId(1)),
        balance: Balance(2000),
        ..debit.clone()
    };
    assert_eq!(fixture.get_entries(1), [debit]);
    assert_eq!(fixture.get_entries(2), [credit]);
}

#[test]
fn a_credit_limit_covers_exactly_its_amount() {
    let mut fixture = Fixture::new();
    let action = AdminAction::SetCreditLimit {
        bank: BankId(1),
        limit: build_euros(500),
    };
    fixture.execute_action(action).unwrap();
    let transfers =
        [(1, 1501), (2, 1500), (3, 1)].map(|(id, amount)| fixture.build_transfer(id, 2, amount));
    let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
    assert_eq!(
        statuses,
        [
            Rejected(InsufficientFunds),
            Settled,
            Rejected(InsufficientFunds)
        ]
    );
    assert_eq!(fixture.get_balances(), [-500, 2500, 1000, 1000]);
}

#[test]
fn a_balance_never_exceeds_18_digits() {
    let mut fixture = Fixture::new();
    let amount = build_euros(Amount::MAX.0 - 1001);
    fixture
        .execute_action(AdminAction::Fund {
            bank: BankId(2),
            amount,
        })
        .unwrap();
    let transfers = [
        fixture.build_transfer(1, 2, 2),
        fixture.build_transfer(2, 2, 1),
    ];
    let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
    assert_eq!(statuses, [Rejected(BalanceOverflow), Settled]);
}

#[test]
fn currencies_have_separate_accounts() {
    let mut fixture = Fixture::new();
    let amount = Money {
        amount: Amount(70),
        currency: Currency::JPY,
    };
    fixture
        .execute_action(AdminAction::Fund {
            bank: BankId(1),
            amount,
        })
        .unwrap();
    let transfers = [(1, 71), (2, 70)].map(|(id, amount)| Transfer {
        currency: Currency::JPY,
        ..fixture.build_transfer(id, 2, amount)
    });
    let statuses = extract_statuses(&fixture.send_transfers(1, &transfers));
    assert_eq!(statuses, [Rejected(InsufficientFunds), Settled]);
    let Outcome::Accounts(accounts) = fixture.execute_query(2, Query::Accounts) else {
        panic!()
    };
    let balances: Vec<_> = accounts
        .iter()
        .map(|each| (each.currency, each.balance.0))
        .collect();
    assert_eq!(balances, [(Currency::EUR, 1000), (Currency::JPY, 70)]);
}

#[test]
fn version_1_time_never_decreases() {
    let mut fixture = Fixture::with_version_1();
    fixture.execute_block(Vec::new());
    fixture.time = Timestamp(5);
    fixture.execute_block(Vec::new());
    assert_eq!(fixture.ledger.time(), START_TIME);
}

#[test]
fn a_block_out_of_order_is_refused() {
    let mut fixture = Fixture::new();
    fixture.execute_block(Vec::new());
    let block = fixture.last_block.as_ref().unwrap();
    let error = fixture
        .ledger
        .execute_block(&mut fixture.store, block)
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "block 1 is out of order: the next block is 2"
    );
}
