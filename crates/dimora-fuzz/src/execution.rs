//! The ledger, on arbitrary operations that carry valid signatures, and on arbitrary snapshots.

use std::sync::{Arc, LazyLock};

use dimora_ledger::testing::derive_test_key;
use dimora_ledger::{Ledger, MemoryStore};
use dimora_types::*;

use crate::Target;
use crate::samples::*;

/// The input is a list of [`Step`]s.
pub const OPERATIONS: Target = Target {
    name: "operations",
    check_input: check_operations,
    build_seeds: build_operation_seeds,
};

pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    check_input: check_snapshot,
    build_seeds: || vec![build_history().ledger.encode_snapshot()],
};

/// A block's time and its one request.
type Step = (Timestamp, Submitter, Operation);

static GENESIS: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(&CLUSTER.file));

fn build_operation_seeds() -> Vec<Vec<u8>> {
    let convert = |request: Arc<SignedRequest>| {
        let mut operation = request.decode_operation();
        if let Operation::Admin(command) = &mut operation {
            command.signatures.clear();
        }
        (TIME, request.submitter(), operation)
    };
    let steps: Vec<Step> = build_requests().into_iter().map(convert).collect();
    let (evidence, others): (Vec<_>, Vec<_>) = steps
        .into_iter()
        .partition(|step| matches!(step.2, Operation::RecordEvidence(_)));
    let repeated_transfers = [&others[..2], &others[..2]].concat();
    let endorse = |(time, _, operation): &Step| -> Vec<Step> {
        let Operation::RecordEvidence(evidence) = operation else {
            return Vec::new();
        };
        let endorsements = (1..4).map(|node| sign_as_node(node, evidence.build_endorsement()));
        endorsements
            .map(|endorsement| {
                let submitter = Submitter::Node(endorsement.signer());
                (
                    *time,
                    submitter,
                    Operation::RecordEvidence(evidence.with_endorsement(endorsement)),
                )
            })
            .collect()
    };
    evidence
        .iter()
        .map(endorse)
        .chain([others, repeated_transfers])
        .map(|steps| encode(&steps))
        .collect()
}

fn sign_again<T: Signable + Clone>(signed: &mut Arc<Signed<T>>) {
    *signed = sign_as_node(signed.signer().0, signed.content().clone());
}

fn sign_proof_again(proof: &mut Proof) {
    match proof {
        Proof::Complaints(complaints) => complaints.iter_mut().for_each(sign_again),
        Proof::Misbehavior { first, second } => [first, second].into_iter().for_each(sign_again),
        Proof::Handover(resignation) => sign_again(resignation),
        Proof::Resignation(resignation) => sign_again(resignation),
        Proof::ConflictingNewViews { first, second } => {
            [first, second].into_iter().for_each(sign_again)
        }
        Proof::Endorsed {
            proof,
            endorsements,
        } => {
            sign_proof_again(proof);
            endorsements.iter_mut().for_each(sign_again);
        }
    }
}

fn sign_operation(submitter: Submitter, mut operation: Operation) -> Option<Arc<SignedRequest>> {
    let cluster_id = CLUSTER.file.cluster_id();
    match &mut operation {
        Operation::Admin(command) => {
            for operator in [0, 1].map(Submitter::Operator) {
                command.add_signature(cluster_id, &derive_test_key(operator));
            }
        }
        Operation::RecordEvidence(evidence) => sign_proof_again(&mut evidence.proof),
        _ => {}
    }
    SignedRequest::sign(
        cluster_id,
        submitter,
        &derive_test_key(submitter),
        &operation,
    )
    .ok()
    .map(Arc::new)
}

fn check_operations(input: &[u8]) -> bool {
    let Some(steps) = decode_canonical::<Vec<Step>>(input) else {
        return false;
    };
    let (mut ledger, mut store, mut parent) = (GENESIS.clone(), MemoryStore::default(), None);
    for (time, submitter, operation) in steps {
        let requests = sign_operation(submitter, operation).into_iter().collect();
        let block = CLUSTER.build_block(parent.as_ref(), time, requests);
        for outcome in ledger
            .execute_block(&mut store, &block)
            .expect("the height is the next")
        {
            assert_eq!(
                decode::<Outcome>(&encode(&outcome)).expect("a client can decode it"),
                outcome
            );
        }
        parent = Some(block);
    }
    // Evidence is recorded once its view has ended.
    let mut next_view = CLUSTER.clone();
    next_view.view = View(1);
    let block = next_view.build_block(parent.as_ref(), ledger.time(), Vec::new());
    ledger
        .execute_block(&mut store, &block)
        .expect("the height is the next");
    // Decoding checks the ledger's invariants too.
    let restored = Ledger::decode_snapshot(&CLUSTER.file, &ledger.encode_snapshot());
    assert_eq!(
        restored.expect("the snapshot is valid").state_hash(),
        ledger.state_hash()
    );
    store
        .evidence
        .values()
        .for_each(|evidence| assert!(crate::files::explain_evidence(evidence)));
    true
}

fn check_snapshot(input: &[u8]) -> bool {
    let Ok(ledger) = Ledger::decode_snapshot(&CLUSTER.file, input) else {
        return false;
    };
    let restored = Ledger::decode_snapshot(&CLUSTER.file, &ledger.encode_snapshot());
    assert_eq!(
        restored.expect("the snapshot is valid").state_hash(),
        ledger.state_hash()
    );
    true
}
