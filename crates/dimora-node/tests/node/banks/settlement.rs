//! Transfers through the client library while nodes stop, return and hand over.

use dimora_client::Client;
use dimora_ledger::testing::TEST_BALANCE;
use dimora_types::{NodeId, TransferStatus};

use crate::fixture::{Cluster, NODE_COUNT, TEST_TIMEOUT, create_transfer, wait_until};

pub async fn settle_transfer(client: &Client, minor_units: u64) {
    let result = client
        .send_transfer(create_transfer(2, minor_units))
        .await
        .unwrap();
    assert_eq!(result.value.status, TransferStatus::Settled);
}

async fn get_spent_amount(client: &Client) -> i64 {
    TEST_BALANCE.amount.0 as i64 - client.get_accounts().await.unwrap().value[0].balance.0
}

#[tokio::test]
async fn transfer_settles_once_and_survives_a_restart_of_every_node() {
    let mut cluster = Cluster::start().await;
    let transfer = create_transfer(2, 1250);
    let first = cluster
        .create_client(1)
        .send_transfer(transfer.clone())
        .await
        .unwrap()
        .value;
    assert_eq!(
        (first.status, first.is_duplicate),
        (TransferStatus::Settled, false)
    );

    (0..NODE_COUNT).for_each(|index| cluster.stop_node(index));
    (0..NODE_COUNT).for_each(|index| cluster.start_node(index));
    let client = cluster.create_client(1);
    let second = client.send_transfer(transfer).await.unwrap().value;
    assert_eq!((second.height, second.is_duplicate), (first.height, true));
    assert_eq!(get_spent_amount(&client).await, 1250);
}

#[tokio::test]
async fn stopped_master_primary_is_replaced() {
    let mut cluster = Cluster::start().await;
    let primary = cluster.get_node(0).get_status().master_primary;
    cluster.stop_node(primary.0);
    settle_transfer(&cluster.create_client(1), 5).await;
    let survivor = cluster.get_node((primary.0 + 1) % NODE_COUNT);
    assert_ne!(survivor.get_status().master_primary, primary);
}

#[tokio::test]
async fn master_primary_hands_over() {
    let cluster = Cluster::start().await;
    let primary = cluster.get_node(0).get_status().master_primary;
    assert!(cluster.get_node(primary.0).hand_over(TEST_TIMEOUT).await);
    settle_transfer(&cluster.create_client(1), 5).await;
}

#[tokio::test]
async fn node_with_an_empty_disk_catches_up_and_serves_in_a_bare_quorum() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(3);
    let client = cluster.create_client(1);
    for _ in 0..100 {
        settle_transfer(&client, 1).await;
    }
    std::fs::remove_dir_all(cluster.build_config(3).data_directory).unwrap();
    cluster.start_node(3);
    cluster.wait_until_ready().await;

    cluster.stop_node(2);
    settle_transfer(&client, 1).await;
    assert_eq!(get_spent_amount(&client).await, 101);
    wait_until("node 0 misses node 2", async || {
        cluster.get_node(0).get_status().nodes[NodeId(2).index()]
            .role
            .is_none()
    })
    .await;
}

#[tokio::test]
async fn nodes_sign_an_old_header_again_but_no_forged_one() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    let result = client.send_transfer(create_transfer(2, 1)).await;
    let genuine = result.unwrap().receipt.certificate;
    let committee = cluster.spec.file.committee();
    wait_until("f+1 nodes have logged the certificate", async || {
        let certificate = client.fetch_certificate(genuine.header.height).await;
        certificate.is_ok_and(|it| it.header == genuine.header && it.verify(committee).is_ok())
    })
    .await;
    let mut forged = dimora_types::BlockCertificate::clone(&genuine);
    forged.header.outcome_root.0[0] ^= 1;
    let error = client.renew_certificate(&forged).await.unwrap_err();
    assert!(error.to_string().contains("another block"), "{error}");
}
