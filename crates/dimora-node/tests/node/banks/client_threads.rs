//! A node with several client threads is one service.

use std::collections::HashSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::{Arc, Mutex};
use std::thread;

use dimora_ledger::testing::derive_test_key;
use dimora_types::{
    AdminAction, BankId, ClientMessage, NodeMessage, Refusal, SecretKey, Signature, UnsignedRequest,
};

use crate::fixture::{Cluster, RawClient, get_bank_key, wait_until};

const THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(3).unwrap();

async fn connect_to_each_thread(cluster: &Cluster, bank: u32) -> Vec<RawClient> {
    let mut clients = Vec::new();
    for _ in 0..THREAD_COUNT.get() {
        clients.push(cluster.connect(0, get_bank_key(bank)).await);
    }
    clients
}

#[tokio::test]
async fn connections_of_one_bank_get_their_receipts_on_different_threads() {
    let threads = Arc::new(Mutex::new(HashSet::new()));
    let cluster = Cluster::start_with(|_, config, hooks| {
        config.client_thread_count = THREAD_COUNT;
        let threads = threads.clone();
        hooks.response_filter = Arc::new(move |message| {
            if matches!(message, NodeMessage::Receipts { .. }) {
                threads.lock().unwrap().insert(thread::current().id());
            }
            Some(message)
        });
    })
    .await;
    for bank in 1..=3 {
        threads.lock().unwrap().clear();
        for client in &mut connect_to_each_thread(&cluster, bank).await {
            let request = cluster.sign_transfer(bank, bank % 3 + 1);
            let receipt = client.submit(request.clone()).await.unwrap();
            assert_eq!(receipt.proof.request_digest, request.digest());
        }
        assert_eq!(threads.lock().unwrap().len(), THREAD_COUNT.get());
    }
}

#[tokio::test]
async fn connections_of_one_bank_share_its_limits_across_threads() {
    let cluster = Cluster::start_with(|_, config, _| {
        config.client_thread_count = THREAD_COUNT;
        config.bank_limits.writes_per_s = NonZeroU32::MIN;
    })
    .await;
    let mut clients = connect_to_each_thread(&cluster, 1).await;
    let request = cluster.sign_transfer(1, 2);
    let forged = UnsignedRequest::new(
        request.submitter(),
        request.public_key(),
        &request.decode_operation(),
    );
    let forged = Arc::new(forged.unwrap().with_signature(Signature([0; 64])));
    assert_eq!(
        clients[0].submit(forged).await,
        Err(Refusal::InvalidSignature)
    );
    // A suspect's request takes 20 tokens, which the rate restores in as many seconds.
    wait_until("the bank has a token", async || {
        clients[1].submit(cluster.sign_transfer(1, 2)).await.is_ok()
    })
    .await;
    for client in &mut clients {
        let result = client.submit(cluster.sign_transfer(1, 2)).await;
        assert_eq!(result, Err(Refusal::Overloaded));
    }
}

async fn start_sharded_cluster() -> Cluster {
    Cluster::start_with(|_, config, _| config.client_thread_count = THREAD_COUNT).await
}

#[tokio::test]
async fn resend_gets_the_first_receipt_on_every_thread() {
    let cluster = start_sharded_cluster().await;
    for bank in 1..=3 {
        let mut clients = connect_to_each_thread(&cluster, bank).await;
        let request = cluster.sign_transfer(bank, bank % 3 + 1);
        let first_receipt = clients[0].submit(request.clone()).await.unwrap();
        let resend = ClientMessage::Submit {
            request,
            is_resend: true,
        };
        for client in &mut clients {
            client.0.writer.write_message(&resend).await.unwrap();
            assert_eq!(client.receive_receipt().await.as_ref(), Ok(&first_receipt));
        }
    }
}

#[tokio::test]
async fn replaced_key_is_refused_on_the_open_connections_of_every_thread() {
    let cluster = start_sharded_cluster().await;
    for bank in 1..=3 {
        let mut clients = connect_to_each_thread(&cluster, bank).await;
        let sign_transfer = || cluster.sign_transfer(bank, bank % 3 + 1);
        for client in &mut clients {
            client.submit(sign_transfer()).await.unwrap();
        }
        let action = AdminAction::SetBankKey {
            bank: BankId(bank),
            public_key: SecretKey::generate().public_key(),
        };
        let command = cluster.spec.sign_command(bank.into(), action);
        let operator_key = derive_test_key(command.submitter());
        let mut operator = cluster.connect(0, operator_key).await;
        operator.submit(command).await.unwrap();
        for client in &mut clients {
            // The refusal is `NotReady` while the node's directory may lack an update.
            wait_until("the refusal is final", async || {
                let refusal = client.submit(sign_transfer()).await.unwrap_err();
                refusal == Refusal::UnknownKey
            })
            .await;
        }
    }
}
