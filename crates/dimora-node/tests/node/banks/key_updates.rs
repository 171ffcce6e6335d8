//! A node's service while the banks' keys change.

use std::sync::Arc;

use dimora_types::{
    AdminAction, Answer, BankId, ClientMessage, EntryPoll, NodeMessage, NodeQuery, Operation,
    Refusal, SecretKey, SignedRequest, Submitter,
};

use crate::banks::account_queries::create_history_query;
use crate::banks::service::BANK_1;
use crate::banks::service::sign_with_key;
use crate::fixture::{Cluster, create_transfer, get_bank_key, wait_until};

#[tokio::test]
async fn connection_from_before_a_registration_takes_large_requests() {
    let cluster = Cluster::start().await;
    let key = SecretKey::from_seed([5; 32]);
    let mut connection = cluster.connect(0, key.clone()).await;
    let refusal = connection.submit(sign_with_key(&cluster, &key)).await;
    assert_eq!(refusal, Err(Refusal::UnknownKey));
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    let mut operator = cluster.connect(0, operator_key).await;
    operator.submit(command).await.unwrap();

    let operation = Operation::Transfers((0..4000).map(|_| create_transfer(2, 1)).collect());
    let cluster_id = *cluster.spec.file.committee().cluster_id();
    let request = SignedRequest::sign(&cluster_id, BANK_1, &key, &operation).unwrap();
    assert!(request.encoded_len() > 64 << 10);
    connection.submit(Arc::new(request)).await.unwrap();
}

#[tokio::test]
async fn replaced_key_loses_its_rights_on_an_open_connection() {
    let cluster = Cluster::start().await;
    let new_key = SecretKey::from_seed([5; 32]);
    let mut old_connection = cluster.connect(0, get_bank_key(1)).await;
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: new_key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    cluster
        .connect(0, operator_key)
        .await
        .submit(command)
        .await
        .unwrap();

    assert_eq!(
        old_connection.submit(cluster.sign_transfer(1, 2)).await,
        Err(Refusal::UnknownKey)
    );
    let page = old_connection.query(create_history_query(1, 1)).await;
    assert_eq!(page.unwrap_err(), Refusal::UnknownKey);
    let request = sign_with_key(&cluster, &new_key);
    cluster
        .connect(0, new_key)
        .await
        .submit(request)
        .await
        .unwrap();
}

#[tokio::test]
async fn node_that_has_missed_a_key_change_judges_neither_key() {
    let mut cluster = Cluster::start().await;
    let mut bank = cluster.connect(3, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    cluster.stop_node(3);
    let new_key = SecretKey::from_seed([5; 32]);
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: new_key.public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    let mut operator = cluster.connect(0, operator_key).await;
    wait_until("the command executes", async || {
        operator.submit(command.clone()).await.is_ok()
    })
    .await;
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.start_node(3);

    let query = create_history_query(1, 1);
    for key in [get_bank_key(1), new_key.clone()] {
        let answer = cluster.connect(3, key).await.query(query.clone()).await;
        assert_eq!(answer.unwrap_err(), Refusal::NotReady);
    }
    let request = sign_with_key(&cluster, &new_key);
    let refusal = cluster.connect(3, new_key).await.submit(request).await;
    assert!(refusal.unwrap_err().is_transient());
}

#[tokio::test]
async fn node_judges_no_key_of_a_client_that_has_a_later_update() {
    let cluster = Cluster::start().await;
    let key = SecretKey::from_seed([5; 32]);
    let mut bank = cluster.connect(0, key.clone()).await;
    let message = ClientMessage::FollowUpdates { after_sequence: 1 };
    bank.0.writer.write_message(&message).await.unwrap();
    let request = sign_with_key(&cluster, &key);
    assert_eq!(bank.submit(request).await, Err(Refusal::NotReady));
}

#[tokio::test]
async fn missing_updates_arrive_in_order_and_in_small_messages() {
    const UPDATE_COUNT: u64 = 20;
    let cluster = Cluster::start().await;
    let operator_key = dimora_ledger::testing::derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, operator_key).await;
    for sequence in 1..=UPDATE_COUNT {
        let action = AdminAction::SetBankKey {
            bank: BankId(2),
            public_key: SecretKey::from_seed([100 + sequence as u8; 32]).public_key(),
        };
        let command = cluster.spec.sign_command(sequence, action);
        wait_until("the operator's rate admits the command", async || {
            operator.submit(command.clone()).await.is_ok()
        })
        .await;
    }
    // The first connection waits until the node has proven all of them.
    for _ in 0..2 {
        let mut bank = cluster.connect(0, get_bank_key(1)).await;
        let message = ClientMessage::FollowUpdates { after_sequence: 0 };
        bank.0.writer.write_message(&message).await.unwrap();
        let mut sequences = Vec::new();
        while sequences.len() < UPDATE_COUNT as usize {
            let NodeMessage::Updates(updates) = bank.receive().await.unwrap() else {
                panic!("expected updates");
            };
            assert!(updates.len() <= 16, "{} updates", updates.len());
            sequences.extend(updates.iter().map(|it| it.command.sequence));
        }
        assert_eq!(sequences, Vec::from_iter(1..=UPDATE_COUNT));
    }
}

#[tokio::test]
async fn waiting_poll_of_a_replaced_key_gets_no_later_entry() {
    let cluster = Cluster::start().await;
    let mut old_connection = cluster.connect(0, get_bank_key(1)).await;
    let mut payer = cluster.connect(0, get_bank_key(2)).await;
    let action = AdminAction::SetBankKey {
        bank: BankId(1),
        public_key: SecretKey::from_seed([5; 32]).public_key(),
    };
    let command = cluster.spec.sign_command(1, action);
    let operator_key = dimora_ledger::testing::derive_test_key(command.submitter());
    let mut operator = cluster.connect(0, operator_key).await;
    let poll = NodeQuery::NewEntries(EntryPoll {
        bank: BankId(1),
        known_counts: Vec::new(),
        max_wait_ms: u32::MAX,
    });
    let pay_after_key_change = async {
        operator.submit(command).await.unwrap();
        payer.submit(cluster.sign_transfer(2, 1)).await.unwrap();
    };
    let (answer, ()) = tokio::join!(old_connection.query(poll), pay_after_key_change);
    match answer {
        // The poll has timed out before the key change.
        Ok(Answer::NewEntries(tails)) => {
            assert!(tails.iter().all(|tail| tail.entry_count == 0), "{tails:?}")
        }
        answer => assert_eq!(answer.unwrap_err(), Refusal::UnknownKey),
    }
}
