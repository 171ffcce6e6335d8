//! Former keys cannot fork a cluster file that reaches a correct node: the client compares the
//! nodes' lists of updates.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint, TcpConnector};
use dimora_types::*;
use tokio::sync::watch;

use crate::mock::{Lie, MockCluster, create_transfer};
use crate::timeouts::DistantConnector;
use crate::updates::revoke_key;

/// Returns a context with the founding file, and the last update that it has offered for storing.
fn create_storing_context(mock: &MockCluster) -> (Arc<ClusterContext>, Arc<AtomicU64>) {
    let stored_sequence = Arc::new(AtomicU64::new(0));
    let copy = stored_sequence.clone();
    let store_file =
        move |it: &ClusterFile| copy.store(it.chain().last_sequence(), Ordering::SeqCst);
    let context = ClusterContext::with_update_callback(mock.cluster.file.clone(), store_file);
    (context, stored_sequence)
}

pub fn create_storing_client(mock: &MockCluster) -> (Client, Arc<AtomicU64>) {
    let (context, stored_sequence) = create_storing_context(mock);
    let config = ClientConfig {
        timeout: Duration::from_secs(60),
        connect_timeout: Duration::from_secs(60),
        ..ClientConfig::default()
    };
    let client = mock.create_client_in(context, 1, config);
    (client, stored_sequence)
}

/// The fork's number is that of a true update, or above all of them.
#[tokio::test]
async fn former_keys_cannot_fork_a_file_that_reaches_a_correct_node() {
    for sequence in [1, 2, 100] {
        let mock = MockCluster::start().await;
        revoke_key(&mock, NodeId(1), 0);
        mock.set_lie(0, Lie::ForkedUpdate(sequence));
        let (client, stored_sequence) = create_storing_client(&mock);
        // The fork arrives first. Otherwise the client may just take the true updates.
        let _ = client.get_status(NodeId(0)).await;
        let result = client.send_transfer(create_transfer(1, 2, 1)).await;
        let error = (result.map(|it| it.value)).expect_err("the client has followed the fork");
        assert!(matches!(error, ClientError::Incompatible { .. }), "{error}");
        assert!(error.to_string().contains("two valid continuations"));
        assert!(client.update_cluster().await.is_err());
        assert_eq!(client.cluster().chain().last_sequence(), 0);
        assert_eq!(stored_sequence.load(Ordering::SeqCst), 0);
    }
}

#[tokio::test]
async fn false_change_of_a_bank_before_the_true_updates_is_a_fork() {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedBankKey);
    let (client, stored_sequence) = create_storing_client(&mock);
    let _ = client.get_status(NodeId(0)).await;
    let result = client.update_cluster().await;
    let error = result.expect_err("the client has kept the false key");
    assert!(
        error.to_string().contains("two valid continuations"),
        "{error}"
    );
    assert_eq!(stored_sequence.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn invalid_continuation_is_no_fork() {
    // Node 1 has only its own key, so its updates have one signer.
    for lie in [Lie::ForkedUpdate(1), Lie::PrefixedUpdates] {
        let mock = MockCluster::start().await;
        mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
        let (node, address) = (NodeId(3), "127.0.0.1:1".parse().unwrap());
        mock.add_update(AdminAction::SetNodeAddress { node, address });
        mock.set_lie(1, lie);
        // The comparison then needs the answer of node 1.
        mock.set_lie(3, Lie::Unreachable);
        let (client, stored_sequence) = create_storing_client(&mock);
        let result = client.send_transfer(create_transfer(1, 2, 1)).await;
        assert_eq!(result.unwrap().value.status, TransferStatus::Settled);
        assert_eq!(stored_sequence.load(Ordering::SeqCst), 2, "{lie:?}");
    }
}

/// Known issue: nothing in a file says that its keys have been replaced since.
#[tokio::test]
#[should_panic(expected = "former keys have forked the file")]
async fn former_keys_cannot_fork_a_file_that_reaches_no_correct_node() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedUpdate(100));
    (1..4).for_each(|index| mock.set_lie(index, Lie::Unreachable));
    let (client, stored_sequence) = create_storing_client(&mock);
    let _ = client.update_cluster().await;
    let sequence = stored_sequence.load(Ordering::SeqCst);
    assert_eq!(sequence, 0, "former keys have forked the file");
}

/// Reaches node 0 without a delay.
struct NearFirstNodeConnector(DistantConnector);

impl Connector for NearFirstNodeConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        match endpoint.node {
            NodeId(0) => TcpConnector.connect(endpoint, channel),
            _ => self.0.connect(endpoint, channel),
        }
    }
}

/// A handshake with a correct node takes 9 s, which exceeds two connect timeouts.
#[tokio::test]
async fn former_keys_cannot_fork_a_file_whose_correct_nodes_are_distant() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedUpdate(100));
    let round_trip = Duration::from_secs(3);
    let config = ClientConfig {
        connector: Arc::new(NearFirstNodeConnector(DistantConnector { round_trip })),
        connect_timeout: Duration::from_millis(4400),
        timeout: Duration::from_secs(60),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let _ = client.get_status(NodeId(0)).await;
    let result = client.update_cluster().await;
    result.expect_err("the client has followed the fork");
    assert_eq!(client.cluster().chain().last_sequence(), 0);
}

/// `dimora status` sets both timeouts. Neither a handshake nor one step of it fits in them.
#[tokio::test]
async fn short_timeouts_do_not_end_the_comparison() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedUpdate(100));
    let round_trip = Duration::from_millis(700);
    let config = ClientConfig {
        connector: Arc::new(NearFirstNodeConnector(DistantConnector { round_trip })),
        connect_timeout: Duration::from_millis(300),
        timeout: Duration::from_millis(300),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    // A busy host may need several attempts to get the fork from node 0.
    let started_at = std::time::Instant::now();
    let check_deadline = || assert!(started_at.elapsed().as_secs() < 300, "no result in 300 s");
    while client.cluster().chain().last_sequence() == 0 {
        check_deadline();
        let result = client.get_status(NodeId(0)).await;
        if result.is_err_and(|it| it.to_string().contains("two valid continuations")) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    while client.check_comparison().is_err() {
        check_deadline();
        let result = client.update_cluster().await;
        result.expect_err("the client has followed the fork");
    }
    let sequence = client.cluster().chain().last_sequence();
    assert_ne!(sequence, 100, "the client has followed the fork");
}

#[tokio::test]
async fn comparison_is_repeated_if_the_lists_of_the_correct_nodes_are_interrupted() {
    for lie in [Lie::InterruptedUpdates(1), Lie::RefusedUpdates(1)] {
        let mock = MockCluster::start().await;
        revoke_key(&mock, NodeId(1), 0);
        mock.set_lie(0, Lie::ForkedUpdate(100));
        (1..4).for_each(|index| mock.set_lie(index, lie));
        let (client, stored_sequence) = create_storing_client(&mock);
        let _ = client.get_status(NodeId(0)).await;
        let result = client.update_cluster().await;
        result.expect_err("the client has followed the fork");
        assert_eq!(stored_sequence.load(Ordering::SeqCst), 0);
    }
}

#[tokio::test]
async fn hostile_node_that_never_ends_its_list_does_not_block_the_comparison() {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    mock.set_lie(1, Lie::InterruptedUpdates(u32::MAX));
    (2..4).for_each(|index| mock.set_lie(index, Lie::Unreachable));
    let (client, stored_sequence) = create_storing_client(&mock);
    client.update_cluster().await.unwrap();
    assert_eq!(stored_sequence.load(Ordering::SeqCst), 1);
}

async fn expect_result_within<T>(duration: Duration, call: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(duration, call).await;
    result.expect("the call has ignored its timeout")
}

#[tokio::test]
async fn unfinished_comparison_ends_a_call_with_a_retryable_error() {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    (0..4).for_each(|index| mock.set_lie(index, Lie::RefusedUpdates(u32::MAX)));
    let config = ClientConfig {
        timeout: Duration::from_secs(1),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let send = || client.send_transfer(create_transfer(1, 2, 1));
    for _ in 0..2 {
        let result = expect_result_within(Duration::from_secs(60), send()).await;
        assert!(result.is_err_and(|error| error.is_retryable()));
    }
    (0..4).for_each(|index| mock.clear_lie(index));
    let retry = async { while send().await.is_err() {} };
    expect_result_within(Duration::from_secs(120), retry).await;
}

/// Known issue: the list of node 1 has 30 s, since it may be the only current one.
#[tokio::test]
#[should_panic(expected = "the stalled list has delayed the update")]
async fn stale_file_is_updated_in_time_beside_a_stalled_list_and_a_dead_address() {
    update_beside_a_stalled_list(Duration::from_secs(10)).await;
}

#[tokio::test]
async fn stale_file_is_updated_after_the_timeout_of_a_stalled_list() {
    update_beside_a_stalled_list(Duration::from_secs(300)).await;
}

async fn update_beside_a_stalled_list(timeout: Duration) {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    mock.set_lie(1, Lie::IgnoredUpdates);
    mock.set_lie(2, Lie::Unreachable);
    let config = ClientConfig {
        connect_timeout: Duration::from_secs(60),
        timeout: Duration::from_secs(2),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let retry = async { while client.update_cluster().await.is_err() {} };
    let result = tokio::time::timeout(timeout, retry).await;
    result.expect("the stalled list has delayed the update");
}

/// Reaches node 0. All other addresses are silent.
struct SilentAddressConnector;

impl Connector for SilentAddressConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        match endpoint.node {
            NodeId(0) => TcpConnector.connect(endpoint, channel),
            _ => Box::pin(std::future::pending()),
        }
    }
}

/// `dimora status` sets both timeouts, so a silent address delays the comparison by twice `timeout`.
#[tokio::test]
async fn wait_for_the_comparison_covers_silent_addresses() {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    let config = ClientConfig {
        connector: Arc::new(SilentAddressConnector),
        connect_timeout: Duration::from_secs(5),
        timeout: Duration::from_secs(5),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let get_status = async { while client.get_status(NodeId(0)).await.is_err() {} };
    expect_result_within(Duration::from_secs(120), get_status).await;
    client.repeat_until_nodes_are_stable(|| async {}).await;
    client.check_comparison().unwrap();
    assert_eq!(client.cluster().chain().last_sequence(), 1);
}

/// Node 3 has an empty list, and nodes 1 and 2 send theirs after 3 s.
#[tokio::test]
async fn list_of_a_lagging_node_does_not_end_the_comparison() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedUpdate(100));
    (1..3).for_each(|index| mock.set_lie(index, Lie::RefusedUpdates(60)));
    mock.set_lie(3, Lie::RevokedSigner);
    let config = ClientConfig {
        connect_timeout: Duration::from_secs(60),
        timeout: Duration::from_secs(2),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let _ = client.get_status(NodeId(0)).await;
    client.repeat_until_nodes_are_stable(|| async {}).await;
    let is_forked = client.cluster().chain().last_sequence() == 100;
    let is_trusted = client.check_comparison().is_ok();
    assert!(
        !(is_forked && is_trusted),
        "the client has followed the fork"
    );
}

/// Connects to nodes 1 and 2 only once the channel holds true.
struct GatedConnector(watch::Receiver<bool>);

impl Connector for GatedConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            if matches!(endpoint.node, NodeId(1 | 2)) {
                let _ = self.0.clone().wait_for(|is_open| *is_open).await;
            }
            TcpConnector.connect(endpoint, channel).await
        })
    }
}

/// Node 0 sends the list of the lagging node 3, and its fork after `timeout`. Nodes 1 and 2 answer last.
#[tokio::test]
async fn fork_that_follows_a_copy_of_a_lagging_list_is_refused() {
    let mock = MockCluster::start().await;
    mock.add_update(AdminAction::SuspendBank { bank: BankId(3) });
    mock.set_fork_index();
    revoke_key(&mock, NodeId(1), 0);
    for index in [0, 3] {
        mock.set_lie(index, Lie::LaggingUpdates(1));
    }
    let (context, stored_sequence) = create_storing_context(&mock);
    let (gate, is_open) = watch::channel(false);
    let config = ClientConfig {
        connector: Arc::new(GatedConnector(is_open)),
        connect_timeout: Duration::from_secs(60),
        timeout: Duration::from_secs(2),
        ..ClientConfig::default()
    };
    // Each new connection to node 0 gets its current list.
    let fetch_updates = async |sequence| {
        let client = mock.create_client_in(context.clone(), 1, config.clone());
        while context.cluster().chain().last_sequence() < sequence {
            let _ = client.get_status(NodeId(0)).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        client
    };
    let client = expect_result_within(Duration::from_secs(60), fetch_updates(1)).await;
    tokio::time::sleep(config.timeout).await;
    mock.set_lie(0, Lie::ForkedUpdate(100));
    expect_result_within(Duration::from_secs(60), fetch_updates(100)).await;
    gate.send_replace(true);
    client.repeat_until_nodes_are_stable(|| async {}).await;
    let sequence = stored_sequence.load(Ordering::SeqCst);
    assert_ne!(sequence, 100, "the client has stored the fork");
    assert_eq!(client.cluster().chain().last_sequence(), 0);
}

/// The correct nodes accept a connection, and miss the timeout of the request for updates.
#[tokio::test]
async fn false_ledger_without_updates_is_compared_with_distant_nodes() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::RevokedSigner);
    let config = ClientConfig {
        connector: Arc::new(SlowHandshakeConnector),
        connect_timeout: Duration::from_secs(60),
        timeout: Duration::from_secs(1),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    if let Ok(answer) = client.send_transfer(create_transfer(1, 2, 1)).await {
        assert_eq!(answer.value.status, TransferStatus::Settled);
    }
}

/// Connects at once, and delays the first bytes to and from all nodes but node 0 by 3 s.
struct SlowHandshakeConnector;

impl Connector for SlowHandshakeConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        if endpoint.node == NodeId(0) {
            return TcpConnector.connect(endpoint, channel);
        }
        let (endpoint, (stream, mut relay)) = (endpoint.clone(), tokio::io::duplex(1 << 16));
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(3)).await;
            if let Ok(mut socket) = TcpConnector.connect(&endpoint, channel).await {
                let _ = tokio::io::copy_bidirectional(&mut relay, &mut socket).await;
            }
        });
        Box::pin(async { Ok(Box::new(stream) as _) })
    }
}

/// Known issue: a client that gets no correct node's list cannot tell that a key is revoked.
#[tokio::test]
#[should_panic(expected = "former node keys have forged the outcome")]
async fn false_ledger_without_updates_is_refused_if_no_correct_node_answers() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::RevokedSigner);
    (1..4).for_each(|index| mock.set_lie(index, Lie::Unreachable));
    let (client, _) = create_storing_client(&mock);
    let answer = client.send_transfer(create_transfer(1, 2, 1)).await;
    let is_forged = answer.is_ok_and(|it| it.value.status != TransferStatus::Settled);
    assert!(!is_forged, "former node keys have forged the outcome");
}

/// Each former address leads to node 0 at once, and each current one to its node after 1 s.
struct FormerAddressConnector(ClusterFile);

impl Connector for FormerAddressConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let mut node = NodeId(0);
            if endpoint.address.starts_with("moved") {
                tokio::time::sleep(Duration::from_secs(1)).await;
                node = endpoint.node;
            }
            let endpoints = Endpoint::list_for_node(&self.0, node);
            TcpConnector.connect(&endpoints[0], channel).await
        })
    }
}

#[tokio::test]
async fn lists_from_former_addresses_do_not_end_the_comparison() {
    let mock = MockCluster::start().await;
    for node in [1, 2, 3].map(NodeId) {
        let address = format!("moved{node}.example:1").parse().unwrap();
        mock.add_update(AdminAction::SetNodeAddress { node, address });
    }
    let connector = Arc::new(FormerAddressConnector(mock.cluster.file.clone()));
    let (client, _) = create_storing_client(&mock);
    client.update_cluster().await.unwrap();
    let context = ClusterContext::new(ClusterFile::clone(&client.cluster()));
    mock.set_fork_index();
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::ForkedUpdate(100));
    let config = ClientConfig {
        connector,
        timeout: Duration::from_secs(60),
        connect_timeout: Duration::from_secs(60),
        ..ClientConfig::default()
    };
    let client = mock.create_client_in(context, 1, config);
    let _ = client.get_status(NodeId(0)).await;
    let result = client.update_cluster().await;
    result.expect_err("the client has followed the fork");
}
