//! A node orders `set-node-key` only if the ledger keeps a quorum, whichever program sends it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_transport::{Channel, ConnectFuture, Connector, Endpoint};
use dimora_types::{AdminAction, NodeId, Outcome, Refusal, SecretKey, Submitter};

use crate::fixture::{Cluster, wait_until};

/// Sends the command once to node 0. `RawClient::submit` would repeat it after `NoQuorum`.
async fn submit_key_change(cluster: &Cluster, sequence: u64, node: u8) -> Result<Outcome, Refusal> {
    let action = AdminAction::SetNodeKey {
        node: NodeId(node),
        public_key: SecretKey::from_seed([node + 1; 32]).public_key(),
    };
    let key = derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, key).await;
    (operator.send_request(cluster.spec.sign_command(sequence, action))).await;
    Ok(operator.receive_receipt().await?.outcome().clone())
}

#[tokio::test]
async fn node_key_change_without_a_margin_is_refused() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(2);
    wait_until("node 0 has noticed the stop", async || {
        cluster.get_node(0).get_status().nodes[2].role.is_none()
    })
    .await;
    cluster.wait_until_ready().await;
    wait_until("the node counts only itself", async || {
        let result = submit_key_change(&cluster, 1, 3).await;
        let refusal = result.expect_err("a key change has left fewer than 2f+1 nodes");
        refusal
            == Refusal::NoQuorum {
                voting_node_count: 1,
                quorum: 3,
            }
    })
    .await;

    // The key of the node that is down costs no vote, and the number is still free.
    wait_until("the change of node 2 executes", async || {
        let result = submit_key_change(&cluster, 1, 2).await;
        matches!(result, Ok(Outcome::Admin(Ok(_))))
    })
    .await;
    // Another command under a used number gets the ledger's answer, with or without a margin.
    wait_until("the ledger rejects the number", async || {
        let result = submit_key_change(&cluster, 1, 3).await;
        matches!(result, Ok(Outcome::Admin(Err(_))))
    })
    .await;
}

#[tokio::test]
async fn node_key_change_under_a_later_number_is_not_ordered() {
    let cluster = Cluster::start().await;
    wait_until(
        "the node refuses the number for the time being",
        async || {
            let result = submit_key_change(&cluster, 2, 3).await;
            result.expect_err("a later number was ordered") == Refusal::NotReady
        },
    )
    .await;
}

/// Opens no connection to one node.
pub struct BrokenLink(pub Arc<dyn Connector>, pub NodeId);

impl Connector for BrokenLink {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        match endpoint.node == self.1 {
            true => Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) }),
            false => self.0.connect(endpoint, channel),
        }
    }
}

/// Node 0 hears all nodes, but nodes 1 and 2 have a quorum only with node 3.
#[tokio::test]
async fn node_key_change_is_not_ordered_while_a_link_between_two_others_is_broken() {
    let mut cluster = Cluster::create();
    for (index, unreachable) in [(0, None), (1, Some(2)), (2, Some(1)), (3, None)] {
        cluster.start_node_with(index, |_, hooks| {
            if let Some(peer) = unreachable {
                hooks.connector = Arc::new(BrokenLink(hooks.connector.clone(), NodeId(peer)));
            }
        });
    }
    cluster.found_ledger().await;
    wait_until("node 0 sees all nodes vote", async || {
        cluster.get_node(0).get_status().voting_node_count == 4
    })
    .await;
    for _ in 0..10 {
        let result = submit_key_change(&cluster, 1, 3).await;
        assert!(result.is_err(), "{result:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    wait_until("the change of node 2 executes", async || {
        let result = submit_key_change(&cluster, 1, 2).await;
        matches!(result, Ok(Outcome::Admin(Ok(_))))
    })
    .await;
}
