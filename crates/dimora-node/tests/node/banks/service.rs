//! What one node answers to correct and incorrect clients.

use std::sync::Arc;

use dimora_transport::VersionRange;
use dimora_types::{
    Answer, BankId, ClientMessage, NodeQuery, Operation, Refusal, SecretKey, Signature,
    SignedRequest, Submitter, UnsignedRequest,
};

use crate::fixture::{Cluster, create_transfer, get_bank_key, get_node_key, wait_until};
use crate::monitoring::endpoints::read_metric;

pub const BANK_1: Submitter = Submitter::Bank(BankId(1));

fn create_unsigned_transfer(key: &SecretKey) -> UnsignedRequest {
    let operation = Operation::Transfers(vec![create_transfer(2, 1)]);
    UnsignedRequest::new(BANK_1, key.public_key(), &operation).unwrap()
}

pub fn sign_with_key(cluster: &Cluster, key: &SecretKey) -> Arc<SignedRequest> {
    let request = create_unsigned_transfer(key);
    let signature = key.sign(&request.signing_digest(cluster.spec.file.cluster_id()));
    Arc::new(request.with_signature(signature))
}

#[tokio::test]
async fn refusals_name_their_cause() {
    let cluster = Cluster::start().await;
    let (bank_key, unknown_key) = (get_bank_key(1), SecretKey::from_seed([9; 32]));
    let mut bank = cluster.connect(0, bank_key.clone()).await;
    let mut stranger = cluster.connect(0, unknown_key.clone()).await;

    let forged = create_unsigned_transfer(&bank_key).with_signature(Signature([1; 64]));
    assert_eq!(
        bank.submit(forged.into()).await,
        Err(Refusal::InvalidSignature)
    );
    assert_eq!(
        bank.submit(cluster.sign_transfer(2, 1)).await,
        Err(Refusal::NotAuthorized)
    );
    let request = sign_with_key(&cluster, &unknown_key);
    assert_eq!(stranger.submit(request).await, Err(Refusal::UnknownKey));
    assert_eq!(
        stranger.submit(cluster.sign_transfer(1, 2)).await,
        Err(Refusal::NotAuthorized)
    );

    let request = cluster.sign_transfer(1, 2);
    let receipt = bank.submit(request.clone()).await.unwrap();
    assert_eq!(receipt.request_digest(), request.digest());
    receipt.verify(cluster.spec.file.committee()).unwrap();
}

#[tokio::test]
async fn invalid_signatures_do_not_affect_requests_in_the_same_round() {
    let cluster = Cluster::start().await;
    let mut faulty_bank = cluster.connect(0, get_bank_key(1)).await;
    let mut correct_bank = cluster.connect(0, get_bank_key(2)).await;
    for _ in 0..10 {
        let forged = create_unsigned_transfer(&get_bank_key(1)).with_signature(Signature([1; 64]));
        let (refusal, receipt) = tokio::join!(
            faulty_bank.submit(forged.into()),
            correct_bank.submit(cluster.sign_transfer(2, 3))
        );
        assert_eq!(refusal, Err(Refusal::InvalidSignature));
        receipt.unwrap();
    }
}

#[tokio::test]
async fn status_omits_the_problems_that_the_wire_version_lacks() {
    let mut cluster = Cluster::create();
    (0..4).for_each(|index| cluster.start_node(index));
    let list_problem_kinds = async |version| {
        let versions = VersionRange {
            oldest: version,
            newest: version,
        };
        let mut client = (cluster.connect_with_versions(0, get_bank_key(1), versions)).await;
        let Ok(Answer::Status(status)) = client.query(NodeQuery::Status).await else {
            panic!("a client of version {version} got no status");
        };
        Vec::from_iter(status.problems.iter().map(|problem| problem.kind()))
    };
    let awaits_founding = async || list_problem_kinds(3).await == ["awaiting_founding"];
    wait_until("the node awaits a founding", awaits_founding).await;
    assert!(list_problem_kinds(2).await.is_empty());
}

#[tokio::test]
async fn only_the_owner_can_request_a_handover() {
    let cluster = Cluster::start().await;
    let primary = cluster.get_node(0).get_status().master_primary;
    for key in [
        get_bank_key(1),
        get_node_key(primary.0 + 1),
        SecretKey::generate(),
    ] {
        let answer = cluster
            .connect(primary.0, key)
            .await
            .query(NodeQuery::Handover)
            .await;
        assert_eq!(answer.unwrap_err(), Refusal::NotAuthorized);
    }
    let mut owner = cluster.connect(primary.0, get_node_key(primary.0)).await;
    assert!(matches!(
        owner.query(NodeQuery::Handover).await,
        Ok(Answer::Handover)
    ));
    wait_until("the handover", async || {
        cluster.get_node(0).get_status().master_primary != primary
    })
    .await;
}

#[tokio::test]
async fn resend_of_an_executed_request_gets_its_first_receipt() {
    let cluster = Cluster::start().await;
    let request = cluster.sign_transfer(1, 2);
    let mut other_node = cluster.connect(1, get_bank_key(1)).await;
    let mut entry_node = cluster.connect(0, get_bank_key(1)).await;
    let first = entry_node.submit(request.clone()).await.unwrap();
    let series = "dimora_limit_usage{limit=\"recent_outcomes\",peer=\"\"}";
    wait_until("node 1 has certified the block", async || {
        read_metric(&cluster, 1, series).await > 0.0
    })
    .await;
    // The answer was lost for 3 s, and a further block has made node 1 drop what is too old.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    other_node
        .submit(cluster.sign_transfer(1, 3))
        .await
        .unwrap();
    let (resend, is_resend) = (request.clone(), true);
    let message = ClientMessage::Submit {
        request: resend,
        is_resend,
    };
    other_node.0.writer.write_message(&message).await.unwrap();
    assert_eq!(
        other_node.receive_receipt().await.unwrap().proof,
        first.proof
    );
    assert!(other_node.submit(request).await.unwrap().height() > first.height());
}

#[tokio::test]
async fn node_tells_only_a_bank_whether_a_block_holds_its_request() {
    let cluster = Cluster::start().await;
    let request = cluster.sign_transfer(1, 2);
    let mut payer = cluster.connect(0, get_bank_key(1)).await;
    let mut payee = cluster.connect(0, get_bank_key(2)).await;
    let height = payer.submit(request.clone()).await.unwrap().height();
    let later_height = payer
        .submit(cluster.sign_transfer(1, 2))
        .await
        .unwrap()
        .height();
    let ask = async |client: &mut crate::fixture::RawClient, bank, height| loop {
        let query = NodeQuery::FirstOperations {
            bank: BankId(bank),
            height,
            request_digest: request.digest(),
        };
        match client.query(query).await {
            Ok(Answer::FirstOperations(flags)) => return Ok(flags == [true]),
            Err(refusal) if refusal.is_transient() => {}
            result => return Err(result.unwrap_err()),
        }
    };
    assert_eq!(ask(&mut payer, 1, height).await, Ok(true));
    assert_eq!(ask(&mut payer, 1, later_height).await, Ok(false));
    assert_eq!(ask(&mut payee, 2, height).await, Ok(false));
    assert_eq!(
        ask(&mut payee, 1, height).await,
        Err(Refusal::NotAuthorized)
    );
}
