//! No rejected command and no replaced key takes effect later.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_types::AdminAction::*;
use dimora_types::*;

use crate::administration::commands::build_bank;
use crate::fixture::*;

#[test]
fn a_command_that_was_rejected_for_a_high_number_never_executes() {
    let mut fixture = Fixture::new();
    let funding = Fund {
        bank: BankId(1),
        amount: build_euros(70),
    };
    let early = fixture.cluster.sign_command(2, funding.clone());
    let rejection = Outcome::Admin(Err(AdminError::EarlySequence {
        actual: 2,
        expected: 1,
    }));
    assert_eq!(fixture.execute_request(early.clone()), rejection);
    fixture.restart();
    let other = fixture.cluster.sign_command(
        2,
        Fund {
            bank: BankId(2),
            amount: build_euros(5),
        },
    );
    assert!(matches!(
        fixture.execute_request(other.clone()),
        Outcome::Admin(Err(_))
    ));
    fixture.execute_action(funding).unwrap();
    assert_eq!(fixture.execute_request(early), rejection);
    assert!(matches!(
        fixture.execute_request(other),
        Outcome::Admin(Err(_))
    ));
    assert_eq!(
        fixture.execute_query(1, Query::AdminSequence),
        Outcome::AdminSequence(3)
    );
    assert_eq!(fixture.get_balances(), [1070, 1000, 1000, 1000]);
}

#[test]
fn one_operator_uses_up_no_number_and_only_a_few_signature_checks() {
    let mut fixture = Fixture::new();
    let operator = Submitter::Operator(0);
    let action = SuspendBank { bank: BankId(1) };
    let [first, second] = [1, 2].map(|sequence| {
        let mut command = SignedCommand::new(sequence, action.clone());
        command.add_signature(
            fixture.cluster.file.cluster_id(),
            &derive_test_key(operator),
        );
        command.signatures.push(OperatorSignature {
            public_key: derive_test_key(Submitter::Operator(1)).public_key(),
            signature: Signature([0; 64]),
        });
        fixture
            .cluster
            .sign_request(operator, &Operation::Admin(command))
    });
    let valid = fixture.cluster.sign_command(1, action);
    let outcomes = fixture.execute_block(vec![first.clone(), second, valid.clone()]);
    assert_eq!(
        outcomes,
        vec![Outcome::Failed(RequestFailure::TooFewSignatures); 3]
    );
    // Replays of one mistake do not block the operator.
    let outcomes = fixture.execute_block(vec![first.clone(), first.clone(), first, valid]);
    assert_eq!(outcomes[3], Outcome::Admin(Ok(2)));
    assert_eq!(
        fixture.execute_query(1, Query::AdminSequence),
        Outcome::AdminSequence(2)
    );
}

#[test]
fn replays_of_a_command_with_one_signature_do_not_block_the_completed_command() {
    let mut fixture = Fixture::new();
    let (operator, cluster_id) = (Submitter::Operator(0), fixture.cluster.file.cluster_id());
    let (key, action) = (derive_test_key(operator), SuspendBank { bank: BankId(1) });
    let mut command = SignedCommand::new(1, action.clone());
    command.add_signature(cluster_id, &key);
    let operation = Operation::Admin(command);
    let attempts = (0..4).map(|attempt| {
        let request =
            SignedRequest::sign_with_nonce(cluster_id, operator, &key, [attempt; 8], &operation);
        request.unwrap().into()
    });
    let requests = attempts.chain([fixture.cluster.sign_command(1, action)]);
    let outcomes = fixture.execute_block(requests.collect());
    assert_eq!(
        outcomes[3..],
        [
            Outcome::Failed(RequestFailure::TooFewSignatures),
            Outcome::Admin(Ok(1))
        ]
    );
}

#[test]
fn a_former_key_is_never_registered_again() {
    let mut fixture = Fixture::new();
    let bank = BankId(1);
    let [second, third] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public_key());
    let mut operators = fixture.ledger.directory().operators().clone();
    let removed_operator = operators.keys.pop().unwrap();
    fixture
        .execute_action(SetOperators(operators.clone()))
        .unwrap();
    for public_key in [second, third] {
        fixture
            .execute_action(SetBankKey { bank, public_key })
            .unwrap();
    }
    fixture.restart();
    for public_key in [
        derive_test_key(Submitter::Bank(bank)).public_key(),
        second,
        removed_operator,
    ] {
        let keys = [operators.keys.clone(), vec![public_key]].concat();
        for action in [
            SetBankKey { bank, public_key },
            SetNodeKey {
                node: NodeId(1),
                public_key,
            },
            RegisterBank(Box::new(Bank {
                public_key,
                ..build_bank(5, "new")
            })),
            SetOperators(OperatorSet { threshold: 2, keys }),
        ] {
            assert_eq!(
                fixture.execute_action(action),
                Err(AdminError::KeyInUse(public_key))
            );
        }
    }
}

#[test]
fn an_address_that_cannot_be_the_nodes_is_refused() {
    let mut fixture = Fixture::new();
    let mut set_address = |node, address: &str| {
        fixture.execute_action(SetNodeAddress {
            node: NodeId(node),
            address: address.parse().unwrap(),
        })
    };
    for address in [
        "10.0.0.7:7000",
        "[2001:db8::1]:7000",
        "localhost:1",
        "n1.bank.example:7000",
    ] {
        assert!(set_address(1, address).is_ok(), "{address}");
    }
    for address in [
        "0.0.0.0:7000",
        "[::]:7000",
        "10.0.0.7:0",
        "10.0.0.700:7000",
        "10.0.7:7000",
        "tcp://n1:7000",
        "n1 bank:7000",
        "n1..example:7000",
        "n1:7000:7000",
    ] {
        assert!(
            matches!(set_address(2, address), Err(AdminError::InvalidAddress(_))),
            "{address}"
        );
    }
    let result = set_address(2, "N1.bank.example:7000");
    assert!(matches!(
        result,
        Err(AdminError::AddressInUse {
            node: NodeId(1),
            ..
        })
    ));
}

#[test]
fn replays_of_commands_with_invalid_signatures_do_not_block_a_later_command() {
    let mut fixture = Fixture::new();
    let (operator, action) = (Submitter::Operator(0), SuspendBank { bank: BankId(1) });
    let valid_request = fixture.cluster.sign_command(1, action);
    let Operation::Admin(mut command) = valid_request.decode_operation() else {
        panic!("the request holds a command");
    };
    let invalid_requests = [1, 2].map(|byte| {
        command.signatures[1].signature = Signature([byte; 64]);
        (fixture.cluster).sign_request(operator, &Operation::Admin(command.clone()))
    });
    fixture.execute_block(invalid_requests.to_vec());
    fixture.restart();
    let outcomes = fixture.execute_block([&invalid_requests[..], &[valid_request]].concat());
    assert_eq!(outcomes[2], Outcome::Admin(Ok(2)));
}

/// Returns a ledger of rule version 3 whose next command is one that version 1 rejected for its
/// number without a record, and the request of that time.
fn upgrade_with_rejected_command() -> (Fixture, Arc<SignedRequest>) {
    let mut fixture = Fixture::with_version_1();
    let early = (fixture.cluster).sign_command(2, SuspendBank { bank: BankId(1) });
    let outcome = fixture.execute_request(early.clone());
    assert!(matches!(outcome, Outcome::Admin(Err(_))));
    fixture.cluster.rule_version = RuleVersion::CURRENT;
    (fixture.execute_action(SuspendBank { bank: BankId(2) })).unwrap();
    (fixture, early)
}

#[test]
fn no_replay_executes_a_command_that_version_1_rejected_for_its_number() {
    let (mut fixture, early) = upgrade_with_rejected_command();
    assert_eq!(
        fixture.execute_request(early),
        Outcome::Failed(RequestFailure::NotPermitted)
    );
    (fixture.execute_action(ResumeBank { bank: BankId(2) })).unwrap();
}

/// An operator submits the signed command in a new request.
#[test]
#[should_panic(expected = "a command that version 1 rejected has executed")]
fn a_command_that_version_1_rejected_for_its_number_never_executes() {
    let (mut fixture, early) = upgrade_with_rejected_command();
    let request = (fixture.cluster).sign_request(early.submitter(), &early.decode_operation());
    assert!(
        matches!(fixture.execute_request(request), Outcome::Admin(Err(_))),
        "a command that version 1 rejected has executed"
    );
}
