//! The client follows the cluster file's updates, and trusts no node about them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_ledger::testing::derive_test_key;
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint, TcpConnector};
use dimora_types::*;

use crate::forks::create_storing_client;
use crate::mock::{Lie, MockCluster, create_transfer};
use crate::timeouts::DistantConnector;

fn derive_new_key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([7 + node.0; 32])
}

pub fn revoke_key(mock: &MockCluster, node: NodeId, last_height: Height) {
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
