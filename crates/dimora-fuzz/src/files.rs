//! The text files that members exchange.

use std::sync::LazyLock;

use dimora_ledger::testing::TestCluster;
use dimora_types::*;
use dimora_watchdog::{explain_verdict, verify_evidence};

use crate::Target;
use crate::request_samples::build_requests;
use crate::resumption::build_resumed_cluster;
use crate::samples::*;

pub const CLUSTER_FILE: Target = Target {
    name: "cluster_file",
    check_input: check_cluster_file,
    build_seeds: build_cluster_seeds,
};

pub const RECEIPT_FILE: Target = Target {
    name: "receipt_file",
    check_input: check_receipt_file,
    build_seeds: || RECEIPT_FILES.iter().flat_map(serde_json::to_vec).collect(),
};

pub const EVIDENCE_FILE: Target = Target {
    name: "evidence_file",
    check_input: check_evidence_file,
    build_seeds: || EVIDENCE.iter().flat_map(serde_json::to_vec).collect(),
};

static EVIDENCE: LazyLock<Vec<Evidence>> = LazyLock::new(build_evidence);

static RECEIPT_FILES: LazyLock<Vec<ReceiptFile>> = LazyLock::new(|| {
    let History {
        block, receipts, ..
    } = build_history();
    let pairs = block.requests().zip(&receipts).take(3);
    pairs
        .map(|(request, each)| {
            ReceiptFile::new(*CLUSTER.file.cluster_id(), request.to_shared(), each)
        })
        .collect()
});

fn build_cluster_seeds() -> Vec<Vec<u8>> {
    let updates =
        build_requests()
            .into_iter()
            .filter_map(|request| match request.decode_operation() {
                Operation::Admin(command) => Some(command),
                _ => None,
            });
    let spec = ClusterSpec {
        updates: updates.map(Into::into).collect(),
        ..CLUSTER.file.spec().clone()
    };
    [
        &CLUSTER.file,
        &TestCluster::from_spec(spec).file,
        &build_resumed_cluster(),
    ]
    .map(|file| file.to_toml().into_bytes())
    .into()
}

fn check_cluster_file(input: &[u8]) -> bool {
    let Ok(file) = ClusterFile::from_toml(&String::from_utf8_lossy(input)) else {
        return false;
    };
    let copy = ClusterFile::from_toml(&file.to_toml()).expect("a written file is valid");
    assert_eq!(copy.spec(), file.spec());
    dimora_ledger::Ledger::new(&file)
        .check_invariants()
        .expect("the genesis state is consistent");
    true
}

fn check_receipt_file(input: &[u8]) -> bool {
    let Ok(file) = serde_json::from_slice::<ReceiptFile>(input) else {
        return false;
    };
    let is_valid = file.verify(&CLUSTER.file).is_ok();
    let is_genuine = |genuine: &ReceiptFile| {
        (
            &genuine.request,
            &genuine.outcome,
            &genuine.transfers,
            genuine.certificate.header,
        ) == (
            &file.request,
            &file.outcome,
            &file.transfers,
            file.certificate.header,
        )
    };
    assert!(
        !is_valid || RECEIPT_FILES.iter().any(is_genuine),
        "an altered receipt verifies"
    );
    is_valid
}

fn check_evidence_file(input: &[u8]) -> bool {
    serde_json::from_slice(input).is_ok_and(|evidence| explain_evidence(&evidence))
}

/// Returns true if the evidence verifies.
pub fn explain_evidence(evidence: &Evidence) -> bool {
    let verdict = verify_evidence(evidence, CLUSTER.file.committee());
    verdict
        .map(|verdict| explain_verdict(&verdict, |bank| bank.to_string()))
        .is_ok()
}
