//! A resumption after a disaster, on the report of a hostile node and on any record that the operators sign.

use std::sync::{Arc, LazyLock};

use dimora_ledger::testing::{TEST_BALANCE, TestCluster, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_resume::{DiskReport, Plan, PlanOptions, Pool, ResumeError, plan_era, start_era};
use dimora_sim::SimulatedDisk;
use dimora_storage::SurvivingCopy;
use dimora_types::*;

use crate::Target;
use crate::execution::check_restoration;
use crate::request_samples::{REKEYED_NODE, build_actions, derive_new_node_key};
use crate::samples::*;
use crate::stored_ledger::*;

pub const DISK_REPORT: Target = Target {
    name: "disk_report",
    check_input: check_disk_report,
    build_seeds: || vec![encode(&build_report())],
};

pub const ERA_RECORD: Target = Target {
    name: "era_record",
    check_input: check_era_record,
    build_seeds: || vec![encode(&ERA.record)],
};

/// Its record repeats a change of the members and a funding, which it seals.
static ERA: LazyLock<Era> = LazyLock::new(|| {
    let actions = [
        AdminAction::SuspendBank { bank: BankId(3) },
        AdminAction::Fund {
            bank: BankId(1),
            amount: TEST_BALANCE,
        },
    ];
    let first_sequence = build_actions().len() as u64 + 1;
    let commands = (first_sequence..)
        .zip(actions)
        .map(|(sequence, action)| sign_as_operators(SignedCommand::new(sequence, action)));
    plan_with_report(DiskReport::default(), commands.collect())
        .expect("the disk is intact")
        .era
});

/// The state after the stored blocks.
static BASE: LazyLock<(Vec<u8>, MemoryStore)> = LazyLock::new(|| {
    let (mut ledger, mut store) = (Ledger::new(&CLUSTER.file), MemoryStore::default());
    for block in &BLOCKS[..BLOCK_COUNT as usize] {
        ledger
            .execute_block(&mut store, block)
            .expect("the block is the next");
    }
    (ledger.encode_snapshot(), store)
});

/// Returns a report whose lock extends the stored blocks by one.
fn build_report() -> DiskReport {
    let copy = SurvivingCopy::open(STORE.disk.clone(), &CLUSTER.file).expect("the disk is intact");
    let block = &BLOCKS[BLOCK_COUNT as usize];
    let lock = Arc::new(ProposalCertificate {
        proposal: block.proposal.clone(),
        vote_vectors: [0, 1, 3]
            .map(|node| build_vote_vector(node, &block.proposal))
            .into(),
        links: Vec::new(),
    });
    assert!(lock.verify(Phase::Prepare, CLUSTER.file.committee()));
    let report = DiskReport::read(&copy, CLUSTER.file.committee());
    DiskReport {
        replies: (report.certificate.iter())
            .map(|it| Reply::clone(&sign_as_node(1, it.header)))
            .collect(),
        voted_proposals: vec![block.proposal.clone()],
        vote_vectors: lock.vote_vectors.clone(),
        locks: vec![lock],
        batches: block.batches.clone(),
        ..report
    }
}

fn plan_with_report(report: DiskReport, commands: Vec<SignedCommand>) -> Result<Plan, ResumeError> {
    let mut pool = Pool::new(&CLUSTER.file);
    pool.add_disk("disk", STORE.disk.clone())?;
    pool.add_report("report", Some(NodeId(1)), report);
    let options = PlanOptions {
        last_sequence: Some(commands.iter().map(|it| it.sequence).max().unwrap_or(0)),
        commands,
        partial_sources: vec!["report".to_owned()],
        new_node_keys: vec![(REKEYED_NODE, derive_new_node_key())],
        store: build_options(),
        ..PlanOptions::default()
    };
    plan_era(&pool, Arc::new(SimulatedDisk::default()), &options)
}

fn check_disk_report(input: &[u8]) -> bool {
    let Some(report) = decode_canonical(input) else {
        return false;
    };
    let plan = plan_with_report(report, Vec::new()).expect("no report prevents a plan");
    let base = plan.era.record.base_tip();
    let mut later_blocks = BLOCKS[BLOCK_COUNT as usize - 1..].iter();
    assert!(
        later_blocks.any(|block| block.proposal.tip() == base),
        "the base {base:?} omits a certified block, or has no lock"
    );
    true
}

/// Signs `record` as the operators and as 2f+1 nodes.
fn start_signed_era(record: EraRecord) -> Result<ClusterFile, ResumeError> {
    let command = sign_as_operators(SignedCommand::new(
        ERA.sequence,
        AdminAction::StartEra(record.into()),
    ));
    let era = Era::from_command(&command).expect("the command starts an era");
    let sign_start = |node| era.sign_start(node, &derive_test_key(Submitter::Node(node)));
    start_era(
        &CLUSTER.file,
        command,
        (0..4)
            .map(NodeId)
            .filter(|node| *node != REKEYED_NODE)
            .map(sign_start)
            .collect(),
    )
}

pub fn build_resumed_cluster() -> ClusterFile {
    assert_eq!(ERA.record.base_height(), BLOCK_COUNT);
    start_signed_era(ERA.record.clone()).expect("the record is valid")
}

fn check_era_record(input: &[u8]) -> bool {
    let Some(Ok(file)) = decode_canonical(input).map(start_signed_era) else {
        return false;
    };
    let file = ClusterFile::from_toml(&file.to_toml()).expect("a written file is valid");
    let mut ledger = Ledger::decode_snapshot(&file, &BASE.0).expect("the snapshot is valid");
    let view = file.committee().era().record.first_view;
    let cluster = TestCluster {
        file,
        view,
        rule_version: RuleVersion::CURRENT,
    };
    let parent = &BLOCKS[BLOCK_COUNT as usize - 1];
    let block = cluster.build_block(Some(parent), NEXT_DAY_TIME, Vec::new());
    ledger
        .execute_block(&mut BASE.1.clone(), &block)
        .expect("the block is the next");
    check_restoration(&ledger, &cluster.file);
    true
}
