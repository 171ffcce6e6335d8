//! Sealed segments with many small batches are rewritten, and still hold the same ledger.

use std::sync::Arc;

use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::script::{create_options, list_files, read_file};

const BLOCK_COUNT: u64 = 20;

fn sign_as<T: Signable>(cluster: &TestCluster, node: NodeId, content: T) -> Arc<Signed<T>> {
    let key = derive_test_key(Submitter::Node(node));
    Arc::new(Signed::sign(content, node, &key, cluster.file.cluster_id()))
}

/// Lane `i` adds `i` batches of one request. Lane 2 starts a new epoch in every third block.
fn build_block(cluster: &TestCluster, parent: Option<&SignedProposal>) -> Block {
    let committee = cluster.file.committee();
    let height = parent.map_or(0, |parent| parent.height()) + 1;
    let mut cut = parent.map_or(Cut::genesis(4), |parent| parent.cut.clone());
    if height.is_multiple_of(3) {
        cut.0[2] = get_next_epoch_origin(cut.0[2].height).unwrap();
    }
    let time = Timestamp(1_800_000_000_000 + height);
    let mut build_batch = |lane: NodeId| {
        let id = TransferId::generate();
        let transfer = Transfer::new(id, BankId(2), Amount(1), Currency::EUR, time);
        let operation = Operation::Transfers(vec![transfer]);
        let requests = vec![cluster.sign_request(Submitter::Bank(BankId(1)), &operation)];
        let tip = &mut cut.0[lane.index()];
        let batch = sign_as(cluster, lane, Batch::new(lane, *tip, time, requests));
        *tip = batch.tip();
        batch
    };
    let lanes = committee
        .nodes()
        .map(|lane| (0..lane.0).map(|_| build_batch(lane)).collect());
    let lanes = lanes.collect();
    let (instance, view) = (InstanceId::MASTER, View(0).into());
    let parent = parent.map_or(Tip::GENESIS, |parent| parent.tip());
    let proposal = Proposal {
        rule_version: RuleVersion::V1,
        instance,
        view,
        parent,
        cut,
        time: None,
    };
    Block::assemble(
        sign_as(cluster, committee.get_primary(instance, view), proposal),
        lanes,
    )
}

#[test]
fn compaction_shrinks_the_log_and_keeps_blocks_certificates_and_history() {
    let (cluster, disk) = (TestCluster::new(4, 2), SimulatedDisk::default());
    let open = || Store::open(Arc::new(disk.clone()), &cluster.file, create_options()).unwrap();
    let mut store = open();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let (mut last_proposal, mut certificates) = (None, Vec::new());
    for _ in 0..BLOCK_COUNT {
        let block = Arc::new(build_block(&cluster, last_proposal.as_deref()));
        let group = GroupCommit {
            blocks: vec![block.clone()],
            certificates: certificates.last().cloned().into_iter().collect(),
            ..GroupCommit::default()
        };
        store.writer.commit(&group).unwrap();
        let header = store.executor.execute(&block).unwrap().header;
        certificates.push(crate::script::certify_header(&cluster, header));
        last_proposal = Some(block.proposal.clone());
    }
    let measure_log = || -> usize {
        let names = list_files(&disk, ".log").into_iter();
        names.map(|name| read_file(&disk, &name).len()).sum()
    };
    let read_ledger = |reader: &Reader| {
        let options = VerifyOptions::default();
        let report = verify_ledger(Arc::new(disk.clone()), &cluster.file, options, |_, _| {});
        let range = HistoryRange {
            bank: BankId(2),
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count: 100,
        };
        let page = reader.read_history(&range).unwrap();
        assert!(matches!(&page, HistoryPage::Entries(entries) if entries.len() == 100));
        (report.unwrap(), page)
    };
    let (initial_bytes, expected) = (measure_log(), read_ledger(&store.reader));

    maintenance.process_sealed_segments().unwrap();
    assert!(
        measure_log() < initial_bytes / 5 * 4,
        "{} of {initial_bytes}",
        measure_log()
    );
    assert_eq!(read_ledger(&store.reader), expected);

    drop((store, maintenance));
    disk.lose_power(&mut Random::new(1));
    // In format 2, only the form of a segment tells a compaction from a repair.
    crate::log::headers::remove_unconfirmed_heights(&disk);
    let store = open();
    assert!(!store.recovered.is_damaged);
    assert_eq!(read_ledger(&store.reader), expected);
    for certificate in &certificates[..certificates.len() - 1] {
        let stored = store.reader.read_certificate(certificate.header.height);
        assert_eq!(stored.unwrap().as_ref(), Some(certificate));
        let header = store.reader.read_header(certificate.header.height);
        assert_eq!(header.unwrap(), Some(certificate.header));
    }
}
