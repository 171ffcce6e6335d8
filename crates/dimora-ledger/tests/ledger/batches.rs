//! Commands with many actions, funding references and the suspension of debits.

use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::fixture::{Fixture, build_euros};

fn build_batch(actions: Vec<AdminAction>) -> AdminAction {
    AdminAction::Batch(ActionBatch::new(actions, Digest([7; 32])).into())
}

fn derive_public_key(id: u32) -> PublicKey {
    derive_test_key(Submitter::Bank(BankId(id))).public_key()
}

fn build_registration(id: u32, name: &str) -> AdminAction {
    AdminAction::RegisterBank(Box::new(Bank {
        id: BankId(id),
        name: name.parse().unwrap(),
        bic: None,
        member_id: None,
        public_key: derive_public_key(id),
        is_suspended: false,
        is_debit_only: false,
    }))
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
    fixture.execute_action(build("FIFTH", 30)).unwrap();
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
            vec![AdminAction::SetCutOff(CutOff::default())],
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
        compute_digest(build(70).to_redacted())
    );
    assert_ne!(compute_digest(build(70)), compute_digest(build(71)));
    let request = fixture.cluster.sign_command(1, build(70).to_redacted());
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
fn a_bank_whose_debits_are_suspended_can_be_paid() {
    use RejectReason::{PayeeSuspended, PayerSuspended};
    use TransferStatus::{Rejected, Settled};
    let mut fixture = Fixture::new();
    let bank = BankId(1);
    let cases = [
        (
            AdminAction::SuspendDebits { bank },
            Rejected(PayerSuspended),
            Settled,
        ),
        (
            AdminAction::SuspendBank { bank },
            Rejected(PayerSuspended),
            Rejected(PayeeSuspended),
        ),
        (
            AdminAction::SuspendDebits { bank },
            Rejected(PayerSuspended),
            Settled,
        ),
        (AdminAction::ResumeBank { bank }, Settled, Settled),
    ];
    for (id, (action, expected_debit, expected_credit)) in (1..).zip(cases) {
        fixture.execute_action(action).unwrap();
        fixture.restart();
        let debit = fixture.build_transfer(id, 2, 10);
        assert_eq!(fixture.send_transfer(1, &debit).status, expected_debit);
        let credit = fixture.build_transfer(id, 1, 10);
        assert_eq!(fixture.send_transfer(2, &credit).status, expected_credit);
    }
}
