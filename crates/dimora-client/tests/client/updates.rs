//! The client follows the cluster file's updates, and trusts no node about them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_ledger::testing::derive_test_key;
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint, TcpConnector};
use dimora_types::*;
use tokio::sync::watch;

use crate::mock::{Lie, MockCluster, create_transfer};
use crate::timeouts::DistantConnector;

fn derive_new_key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([7 + node.0; 32])
}

fn revoke_key(mock: &MockCluster, node: NodeId, last_height: Height) {
    let public_key = derive_new_key(node).public_key();
    mock.add_update(AdminAction::SetNodeKey { node, public_key });
    let last_view = View(0);
    let revocation = Revocation {
        last_height,
        last_view,
    };
    mock.add_update(AdminAction::RevokeNodeKey { node, revocation });
}

#[tokio::test]
async fn updates_arrive_before_the_first_receipt() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    let client = mock.create_client(1);
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    assert_eq!(client.cluster().chain().last_sequence(), 2);
}

#[tokio::test]
async fn entry_node_that_withholds_a_revocation_cannot_forge_the_first_outcome() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::RevokedSigner);
    let client = mock.create_client(1);
    let result = client.send_transfer(create_transfer(1, 2, 1)).await;
    assert_eq!(result.unwrap().value.status, TransferStatus::Settled);
    assert_eq!(client.cluster().chain().last_sequence(), 2);
}

#[tokio::test]
async fn forged_update_is_ignored_and_its_sender_is_left() {
    let mock = MockCluster::start().await;
    mock.set_lie(0, Lie::ForgedUpdate);
    let client = mock.create_client(1);
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    assert_eq!(client.cluster().chain().last_sequence(), 0);
    assert_eq!(client.get_statistics().slow_nodes[0].node, NodeId(0));
}

#[tokio::test]
async fn receipt_at_the_last_revoked_height_answers_no_new_request() {
    let mock = MockCluster::start().await;
    // Nodes 2 and 3 sign every block, with keys that are not revoked.
    revoke_key(&mock, NodeId(1), 1);
    let client = mock.create_client(1);
    let wait_for_refusal = async {
        while client.get_statistics().slow_nodes.is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = client.send_transfer(create_transfer(1, 2, 1)) => panic!("{result:?}"),
        () = wait_for_refusal => {}
    }
    let reason = &client.get_statistics().slow_nodes[0].reason;
    assert!(reason.contains("block 1 is not after"), "{reason}");
    let result = mock
        .create_client(1)
        .send_transfer(create_transfer(2, 2, 1))
        .await;
    assert_eq!(result.unwrap().height(), 2);
}

#[tokio::test]
async fn branch_that_the_file_lacks_is_resolved_by_the_ledger() {
    let mock = MockCluster::start().await;
    let key = derive_test_key(Submitter::Operator(0));
    let operator = Client::new(
        ClusterContext::new(mock.cluster.file.clone()),
        key,
        ClientConfig::default(),
    );
    let build_action = |id: u32, bic: &str| {
        AdminAction::RegisterBank(Box::new(Bank {
            id: BankId(id),
            name: format!("new-{id}").parse().unwrap(),
            bic: bic.parse().ok(),
            member_id: None,
            public_key: derive_test_key(Submitter::Bank(BankId(id))).public_key(),
            is_suspended: false,
        }))
    };
    // The branch is registered first, and the client's file gets only the head office.
    let (branch, head_office) = (build_action(4, "DIMOZZ02LON"), build_action(4, "DIMOZZ02"));
    operator
        .unwrap()
        .submit(mock.cluster.sign_command(1, branch))
        .await
        .unwrap();
    mock.add_update(head_office);
    let client = mock.create_client(1);
    client.get_accounts().await.unwrap();
    assert!(
        client
            .cluster()
            .directory()
            .find_bank("DIMOZZ02LON")
            .is_some()
    );
    let bank = client.find_bank("DIMOZZ02LON").await.unwrap().unwrap();
    assert_eq!(bank.bic.unwrap().as_str(), "DIMOZZ02LON");
}

#[tokio::test]
async fn program_that_only_submits_gets_no_receipt_under_a_revoked_key() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::RevokedSigner);
    let client = mock.create_client(1);
    let operation = Operation::Transfers(vec![create_transfer(1, 2, 1)]);
    let receipt = client.submit(client.sign(&operation).unwrap()).await;
    assert!(matches!(receipt.unwrap().outcome(),
        Outcome::Transfers(results) if results[0].status == TransferStatus::Settled));
}

#[tokio::test]
async fn first_request_for_updates_is_repeated_if_too_few_nodes_answer() {
    let mock = MockCluster::start().await;
    revoke_key(&mock, NodeId(1), 0);
    mock.set_lie(0, Lie::RevokedSigner);
    (1..4).for_each(|index| mock.set_lie(index, Lie::Unreachable));
    let client = mock.create_client(1);
    let send = async || client.send_transfer(create_transfer(1, 2, 1)).await;
    send().await.unwrap();
    (1..4).for_each(|index| mock.clear_lie(index));
    // A node that has failed is not asked again within its back-off, which is under 2 s.
    tokio::time::sleep(Duration::from_secs(2)).await;
    send().await.unwrap();
    // Without further requests, nothing else makes the client connect to these nodes.
    let wait_for_updates = async {
        while client.cluster().chain().last_sequence() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), wait_for_updates).await;
    result.expect("the client has not asked again");
    assert_eq!(send().await.unwrap().value.status, TransferStatus::Settled);
}

#[tokio::test]
async fn renewal_counts_no_signature_under_a_retiring_key() {
    let mock = MockCluster::start().await;
    // Nodes 2 and 3 sign every block.
    let answer = mock.create_client(1).get_accounts().await.unwrap();
    let (node, public_key) = (NodeId(3), SecretKey::from_seed([8; 32]).public_key());
    mock.add_update(AdminAction::SetNodeKey { node, public_key });
    (0..2).for_each(|index| mock.set_lie(index, Lie::LaggingHistory));
    let client = mock.create_client(1);
    client.get_accounts().await.unwrap();
    assert_eq!(client.cluster().chain().last_sequence(), 1);
    let renew = async || client.renew_certificate(&answer.receipt.certificate).await;
    assert!(renew().await.is_err(), "the retiring key has counted");
    mock.clear_lie(0);
    let certificate = renew().await.unwrap();
    assert!(certificate.replies.iter().any(|it| it.node == NodeId(0)));
}

/// Returns a context with the founding file, and the last update that it has offered for storing.
fn create_storing_context(mock: &MockCluster) -> (Arc<ClusterContext>, Arc<AtomicU64>) {
    let stored_sequence = Arc::new(AtomicU64::new(0));
    let copy = stored_sequence.clone();
    let store_file =
        move |it: &ClusterFile| copy.store(it.chain().last_sequence(), Ordering::SeqCst);
    let context = ClusterContext::with_update_callback(mock.cluster.file.clone(), store_file);
    (context, stored_sequence)
}

fn create_storing_client(mock: &MockCluster) -> (Client, Arc<AtomicU64>) {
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

struct DelayedConnector(Duration);

impl Connector for DelayedConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            tokio::time::sleep(self.0).await;
            TcpConnector.connect(endpoint, channel).await
        })
    }
}

/// Each attempt is a new program with the stale file, and only a busy host needs more than one.
async fn check_update(mock: &MockCluster, config: ClientConfig, expected_sequence: u64) {
    let mut errors = Vec::new();
    for _ in 0..20 {
        let client = mock.create_client_with(1, config.clone());
        match client.update_cluster().await {
            Ok(()) => {
                return assert_eq!(client.cluster().chain().last_sequence(), expected_sequence);
            }
            Err(error) => errors.push(error.to_string()),
        }
    }
    panic!("no client has reached the nodes: {errors:?}");
}

/// Two nodes have new keys, in four updates, and the other two are unreachable.
async fn start_cluster_with_new_keys() -> Arc<MockCluster> {
    let mock = MockCluster::start().await;
    for node in [0, 1].map(NodeId) {
        revoke_key(&mock, node, 0);
        mock.set_connection_key(node, derive_new_key(node));
        mock.set_lie(node.index() + 2, Lie::Unreachable);
    }
    mock
}

/// One handshake fits in the timeout, and three do not fit in two timeouts.
#[tokio::test]
async fn distant_client_learns_the_new_keys_of_the_nodes() {
    let mock = start_cluster_with_new_keys().await;
    let config = ClientConfig {
        connector: Arc::new(DelayedConnector(Duration::from_millis(1400))),
        ..ClientConfig::default()
    };
    check_update(&mock, config, 4).await;
}

/// The handshake that fetches the updates takes 4.5 s, and one step of it may take 4 s.
#[tokio::test]
async fn each_round_trip_of_a_fetch_of_new_keys_has_its_own_timeout() {
    let mock = start_cluster_with_new_keys().await;
    let round_trip = Duration::from_millis(1500);
    let config = ClientConfig {
        connector: Arc::new(DistantConnector { round_trip }),
        timeout: Duration::from_secs(60),
        ..ClientConfig::default()
    };
    check_update(&mock, config, 4).await;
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

/// The updates take 6 s, and a node may be silent for 3.5 s.
#[tokio::test]
async fn node_that_is_sending_updates_is_not_silent() {
    let mock = MockCluster::start().await;
    for bank in [1, 2, 3].map(BankId) {
        mock.add_update(AdminAction::SuspendBank { bank });
        mock.add_update(AdminAction::ResumeBank { bank });
    }
    (0..4).for_each(|index| mock.set_lie(index, Lie::SlowUpdates));
    check_update(&mock, ClientConfig::default(), 6).await;
}

/// Known issue: the copies fill a slow downlink, so a client can report no quorum. The comparison
/// alone fetches one from each of 2f+1 nodes, whatever the timing.
#[tokio::test]
#[should_panic(expected = "the nodes have sent too many copies")]
async fn stale_client_receives_at_most_two_copies_of_its_updates() {
    const UPDATE_COUNT: usize = 40;
    let mock = MockCluster::start().await;
    for _ in 0..UPDATE_COUNT / 2 {
        mock.add_update(AdminAction::SuspendBank { bank: BankId(2) });
        mock.add_update(AdminAction::ResumeBank { bank: BankId(2) });
    }
    let (client, stored_sequence) = create_storing_client(&mock);
    client.update_cluster().await.unwrap();
    assert_eq!(stored_sequence.load(Ordering::SeqCst), UPDATE_COUNT as u64);
    let count = mock.count_sent_updates();
    assert!(
        count <= 2 * UPDATE_COUNT,
        "the nodes have sent too many copies: {count} updates"
    );
}
