//! Clients that flood a node, send malformed frames or do not read.

use std::num::NonZeroU32;

use dimora_transport::TransportError;
use dimora_types::{ClientMessage, NodeMessage, NodeQuery, Refusal, SecretKey};
use tokio::time::timeout;

use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, wait_until};
use crate::monitoring::endpoints::read_metric;

#[tokio::test]
async fn bank_over_its_rate_is_refused_and_others_are_served() {
    let cluster = Cluster::start_with(|_, config, _| {
        config.bank_limits.writes_per_s = NonZeroU32::MIN;
    })
    .await;
    let mut flooder = cluster.connect(0, get_bank_key(1)).await;
    for _ in 0..100 {
        let request = cluster.sign_transfer(1, 2);
        flooder.0.writer.queue_message(&ClientMessage::Submit {
            request,
            is_resend: false,
        });
    }
    flooder.0.writer.flush().await.unwrap();
    let mut refusal_count = 0;
    while refusal_count < 50 {
        if let NodeMessage::Refusal { refusal, .. } = flooder.receive().await.unwrap() {
            assert_eq!(refusal, Refusal::Overloaded);
            refusal_count += 1;
        }
    }
    cluster
        .connect(0, get_bank_key(2))
        .await
        .submit(cluster.sign_transfer(2, 1))
        .await
        .unwrap();
}

#[tokio::test]
async fn malformed_frame_is_reported_and_closes_the_connection() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    bank.0.writer.queue_frame(&[0xff; 8]);
    bank.0.writer.flush().await.unwrap();
    let response = bank.receive().await.unwrap();
    assert!(
        matches!(response, NodeMessage::ProtocolError { cause } if cause.contains("malformed"))
    );
    assert!(matches!(bank.receive().await, Err(TransportError::Closed)));
}

#[tokio::test]
async fn further_connection_of_a_bank_closes_its_oldest() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |config, _| {
        config.bank_limits.connection_count = NonZeroU32::MIN
    });
    let mut first = cluster.connect(0, get_bank_key(1)).await;
    let mut other_bank = cluster.connect(0, get_bank_key(2)).await;
    let mut second = cluster.connect(0, get_bank_key(1)).await;
    assert!(matches!(first.receive().await, Err(TransportError::Closed)));
    second.query(NodeQuery::Status).await.unwrap();
    other_bank.query(NodeQuery::Status).await.unwrap();
}

#[tokio::test]
async fn client_that_does_not_read_is_disconnected_and_its_outbox_stays_small() {
    let mut cluster = Cluster::create();
    cluster.start_node_with(0, |config, _| {
        config.bank_limits.queries_per_s = NonZeroU32::MAX
    });
    let mut slow_bank = cluster.connect(0, get_bank_key(1)).await;
    let query = ClientMessage::Query {
        id: 0,
        query: NodeQuery::Status,
    };
    let flood = async {
        while slow_bank.0.writer.flush().await.is_ok() {
            (0..1000).for_each(|_| slow_bank.0.writer.queue_message(&query));
        }
    };
    timeout(TEST_TIMEOUT, flood).await.unwrap();
    let series = "dimora_limit_usage{limit=\"client_outbox_messages\",peer=\"\"}";
    assert!(read_metric(&cluster, 0, series).await <= 64.0);
    cluster
        .connect(0, get_bank_key(2))
        .await
        .query(NodeQuery::Status)
        .await
        .unwrap();
}

#[tokio::test]
async fn flood_from_an_unregistered_key_is_throttled() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let mut stranger = cluster.connect(0, SecretKey::generate()).await.0;
    tokio::spawn(async move {
        while stranger.writer.flush().await.is_ok() {
            (0..1000).for_each(|_| stranger.writer.queue_message(&ClientMessage::Ping));
        }
    });
    let series = "dimora_limit_hits_total{limit=\"anonymous_bytes_per_s\",peer=\"\"}";
    wait_until("the limit is hit", async || {
        read_metric(&cluster, 0, series).await > 0.0
    })
    .await;
    cluster
        .connect(0, get_bank_key(1))
        .await
        .query(NodeQuery::Status)
        .await
        .unwrap();
    assert_eq!(
        read_metric(&cluster, 0, &series.replace("anonymous", "bank")).await,
        0.0
    );
}
