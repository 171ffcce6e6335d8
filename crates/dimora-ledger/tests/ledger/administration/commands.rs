use dimora_ledger::testing::derive_test_key;
use dimora_types::AdminAction::*;
use dimora_types::*;

use crate::fixture::*;

fn get_operator_key(index: u8) -> SecretKey {
    derive_test_key(Submitter::Operator(index))
}

pub fn build_bank(id: u32, name: &str) -> Bank {
    Bank {
        id: BankId(id),
        name: name.parse().unwrap(),
        bic: None,
        member_id: None,
        public_key: derive_test_key(Submitter::Bank(BankId(id))).public_key(),
        is_suspended: false,
    }
}

pub fn submit_command(fixture: &mut Fixture, operator: u8, command: SignedCommand) -> Outcome {
    let operation = Operation::Admin(command);
    fixture.execute_request(
        fixture
            .cluster
            .sign_request(Submitter::Operator(operator), &operation),
    )
}

#[test]
fn only_distinct_operator_signatures_on_this_command_and_cluster_count() {
    let mut fixture = Fixture::new();
    let cluster_id = *fixture.cluster.file.cluster_id();
    let build_command = |sequence, amount| {
        SignedCommand::new(
            sequence,
            Fund {
                bank: BankId(1),
                amount: build_euros(amount),
            },
        )
    };
    let sign = |mut command: SignedCommand, cluster_id: &Digest, key: SecretKey| {
        command.add_signature(cluster_id, &key);
        command.signatures.remove(0)
    };
    let valid = sign(build_command(1, 5), &cluster_id, get_operator_key(0));
    for second in [
        valid.clone(),
        sign(
            build_command(1, 5),
            &cluster_id,
            derive_test_key(Submitter::Bank(BankId(1))),
        ),
        sign(build_command(1, 5), &Digest::default(), get_operator_key(1)),
        sign(build_command(1, 6), &cluster_id, get_operator_key(1)),
        sign(build_command(2, 5), &cluster_id, get_operator_key(1)),
    ] {
        let command = SignedCommand {
            signatures: vec![valid.clone(), second],
            ..build_command(1, 5)
        };
        assert_eq!(
            submit_command(&mut fixture, 0, command),
            Outcome::Failed(RequestFailure::TooFewSignatures)
        );
    }
    assert_eq!(
        fixture.execute_query(1, Query::AdminSequence),
        Outcome::AdminSequence(1)
    );
}

#[test]
fn a_command_executes_once_and_a_failed_one_stays_failed() {
    let mut fixture = Fixture::new();
    let withdrawal = Withdraw {
        bank: BankId(1),
        amount: build_euros(1500),
    };
    let funding = Fund {
        bank: BankId(1),
        amount: build_euros(500),
    };
    let failure = Err(AdminError::InsufficientFunds {
        available: build_euros(1000),
    });
    let cases = [
        (
            9,
            &funding,
            Err(AdminError::EarlySequence {
                actual: 9,
                expected: 1,
            }),
        ),
        (1, &withdrawal, failure.clone()),
        (2, &funding, Ok(3)),
        (2, &funding, Ok(3)),
        (1, &withdrawal, failure),
        (
            2,
            &withdrawal,
            Err(AdminError::WrongSequence {
                actual: 2,
                expected: 3,
            }),
        ),
        (
            0,
            &withdrawal,
            Err(AdminError::WrongSequence {
                actual: 0,
                expected: 3,
            }),
        ),
        (3, &withdrawal, Ok(8)),
    ];
    for (sequence, action, expected) in cases {
        let request = fixture.cluster.sign_command(sequence, action.clone());
        assert_eq!(fixture.execute_request(request), Outcome::Admin(expected));
    }
    let entries: Vec<_> = fixture
        .get_entries(1)
        .iter()
        .map(|each| (each.kind, each.balance.0))
        .collect();
    assert_eq!(
        entries,
        [(EntryKind::Funding, 1500), (EntryKind::Withdrawal, 0)]
    );
}

#[test]
fn an_invalid_action_changes_no_member_and_no_balance() {
    let mut fixture = Fixture::new();
    let directory = fixture.ledger.directory().clone();
    let (bank, unknown) = (BankId(1), BankId(5));
    let used_key = get_operator_key(0).public_key();
    let weak_key = PublicKey([0; 32]);
    let bic: Label = "NOTABIC".parse().unwrap();
    let too_large = build_euros(Amount::MAX.0);
    let register = |bank| RegisterBank(Box::new(bank));
    let cases = [
        (
            SuspendBank { bank: unknown },
            AdminError::UnknownBank(unknown),
        ),
        (
            ResumeBank { bank: BankId(0) },
            AdminError::UnknownBank(BankId(0)),
        ),
        (
            Fund {
                bank: unknown,
                amount: build_euros(1),
            },
            AdminError::UnknownBank(unknown),
        ),
        (
            Fund {
                bank,
                amount: build_euros(0),
            },
            AdminError::InvalidAmount(build_euros(0)),
        ),
        (
            Fund {
                bank,
                amount: too_large,
            },
            AdminError::InvalidAmount(too_large),
        ),
        (
            SetCreditLimit {
                bank,
                limit: build_euros(u64::MAX),
            },
            AdminError::InvalidAmount(build_euros(u64::MAX)),
        ),
        (
            SetBankKey {
                bank,
                public_key: used_key,
            },
            AdminError::KeyInUse(used_key),
        ),
        (
            SetBankKey {
                bank,
                public_key: weak_key,
            },
            AdminError::InvalidKey(weak_key),
        ),
        (
            register(build_bank(6, "new")),
            AdminError::WrongBankId {
                actual: BankId(6),
                expected: unknown,
            },
        ),
        (
            register(build_bank(5, "BANK-1")),
            AdminError::AliasInUse {
                alias: "BANK-1".parse().unwrap(),
                bank,
            },
        ),
        (
            register(Bank {
                bic: Some(bic.clone()),
                ..build_bank(5, "new")
            }),
            AdminError::InvalidBic(bic),
        ),
        (
            SetOperators(OperatorSet {
                threshold: 0,
                keys: vec![used_key],
            }),
            AdminError::InvalidThreshold { threshold: 0 },
        ),
        (
            SetOperators(OperatorSet {
                threshold: 2,
                keys: vec![used_key],
            }),
            AdminError::InvalidThreshold { threshold: 2 },
        ),
        (
            SetOperators(OperatorSet {
                threshold: 2,
                keys: vec![used_key; 2],
            }),
            AdminError::KeyInUse(used_key),
        ),
    ];
    for (action, expected) in cases {
        assert_eq!(fixture.execute_action(action), Err(expected));
    }
    assert_eq!(*fixture.ledger.directory(), directory);
    assert_eq!(fixture.get_balances(), [1000; 4]);
}

#[test]
fn a_registered_bank_can_be_found_paid_and_can_pay() {
    let mut fixture = Fixture::new();
    let bank = Box::new(Bank {
        bic: Some("NEWBDEFFXXX".parse().unwrap()),
        ..build_bank(5, "new")
    });
    fixture.execute_action(RegisterBank(bank.clone())).unwrap();
    let query = Query::FindBank("NEWBDEFF".parse().unwrap());
    assert_eq!(fixture.execute_query(1, query), Outcome::Bank(Some(bank)));
    fixture.send_transfer(1, &fixture.build_transfer(1, 5, 30));
    fixture.send_transfer(5, &fixture.build_transfer(1, 2, 20));
    assert_eq!(fixture.get_account(5).balance, Balance(10));
}

#[test]
fn a_resumed_bank_pays_again() {
    let mut fixture = Fixture::new();
    fixture
        .execute_action(SuspendBank { bank: BankId(1) })
        .unwrap();
    fixture
        .execute_action(ResumeBank { bank: BankId(1) })
        .unwrap();
    let status = fixture
        .send_transfer(1, &fixture.build_transfer(1, 2, 1))
        .status;
    assert_eq!(status, TransferStatus::Settled);
}

#[test]
fn replaced_operators_no_longer_count() {
    let mut fixture = Fixture::new();
    let keys = [0, 7]
        .map(|index| get_operator_key(index).public_key())
        .to_vec();
    let mut command = SignedCommand::new(1, SetOperators(OperatorSet { threshold: 2, keys }));
    for index in [0, 1, 7] {
        command.add_signature(fixture.cluster.file.cluster_id(), &get_operator_key(index));
    }
    assert_eq!(
        submit_command(&mut fixture, 0, command),
        Outcome::Admin(Ok(1))
    );
    let action = SuspendBank { bank: BankId(1) };
    let outcome = fixture.execute_request(fixture.cluster.sign_command(2, action.clone()));
    assert_eq!(outcome, Outcome::Failed(RequestFailure::TooFewSignatures));

    let mut command = SignedCommand::new(2, action);
    for index in [0, 7] {
        command.add_signature(fixture.cluster.file.cluster_id(), &get_operator_key(index));
    }
    let outcome = submit_command(&mut fixture, 1, command.clone());
    assert_eq!(outcome, Outcome::Failed(RequestFailure::WrongKey));
    assert_eq!(
        submit_command(&mut fixture, 0, command),
        Outcome::Admin(Ok(4))
    );
}
