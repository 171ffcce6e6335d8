//! The ledger, on arbitrary operations that carry valid signatures, and on arbitrary snapshots.

use std::sync::{Arc, LazyLock};

use dimora_ledger::testing::derive_test_key;
use dimora_ledger::{Ledger, MemoryStore, decode_id_page, find_id_record};
use dimora_types::*;

use crate::Target;
use crate::ledger_reads::{build_extract, certify_ledger};
use crate::request_samples::build_requests;
use crate::samples::*;
use crate::stored_ledger::{STORE, build_page_range};

/// The input is a list of [`Step`]s.
pub const OPERATIONS: Target = Target {
    name: "operations",
    check_input: check_operations,
    build_seeds: build_operation_seeds,
};

pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    check_input: check_snapshot,
    build_seeds: build_snapshot_seeds,
};

pub const ID_PAGE: Target = Target {
    name: "id_page",
    check_input: check_id_page,
    build_seeds: build_page_seeds,
};

/// A block's time, the number of its rule version, and its one request.
type Step = (Timestamp, u8, Submitter, Operation);

static GENESIS: LazyLock<Ledger> = LazyLock::new(|| Ledger::new(&CLUSTER.file));

fn build_operation_seeds() -> Vec<Vec<u8>> {
    let convert = |request: Arc<SignedRequest>| {
        let mut operation = request.decode_operation();
        if let Operation::Admin(command) = &mut operation {
            command.signatures.clear();
        }
        (
            TIME,
            RuleVersion::CURRENT as u8,
            request.submitter(),
            operation,
        )
    };
    let steps: Vec<Step> = build_requests().into_iter().map(convert).collect();
    let (evidence, others): (Vec<_>, Vec<_>) = steps
        .into_iter()
        .partition(|step| matches!(step.3, Operation::RecordEvidence(_)));
    let repeated_transfers = [&others[..2], &others[..2]].concat();
    // Each pass repeats the banks' requests a day later, under the next rule version.
    let upgrades = (1..=RuleVersion::CURRENT as u8).flat_map(|version| {
        let time = Timestamp(TIME.0 + u64::from(version - 1) * u64::from(DAY_S) * 1000);
        let bank_steps = others.iter().filter(|step| step.2.as_bank().is_some());
        bank_steps
            .take(5)
            .map(move |step| (time, version, step.2, step.3.clone()))
    });
    let upgrades = upgrades.collect();
    let mut two_days = others.clone();
    let last_step = two_days.last_mut().expect("there are requests");
    last_step.0 = Timestamp(TIME.0 + 2 * u64::from(DAY_S) * 1000);
    let endorse = |(time, version, _, operation): &Step| -> Vec<Step> {
        let Operation::RecordEvidence(evidence) = operation else {
            return Vec::new();
        };
        let endorsements = (1..4).map(|node| sign_as_node(node, evidence.build_endorsement()));
        endorsements
            .map(|endorsement| {
                let submitter = Submitter::Node(endorsement.signer());
                (
                    *time,
                    *version,
                    submitter,
                    Operation::RecordEvidence(evidence.with_endorsement(endorsement)),
                )
            })
            .collect()
    };
    evidence
        .iter()
        .map(endorse)
        .chain([others, repeated_transfers, upgrades, two_days])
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
        Operation::Admin(command) => *command = sign_as_operators(command.clone()),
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
    let mut cluster = CLUSTER.clone();
    cluster.rule_version = RuleVersion::V1;
    for (time, version, submitter, operation) in steps {
        // Consensus lets no rule version fall.
        let version = RuleVersion::try_from(version).unwrap_or(RuleVersion::CURRENT);
        cluster.rule_version = cluster.rule_version.max(version);
        let requests = sign_operation(submitter, operation).into_iter().collect();
        let block = cluster.build_block(parent.as_ref(), time, requests);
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
    cluster.view = View(1);
    let block = cluster.build_block(parent.as_ref(), ledger.time(), Vec::new());
    ledger
        .execute_block(&mut store, &block)
        .expect("the height is the next");
    check_restoration(&ledger, &CLUSTER.file);
    let certificate = certify_ledger(&ledger);
    for day in [None, Some(Day::from_time(TIME))] {
        let bytes = build_extract(&ledger, &store, day);
        dimora_ledger::CertifiedExtract::verify(bytes, certificate.clone(), &CLUSTER.file)
            .expect("the ledger's own extract verifies");
    }
    store
        .evidence
        .values()
        .for_each(|evidence| assert!(crate::files::explain_evidence(evidence)));
    true
}

/// Decoding checks the ledger's invariants too.
pub fn check_restoration(ledger: &Ledger, cluster: &ClusterFile) {
    let restored = Ledger::decode_snapshot(cluster, &ledger.encode_snapshot());
    assert_eq!(
        restored.expect("the snapshot is valid").state_hash(),
        ledger.state_hash()
    );
}

/// Returns one snapshot of each rule version, and one with a closed day.
fn build_snapshot_seeds() -> Vec<Vec<u8>> {
    let build_snapshot = |number| {
        let (mut cluster, mut ledger) = (CLUSTER.clone(), GENESIS.clone());
        cluster.rule_version = RuleVersion::try_from(number).expect("the version exists");
        let transfer = Transfer {
            is_two_phase: true,
            ..Transfer::new(9.into(), BankId(2), Amount(1), Currency::EUR, TIME)
        };
        let mut requests = build_requests();
        requests.push(cluster.sign_request(
            Submitter::Bank(BankId(1)),
            &Operation::Transfers(vec![transfer]),
        ));
        let block = cluster.build_block(None, TIME, requests);
        (ledger.execute_block(&mut MemoryStore::default(), &block))
            .expect("the block is the first");
        ledger.encode_snapshot()
    };
    let snapshots = (1..=RuleVersion::CURRENT as u8).map(build_snapshot);
    snapshots
        .chain([build_closed_day().0.encode_snapshot()])
        .collect()
}

fn check_snapshot(input: &[u8]) -> bool {
    let ledger = Ledger::decode_snapshot(&CLUSTER.file, input);
    ledger
        .map(|ledger| check_restoration(&ledger, &CLUSTER.file))
        .is_ok()
}

fn build_page_seeds() -> Vec<Vec<u8>> {
    let read_pages = |log| {
        STORE
            .reader
            .read_pages(&build_page_range(log))
            .expect("the store works")
            .0
    };
    IdLogKind::ALL.into_iter().flat_map(read_pages).collect()
}

fn check_id_page(input: &[u8]) -> bool {
    let Ok(records) = decode_id_page(input) else {
        return false;
    };
    if let Some((key, record)) = records.last() {
        let found = find_id_record(input, key).expect("the page decodes");
        assert_eq!(found.as_ref(), Some(record));
    }
    true
}
