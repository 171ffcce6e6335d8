//! The receipts of one message share their paths, unless the client is too old for that.

use dimora_transport::VersionRange;
use dimora_types::{ClientMessage, NodeMessage, OutcomeProof};

use crate::fixture::{Cluster, get_bank_key};

const REQUEST_COUNT: usize = 100;

/// Returns the number of proofs that verify only once their paths are completed.
async fn count_shortened_paths(cluster: &Cluster, wire_version: u16) -> usize {
    let versions = VersionRange {
        oldest: wire_version,
        newest: wire_version,
    };
    let mut client = (cluster.connect_with_versions(0, get_bank_key(1), versions)).await;
    for _ in 0..REQUEST_COUNT {
        client.0.writer.queue_message(&ClientMessage::Submit {
            request: cluster.sign_transfer(1, 2),
            is_resend: false,
        });
    }
    client.0.writer.flush().await.unwrap();
    let mut receipt_count = 0;
    let mut shortened_count = 0;
    while receipt_count < REQUEST_COUNT {
        let message = client.receive().await.unwrap();
        let NodeMessage::Receipts {
            certificate,
            mut proofs,
        } = message
        else {
            panic!("expected receipts, received {message:?}");
        };
        let is_shortened = |proof: &&OutcomeProof| proof.verify(&certificate.header).is_err();
        shortened_count += proofs.iter().filter(is_shortened).count();
        OutcomeProof::complete_paths(&mut proofs);
        assert_eq!(proofs.iter().find(is_shortened), None);
        receipt_count += proofs.len();
    }
    shortened_count
}

#[tokio::test]
async fn paths_are_shortened_only_from_wire_version_3_on() {
    let cluster = Cluster::start().await;
    assert_eq!(count_shortened_paths(&cluster, 2).await, 0);
    assert_ne!(count_shortened_paths(&cluster, 3).await, 0);
}
