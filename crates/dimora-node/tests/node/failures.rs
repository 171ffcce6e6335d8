//! Loss of the quorum, and failures of a node's own resources.

use std::sync::atomic::Ordering;

use dimora_node::{Hooks, Node, NodeError};
use dimora_types::Refusal;
use tokio::time::timeout;

use crate::banks::settlement::settle_transfer;
use crate::faulty_disk::DiskFaults;
use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, wait_until};
use crate::monitoring::endpoints::read_metric;

#[tokio::test]
async fn failed_sync_stops_the_node_and_the_others_go_on() {
    let faults = DiskFaults::default();
    let mut cluster = Cluster::start_with(|index, _, hooks| {
        if index == 2 {
            faults.install(hooks);
        }
    })
    .await;
    let mut bank = cluster.connect(2, get_bank_key(1)).await;
    faults.has_failed.store(true, Ordering::Relaxed);

    let node = cluster.take_node(2);
    timeout(TEST_TIMEOUT, node.wait_for_stop()).await.unwrap();
    assert!(bank.receive().await.is_err());
    let error = node.stop().unwrap_err();
    assert!(matches!(error, NodeError::Storage(_)));
    assert!(
        error.to_string().contains("injected sync failure"),
        "{error}"
    );
    settle_transfer(&cluster.create_client(1), 1).await;
}

#[tokio::test]
async fn hung_sync_is_exported_as_a_commit_in_progress() {
    /// A node cannot stop while its disk hangs.
    struct HangGuard(DiskFaults);
    impl Drop for HangGuard {
        fn drop(&mut self) {
            self.0.is_hung.store(false, Ordering::Relaxed);
        }
    }
    let faults = DiskFaults::default();
    let mut cluster = Cluster::start_with(|index, _, hooks| {
        if index == 2 {
            faults.install(hooks);
        }
    })
    .await;
    let guard = HangGuard(faults.clone());
    faults.is_hung.store(true, Ordering::Relaxed);
    settle_transfer(&cluster.create_client(1), 1).await;
    let read_gauge = async |it: &Cluster| read_metric(it, 2, "dimora_commit_in_progress").await;
    wait_until("a commit hangs", async || read_gauge(&cluster).await == 1.0).await;
    drop(guard);
    for index in [0, 1, 3] {
        cluster.stop_node(index);
    }
    wait_until("the commits end", async || {
        read_gauge(&cluster).await == 0.0
    })
    .await;
}

#[tokio::test]
async fn pending_request_is_refused_when_the_quorum_is_lost() {
    let mut cluster = Cluster::start().await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    let request = cluster.sign_transfer(1, 2);
    cluster.stop_node(2);
    cluster.stop_node(3);
    let expected = Err(Refusal::NoQuorum {
        voting_node_count: 2,
        quorum: 3,
    });
    assert_eq!(bank.submit(request.clone()).await, expected);
    assert_eq!(bank.submit(request.clone()).await, expected);

    cluster.start_node(3);
    cluster.wait_until_ready().await;
    assert_eq!(
        bank.submit(request.clone()).await.unwrap().request_digest(),
        request.digest()
    );
}

#[tokio::test]
async fn data_directory_and_address_cannot_be_used_twice() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let error = Node::start(cluster.build_config(0), Hooks::default())
        .err()
        .unwrap();
    assert!(matches!(error, NodeError::DataDirectory { .. }), "{error}");

    let mut config = cluster.build_config(1);
    config.listen_address = cluster.get_node(0).listen_address().to_string();
    let error = Node::start(config, Hooks::default()).err().unwrap();
    assert!(matches!(error, NodeError::Listen { .. }), "{error}");
}
