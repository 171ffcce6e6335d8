//! Commands with many actions, and the ids of new banks.

use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::administration::commands::build_bank;
use crate::administration::cosigners::submit_action;
use crate::fixture::{Fixture, build_euros};

fn build_batch(actions: Vec<AdminAction>) -> AdminAction {
    AdminAction::Batch(ActionBatch::new(actions, Digest([7; 32])).into())
}

fn derive_public_key(id: u32) -> PublicKey {
    derive_test_key(Submitter::Bank(BankId(id))).public_key()
}

fn build_registration(id: u32, name: &str) -> AdminAction {
    AdminAction::RegisterBank(Box::new(build_bank(id, name)))
}

fn build_funding(bank: u32, amount: u64) -> AdminAction {
    AdminAction::FundWithReference {
        bank: BankId(bank),
        amount: build_euros(amount),
        reference: Reference::new("RTGS 1").unwrap(),
    }
}

fn build_withdrawal(bank: u32, amount: u64) -> AdminAction {
    AdminAction::Withdraw {
        bank: BankId(bank),
        amount: build_euros(amount),
    }
}

#[test]
fn a_batch_executes_every_action_or_none() {
    let mut fixture = Fixture::new();
    let build = |name, withdrawn| {
        build_batch(vec![
            build_registration(5, name),
            build_funding(5, 70),
            build_registration(6, "Sixth"),
            build_funding(1, 5),
            build_withdrawal(5, withdrawn),
        ])
    };
    let cause = Box::new(AdminError::InsufficientFunds {
        available: build_euros(70),
    });
    assert_eq!(
        fixture.execute_action(build("Fifth", 71)),
        Err(AdminError::BatchAction { number: 5, cause })
    );
    assert_eq!(fixture.ledger.directory().banks().len(), 4);
    assert_eq!(fixture.get_balances(), [1000; 4]);
    assert!(fixture.store.entries.is_empty());

    // The rejected batch has reserved neither its names nor its keys.
    fixture.execute_action(build("F1fth", 30)).unwrap();
    fixture.restart();
    assert_eq!(fixture.get_account(5).balance, Balance(40));
    assert_eq!(fixture.get_account(1).balance, Balance(1005));
    let entries = fixture.get_entries(5).iter();
    let entries: Vec<_> = entries
        .map(|it| (it.sequence, it.balance.0, it.reference.as_str()))
        .collect();
    assert_eq!(entries, [(1, 70, "RTGS 1"), (2, 40, "")]);
}

#[test]
fn each_posting_of_a_bank_in_a_batch_has_its_own_id_from_version_5_on() {
    for (version, step) in [(RuleVersion::V4, 0), (RuleVersion::V5, 1 << 64)] {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        let actions = vec![
            build_funding(1, 5),
            build_funding(2, 5),
            build_funding(1, 5),
            build_withdrawal(1, 7),
        ];
        fixture.execute_action(build_batch(actions)).unwrap();
        let list_ids = |bank| Vec::from_iter(fixture.get_entries(bank).iter().map(|it| it.id));
        assert_eq!(
            list_ids(1),
            [1, 1 + step, 1 + 2 * step].map(TransferId::from)
        );
        assert_eq!(list_ids(2), [TransferId::from(1)]);
    }
}

#[test]
fn the_actions_of_a_batch_are_checked_against_each_other() {
    let set_key = |key| AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: derive_public_key(key),
    };
    let cases = [
        (
            vec![
                build_registration(5, "Alpha"),
                build_registration(6, "A1pha"),
            ],
            "action 2",
            "mistaken",
        ),
        (
            vec![set_key(8), set_key(9), set_key(8)],
            "action 3",
            "once did",
        ),
        (
            vec![AdminAction::SetMarkerLimit { limit: 1 }],
            "a batch",
            "each on a bank",
        ),
    ];
    for (actions, prefix, cause) in cases {
        let error = Fixture::new()
            .execute_action(build_batch(actions))
            .unwrap_err()
            .to_string();
        assert!(
            error.starts_with(prefix) && error.contains(cause),
            "{error}"
        );
    }
}

#[test]
fn a_redacted_batch_has_the_same_digest_and_uses_up_no_number() {
    let mut fixture = Fixture::new();
    let build = |amount| {
        build_batch(vec![
            build_registration(5, "Fifth"),
            build_funding(5, amount),
        ])
    };
    let compute_digest = |action| SignedCommand::new(1, action).compute_digest();
    assert_eq!(
        compute_digest(build(70)),
        compute_digest(build(70).to_redacted().into_owned())
    );
    assert_ne!(compute_digest(build(70)), compute_digest(build(71)));
    let request = fixture
        .cluster
        .sign_command(1, build(70).to_redacted().into_owned());
    assert_eq!(
        fixture.execute_request(request),
        Outcome::Failed(RequestFailure::NotPermitted)
    );
    fixture.execute_action(build(70)).unwrap();
    assert_eq!(fixture.get_account(5).balance, Balance(70));
}

#[test]
fn a_nested_batch_or_error_does_not_decode() {
    let batch = build_batch(vec![build_registration(5, "Fifth"), build_funding(5, 1)]);
    assert_eq!(decode::<AdminAction>(&encode(&batch)).unwrap(), batch);
    assert!(decode::<AdminAction>(&encode(&build_batch(vec![batch]))).is_err());
    let wrap = |cause| AdminError::BatchAction {
        number: 1,
        cause: Box::new(cause),
    };
    let error = wrap(AdminError::InvalidBatch);
    assert_eq!(decode::<AdminError>(&encode(&error)).unwrap(), error);
    assert!(decode::<AdminError>(&encode(&wrap(error))).is_err());
}

#[test]
fn registrations_that_were_created_together_take_the_next_free_ids() {
    let mut fixture = Fixture::new();
    let build_stale = |id, key, name| {
        AdminAction::RegisterBank(Box::new(Bank {
            id: BankId(id),
            ..build_bank(key, name)
        }))
    };
    let batch = build_batch(vec![
        build_stale(5, 7, "Seventh"),
        build_stale(6, 8, "Eighth"),
        build_funding(4, 4),
        build_funding(5, 7),
        build_funding(6, 8),
    ]);
    let mut chain = fixture.cluster.file.chain().clone();
    let actions = [
        build_stale(5, 5, "Fifth"),
        build_stale(5, 6, "Sixth"),
        batch,
    ];
    for (sequence, action) in (1..).zip(actions) {
        let request = (fixture.cluster).sign_command(sequence, action.to_redacted().into_owned());
        let Operation::Admin(update) = request.decode_operation() else {
            panic!("the request is no command");
        };
        chain.apply_command(&update).unwrap();
        fixture.execute_action(action).unwrap();
    }
    assert_eq!(chain.directory(), fixture.ledger.directory());
    let balances = ["bank-4", "Fifth", "Sixth", "Seventh", "Eighth"].map(|name| {
        let id = chain.directory().find_bank(name).unwrap().id;
        let accounts = fixture.ledger.get_accounts(id).iter();
        (id.0, accounts.map(|it| it.balance.0).sum::<i64>())
    });
    assert_eq!(balances, [(4, 1004), (5, 0), (6, 0), (7, 7), (8, 8)]);
}

#[test]
fn earlier_rules_reject_a_registration_whose_id_is_taken() {
    let mut fixture = Fixture::new();
    fixture.cluster.rule_version = RuleVersion::V3;
    let error = AdminError::WrongBankId {
        actual: BankId(4),
        expected: BankId(5),
    };
    let bank = Bank {
        id: BankId(4),
        ..build_bank(5, "Fifth")
    };
    let action = AdminAction::RegisterBank(bank.into());
    assert_eq!(fixture.execute_action(action), Err(error));
}

/// Registers `count` head offices, and returns a batch with a branch of each under stale ids.
fn register_head_offices(fixture: &mut Fixture, count: u32) -> AdminAction {
    let build = |first_key: u32, suffix| {
        let build_action = |index| {
            let key = first_key + index;
            AdminAction::RegisterBank(Box::new(Bank {
                id: BankId(5 + index),
                bic: Some(format!("AAAADE{}{suffix}", 22 + index).parse().unwrap()),
                ..build_bank(key, &format!("bank-{key}"))
            }))
        };
        build_batch((0..count).map(build_action).collect())
    };
    fixture.execute_action(build(5, "")).unwrap();
    build(100, "500")
}

#[test]
fn branches_in_a_batch_need_the_signature_of_each_head_office() {
    let head_offices: Vec<_> = (5..35).map(|id| Submitter::Bank(BankId(id))).collect();
    let mut fixture = Fixture::new();
    let branches = register_head_offices(&mut fixture, 2);
    assert_eq!(
        submit_action(&mut fixture, 2, &branches, &head_offices[..1]),
        Outcome::Failed(RequestFailure::TooFewSignatures)
    );
    assert_eq!(
        submit_action(&mut fixture, 2, &branches, &head_offices[..2]),
        Outcome::Admin(Ok(3))
    );

    let mut fixture = Fixture::new();
    let branches = register_head_offices(&mut fixture, 31);
    assert_eq!(
        submit_action(&mut fixture, 2, &branches, &head_offices),
        Outcome::Admin(Err(AdminError::TooManyCosigners {
            actual: 31,
            max_count: 30
        }))
    );
}
