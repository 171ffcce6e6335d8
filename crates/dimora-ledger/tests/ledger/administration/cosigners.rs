//! Commands that need signatures beside the operators'.

use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::administration::commands::{build_bank, submit_command};
use crate::fixture::*;

const UNSIGNED: Outcome = Outcome::Failed(RequestFailure::TooFewSignatures);

/// Submits `action` with the signatures of operators 0 and 1 and of `cosigners`.
pub fn submit_action(
    fixture: &mut Fixture,
    sequence: u64,
    action: &AdminAction,
    cosigners: &[Submitter],
) -> Outcome {
    let mut command = SignedCommand::new(sequence, action.clone());
    for signer in [0, 1].map(Submitter::Operator).iter().chain(cosigners) {
        command.add_signature(fixture.cluster.file.cluster_id(), &derive_test_key(*signer));
    }
    submit_command(fixture, 0, command)
}

#[test]
fn operator_keys_take_office_only_if_a_threshold_of_them_is_held() {
    let mut fixture = Fixture::new();
    let operators = [2, 7, 8, 9].map(Submitter::Operator);
    let keys = operators.map(|it| derive_test_key(it).public_key()).into();
    let action = AdminAction::SetOperators(OperatorSet { threshold: 3, keys });
    for cosigners in [&[], &operators[1..2]] {
        assert_eq!(submit_action(&mut fixture, 1, &action, cosigners), UNSIGNED);
    }
    let outcome = submit_action(&mut fixture, 1, &action, &operators[1..3]);
    assert_eq!(outcome, Outcome::Admin(Ok(3)));
}

#[test]
fn a_branch_takes_over_payments_only_with_the_signature_of_its_head_office() {
    let mut fixture = Fixture::new();
    let [head_office, branch] = [(5, "AAAADEFF"), (6, "AAAADEFF500")].map(|(id, bic)| {
        AdminAction::RegisterBank(Box::new(Bank {
            bic: bic.parse().ok(),
            ..build_bank(id, &format!("bank-{id}"))
        }))
    });
    fixture.execute_action(head_office).unwrap();
    for (cosigner, expected, payee) in [(6, UNSIGNED, 5), (5, Outcome::Admin(Ok(3)), 6)] {
        let cosigners = [Submitter::Bank(BankId(cosigner))];
        assert_eq!(
            submit_action(&mut fixture, 2, &branch, &cosigners),
            expected
        );
        let bank = fixture.ledger.directory().find_bank("AAAADEFF500");
        assert_eq!(bank.unwrap().id, BankId(payee));
    }
}
