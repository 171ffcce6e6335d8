use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_ledger::testing::{TEST_BALANCE, TestCluster, derive_test_key};
use dimora_types::*;
use serde_json::Value;

use crate::mock::{Lie, MockCluster, create_transfer};

#[tokio::test]
async fn forged_receipt_is_never_reported_and_its_sender_is_left() {
    for lie in [
        Lie::AlteredOutcome,
        Lie::SelfCertified,
        Lie::BrokenSignatures,
        Lie::RepeatedReceipt,
    ] {
        let mock = MockCluster::start().await;
        mock.set_lie(0, lie);
        let client = mock.create_client(1);
        let result = client
            .send_transfer(create_transfer(1, 2, 100))
            .await
            .unwrap();
        assert_eq!(result.value.status, TransferStatus::Settled, "{lie:?}");
        result
            .receipt
            .verify(mock.cluster.file.committee())
            .unwrap();
        assert_eq!(
            client.get_statistics().slow_nodes[0].node,
            NodeId(0),
            "{lie:?}"
        );
    }
}

#[tokio::test]
async fn cached_certificate_replaces_unchecked_signatures() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let request = client
        .send_transfer(create_transfer(1, 2, 100))
        .await
        .unwrap()
        .request;
    mock.set_lie(0, Lie::BrokenSignatures);
    client
        .submit(request)
        .await
        .unwrap()
        .verify(mock.cluster.file.committee())
        .unwrap();
}

#[tokio::test]
async fn old_receipt_does_not_answer_a_new_read() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    client.get_accounts().await.unwrap();
    client
        .send_transfer(create_transfer(1, 2, 100))
        .await
        .unwrap();
    mock.set_lie(0, Lie::StaleReceipt);
    let accounts = client.get_accounts().await.unwrap().value;
    assert_eq!(
        accounts[0].balance.magnitude().0,
        TEST_BALANCE.amount.0 - 100
    );
}

#[tokio::test]
async fn old_receipt_does_not_answer_a_repeated_call() {
    let mock = MockCluster::start().await;
    let (client, transfer) = (mock.create_client(1), create_transfer(1, 2, 100));
    let first = client.send_transfer(transfer.clone()).await.unwrap();
    mock.set_lie(0, Lie::StaleReceipt);
    let second = client.send_transfer(transfer).await.unwrap();
    assert!(second.height() > first.height() && second.value.is_duplicate);
}

#[tokio::test]
async fn ignored_request_is_an_error_and_not_a_rejection() {
    let mock = MockCluster::start().await;
    let context = ClusterContext::new(mock.cluster.file.clone());
    let key = derive_test_key(Submitter::Bank(BankId(99)));
    let unlisted = Client::new(context.clone(), key.clone(), ClientConfig::default());
    assert!(matches!(unlisted, Err(ClientError::UnknownKey(_))));

    let submitter = Some(Submitter::Bank(BankId(1)));
    let client = Client::new(
        context,
        key,
        ClientConfig {
            submitter,
            ..Default::default()
        },
    );
    let error = client
        .unwrap()
        .send_transfer(create_transfer(1, 2, 100))
        .await
        .unwrap_err();
    assert!(
        matches!(error, ClientError::Failed(RequestFailure::WrongKey)),
        "{error}"
    );
    assert!(error.is_outcome_unknown() && !error.is_retryable());
}

#[tokio::test]
async fn dropping_the_client_fails_its_pending_requests() {
    let client = MockCluster::start().await.create_client(1);
    let request = client
        .sign(&Operation::Transfers(vec![create_transfer(1, 2, 100)]))
        .unwrap();
    let receipt = client.submit(request);
    drop(client);
    assert!(matches!(receipt.await, Err(ClientError::Closed)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_request_of_concurrent_threads_gets_its_own_receipt() {
    let client = MockCluster::start().await.create_client(1);
    client.update_cluster().await.unwrap();
    let mut tasks = tokio::task::JoinSet::new();
    for task_index in 0..16 {
        let client = client.clone();
        tasks.spawn(async move {
            for index in 1..=20 {
                let transfer = create_transfer(task_index * 100 + index, 2, 1);
                let request = client.sign(&Operation::Transfers(vec![transfer])).unwrap();
                let receipt = client.submit(request.clone()).await.unwrap();
                assert_eq!(receipt.request_digest(), request.digest());
            }
        });
    }
    tasks.join_all().await;
    assert_eq!(client.get_statistics().pending_count, 0);
}

/// Returns one copy of `value` per scalar in it, with that scalar altered.
fn alter_each_scalar(value: &Value) -> Vec<Value> {
    let replace_child = |key: &dyn Fn(&mut Value) -> &mut Value, child: &Value| {
        let replace = |altered| {
            let mut copy = value.clone();
            *key(&mut copy) = altered;
            copy
        };
        alter_each_scalar(child)
            .into_iter()
            .map(replace)
            .collect::<Vec<_>>()
    };
    match value {
        Value::Object(fields) => (fields.iter())
            .flat_map(|(name, child)| replace_child(&|copy| &mut copy[name], child))
            .collect(),
        Value::Array(items) => (items.iter().enumerate())
            .flat_map(|(index, child)| replace_child(&|copy| &mut copy[index], child))
            .collect(),
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::String(text) if !text.is_empty() => {
            let digit = if text.ends_with('0') { '1' } else { '0' };
            vec![format!("{}{digit}", &text[..text.len() - 1]).into()]
        }
        _ => vec!["altered".into()],
    }
}

#[tokio::test]
async fn receipt_file_verifies_offline_and_fails_if_any_field_is_altered() {
    let mock = MockCluster::start().await;
    let result = mock
        .create_client(1)
        .send_transfer(create_transfer(1, 2, 1250))
        .await
        .unwrap();
    let document = serde_json::to_value(result.to_receipt_file()).unwrap();
    assert_eq!(document["transfers"][0]["amount"], "12.50");
    let is_valid = |document: Value, cluster: &ClusterFile| {
        serde_json::from_value::<ReceiptFile>(document).is_ok_and(|it| it.verify(cluster).is_ok())
    };
    assert!(is_valid(document.clone(), &mock.cluster.file));
    assert!(!is_valid(document.clone(), &TestCluster::new(4, 4).file));

    let copies = alter_each_scalar(&document);
    assert!(copies.len() > 20);
    for copy in copies {
        assert!(!is_valid(copy.clone(), &mock.cluster.file), "{copy}");
    }
}

#[tokio::test]
async fn old_receipt_does_not_answer_a_repeated_transfer() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let transfer = Transfer {
        is_two_phase: true,
        ..create_transfer(1, 2, 100)
    };
    let first = payer.send_transfer(transfer.clone()).await.unwrap();
    assert_eq!(first.value.status, TransferStatus::Pending);
    let acceptance = Resolution {
        key: TransferKey {
            payer: BankId(1),
            id: transfer.id,
        },
        decision: Decision::Accept,
        created_at: transfer.created_at,
    };
    let operation = Operation::Resolve(vec![acceptance]);
    payee.submit(payee.sign(&operation).unwrap()).await.unwrap();
    mock.set_lie(0, Lie::StaleReceipt);
    let repeated = payer.send_transfer(transfer).await.unwrap().value;
    assert_eq!(
        (repeated.status, repeated.is_duplicate),
        (TransferStatus::Settled, true)
    );
}

#[tokio::test]
async fn second_execution_of_a_call_is_no_duplicate() {
    let mock = MockCluster::start().await;
    let config = dimora_client::ClientConfig {
        timeout: std::time::Duration::from_secs(120),
        probe_interval: None,
        ..Default::default()
    };
    let client = mock.create_client_with(1, config);
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    let send_with_lost_receipt = async || {
        mock.lose_next_receipt();
        let transfers = [1, 2, 2, 3].map(|id| create_transfer(id, 2, 1));
        let results = client.send_transfers(transfers.into()).await.unwrap().value;
        results.iter().map(|it| it.is_duplicate).collect::<Vec<_>>()
    };
    assert_eq!(send_with_lost_receipt().await, [true, false, true, false]);
    assert_eq!(send_with_lost_receipt().await, [true; 4]);
}

#[tokio::test]
async fn second_execution_is_no_duplicate_while_the_nodes_answer_no_query() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    client.get_accounts().await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::IgnoredHistory));
    mock.lose_next_receipt();
    let result = client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    assert!(
        !result.value.is_duplicate,
        "the call's own resend is reported as a duplicate"
    );
}

#[tokio::test]
async fn only_the_transfers_that_a_call_has_decided_are_no_duplicates() {
    let mock = MockCluster::start().await;
    let config = dimora_client::ClientConfig {
        timeout: std::time::Duration::from_secs(120),
        ..Default::default()
    };
    let client = mock.create_client_with(1, config);
    let mut transfers = [1, 2, 3].map(|id| create_transfer(id, 2, 1));
    transfers[2].is_two_phase = true;
    let other_call = Operation::Transfers(vec![transfers[0].clone()]);
    let acceptance = Operation::Resolve(vec![Resolution {
        key: TransferKey {
            payer: BankId(1),
            id: 3.into(),
        },
        decision: Decision::Accept,
        created_at: dimora_client::read_wall_clock(),
    }]);
    let sign = |bank, operation| {
        vec![
            mock.cluster
                .sign_request(Submitter::Bank(BankId(bank)), operation),
        ]
    };
    mock.lose_next_receipt_between(sign(1, &other_call), sign(2, &acceptance));
    let results = client.send_transfers(transfers.into()).await.unwrap().value;
    assert!(
        results
            .iter()
            .all(|it| it.status == TransferStatus::Settled)
    );
    let flags: Vec<_> = results.iter().map(|it| it.is_duplicate).collect();
    assert_eq!(flags, [true, false, false]);
}

#[tokio::test]
async fn two_phase_transfer_that_ends_before_its_resend_is_no_duplicate() {
    for decision in [Decision::Accept, Decision::Reject] {
        let mock = MockCluster::start().await;
        let config = dimora_client::ClientConfig {
            timeout: std::time::Duration::from_secs(120),
            ..Default::default()
        };
        let client = mock.create_client_with(1, config);
        let transfer = Transfer {
            is_two_phase: true,
            ..create_transfer(1, 2, 1)
        };
        let (payer, id) = (BankId(1), transfer.id);
        let resolution = Operation::Resolve(vec![Resolution {
            key: TransferKey { payer, id },
            decision,
            created_at: transfer.created_at,
        }]);
        // The payer's later entries fill more than one page.
        let others = Operation::Transfers((2..1500).map(|id| create_transfer(id, 3, 1)).collect());
        let later = [(1, others), (2, resolution)].map(|(bank, operation)| {
            (mock.cluster).sign_request(Submitter::Bank(BankId(bank)), &operation)
        });
        mock.lose_next_receipt_between(Vec::new(), later.into());
        let rejected = Transfer {
            is_two_phase: true,
            ..create_transfer(1500, 2, 0)
        };
        let results = client.send_transfers(vec![transfer.clone(), rejected]);
        let results = results.await.unwrap().value;
        let first = results[0];
        assert!(first.status != TransferStatus::Pending);
        assert!(results.iter().all(|it| !it.is_duplicate), "{results:?}");
        mock.lose_next_receipt();
        let repeat = client.send_transfer(transfer).await.unwrap().value;
        assert!(repeat.status == first.status && repeat.is_duplicate);
    }
}

#[tokio::test]
async fn second_execution_of_a_resolution_is_no_duplicate() {
    let mock = MockCluster::start().await;
    let transfer = Transfer {
        is_two_phase: true,
        ..create_transfer(1, 2, 1)
    };
    let key = TransferKey {
        payer: BankId(1),
        id: transfer.id,
    };
    mock.create_client(1).send_transfer(transfer).await.unwrap();
    let payee = mock.create_client(2);
    for is_duplicate in [false, true] {
        mock.lose_next_receipt();
        let result = payee.resolve_transfer(key, Decision::Accept).await.unwrap();
        assert_eq!(result.value.status, TransferStatus::Settled);
        assert_eq!(result.value.is_duplicate, is_duplicate);
    }
}

#[tokio::test]
async fn nil_id_is_refused_for_a_new_transfer_and_can_still_be_read() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let transfers = [1, 0].map(|id| create_transfer(id, 2, 1));
    let error = client.send_transfers(transfers.to_vec()).await.unwrap_err();
    assert!(
        matches!(error, ClientError::NilTransferId { index: 1 }),
        "{error}"
    );
    assert!(!error.is_outcome_unknown() && mock.get_height() == 0);

    let earlier_release = Operation::Transfers(transfers.into());
    let payer = BankId(1);
    let request = mock
        .cluster
        .sign_request(Submitter::Bank(payer), &earlier_release);
    mock.execute_requests(vec![request]);
    let record = client
        .get_transfer(TransferKey {
            payer,
            id: 0.into(),
        })
        .await
        .unwrap();
    assert_eq!(record.value.unwrap().status, TransferStatus::Settled);
}
