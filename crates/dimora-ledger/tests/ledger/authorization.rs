use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_types::RequestFailure::*;
use dimora_types::*;

use crate::fixture::*;

fn sign_with_key(
    fixture: &Fixture,
    submitter: Submitter,
    key: &SecretKey,
    operation: &Operation,
) -> Arc<SignedRequest> {
    Arc::new(
        SignedRequest::sign(fixture.cluster.file.cluster_id(), submitter, key, operation).unwrap(),
    )
}

/// The evidence verifies if `signer` is the primary of `view`.
pub fn build_evidence(fixture: &Fixture, view: u64, signer: u8) -> Evidence {
    let (view, signer) = (View(view), NodeId(signer));
    let key = derive_test_key(Submitter::Node(signer));
    let resignation = Signed::sign(
        Resignation { view },
        signer,
        &key,
        fixture.cluster.file.cluster_id(),
    );
    Evidence {
        view,
        proof: Proof::Handover(Arc::new(resignation)),
    }
}

#[test]
fn a_request_needs_its_submitters_key_and_role() {
    let mut fixture = Fixture::new();
    let [bank, other_bank, unknown_bank] = [1, 3, 9].map(|id| Submitter::Bank(BankId(id)));
    let (operator, node) = (Submitter::Operator(0), Submitter::Node(NodeId(0)));
    let transfers = Operation::Transfers(vec![fixture.build_transfer(1, 2, 10)]);
    let accounts = Operation::Query {
        nonce: [0; 16],
        query: Query::Accounts,
    };
    let command = fixture
        .cluster
        .sign_command(1, AdminAction::SuspendBank { bank: BankId(2) });
    let evidence = Operation::RecordEvidence(build_evidence(&fixture, 0, 0));
    let cases = [
        (bank, other_bank, &transfers, WrongKey),
        (bank, node, &transfers, WrongKey),
        (bank, other_bank, &accounts, WrongKey),
        (unknown_bank, unknown_bank, &transfers, UnknownSubmitter),
        (
            Submitter::Bank(BankId(0)),
            bank,
            &accounts,
            UnknownSubmitter,
        ),
        (
            Submitter::Node(NodeId(4)),
            node,
            &evidence,
            UnknownSubmitter,
        ),
        (operator, operator, &transfers, NotPermitted),
        (node, node, &transfers, NotPermitted),
        (operator, operator, &accounts, NotPermitted),
        (bank, bank, &command.decode_operation(), NotPermitted),
        (bank, bank, &evidence, NotPermitted),
    ];
    for (submitter, signer, operation, expected) in cases {
        let request = sign_with_key(&fixture, submitter, &derive_test_key(signer), operation);
        assert_eq!(
            fixture.execute_request(request),
            Outcome::Failed(expected),
            "{submitter}"
        );
    }
    assert!(fixture.store.records.is_empty() && fixture.store.evidence.is_empty());
}

#[test]
fn a_new_key_replaces_the_old_one_and_keeps_the_ids() {
    let mut fixture = Fixture::new();
    let operation = Operation::Transfers(vec![fixture.build_transfer(1, 2, 10)]);
    fixture.execute_operation(1, operation.clone());
    let (bank, key) = (BankId(1), SecretKey::from_seed([9; 32]));
    fixture
        .execute_action(AdminAction::SetBankKey {
            bank,
            public_key: key.public_key(),
        })
        .unwrap();
    assert_eq!(
        fixture.execute_operation(1, operation.clone()),
        Outcome::Failed(WrongKey)
    );
    let request = sign_with_key(&fixture, Submitter::Bank(bank), &key, &operation);
    assert!(extract_results(fixture.execute_request(request))[0].is_duplicate);
}

#[test]
fn a_transfer_is_visible_to_its_parties_and_missing_cover_only_to_the_payer() {
    let mut fixture = Fixture::new();
    fixture.send_transfers(
        1,
        &[
            fixture.build_transfer(1, 2, 10),
            fixture.build_transfer(2, 2, 5000),
        ],
    );
    for (bank, id, expected) in [
        (1, 1, true),
        (2, 1, true),
        (3, 1, false),
        (1, 2, true),
        (2, 2, false),
    ] {
        let outcome = fixture.execute_query(bank, Query::Transfer(build_key(1, id)));
        let Outcome::Transfer(record) = outcome else {
            panic!("{outcome:?}")
        };
        assert_eq!(record.is_some(), expected, "bank {bank}, transfer {id}");
    }
}

#[test]
fn version_1_records_valid_evidence_and_gives_a_node_one_failure_per_block() {
    let mut fixture = Fixture::with_version_1();
    let (valid, invalid) = (
        build_evidence(&fixture, 0, 0),
        build_evidence(&fixture, 0, 1),
    );
    let requests =
        [(1, &invalid), (1, &valid), (2, &valid), (3, &invalid)].map(|(node, evidence)| {
            let operation = Operation::RecordEvidence(evidence.clone());
            fixture
                .cluster
                .sign_request(Submitter::Node(NodeId(node)), &operation)
        });
    let (failed, recorded) = (Outcome::Failed(InvalidEvidence), Outcome::EvidenceRecorded);
    let expected = [failed.clone(), failed, recorded.clone(), recorded];
    assert_eq!(fixture.execute_block(requests.to_vec()), expected);
    assert_eq!(
        fixture.store.evidence.into_values().collect::<Vec<_>>(),
        [valid]
    );
}
