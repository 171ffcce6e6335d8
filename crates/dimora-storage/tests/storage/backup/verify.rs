//! Offline verification fails on a ledger whose checksums are valid and whose content is not.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::SimulatedDisk;
use dimora_storage::VerifyError;
use dimora_types::*;

use crate::script::{Script, certify_header, flip_bit, list_files, read_file};

/// Logs block 1 of `script` and then `group`, and returns the reason why that fails.
fn verify_group(script: &Script, group: GroupCommit) -> VerifyError {
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 1);
    store.writer.commit(&group).unwrap();
    store.writer.close().unwrap();
    script.verify_disk(&disk).unwrap_err()
}

fn verify_block(script: &Script, block: Block) -> VerifyError {
    verify_group(
        script,
        GroupCommit {
            blocks: vec![Arc::new(block)],
            ..GroupCommit::default()
        },
    )
}

#[test]
fn a_correct_ledger_verifies() {
    let script = Script::new(20);
    let report = script.verify_disk(&script.write_disk()).unwrap();
    let header = script.get_step(20).certificate.header;
    assert_eq!(
        (
            report.last_height,
            report.certified_height,
            report.request_count
        ),
        (20, 19, 42)
    );
    assert_eq!(
        (report.chain_hash, report.state_hash),
        (header.chain_hash, Some(header.state_hash))
    );
}

#[test]
fn a_broken_chain_fails() {
    let (script, fork) = (Script::new(2), Script::generate(2, 3, 3600));
    let block = &*script.get_step(2).block;
    let forged = Signed::from_parts(
        block.proposal.signer(),
        block.proposal.content().clone(),
        Signature([1; 64]),
    );
    let extra = [
        block.batches.clone(),
        fork.get_step(2).block.batches.clone(),
    ]
    .concat();
    let cases = [
        ((*fork.get_step(2).block).clone(), ChainError::WrongParent),
        (
            Block {
                proposal: Arc::new(forged),
                ..block.clone()
            },
            ChainError::ForgedProposal,
        ),
        (
            Block {
                batches: Vec::new(),
                ..block.clone()
            },
            ChainError::MissingBatch(NodeId(0)),
        ),
        (
            Block {
                batches: extra,
                ..block.clone()
            },
            ChainError::WrongBatches,
        ),
    ];
    for (block, expected) in cases {
        let error = verify_block(&script, block);
        assert!(
            matches!(&error, VerifyError::Chain { height: 2, cause } if *cause == expected),
            "{error}"
        );
    }
}

#[test]
fn a_forged_request_fails() {
    let script = Script::new(1);
    let (bank, operation) = (
        Submitter::Bank(BankId(1)),
        Operation::Query {
            nonce: [0; 16],
            query: Query::Accounts,
        },
    );
    let request =
        UnsignedRequest::new(bank, derive_test_key(bank).public_key(), &operation).unwrap();
    let requests = vec![Arc::new(request.with_signature(Signature([1; 64])))];
    let block = script
        .cluster
        .build_block(Some(&script.get_step(1).block), Timestamp(0), requests);
    assert!(matches!(
        verify_block(&script, block),
        VerifyError::ForgedRequest(2)
    ));
}

#[test]
fn a_wrong_certificate_fails() {
    let script = Script::new(1);
    let verify = |certificate| {
        verify_group(
            &script,
            GroupCommit {
                certificates: vec![certificate],
                ..GroupCommit::default()
            },
        )
    };
    let certificate = &script.get_step(1).certificate;
    let header = BlockHeader {
        outcome_root: Digest([9; 32]),
        ..certificate.header
    };
    assert!(matches!(
        verify(certify_header(&script.cluster, header)),
        VerifyError::WrongResult(1)
    ));
    let replies = certificate.replies[..1].to_vec();
    let too_few = Arc::new(BlockCertificate {
        header: certificate.header,
        replies,
    });
    assert!(matches!(verify(too_few), VerifyError::Certificate(_)));
}

#[test]
fn a_damaged_file_is_named() {
    let script = Script::new(12);
    let disk = script.write_disk();
    let image = disk.copy_image();
    for name in list_files(&disk, "") {
        disk.restore_image(image.clone());
        flip_bit(&disk, &name, read_file(&disk, &name).len() / 2);
        let message = script.verify_disk(&disk).expect_err(&name).to_string();
        assert!(message.contains(&name), "{message}");
    }
    assert!(matches!(
        script.verify_disk(&SimulatedDisk::default()),
        Err(VerifyError::NoLog)
    ));
}

#[test]
fn damage_in_the_last_commit_of_a_sealed_segment_is_named() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    // Each stop ends the segment with a commit that holds no block.
    (1..=20).for_each(|height| script.write_certified_blocks(&disk, height));
    let mut names = list_files(&disk, ".log");
    names.pop();
    for name in names {
        let offset = read_file(&disk, &name).len() - 1;
        flip_bit(&disk, &name, offset);
        let message = script.verify_disk(&disk).expect_err(&name).to_string();
        assert!(message.contains(&name), "{message}");
        flip_bit(&disk, &name, offset);
    }
}

#[test]
fn a_node_may_prune_during_the_verification() {
    let script = Script::new(300);
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    let (source, cluster) = (Arc::new(disk), &script.cluster.file);
    let prune = |_: &Block, _: &_| crate::faults::damage::prune_store(&reader, 0);
    let report = dimora_storage::verify_ledger(source, cluster, Default::default(), prune);
    assert_eq!(report.unwrap().last_height, 300);
}
