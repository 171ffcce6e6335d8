//! The client follows the cluster file's updates, and trusts no node about them.

use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, Cursor};
use dimora_ledger::testing::derive_test_key;
use dimora_types::*;
use tokio::time::timeout;

use crate::eras::{assert_idle, pay_bank_2, read_id};
use crate::mock::{Misbehavior, MockCluster, create_transfer};

fn revoke_key(mock: &MockCluster, node: NodeId, last_height: Height) {
    let public_key = SecretKey::from_seed([8; 32]).public_key();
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
    revoke_key(&mock, NodeId(1), Height(0));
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
    revoke_key(&mock, NodeId(1), Height(0));
    mock.set_misbehavior(0, Misbehavior::RevokedSigner);
    let client = mock.create_client(1);
    let result = client.send_transfer(create_transfer(1, 2, 1)).await;
    assert_eq!(result.unwrap().value.status, TransferStatus::Settled);
    assert_eq!(client.cluster().chain().last_sequence(), 2);
}

/// The returned function creates clients that share one `ClusterContext`.
fn build_client_factory(mock: &MockCluster) -> impl Fn(u32) -> Client {
    let context = ClusterContext::new(mock.cluster.file.clone());
    move |bank| {
        let key = derive_test_key(Submitter::Bank(BankId(bank)));
        Client::new(context.clone(), key, ClientConfig::default()).unwrap()
    }
}

/// Node 1 is hostile until `end_fault`, and node 0 only afterwards, so at most f are at a time.
async fn check_successive_faults(first_fault: Misbehavior, end_fault: fn(&MockCluster)) {
    let mock = MockCluster::start().await;
    let create_client = build_client_factory(&mock);
    pay_bank_2(&create_client(1), 1).await;
    let mut feed = create_client(2).watch_credits(Cursor::default());
    assert_eq!(read_id(&mut feed).await.unwrap(), 1.into());
    mock.set_misbehavior(1, first_fault);
    assert_idle(&mut feed).await;
    end_fault(&mock);
    // The mock sends updates only on a new connection.
    create_client(1).update_cluster().await.unwrap();
    assert_idle(&mut feed).await;
    mock.set_misbehavior(0, Misbehavior::InventedEntry);
    assert_idle(&mut feed).await;
    pay_bank_2(&create_client(1), 2).await;
    assert_eq!(read_id(&mut feed).await.unwrap(), 2.into());
}

#[tokio::test]
async fn feed_counts_no_entry_from_a_key_that_was_revoked_since() {
    let end_fault = |mock: &MockCluster| revoke_key(mock, NodeId(1), Height(0));
    check_successive_faults(Misbehavior::InventedEntry, end_fault).await;
}

#[tokio::test]
async fn feed_counts_no_entry_that_its_node_has_retracted() {
    // Like a correct node that is not among the nearest, it then answers a poll with counts only.
    let end_fault = |mock: &MockCluster| mock.set_misbehavior(1, Misbehavior::IgnoredHistory);
    check_successive_faults(Misbehavior::InventedEntry, end_fault).await;
}

/// The control of the two tests above: the first hostile node sends no entry.
#[tokio::test]
async fn feed_continues_across_a_revocation() {
    let end_fault = |mock: &MockCluster| revoke_key(mock, NodeId(1), Height(0));
    check_successive_faults(Misbehavior::ConcealedHistory, end_fault).await;
}

/// Unlike `check_successive_faults`, it never cancels the call that spans the revocation.
#[tokio::test]
async fn pending_feed_read_counts_no_entry_from_a_revoked_key() {
    for first_fault in [Misbehavior::ConcealedHistory, Misbehavior::InventedEntry] {
        let mock = MockCluster::start().await;
        let create_client = build_client_factory(&mock);
        pay_bank_2(&create_client(1), 1).await;
        let mut feed = create_client(2).watch_credits(Cursor::default());
        assert_eq!(read_id(&mut feed).await.unwrap(), 1.into());
        mock.set_misbehavior(1, first_fault);
        let mut next_id = Box::pin(read_id(&mut feed));
        assert_pending(&mut next_id).await;
        revoke_key(&mock, NodeId(1), Height(0));
        create_client(1).update_cluster().await.unwrap();
        mock.set_misbehavior(0, Misbehavior::InventedEntry);
        assert_pending(&mut next_id).await;
        pay_bank_2(&create_client(1), 2).await;
        assert_eq!(next_id.await.unwrap(), 2.into());
    }
}

/// Polls `call` for longer than the client's maximum retry delay of 1 s.
async fn assert_pending(call: impl Future<Output: std::fmt::Debug>) {
    let result = timeout(Duration::from_millis(1200), call).await;
    assert!(result.is_err(), "expected a pending call, got {result:?}");
}

/// Node 1 has `first_fault` until its revocation, and node 0 alters the page afterwards.
async fn check_page_across_revocation(first_fault: Misbehavior) {
    let mock = MockCluster::start().await;
    let create_client = build_client_factory(&mock);
    pay_bank_2(&create_client(1), 1).await;
    let payee = create_client(2);
    let fetch_page = || {
        payee.fetch_agreed_entries(HistoryRange {
            bank: BankId(2),
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count: 1,
        })
    };
    let expected_entries = fetch_page().await.unwrap();
    for node_index in [0, 2, 3] {
        mock.set_misbehavior(node_index, Misbehavior::LaggingHistory);
    }
    mock.set_misbehavior(1, first_fault);
    let mut page = Box::pin(fetch_page());
    assert_pending(&mut page).await;
    revoke_key(&mock, NodeId(1), Height(0));
    create_client(1).update_cluster().await.unwrap();
    mock.set_misbehavior(0, Misbehavior::AlteredHistory);
    assert_pending(&mut page).await;
    mock.clear_misbehavior(2);
    mock.clear_misbehavior(3);
    assert_eq!(page.await.unwrap(), expected_entries);
}

#[tokio::test]
async fn page_query_counts_no_answer_from_a_revoked_key() {
    check_page_across_revocation(Misbehavior::AlteredHistory).await;
}

/// The control of the test above: the first hostile node sends no page.
#[tokio::test]
async fn page_query_continues_across_a_revocation() {
    check_page_across_revocation(Misbehavior::ConcealedHistory).await;
}

#[tokio::test]
async fn forged_update_is_ignored_and_its_sender_is_left() {
    let mock = MockCluster::start().await;
    mock.set_misbehavior(0, Misbehavior::ForgedUpdate);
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
    revoke_key(&mock, NodeId(1), Height(1));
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
    assert_eq!(result.unwrap().height(), Height(2));
}

#[tokio::test]
async fn branch_that_the_file_lacks_is_resolved_by_the_ledger() {
    let mock = MockCluster::start().await;
    let key = derive_test_key(Submitter::Operator(0));
    let operator = dimora_client::Client::new(
        dimora_client::ClusterContext::new(mock.cluster.file.clone()),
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
            is_debit_only: false,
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
